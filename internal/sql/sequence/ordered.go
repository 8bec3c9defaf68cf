package sequence

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file is CACHE 1, under which a value is above those of all that committed before its statement began.
//
// A block is above every value that was drawn before its reservation began to commit, and above those of every
// transaction that committed before it did. A call may use the node's latest block if both were late enough for it, and
// otherwise waits for the next reservation, which serves all that wait by then.

const (
	// growth is how many times more values a statement asks for than it has drawn since its last trip. A million rows
	// take about twenty trips, and two rows waste at most seven values, if another node draws next.
	growth = 8
	// restLife is how long a block serves a statement that draws slowly, such as a loop that polls.
	restLife = 5 * time.Second
)

// Drawing is a stretch of one session's work whose calls may share their trips. The zero Drawing has not begun.
type Drawing struct {
	// Repeats says that the work is likely to run again and draw again, as a member of a group does.
	Repeats bool
	// Stall, if not nil, is called before each wait for a reservation, and its result afterwards.
	Stall func() (resume func())

	behind base.Timestamp // the highest of the session's values'
	// floor is the earliest time at which the session may draw, since it has values that the node's own order of
	// drawing does not cover: from another node, from a block, or for an exact commit.
	floor base.Timestamp

	unsettled base.Timestamp // see TakeUnsettled

	since time.Time // its first call
	drawn map[*ordered]tally
}

// tally counts the values that a Drawing has had from one sequence.
type tally struct {
	all, sinceTrip int64
	inBlocks       bool           // some were of a block, and a schedule's may be lower
	scheduled      base.Timestamp // the end of the tick of the latest that was of a schedule
}

// Until returns a time from which any node's values are above the session's, or zero if it has drawn none.
func (d *Drawing) Until() base.Timestamp {
	if d.behind == 0 {
		return d.floor
	}
	return max(d.floor, d.behind+1)
}

// ContinueFrom takes the Until of the same session on another node.
func (d *Drawing) ContinueFrom(until base.Timestamp) { d.floor = max(d.floor, until) }

// note counts a value that the session gets.
func (d *Drawing) note(o *ordered, v Value, afterTrip bool) {
	drawn := d.drawn[o]
	drawn.all++
	drawn.sinceTrip++
	if afterTrip {
		drawn.sinceTrip = 1
	}
	if v.Scheduled {
		drawn.scheduled = v.Behind + 1
	} else {
		drawn.inBlocks = drawn.inBlocks || !v.isUnderRight
		d.ContinueFrom(v.Behind + 1)
	}
	if v.Scheduled || afterTrip && !v.isUnderRight {
		d.unsettled = max(d.unsettled, v.Behind)
	}
	d.drawn[o] = drawn
	d.behind = max(d.behind, v.Behind)
}

// stall comes before a wait, and its result afterwards.
func (d *Drawing) stall() (resume func()) {
	if d.Stall == nil {
		return func() {}
	}
	return d.Stall()
}

// End makes the next call's value higher than all that were drawn before that call.
func (d *Drawing) End() {
	d.since = time.Time{}
	if len(d.drawn) == 0 { // as for most statements, and even to start on an empty map costs a random number
		return
	}
	for o, drawn := range d.drawn {
		o.usual.Store(min(drawn.all, growth))
	}
	clear(d.drawn)
}

// ordered hands out one sequence's values on one node, under CACHE 1.
type ordered struct {
	usual atomic.Int64 // how many the latest Drawing took, so that the two entries of a transfer share one trip

	mu        sync.Mutex
	waiters   []*waiter // that no reservation has taken on yet
	reserving bool      // a goroutine is serving them
	epoch     int       // rises whenever a setval may have moved the position
	repeaters int64     // values drawn for work that Repeats, since the last reservation

	def     catalog.SequenceDef
	rest    block          // of the latest block
	beganAt time.Time      // before that block's reservation began to commit
	behind  base.Timestamp // of its values
	leftover
	floor Position // the latest that Read may have shown, on any node; GiveBack stops there
	// passedAt is when Read has last shown a position that may lie beyond the rest of the block.
	passedAt time.Time

	end    Position // of the latest block; zero if a setval may have come since
	shared bool     // another node had reserved between that block and the one before

	isUnderRight bool // the latest block is a loan, or the node's own under its right

	lender base.Process // that has lent the latest block, or whose right the row has shown; or zero
	lentAt time.Time

	waits     waits
	right     right
	callers   callers
	hot       hotUse
	schedule  schedule
	following following
}

