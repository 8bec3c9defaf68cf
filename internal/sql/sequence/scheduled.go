package sequence

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file draws from a schedule. A node draws in the tick of its Latest, and the transaction commits after that tick.
// Commit wait then puts the values in order, with no trip.

const (
	// maxAhead is how far ahead of Latest a node draws when its runs are used up. Beyond that the call waits.
	maxAhead = 250 * time.Millisecond
	// A Drawing that has used up the runs of bulkTicks takes blocks instead, which lie beyond the schedule.
	bulkTicks = 48
	// maxWidth bounds the values that an exact commit has from one sequence.
	maxWidth = 32
)

// schedule is what a node knows of a sequence's spans, and has used of them. The mutex of its ordered guards it.
type schedule struct {
	known      grants
	definition base.Timestamp // of the sequence, when those were read
	adoptedAt  time.Time      // when the node last heard of new spans

	// Plain values only rise, whatever the clock does. This outlives a setval, since the same spans may be read again.
	tick   tick
	used   int64          // of the node's run in that tick
	behind base.Timestamp // of the latest

	renewal
}

func (s *schedule) adopt(table *catalog.Table, granted grants) {
	endsRight := len(granted.spans) > 0 && len(s.known.spans) == 0 // which may have been given up early
	if table.Written > s.definition || table.Written == s.definition && (granted.until > s.known.until || endsRight) {
		s.known = granted
		s.definition = table.Written
		if len(granted.spans) > 0 {
			s.adoptedAt = time.Now()
		}
	}
}

func (s *schedule) moveTo(t tick) {
	if t > s.tick {
		s.tick = t
		s.used = 0
	}
}

// turn is a process's runs in one tick.
type turn struct {
	*span
	tick    tick
	process int
}

// turnFrom returns a process's first turn in a tick or after it. Its span is nil if there is none.
func (g *grants) turnFrom(t tick, table *catalog.Table, self base.Process) turn {
	for i := range g.spans {
		s := &g.spans[i]
		if t >= s.end() || s.definition != table.Written {
			continue
		} else if process := slices.Index(s.processes, self); process >= 0 {
			return turn{s, max(t, s.from), process}
		}
	}
	return turn{}
}

func (o *ordered) latestTick() tick {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.schedule.tick
}

