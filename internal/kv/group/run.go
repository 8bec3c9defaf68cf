package group

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// Transaction is what makes a run's reads and writes.
type Transaction interface {
	kv.FullTxn
	// CommitInGroup calls Run.Join if the run has need of a commit, and may join. It does not end the transaction.
	CommitInGroup(ctx context.Context) error
}

// Run is one run of a member, as the executor knows it. Its methods are for the run's Transaction.
type Run struct {
	member  *Member
	txn     Transaction
	buf     *buffer.Set
	catalog kv.Catalog // or nil
	guard   kv.Guard   // or nil

	cameToJoin  bool           // it has come to its end, and so has fetched all its rows
	window      kv.Window      // that its guard has given it
	after       base.Timestamp // see Join
	joins       uint64         // how many members had joined groups once it had
	joinedAt    base.Timestamp // about when that was, and no earlier than the versions that replicas have shown it
	committedAt base.Timestamp // of its group
}

// Begin makes this the latest run of a member.
func (r *Run) Begin(m *Member, txn Transaction, buf *buffer.Set, options *kv.Options) {
	*r = Run{member: m, txn: txn, buf: buf, catalog: options.Catalog, guard: options.Guard}
	m.run = r
	m.session = options.Session
	m.deadline = options.Queueing.Bound()
}

// Rehearsing reports whether the run will not commit: see kv.GroupMember.Rehearse.
func (r *Run) Rehearsing() bool { return r.member.rehearsing }

// Rehearse makes the run a rehearsal, unless it is one.
func (r *Run) Rehearse() {
	if !r.member.rehearsing {
		r.member.Rehearse()
	}
}

// Serial reports whether the run began with the turn, and so follows one that came to its end.
func (r *Run) Serial() bool { return r.member.serial }

// NoteNoWait notes a lock for which the member must not wait. It may wait for other members, since each holds the lock
// only while it runs.
func (r *Run) NoteNoWait(key base.Key) {
	m := r.member
	if m.noWaitKeys == nil {
		m.noWaitKeys = map[base.Key]bool{}
	}
	m.noWaitKeys[key] = true
}

// NoteShared notes a lock that the member claims in place of a shared one. Its holder may be a sharer too.
func (r *Run) NoteShared(key base.Key) {
	m := r.member
	if m.sharedKeys == nil {
		m.sharedKeys = map[base.Key]bool{}
	}
	m.sharedKeys[key] = true
}

// LookUp returns the row of an entry if that takes no trip: an earlier member's write, or what an earlier run fetched.
func (r *Run) LookUp(e *buffer.Entry) (stored []byte, found bool, err error) {
	m := r.member
	if !e.Peeked {
		e.Joins = m.x.joins.Load()
	}
	stored, found, err = m.x.lookUp(m, e.Key)
	if err != nil {
		return nil, false, err
	}
	if found {
		m.fetchedBytes -= len(m.fetched[e.Key])
		delete(m.fetched, e.Key)
	} else {
		stored, found = m.fetched[e.Key]
	}
	// A key to insert that the first run did not ask for is from the clock or random, and so is surely free.
	return stored, found || m.serial && e.Inserting, nil
}

// BeginFetch comes before a peek at the replicas, for the rows that LookUp has not found. It needs no end if it fails.
func (r *Run) BeginFetch() {
	if m := r.member; len(m.fetched) == 0 {
		m.fetchedAt = m.x.cfg.Host.Now()
	}
}

// EndFetch keeps the rows that such a peek has shown, for the member's next runs. It fails if the node has no memory
// for them.
func (r *Run) EndFetch(entries []*buffer.Entry) error {
	m := r.member
	for _, e := range entries {
		m.fetchedBytes += len(e.Stored) - len(m.fetched[e.Key])
		m.fetched[e.Key] = e.Stored
	}
	return m.countFetched()
}

// PeekOwner returns the transaction whose records the run's peeks are to overlook.
func (r *Run) PeekOwner() base.TxnID { return r.member.x.peekOwner(r.member) }

// Overlay lays the writes of earlier members over the rows that the replicas have in some spans. Both are in order.
func (r *Run) Overlay(stored []kv.Pair, spans []base.Span, only row.TableFilter) []kv.Pair {
	x := r.member.x
	r.buf.Peeks.Joins = x.joins.Load()
	return x.overlay(stored, spans, only)
}

// HasHadLocks reports whether a recall has locked the member's rows, for which it may have waited long.
func (r *Run) HasHadLocks() bool {
	x := r.member.x
	x.mu.RLock()
	defer x.mu.RUnlock()
	return r.member.hadRecall
}

// MeetsLockers reports whether members that cannot commute are contending for any of some rows.
func (r *Run) MeetsLockers(rows []*buffer.Entry) bool {
	x := r.member.x
	x.mu.RLock()
	defer x.mu.RUnlock()
	now := x.cfg.Host.Now()
	return slices.ContainsFunc(rows, func(e *buffer.Entry) bool { return x.hot.IsViewed(e.Key, now) })
}

// MayJoin reports whether the run is of a kind and a size that a group can take. A schema change commits alone.
func (r *Run) MayJoin() bool {
	m := r.member
	if m.rehearsing || r.buf.HasBarriers() {
		return false
	}
	hasFewKeys := r.buf.Len() <= MaxMemberKeys || r.countClaims() <= MaxMemberKeys
	return hasFewKeys && r.buf.Bytes <= min(maxMemberBytes, m.x.maxBatchBytes()/2)
}

// countClaims leaves out the rows that the run has only read. Like those of its spans, they are bounded by
// buffer.MaxPeekedRows.
func (r *Run) countClaims() (claims int) {
	r.buf.Scan(func(_ base.Key, e *buffer.Entry) bool {
		if e.ClaimsWrite() {
			claims++
		}
		return true
	})
	return claims
}

// hasReadWidely reports whether a conflict is on a span that the run has read, or on one of many rows. A recall would
// not keep the next such conflict away.
func (r *Run) hasReadWidely(conflict rpc.Conflict) bool {
	e, used := r.buf.Get(conflict.Key)
	return r.buf.HasScanned(conflict) || used && !e.ClaimsWrite() && r.buf.Len() > MaxMemberKeys
}

// Join joins a group with what the run has read and written, and waits for that group's outcome. The group commits
// above a timestamp that is at most a little ahead.
func (r *Run) Join(ctx context.Context, after base.Timestamp) error {
	m := r.member
	r.after = after
	r.cameToJoin = true
	if m.serial && !m.x.turns.isHeldBy(m) {
		m.overruns++
	}
	if m.overruns > maxOverruns {
		return &kv.LostSpeculation{}
	} else if err := m.takeTurnToJoin(ctx); err != nil {
		return err
	}
	g, err := m.joinAndAwait(ctx)
	if g != nil || m.awaited != nil { // it has not lost for being slow
		m.overruns = 0
	}
	if g == nil || err == nil {
		return err
	}
	return m.afterFailure(ctx, g)
}
