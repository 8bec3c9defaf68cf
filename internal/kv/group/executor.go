package group

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/heat"
)

// This file lets members join the open batch.

const (
	// maxBatchBytes bounds a batch's keys and rows: about 3,000 transfers. Members that do not fit wait for the next.
	maxBatchBytes = 2 << 20
	// A newcomer finds out that its row is crowded only by running, for about 0.1 ms. After maxTurnedAway of those in
	// one turnAwayPeriod, which is a fifth of a core, all newcomers are turned away before they run.
	maxTurnedAway, turnAwayPeriod = 20, 10 * time.Millisecond
)

// Executor is a node's part in group commit. It is safe for concurrent use.
type Executor struct {
	cfg   Config
	life  context.Context
	turns turns

	// A member reads under mu a dozen times in each run, and writes once. With a plain mutex, the run that has the turn
	// would queue behind all the first runs each time.
	mu         sync.RWMutex
	open       *group        // the open batch, as if all its members were to commit together
	emptied    *event        // members have left the open batch
	committing []*group      // sealed and not yet decided, oldest first
	sealing    bool          // a task is sealing batches
	wake       host.Signal   // of that task
	pauseUntil time.Duration // no batch is sealed before this time
	usualRound time.Duration // a moving average of how long a group takes to commit

	lackRoom btree.Map[base.Timestamp, *Member] // members that have found the open batch full, by age

	recalls       []*recall            // that have not ended
	forming       *recall              // that is still taking newcomers, or nil
	wanted        map[base.Key]int     // for each key, how many recalls have it among their rows
	awaited       map[base.Key]*recall // keys that other transactions hold, with a recall that queues for each
	cautiousUntil time.Duration        // before which a newcomer to a wanted key needs a recall too
	lastRefused   base.TxnID           // the owner of the latest refused group, which peeks overlook

	turnedAway      int // newcomers to crowded rows, in the period that ends at the next time
	turnedAwayUntil time.Duration

	parked  atomic.Int64  // see holdup.go; it rises only under mu
	joins   atomic.Uint64 // how often a member has joined a group; it changes only under mu
	use     rowUse
	outside outsideRows
	recent  recentRows
	hot     heat.HotKeys
	tending bool // a task is announcing and forgetting keys
	stats   Stats
}

// Stats are the numbers of a node's executor.
type Stats struct {
	HotRows       int64 `help:"Rows for which the transactions that run on this node in groups have lately contended."`
	Groups        int64 `counter:"" help:"Groups of contended transactions that this node has committed."`
	GroupMembers  int64 `counter:"" help:"Transactions in those groups."`
	RefusedGroups int64 `counter:"" help:"Groups that did not commit, so that their members ran again."`
	GroupRecalls  int64 `counter:"" help:"Times that this node has locked rows for its groups, because other transactions were using them."`
}

// New returns an executor. Its background work ends with life.
func New(life context.Context, cfg Config) *Executor {
	return &Executor{
		cfg: cfg, life: life, turns: turns{host: cfg.Host, queues: map[base.Key][]*Member{}},
		open: newGroup(), emptied: new(event), wanted: map[base.Key]int{}, awaited: map[base.Key]*recall{},
	}
}

// Stats returns the executor's numbers.
func (x *Executor) Stats() Stats {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.stats.HotRows = int64(x.hot.Len())
	return x.stats
}

func (x *Executor) maxBatchBytes() int { return min(maxBatchBytes, x.cfg.Sizes.Transaction()/2) }

// enter fails while so many newcomers are being turned away that their runs would slow the admitted members down.
func (x *Executor) enter() error {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.turnedAway >= maxTurnedAway && x.cfg.Host.Now() < x.turnedAwayUntil {
		return kv.ErrCrowded
	}
	return nil
}

