package sequence

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
)

// This file is CACHE 1, under which a value is above all that were drawn before its statement began, through any node.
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

	// Reserved is when the latest value's block was. All that have committed up to then have drawn lower values.
	Reserved base.Timestamp

	since time.Time // its first call
	drawn map[*ordered]tally
}

// tally counts the values that a Drawing has had from one sequence.
type tally struct{ all, sinceTrip int64 }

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

	def         catalog.SequenceDef
	rest        block     // of the latest block
	beganAt     time.Time // before that block's reservation began to commit
	committedAt base.Timestamp
	leftover
	floor Position // the latest that Read may have shown, on any node; GiveBack stops there

	end    Position // of the latest block; zero if a setval may have come since
	shared bool     // another node had reserved between that block and the one before
}

// waiter is a call that waits for a reservation.
type waiter struct {
	table *catalog.Table
	want  int64 // values, of which the first is for this call

	done  chan struct{}
	value int64
	err   error

	reserved base.Timestamp // see Drawing.Reserved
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
}

// NextInOrder is Next for CACHE 1. The value is above those of all transactions that have committed up to seen, too.
func (q *Allocators) NextInOrder(
	ctx context.Context, pin *catalog.Pin, table *catalog.Table, d *Drawing, seen base.Timestamp,
) (int64, error) {
	if err := confirmPosition(ctx, pin, table); err != nil {
		return 0, err
	}
	if d.since.IsZero() {
		d.since = time.Now()
	}
	if d.drawn == nil {
		d.drawn = map[*ordered]tally{}
	}
	o := &q.allocatorOf(table).ordered
	value, w := q.takeOrWait(o, table, d, seen)
	if w == nil {
		d.drawn[o] = tally{d.drawn[o].all + 1, d.drawn[o].sinceTrip + 1}
		return value, nil
	}
	d.drawn[o] = tally{d.drawn[o].all + 1, 1}
	if d.Stall != nil {
		defer d.Stall()()
	}
	select {
	case <-w.done:
	case <-ctx.Done():
		o.mu.Lock()
		defer o.mu.Unlock()
		o.waiters = slices.DeleteFunc(o.waiters, func(other *waiter) bool { return other == w })
		return 0, ctx.Err()
	}
	if w.err != nil {
		return 0, w.err
	}
	d.Reserved = w.reserved
	// A RESTART deletes the old position, so a block that was reserved after one repeats the first values.
	return w.value, pin.ConfirmNow(ctx)
}

// takeOrWait returns a value of the latest block, or else a waiter for the next.
func (q *Allocators) takeOrWait(o *ordered, table *catalog.Table, d *Drawing, seen base.Timestamp) (int64, *waiter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if d.Repeats {
		o.repeaters++
	}
	lateEnough := o.beganAt.After(d.since) && o.committedAt >= seen && time.Since(o.beganAt) < restLife
	if lateEnough && o.rest.count > 0 && o.def == *table.Sequence {
		d.Reserved = o.committedAt
		return o.take(), nil
	}
	w := &waiter{table: table, want: max(growth*d.drawn[o].sinceTrip, o.usual.Load(), 1), done: make(chan struct{})}
	o.waiters = append(o.waiters, w)
	if !o.reserving {
		o.reserving = true
		go q.serve(o)
	}
	return 0, w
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
		if len(o.waiters) == 0 {
			o.reserving = false
			o.mu.Unlock()
			return
		}
		r := &reservation{ordered: o, table: o.waiters[0].table}
		shared := o.shared && o.def == *r.table.Sequence
		o.mu.Unlock()
		err := errNeedsLock
		if shared {
			err = q.reserveByAdding(r)
		}
		if errors.Is(err, errNeedsLock) {
			err = q.move(q.life(), r.table, r, r.advance)
		}
		r.finish(err)
	}
}

// reservation is one move of the position, for the waiters that have the same definition of the sequence.
type reservation struct {
	ordered *ordered
	table   *catalog.Table

	served  []*waiter
	found   Position // before it
	owned   bool     // nobody had written the position since the node's latest block
	epoch   int
	beganAt time.Time
	reserved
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
func (r *reservation) advance(stored version) (_ Position, err error) {
	o := r.ordered
	at := stored.Position
	o.mu.Lock()
	defer o.mu.Unlock()
	r.gather()
	if len(r.served) == 0 {
		return at, errNobodyWaits
	}
	r.epoch = o.epoch
	r.beganAt = time.Now()

	r.found = at
	r.owned = o.owns(stored)
	size := r.size()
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
	o.committedAt = r.committedAt
	o.leftover = leftover{reserved: version{o.end, r.committedAt}, mayGiveBack: true}
	enough := min(int64(len(r.served)), r.block.count) // fewer at the end of the sequence
	for _, w := range r.served[:enough] {
		w.value = o.take()
		w.reserved = r.committedAt
		close(w.done)
	}
	o.waiters = slices.Concat(r.served[enough:], o.waiters)
	if r.epoch != o.epoch {
		o.end = Position{}
		o.shared = false
		o.rest = block{}
		o.leftover = leftover{}
	}
}

// GiveBack takes back the values that a discarded run has drawn under CACHE 1, as far as they are the node's latest.
// The next reservation hands them out again, unless another node has drawn since.
func (q *Allocators) GiveBack(table *catalog.Table, values []int64) {
	o := &q.allocatorOf(table).ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.mayGiveBack || !o.handed.Called || o.def != *table.Sequence {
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
