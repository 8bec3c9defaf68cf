package txn

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/waits"
)

// This file takes and gives up real locks. The waits for them are in wait.go.

// lockState is what a transaction keeps in order to take real locks.
type lockState struct {
	vertex  waits.Vertex // added with its first request for locks
	habits  []habitUse
	aheadOf *kv.Habit // while lockAheadOfDraw waits

	// See requeue.go.
	requeues   int
	awaitedKey base.Key // the base.KeyLock for which the request that is under way could yield its row

	// These are of the Do or the request that is under way, or else of the latest.
	lookUps      *lookUps                    // or nil
	choice       *choice                     // or nil
	refusedBy    map[base.Key]base.TxnID     // the holders of the locks that it has not waited for
	shownAt      map[base.Key]base.Timestamp // at which rows that were locked together hold, if that is after the request
	endedHolders int                         // that it has found to have ended
	justWaited   bool

	courtesy     kv.Courtesy
	hasExclusive bool          // it has been granted an exclusive lock
	hasHidden    bool          // it has locked a row that its caller has only asked to read
	insists      bool          // it is a recall whose members starve, and so leaves a deadlock to the youngest in it
	quietUntil   time.Duration // before which it takes no part in the search for deadlocks
	onQueueMoved func()        // if not nil, is told whenever a request for locks comes nearer to its turn
}

// lock takes exclusive locks.
func (t *Txn) lock(
	ctx context.Context, entries []*buffer.Entry, policy kv.WaitPolicy,
) (skipped map[*buffer.Entry]bool, err error) {
	return t.hold(ctx, entries, nil, policy)
}

// hold takes a lock for each entry: for its change if it has one in the map, and otherwise exclusive.
func (t *Txn) hold(
	ctx context.Context, entries []*buffer.Entry, changes map[*buffer.Entry]*pendingDelta, policy kv.WaitPolicy,
) (skipped map[*buffer.Entry]bool, err error) {
	if len(entries) == 0 {
		return nil, nil
	} else if !t.mayLock(entries) {
		return nil, errUnreserved
	}
	if err := t.divide(ctx); err != nil {
		return nil, err
	}
	showsRow := func(e *buffer.Entry) bool {
		p := changes[e]
		return !e.Inserting && (p == nil || !onlyExists(p.delta) || p.shares || p.dates)
	}
	if slices.ContainsFunc(entries, showsRow) {
		t.noteTold()
	}
	now, err := t.now(ctx)
	if err != nil {
		return nil, err
	}
	request := rpc.Request{Kind: rpc.Lock, Time: now.Latest}
	if holder := t.options.Holder; holder != nil {
		request.Party = holder.Party()
	}
	if policy != kv.Wait {
		request.Flags = rpc.NoWait
		skipped = map[*buffer.Entry]bool{}
	} else if t.locks.lookUps != nil {
		request.Flags = rpc.ShowRow
	}
	consistentAt := t.consistentAt()
	var fresh rpc.Footprint // the keys whose rows it has not seen under a lock, so that it can give those locks up
	request.Footprint = buffer.Items(entries, func(e *buffer.Entry) rpc.Item {
		p := changes[e]
		if p != nil && p.dates {
			return rpc.Item{Key: e.Key, Mode: rpc.Exists}
		} else if p != nil && onlyExists(p.delta) && !p.shares {
			return rpc.Item{Key: e.Key, Mode: rpc.Exists, ReadAt: consistentAt}
		}
		if e.LockedAt == 0 && !e.Shared && len(entries) > 1 {
			fresh.Items = append(fresh.Items, rpc.Item{Key: e.Key})
		}
		e.Asked = true
		e.HeldSince = 0           // it may have lost the lock, and be granted it anew
		if p != nil && p.shares { // it is to learn whether the row has changed at all
			return rpc.Item{Key: e.Key, Mode: rpc.Delta, Delta: p.delta}
		} else if p != nil {
			return rpc.Item{Key: e.Key, Mode: rpc.Delta, Delta: p.delta, ReadAt: consistentAt}
		}
		return rpc.Item{Key: e.Key, Mode: rpc.Write, Retains: e.KeepsLock(), Joint: t.recalls}
	})
	if c := t.locks.choice; c != nil && policy == kv.SkipLocked && len(request.Items) > 1 {
		c.addTo(&request)
	}
	t.locks.shownAt, t.locks.awaitedKey = nil, ""
	answers, askedAt, err := t.foreseen(ctx, &request)
	if answers == nil && err == nil {
		t.dropForesight(ctx) // so that it waits with no lock that it has taken in vain
		askedAt = now.Latest
		answers, err = t.askForLocks(ctx, request, fresh)
	}
	if err == waits.ErrRequeues && t.locks.awaitedKey != "" {
		return nil, t.yieldRowOf(ctx, t.locks.awaitedKey)
	} else if err == waits.ErrRequeues {
		if err := t.requeue(ctx); err != nil {
			return nil, err
		}
		return t.hold(ctx, entries, changes, policy)
	} else if err != nil {
		return nil, err
	}
	t.noteGrant()
	for i, got := range answers {
		e := t.buf.Entry(request.Items[i].Key)
		// An earlier holder that has committed a key which is now inserted, or a parent's deletion, has left a version.
		if p := changes[e]; showsRow(e) || p == nil && got.Row != nil {
			t.noteLock(p == nil)
		}
		holds := validity{from: got.Written, until: max(askedAt, got.Written)}
		switch p := changes[e]; {
		case !got.Granted && skipped != nil && (p == nil || !p.shares || got.Written == 0 || request.Limit > 0):
			skipped[e] = true
			if c := t.locks.choice; c != nil {
				c.written[e.Key] = got.Written
			}
		case p != nil:
			if got.Written == consistentAt && consistentAt != 0 {
				holds.until = consistentAt // the leaseholder has looked at that one timestamp, and no other
			}
			p.granted = got.Granted
			p.row = got.Row
			p.holds = holds
		default:
			holds.until = max(holds.until, t.locks.shownAt[e.Key])
			if err := t.noteLocked(e, got.Row, holds); err != nil {
				return nil, err
			}
		}
	}
	// Statements must not see a mixed state, so what is newer than the snapshot pulls it up.
	switch {
	case !t.behind():
		return skipped, nil
	case t.inStatement && t.buf.Reads() > t.buf.KeptReads():
		return nil, errRestart
	}
	return skipped, t.advance(ctx)
}

