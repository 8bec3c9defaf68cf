package session

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/types"
)

// A transaction is whole when all its statements, and its end, are in hand before any has run. Until its
// answers have been sent, the session can then take them back and run it again. That allows two things:
// retrying a conflict without troubling the client, and running it optimistically (see kv.Options.Optimistic).

// maxAttempts bounds the loops that run a statement or a schema change again.
const maxAttempts = run.MaxTries

// errTooMuchToHold ends an optimistic attempt whose answers should be streamed.
var errTooMuchToHold = errors.New("the answers are too large to hold back")

// runSome runs steps from the first on, and returns how many it has dealt with. They hold no stepReady.
func (r *runner) runSome(steps []step) (int, error) {
	s := r.s
	s.pin.Age()
	r.asked = s.engine.lease.Moment()       // now, so that a wait for admission counts towards that for witnesses
	s.batch.beginTransactionTime(&steps[0]) // also for one that is shipped before any step has run here
	found := r.survey(steps)
	if found.onlyOnce && found.mayWrite && len(s.portals.heldCursors) == 0 { // the rows of a held cursor would be lost
		found = shape{steps: found.steps, onlyOnce: true, mayWrite: true}
	} else if !found.oneShot {
		err := s.batch.runSteps(steps[:found.steps])
		if err != nil && s.txn.savepoints == nil || !s.txn.open {
			r.ticket.End(err)
		}
		if err != nil || !s.txn.open {
			r.queueing.Reset()
		}
		return found.steps, err
	}
	err := r.runOneShot(steps[:found.steps], found)
	r.queueing.Reset()
	return found.steps, err
}

// runOneShot runs a whole transaction as often as it takes. One that has a cursor's statement or a COPY gets a
// single try, but an error that stands for all of it still comes in place of its answers.
func (r *runner) runOneShot(steps []step, found shape) (err error) {
	s := r.s
	a := &r.attempt
	r.beginAttempt(found)
	a.policy.Mode = found.firstMode(r.s.engine)
	a.portable = r.isPortable()
	a.final = found.onlyOnce
	r.queueing.OneShot = found.oneShot
	r.queueing.Deadline.Start()
	if timeout := s.settings.current.StatementTimeout; timeout > 0 && found.statements == 1 {
		a.deadline = time.Now().Add(timeout)
	}
	var start transactionStart
	start.save(s)
	var catalogReads catalog.StatementStart
	if s.txn.open {
		catalogReads = s.pin.StatementStart()
	}
	var isTakenBack, hadSavepoint bool // of the latest run
	defer func() {
		if err != nil && isTakenBack && r.mayBeUnderSavepoint(err, hadSavepoint) {
			r.failWithoutSavepoints(err)
		}
		r.stopSpeculating()
		r.ticket.End(err) // which may ask for the attempt's fingerprint
		r.endAttempt()
		s.draws.drawn.ForgetKept()
	}()
	if found.mayAssume {
		if err := r.awaitAdmission(); err != nil {
			return err
		}
	}
	for {
		isTakenBack = false
		if r.shouldShip() {
			if done, err := r.ship(steps); done {
				return err
			}
		}
		if a.policy.Misguessed {
			a.lockingSince = time.Now()
		}
		r.queueing.Deadline.BeginRun()
		err := s.batch.runSteps(steps)
		if err == nil {
			r.recycle()
			a.noteUnshipped()
			if a.speculation.running() {
				a.lastQuery.slowness.noteTimely()
			}
		}
		if err != nil && a.unvalidated && r.holdsBack() && s.txn.open {
			err = s.validateError(err) // so that an error of any message, such as a Bind, can follow the answers before it
		}
		if err == nil || s.batch.lost != nil || a.final && (a.answersStand || !a.mayWrite || !standsForAll(err)) {
			return err
		}
		genuine, err := r.validateSpeculativeError(err)
		if genuine {
			return err
		}
		planned := s.pin.Snapshot()
		failure := run.Failure{
			Err: err, Cause: causeOf(err), Provisional: r.provisional(), Speculated: a.speculation.running(),
			Keyed: a.keyed,
		}
		failure.Lose(&r.queueing)
		next := a.policy.Next(failure)
		if !next.Again && !failure.Provisional && !a.unvalidated && !(a.mayWrite && standsForAll(err)) {
			return err
		}

		// Answers that rest on assumptions, or are not validated, are never sent, even before an error that ends the
		// matter. That error then stands for the whole transaction, in place of its first answer.
		isTakenBack, hadSavepoint = true, s.txn.savepoints != nil
		r.takeBackAnswers()
		start.restore(s)
		if !s.pin.StartOver(catalogReads) && next.Again {
			return catalog.ErrOutdated
		}
		if !next.Again {
			return err
		}
		s.draws.drawn.Rewind()
		s.draws.endDrawing()
		a.retry = r.lastEnded
		r.chooseTablesToLock(err, planned)
		a.lockWaits.noteLostRun(err)
		if err := r.prepareRerun(failure.Cause, next, &found, planned); err != nil {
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
func (r *runner) prepareRerun(cause run.Cause, next run.Decision, found *shape, planned *catalog.Snapshot) error {
	a := &r.attempt
	switch cause {
	case run.Migration:
		defer r.queueing.Deadline.Excuse()
		return r.awaitReopening(planned)
	case run.Gates:
		if err := r.awaitGates(); err != nil {
			return err
		}
		r.queueing.Deadline.Excuse()
		a.policy.Restart(found.firstMode(r.s.engine))
	case run.WritesAfterAll:
		a.mayAssume = true
	case run.Overdue:
		r.noteOverdue()
	}
	a.speculation = speculation{offer: kv.Speculation{Corrections: next.Corrections}}
	if next.MaxPause > 0 {
		return sleep.For(r.s.presence.ctx, rand.N(next.MaxPause))
	}
	return nil
}

// awaitReopening is awaitMigration between attempts, where no statement's context is at hand.
func (r *runner) awaitReopening(closed *catalog.Snapshot) error {
	s := r.s
	ctx := s.presence.ctx
	if !s.batch.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.batch.deadline)
		defer cancel()
	}
	return s.schema.awaitMigration(ctx, closed, cmp.Or(r.attempt.lockTimeout, s.settings.current.LockTimeout))
}
