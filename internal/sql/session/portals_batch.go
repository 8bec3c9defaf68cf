package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
)

// This file divides a batch of requests into steps, and runs those.

// step is one thing that a request asks for. A Query is a step for each of its statements, and both it
// and a Sync end with a stepFinish and a stepReady.
type step struct {
	beginsRequest bool // it is the first of those that its request is divided into

	kind       stepKind
	request    *Request
	statement  *statement      // of a Parse or of a stepSimple
	err        error           // of parsing
	alone      bool            // a stepSimple is the only statement of its Query
	literals   []parse.Literal // if statement is a template
	position   int             // of a template among the statements of its Query
	copied     *copyData       // what the client has sent to COPY FROM, kept for a second attempt
	triesAhead uint8           // see workAhead
	refusals   uint8           // see changeSchema
	hasLed     bool            // it has been through changeTogether
}

type stepKind uint8

const (
	stepRequest stepKind = iota // a message of the extended protocol
	stepSimple
	stepFinish // commit the implicit transaction
	stepReady
)

// skipping says what an error has made the session ignore.
type skipping uint8

const (
	skipNothing skipping = iota
	skipQuery
	skipToSync
)

// Run answers requests, in order. The caller gathers them up to a Sync, a Query or a Flush (or a bound of
// its own on size), because a transaction that arrives whole commits in one round. The session sends
// errors and ReadyForQuery itself, and after an error skips requests up to the next Sync. The caller
// flushes afterwards. An error from Run ends the connection: a *sqlerr.Error is to be sent as FATAL.
// Cancelling ctx stops the running statement, as when the client has gone.
func (s *Session) Run(ctx context.Context, requests []Request) error {
	for {
		n := inOneEncoding(requests)
		if err := s.runBatch(ctx, requests[:n]); err != nil || n == len(requests) {
			return err
		}
		requests = requests[n:]
	}
}

// OnTransactionEnd has the session call a function whenever all that it has answered so far is of ended transactions.
func (s *Session) OnTransactionEnd(call func()) { s.onTransactionEnd = call }

// keepAnswers says that the answers so far are of ended transactions, so that no error takes them back.
func (s *Session) keepAnswers() {
	s.out.unsentFrom = s.client.Buffered()
	if s.onTransactionEnd != nil && s.lost == nil {
		s.onTransactionEnd()
	}
}

func (s *Session) runBatch(ctx context.Context, requests []Request) error {
	s.setRunning(ctx, true)
	defer s.setRunning(ctx, false)
	arrived := time.Now()
	s.env.StatementTime = s.engine.config.WallClock()
	s.env.Work.Begin()
	s.out.lastComplete = -1
	s.locks.BeginBatch()
	s.copiedIn = false
	defer s.endDrawing()
	s.endFencedIdle()
	defer s.beginFencedIdle()
	s.tracker.on = s.engine.catalog.Current().Switched(catalog.StatementsSwitch)
	steps := s.divide(requests)
	if len(steps) > 0 {
		s.timedRequest = steps[0].request
	}
	for len(steps) > 0 && s.lost == nil {
		n := 1
		if st := &steps[0]; st.kind == stepReady {
			s.ready(st)
		} else if s.skip == skipNothing {
			var err error
			began := s.tracker.begin()
			s.failedStep = st
			s.dropUnnamedFor(st) // also if an error takes the place of all the transaction's answers
			n, err = s.runner.runSome(steps)
			s.tracker.end(began, st, err)
			if err != nil {
				s.fail(err, s.failedStep)
			}
		}
		steps = steps[n:]
		if !s.txn.open || s.txn.statements == 0 {
			s.keepAnswers()
		}
	}
	s.settleDraws()
	s.timedRequest, s.runningRequest = nil, nil
	for _, st := range s.steps {
		if st.copied != nil {
			st.copied.share.Release(&s.account)
		}
	}
	s.publish(nil)
	s.timer.stop()
	s.deadline = time.Time{} // a Sync that comes later has no part in that statement's time
	s.queryText = ""
	s.current = nil
	s.failedStep = nil
	s.permitted = nil
	s.audited = audited{}
	s.viewer.ForgetLocks()
	s.reportTracked()
	s.meterBatch(arrived)
	clear(s.steps)
	s.steps = s.steps[:0]
	if cap(s.steps) > 256 {
		s.steps = nil
	}
	s.endBatch()
	return s.lost
}

