package txn

import (
	"context"
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// Serializability rests on no lock. But a client that has asked for one may guard work outside the database with it, so
// that lock must never go in silence. Locks live in a leaseholder's memory, and go when it fails, when it takes their
// gateway for dead, and when a schema change preempts them. One rule covers all of those:
//
//	A transaction commits only if the leaseholders still have each lock that it retains.
//
// A lock that is there has been there throughout, since every later request for it says rpc.Item.Retains, and is refused
// once it has gone.

var errRetainedLockLost = fmt.Errorf("%w: a row's lock was lost with its leaseholder, or to a schema change", kv.ErrConflict)

// Retain is as in kv.RowLocks.
func (t *Txn) Retain(key base.Key) {
	if e, ok := t.buf.Get(key); ok && e.Asked && (e.Shared || e.LockedAt != 0) {
		e.Retained = true
	}
}

// confirmLocks does for a commit that writes nothing what its prepares would. It reads no row, and so needs no old
// version, however long the locks have been held. Before the commit, it confirms only the locks that it has drawn under.
func (t *Txn) confirmLocks(ctx context.Context, commits bool) error {
	queueing := t.options.Queueing
	countsOnLocks := commits && queueing != nil && queueing.CountsOnLocks
	drawnUnder := t.lockedRowsDrawnUnder()
	if !countsOnLocks && drawnUnder == nil {
		return nil
	}
	for _, e := range drawnUnder { // a writer that has had such a lock meanwhile may not look at the place key
		if e.Key >= kv.FirstTableKey { // the others may yet be given up, by a return to a savepoint
			e.MustRetain = true
		}
	}
	var retained rpc.Footprint
	t.buf.Scan(func(key base.Key, e *buffer.Entry) bool {
		isNeeded := countsOnLocks && e.Retained || e.MustRetain
		if isNeeded && key >= kv.FirstTableKey { // a gate is retained only for the sake of writes
			retained.Items = append(retained.Items, rpc.Item{Key: key, Mode: rpc.Exists, Retains: true})
		}
		return true
	})
	if retained.Empty() {
		return nil
	}
	if countsOnLocks && queueing.LockedRows != nil {
		t.options.Catalog = queueing.LockedRows // it reads nothing more
	}
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	call := newCall(rpc.Request{Kind: rpc.Lock, Time: now.Latest, Owner: t.owner, Footprint: retained})
	err = t.call(ctx, call, func(rpc.Footprint, *rpc.Reply) error { return nil })
	if err == kv.ErrConflict {
		return errRetainedLockLost
	}
	return err
}
