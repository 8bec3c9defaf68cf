package sql

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A writer that shares a gate joins no group. If all the clients of a hot row did that at once, their queue for its lock
// would last far longer than the LOCK TABLE. So a one-shot transaction that is contended waits once for the gate to open,
// with no lock in hand, and then starts again. It does not if a reader keeps the gate closed.

var errAwaitGates = fmt.Errorf("%w: LOCK TABLE has locked a table that this transaction writes", kv.ErrConflict)

// minPatience is the wait, and a second for the run after it. Under a shorter timeout a transaction shares the gate
// instead, or it would fail although nobody may have the table locked.
const minPatience = closedFor + time.Second

// gateWait is a one-shot transaction's wait for some gates, with the limits of the statement that came to them.
type gateWait struct {
	closed      []passage // nil if there has been none
	deadline    time.Time
	lockTimeout time.Duration
}

// willAwaitGates reports whether the running transaction is to wait for some gates, and if so notes them.
func (s *Session) willAwaitGates(closed []passage) bool {
	a := &s.attempt
	if s.member != nil || !a.oneShot || a.final || !a.portable || a.lastQuery == nil || a.gateWait.closed != nil {
		return false
	} else if !a.policy.Shipped && !a.lastQuery.contention.isRecent() {
		return false
	}
	wait := gateWait{closed: closed, lockTimeout: lockPolicy{s}.LockTimeout()}
	wait.deadline, _ = s.env.Context.Deadline()
	if wait.lockTimeout > 0 && wait.lockTimeout < minPatience || !wait.deadline.IsZero() && time.Until(wait.deadline) < minPatience {
		return false
	}
	a.gateWait = wait
	if a.policy.Shipped {
		a.noteContention(true) // so that those who come meanwhile wait too
	}
	return true
}

// awaitGates comes between two runs. It returns once the gates have opened, or have been closed again.
func (s *Session) awaitGates() error {
	wait := &s.attempt.gateWait
	ctx := s.ctx
	if !wait.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, wait.deadline)
		defer cancel()
	}
	if wait.lockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, wait.lockTimeout, errLockTimeout())
		defer cancel()
	}
	err := s.tryGates(ctx, wait.closed, kv.Wait)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// tryGates opens those of some gates that can be shared once their closings are old enough. Whoever locks one after
// that must close it again.
func (s *Session) tryGates(ctx context.Context, closed []passage, policy kv.WaitPolicy) error {
	e := s.engine
	for _, p := range closed {
		due := p.closedAt.Add(closedFor) + 1
		if err := e.config.Cluster.AwaitPast(ctx, due); err != nil {
			return err
		}
		txn := e.config.DB.Begin(kv.Options{Session: s.id})
		locked, err := txn.Share(ctx, []base.Key{catalog.GateKey(p.table)}, policy)
		txn.Rollback()
		if err != nil {
			return err
		}
		now, err := e.lease.Now(ctx)
		if err != nil {
			return err
		}
		if len(locked) == 0 {
			e.gates.open(p, now)
		}
	}
	return nil
}

// openOverdueGates is for a member, since the executor's node may have no sharer to open its gates.
func (s *Session) openOverdueGates(tables []catalog.ID, found []gate) ([]gate, error) {
	ctx := s.env.Context
	var overdue []passage
	for i, g := range found {
		if g.isOpen() {
			continue
		}
		now, err := s.engine.lease.Now(ctx)
		if err != nil || now <= g.closedAt.Add(closedFor) {
			return found, err
		}
		overdue = append(overdue, passage{tables[i], g.closedAt})
	}
	if overdue == nil {
		return found, nil
	}
	defer s.member.Stall()()
	if err := s.tryGates(ctx, overdue, kv.SkipLocked); err != nil {
		return nil, err
	}
	return s.engine.gatesOf(ctx, tables)
}
