package sql

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A transaction is whole when all its statements, and its end, are in hand before any has run. Until its
// answers have been sent, the session can then take them back and run it again. That allows two things:
// retrying a conflict without troubling the client, and running it optimistically (see kv.Options.Optimistic).

// shape is what a look ahead has found out about the steps of one transaction.
type shape struct {
	steps      int // up to its end, or as far as there are any
	oneShot    bool
	onlyOnce   bool // it would be one-shot, but for a statement that cannot run again
	mayAssume  bool // it may write, and all its statements can run on assumptions
	mayWrite   bool
	repeatable bool // it has only statements that can run provisionally, and does not roll back
	queries    int  // statements of classQuery
	lastQuery  *statement
	statements int // that are executed, BEGIN and COMMIT included
	work       int // those of them that are not SET or SHOW
	implicit   bool
	lingers    bool // a message that may take long to answer follows an executed statement
}

// attempt is one run of a whole transaction. The zero attempt stands for a transaction that is not whole.
type attempt struct {
	shape
	policy       run.Policy
	speculation  speculation
	gateWait     gateWait
	portable     bool      // its session could be shipped when it began
	leftQueue    bool      // it is shipped only because of a queue for locks
	keyed        bool      // it has an idempotency key
	lockingSince time.Time // when its latest run began, if it has misguessed
	mark         int       // of the client's buffer, where the answers begin
	final        bool      // something has been sent or done that cannot be taken back
	answersStand bool      // and so no error replaces the answers so far
	deadline     time.Time // of a lone statement, whose timeout covers all attempts
	undo         []func()
	deferredRows []deferredRow
	// unvalidated says that the answers so far may be of no serial order, unless the transaction commits.
	unvalidated bool
	// retry is the last transaction, if the next is to take its place: see kv.Options.Retry.
	retry base.TxnID

	names []binding // for survey
}

// binding is a name that a step not yet run will give to a statement or a portal.
type binding struct {
	portal    bool
	name      string
	statement *statement
}

// maxAttempts bounds the loops that run a statement or a schema change again.
const maxAttempts = run.MaxTries

// errTooMuchToHold ends an optimistic attempt whose answers should be streamed.
var errTooMuchToHold = errors.New("the answers are too large to hold back")

// runSome runs steps from the first on, and returns how many it has dealt with. They hold no stepReady.
func (s *Session) runSome(steps []step) (int, error) {
	found := s.survey(steps)
	if !found.oneShot {
		runAll := s.runSteps
		if found.onlyOnce && found.mayWrite && len(s.heldCursors) == 0 { // the rows of a held cursor would be lost
			runAll = s.runOnlyOnce
		}
		err := runAll(steps[:found.steps])
		if err != nil && s.txn.savepoints == nil || !s.txn.open {
			s.ticket.End(err)
		}
		if err != nil || !s.txn.open {
			s.queueing.Reset()
		}
		return found.steps, err
	}
	err := s.runOneShot(steps[:found.steps], found)
	s.ticket.End(err)
	s.queueing.Reset()
	return found.steps, err
}

// survey looks ahead to the end of the transaction. One that has begun counts as whole if it has not yet
// read or written, as after a BEGIN that came by itself.
func (s *Session) survey(steps []step) shape {
	found := shape{oneShot: s.txn.untouched() && !s.locks.TxnHasLocked(), implicit: !s.txn.explicit}
	canAssume := true
	ended := false
	s.attempt.names = s.attempt.names[:0]
	for !ended && found.steps < len(steps) && steps[found.steps].kind != stepReady {
		step := &steps[found.steps]
		found.steps++
		st, executes := s.foresee(step)
		ended = step.kind == stepFinish && found.implicit
		if !executes {
			plans := slices.Contains([]RequestKind{Parse, Bind, DescribeStatement, DescribePortal}, step.request.Kind)
			found.lingers = found.lingers || plans && found.statements > 0
			continue
		}
		found.statements++
		if st == nil {
			found.oneShot = false
			continue
		}
		if st.class != classSetting {
			found.work++
		}
		found.mayWrite = found.mayWrite || st.mayWrite
		switch st.class {
		case classQuery:
			found.queries++
			found.lastQuery = st
		case classBegin:
			found.implicit = false
		case classCommit:
			ended = true
		case classRollback:
			ended = true
			canAssume = false
		case classCopyFrom:
			found.oneShot = found.oneShot && found.steps == 1 // asking for its data sends what is held
		case classOnlyOnce:
			found.onlyOnce = true
		case classUtility:
			canAssume = canAssume && st.node.GetTransactionStmt() != nil // SAVEPOINT and RELEASE do no harm
		case classRollbackTo:
			canAssume = false
		}
	}
	whole := found.oneShot && ended && found.statements > 0
	found.onlyOnce = found.onlyOnce && whole
	found.oneShot = whole && !found.onlyOnce
	found.mayAssume = found.mayWrite && canAssume
	found.repeatable = canAssume
	return found
}

