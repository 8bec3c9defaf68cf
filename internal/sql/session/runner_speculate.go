package session

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A one-shot transaction first runs speculatively (see kv.Speculation), on the rows of the replicas in this region.
// Such a run is provisional, like one that is optimistic: its answers are held back until it has committed or its
// error has been validated, and it may do nothing that lasts. Otherwise it runs again, as package kv/run decides.

const (
	// maxSpeculationTime ends a run that rows of different ages may have sent into an endless loop.
	maxSpeculationTime = 500 * time.Millisecond
	// maxExcusedTime is how long a run may wait for sequences on top of that. Five nodes that all need a block take
	// turns, with two trips each.
	maxExcusedTime = 3 * time.Second
	// A statement whose runs keep running out of time stops speculating, for longer each time.
	firstSlowSpell, lastSlowSpell = time.Second, time.Minute
)

// errWritesAfterAll ends the first run of a transaction whose text did not show that it writes.
var errWritesAfterAll = fmt.Errorf("%w: the transaction was taken for one that only reads", kv.ErrWrongAssumption)

// speculation is the session's side of a kv.Speculation.
type speculation struct {
	offer kv.Speculation
	timer *time.Timer // not nil once the run speculates

	due     time.Time     // when the run's time ends, if it is excused none
	excused time.Duration // that it has spent waiting for sequences
	barred  bool          // see barSpeculation
}

func (p *speculation) running() bool { return p.timer != nil }

// firstMode returns the mode of a one-shot transaction's first run.
func (found *shape) firstMode(e *Engine) run.Mode {
	if e.forces(run.Locking) || e.forces(run.Assuming) {
		return run.ModeOf(found.mayAssume && e.forces(run.Assuming), false)
	}
	maySpeculate := found.repeatable && found.lastQuery != nil && !found.lastQuery.slowness.bars(time.Now)
	return run.ModeOf(found.mayAssume, maySpeculate)
}

// forces reports whether a test has chosen a mode: see Config.Way.
func (e *Engine) forces(mode run.Mode) bool { return e.config.Way != nil && *e.config.Way == mode }

// slowness is whether the transactions that a statement ends are too slow to speculate. One slow run proves nothing,
// since its node may have stalled, or its parameters may be unusual. So it takes two, with no timely one between them.
type slowness struct {
	spell atomic.Pointer[slowSpell] // nil if the latest run was timely
}

type slowSpell struct {
	until  time.Time
	length time.Duration
}

func (s *slowness) bars(now func() time.Time) bool {
	spell := s.spell.Load()
	return spell != nil && now().Before(spell.until)
}

func (s *slowness) noteOverdue(now time.Time) {
	var length time.Duration
	if last := s.spell.Load(); last != nil {
		if now.Before(last.until.Add(maxSpeculationTime)) {
			return // it ran beside the run that began that spell
		}
		length = min(max(2*last.length, firstSlowSpell), lastSlowSpell)
	}
	s.spell.Store(&slowSpell{now.Add(length), length})
}

func (s *slowness) noteTimely() {
	if s.spell.Load() != nil { // the common case writes nothing that sessions share
		s.spell.Store(nil)
	}
}

// speculationOffer returns the kv.Speculation for the transaction that is beginning, or nil.
func (r *runner) speculationOffer() *kv.Speculation {
	s := r.s
	p := &r.attempt.speculation
	if !r.attempt.policy.Mode.MaySpeculate() || s.txn.stale && r.member == nil {
		return nil
	}
	p.offer.Start = r.boundStart
	p.offer.NotBefore = s.pin.MinReadTime()
	return &p.offer
}

// startSpeculating is kv.Speculation.Start.
func (r *runner) startSpeculating() bool {
	s := r.s
	a := &r.attempt
	if a.final || a.speculation.barred || !a.policy.Mode.MaySpeculate() || !a.policy.Mode.Assumes() && !r.readsInSteps() {
		return false
	}
	limit := maxSpeculationTime
	if r.member != nil {
		limit = r.member.patience
	} else if timeout := s.settings.current.StatementTimeout; timeout > 0 {
		limit = min(limit, timeout/4)
	}
	overdue := new(atomic.Bool)
	s.env.Overdue = overdue
	a.speculation.due = time.Now().Add(limit)
	a.speculation.timer = time.AfterFunc(limit, func() { overdue.Store(true) })
	return true
}