// pause waits for some time, or until a channel is closed.
func (d *Drawing) pause(ctx context.Context, length time.Duration, done <-chan struct{}) error {
	defer d.stall()()
	select {
	case <-time.After(length):
	case <-done:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// takeTurn offers the node's turns to take, from a timestamp on and under the mutex, until it accepts one. It reports
// false if the sequence has no schedule for this call.
func (q *Allocators) takeTurn(
	ctx context.Context, o *ordered, c Call, from base.Timestamp, take func(turn) bool,
) (bool, error) {
	var lead time.Duration
	for awaited := 0; ; {
		now, err := q.lease.Now(ctx)
		if err != nil {
			return false, err
		}
		if awaited == 0 {
			lead = min(max(from.Sub(now), 0), maxAhead)
		} else if from != 0 { // an exact commit that lay no longer ahead would be sent only to be refused
			from = max(from, now.Add(lead))
		}
		furthest := tickOf(now.Add(maxAhead))
		o.mu.Lock()
		t := o.schedule.known.turnFrom(tickOf(max(now, from, c.Seen, c.Drawing.floor)), c.Table, q.self)
		for t.span != nil && t.tick <= furthest && !take(t) {
			t = o.schedule.known.turnFrom(t.tick+1, c.Table, q.self)
		}
		renewing := q.keepScheduleFor(o, c, now, t.span != nil)
		o.mu.Unlock()

		switch {
		case t.span != nil && t.tick <= furthest:
			return true, nil
		case t.span != nil:
			err = c.Drawing.pause(ctx, time.Duration(t.tick-furthest)*tickLength, nil)
		case renewing == nil || awaited == maxRenewals:
			return false, nil
		default:
			awaited++
			err = q.awaitRenewal(ctx, o, c, renewing)
		}
		if err != nil {
			return false, err
		} else if err := c.Pin.ConfirmNow(ctx); err != nil {
			return false, err
		}
	}
}

// nextOnSchedule confirms the catalog, and returns a plain value if there is one for the call.
func (q *Allocators) nextOnSchedule(ctx context.Context, o *ordered, c Call) (v Value, err error) {
	if err := confirmPosition(ctx, c.Pin, c.Table); err != nil || !q.mayFollowSchedule(o, c) {
		return v, err
	}
	s := &o.schedule
	_, err = q.takeTurn(ctx, o, c, 0, func(t turn) bool {
		s.moveTo(t.tick)
		if t.tick < s.tick || s.used >= t.plain {
			return false
		}
		s.behind = t.tick.last()
		v = Value{Number: t.plainValue(t.tick, t.process, s.used), Scheduled: true, Tick: kv.Tick{Behind: s.behind}}
		s.used++
		s.demand.plain++
		return true
	})
	if v.Scheduled {
		c.Drawing.note(o, v, false)
	}
	return v, err
}

// mayFollowSchedule is false for a call that must have a block, and for most calls on a quiet sequence.
func (q *Allocators) mayFollowSchedule(o *ordered, c Call) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if c.Returned {
		o.hot.provenAt = time.Now()
	}
	// Only the holder can start a schedule without waiting its right out. It counts on until it has the row's lock.
	hasHolder := o.right.isKept && o.following.running || time.Since(o.lentAt) < rightLength
	isDue := o.wantsSchedule() && !hasHolder
	return (len(o.schedule.known.spans) > 0 || isDue) && q.suitsSchedule(o, c)
}

// suitsSchedule reports whether a call could follow a schedule if there were one. The caller holds the mutex.
func (q *Allocators) suitsSchedule(o *ordered, c Call) bool {
	if q.cfg.Processes == nil || c.Pin.Locked() { // as it may have altered the sequence, or a column
		return false
	}
	spans := o.schedule.known.spans
	drawn := c.Drawing.drawn[o]
	switch {
	case drawn.inBlocks && !c.Drawing.Repeats:
		return false
	case len(spans) > 0 && drawn.all >= bulkTicks*spans[0].plain && !c.Drawing.Repeats:
		return false
	}
	return o.schedule.fits(c.Pin.Snapshot(), c.Table)
}

// Stamp is a transaction's place among the exact commits. The zero Stamp is none.
type Stamp struct {
	tick  tick
	place int64
	drawn [8]stampedDraws
}

type stampedDraws struct {
	from  *ordered
	count int64
}

// IsSet reports whether the transaction has a place.
func (s *Stamp) IsSet() bool { return s.tick != 0 }

// stamps hands out a node's places. It has room for the ticks of about a second, since they are not used in order.
type stamps struct {
	mu    sync.Mutex
	ticks [spanTicks]struct {
		tick tick
		used int64
	}
}

func (s *stamps) take(t turn) (place int64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot := &s.ticks[t.tick%spanTicks]
	if slot.tick < t.tick {
		slot.tick = t.tick
		slot.used = 0
	}
	if slot.tick > t.tick || slot.used >= t.places {
		return 0, false
	}
	slot.used++
	return slot.used - 1, true
}

// NextExactly is NextInOrder for a transaction whose additions are to go on commuting: see kv.DrawOrder.ExactFrom. It reports
// false if they cannot. Once the stamp is set, it fails with kv.ErrInexact or kv.ErrMissed instead.
func (q *Allocators) NextExactly(ctx context.Context, c Call, txn kv.DrawOrder, stamp *Stamp) (_ Value, ok bool, err error) {
	o := &q.allocatorOf(c.Table).ordered
	if q.self.Node >= 1<<nodeBits || !q.mayFollowSchedule(o, c) {
		if !stamp.IsSet() {
			return Value{}, false, nil
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.hot.noteInexact()
		return Value{}, false, kv.ErrUnscheduled
	}
	c.Pin.UsePosition(c.Table.ID)
	if !stamp.IsSet() {
		if err := q.setStamp(ctx, o, c, txn, stamp); err != nil || !stamp.IsSet() {
			return Value{}, false, err
		}
	}
	at := kv.Tick{Behind: stamp.tick.last(), Exact: stamp.tick.exact(q.self.Node, stamp.place)}
	if err := c.Pin.ConfirmThrough(ctx, at.Exact); err != nil { // so that the node has heard of every earlier setval
		return Value{}, false, err
	}
	i := slices.IndexFunc(stamp.drawn[:], func(d stampedDraws) bool { return d.from == o || d.from == nil })
	if i < 0 || stamp.drawn[i].count >= maxWidth || c.Seen > stamp.tick.last() {
		return Value{}, false, kv.ErrInexact
	}
	index := stamp.drawn[i].count
	stamp.drawn[i] = stampedDraws{o, index + 1}
	number, err := q.stampedValue(ctx, o, c, stamp, index)
	return Value{Number: number, Scheduled: true, Tick: at}, true, err
}

func (q *Allocators) setStamp(ctx context.Context, o *ordered, c Call, txn kv.DrawOrder, stamp *Stamp) error {
	from, err := txn.ExactFrom(ctx)
	if err != nil || from == 0 {
		return err
	}
	d := c.Drawing
	found, err := q.takeTurn(ctx, o, c, max(from, d.behind), func(t turn) bool {
		place, ok := q.stamps.take(t)
		if ok {
			*stamp = Stamp{tick: t.tick, place: place}
		}
		return ok
	})
	if found {
		d.ContinueFrom(stamp.tick.last() + 1)
	}
	return err
}

// stampedValue returns one of the values at a stamp's place. If there is none, the next span is to have room for it.
func (q *Allocators) stampedValue(ctx context.Context, o *ordered, c Call, stamp *Stamp, index int64) (int64, error) {
	now, err := q.lease.Now(ctx)
	if err != nil {
		return 0, err
	}
	o.mu.Lock()
	s := &o.schedule
	o.hot.noteExact(s.known.users)
	s.demand = s.demand.atLeast(runs{places: stamp.place + 1, width: index + 1})
	t := s.known.turnFrom(stamp.tick, c.Table, q.self)
	renewing := q.keepScheduleFor(o, c, now, t.span != nil)
	if t.span == nil && renewing == nil {
		o.hot.noteInexact()
	}
	o.mu.Unlock()
	switch {
	case t.span == nil && renewing == nil, t.span != nil && index >= t.width:
		return 0, kv.ErrUnscheduled
	case t.span == nil: // or else it would use up its misses meanwhile
		return 0, cmp.Or(q.awaitRenewal(ctx, o, c, renewing), kv.ErrMissed)
	case t.tick != stamp.tick, stamp.place >= t.places:
		return 0, kv.ErrMissed
	}
	return t.exactValue(t.tick, t.process, stamp.place, index), nil
}