// Call is one nextval.
type Call struct {
	Pin     *catalog.Pin // the catalog of the transaction that asks
	Table   *catalog.Table
	Drawing *Drawing
	// The value is above those of all transactions that have committed up to Seen.
	Seen base.Timestamp
	// Gateway tells apart the nodes whose clients call, since a transaction may have been shipped to this one.
	Gateway int64
	// Returned says that the executor has found a schedule for the transaction: see kv.Exactness.
	Returned bool
	// Ticket is nil unless the transaction is one-shot, so that little is lost if it is refused.
	Ticket kv.Ticket
}

// Value is what a Call gets. Its transaction must be told, by kv.DrawOrder.DrewInTick if it is Scheduled, or else by Drew.
type Value struct {
	Number    int64
	Scheduled bool
	kv.Tick
	isUnderRight bool // so every later value is higher, on any node and under any schedule
}

// waiter is a call that waits for a reservation.
type waiter struct {
	table *catalog.Table
	want  int64 // values, of which the first is for this call

	behind      base.Timestamp // the least that its value may have
	mayTryAgain bool           // after errScheduleIsDue
	isForLoan   bool           // it takes no value, and only waits until the node has some

	done  chan struct{}
	value Value
	err   error
}

// invalidate forgets the latest block, and the one that is being reserved.
func (o *ordered) invalidate() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.epoch++
	o.end = Position{}
	o.shared = false
	o.rest = block{}
	o.leftover = leftover{}
	o.right.until = 0
	o.right.isKept = false
	o.lender = base.Process{}
	o.schedule.known = grants{users: o.schedule.known.users}
}

func (o *ordered) era() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.epoch
}

// Era returns a sequence's present one, as far as the node has heard.
func (q *Allocators) Era(table *catalog.Table) Era {
	o := &q.allocatorOf(table).ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	return Era{o.epoch, table.Written}
}

// ConfirmedEra is Era once the node has heard of every setval that has committed.
func (q *Allocators) ConfirmedEra(ctx context.Context, pin *catalog.Pin, table *catalog.Table) (Era, error) {
	err := confirmPosition(ctx, pin, table)
	return q.Era(table), err
}

// NextInOrder is Next for CACHE 1.
func (q *Allocators) NextInOrder(ctx context.Context, c Call) (Value, error) {
	d := c.Drawing
	if d.since.IsZero() {
		d.since = time.Now()
	}
	if d.drawn == nil {
		d.drawn = map[*ordered]tally{}
	}
	o := &q.allocatorOf(c.Table).ordered
	for tries := 1; ; tries++ {
		v, err := q.tryNextInOrder(ctx, o, c, tries < maxTries)
		if !errors.Is(err, errScheduleIsDue) {
			return v, err
		}
	}
}

// maxTries bounds a call's turns between the schedule and the blocks. A block beyond a schedule costs seconds at the commit.
const maxTries = 3

// errScheduleIsDue ends a call's wait for a block. More reservations would only keep the position's lock from the
// schedule's renewals.
var errScheduleIsDue = errors.New("the sequence has a schedule, or is about to")

func (q *Allocators) tryNextInOrder(ctx context.Context, o *ordered, c Call, mayTryAgain bool) (Value, error) {
	d := c.Drawing
	if v, err := q.nextOnSchedule(ctx, o, c); err != nil || v.Scheduled {
		return v, err
	}
	v, w, err := q.takeOrWait(ctx, o, c, mayTryAgain)
	if err != nil {
		return v, err
	}
	if w != nil {
		if v, err = o.await(ctx, w, d); err != nil {
			return v, err
		}
		// The reservation may have found a schedule, whose values need not wait until it ends. This also confirms the
		// catalog: a RESTART deletes the old position, so a block that was reserved after one repeats the first values.
		if sooner, err := q.nextOnSchedule(ctx, o, c); err != nil || sooner.Scheduled {
			return sooner, err
		}
	}
	d.note(o, v, w != nil)
	if d.Repeats {
		return v, q.catchUpWith(ctx, o, d, v)
	}
	return v, nil
}

// catchUpWith has a member wait for a block's time by itself, so that its group need not. Later members draw above it.
func (q *Allocators) catchUpWith(ctx context.Context, o *ordered, d *Drawing, v Value) error {
	if q.cfg.Processes == nil {
		return nil
	}
	now, err := q.lease.Now(ctx)
	if err == nil && v.Behind.Sub(now) > tickLength {
		err = d.pause(ctx, v.Behind.Sub(now), nil)
	}
	if err == nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.schedule.moveTo(tickOf(v.Behind + 1))
	}
	return err
}

