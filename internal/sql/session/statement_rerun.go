package session

import (
	"fmt"
	"sync"

	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/settings"
)

// A statement may be run again: by package kv if what it read is out of date, or by the session if its plan is.
// Undoing its writes is not enough: through the functions that it calls, it may have changed the session too.

// statementStart is the session as a statement found it.
type statementStart struct {
	mark, flushes, deferredRows, unrepeatables, notified, advisory int

	key             string
	wrote, readOnly bool
	timeIsOpen      bool
	settings        sessionSettings
	timing          []timing
	deferred        []exec.DeferredCheck
	listens         []notify.Change
	lasting         lastingState
}

func (s *Session) statementStart() statementStart {
	t := &s.txn
	return statementStart{
		mark: s.client.Buffered(), flushes: s.portals.out.flushes, deferredRows: s.runner.gaps(),
		unrepeatables: s.unrepeatables, notified: t.outbox.Len(), advisory: s.locks.Mark(),
		key: t.key, wrote: t.wrote, readOnly: t.readOnly, settings: s.settings, timing: t.timing,
		deferred: t.deferred, listens: t.listens, lasting: s.lastingState(), timeIsOpen: t.timeIsOpen,
	}
}

// lastingState is what outlasts a rollback, as in PostgreSQL, but must not outlast a run that is discarded: which
// custom settings exist, and what currval and lastval say.
type lastingState struct {
	initial settings.Values
	drawn   sequence.Mark
}

func (s *Session) lastingState() lastingState { return lastingState{s.initial, s.draws.drawn.Mark()} }

func (s *Session) restoreLasting(to *lastingState) {
	s.initial = to.initial
	s.draws.drawn.ReturnTo(to.drawn)
}

// asStatement runs work as one statement of the transaction. Each run finds the session as the first did.
func (s *Session) asStatement(run func() error) error {
	r := statementRuns.Get().(*statementRun)
	r.session = s
	r.from = s.statementStart()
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
	return s.portals.out.flushes == from.flushes && s.unrepeatables == from.unrepeatables
}

// startOver takes back all that a statement has done but its writes.
func (s *Session) startOver(from *statementStart) error {
	if !s.canStartOver(from) {
		return errCannotStartOver
	}
	t := &s.txn
	s.client.Truncate(from.mark)
	s.runner.keepGaps(from.deferredRows)
	t.deferred = from.deferred
	t.listens = from.listens
	t.readOnly = from.readOnly
	t.key = from.key // if the statement set it, that write has been undone with the others
	t.wrote = from.wrote
	t.outbox.Truncate(from.notified)
	t.timing = from.timing
	t.timeIsOpen = from.timeIsOpen
	s.restoreSettings(from.settings)
	s.restoreLasting(&from.lasting)
	s.locks.SetAdvisoryAside(from.advisory)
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
