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
// enough for the others to only read it. If it has not, any of them does. A schedule that is no longer shared runs out.

const (
	// A sequence is busy on a node where busyCalls have waited for reservations within busyWindow, for busyWait in all.
	busyCalls, busyWindow, busyWait = 6, 4 * time.Second, time.Second
	// A renewal that a crowdOfCalls waits for is a sign of strain.
	crowdOfCalls = 48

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
	since        time.Time
	count, calls int
	total        time.Duration // that the calls have waited
}

func (w *waits) note(askedAt time.Time, calls int) {
	if time.Since(w.since) > busyWindow {
		*w = waits{since: time.Now()}
	}
	w.count++
	w.calls += calls
	w.total += time.Duration(calls) * time.Since(askedAt)
}

func (w *waits) areLong() bool {
	return w.count >= busyCalls && w.total >= busyWait && time.Since(w.since) <= busyWindow
}

// isCrowded reports whether many calls wait for blocks, or have lately.
func (o *ordered) isCrowded() bool {
	calls := len(o.waiters)
	if time.Since(o.waits.since) <= busyWindow {
		calls += o.waits.calls
	}
	return calls >= crowdOfCalls
}

// renewal is what a node needs to keep a schedule going.
type renewal struct {
	running    chan struct{} // closed when the renewal under way ends; nil if there is none
	addedLast  bool          // this node has added the last span
	retryAt    time.Time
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

// keepScheduleFor is keepSchedule after a call's search for a turn.
func (q *Allocators) keepScheduleFor(o *ordered, c Call, now base.Timestamp, found bool) <-chan struct{} {
	o.schedule.calls++
	o.following.calledAt = time.Now()
	renewing := q.keepSchedule(o, c.Table, now, found)
	if found || renewing != nil {
		q.follow(o, c.Table.ID)
	}
	return renewing
}

// keepSchedule starts a renewal if that is due. It returns the one that is running, or nil. The caller holds the mutex.
func (q *Allocators) keepSchedule(o *ordered, table *catalog.Table, now base.Timestamp, found bool) <-chan struct{} {
	s := &o.schedule
	left := s.known.until.Sub(now)
	if s.running != nil || found && left > widenAhead+s.slack() {
		return s.running
	}
	isWanted := o.wantsSchedule() || s.known.users.areSeveral(now)
	if !isWanted || time.Now().Before(s.retryAt) {
		return nil
	}
	ahead := readAhead
	want := s.wanted()
	regions := q.regionsInUse(o)
	recent := s.known.users.since(now.Add(-q.restampAfter()))
	isNeeded := !recent.areSeveral(now) && recent.with(regions, now).areSeveral(now)
	n := len(s.known.spans)
	if found && (s.known.spans[n-1].atLeast(want) != s.known.spans[n-1].runs || isNeeded) {
		ahead = widenAhead
	} else if s.addedLast {
		ahead = extendAhead
	}
	if found && left > ahead+s.slack() {
		return nil
	}
	if !found && (o.isCrowded() || q.wasCrowded()) {
		s.strainedAt = time.Now()
	}
	s.running = make(chan struct{})
	s.since = time.Now()
	s.calls = 0
	s.demand = runs{}
	e := extension{ahead: ahead + s.slack(), enough: ahead, want: want, regions: regions}
	e.readFirst = ahead == readAhead && o.right.until == 0
	if left > readAhead {
		e.enough = e.ahead
	}
	go q.renew(o, table, o.epoch, e)
	return s.running
}

// extension is what a node asks of a renewal.
type extension struct {
	ahead     time.Duration // for which it is to have turns
	enough    time.Duration // for which the turns that another has added will do; less if calls wait, or soon will
	readFirst bool          // since another node has probably seen to that
	want      runs
	regions   []string // that are known to draw
}

var (
	errLongEnough = errors.New("another node has extended the schedule")
	errNotShared  = errors.New("only one region draws from the sequence")
	errTooShort   = errors.New("the sequence has too few values left for a schedule")
)

func (q *Allocators) renew(o *ordered, table *catalog.Table, epoch int, e extension) {
	granted, err := q.extendSchedule(o, table, e)
	o.mu.Lock()
	defer o.mu.Unlock()
	s := &o.schedule
	close(s.running)
	s.running = nil
	s.noteStrain(time.Since(s.since))
	s.addedLast = err == nil
	switch {
	case errors.Is(err, errTooShort):
		s.retryAt = time.Now().Add(unfitFor)
	case errors.Is(err, errNotShared):
		s.known.users = nil
	case err != nil && !errors.Is(err, errLongEnough):
		s.retryAt = time.Now().Add(retryAfter)
	case epoch == o.epoch:
		if err == nil && time.Since(s.adoptedAt) > sharedFor/2 {
			go q.announce(table.ID)
		}
		s.adopt(table, granted)
	}
}

// extendSchedule adds spans until this process has turns for long enough. It returns the schedule, even if it adds none.
//
// Nodes that queued for the row's lock would each keep it for a trip, only to find that the first has done their work.
// So a node that finds it locked reads the row again, and queues only if that has not helped.
func (q *Allocators) extendSchedule(o *ordered, table *catalog.Table, e extension) (grants, error) {
	for range maxLooks {
		result, err := q.tryToExtend(o, table, e, kv.SkipLocked)
		if !errors.Is(err, errPositionLocked) {
			return result, err
		}
		e.readFirst = true
	}
	return q.tryToExtend(o, table, e, kv.Wait)
}

func (q *Allocators) tryToExtend(
	o *ordered, table *catalog.Table, e extension, wait kv.WaitPolicy,
) (result grants, err error) {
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
		granted.users = granted.users.with(e.regions, lockedAt)
		if !granted.users.areSeveral(lockedAt) {
			return Position{}, errNotShared
		}
		o.mu.Lock()
		end := Position{o.endRight(stored, granted).Last, true}
		o.mu.Unlock()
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
