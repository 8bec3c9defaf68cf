package kv

import (
	"context"
	"errors"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/base/latency"
)

// View runs read in a transaction that writes nothing. X is Txn or FullTxn, whichever read needs.
func View[T any, X Txn](db DB, read func(X) (T, error)) (T, error) {
	txn := db.Begin(Options{})
	defer txn.Rollback()
	return read(txn.(X))
}

// Update runs work in a transaction and commits it. After a conflict it tries again, a few times. X is as in View.
func Update[X Txn](ctx context.Context, db DB, work func(X) error) (err error) {
	const maxTries = 8
	for range maxTries {
		txn := db.Begin(Options{})
		err = work(txn.(X))
		if err == nil {
			err = txn.Commit(ctx)
		}
		txn.Rollback()
		if !errors.Is(err, ErrConflict) && !errors.Is(err, ErrDeadlock) {
			break
		}
	}
	return err
}

// Now returns a timestamp that is above that of every commit which has been acknowledged, unless this node's clock
// has just been paused. It makes no trip, and is only for callers to whom a lower timestamp does no harm.
func Now(ctx context.Context, db DB) (base.Timestamp, error) { return NowAfter(ctx, db, base.LongAgo) }

// NowAfter returns a timestamp that is above every commit which was acknowledged before a moment.
func NowAfter(ctx context.Context, db DB, moment base.Moment) (base.Timestamp, error) {
	txn := db.Begin(Options{Began: moment})
	defer txn.Rollback()
	return txn.Snapshot(ctx, 0)
}

// Witness is base.WitnessedClock.Witness, with this package's errors.
func Witness(ctx context.Context, clock base.WitnessedClock, moment base.Moment) error {
	if clock.Witnessed(moment) {
		return nil
	}
	wait := latency.Begin(ctx, latency.Clock)
	err := clock.Witness(ctx, moment)
	wait.End(0)
	if err == nil || errors.Is(err, ctx.Err()) {
		return err
	}
	return fmt.Errorf("%w: %v; it may be cut off", ErrUnavailable, err)
}

// ConfirmedNow is Now for all others. It makes sure of the clock.
func ConfirmedNow(ctx context.Context, db DB) (base.Timestamp, error) {
	return View(db, func(txn Txn) (base.Timestamp, error) { return txn.Snapshot(ctx, 0) })
}

// ScanAll returns every row of a span, which must be small.
func ScanAll(ctx context.Context, txn Txn, span base.Span) (all []Pair, err error) {
	for !span.Empty() && err == nil {
		var rows []Pair
		rows, span, err = txn.Scan(ctx, span, 0, false)
		all = append(all, rows...)
	}
	return all, err
}

// Passing reports whether an error is one that time may cure.
func Passing(err error) bool {
	for _, cause := range []error{
		ErrUnavailable, ErrOverloaded, ErrBacklogged, ErrConflict, ErrDeadlock, ErrAmbiguous, context.DeadlineExceeded,
	} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}
