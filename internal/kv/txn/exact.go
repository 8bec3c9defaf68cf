package txn

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/run"
	"regionfast/internal/kv/txn/buffer"
)

// Ids that are drawn under one row must commit in order, so additions that draw would have to take turns (places.go).
// But if the ids follow the cluster's time, a one-shot transaction can draw at a time that lies a little ahead, and
// commit at exactly that timestamp. Its ids are then in the order of commits, in whatever order the prepares arrive:
//
//	T  draws 5, for time 50 ....................... prepare arrives, and is recorded at 50
//	U     draws 6, for time 60 .. prepare arrives, and is recorded at 60
//
// Such an exact commit takes no lock and no place key, so it commutes with the others. It is never the one that commits
// late with a low id. Whoever else would do so has relied on the row's version, and the exact commit has written one.
// A range refuses the prepare if that time is past, or it has served a later read. The transaction then runs again, with
// new ids. If it has met a lock, it first queues for the lock that additions share, which keeps no exact commit out.
//
// Far witnesses of the clock would add their trip to all that. So they attest the commit instead, if they can: see
// rpc.Attestation. The transaction draws at once, and a witness whose time is beyond the timestamp refuses it as late.
//
// A group relies on its rows' values, so exact commits refuse it, and its recalls then refuse them. If those were
// shipped in their turn, that would never end. So there is one rule, which the executor alone applies (shouldReturn):
//
//	A row is the groups' while members that must see it contend for it, and otherwise the exact commits'.
//
// The executor announces the rows of the first kind, so that gateways ship whatever comes to them. It sends back any
// other member that could commit exactly. No gateway tries an exact commit to find out: see journal/groups-give-way.md.

const (
	// maxLead bounds how far ahead of Latest an exact commit lies. It is nearly three times our longest one-way trip.
	maxLead = 200 * time.Millisecond
	// firstMargin is what a lead has at first, beyond the trip to its rows.
	firstMargin = 8 * time.Millisecond
	// The lead grows by leadStep at a miss, and shrinks by as much over hitsPerMiss commits. So misses stay out of p99.
	leadStep, hitsPerMiss = 4 * time.Millisecond, 400
	// The misses of one stall come together, and say no more than one does.
	leadStepEvery = 40 * time.Millisecond
	// A step then stands for many misses. So within usualMargin the lead shrinks more slowly, and covers the next stall.
	missesPerStep = 16
	// What an overload has added beyond usualMargin goes sooner: half of it in each calmAfter without a miss.
	usualMargin, calmAfter = 40 * time.Millisecond, time.Second

	// After minMisses a transaction gives up, and locks its rows. That refuses other exact commits, which would
	// give up in their turn for ever after. So all nodes give up only during the first giveUpFor of each giveUpPeriod,
	// which is longer than a run takes, and leaves the queues time to drain.
	minMisses, maxMisses    = 6, 24
	giveUpFor, giveUpPeriod = 400 * time.Millisecond, 2 * time.Second

	// maxPrepareAhead is how far ahead of Latest any other attempt may lie. It takes later ones along with it.
	maxPrepareAhead = 5 * time.Millisecond
)

// lead is how far ahead a gateway's exact commits must lie, to reach every leaseholder before a later read does.
type lead struct {
	beyond  atomic.Int64 // a duration, beyond firstMargin; it may be negative
	movedAt atomic.Int64 // on the host's clock
}

// of returns the lead for rows whose leaseholders are so far away, one way. The transaction's new keys need none, as
// nobody else uses those.
func (l *lead) of(now base.Interval, distance time.Duration, misses int) time.Duration {
	half := now.Latest.Sub(now.Earliest) / 2
	usual := max(distance+firstMargin+time.Duration(l.beyond.Load()), 0)
	return min(usual+time.Duration(misses)*(half+leadStep), maxLead)
}

func (l *lead) noteHit(used, now time.Duration) {
	if used == 0 {
		return
	}
	shrink := leadStep / hitsPerMiss
	if beyond := time.Duration(l.beyond.Load()); beyond > 0 && beyond <= usualMargin {
		shrink /= missesPerStep
	}
	excess := l.beyond.Add(-int64(shrink)) - int64(usualMargin)
	if excess > 0 && l.mayMove(now, calmAfter) {
		l.beyond.Add(-excess / 2)
	}
}

func (l *lead) noteMiss(used, now time.Duration) {
	if l.mayMove(now, leadStepEvery) && used < maxLead {
		l.beyond.Add(int64(leadStep))
	}
}

// mayMove is true for one caller, once the last move is so long ago.
func (l *lead) mayMove(now, after time.Duration) bool {
	last := l.movedAt.Load()
	return now-time.Duration(last) >= after && l.movedAt.CompareAndSwap(last, int64(now))
}

// ExactFrom is as in kv.DrawOrder.
func (t *Txn) ExactFrom(ctx context.Context) (base.Timestamp, error) {
	if !t.options.Exactness.Allowed || len(t.claims.draws) > 0 || !t.mayBeExact() {
		return 0, nil
	}
	moment := t.c.cfg.Host.Now()
	needsLock := func(e *buffer.Entry) bool {
		return !e.OnlyAdded() || !t.options.Exactness.Returned && t.c.heat.Contention.Has(e.Key, moment)
	}
	if slices.ContainsFunc(t.claims.rows, needsLock) {
		return 0, nil
	}
	if t.options.Exactness.Queues && t.mode == run.Assuming {
		if err := t.queueToAdd(ctx); err != nil {
			return 0, err
		}
	}
	var roundTrip time.Duration
	readClock := t.now
	if !t.c.cfg.Clock.Witnessed(t.options.Began) {
		roundTrip, t.claims.unwitnessed = t.c.committer.RoundTripToAttesters()
	}
	if t.claims.unwitnessed {
		readClock = t.c.now
	}
	now, err := readClock(ctx)
	if err != nil {
		return 0, err
	}
	for _, e := range t.claims.rows {
		roundTrip = max(roundTrip, t.c.cfg.Router.RoundTripTo(e.Key))
	}
	t.claims.lead = t.c.lead.of(now, roundTrip/2, t.options.Exactness.Misses)
	return max(now.Latest.Add(t.claims.lead), t.newestShown()), nil
}

