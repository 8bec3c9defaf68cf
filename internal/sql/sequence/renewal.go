package sequence

import (
	"errors"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file starts a schedule, and keeps it ahead of the calls. The node that added the last span adds the next, early
// enough for the others to only read it. If it has not, any of them does. A schedule that is hardly used runs out.

const (
	// A sequence is busy on a node where busyCalls have waited for reservations within busyWindow, for busyWait in all.
	busyCalls, busyWindow, busyWait = 6, 4 * time.Second, time.Second
	// With a crowdOfCalls, one sign of another node is enough. The usual proof would take seconds, at a cold start.
	crowdOfCalls = 48
	// It takes no right until others have left the sequence to it for aloneFor, as their next call would wait it out.
	aloneFor = 15 * time.Second
	// A node keeps a schedule going for as long as it has made keepingCalls calls since it last looked at the row.
	keepingCalls = 2

	// With readAhead left of a schedule a node reads the row, and with extendAhead the node that added the last span
	// extends it. Each leaves time for some of the longest trips. A node that needs longer runs goes first.
	readAhead, extendAhead, widenAhead = 600 * time.Millisecond, 1100 * time.Millisecond, 1300 * time.Millisecond

	// maxRenewalWait is how long a call waits for a renewal, before it asks for a block. It outlasts a failover.
	maxRenewalWait = 10 * time.Second
	// maxRenewals is how many it waits for. The first may have begun long before the call.
	maxRenewals = 2
	// maxLooks is how often a renewal finds the row locked before it queues. Two looks outlast another's renewal.
	maxLooks = 2
	// After a renewal has failed, the next waits for retryAfter, or for unfitFor if the sequence is too short.
	retryAfter, unfitFor = 100 * time.Millisecond, time.Minute
)

// waits is the node's latest reservations of one sequence.
type waits struct {
	since         time.Time
	count, shared int // all, and those which found that another node had reserved
	calls         int
	total         time.Duration // that the calls have waited
	sharedAt      time.Time     // of the last that was shared, even before since
	gateway       int64         // of the latest call
}

func (w *waits) note(askedAt time.Time, calls int, shared bool) {
	if time.Since(w.since) > busyWindow {
		*w = waits{since: time.Now(), sharedAt: w.sharedAt, gateway: w.gateway}
	}
	w.count++
	w.calls += calls
	w.total += time.Duration(calls) * time.Since(askedAt)
	if shared {
		w.shared++
		w.sharedAt = time.Now()
	}
}

// noteGateway counts the calls of other nodes' clients as shared. Otherwise an executor that had been shipped them all
// would seem to be alone, and they would never go back to commuting.
func (w *waits) noteGateway(gateway int64) {
	if w.gateway != 0 && w.gateway != gateway {
		w.shared++
		w.sharedAt = time.Now()
	}
	w.gateway = gateway
}

// noteInexact counts a call that has cost its transaction an exact commit, as this sequence had no schedule and another
// had. Its next run may be shipped, and then this node would not see it wait.
func (w *waits) noteInexact() { w.note(time.Now().Add(-busyWait/4), 1, true) }

func (w *waits) areLong() bool {
	return w.calls >= busyCalls && w.total >= busyWait && time.Since(w.since) <= busyWindow
}

// areShared reports whether the sequence is busy, and other nodes have drawn from it more than once.
func (w *waits) areShared() bool { return w.shared >= 2 && w.areLong() }

// areAlone reports whether the sequence is busy, and other nodes have had time to show that they draw too.
func (w *waits) areAlone() bool {
	return w.count >= busyCalls && w.areLong() && time.Since(w.sharedAt) > aloneFor
}

// isCrowded reports whether many calls wait for blocks, or have lately.
func (o *ordered) isCrowded() bool {
	calls := len(o.waiters)
	if time.Since(o.waits.since) <= busyWindow {
		calls += o.waits.calls
	}
	return calls >= crowdOfCalls
}

// wantsSchedule reports whether the node should start one. A sequence that has lately had one needs only a queue of calls,
// or else every burst would begin with some seconds in groups.
func (o *ordered) wantsSchedule(c Call) bool {
	const lately = 10 * time.Minute
	if c.Returned || o.shared && o.urgency.isRecent() {
		return true
	}
	if o.isCrowded() && time.Since(o.waits.sharedAt) < busyWindow {
		return true
	}
	return o.waits.areShared() || len(o.waiters) >= busyCalls && time.Since(o.schedule.since) < lately
}

// renewal is what a node needs to keep a schedule going.
type renewal struct {
	running    chan struct{} // closed when the renewal under way ends; nil if there is none
	addedLast  bool          // this node has added the last span
	retryAt    time.Time
	endedAt    time.Time // of the last
	strainedAt time.Time // see lapse.go

	// Since the last renewal began: the calls, the plain values, and the most places and values that stamps have had.
	since  time.Time
	calls  int
	demand runs

	checked *catalog.Snapshot // by fits
	fit     bool
}

// wanted returns runs that are some times what the node has been using.
func (r *renewal) wanted() runs {
	ticks := int64(max(time.Since(r.since), spanLength/2) / tickLength)
	return runs{4 * r.demand.plain / ticks, 2 * r.demand.places, r.demand.width}
}

// keepSchedule follows a call's search for a turn, and starts a renewal if that is due. It returns the one that is
// running, or nil. The caller holds the mutex.
func (q *Allocators) keepSchedule(o *ordered, c Call, now base.Timestamp, found bool) <-chan struct{} {
	s := &o.schedule
	s.calls++
	left := s.known.until.Sub(now)
	if s.running != nil || found && left > widenAhead+s.slack() {
		return s.running
	}
	ahead := readAhead
	want := s.wanted()
	if n := len(s.known.spans); found && s.known.spans[n-1].atLeast(want) != s.known.spans[n-1].runs {
		ahead = widenAhead
	} else if s.addedLast {
		ahead = extendAhead
	}
	// A renewal that has waited for a failover may bring a span that is past. That is no sign of a quiet sequence.
	isCurrent := left > -spanLength || time.Since(s.endedAt) < spanLength
	inUse := s.calls >= keepingCalls && len(s.known.spans) > 0 && isCurrent
	if found && left > ahead+s.slack() || !inUse && !o.wantsSchedule(c) || time.Now().Before(s.retryAt) {
		return nil
	}
	if !found && (o.isCrowded() || q.wasCrowded()) {
		s.strainedAt = time.Now()
	}
	s.running = make(chan struct{})
	s.since = time.Now()
	s.calls = 0
	s.demand = runs{}
	e := extension{ahead: ahead + s.slack(), enough: ahead, readFirst: ahead == readAhead, want: want}
	if left > readAhead {
		e.enough = e.ahead
	}
	go q.renew(o, c.Table, o.epoch, e)
	return s.running
}

// extension is what a node asks of a renewal.
type extension struct {
	ahead     time.Duration // for which it is to have turns
	enough    time.Duration // for which the turns that another has added will do; less if calls wait, or soon will
	readFirst bool          // since another node has probably seen to that
	want      runs
}

var (
	errLongEnough = errors.New("another node has extended the schedule")
	errTooShort   = errors.New("the sequence has too few values left for a schedule")
)

func (q *Allocators) renew(o *ordered, table *catalog.Table, epoch int, e extension) {
	granted, err := q.extendSchedule(table, e)
	o.mu.Lock()
	defer o.mu.Unlock()
	s := &o.schedule
	close(s.running)
	s.running = nil
	s.endedAt = time.Now()
	s.noteStrain(time.Since(s.since))
	s.addedLast = err == nil
	switch {
	case errors.Is(err, errTooShort):
		s.retryAt = time.Now().Add(unfitFor)
	case err != nil && !errors.Is(err, errLongEnough):
		s.retryAt = time.Now().Add(retryAfter)
	case epoch == o.epoch:
		s.adopt(table, granted)
	}
}

// extendSchedule adds spans until this process has turns for long enough. It returns the schedule, even if it adds none.
//
// Nodes that queued for the row's lock would each keep it for a trip, only to find that the first has done their work.
// So a node that finds it locked reads the row again, and queues only if that has not helped.
func (q *Allocators) extendSchedule(table *catalog.Table, e extension) (grants, error) {
	for range maxLooks {
		result, err := q.tryToExtend(table, e, kv.SkipLocked)
		if !errors.Is(err, errPositionLocked) {
			return result, err
		}
		e.readFirst = true
	}
	return q.tryToExtend(table, e, kv.Wait)
}

func (q *Allocators) tryToExtend(table *catalog.Table, e extension, wait kv.WaitPolicy) (result grants, err error) {
	ctx := q.life()
	now, err := q.lease.Now(ctx)
	if err != nil {
		return result, err
	}
	suffices := func(g *grants) bool { return g.turnFrom(tickOf(now.Add(e.enough))+1, table, q.self).span != nil }
	if e.readFirst {
		read, err := q.readRow(ctx, table)
		if err != nil {
			return result, err
		}
		result = q.grantsIn(read.Row, read.Written)
		if suffices(&result) {
			return result, errLongEnough
		} else if len(result.spans) == 0 { // so the lock's holders are likely to be reservations
			wait = kv.Wait
		}
	}
	err = q.moveUnlessLocked(ctx, table, nil, wait, func(stored version, granted *grants) (Position, error) {
		result = *granted
		if suffices(granted) {
			return Position{}, errLongEnough
		} else if !stored.Called && q.awaiting.Load() < crowdOfCalls { // it has just been set, restarted or dropped
			return Position{}, errNeedsLock
		}
		lockedAt, err := q.lease.Now(ctx)
		if err != nil {
			return Position{}, err
		} else if granted.until.Sub(lockedAt) > widenAhead+strainedSlack+2*spanLength { // newcomers must not add one each
			return Position{}, errNeedsLock
		}
		end := Position{stored.Last, true}
		for more := true; more; more = granted.until.Sub(lockedAt) < e.ahead-spanLength/4 {
			var ok bool
			if end, ok = granted.extend(table, end, lockedAt, q.cfg.Processes(), e.want); !ok {
				return end, errTooShort
			}
		}
		result = *granted
		return end, nil
	})
	return result, err
}

// fits reports whether a sequence may skip values by the million: it fills some column, and all those that have its
// values are bigint.
func (r *renewal) fits(snapshot *catalog.Snapshot, sequence *catalog.Table) bool {
	if r.checked != nil && r.checked.Same(snapshot) {
		return r.fit
	}
	r.checked = snapshot.Unnoted()
	r.fit = false
	for table, column := range r.checked.FilledBy(sequence) {
		r.fit = !sequence.Sequence.Cycle && isWide(r.checked, table, column, map[*catalog.Column]bool{})
		if !r.fit {
			break
		}
	}
	return r.fit
}

// isWide reports whether a column is bigint, and so are all that refer to it, however indirectly.
func isWide(s *catalog.Snapshot, table *catalog.Table, column *catalog.Column, visited map[*catalog.Column]bool) bool {
	if visited[column] {
		return true
	}
	visited[column] = true
	for _, reference := range s.ReferencesToRows(table) {
		i := slices.Index(reference.Key.ParentColumns, column.ID)
		if i >= 0 && !isWide(s, reference.Child, reference.Child.Column(reference.Key.Columns[i]), visited) {
			return false
		}
	}
	return column.Type.Is(types.Int8)
}
