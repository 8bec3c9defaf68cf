package txn

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
)

// If this machine has just been paused with its clock stopped, its Latest is below commits that were acknowledged
// meanwhile. A leaseholder says when that could matter to an answer (rpc.Reply.Overtaken). Only then does the
// transaction make sure that the clock was right when it began. Package clock has usually found that out already.

// Clock is the cluster's time, with a way to check this node's reading of it afterwards.
type Clock interface {
	base.Clock
	// Moment returns the local time.
	Moment() time.Duration
	// DoubtsSince reports whether the clock has been found in doubt, at a moment or since. It is cheap.
	DoubtsSince(moment time.Duration) bool
	// Check reports whether the clock was right at a moment. It may wait for a trip to the nearest time servers.
	Check(ctx context.Context, moment, timeout time.Duration) (right bool, err error)
}

// now returns the time for a read that must see all that was acknowledged before the transaction began.
func (t *Txn) now(ctx context.Context) (base.Interval, error) {
	if t.view.began != 0 {
		return t.c.now(ctx)
	}
	if _, err := t.c.now(ctx); err != nil { // a moment without time would be doubted
		return base.Interval{}, err
	}
	t.view.began = t.c.cfg.Clock.Moment()
	t.view.unchecked = true
	return t.c.now(ctx)
}

// ConfirmSnapshot is as in kv.Txn. Nothing has been read too early, so the snapshot need only move up.
func (t *Txn) ConfirmSnapshot(ctx context.Context) error {
	if _, err := t.Snapshot(ctx, 0); err != nil {
		return err
	}
	for { // again only if the clock is paused again, or its polls have become slower still
		if err := t.checkClock(ctx); !errors.Is(err, errRestart) {
			return err
		}
		if err := t.advance(ctx); err != nil {
			return err
		}
	}
}

// checkClock comes before an overtaken answer is used. If the clock may have been behind, it has the snapshot move up
// before anything else is read, and the statement start again.
func (t *Txn) checkClock(ctx context.Context) error {
	if !t.view.unchecked {
		return nil
	}
	right, err := t.c.cfg.Clock.Check(ctx, t.view.began, route.CallTimeout)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %v", kv.ErrUnavailable, err)
	} else if err != nil {
		return err
	} else if right {
		t.view.unchecked = false
		return nil
	}
	t.view.began = 0 // this reading of the clock may have to be checked in its turn
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	t.view.newest = max(t.view.newest, now.Latest)
	t.view.seen.from = max(t.view.seen.from, now.Latest)
	t.c.clockRestarts.Add(1)
	if t.mode.peeks() {
		return &kv.LostSpeculation{}
	}
	return errRestart
}