// Unlock gives up the lock of a key that has not been written.
func (t *Txn) Unlock(key base.Key) {
	if e := t.buf.Entry(key); e.LockedAt != 0 && !e.Put && e.Delta == nil {
		e.LockedAt = 0
		e.Retained, e.MustRetain = false, false
		t.claims.remove(e)
		t.giveBack(key)
	}
}

// giveBack tells a key's leaseholder that the transaction no longer wants its lock.
func (t *Txn) giveBack(key base.Key) {
	t.locks.quietUntil = t.c.cfg.Host.Now() + afterWithdrawing
	part := rpc.Footprint{Items: []rpc.Item{{Key: key}}}
	t.c.cfg.Router.Post(rpc.Request{Kind: rpc.Unlock, Owner: t.owner, Footprint: part})
}

// noteLocked takes in the row that an exclusive lock has shown.
func (t *Txn) noteLocked(e *buffer.Entry, stored []byte, holds validity) error {
	written := holds.from
	if e.LockedAt != 0 && written > e.LockedAt {
		return kv.ErrConflict // the lock was lost, and someone has used the chance
	} else if !e.Agrees(stored) {
		return t.disagreement()
	}
	if e.Read && written > t.view.snapshot {
		t.noteLostRace(e)
	}
	t.locks.hasExclusive = true
	if e.LockedAt == 0 {
		t.memory.locked++
	}
	e.LockedAt = holds.until
	t.buf.SetStored(e, stored, written)
	e.MaterializeDelta()
	t.view.newest = max(t.view.newest, written)
	t.view.seen.narrow(holds)
	t.presumed.noteShown(written)
	if stored != nil {
		t.noteTold()
	}
	return nil
}

