package run

import (
	"errors"
	"time"

	"regionfast/internal/kv"
)

// MaxTries bounds the runs of one transaction that lose a conflict. After that the client gets the error.
const MaxTries = 16

const (
	// After minTries, no run begins that is likely to end more than maxOverrun after the deadline.
	minTries, maxOverrun = 2, 2 * time.Second
	// pausePerTry parts rivals that keep meeting. It is far below a trip, and MaxTries of it are 80 ms.
	pausePerTry = 5 * time.Millisecond
	// An exact commit that keeps missing has met a lock, which is held for a trip or more.
	pausePerMiss, maxMissPauses = 50 * time.Millisecond, 4
	// After maxReturns a transaction stays at the executor, since it may be too slow ever to commit exactly.
	maxReturns = 3
	// The executor may have sent a transaction back for a row's holder. After maxRejoins the reason is taken to last.
	maxRejoins = 2
	// The pauses after maxDeferrals add up to 3.75 s, by when an executor that is cut off has been replaced.
	maxDeferrals, pausePerDeferral = 5, 250 * time.Millisecond
)

// Policy chooses the runs of one transaction, from those that it has had. It starts with only its Mode set.
type Policy struct {
	// Mode is that of the run under way, or of the next.
	Mode Mode
	// Shipped says that it has been offered to the executor of hot rows. The caller sets it.
	Shipped bool
	// MayReturn is for a Member, and is what Returnable has said at its gateway.
	MayReturn bool
	// Misguessed says that one of its assumptions was wrong. Some ledgers assume wrongly in every run, as when they
	// insert an account and catch the unique violation. It stays false under an idempotency key, where the likely cause
	// is a repeat, which ends before it takes any lock.
	Misguessed bool
	// Impatient says that its runs must no longer put off any results until the commit.
	Impatient bool

	inexact   bool
	unfit     bool // for an exact commit, by what it does
	rejoins   int  // since it was last postponed
	returns   int
	deferrals int
	delays    int
	queues    bool
	misses    int
	lost      int // the runs that count towards MaxTries
	lastErr   error
	lastCause Cause
}

// Decision is what follows a failure.
type Decision struct {
	// Again says that the transaction runs again, in the policy's Mode. Otherwise the error is its end. After Migration
	// the caller first waits for the table to open. After Gates it waits for them, and then calls Restart.
	Again bool
	// MaxPause bounds the random pause before that run.
	MaxPause time.Duration
	// Corrections are for that run's kv.Speculation.
	Corrections []kv.Pair
}

// Next takes in a run that has failed.
func (p *Policy) Next(f Failure) Decision {
	p.lastErr, p.lastCause = f.Err, f.Cause
	p.Misguessed = p.Misguessed || f.isMisguess() && p.Mode.Assumes() && !f.Keyed
	d := Decision{Again: p.runsAgain(&f)}
	lost := f.lostSpeculation()

	// Neither a wait nor a failure of speculation's own counts as a try, so the next run assumes as a first would.
	switch {
	case !d.Again, f.Cause == Migration, f.Cause == Gates:
	case errors.Is(f.Err, kv.ErrScouted):
		p.lastErr = nil // the next run is a first one
	case errors.Is(f.Err, kv.ErrInexact):
		p.inexact = true
		p.unfit = !errors.Is(f.Err, kv.ErrUnscheduled)
	case errors.Is(f.Err, kv.ErrDelayed) && p.delays < MaxTries:
		p.delays++
	case errors.Is(f.Err, kv.ErrMissed):
		d.MaxPause = time.Duration(min(p.misses, maxMissPauses)) * pausePerMiss
		p.queues = p.queues || errors.Is(f.Err, kv.ErrRowInUse)
		p.misses++
	case f.Cause == WritesAfterAll:
		p.Mode = Speculative
	case f.Cause == Overdue:
		p.Mode = p.Mode.WithoutSpeculation()
	case lost != nil:
		// If lost.Contended is not empty, the transaction is shipped, or else its next run queues for locks.
		d.Corrections = lost.Corrections
		p.Mode = ModeOf(p.Mode.Assumes(), len(lost.Corrections) > 0)
	case errors.Is(f.Err, kv.ErrStranded):
		p.Shipped, p.inexact = false, true
		p.rejoins++
		p.returns = maxReturns
	default:
		p.inexact = p.inexact || p.LeftQueue()
		d.MaxPause = p.countTry(f.isConflict())
	}
	return d
}

// Losses returns how many runs have counted towards MaxTries.
func (p *Policy) Losses() int { return p.lost }

// Exactness returns the next run's kv.Options.Exactness.
func (p *Policy) Exactness() kv.Exactness {
	return kv.Exactness{
		Allowed: !p.inexact, Misses: p.misses, Queues: p.queues,
		Returned: p.returns > 0 && !p.inexact, MayReturn: p.MayReturn,
	}
}

// Returnable reports whether the executor may send the transaction back with kv.ErrCommutes.
func (p *Policy) Returnable() bool { return !p.unfit && !p.Misguessed && p.returns < maxReturns }