// foresee returns the statement that a step will execute, which is nil if that cannot be told.
func (s *Session) foresee(step *step) (st *statement, executes bool) {
	names := &s.attempt.names
	r := step.request
	find := func(portal bool, name string) *statement {
		for _, b := range slices.Backward(*names) {
			if b.portal == portal && b.name == name {
				return b.statement
			}
		}
		if p := s.preparedNamed(name); p != nil && !portal {
			return p.statement
		}
		return nil
	}
	switch {
	case step.kind == stepSimple:
		st = step.statement
	case r.Kind == Execute:
		st = find(true, r.Portal)
	case r.Kind == Parse:
		*names = append(*names, binding{false, r.Statement, step.statement})
		return nil, false
	case r.Kind == Bind:
		*names = append(*names, binding{true, r.Portal, find(false, r.Statement)})
		return nil, false
	default:
		return nil, false
	}
	if st != nil && st.class == classUtility && st.node.GetExecuteStmt() != nil {
		if target := find(false, st.node.GetExecuteStmt().Name); target != nil {
			st = target
		}
	}
	return st, true
}

func (s *Session) runOneShot(steps []step, found shape) error {
	a := &s.attempt
	*a = attempt{shape: found, mark: s.client.Buffered(), undo: a.undo[:0], names: a.names}
	a.policy.Mode = found.firstMode()
	a.portable = s.isPortable()
	s.queueing.OneShot = true
	if timeout := s.settings.current.StatementTimeout; timeout > 0 && found.statements == 1 {
		a.deadline = time.Now().Add(timeout)
	}
	txn := s.txn
	settings := s.settings
	lasting := s.lastingState()
	unnamed := s.unnamed
	var catalogReads catalog.StatementStart
	if s.txn.open {
		catalogReads = s.pin.StatementStart()
	}
	defer func() {
		s.stopSpeculating()
		clear(a.undo)
		*a = attempt{undo: a.undo[:0], names: a.names}
		s.drawn.ForgetKept()
	}()
	if found.mayAssume {
		if err := s.awaitAdmission(); err != nil {
			return err
		}
	}
	for {
		if s.shouldShip() {
			if done, err := s.ship(steps); done {
				return err
			}
		}
		if a.policy.Misguessed {
			a.lockingSince = time.Now()
		}
		began := time.Now()
		spent := s.queueing.Spent
		err := s.runSteps(steps)
		if err == nil {
			a.noteUnshipped()
			if a.speculation.running() {
				a.lastQuery.slowness.noteTimely()
			}
		}
		if err == nil || s.lost != nil || a.final && (a.answersStand || !a.mayWrite || !standsForAll(err)) {
			return err
		}
		genuine, err := s.validateSpeculativeError(err)
		if genuine {
			return err
		}
		planned := s.pin.Snapshot()
		failure := run.Failure{
			Err: err, Cause: causeOf(err), Provisional: a.provisional(), Speculated: a.speculation.running(),
			Keyed: a.keyed, Took: time.Since(began), SpentBefore: spent, Queueing: s.queueing,
		}
		next := a.policy.Next(failure)
		s.queueing.Spent = next.Spent
		if !next.Again && !failure.Provisional && !a.unvalidated && !(a.mayWrite && standsForAll(err)) {
			return err
		}

		// Answers that rest on assumptions, or are not validated, are never sent, even before an error that ends the
		// matter. That error then stands for the whole transaction, in place of its first answer.
		s.takeBackAnswers()
		s.txn = txn
		s.settings = settings
		s.restoreLasting(&lasting)
		s.unnamed = unnamed
		if !s.pin.StartOver(catalogReads) && next.Again {
			return catalog.ErrOutdated
		}
		if !next.Again {
			return err
		}
		s.drawn.Rewind()
		s.endDrawing()
		a.retry = s.lastEnded
		if err := s.prepareRerun(failure.Cause, next, &found, planned); err != nil {
			return err
		}
	}
}

