package session

import (
	"context"
	"fmt"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/ddl"
)

const (
	// checkHoldEvery is when a check of old rows first holds its snapshot, and how often it renews that hold. It is far
	// below the shortest version_retention, and most checks are over before it.
	checkHoldEvery = time.Minute
	// checkHoldLife outlasts two renewals that fail. It is how long a dead node's hold keeps history.
	checkHoldLife = 4 * checkHoldEvery
)

// holdingHistory runs a job's check of the old rows. That reads one snapshot, which on a large table may have to outlast
// version_retention.
func (e *Engine) holdingHistory(ctx context.Context, job ddl.Job, check func() error) error {
	began, err := kv.Now(ctx, e.config.DB)
	if err != nil {
		return err
	}
	hold := retention.Hold{Name: fmt.Sprint("constraint/", job.ID), At: began, Life: checkHoldLife, Limited: true}
	write := func(change func(kv.Txn)) {
		_ = e.persist(1, func(ctx context.Context) error { // at worst the check begins again, or the hold lapses
			return kv.Update(ctx, e.config.DB, func(txn kv.Txn) error { change(txn); return nil })
		})
	}
	checking, stop := context.WithCancel(ctx)
	released := make(chan struct{})
	go func() {
		defer close(released)
		taken := false
		for sleep.For(checking, checkHoldEvery) == nil {
			taken = true
			write(func(txn kv.Txn) { retention.Put(txn, hold) })
		}
		if taken {
			write(func(txn kv.Txn) { retention.Release(txn, hold.Name) })
		}
	}()
	defer func() {
		stop()
		<-released
	}()
	return check()
}