// barSpeculation has all reads of this run be at its snapshot. It is false if that comes too late.
func (r *runner) barSpeculation() bool {
	r.attempt.speculation.barred = true
	return !r.attempt.speculation.running()
}

// pauseClock stops the time limit of a speculative run, and reports whether resumeClock must follow.
func (r *runner) pauseClock() (pausedAt time.Time, paused bool) {
	p := &r.attempt.speculation
	if !p.running() || !p.timer.Stop() {
		return time.Time{}, false
	}
	return time.Now(), true
}

func (r *runner) resumeClock(pausedAt time.Time) {
	p := &r.attempt.speculation
	p.excused = min(p.excused+time.Since(pausedAt), maxExcusedTime)
	p.timer.Reset(time.Until(p.due) + p.excused)
}

// readsInSteps reports whether a transaction that only reads would take more than one trip. If it would not,
// speculation could only add work.
func (r *runner) readsInSteps() bool {
	plan := r.s.execution.plan
	return plan != nil && (r.attempt.queries > 1 || plan.Calls || plan.ReadsInSteps)
}

// stopSpeculating is called when a run has ended.
func (r *runner) stopSpeculating() {
	p := &r.attempt.speculation
	if p.running() {
		p.timer.Stop()
		p.timer = nil
		r.s.env.Overdue = nil
	}
}

// stopClock ends the time limit of a run that has computed all its results. It fails if the limit had passed, since
// code that is interrupted may cut its work short and count on the statement to fail.
func (r *runner) stopClock() error {
	overdue := r.s.env.Overdue
	r.s.env.Overdue = nil
	if overdue != nil && overdue.Load() {
		return types.ErrOverdue
	}
	return nil
}

// validateSpeculativeError reports whether a statement's error, such as a decline, is one that the current rows give
// too. If it has found that they may not, it returns why in place of the error.
func (r *runner) validateSpeculativeError(err error) (genuine bool, _ error) {
	s := r.s
	a := &r.attempt
	raised, ok := err.(*sqlerr.Error)
	ofStatement := ok && raised.Unwrap() == nil
	canGoOn := s.txn.savepoints != nil // the client could return to one, in a transaction that still speculates
	if !a.speculation.running() || !ofStatement || s.txn.kv == nil || len(a.deferredRows) > 0 || canGoOn {
		return false, err
	}
	if overdue := r.stopClock(); overdue != nil {
		return false, overdue
	}
	ctx := s.presence.ctx
	if !s.batch.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.batch.deadline)
		defer cancel()
	}
	if outdated := s.pin.ConfirmWithoutCommit(ctx, s.txn.kv); outdated != nil {
		return false, outdated
	}
	if invalid := s.txn.kv.Validate(ctx); invalid != nil {
		return false, invalid
	}
	return true, err
}

// forgoSpeculation comes before a wait whose length may depend on the rows.
func (r *runner) forgoSpeculation() error {
	if r.speculates() || r.member != nil {
		return &kv.LostSpeculation{}
	}
	r.attempt.policy.Mode = r.attempt.policy.Mode.WithoutSpeculation()
	return nil
}

// expectWrites is called before each statement that writes. Only a transaction that is optimistic can write without a
// trip.
func (r *runner) expectWrites(plan *exec.Plan) error {
	a := &r.attempt
	onlyLocks := plan.Writes == exec.ForUpdate && r.s.execution.plan == nil // in a routine, writes will follow
	// One that has met a hot row before its first write reads without speculating, and has yet to be shipped.
	wasTakenForReader := (a.policy.Mode.MaySpeculate() || a.policy.MetContendedRow()) && !a.mayAssume
	if wasTakenForReader && !a.final && !r.s.pin.Locked() && !onlyLocks {
		return errWritesAfterAll
	}
	return nil
}

// noteOverdue follows a speculative run that has used up its time.
func (r *runner) noteOverdue() {
	a := &r.attempt
	a.lastQuery.slowness.noteOverdue(time.Now())
	if !a.deadline.IsZero() { // the time that speculation has wasted is not the client's
		a.deadline = a.deadline.Add(min(maxSpeculationTime, r.s.settings.current.StatementTimeout/4))
	}
}