// causeOf tells the policy what package kv's errors cannot.
func causeOf(err error) run.Cause {
	switch {
	case errors.Is(err, catalog.ErrClosed):
		return run.Migration
	case errors.Is(err, ordering.ErrAwaitGates):
		return run.Gates
	case errors.Is(err, errWritesAfterAll):
		return run.WritesAfterAll
	case errors.Is(err, errNeedsRows):
		return run.NeedsRows
	case errors.Is(err, types.ErrOverdue):
		return run.Overdue
	case errors.Is(err, routine.ErrNoGuessing):
		return run.CannotGuess
	}
	return run.Plain
}

// prepareRerun does what the policy asks for between two runs. The last was planned with the given catalog.
func (s *Session) prepareRerun(cause run.Cause, next run.Decision, found *shape, planned *catalog.Snapshot) error {
	a := &s.attempt
	switch cause {
	case run.Migration:
		return s.awaitReopening(planned)
	case run.Gates:
		if err := s.awaitGates(); err != nil {
			return err
		}
		a.policy.Restart(found.firstMode())
	case run.WritesAfterAll:
		a.mayAssume = true
	case run.Overdue:
		s.noteOverdue()
	}
	a.speculation = speculation{offer: kv.Speculation{Corrections: next.Corrections}}
	if next.MaxPause > 0 {
		return sleep.For(s.ctx, rand.N(next.MaxPause))
	}
	return nil
}

// runOnlyOnce runs a whole transaction that writes, and that has a cursor's statement or a COPY. It is never run again,
// but an error that stands for all of it still comes in place of its answers.
func (s *Session) runOnlyOnce(steps []step) error {
	a := &s.attempt
	*a = attempt{shape: shape{onlyOnce: true}, mark: s.client.Buffered(), undo: a.undo[:0], names: a.names}
	defer func() {
		clear(a.undo)
		*a = attempt{undo: a.undo[:0], names: a.names}
	}()
	txn := s.txn
	settings := s.settings
	unnamed := s.unnamed
	err := s.runSteps(steps)
	if err != nil && s.lost == nil && !a.answersStand && standsForAll(err) {
		s.takeBackAnswers()
		s.txn = txn
		s.settings = settings
		s.unnamed = unnamed
	}
	return err
}

// takeBackAnswers ends a run of a whole transaction, and undoes what it has done to the client's buffer and its names.
func (s *Session) takeBackAnswers() {
	a := &s.attempt
	a.unvalidated = false
	s.stopSpeculating()
	s.rollback()
	s.client.Truncate(a.mark)
	for _, undo := range slices.Backward(a.undo) {
		undo()
	}
	a.undo = a.undo[:0]
	a.deferredRows = nil
	s.out.lastComplete = -1
	s.tracker.runs = s.tracker.runs[:s.tracker.kept]
}

// awaitReopening is awaitMigration between attempts, where no statement's context is at hand.
func (s *Session) awaitReopening(closed *catalog.Snapshot) error {
	ctx := s.ctx
	if !s.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.deadline)
		defer cancel()
	}
	return s.awaitMigration(ctx, closed)
}

// standsForAll reports whether an error comes in place of all the answers of a whole transaction that writes.
func standsForAll(err error) bool {
	switch sqlerr.From(err).Code {
	case sqlerr.OutcomeUnknown, sqlerr.CannotConnectNow, sqlerr.InsufficientResources, sqlerr.QueryCanceled:
		return run.Settled(err)
	}
	return false
}

// onRetry has something undone if the transaction is run again.
func (s *Session) onRetry(undo func()) {
	if s.attempt.oneShot || s.attempt.onlyOnce {
		s.attempt.undo = append(s.attempt.undo, undo)
	}
}

// Optimistic implements exec.Session. It reports whether what the transaction has been told may be untrue.
func (s *Session) Optimistic() bool {
	return s.attempt.policy.Mode.Assumes() || s.attempt.speculation.running()
}