// queueToAdd takes the shared locks of the rows that the transaction has added to.
func (t *Txn) queueToAdd(ctx context.Context) error {
	t.claims.queued = true
	changes := map[*buffer.Entry]*pendingDelta{}
	for _, e := range t.claims.rows {
		changes[e] = &pendingDelta{delta: e.Pending()}
	}
	if err := t.forgoSpeculation(); err != nil {
		return err
	} else if _, err := t.hold(ctx, slices.Clone(t.claims.rows), changes, kv.Wait); err != nil {
		return err
	}
	if slices.ContainsFunc(t.claims.rows, func(e *buffer.Entry) bool { return !changes[e].granted }) {
		return kv.ErrWrongAssumption
	}
	return nil
}

// mayBeExact reports whether the transaction has claimed a few rows, and will leave a version of each.
func (t *Txn) mayBeExact() bool {
	rows := t.claims.rows
	hasLocked := t.locks.hasExclusive || t.locks.vertex.Added() && !t.claims.queued
	if !t.assumesAlone() || len(rows) == 0 || len(rows) > fewClaims || hasLocked || !t.shares.isEmpty() {
		return false
	}
	scanned := t.hasPeeked && len(t.buf.Peeks.Spans) > 0
	unwritten := func(e *buffer.Entry) bool { return e == nil || !e.Put && (e.Delta == nil || !e.Delta.Writes()) }
	return !scanned && t.buf.Reads() == 0 && !slices.ContainsFunc(rows, unwritten)
}

// isLikeExact reports whether a member has done only what an exact commit could, had it not been shipped.
func (t *Txn) isLikeExact() bool {
	isViewed := func(e *buffer.Entry) bool { return e == nil || e.Viewed }
	rows := t.claims.rows
	return len(t.buf.Peeks.Spans) == 0 && len(rows) <= fewClaims && !slices.ContainsFunc(rows, isViewed)
}

// shouldReturn reports whether a member that has come to its commit is to be an exact commit instead.
func (t *Txn) shouldReturn() bool {
	c := &t.claims
	if !t.options.Exactness.MayReturn || len(c.draws) == 0 || c.needLocks || !t.shares.isEmpty() {
		return false
	}
	return !t.member.HasHadLocks() && !t.member.MeetsLockers(c.rows)
}

// DrewInTick is as in kv.DrawOrder.
func (t *Txn) DrewInTick(sequence base.Key, tick kv.Tick) {
	if tick.Exact == 0 {
		t.drew(sequence, tick.Behind)
		return
	}
	t.claims.exact = tick.Exact
	t.claims.behind = max(t.claims.behind, tick.Behind)
	t.claims.sawLater = t.claims.sawLater || t.newestShown() > tick.Behind
}

// awaitDraws comes before a commit. It waits until the transaction's values no longer lie ahead.
func (t *Txn) awaitDraws(ctx context.Context) error {
	switch c := &t.claims; {
	case c.behind == 0:
		return nil
	case c.exact == 0:
		return t.c.awaitLatest(ctx, c.behind.Add(-maxPrepareAhead))
	case c.sawLater || !t.mayBeExact():
		return kv.ErrInexact
	}
	now, err := t.c.now(ctx)
	t.claims.wasReady = now.Latest < t.claims.exact
	return err
}

func (c *Coordinator) awaitLatest(ctx context.Context, at base.Timestamp) error {
	for {
		now, err := c.now(ctx)
		if err != nil || now.Latest >= at {
			return err
		} else if err := host.Sleep(ctx, c.cfg.Host, at.Sub(now.Latest)); err != nil {
			return err
		}
	}
}

// outwaitDraws stands in for commit wait in a transaction that writes nothing.
func (t *Txn) outwaitDraws(ctx context.Context) error {
	if t.claims.behind == 0 {
		return nil
	}
	return t.c.committer.WaitPast(ctx, t.taskSignal(), t.claims.behind)
}

// loseExactly returns the error for an exact commit that was late, or that found a row in use.
func (t *Txn) loseExactly(ctx context.Context, late bool) error {
	t.c.missedCommits.Add(1)
	if t.ticket != nil {
		t.ticket.Requeue() // another run costs as much as a first, so in an overload they must not all be under way
	}
	if t.claims.wasReady && t.attempts.wasUnsent && t.options.Exactness.Misses < maxMisses {
		return kv.ErrDelayed
	}
	if late && !t.attempts.wasUnsent {
		t.c.cfg.Limiter.NoteExact(true)
	}
	misses := t.options.Exactness.Misses
	if late && misses == 0 {
		t.c.lead.noteMiss(t.claims.lead, t.c.cfg.Host.Now())
	}
	now, err := t.c.now(ctx)
	if err != nil {
		return err
	}
	// If the cluster has made it late, locks would only make the cluster slower.
	mayGiveUp := !(late && t.claims.wasReady) && time.Duration(now.Latest)%giveUpPeriod < giveUpFor
	if misses+1 >= minMisses && mayGiveUp || misses+1 >= maxMisses {
		return kv.ErrLongQueue
	} else if !late {
		return kv.ErrRowInUse
	}
	return kv.ErrMissed
}
