package session

import (
	"fmt"
	"sync"

	"regionfast/internal/kv"
)

// A statement may be run again: by package kv if what it read is out of date, or by the session if its plan is.
// Undoing its writes is not enough: through the functions that it calls, it may have changed the session too.

// asStatement runs work as one statement of the transaction. Each run finds the session as the first did.
func (s *Session) asStatement(run func() error) error {
	r := statementRuns.Get().(*statementRun)
	r.session = s
	r.from.save(s)
	r.work = run
	err := s.Txn().Statement(s.env.Context, r.attempt)
	*r = statementRun{attempt: r.attempt}
	statementRuns.Put(r)
	return err
}

// statementRun is a call of asStatement. A routine makes one for each of its statements, so they are reused.
type statementRun struct {
	session *Session
	from    statementStart
	work    func() error
	runs    int
	attempt func() error // its method run, bound once
}

var statementRuns sync.Pool

func init() {
	statementRuns.New = func() any {
		r := new(statementRun)
		r.attempt = r.run
		return r
	}
}

func (r *statementRun) run() error {
	r.runs++
	if r.runs > 1 {
		if err := r.session.startOver(&r.from); err != nil {
			return err
		}
	}
	return r.work()
}

// keepReads is called when what has been read is used in a way that starting the statement again would not undo.
func (s *Session) keepReads() {
	if s.txn.kv != nil {
		s.txn.kv.KeepReads()
	}
}

var errCannotStartOver = fmt.Errorf("%w: the statement has done what it cannot take back", kv.ErrConflict)

func (s *Session) canStartOver(from *statementStart) bool {
	return s.out.flushes == from.flushes && s.unrepeatables == from.unrepeatables
}

// startOver takes back all that a statement has done but its writes.
func (s *Session) startOver(from *statementStart) error {
	if !s.canStartOver(from) {
		return errCannotStartOver
	}
	from.restore(s)
	return nil
}

// cannotRepeat is called before something that running the statement or the transaction again would do twice.
// The client must be told that it was done, even if the transaction then fails.
func (s *Session) cannotRepeat() error {
	err := s.cannotRunAgain()
	if err == nil {
		s.runner.letAnswersStand()
	}
	return err
}

// cannotRunAgain is cannotRepeat for something whose answer an error may replace.
func (s *Session) cannotRunAgain() error {
	if s.runner.provisional() {
		return kv.ErrWrongAssumption
	} else if s.execution.defers {
		return errNeedsRows
	}
	if err := s.validate(); err != nil {
		return err
	}
	s.keepReads()
	s.runner.makeFinal()
	s.unrepeatables++
	return nil
}
