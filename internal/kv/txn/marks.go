package txn

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// In PostgreSQL a lock puts its holders in order, even those that write nothing. A poller relies on that: it takes the
// writers' lock, and then expects every id up to its mark to be visible or gone for good. A transaction that writes is
// in order here too, since its commit writes its place keys. This file is for one that does not.
//
// No speculative run that has drawn below its mark may commit after it. So if it has drawn under its locks, or read
// the clock or a sequence's position, a transaction apart writes the rows' place keys before those locks are released.
// A busy sequence's value lies ahead, and others draw below it until its time is past, so that is waited for first.

// commitWithoutWrites ends a transaction that needs no prepare.
func (t *Txn) commitWithoutWrites(ctx context.Context) error {
	if err := t.outwaitDraws(ctx); err != nil {
		return err
	}
	if err := t.Validate(ctx); err != nil {
		return err
	}
	if err := t.confirmLocks(ctx, true); err != nil {
		return err
	}
	return t.c.leavePlaces(ctx, t.placesToLeave())
}

// placesToLeave returns the place keys of the rows under whose real locks the transaction has drawn.
func (t *Txn) placesToLeave() (keys []base.Key) {
	for _, row := range t.lockedRowsDrawnUnder() {
		keys = append(keys, placeKey(row.Key))
	}
	return keys
}

func (t *Txn) lockedRowsDrawnUnder() (rows []*buffer.Entry) {
	for _, row := range slices.Concat(t.claims.rows[:t.claims.drawnUnder()], t.shares.drawnUnder) {
		if row != nil && (row.LockedAt != 0 || row.Shared) {
			rows = append(rows, row)
		}
	}
	return rows
}

// LeavePlaces is as in kv.DrawOrder.
func (t *Txn) LeavePlaces(ctx context.Context, keys []base.Key, goesOn bool) error {
	if !t.hasPeeked { // one that does has no real lock
		if err := t.outwaitDraws(ctx); err != nil {
			return err
		}
	}
	if goesOn {
		return t.confirmMark(ctx)
	}
	var locked []*buffer.Entry
	var places []base.Key
	for _, key := range keys {
		if e := t.buf.Entry(key); e.LockedAt != 0 {
			locked, places = append(locked, e), append(places, placeKey(key))
		}
	}
	if locked == nil {
		return nil
	} else if err := t.c.leavePlaces(ctx, places); err != nil {
		return err
	}
	return t.passPlaces(ctx, locked)
}

// confirmMark does at once what commitWithoutWrites would, since a ROLLBACK cannot say that a lock has been lost. Whoever
// gets one of the locks from now on, even through a failover, draws above the mark.
func (t *Txn) confirmMark(ctx context.Context) error {
	rows := t.lockedRowsDrawnUnder()
	if rows == nil {
		return nil
	}
	// The places would refuse a value that it has drawn itself. Such a transaction is no poller, nor is a very large one.
	_, hasReadClock := t.claims.latest[wallClock]
	hasDrawn := len(t.claims.latest) > 1 || len(t.claims.latest) == 1 && !hasReadClock
	if hasDrawn || len(rows) > manyClaims {
		return t.confirmLocks(ctx, false)
	}
	if err := t.c.leavePlaces(ctx, t.placesToLeave()); err != nil {
		return err
	}
	advisory := slices.DeleteFunc(rows, func(e *buffer.Entry) bool { return e.Key >= kv.FirstTableKey || e.LockedAt == 0 })
	if err := t.passPlaces(ctx, advisory); err != nil {
		return err
	} else if err := t.confirmLocks(ctx, false); err != nil {
		return err
	}
	for i := range t.claims.draws { // nobody has had the locks in between, so the clock might as well have been read now
		t.claims.draws[i].behind = max(t.claims.draws[i].behind, t.claims.above)
	}
	return nil
}

// passPlaces follows leavePlaces. It fails if the key of one of some locks has been written since that lock was granted.
func (t *Txn) passPlaces(ctx context.Context, locked []*buffer.Entry) error {
	now, err := t.c.committer.WitnessedNow(ctx, t.c.cfg.Clock.Moment())
	if err != nil {
		return err
	} else if err := t.recheck(ctx, now.Latest, rpc.Footprint{}, locked); err != nil {
		return err
	}
	// If it takes one of the locks again, what it draws then must not be refused for these places.
	t.claims.above = max(t.claims.above, now.Latest)
	return t.c.committer.WaitPast(ctx, t.taskSignal(), now.Latest)
}

// leavePlaces returns once some place keys have been written, after it was called.
func (c *Coordinator) leavePlaces(ctx context.Context, keys []base.Key) error {
	calledAt := c.cfg.Clock.Moment()
	for some := range slices.Chunk(keys, maxMarks) {
		now, err := c.committer.WitnessedNow(ctx, calledAt)
		if err == nil {
			err = c.markPlaces(ctx, some, now.Latest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayBePoller reports whether a client that rolls back may still act on what it has read. Many drivers end a
// transaction that way if it has written nothing.
func (t *Txn) mayBePoller() bool {
	queueing := t.options.Queueing
	return queueing != nil && (queueing.Polled || !t.isOver && !queueing.OneShot && !t.buf.HasWrites())
}

// releaseAfterLeaving is leavePlaces and then a Release, for a caller that must not wait.
func (c *Coordinator) releaseAfterLeaving(places []base.Key, release rpc.Request) {
	c.cfg.Host.Go(func() {
		_ = c.leavePlaces(c.life, places) // only a commit promises anything
		c.cfg.Router.Post(release)
	})
}
