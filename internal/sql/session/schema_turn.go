package session

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/ordering"
)

// One transaction at a time has the turn to change the catalog, by holding its lock. A client that is no superuser only
// borrows the turn, since it would hold up every other change, and the REVOKE that is meant for it. It may keep the
// turn for as long as nobody waits. Those who wait say so to every node, and a borrower then loses its connection:
//
//   - after maxBorrowedTurn, if it may only make temporary objects, truncate tables or change its password;
//   - after turnsOfMigration times that if it owns or may create permanent objects, or once it has been idle for one;
//   - in any case, once a superuser has waited for maxBorrowedTurn.
//
// A superuser who takes rights away goes first in the queue. The first kind of borrower, and any that is to lose those
// rights, then gives way at once: see schema_revoke_wait.go. For a new password, the first kind does after asksToRevoke.
//
// A node's own work may run an ordinary owner's code while it has the turn. Only the last rule applies to that.
//
// An ordinary role's claim on a table (see catalog.Claim) holds up changes too. It ends by the same rules, but the
// connection stays, and an owner's load that is at work may take any time.

const (
	// maxBorrowedTurn is enough for a commit that meets a failover.
	maxBorrowedTurn = 15 * time.Second
	// turnsOfMigration make ten minutes, so that another role's temporary table does not end a migration that is at work.
	turnsOfMigration = 40
	// turnsToWait is a borrower's patience. It outlasts one role that is in the queue at each of five nodes.
	turnsToWait = 8
	// asksInTurn is how often in maxBorrowedTurn a waiter makes itself known.
	asksInTurn = 8
	// asksToRevoke make 5.6 s, which outlasts the end of a lost node's lease on the catalog.
	asksToRevoke = 3
)

// loan is a session's borrowed turn. The zero loan is none.
type loan struct {
	since    time.Time
	login    catalog.ID // the borrower's role
	migrates bool       // see access.Migrates
	// idleSince is when recallTurn first found the session idle after the batch that began at idleAfter.
	idleSince, idleAfter time.Time
}

// borrowers lets one session of each role at a time have the turn or queue for it. So however many sessions a role has,
// others wait for at most one at each node.
type borrowers struct {
	places sync.Map    // by the role's ID, a channel that has room for one
	asking atomic.Bool // some waiter other than a superuser speaks for them all
	// unattended has, by session, the function that stops a node's own work.
	unattended sync.Map
}

// yieldTurn is for a session with no client that is about to run an owner's code. If it has the turn, stop is called
// once a superuser has waited for too long.
func (sc *schemaChanges) yieldTurn(owner catalog.ID, stop context.CancelFunc) {
	s := sc.s
	if s.pin.Locked() && access.CheckSuperuser(catalog.Get[*catalog.Role](s.pin.Snapshot(), owner), "") != nil {
		s.engine.borrowers.unattended.Store(s, stop)
	}
}

func (sc *schemaChanges) endYielding() { sc.s.engine.borrowers.unattended.Delete(sc.s) }

func (b *borrowers) placeOf(role catalog.ID) chan struct{} {
	place, _ := b.places.LoadOrStore(role, make(chan struct{}, 1))
	return place.(chan struct{})
}

// clientIsOrdinary reports whether the session's client is no superuser, whatever routine is running.
func (sc *schemaChanges) clientIsOrdinary() bool {
	caller := catalog.Get[*catalog.Role](sc.s.pin.Snapshot(), sc.s.login.callerID())
	return !sc.s.login.loggedInAsSuperuser() && access.CheckSuperuser(caller, "") != nil
}

// takeTurn takes the catalog's lock.
func (sc *schemaChanges) takeTurn() error {
	s := sc.s
	if s.pin.Locked() {
		return nil
	}
	if err := sc.queueForTurn(func() error { return s.pin.Lock(s.env.Context, s.Txn(), kv.Wait) }); err != nil {
		return err
	}
	return sc.announcing(func() error {
		lifted, err := s.pin.Reopen(s.env.Context)
		if lifted { // writers may be waiting
			go s.engine.notifyPeers(s.engine.background, CatalogNews{Version: s.pin.Committed().Version()})
		}
		return err
	})
}

// turnAside is a catalog.TurnAside, for a transaction that has not asked for the turn itself.
func (sc *schemaChanges) turnAside(guard kv.Guard, work func(kv.Txn) error) error {
	defer sc.returnTurn()
	return sc.queueForTurn(func() error {
		txn := sc.beginSibling(guard)
		defer txn.Rollback()
		return work(txn)
	})
}

// beginSibling begins another transaction whose waits count as the session's own, for lock_timeout and for deadlocks.
func (sc *schemaChanges) beginSibling(guard kv.Guard) kv.FullTxn {
	s := sc.s
	txn := s.engine.config.DB.Begin(kv.Options{Guard: guard, Locking: lockPolicy{s}, Session: s.id})
	if timeout := (lockPolicy{s}).LockTimeout(); timeout > 0 {
		return ordering.WithLockTimeout(txn, timeout)
	}
	return txn
}

