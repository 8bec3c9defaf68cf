package group

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/heat"
)

// This file is what the executor remembers for a while: which keys are hot, and the rows of its latest groups.

// announceEvery is how often the hot keys are announced, and old rows forgotten.
const announceEvery = 300 * time.Millisecond

// heat notes that a key is contended, and whether by one that has asked to see its row. The caller holds x.mu.
func (x *Executor) heat(key base.Key, viewed bool) {
	if x.hot.Note(key, viewed, x.cfg.Host.Now()) {
		x.startTending()
	}
}

// noteUse notes that a member has read a key. Mere additions meet here only because they have been shipped.
func (x *Executor) noteUse(m *Member, e *buffer.Entry) {
	row := cmp.Or(e.PlaceOf, e)
	viewed := row.Viewed || e.Viewed
	m.misguesses = m.misguesses || e.Inserting && e.Stored != nil
	if x.isUncommitted(e.Key) {
		x.heat(row.Key, viewed)
		x.use.noteMeeting(m, row.Key)
	} else if !x.hot.Has(heat.Shortened(e.Key)) {
		return
	}
	m.metOthers = true
	m.contended = m.contended || viewed
}

// isUncommitted reports whether a member has written a key, and its group has not committed yet.
func (x *Executor) isUncommitted(key base.Key) bool {
	if e, ok := x.open.buf.Get(key); ok && e.Put {
		return true
	}
	recent, ok := x.recent.rows[key]
	return ok && recent.set.until == never
}

// startTending starts a task that runs for as long as the executor remembers anything.
func (x *Executor) startTending() {
	if x.tending {
		return
	}
	x.tending = true
	x.cfg.Host.Go(func() {
		for more := true; more && host.Sleep(x.life, x.cfg.Host, announceEvery) == nil; {
			var hot []base.Key
			hot, more = x.forgetOld()
			if len(hot) > 0 {
				x.cfg.Announce(hot)
			}
		}
	})
}

// forgetOld returns the keys that are still hot, and reports whether the executor remembers anything.
func (x *Executor) forgetOld() (hot []base.Key, more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	now := x.cfg.Host.Now()
	x.expireRows(now)
	hot = x.hot.Review(now, func(key base.Key) bool { return x.awaited[key] != nil })
	x.tending = x.hot.Len() > 0 || len(x.recent.sets) > 0
	return hot, x.tending
}

// expireRows forgets the rows that have had their time. A member that is queued, or a recall, may have been
// shown older ones. So they then stay for as long as those are trusted.
func (x *Executor) expireRows(now time.Duration) {
	if len(x.recalls) > 0 || x.turns.anyWaiting() {
		now -= maxFetchedAge
	}
	x.recent.expire(now)
}

const (
	// never is the end of a rowSet whose group is still being committed.
	never time.Duration = math.MaxInt64
	// keepLogged covers the time until a commit is in the log of every replica that keeps up, where peeks find it. It
	// is short, because a row that the executor remembers hides any later write by another transaction.
	keepLogged = 300 * time.Millisecond
	// keepUnapplied covers the time until replicas have applied an outcome. Until then their peeks overlook a record of
	// more than maxPeekedWrites, and show one that has aborted.
	keepUnapplied   = 2 * time.Second
	maxPeekedWrites = 256
)

func keepCommitted(writes int) time.Duration {
	if writes > maxPeekedWrites {
		return keepUnapplied
	}
	return keepLogged
}

// recentRows is the rows that the nearest replicas may have wrong. Members read them in place of the replicas'.
type recentRows struct {
	rows map[base.Key]recentRow
	sets []*rowSet

	// ordered has the same keys, once a member has scanned a span. Most ledgers never do, and keeping a hundred
	// thousand keys in order took a quarter of the executor's serial time. Readers make it, so it has a mutex of its
	// own.
	orderedMu sync.Mutex
	ordered   *btree.Set[base.Key]
}

type recentRow struct {
	row []byte
	set *rowSet

	// These are for a row that a group has left, and are otherwise zero: see txn/drew.go.
	joins uint64      // at least its writer's
	own   ownVersions // whose latest is zero if that is its set's commit
}

// rowSet is recent rows that are forgotten together.
type rowSet struct {
	keys  []base.Key
	until time.Duration
	group *group // that wrote them, while it is being committed

	committedAt base.Timestamp // of that group, once it has committed
}

func (r *recentRows) newSet(until time.Duration) *rowSet {
	set := &rowSet{until: until}
	r.sets = append(r.sets, set)
	return set
}

func (r *recentRows) put(set *rowSet, key base.Key, row []byte) {
	r.putOwn(set, key, recentRow{row: row})
}

// putOwn is put for a row that a group may have left.
func (r *recentRows) putOwn(set *rowSet, key base.Key, row recentRow) {
	row.set = set
	set.keys = append(set.keys, key)
	if r.rows == nil {
		r.rows = map[base.Key]recentRow{}
	}
	r.rows[key] = row
	if r.ordered != nil {
		r.ordered.Insert(key)
	}
}

func (r *recentRows) forget(key base.Key) {
	delete(r.rows, key)
	if r.ordered != nil {
		r.ordered.Delete(key)
	}
}

// keysInOrder may be called by many readers at once.
func (r *recentRows) keysInOrder() *btree.Set[base.Key] {
	r.orderedMu.Lock()
	defer r.orderedMu.Unlock()
	if r.ordered == nil {
		r.ordered = new(btree.Set[base.Key])
		for _, key := range slices.Sorted(maps.Keys(r.rows)) {
			r.ordered.Load(key)
		}
	}
	return r.ordered
}

// remove forgets the rows of a rowSet that no later one has replaced.
func (r *recentRows) remove(set *rowSet) {
	for _, key := range set.keys {
		if r.rows[key].set == set {
			r.forget(key)
		}
	}
	set.keys = nil
}

// expire forgets the sets that have ended by some time.
func (r *recentRows) expire(now time.Duration) {
	r.sets = slices.DeleteFunc(r.sets, func(set *rowSet) bool {
		if set.until > now {
			return false
		}
		r.remove(set)
		return true
	})
	if len(r.sets) == 0 { // a map never shrinks
		r.rows = nil
		r.ordered = nil
	}
}

// overtaken reports whether a member that has drawn has missed another's write of a row. The caller holds x.mu.
func (x *Executor) overtaken(e *buffer.Entry) bool {
	if e.DrewBehind == 0 {
		return false
	} else if joint, ok := x.open.buf.Get(e.Key); ok && joint.Put {
		return joint.Joins > e.Joins
	}
	return x.recent.rows[e.Key].joins > e.Joins
}

// writtenAt returns when a group has committed the row that the executor remembers, or zero if none has.
func (r *recentRows) writtenAt(key base.Key) base.Timestamp {
	recent, ok := r.rows[key]
	if !ok {
		return 0
	}
	return max(recent.own.latest, recent.set.committedAt)
}
