package sql

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/sqlerr"
)

// This file keeps a role that is not a superuser from holding the catalog's lock for long. It would hold up every
// change of the schema, and the REVOKE that is meant for it. Such a role comes by the lock when it changes its
// password, truncates a table, or calls a SECURITY DEFINER routine that changes the schema.

// maxBorrowedTurn is how long such a role may keep the lock. It is enough for a commit that meets a failover.
const maxBorrowedTurn = 15 * time.Second

// clientIsOrdinary reports whether the session's client is no superuser, whatever routine is running.
func (s *Session) clientIsOrdinary() bool {
	caller := catalog.Get[*catalog.Role](s.pin.Snapshot(), s.callerID())
	return !s.loggedInAsSuperuser() && access.CheckSuperuser(caller, "") != nil
}

// permitCatalogLock lets only a superuser keep the lock beyond one statement.
func (s *Session) permitCatalogLock(to string) error {
	a := s.runner.shape()
	if alone := a.oneShot && a.isLoneStatement() && !a.lingers; !alone && s.clientIsOrdinary() {
		return sqlerr.New(sqlerr.ActiveSQLTransaction,
			"a role that is not a superuser can %s only in a transaction of that one statement", to)
	}
	return nil
}

// takeTurn takes the catalog's lock. A borrower does not queue for it, but asks until it is free. So however many
// sessions a role has, a superuser waits for one at most. No check for deadlocks sees such a wait, so it is bounded.
func (s *Session) takeTurn() error {
	ctx := s.env.Context
	if !s.clientIsOrdinary() {
		return s.pin.Lock(ctx, s.Txn(), kv.Wait)
	}
	const turnsToWait, longestPause = 4, time.Second
	patience := turnsToWait * s.engine.maxBorrowedTurn
	deadline := time.Now().Add(min(patience, cmp.Or(s.settings.current.LockTimeout, patience)))
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, longestPause) {
		if err := s.pin.Lock(ctx, s.Txn(), kv.NoWait); !errors.Is(err, kv.ErrLocked) {
			return err
		} else if time.Now().After(deadline) {
			return ordering.ErrLockTimeout()
		} else if err := sleep.For(ctx, min(rand.N(pause), time.Until(deadline))); err != nil {
			return err
		}
	}
}

// watchTurn has the statement cancelled if it keeps a borrowed lock for too long, as by sleeping or by waiting for
// another session of its role. The time starts once no SECURITY DEFINER routine is running, since a superuser has
// written that, and it may have much to do. Until then only its waits for rows are bounded: see Session.Txn.
func (s *Session) watchTurn() {
	if t := &s.txn; t.borrowedTurn && t.turnTimer == nil && s.definer == 0 {
		t.turnTimer = time.AfterFunc(s.engine.maxBorrowedTurn, s.Cancel)
	}
}

// returnTurn is called when the transaction lets go of its locks.
func (t *transaction) returnTurn() {
	if t.turnTimer != nil {
		t.turnTimer.Stop()
	}
	t.turnTimer = nil
	t.borrowedTurn = false
}