// queueForTurn runs a function that waits for the catalog's lock. Every such wait for a client goes through it.
func (sc *schemaChanges) queueForTurn(lock func() error) error {
	s := sc.s
	ctx := s.env.Context
	sc.setWantsTurn(true)
	defer sc.setWantsTurn(false)
	defer sc.startAskingForTurn()()
	if !sc.clientIsOrdinary() {
		return lock()
	}
	if !s.txn.borrowedTurn {
		select { // no check for deadlocks sees this wait, so it is bounded
		case s.engine.borrowers.placeOf(s.login.loginRole) <- struct{}{}:
			s.txn.borrowedTurn = true
		case <-time.After(sc.patienceForTurn()):
			return ordering.ErrLockTimeout()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.txn.awaitsTurn = true
	err := lock()
	s.txn.awaitsTurn = false
	if sc.loan().since.IsZero() { // it may have the lock even after an error
		sc.setLoan(sc.newLoan())
	}
	return err
}

func (sc *schemaChanges) newLoan() loan {
	migrates := access.Migrates(sc.s.pin.Snapshot().Unnoted(), sc.s.login.role())
	return loan{since: time.Now(), login: sc.s.login.loginRole, migrates: migrates}
}

// startAskingForTurn has askForTurn run for the session.
func (sc *schemaChanges) startAskingForTurn() (stop context.CancelFunc) {
	s := sc.s
	waiting, stop := context.WithCancel(s.env.Context)
	go s.engine.askForTurn(waiting, s.engine.maxBorrowedTurn/asksInTurn, !sc.clientIsOrdinary() && !s.internal, s.txn.revokes)
	if topic := s.txn.revokesFrom; topic != "" {
		go s.engine.askRevokedForTurn(waiting, monitor.Topic(topic))
	}
	return stop
}

func (sc *schemaChanges) setWantsTurn(wants bool) {
	sc.s.presence.withActivity(func(a *activity) { a.wantsTurn = wants })
}

func (sc *schemaChanges) patienceForTurn() time.Duration {
	patience := turnsToWait * sc.s.engine.maxBorrowedTurn
	return min(patience, cmp.Or(sc.s.settings.current.LockTimeout, patience))
}

// returnTurn is called when the transaction lets go of its locks.
func (sc *schemaChanges) returnTurn() {
	s := sc.s
	if s.txn.borrowedTurn {
		s.txn.borrowedTurn = false
		sc.setLoan(loan{})
		<-s.engine.borrowers.placeOf(s.login.loginRole)
	}
}

func (sc *schemaChanges) loan() loan {
	a, _ := sc.s.presence.look()
	return a.loan
}

func (sc *schemaChanges) setLoan(l loan) {
	sc.s.presence.withActivity(func(a *activity) { a.loan = l })
}

// askForTurn tells all nodes now and then that somebody is waiting, until ctx ends.
func (e *Engine) askForTurn(ctx context.Context, every time.Duration, forSuperuser, toRevoke bool) {
	speaks := forSuperuser
	for asks := 1; sleep.For(ctx, every) == nil; asks++ {
		if !speaks && e.borrowers.asking.CompareAndSwap(false, true) {
			speaks = true
			context.AfterFunc(ctx, func() { e.borrowers.asking.Store(false) })
		}
		if !speaks {
			continue
		}
		topic := monitor.TopicTurnWanted
		if forSuperuser && asks >= asksInTurn {
			topic = monitor.TopicTurnOverdue
		} else if toRevoke && asks >= asksToRevoke {
			topic = monitor.TopicTurnToRevoke
		}
		e.tellAllNodes(ctx, topic, every)
	}
}

func (e *Engine) tellAllNodes(ctx context.Context, topic monitor.Topic, within time.Duration) {
	e.Report(topic)
	if peers := e.config.Peers; peers != nil {
		survey, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		peers.Survey(survey, topic)
	}
}

// recallTurn ends the connection of a borrower at this node, if its time is up. To cancel its statement would not do,
// since a savepoint keeps the lock.
func (e *Engine) recallTurn(why monitor.Topic) {
	overdue := why == monitor.TopicTurnOverdue
	for _, s := range e.sessionList.all() {
		givesWay := why == monitor.TopicTurnToRevoke && !s.schema.loan().migrates && !s.presence.committing.Load()
		if terminate := s.schema.recallable(overdue || givesWay); terminate != nil {
			e.config.Log.Warn("ending a session that has kept others from changing the schema",
				"user", s.login.user, "pid", s.id)
			terminate()
		}
		s.schema.endClaimIf(func(a *activity) bool { return s.schema.isUp(&a.claim.loan, a, overdue, math.MaxInt64) })
	}
	if !overdue {
		return
	}
	for _, stop := range e.borrowers.unattended.Range {
		e.config.Log.Warn("putting off work that has kept a superuser from changing the schema")
		stop.(context.CancelFunc)()
	}
}

// recallable returns the function that ends the session, if it has had the turn for too long, and otherwise nil.
func (sc *schemaChanges) recallable(overdue bool) (terminate func()) {
	sc.s.presence.withActivity(func(a *activity) {
		if sc.isUp(&a.loan, a, overdue, turnsOfMigration*sc.s.engine.maxBorrowedTurn) {
			terminate = a.terminate
		}
	})
	return terminate
}

// isUp reports whether a loan must end, given how long a migration that is at work may keep it. It runs inside
// presence.withActivity.
func (sc *schemaChanges) isUp(l *loan, a *activity, overdue bool, forMigration time.Duration) bool {
	s := sc.s
	if l.since.IsZero() {
		return false
	}
	if s.presence.running || l.idleSince.IsZero() || !l.idleAfter.Equal(a.queried) {
		l.idleSince = time.Now()
		l.idleAfter = a.queried
	}
	turn := s.engine.maxBorrowedTurn
	limit := turn
	if overdue {
		limit = turn / asksInTurn // a short change that has only just got the turn is let finish
	} else if l.migrates {
		limit = forMigration
	}
	return time.Since(l.since) >= limit || time.Since(l.idleSince) >= turn
}
