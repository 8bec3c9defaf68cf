package session

import (
	"context"
	"errors"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
)

// A statement that meets a closed table or a forthcoming view polls for a newer catalog. None can come before whoever
// has the turn to change it goes on, and that one may be waiting for this session. So the session takes its fences down,
// and if it holds locks, it also queues for the turn, where the search for deadlocks sees it.

// showWaitEvery is how often such a session considers joining the queue. Most waits end before the first time.
const showWaitEvery = time.Second

// mayAwaitMigration reports whether the transaction has none of the locks that a migration is likely to wait for.
func (sc *schemaChanges) mayAwaitMigration() bool {
	return !sc.s.locks.TxnHasLocked() && !sc.s.pin.Locked() && !sc.holdsRows()
}

func (sc *schemaChanges) holdsRows() bool {
	tables := base.Span{Start: catalog.IdempotencyKeys.Span().End, End: base.MaxKey}
	return sc.s.txn.kv != nil && sc.s.txn.kv.Holds(tables)
}

// awaitMigration waits until the node has a newer catalog than one in which a table is closed.
func (sc *schemaChanges) awaitMigration(ctx context.Context, closed *catalog.Snapshot, timeout time.Duration) error {
	err := sc.s.engine.catalog.AwaitNewer(ctx, closed, sc.s.pin.Client, timeout)
	if err == kv.ErrLockTimeout {
		return ordering.ErrLockTimeout()
	}
	return err
}

// BeginWait implements catalog.Client.
func (r *runner) BeginWait(ctx context.Context) <-chan error {
	s := r.s
	if s.txn.kv != nil {
		s.txn.kv.FenceLifter()()
	}
	if s.locks.Count() == 0 && !s.schema.holdsRows() { // a schema change takes shares of gates away, and stand-ins too
		return nil
	}
	deadlock := make(chan error, 1)
	go s.engine.contained("waiting for a migration", func() {
		for sleep.For(ctx, showWaitEvery) == nil {
			if err := s.engine.passThroughTurn(ctx, s.id); errors.Is(err, kv.ErrDeadlock) {
				deadlock <- err
				return
			}
		}
	})
	return deadlock
}

// passThroughTurn waits for the turn in a session's name, and gives it up at once.
func (e *Engine) passThroughTurn(ctx context.Context, session uint32) error {
	txn := e.config.DB.Begin(kv.Options{Session: session})
	err := catalog.QueueForTurn(ctx, txn)
	txn.Rollback()
	if err != nil || !e.catalog.Current().HasAnnouncements() {
		return err
	}
	// The migration has ended, and endPendingElements does not clean up after it while there is a queue.
	_ = e.removePendingElements(ctx, kv.Wait) // the next round tries again
	return nil
}
