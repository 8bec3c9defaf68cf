package session

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// lazyDeadline is context.WithDeadline for work that seldom waits. It sets no timer, and does not join its parent's
// children, until somebody asks for Done. Of a transfer's seven statements, only the commit does.
type lazyDeadline struct {
	parent   context.Context
	deadline time.Time
	polls    atomic.Int32

	mu      sync.Mutex
	timed   atomic.Pointer[timedContext] // nil until it is needed
	stopped atomic.Bool
}

type timedContext struct {
	context.Context
	cancel context.CancelFunc
}

// maxClockPolls is how often Err reads the clock. A long statement asks for every row, and a timer is then cheaper.
const maxClockPolls = 32

func (d *lazyDeadline) Deadline() (time.Time, bool) {
	if earlier, ok := d.parent.Deadline(); ok && earlier.Before(d.deadline) {
		return earlier, true
	}
	return d.deadline, true
}

func (d *lazyDeadline) Done() <-chan struct{} { return d.arm().Done() }

func (d *lazyDeadline) Err() error {
	if timed := d.timed.Load(); timed != nil {
		return timed.Err()
	}
	if d.polls.Add(1) <= maxClockPolls && !d.stopped.Load() && d.parent.Err() == nil && time.Until(d.deadline) > 0 {
		return nil
	}
	return d.arm().Err()
}

// Value also serves package context, which asks for the context that can be cancelled only after Done or Err.
func (d *lazyDeadline) Value(key any) any {
	if timed := d.timed.Load(); timed != nil {
		return timed.Value(key)
	}
	return d.parent.Value(key)
}

func (d *lazyDeadline) arm() *timedContext {
	if timed := d.timed.Load(); timed != nil {
		return timed
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timed.Load() == nil {
		var timed timedContext
		if d.stopped.Load() { // which came before any later end of the parent, or the deadline
			timed.Context, timed.cancel = context.WithCancel(context.WithoutCancel(d.parent))
			timed.cancel()
		} else {
			timed.Context, timed.cancel = context.WithDeadline(d.parent, d.deadline)
		}
		d.timed.Store(&timed)
	}
	return d.timed.Load()
}

// stop is its context.CancelFunc.
func (d *lazyDeadline) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopped.Store(true)
	if timed := d.timed.Load(); timed != nil {
		timed.cancel()
	}
}
