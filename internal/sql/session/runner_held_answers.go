package session

import (
	"slices"

	"regionfast/internal/kv/run"
	"regionfast/internal/sql/sqlerr"
)

// heldAnswers is what a whole transaction has put in its client's buffer, and may yet take back.
type heldAnswers struct {
	mark         int  // of the client's buffer, where the answers begin
	final        bool // something has been sent or done that cannot be taken back
	answersStand bool // and so no error replaces the answers so far
	// unvalidated says that the answers so far may be of no serial order, unless the transaction commits.
	unvalidated  bool
	undo         []func()
	deferredRows []deferredRow
}

// holdsBack reports whether the answers so far can still be taken back.
func (r *runner) holdsBack() bool { return r.attempt.oneShot && !r.attempt.final }

// holdsUnvalidated reports whether some of them must be validated if the transaction does not commit.
func (r *runner) holdsUnvalidated() bool { return r.attempt.oneShot && r.attempt.unvalidated }

func (r *runner) noteUnvalidated(unvalidated bool) { r.attempt.unvalidated = unvalidated }

// holdFromStart follows a flush of answers that came before the transaction's own.
func (r *runner) holdFromStart() { r.attempt.mark = 0 }

// makeFinal follows something that another run would do twice. An error may still replace the answers.
func (r *runner) makeFinal() { r.attempt.final = true }

// letAnswersStand is makeFinal for something that the client must be told of, even if the transaction then fails.
func (r *runner) letAnswersStand() {
	r.attempt.final = true
	r.attempt.answersStand = true
}

// takeBackAnswers ends a run of a whole transaction, and undoes what it has done to the client's buffer and its names.
func (r *runner) takeBackAnswers() {
	s := r.s
	a := &r.attempt
	a.unvalidated = false
	r.stopSpeculating()
	s.rollback()
	s.client.Truncate(a.mark)
	for _, undo := range slices.Backward(a.undo) {
		undo()
	}
	a.undo = a.undo[:0]
	a.deferredRows = nil
	s.out.lastComplete = -1
	s.presence.tracker.takeBack()
}

// onRetry has something undone if the transaction is run again.
func (r *runner) onRetry(undo func()) {
	if r.attempt.oneShot || r.attempt.onlyOnce {
		r.attempt.undo = append(r.attempt.undo, undo)
	}
}

// standsForAll reports whether an error comes in place of all the answers of a whole transaction that writes.
func standsForAll(err error) bool {
	switch sqlerr.From(err).Code {
	case sqlerr.OutcomeUnknown, sqlerr.CannotConnectNow, sqlerr.InsufficientResources, sqlerr.QueryCanceled:
		return run.Settled(err)
	}
	return false
}