func (x *Executor) leave(m *Member) {
	x.turns.release(m)
	x.mu.RLock()
	_, lacksRoom := x.lackRoom.Get(m.firstID.Time)
	awaited := lacksRoom || m.recall != nil
	x.mu.RUnlock()
	if !awaited {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.lackRoom.Delete(m.firstID.Time)
	m.leaveRecall()
}

// mayRun reports whether the rows for which a member takes turns are available. If not, it has the member wait.
func (x *Executor) mayRun(m *Member) bool {
	x.mu.RLock()
	var straggler *group
	var key base.Key
	for i := 0; i < len(m.contestedKeys) && straggler == nil; i++ {
		key = m.contestedKeys[i]
		straggler = x.stragglerThatWrote(key)
	}
	x.mu.RUnlock()
	return x.waitBehind(m, straggler, key) == nil
}

// waitBehind ends a member's run unless the straggler is nil, and has its next run wait for that. It waits outside the
// open batch, so that the members after it on its other rows need not wait too.
func (x *Executor) waitBehind(m *Member, straggler *group, key base.Key) error {
	if straggler == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return m.noteStraggler(straggler, key)
}

// noteStraggler is waitBehind for a caller that holds x.mu, and has found one.
func (m *Member) noteStraggler(straggler *group, key base.Key) error {
	if m.park(key, len(straggler.decided.waiters)) {
		m.awaited = &straggler.decided
	}
	m.metOthers = true
	m.x.lackRoom.Delete(m.firstID.Time)
	return kv.ErrRunAgain
}

// event is something that members wait for, and that happens once. Executor.mu guards it.
type event struct {
	happened bool
	waiters  []*Member
	moves    int // how often its recall has come nearer to its turn
}

func (e *event) happen() {
	e.happened = true
	for _, waiter := range e.waiters {
		waiter.signal.Notify()
	}
	e.waiters = nil
}

// awaitOutcome reports whether the group that a member has joined was decided before ctx ended.
func (x *Executor) awaitOutcome(ctx context.Context, m *Member) bool {
	for {
		x.mu.RLock()
		decided := m.group != nil
		x.mu.RUnlock()
		if decided || ctx.Err() != nil {
			return decided
		}
		m.signal.Wait(ctx, time.Minute)
	}
}

// awaitEvent waits for whatever has stopped a member's latest run.
func (x *Executor) awaitEvent(ctx context.Context, m *Member) error {
	awaited := m.awaited
	m.awaited = nil
	if awaited == nil && m.crowdedOut {
		return kv.ErrCrowded
	} else if awaited == nil {
		return nil
	}
	x.turns.release(m)

	x.mu.Lock()
	awaited.waiters = append(awaited.waiters, m)
	var err error
	m.deadline.NoteWork()
	moves := awaited.moves
	probedAt := x.cfg.Host.Now()
	for !awaited.happened && err == nil {
		if now := x.cfg.Host.Now(); now-probedAt >= maxSharersWait {
			probedAt = now
			x.sendBackIfBehindSharer(m)
		}
		x.mu.Unlock()
		m.signal.Wait(ctx, time.Second)
		x.mu.Lock()
		err = ctx.Err()
		if m.deadline.NoteQueue(awaited.moves != moves, 0) && !awaited.happened {
			err = kv.ErrCrowded
		}
		if awaited.moves != moves { // so no sharer is idle, and at its gateway the member would queue alone
			moves = awaited.moves
			probedAt = x.cfg.Host.Now()
		}
	}
	awaited.waiters = slices.DeleteFunc(awaited.waiters, func(waiter *Member) bool { return waiter == m })
	defer x.mu.Unlock()
	switch {
	case err != nil:
		m.leaveRecall()
	case m.crowdedOut:
		err = kv.ErrCrowded
	case m.lockedOut:
		err = &kv.LostSpeculation{} // its gateway asks for the lock, and is told whether that is still held
	}
	return cmp.Or(err, ctx.Err())
}

// peekOwner returns the transaction whose records a member's peeks are to overlook.
func (x *Executor) peekOwner(m *Member) base.TxnID {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return cmp.Or(m.refusedIn, x.lastRefused)
}

// lookUp returns a row as the next member is to see it, if the executor knows better than the replicas.
func (x *Executor) lookUp(m *Member, key base.Key) (_ []byte, known bool, _ error) {
	if err := x.checkRoomInQueue(m, key); err != nil {
		return nil, false, err
	}
	x.mu.RLock()
	straggler := x.stragglerThatWrote(key)
	stored, known := x.row(key)
	m.newest = max(m.newest, x.drawAbove(key))
	x.mu.RUnlock()
	return stored, known, x.waitBehind(m, straggler, key)
}

// checkRoomInQueue turns a newcomer away from a row whose queue is too long.
func (x *Executor) checkRoomInQueue(m *Member, key base.Key) error {
	if m.hasQueued || !x.turns.isCrowded(key) {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if now := x.cfg.Host.Now(); now >= x.turnedAwayUntil {
		x.turnedAway = 0
		x.turnedAwayUntil = now + turnAwayPeriod
	}
	x.turnedAway++
	m.turnAway(key)
	m.contended = true
	return kv.ErrRunAgain
}

// contestedKeys returns the keys for which a run should take turns: the existing rows that it has read and then
// claimed, and whatever it has read that others are writing. A span is known by its name.
func (x *Executor) contestedKeys(run *Run) (keys []base.Key) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if e.Peeked && (e.Stored != nil && e.ClaimsWrite() || x.isUncommitted(key)) {
			keys = append(keys, key)
		}
		return true
	})
	isUncommitted := func(p kv.Pair) bool { return x.isUncommitted(p.Key) }
	for _, span := range run.buf.Peeks.Spans {
		if run.buf.Holds(span.Span) || slices.ContainsFunc(x.rowsIn(span.Span, span.Only), isUncommitted) {
			keys = append(keys, span.Name)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// row is lookUp for a caller that holds x.mu.
func (x *Executor) row(key base.Key) (_ []byte, known bool) {
	if stored, known := x.open.row(key); known {
		return stored, true
	}
	recent, known := x.recent.rows[key]
	return recent.row, known
}

// rowsIn returns all that lookUp knows of a span, in order. A nil row is one that is known to be missing.
func (x *Executor) rowsIn(span base.Span, only row.TableFilter) (rows []kv.Pair) {
	x.recent.keysInOrder().Ascend(span.Start, func(key base.Key) bool {
		if _, overwritten := x.open.row(key); key < span.End && only.Holds(key) && !overwritten {
			rows = append(rows, kv.Pair{Key: key, Row: x.recent.rows[key].row})
		}
		return key < span.End
	})
	x.open.buf.EachEntry(span, func(e *buffer.Entry) {
		if stored, known := e.Current(); known && only.Holds(e.Key) {
			rows = append(rows, kv.Pair{Key: e.Key, Row: stored})
		}
	})
	slices.SortFunc(rows, func(a, b kv.Pair) int { return buffer.ComparePairWithKey(a, b.Key) })
	return rows
}

// overlay lays what the executor knows over the rows that the replicas have in some spans. Both are in order.
func (x *Executor) overlay(stored []kv.Pair, spans []base.Span, only row.TableFilter) (merged []kv.Pair) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, span := range spans {
		for _, known := range x.rowsIn(span, only) {
			next, replaced := slices.BinarySearchFunc(stored, known.Key, buffer.ComparePairWithKey)
			merged = append(merged, stored[:next]...)
			if replaced {
				next++
			}
			stored = stored[next:]
			if known.Row != nil {
				merged = append(merged, known)
			}
		}
	}
	return append(merged, stored...)
}

// join puts a member's latest run at the end of the open batch, if it has seen the writes of all that are before it.
func (x *Executor) join(m *Member) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.recallIfNeeded(m) {
		return kv.ErrRunAgain
	} else if err := x.checkRows(m); err != nil {
		return err
	} else if err := x.checkSpans(m); err != nil {
		return err
	} else if !x.makeRoomFor(m) {
		m.awaited = x.emptied
		m.lacksRoomSince = cmp.Or(m.lacksRoomSince, x.cfg.Host.Now())
		return kv.ErrRunAgain
	}
	m.noteRoom()
	x.use.noteJoin()
	if guard, ok := m.run.guard.(kv.OrderedGuard); ok {
		guard.TakePlace()
	}
	x.outside.note(m.newest, 0)
	m.run.joins = x.joins.Add(1)
	now, _ := x.cfg.Clock.Now()
	m.run.joinedAt = max(now.Earliest, m.newest, m.firstID.Time)
	x.open.add(m.run)
	m.group = nil
	m.hasJoined = true
	x.startSealing()
	return nil
}

