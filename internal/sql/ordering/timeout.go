package ordering

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/sqlerr"
)

// impatient is a transaction under lock_timeout, if that is not 0. The time counts the trip to the lock too.
type impatient struct {
	kv.FullTxn
	timeout time.Duration
}

// WithLockTimeout returns a transaction whose waits for locks end after a time, unless that is zero.
func WithLockTimeout(txn kv.FullTxn, timeout time.Duration) kv.FullTxn {
	return impatient{txn, timeout}
}

func (t impatient) Do(ctx context.Context, ops []kv.Op) error {
	if t.timeout == 0 || !slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind != kv.Get }) {
		return t.FullTxn.Do(ctx, ops)
	}
	limited, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	err := t.FullTxn.Do(limited, ops)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return ErrLockTimeout()
	}
	return err
}

// ErrLockTimeout returns the error of a wait that lock_timeout has ended.
func ErrLockTimeout() error {
	return sqlerr.New(sqlerr.LockNotAvailable, "canceling statement due to lock timeout")
}
