package priority

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// freeTicks is how many ticks pass before the clock is first read. A short transaction has fewer.
	freeTicks = 256
	// allowance is how long work runs before it counts as bulk.
	allowance = 5 * time.Millisecond
	// slice is how long bulk work runs between rests. It is also the most that one look at the clock is charged for,
	// since a longer gap has most likely been spent waiting for something else.
	slice = time.Millisecond
	// Upkeep at MostUrgent pays for only one slice in urgentDiscount. That gives it half of a full node.
	urgentDiscount = 5
	// rowCost is about the CPU that a range takes to scan a narrow row.
	rowCost = 600 * time.Nanosecond
	// The clock is read about every lookEvery, and at least once in maxStride ticks.
	lookEvery, maxStride = slice / 4, 256
)

// Urgency is how far some upkeep has fallen behind, from zero to MostUrgent. Its share of the CPU rises in proportion, so
// that it settles at what the upkeep needs. A single threshold would starve it, and then take half of the node at once.
type Urgency float64

// MostUrgent is for upkeep that others are about to wait for.
const MostUrgent Urgency = 1

// UrgencyOf returns the urgency of a backlog, which is zero up to a usual size, and MostUrgent from a larger one on.
func UrgencyOf(backlog, usual, urgent int) Urgency {
	return min(max(Urgency(backlog-usual)/Urgency(urgent-usual), 0), MostUrgent)
}

// discount returns how many slices run for each that is paid for.
func (u Urgency) discount() float64 { return 1 + (urgentDiscount-1)*float64(u) }

// Work is one task's work of unknown length, such as a session's statements. It drops to the bulk class once it has
// run for long. A nil Work never does.
type Work struct {
	scheduler *Scheduler
	line      func() (_ Line, mayRest bool)
	urgency   func() Urgency // nil unless it is upkeep

	untilLook, stride int           // in ticks
	lookedAt          time.Duration // or zero
	unpaid            time.Duration
	free              time.Duration // how much may stay unpaid
	isBulk            bool
}

// NewWork returns a Work that has begun. It calls line before each rest, which the work forgoes if a higher class is
// waiting for it.
func (s *Scheduler) NewWork(line func() (_ Line, mayRest bool)) *Work {
	if s == nil {
		return nil
	}
	w := &Work{scheduler: s, line: line}
	w.Begin()
	return w
}

// NewUpkeep returns a Work that is bulk work from its start, and that rests less as it becomes urgent.
func (s *Scheduler) NewUpkeep(line Line, urgency func() Urgency) *Work {
	if s == nil {
		return nil
	}
	w := &Work{scheduler: s, line: func() (Line, bool) { return line, true }, urgency: urgency, isBulk: true}
	w.Begin()
	return w
}

// Begin starts the task's next piece of work. That has no allowance if the last was long, or a stream of long
// statements would have much of its CPU for free.
func (w *Work) Begin() {
	if w == nil {
		return
	}
	w.free = allowance
	if w.isBulk {
		w.free = slice
	}
	w.untilLook = freeTicks
	w.stride = freeTicks / 4
	w.lookedAt = 0
	w.unpaid = 0
	w.isBulk = false
}

// Tick is called all through the work, where it holds no mutex. It may rest, but not beyond the end of ctx.
func (w *Work) Tick(ctx context.Context) {
	if w == nil {
		return
	}
	w.untilLook--
	if w.untilLook <= 0 {
		w.look(ctx)
	}
}

func (w *Work) look(ctx context.Context) {
	now := w.scheduler.host.Now()
	if w.lookedAt != 0 {
		gap := now - w.lookedAt
		w.unpaid += min(gap, slice)
		if gap < lookEvery/2 {
			w.stride = min(2*w.stride, maxStride)
		} else if gap > 2*lookEvery {
			w.stride = max(int(time.Duration(w.stride)*lookEvery/gap), 1)
		}
	}
	w.lookedAt = now
	w.untilLook = w.stride
	w.payIfDue(ctx)
}

// AddScanned counts the rows that ranges have looked at for the work, on whichever nodes. It may rest as Tick does.
func (w *Work) AddScanned(ctx context.Context, rows int) {
	if w != nil && rows >= freeTicks {
		w.unpaid += w.scheduler.noteScan(time.Duration(rows) * rowCost)
		w.payIfDue(ctx)
	}
}

func (w *Work) payIfDue(ctx context.Context) {
	if w.unpaid < w.free {
		return
	}
	if w.urgency != nil {
		w.unpaid = time.Duration(float64(w.unpaid) / w.urgency().discount())
	}
	if line, mayRest := w.line(); mayRest {
		w.waitWhileHeld(ctx)
		w.scheduler.Pay(ctx, line, w.unpaid)
		w.lookedAt = w.scheduler.host.Now()
	}
	w.unpaid = 0
	w.free = slice
	w.isBulk = true
}

// upkeepIsHeld is for the whole process, as Go's collector is.
var upkeepIsHeld atomic.Bool

// HoldUpkeep stops or frees all upkeep that is below MostUrgent. The caller bounds the time between the two.
func HoldUpkeep(held bool) { upkeepIsHeld.Store(held) }

func (w *Work) waitWhileHeld(ctx context.Context) {
	const askEvery = 20 * time.Millisecond
	for w.urgency != nil && upkeepIsHeld.Load() && w.urgency() < MostUrgent && ctx.Err() == nil {
		w.scheduler.rest(ctx, askEvery)
	}
}

// Fork returns the Work of another task that does a part of this one's. That is bulk work from its start.
func (w *Work) Fork() *Work {
	if w == nil {
		return nil
	}
	line, mayRest := w.line()
	forked := &Work{scheduler: w.scheduler, line: func() (Line, bool) { return line, mayRest }, isBulk: true}
	forked.Begin()
	return forked
}

// Cores returns among how many tasks the work is worth dividing. That leaves a processor in eight to short transactions,
// if there are any. Go looks at the network only every 10 ms while none is idle.
func (w *Work) Cores() int {
	if w == nil {
		return runtime.GOMAXPROCS(0)
	}
	s := w.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.load.Serving {
		return max(int(s.cores*7/8), 1)
	}
	return int(math.Ceil(s.cores))
}
