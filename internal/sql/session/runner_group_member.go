package session

import (
	"cmp"
	"context"
	"errors"
	"runtime/debug"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/settings"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file runs a shipped transaction at the executor of hot rows, in a session of its own. So its role, settings,
// catalog, deferred checks and memory are its own, and package kv alone knows that it shares a commit with others.

// membership is the part of a session that is for a shipped transaction.
type membership struct {
	kv.GroupMember
	// patience is how long a run may take. Rows of different ages may have sent it into an endless loop, so it then
	// starts again, with more time. It is not sent back, since it would then hold the hot row's lock while it loops.
	patience time.Duration
	// took is how long the latest run worked, if it came to its commit or to an error for the client.
	took     time.Duration
	slowRuns int // that took longer than maxSpeculationTime, and then lost

	// The timeouts under which its runs have asked for rows. A member waits between its runs, when what the transaction
	// itself has set is undone.
	lockTimeout, statementTimeout time.Duration

	lastingParses map[int]prepared // by their steps: see runner_ship_parses.go
}

func (m *membership) noteTimeouts(current *settings.Values) {
	m.lockTimeout = cmp.Or(current.LockTimeout, m.lockTimeout)
	m.statementTimeout = cmp.Or(current.StatementTimeout, m.statementTimeout)
}

const (
	// maxMemberRuns bounds the runs of a member. Two is usual, and each refusal of its group adds one or two.
	maxMemberRuns = 128
	// A member with maxSlowRuns could never keep up with the row, and is sent back. One may be the node's own stall.
	maxSlowRuns = 2
	// A member that finds its executor out of service sooner than maxRefusalTime is sent back, as its gateway may well be
	// able to run it. One that has waited out an outage is not, or its client would wait twice.
	maxRefusalTime = 3 * time.Second
)

// runShipped is the function for kv.Groups.Serve.
func (e *Engine) runShipped(ctx context.Context, request []byte, member kv.GroupMember) []byte {
	// As for a connection, a panic ends only the session. The gateway gets an empty reply, and says 40003.
	defer func() {
		if p := recover(); p != nil {
			if _, broken := p.(assert.Failure); broken {
				panic(p)
			}
			e.config.Log.Error("panic in a shipped transaction", "panic", p, "stack", string(debug.Stack()))
		}
	}()
	var packed shipment
	var got receipt
	if codec.Decode(request, &packed) == nil {
		client := &frontend.AnswerLog{}
		s := e.newSession(client)
		s.runner.member = &membership{GroupMember: member, patience: maxSpeculationTime}
		s.env.Work = e.config.Scheduler.NewWork(s.bulkLine)
		s.presence.setRunning(ctx, true)
		defer s.closeUnlisted()
		defer s.draws.drawing.End()
		defer e.members.remove(s)
		if steps, ok := s.runner.resumeFrom(&packed); ok && s.memory.beginAsMember(len(request)) == nil {
			s.presence.beginBatch()
			began := s.presence.tracker.begin()
			got = s.runner.runAsMember(steps)
			s.presence.tracker.end(began, &steps[0], nil)
			s.presence.reportTracked()
		}
		if got.fate == ended { // its gateway knows nothing of its draws, and it may have had no commit to wait for them
			s.draws.settleDraws()
		}
		got.answers = *client
		got.contended = member.Contended()
		got.spent = s.runner.queueing.Deadline.Spent()
	}
	return codec.Append(nil, &got)
}

// resumeFrom makes the session like the gateway's, and returns the transaction's steps.
func (r *runner) resumeFrom(packed *shipment) (_ []step, ok bool) {
	s := r.s
	s.id = packed.session
	r.queueing.Deadline.Adopt(packed.spent)
	s.login.user = packed.user
	s.origin = packed.origin
	s.login.loginRole = packed.role
	s.database = packed.database
	s.env.StatementTime = packed.beganAt()
	s.settings = settingsOf(s.initial)
	r.importState(packed.state)
	s.env.Zone = s.settings.current.Zone
	s.env.Styles = s.settings.current.Styles
	for _, shipped := range packed.statements {
		statements, err := s.memory.parse(shipped.source)
		if err != nil || len(statements) != 1 || !statements[0].isPortable() {
			return nil, false
		}
		p, ok := r.prepareAside(statements[0], shipped.declared)
		if !ok || p.signature() != shipped.signature || s.portals.name(shipped.name, p) != nil {
			return nil, false
		}
	}
	steps := s.batch.divide(packed.requests)
	found := r.survey(steps)
	r.beginAsMember(found, packed.mayReturn)
	steps = steps[:found.steps]
	return steps, found.oneShot && (found.repeatable || found.rollsBack) && found.steps == packed.steps &&
		r.prepareAsGateway(steps)
}

func (r *runner) beginAsMember(found shape, mayReturn bool) {
	r.attempt.shape = found
	r.attempt.policy.MayReturn = mayReturn
}

// runAsMember runs a transaction until it has committed, has an error that a serial order gives, or cannot go on here.
func (r *runner) runAsMember(steps []step) (got receipt) {
	s := r.s
	a := &r.attempt
	a.mayAssume = true
	a.policy.Mode = run.Member
	var start transactionStart
	start.save(s)

	var err error
	began := time.Now()
	hadSavepoint := false
	for runs := 1; ; runs++ {
		got, err = r.runMemberOnce(steps)
		if got.fate == ended {
			break
		}
		hadSavepoint = s.txn.savepoints != nil
		r.takeBackAnswers()
		start.restore(s)
		// The next run draws new values, so that the ids of entries rise with a row's running balance.
		s.draws.drawn.ForgetKept()
		if !r.shouldRunAgain(err) {
			break
		} else if runs == maxMemberRuns {
			err = kv.ErrConflict
			break
		}
		if err = r.awaitNextRun(); err != nil {
			break
		}
	}
	r.ticket.End(err)
	switch {
	case got.fate == ended:
	case errors.Is(err, context.Canceled) && !errors.Is(err, kv.ErrAmbiguous):
		if err = s.Evicted(); err == nil {
			return receipt{fate: withdrawn}
		}
		got = receipt{fate: ended, inBlock: r.mayBeUnderSavepoint(err, hadSavepoint)}
	case errors.Is(err, kv.ErrCommutes):
		return receipt{fate: returned}
	case errors.Is(err, catalog.ErrClosed), errors.Is(err, ordering.ErrAwaitGates):
		return deferral() // its gateway waits for the table, without taking up room here
	case errors.Is(err, catalog.ErrUnfinished):
		return receipt{fate: sentBack}
	case errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, kv.ErrAmbiguous) && time.Since(began) < maxRefusalTime:
		return deferral()
	case errors.Is(err, errMemberLockTimeout) && a.nests:
		return receipt{fate: sentBack} // only a run with locks can tell which statement has waited, and keep its savepoint
	case run.Settled(err) && !run.MayBeMisled(err), errors.Is(err, kv.ErrConflict), errors.Is(err, errMemberLockTimeout):
		// The error stands for the whole transaction, in place of its first answer.
		got = receipt{fate: ended, inBlock: r.mayBeUnderSavepoint(err, hadSavepoint)}
	default:
		return receipt{fate: sentBack}
	}
	if err != nil {
		s.open() // for the catalog by which the error is censored
		got.err = s.login.censored(sqlerr.From(err))
		s.rollback()
	}
	got.state = r.exportState()
	return got
}

