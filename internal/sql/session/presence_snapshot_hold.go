package session

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
)

// A node keeps one hold on history, for the oldest snapshot of its sessions' transactions: see package retention. It
// writes that only while some transaction is long, so a short one pays for two atomic stores.

const (
	// snapshotsEvery is how often the node looks at its transactions, and renews its hold.
	snapshotsEvery = 15 * time.Second
	// holdSnapshotsAfter is the age from which a snapshot is held. It is far below the shortest version_retention.
	holdSnapshotsAfter = 2 * time.Minute
	// snapshotHoldLife is how long a dead node's hold keeps history, and for how long a live one may fail to renew it.
	snapshotHoldLife = 4 * time.Minute
	// snapshotMargin is more than a stale snapshot can be older than its transaction.
	snapshotMargin = 10 * time.Second
)

// snapshotHold is what the sessions and the cluster's settings share with holdSnapshots.
type snapshotHold struct {
	floor atomic.Int64 // a base.Timestamp below the snapshot of every transaction that begins from now on
	limit atomic.Int64 // a time.Duration: regionfast.snapshot_retention
	early atomic.Int64 // a base.Timestamp at or below which a snapshot is held however young it is

	writing  sync.Mutex // guards mayExist, and orders the writes of the hold
	mayExist bool
}

// SetSnapshotRetention sets the age beyond which a transaction's snapshot is no longer held.
func (e *Engine) SetSnapshotRetention(limit time.Duration) { e.snapshots.limit.Store(int64(limit)) }

// holdSnapshot comes before the session's transaction begins in package kv. It takes the past timestamp at which that
// reads, or zero.
func (pr *presence) holdSnapshot(past base.Timestamp) {
	pr.readsFrom.Store(cmp.Or(int64(past), pr.s.engine.snapshots.floor.Load()))
}

// raiseSnapshotFloor returns the present.
func (e *Engine) raiseSnapshotFloor(ctx context.Context) (base.Timestamp, error) {
	now, err := kv.Now(ctx, e.config.DB)
	if err == nil {
		e.snapshots.floor.Store(int64(max(now.Add(-snapshotMargin), 1)))
	}
	return now, err
}

// oldestSnapshot returns what the node must hold, or zero.
func (e *Engine) oldestSnapshot(now base.Timestamp) (oldest base.Timestamp) {
	limit := time.Duration(e.snapshots.limit.Load())
	for _, s := range e.sessionList.all() {
		from := base.Timestamp(s.presence.readsFrom.Load())
		isDue := now.Sub(from) >= holdSnapshotsAfter || int64(from) <= e.snapshots.early.Load()
		if from != 0 && isDue && now.Sub(from) <= limit {
			oldest = min(cmp.Or(oldest, from), from)
		}
	}
	return oldest
}

// holdSnapshots takes, moves and releases the node's hold. The next round makes up for a failure.
func (e *Engine) holdSnapshots(ctx context.Context) {
	for sleep.For(ctx, snapshotsEvery) == nil {
		_ = e.renewSnapshotHold(ctx, 0)
	}
}

// holdSnapshotsBefore holds at once those of the transactions whose catalogs are older than a version.
func (e *Engine) holdSnapshotsBefore(ctx context.Context, version base.Timestamp) error {
	var newest int64
	for _, s := range e.sessionList.all() {
		if a, _ := s.presence.look(); a.catalog != 0 && a.catalog < version {
			newest = max(newest, s.presence.readsFrom.Load())
		}
	}
	if newest == 0 {
		return nil
	}
	return e.renewSnapshotHold(ctx, newest)
}

// renewSnapshotHold first raises snapshotHold.early.
func (e *Engine) renewSnapshotHold(ctx context.Context, early int64) error {
	h := &e.snapshots
	h.writing.Lock()
	defer h.writing.Unlock()
	h.early.Store(max(h.early.Load(), early))
	now, err := e.raiseSnapshotFloor(ctx)
	if err != nil {
		return err
	}
	hold := retention.Hold{Name: fmt.Sprint(retention.SnapshotPrefix, uint64(e.config.Node)), Life: snapshotHoldLife}
	hold.At = e.oldestSnapshot(now)
	if hold.At == 0 && !h.mayExist {
		return nil
	}
	err = kv.Update(ctx, e.config.DB, func(txn kv.Txn) error {
		if hold.At == 0 {
			retention.Release(txn, hold.Name)
		} else {
			retention.Put(txn, hold)
		}
		return nil
	})
	h.mayExist = hold.At != 0 || err != nil
	return err
}