func (s *Session) divide(requests []Request) []step {
	s.steps = slices.Grow(s.steps[:0], len(requests)+2) // a Sync is two steps
	s.batchEncoding = s.settings.current.Encoding
	for i := range requests {
		r := &requests[i]
		first := len(s.steps)
		if s.settings.current.Encoding != 0 {
			s.decodeStatement(r)
		}
		switch r.Kind {
		case Query:
			s.querySteps(r)
			fallthrough
		case Sync:
			s.steps = append(s.steps, step{kind: stepFinish, request: r}, step{kind: stepReady, request: r})
		case Parse:
			statements, err := s.parse(r.SQL)
			if len(statements) > 1 {
				err = sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
			}
			s.steps = append(s.steps, step{request: r, statement: statements[0], err: err})
		default:
			s.steps = append(s.steps, step{request: r})
		}
		s.steps[first].beginsRequest = true
	}
	return s.steps
}

// isEarlySync reports whether a step is of a Sync that was sent before the data of a COPY, and so counts for nothing. A
// client cannot know that its Execute starts a COPY, so it sends one Sync at once, and another after the data.
func (s *Session) isEarlySync(st *step) bool { return s.copiedIn && st.request.Kind == Sync }

func (s *Session) ready(st *step) {
	if s.skip == skipToSync && st.request.Kind != Sync || s.isEarlySync(st) {
		return
	}
	s.skip = skipNothing
	s.settings.current.Report(&s.reported, s.client.ParameterStatus)
	s.reported = s.settings.current
	s.client.ReadyForQuery(s.Status())
}

// fail reports an error, and ends or spoils the transaction.
func (s *Session) fail(err error, at *step) {
	s.timer.stop()
	e := sqlerr.From(err)
	if errors.Is(err, context.Canceled) && s.parent.Err() != nil && e.Code != sqlerr.OutcomeUnknown {
		s.lost = s.parent.Err()
	}
	if errors.Is(err, context.Canceled) && e.Code == sqlerr.QueryCanceled {
		e = sqlerr.From(cmp.Or(s.Evicted(), err))
	}
	if s.locks.Taken() && e.Code != sqlerr.OutcomeUnknown {
		s.lost = ordering.ErrLockTaken
	}
	if e.Code == sqlerr.InsufficientPrivilege {
		s.auditDenial(e)
	}
	s.current = nil
	s.audited = audited{}
	if s.lost == nil {
		s.meterError(e.Code)
		s.client.Error(s.censored(s.explainOutage(e)))
	}
	s.skip = skipToSync
	if at.request.Kind == Query {
		s.skip = skipQuery
	}
	s.spoil()
	if e.Code == sqlerr.SerializationFailure || e.Code == sqlerr.DeadlockDetected || errors.Is(err, kv.ErrCrowded) {
		s.runner.loser = s.runner.lastEnded
	}
}

// runSteps runs steps until one fails.
func (s *Session) runSteps(steps []step) error {
	for i := range steps {
		if err := s.runStep(&steps[i]); err != nil {
			s.failedStep = &steps[i]
			return err
		}
	}
	return nil
}

func (s *Session) runStep(st *step) error {
	s.dropUnnamedFor(st)
	if st.err != nil {
		return st.err
	}
	s.out.unsentFrom = s.client.Buffered()
	if s.isEarlySync(st) {
		return nil
	} else if st.kind == stepFinish {
		return s.finishImplicit()
	}
	if err := s.ctx.Err(); err != nil { // a batch may be long, and its steps short
		return err
	}
	if s.client.Buffered() > holdBytes { // of answers that are not rows, and so are not streamed
		if err := s.recount(0); err != nil {
			return err
		}
	}
	if err := s.checkEncoding(st); err != nil {
		return err
	}
	s.beginTransactionTime(st)
	s.open()
	s.inQueryBlock = st.kind == stepSimple && !st.alone
	s.deadline = time.Time{}
	s.env.Context = s.ctx
	s.env.Zone = s.settings.current.Zone
	s.env.Styles = s.settings.current.Styles
	if timeout := s.settings.current.StatementTimeout; timeout > 0 {
		s.beginTimedStep(st, timeout)
		defer s.endTimedStep(st)
	}
	defer s.account.ReleaseScratch()
	defer s.locks.ReleaseAdvisoryAside()
	if s.subscriber != nil {
		return s.subscriber.runStep(st)
	}
	return s.confirmStep(st)
}