// runMemberOnce makes one run. Its fate is ended if the answers so far, and the error, are for the client.
func (r *runner) runMemberOnce(steps []step) (got receipt, err error) {
	s := r.s
	r.attempt.speculation = speculation{offer: kv.Speculation{Member: r.member.GroupMember}}
	s.out.lastComplete = -1
	s.env.Work.Begin()
	defer r.stopSpeculating()
	began := time.Now()
	worked := func() time.Duration { return time.Since(began) - r.attempt.speculation.excused }
	r.member.took = 0
	for ; got.steps < len(steps); got.steps++ {
		if commits := got.steps == len(steps)-1; commits {
			r.member.took = worked()
		}
		if err = s.batch.runStep(&steps[got.steps]); err != nil {
			break
		} else if !r.gatewayPreparesAlike(got.steps, &steps[got.steps]) {
			return receipt{}, &kv.LostSpeculation{}
		}
	}
	if err != nil {
		if !isVerdict(err) {
			return receipt{}, err
		} else if overdue := r.stopClock(); overdue != nil {
			return receipt{}, overdue
		} else if len(s.txn.savepoints) > 0 { // its client may return to one, and go on
			return receipt{}, &kv.LostSpeculation{}
		}
		r.member.took = worked()
		got.inBlock = s.txn.explicit
		if unconfirmed := r.confirmAnswers(); unconfirmed != nil {
			return receipt{}, unconfirmed
		}
		s.rollback()
	}
	got.fate = ended
	return got, err
}

