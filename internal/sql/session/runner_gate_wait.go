package session

import (
	"context"
	"errors"
	"time"

	"regionfast/internal/sql/ordering"
)

// This file decides whether a one-shot transaction waits for the gates of its tables: see package ordering.

// gateWait is a one-shot transaction's wait for some gates, with the limits of the statement that came to them.
type gateWait struct {
	closed      []ordering.Passage // nil if there has been none
	deadline    time.Time
	lockTimeout time.Duration
}

// willAwaitGates reports whether the running transaction is to wait for some gates, and if so notes them. A member does
// that at its gateway.
func (r *runner) willAwaitGates(closed []ordering.Passage) bool {
	s := r.s
	a := &r.attempt
	wait := gateWait{closed: closed, lockTimeout: lockPolicy{s}.LockTimeout()}
	wait.deadline, _ = s.env.Context.Deadline()
	if wait.lockTimeout > 0 && wait.lockTimeout < ordering.MinPatience ||
		!wait.deadline.IsZero() && time.Until(wait.deadline) < ordering.MinPatience {
		return false
	}
	if r.member != nil {
		return true
	} else if !a.oneShot || a.final || !a.portable || a.lastQuery == nil || a.gateWait.closed != nil {
		return false
	} else if !a.policy.HasBeenSentBack() && !a.lastQuery.contention.isRecent() {
		return false
	}
	a.gateWait = wait
	if a.policy.HasBeenSentBack() {
		a.noteContention(true) // so that those who come meanwhile wait too
	}
	return true
}

// awaitGates comes between two runs. It returns once the gates have opened, or have been closed again.
func (r *runner) awaitGates() error {
	wait := &r.attempt.gateWait
	ctx := r.s.presence.ctx
	if !wait.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, wait.deadline)
		defer cancel()
	}
	if wait.lockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, wait.lockTimeout, ordering.ErrLockTimeout())
		defer cancel()
	}
	err := r.s.locks.AwaitGates(ctx, wait.closed)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