// askForLocks returns an answer for each item of a request. It asks all ranges at once. So two transactions that
// lock the same rows can each get some, although in PostgreSQL they would lock them in one order and never
// deadlock. One of them then gives up the fresh locks that it got out of order, and asks for its first range
// alone. Once it has that, the other has nearly always ended, so it asks for more and more ranges at a time.
func (t *Txn) askForLocks(ctx context.Context, request rpc.Request, fresh rpc.Footprint) ([]rpc.Row, error) {
	answers := make([]rpc.Row, len(request.Items))
	keep := func(share rpc.Footprint, reply *rpc.Reply) {
		copy(answers[request.From(share.First()):], reply.Rows)
		t.noteRefusals(share, reply)
		t.locks.noteShown(share, reply)
	}
	firstRangeEnd := func(part rpc.Footprint) base.Key { return t.c.cfg.Router.LimitSpan(part.Bounds(), 1, false).End }

	canReorder := len(fresh.Items) > 0 && firstRangeEnd(request.Footprint) < request.Bounds().End
	policy := t.beginPolicyWait(request.Footprint)
	check := policy.check
	canWithdraw := func(awaited base.Key) bool { // to do so in vain would put off the end of a deadlock by a second
		mayHave := func(it rpc.Item) bool { return it.Key != awaited }
		return t.recalls || t.relocks(awaited) || canReorder && slices.ContainsFunc(fresh.Items, mayHave)
	}
	err := t.waitForLocks(ctx, request, waiter{canWithdraw, check}, keep)
	if err == waits.ErrWithdrawn && canReorder && !t.recalls {
		giveBack := func(part rpc.Footprint) {
			_, outOfOrder := fresh.Cut(firstRangeEnd(part))
			outOfOrder, _ = outOfOrder.Cut(part.Bounds().End)
			t.c.cfg.Router.Post(rpc.Request{Kind: rpc.Unlock, Owner: t.owner, Footprint: outOfOrder})
		}
		giveBack(request.Footprint)
		err = nil
		for rest, ranges := request.Footprint, 1; !rest.Empty() && err == nil; {
			next := request
			var after rpc.Footprint
			next.Footprint, after = rest.Cut(t.c.cfg.Router.LimitSpan(rest.Bounds(), ranges, false).End)
			canWithdraw = func(awaited base.Key) bool { return ranges > 1 || t.relocks(awaited) }
			err = t.waitForLocks(ctx, next, waiter{canWithdraw, check}, keep)
			if err == waits.ErrWithdrawn && ranges > 1 {
				giveBack(next.Footprint)
				ranges = 1
				err = nil
			} else {
				rest = after
				ranges = min(ranges*batchGrowth, maxBatchRanges)
			}
		}
	}
	if err != nil {
		t.withdraw(request.Footprint)
	}
	if err == waits.ErrWithdrawn {
		return nil, errLockLost
	}
	return answers, err
}

// noteShown takes in the Time of an answer to a Lock.
func (l *lockState) noteShown(share rpc.Footprint, reply *rpc.Reply) {
	if reply.Time == 0 {
		return
	} else if l.shownAt == nil {
		l.shownAt = map[base.Key]base.Timestamp{}
	}
	for i := range reply.Rows {
		if reply.Rows[i].Granted {
			l.shownAt[share.Items[i].Key] = reply.Time
		}
	}
}

// So 60,000 ranges take seven trips.
const batchGrowth, maxBatchRanges = 8, 1 << 20

// errLockLost ends a deadlock that a failover has made. The transaction that lost its lock gives way, as its row is
// about to change, and not the one that took its locks in the right order.
var errLockLost = fmt.Errorf("%w: a lock was lost with its leaseholder, and another transaction has it", kv.ErrConflict)

// relocks reports whether the transaction has had the exclusive lock on a key before.
func (t *Txn) relocks(key base.Key) bool { return t.buf.Entry(key).LockedAt != 0 }

// behind reports whether a lock has shown a row that is newer than the snapshot.
func (t *Txn) behind() bool { return t.view.snapshot != 0 && t.view.snapshot < t.view.newest }

// ID returns the id, if there is one yet.
func (t *Txn) ID() base.TxnID { return t.owner }

// takeAge gives the transaction its id, which also says how old it is.
func (t *Txn) takeAge(latest base.Timestamp) {
	if t.owner.Time == 0 {
		t.owner = t.c.committer.NewID(latest, 0)
		if t.options.Urgent {
			const headStart = 20 * 365 * 24 * time.Hour // longer than a process lives, so the ID is still unique
			t.owner.Time = t.owner.Time.Add(-headStart)
		}
	}
}

// register lets questions about the transaction find it.
func (t *Txn) register(latest base.Timestamp) {
	t.takeAge(latest)
	if !t.locks.vertex.Added() {
		t.c.waits.Add(&t.locks.vertex, t.owner, &t.options, t.taskSignal())
	}
}