// confirmAnswers comes before a member ends in an error or in ROLLBACK. Its answers rest on the writes of earlier
// members, and on rows that nobody has validated yet.
func (r *runner) confirmAnswers() error {
	if overdue := r.stopClock(); overdue != nil {
		return overdue
	}
	r.s.txn.outbox.Truncate(0) // Confirm drops the run's writes, and its notifications go with them
	return r.member.Confirm(r.s.presence.ctx)
}

// isVerdict reports whether an error is SQL's answer to the rows that a transaction has read, such as a failed check.
func isVerdict(err error) bool {
	_, fromSQL := errors.AsType[*sqlerr.Error](err)
	passing := run.Settled(err) || errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrWrongAssumption)
	return errors.Is(err, kv.ErrKeyUsed) || fromSQL && !passing
}

func (r *runner) shouldRunAgain(err error) bool {
	m := r.member
	switch {
	case errors.Is(err, types.ErrOverdue):
		m.patience = min(4*m.patience, 24*time.Hour)
		return true
	case errors.Is(err, kv.ErrRunAgain):
		if m.took > maxSpeculationTime {
			m.slowRuns++
		}
		return m.slowRuns < maxSlowRuns
	}
	return errors.Is(err, catalog.ErrReplan) || errors.Is(err, catalog.ErrOutdated) ||
		errors.Is(err, ordering.ErrGateClosed)
}

// rehearseSleep is pg_sleep for a member, which can really sleep only at its gateway, and with its locks. Here it only
// shows whether it comes to an end. So a short sleep is skipped, but one that the client is likelier to cancel is not.
func (r *runner) rehearseSleep(length time.Duration) error {
	const longSleep, step = time.Minute, 10 * time.Millisecond
	r.member.Rehearse()
	if length < min(longSleep, cmp.Or(r.s.settings.current.StatementTimeout, longSleep)) {
		length = min(length, time.Millisecond) // so that an endless loop of sleeps does not take a core
	}
	for end := time.Now().Add(length); time.Now().Before(end); {
		time.Sleep(min(step, time.Until(end)))
		if err := r.s.env.Interrupted(); err != nil {
			return err
		}
	}
	return nil
}

var errMemberLockTimeout = ordering.ErrLockTimeout()

// awaitNextRun waits for the member's turn, or for a row that a transaction outside the groups has locked.
func (r *runner) awaitNextRun() error {
	ctx := r.s.presence.ctx
	m := r.member
	if m.statementTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.statementTimeout)
		defer cancel()
	}
	if m.lockTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, m.lockTimeout, errMemberLockTimeout)
		defer cancel()
	}
	err := m.Next(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return context.Cause(ctx)
	}
	return err
}