// takeOrWait returns a value of the latest block, or else a waiter for the next.
func (q *Allocators) takeOrWait(ctx context.Context, o *ordered, c Call, mayTryAgain bool) (Value, *waiter, error) {
	d := c.Drawing
	now, err := q.lease.Now(ctx)
	if err != nil {
		return Value{}, nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hot.gateways.note(c.Gateway, time.Now())
	seen := max(c.Seen, d.drawn[o].scheduled)
	if d.Repeats {
		o.repeaters++
		seen = max(seen, o.schedule.behind+1) // as an earlier member may have drawn
	}
	if o.rest.count > 0 && o.def == *c.Table.Sequence {
		if behind, ok := o.right.use(max(now, seen, d.floor), 1); ok {
			q.noteCaller(o, q.self.Node)
			return o.takeBehind(behind), nil, nil
		}
		lateEnough := o.beganAt.After(d.since) && o.behind >= seen && time.Since(o.beganAt) < restLife
		if lateEnough && o.beganAt.After(o.passedAt) {
			o.schedule.demand.plain++ // so that a series of such statements comes to fit in the runs
			return o.takeBehind(max(o.behind, o.right.behind)), nil, nil
		}
	}
	w := &waiter{table: c.Table, want: max(growth*d.drawn[o].sinceTrip, o.usual.Load(), 1), done: make(chan struct{})}
	w.behind = max(seen, d.floor)
	w.mayTryAgain = mayTryAgain && q.suitsSchedule(o, c)
	o.waiters = append(o.waiters, w)
	q.startServing(o)
	return Value{}, w, nil
}

// startServing is for a caller that holds the mutex.
func (q *Allocators) startServing(o *ordered) {
	if !o.reserving {
		o.reserving = true
		go q.serve(o)
	}
}

func (o *ordered) await(ctx context.Context, w *waiter, d *Drawing) (Value, error) {
	defer d.stall()()
	select {
	case <-w.done:
		return w.value, w.err
	case <-ctx.Done():
		o.mu.Lock()
		defer o.mu.Unlock()
		o.waiters = slices.DeleteFunc(o.waiters, func(other *waiter) bool { return other == w })
		return Value{}, ctx.Err()
	}
}

func (o *ordered) takeBehind(behind base.Timestamp) Value {
	return Value{Number: o.take(), Tick: kv.Tick{Behind: behind}, isUnderRight: o.isUnderRight}
}

func (o *ordered) take() int64 {
	value := o.rest.next
	o.rest = block{value + o.def.Increment, o.rest.count - 1}
	o.handed = Position{value, true}
	return value
}

// serve makes reservations for as long as anyone waits. None of the callers does that, since each may be cancelled.
func (q *Allocators) serve(o *ordered) {
	for {
		o.mu.Lock()
		if len(o.waiters) == 0 && o.right.due {
			o.right.due = false
			o.mu.Unlock()
			q.tendRight(o)
			continue
		} else if len(o.waiters) == 0 {
			o.reserving = false
			o.mu.Unlock()
			return
		}
		r := &reservation{node: q, ordered: o, askedAt: time.Now(), table: o.waiters[0].table}
		mayHaveHolder := q.cfg.Peers != nil && !r.table.Sequence.Cycle
		// Adding would end a right, and could never take one. A schedule leaves no room for either.
		adds := o.shared && o.def == *r.table.Sequence && (!mayHaveHolder || time.Since(o.schedule.adoptedAt) < spanLength)
		o.mu.Unlock()
		err := errNeedsLock
		if adds {
			err = q.reserveByAdding(r)
		}
		if errors.Is(err, errNeedsLock) && mayHaveHolder {
			err = q.reserveOrBorrow(r)
		} else if errors.Is(err, errNeedsLock) {
			err = q.move(q.life(), r.table, r, r.advance)
		}
		r.finish(err)
	}
}

// reservation is one move of the position, for the waiters that have the same definition of the sequence.
type reservation struct {
	node    *Allocators
	ordered *ordered
	table   *catalog.Table
	askedAt time.Time

	served  []*waiter
	found   Position // before it
	owned   bool     // nobody had written the position since the node's latest block
	granted grants   // as it leaves them
	right   bool     // they are the node's own right
	epoch   int
	beganAt time.Time
	reserved

	// See loans.go.
	lender      base.Process // if it is a loan
	refusedBy   base.Process // the holder that has failed to make one
	hasSchedule bool
}

var errNobodyWaits = errors.New("the calls that waited for the sequence have been cancelled")

// gather takes on the waiters that have come so far. The caller holds the mutex.
func (r *reservation) gather() {
	r.ordered.waiters = slices.DeleteFunc(r.ordered.waiters, func(w *waiter) bool {
		same := *w.table.Sequence == *r.table.Sequence
		if same {
			r.served = append(r.served, w)
		}
		return same
	})
}

// advance chooses the block, under the lock of the position's row.
func (r *reservation) advance(stored version, granted *grants) (Position, error) {
	o := r.ordered
	at := stored.Position
	now, err := r.node.lease.Now(r.node.life())
	if err != nil {
		return at, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	r.gather()
	if len(r.served) == 0 {
		return at, errNobodyWaits
	} else if r.node.cfg.Peers != nil && !r.table.Sequence.Cycle {
		if err := r.redirect(granted, now); err != nil {
			return at, err
		}
	}
	r.epoch = o.epoch
	r.beganAt = time.Now()

	r.found = at
	r.owned = o.owns(stored)
	size := r.size()
	r.right = r.takeRight(stored, granted, now)
	r.granted = *granted
	if r.right {
		size = max(size, o.right.stock())
	}
	o.right.until = 0 // since the latest block may be given back
	if o.repeaters == 0 && o.def.Generation == r.table.Sequence.Generation {
		at = o.actual(stored)
		o.rest = block{}
	}
	o.leftover = leftover{}
	o.repeaters = 0
	r.block, err = blockAfter(r.table, at, int64(len(r.served)), size)
	return r.block.end(r.table.Sequence), err
}

// size returns how many values to reserve. Members of groups draw while they have their turns, and must not wait there.
// So while there are any, the rest of the latest block is not given back, and the next has room for them. The caller
// holds the mutex.
func (r *reservation) size() int64 {
	size := 2 * r.ordered.repeaters
	for _, w := range r.served {
		size += w.want
	}
	return max(min(size, maxBlock), int64(len(r.served)))
}

// finish gives the waiters their values, or the error.
func (r *reservation) finish(err error) {
	o := r.ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(err, errNobodyWaits) {
		return
	} else if err != nil {
		r.gather()
		for _, w := range r.served {
			w.err = err
			close(w.done)
		}
		return
	}
	o.shared = o.end.Called && o.def == *r.table.Sequence && r.found != o.end
	o.def = *r.table.Sequence
	o.end = r.block.end(&o.def)
	o.rest = r.block
	if !r.owned {
		o.floor = r.found
	}
	o.beganAt = r.beganAt
	o.behind = max(r.committedAt, r.granted.until-1)
	o.right.isKept = false
	if r.right {
		o.behind = max(r.committedAt, o.right.behind)
		r.node.holdRight(o, r.table, r.granted.until)
	}
	o.waits.note(r.askedAt, len(r.served))
	o.leftover = leftover{handed: Position{Last: r.block.next}, reserved: version{o.end, r.committedAt}, mayGiveBack: true}
	isLoan := r.lender != base.Process{}
	o.isUnderRight = isLoan || r.right
	if isLoan {
		o.leftover = leftover{}
		o.right.until = 0 // which has ended, since another node has one
		o.lender, o.lentAt = r.lender, time.Now()
	}
	enough := min(int64(len(r.served)), r.block.count) // fewer at the end of the sequence
	for _, w := range r.served[:enough] {
		if !w.isForLoan {
			w.value = o.takeBehind(o.behind)
		}
		close(w.done)
	}
	o.waiters = slices.Concat(r.served[enough:], o.waiters)
	if r.epoch != o.epoch {
		o.end = Position{}
		o.shared = false
		o.rest = block{}
		o.leftover = leftover{}
		o.right.until = 0
	} else {
		o.schedule.adopt(r.table, r.granted)
	}
	if o.wantsSchedule() && !r.right && !isLoan && !time.Now().Before(o.schedule.retryAt) {
		o.waiters = sendToSchedule(o.waiters)
	}
}

// sendToSchedule ends the waits of the calls that could follow a schedule, and returns the other waiters.
func sendToSchedule(waiters []*waiter) []*waiter {
	return slices.DeleteFunc(waiters, func(w *waiter) bool {
		if w.mayTryAgain {
			w.err = errScheduleIsDue
			close(w.done)
		}
		return w.mayTryAgain
	})
}

// GiveBack takes back the values that a discarded run has drawn under CACHE 1, as far as they are the node's latest.
// The next reservation hands them out again, unless another node has drawn since.
func (q *Allocators) GiveBack(table *catalog.Table, era Era, values []int64) {
	o := &q.allocatorOf(table).ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mayGiveBack || !o.handed.Called || o.def != *table.Sequence || era.epoch != o.epoch {
		return
	}
	latest := o.handed.Last
	for _, value := range slices.Backward(values) {
		if value != latest || o.floor == (Position{value, true}) {
			break
		}
		o.rest = block{}
		o.handed = Position{Last: value}
		latest -= o.def.Increment
	}
}
