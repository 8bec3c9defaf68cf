package session

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
)

// batch divides the requests that a client has sent together into steps, and runs those.
type batch struct {
	s                *Session
	skip             skipping
	lost             error           // why the client cannot be reached
	reported         settings.Values // as the client knows them
	onTransactionEnd func()
	timer            statementTimer
	steps            []step
	batchProgress
}

// batchProgress is how far the running batch has come. It is cleared when the batch ends, so a Sync that comes later
// has no part in the last statement's time.
type batchProgress struct {
	encoding       charset.Encoding  // in which its statements were read
	copiedIn       bool              // it has asked for the data of a COPY
	failedStep     *step             // where the latest error came; the first of its transaction if it came before any
	timedRequest   *frontend.Request // for which the wall clock was last read, while a client's batch runs
	runningRequest *frontend.Request
	inQueryBlock   bool      // the running statement is one of several in a Query
	queryText      string    // what the client sent for the running statement
	current        *portal   // of the running statement, or of one that has just failed
	deadline       time.Time // of the last statement, which its commit shares
}

// step is one thing that a request asks for. A Query is a step for each of its statements, and both it
// and a Sync end with a stepFinish and a stepReady.
type step struct {
	beginsRequest bool // it is the first of those that its request is divided into

	kind       stepKind
	request    *frontend.Request
	statement  *statement      // of a Parse or of a stepSimple
	err        error           // of parsing
	alone      bool            // a stepSimple is the only statement of its Query
	literals   []parse.Literal // if statement is a template
	position   int             // of a template among the statements of its Query
	copied     *copyData       // what the client has sent to COPY FROM, kept for a second attempt
	triesAhead uint8           // see workAhead
	refusals   uint8           // see changeSchema
	hasLed     bool            // it has been through changeTogether
	keepsHouse bool            // set when it runs: see txn_housekeeping.go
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
func (s *Session) Run(ctx context.Context, requests []frontend.Request) error {
	s.runner.endOutsideWait()
	for {
		n := inOneEncoding(requests)
		if err := s.batch.run(ctx, requests[:n]); err != nil || n == len(requests) {
			s.runner.beginOutsideWait()
			return err
		}
		requests = requests[n:]
	}
}

// OnTransactionEnd has the session call a function whenever all that it has answered so far is of ended transactions.
func (s *Session) OnTransactionEnd(call func()) { s.batch.onTransactionEnd = call }

// keepAnswers says that the answers so far are of ended transactions, so that no error takes them back.
func (b *batch) keepAnswers() {
	b.s.out.unsentFrom = b.s.client.Buffered()
	if b.onTransactionEnd != nil && b.lost == nil {
		b.onTransactionEnd()
	}
}

func (b *batch) run(ctx context.Context, requests []frontend.Request) error {
	s := b.s
	s.env.StatementTime = s.engine.config.WallClock()
	s.presence.setRunning(ctx, true)
	defer s.presence.setRunning(ctx, false)
	arrived := time.Now()
	s.env.Work.Begin()
	s.out.lastComplete = -1
	s.locks.BeginBatch()
	defer s.draws.endDrawing()
	s.runner.endFencedIdle()
	defer s.runner.beginFencedIdle()
	s.presence.beginBatch()
	steps := b.divide(requests)
	if len(steps) > 0 {
		b.timedRequest = steps[0].request
	}
	for len(steps) > 0 && b.lost == nil {
		n := 1
		if st := &steps[0]; st.kind == stepReady {
			b.ready(st)
		} else if b.skip == skipNothing {
			var err error
			began := s.presence.tracker.begin()
			b.failedStep = st
			s.portals.dropUnnamedFor(st) // also if an error takes the place of all the transaction's answers
			n, err = s.runner.runSome(steps)
			s.presence.tracker.end(began, st, err)
			if err != nil {
				b.fail(err, b.failedStep)
			}
		}
		steps = steps[n:]
		if !s.txn.open || s.txn.statements == 0 {
			b.keepAnswers()
		}
	}
	s.draws.settleDraws()
	b.batchProgress = batchProgress{}
	for _, st := range b.steps {
		if st.copied != nil {
			st.copied.share.Release(&s.account)
		}
	}
	s.presence.publish(nil)
	b.timer.stop()
	s.login.restorePermitted(nil)
	s.auditor.forgetStatement()
	s.presence.viewer.ForgetLocks()
	s.presence.reportTracked()
	s.presence.meterBatch(ctx, arrived)
	clear(b.steps)
	b.steps = b.steps[:0]
	if cap(b.steps) > 256 {
		b.steps = nil
	}
	s.memory.endBatch()
	return b.lost
}

func (b *batch) divide(requests []frontend.Request) []step {
	b.steps = slices.Grow(b.steps[:0], len(requests)+2) // a Sync is two steps
	b.encoding = b.s.settings.current.Encoding
	for i := range requests {
		r := &requests[i]
		first := len(b.steps)
		if b.s.settings.current.Encoding != 0 {
			b.decodeStatement(r)
		}
		switch r.Kind {
		case frontend.Query:
			b.querySteps(r)
			fallthrough
		case frontend.Sync:
			b.steps = append(b.steps, step{kind: stepFinish, request: r}, step{kind: stepReady, request: r})
		case frontend.Parse:
			statements, err := b.s.memory.parse(r.SQL)
			if len(statements) > 1 {
				err = sqlerr.New(sqlerr.SyntaxError, "cannot insert multiple commands into a prepared statement")
			}
			b.steps = append(b.steps, step{request: r, statement: statements[0], err: err})
		default:
			b.steps = append(b.steps, step{request: r})
		}
		b.steps[first].beginsRequest = true
	}
	return b.steps
}

func (b *batch) addStep(st step) { b.steps = append(b.steps, st) }

// beginStatement notes the statement that the client has sent. It stays current until endStatement, even if it fails.
func (b *batch) beginStatement(p *portal, at *step) {
	b.current = p
	b.queryText = p.statement.source
	if at.request.Kind == frontend.Query { // the statement may be a template, without the literals
		b.queryText = at.request.SQL
	}
}

func (b *batch) endStatement() { b.current = nil }

// noteFailure says in which step an error came.
func (b *batch) noteFailure(at *step) { b.failedStep = at }

// noteLost says why the client cannot be reached, or nil if it can.
func (b *batch) noteLost(err error) { b.lost = err }

// askForCopyData sends the answers so far, and asks the client for the data of a COPY.
func (b *batch) askForCopyData(binary bool, columns int) (data io.Reader, _ error) {
	s := b.s
	s.runner.beginOutsideWait()
	data, b.lost = s.client.CopyIn(binary, columns)
	s.runner.endOutsideWait()
	b.copiedIn = true
	s.runner.holdFromStart()
	s.out.lastComplete = -1
	s.out.unsentFrom = 0
	return outsideReader{&s.runner, data}, b.lost
}

// isEarlySync reports whether a step is of a Sync that was sent before the data of a COPY, and so counts for nothing. A
// client cannot know that its Execute starts a COPY, so it sends one Sync at once, and another after the data.
func (b *batch) isEarlySync(st *step) bool { return b.copiedIn && st.request.Kind == frontend.Sync }

func (b *batch) ready(st *step) {
	s := b.s
	if b.skip == skipToSync && st.request.Kind != frontend.Sync || b.isEarlySync(st) {
		return
	}
	b.skip = skipNothing
	s.settings.current.Report(&b.reported, s.client.ParameterStatus)
	b.reported = s.settings.current
	s.client.ReadyForQuery(s.Status())
}

// fail reports an error, and ends or spoils the transaction.
func (b *batch) fail(err error, at *step) {
	s := b.s
	b.timer.stop()
	e := sqlerr.From(err)
	if errors.Is(err, context.Canceled) && s.presence.parent.Err() != nil && e.Code != sqlerr.OutcomeUnknown {
		b.lost = s.presence.parent.Err()
	}
	if errors.Is(err, context.Canceled) && e.Code == sqlerr.QueryCanceled {
		e = sqlerr.From(cmp.Or(s.Evicted(), err))
	}
	if s.locks.Taken() && e.Code != sqlerr.OutcomeUnknown {
		b.lost = ordering.ErrLockTaken
	}
	if e.Code == sqlerr.InsufficientPrivilege {
		s.auditor.auditDenial(e)
	}
	b.current = nil
	s.auditor.forgetStatement()
	if b.lost == nil {
		s.presence.meterError(e.Code)
		s.client.Error(s.login.censored(s.presence.explainOutage(e)))
	}
	b.skip = skipToSync
	if at.request.Kind == frontend.Query {
		b.skip = skipQuery
	}
	if at.keepsHouse && !isOwnError(err) {
		s.txn.failUnseen(err)
	}
	s.spoil()
	if e.Code == sqlerr.SerializationFailure || e.Code == sqlerr.DeadlockDetected || errors.Is(err, kv.ErrCrowded) {
		s.runner.noteLoser()
	}
}

// runSteps runs steps until one fails.
func (b *batch) runSteps(steps []step) error {
	for i := range steps {
		if err := b.runStep(&steps[i]); err != nil {
			b.failedStep = &steps[i]
			return err
		}
	}
	return nil
}

func (b *batch) runStep(st *step) error {
	s := b.s
	s.portals.dropUnnamedFor(st)
	if st.err != nil {
		return st.err
	}
	s.out.unsentFrom = s.client.Buffered()
	if b.isEarlySync(st) {
		return nil
	} else if st.kind == stepFinish {
		return s.finishImplicit()
	}
	st.keepsHouse = s.portals.keepsHouse(st)
	if err := s.presence.ctx.Err(); err != nil && !st.keepsHouse { // a batch may be long, and its steps short
		return err
	}
	if s.client.Buffered() > holdBytes { // of answers that are not rows, and so are not streamed
		if err := s.memory.recount(0); err != nil {
			return err
		}
	}
	if err := b.checkEncoding(st); err != nil {
		return err
	}
	return b.runInTransaction(st)
}

// runInTransaction is the rest of runStep. Go's defers are cheap only in a function with few returns.
func (b *batch) runInTransaction(st *step) error {
	s := b.s
	b.beginTransactionTime(st)
	s.open()
	b.inQueryBlock = st.kind == stepSimple && !st.alone
	b.deadline = time.Time{}
	s.env.Context = s.presence.ctx
	s.env.Zone = s.settings.current.Zone
	s.env.Styles = s.settings.current.Styles
	if timeout := s.settings.current.StatementTimeout; timeout > 0 && !st.keepsHouse {
		b.beginTimedStep(st, timeout)
		defer b.endTimedStep(st)
	}
	defer s.account.ReleaseScratch()
	defer s.locks.ReleaseAdvisoryAside()
	if s.replication.subscriber != nil {
		s.env.Rules = s.pin.Snapshot().Rules()
		return s.replication.subscriber.runStep(st)
	}
	return s.confirmStep(st)
}