// makeRoomFor reports whether a member may join the open batch, as far as their sizes go. Small members would always
// fill a batch before a large one has run again. So each batch takes one more than fits: the eldest of those that did
// not.
func (x *Executor) makeRoomFor(m *Member) bool {
	if !x.open.hasRoomFor(m.run, x.maxBatchBytes()) {
		x.lackRoom.Set(m.firstID.Time, m)
		_, eldest, _ := x.lackRoom.Min()
		if eldest != m || !x.open.isWithin(x.maxBatchBytes()) {
			return false
		}
	}
	x.lackRoom.Delete(m.firstID.Time)
	return true
}

func (x *Executor) checkRows(m *Member) (err error) {
	m.run.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		if !e.Peeked && !e.Put {
			return true
		}
		if straggler := x.stragglerThatWrote(key); straggler != nil {
			err = m.noteStraggler(straggler, key)
			return false
		}
		if !e.Peeked {
			return true
		}
		x.noteUse(m, e)
		if current, known := x.row(key); known && !sameRow(current, e.Stored) {
			err = kv.ErrRunAgain
		} else if x.overtaken(e) {
			err = kv.ErrRunAgain
		}
		return err == nil
	})
	return err
}

func (x *Executor) checkSpans(m *Member) error {
	for _, span := range m.run.buf.Peeks.Spans {
		for _, current := range x.rowsIn(span.Span, span.Only) {
			var seen []byte
			if i, found := slices.BinarySearchFunc(span.Rows, current.Key, buffer.ComparePairWithKey); found {
				seen = span.Rows[i].Row
			}
			if x.isUncommitted(current.Key) {
				x.heat(span.Name, true)
				m.contended = true
			}
			if !sameRow(seen, current.Row) {
				return kv.ErrRunAgain
			}
		}
	}
	return nil
}
