// Package retry repeats work on package kv that is safe to repeat, while its errors are ones that time may cure.
// It is for the database's own tasks. A client's transaction is retried by the SQL session instead.
package retry

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
)

const (
	// Forever is the number of tries for work that must succeed in the end.
	Forever = -1
	// tryTimeout bounds one try at work that no client's context governs.
	tryTimeout = 10 * time.Second
)

var transient = []error{
	kv.ErrUnavailable, kv.ErrOverloaded, kv.ErrConflict, kv.ErrAmbiguous, kv.ErrTooOld, context.DeadlineExceeded,
	kv.ErrLeaseholderFull,
}

// IsTransient reports whether an error is one that time may cure.
func IsTransient(err error) bool {
	return slices.ContainsFunc(transient, func(cause error) bool { return errors.Is(err, cause) })
}

// UpTo tries work up to so many times. Each try has a time limit of its own.
func UpTo(ctx context.Context, tries int, work func(context.Context) error) error {
	for {
		tryCtx, cancel := context.WithTimeout(ctx, tryTimeout)
		err := work(tryCtx)
		cancel()
		tries--
		if tries == 0 || !IsTransient(err) {
			return err
		}
		if err := sleep.For(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

// ThroughFailover tries work for at least 30 s, which outlasts a failover. One try may take as long as it needs.
func ThroughFailover(ctx context.Context, work func() error) error {
	return while(ctx, IsTransient, work)
}

// WhileRefused is ThroughFailover for work that must not be done twice. It outlasts only an overload.
func WhileRefused(ctx context.Context, work func() error) error {
	return while(ctx, func(err error) bool { return errors.Is(err, kv.ErrOverloaded) }, work)
}

func while(ctx context.Context, mayPass func(error) bool, work func() error) (err error) {
	for range 60 {
		err = work()
		if !mayPass(err) {
			return err
		}
		if err := sleep.For(ctx, 500*time.Millisecond); err != nil {
			return err
		}
	}
	return err
}