// Return follows that. The next run is like a first, but is not shipped before it has tried to commit exactly.
func (p *Policy) Return(first Mode) {
	p.Restart(first)
	p.lastErr = kv.ErrCommutes
	p.inexact = false
	p.returns++
}

// Defer follows a shipment that the executor has sent back for a reason that passes. The next run comes after the pause,
// is like a first, and may be shipped again, so that the transaction does not queue for the hot row's lock by itself.
// The first pause is zero, since that run waits for a table that is still closed. After maxDeferrals it is Postpone.
func (p *Policy) Defer(first Mode) (pause time.Duration) {
	if p.deferrals == maxDeferrals {
		p.Postpone()
		return 0
	}
	p.Restart(first)
	if p.deferrals > 0 {
		pause = pausePerDeferral << (p.deferrals - 1)
	}
	p.deferrals++
	return pause
}

// Postpone follows a shipment that no executor can run for now. The next run takes locks, but does not stay in a queue.
func (p *Policy) Postpone() { p.rejoins = 0 }

// MayRejoin is kv.Queueing.MayRejoin, for the next run of a transaction that can be shipped.
func (p *Policy) MayRejoin() bool { return p.rejoins < maxRejoins }

// HasBeenSentBack reports whether the transaction has come back from the executor, to take locks or for a while.
func (p *Policy) HasBeenSentBack() bool { return p.Shipped || p.deferrals > 0 }

func (p *Policy) runsAgain(f *Failure) bool {
	switch {
	case f.Cause == WritesAfterAll, f.Cause == NeedsRows, f.Cause == Gates:
		return true
	case errors.Is(f.Err, kv.ErrScouted), errors.Is(f.Err, kv.ErrStranded):
		return true
	case Settled(f.Err):
		return f.Speculated && MayBeMisled(f.Err)
	case f.Provisional, f.Cause == Migration:
		return true
	}
	tries := p.lost + 1
	hasTime := tries < minTries || f.Unbounded || f.Cost <= f.Left+maxOverrun
	return f.isConflict() && tries < MaxTries && hasTime
}

func (p *Policy) countTry(conflict bool) (maxPause time.Duration) {
	p.lost++
	p.Impatient = p.Impatient || !p.Mode.Assumes() && (!conflict || p.lost >= MaxTries-1)
	// A first conflict is most likely bad luck. After that, locks make the rivals take turns.
	p.Mode = ModeOf(p.Mode.Assumes() && conflict && p.lost == 1, false)
	if conflict && p.lost > 2 {
		return time.Duration(p.lost) * pausePerTry
	}
	return 0
}

// Restart follows a wait for gates. The next run is like a first, and may be shipped again.
func (p *Policy) Restart(first Mode) {
	p.Mode = first
	p.Shipped, p.rejoins = false, 0
	p.lost = 0 // or its waits would add up to a reason for locking whole tables
	p.lastErr, p.lastCause = nil, Plain
}

// Heat is what the gateway has learnt from other transactions of the same kind.
type Heat struct {
	Recent bool // one has lately been contended
	Most   bool // so many have been that all are to be shipped
}

// ShouldShip comes before each run of a transaction that can be shipped. It reports whether that is contended, and so
// runs as a Member first. The run in the policy's Mode then happens only if the executor sends it back.
func (p *Policy) ShouldShip(heat Heat) bool {
	// A statement that one slow run has barred from speculating would not notice a hot row, and would lock it.
	blind := !p.Mode.MaySpeculate() && heat.Recent
	_, isLost := errors.AsType[*kv.LostSpeculation](p.lastErr)
	switch {
	case p.Shipped:
		return false
	case p.LeftQueue():
		return true
	case isLost:
		return p.MetContendedRow()
	case p.lastCause == Overdue:
		return blind
	case p.Misguessed: // it cannot tell whether its rows are hot, and its next run would lock them
		return heat.Recent
	}
	return p.isFirstRun() && (heat.Most || blind)
}

// MayScout reports whether a transaction that is to be shipped has had no run that could show its rows, and can have one.
func (p *Policy) MayScout() bool { return p.isFirstRun() && p.Mode == Speculative }

// MetContendedRow reports whether the last run has stopped speculating for a row that others are using.
func (p *Policy) MetContendedRow() bool {
	lost, isLost := errors.AsType[*kv.LostSpeculation](p.lastErr)
	return isLost && len(lost.Contended) > 0
}

func (p *Policy) isFirstRun() bool { return p.lastErr == nil || p.lastCause == WritesAfterAll }

// HasLost reports whether the last run has failed in a way that speaks of rivals.
func (p *Policy) HasLost() bool { return !p.isFirstRun() && !p.Misguessed }

// KeepsLosing reports whether more runs have been lost than bad luck would explain.
func (p *Policy) KeepsLosing() bool { return p.lost >= 2 }

// LeftQueue reports whether the last run has left a long queue for a lock.
func (p *Policy) LeftQueue() bool { return errors.Is(p.lastErr, kv.ErrLongQueue) }
