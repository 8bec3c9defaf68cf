package world

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// Process is one run of a node, or of a test's client. It is a host.Host and a host.Network.
type Process struct {
	w        *World
	id       base.Process
	node     *node
	receiver host.Receiver
	cpu      *processor    // nil if its work takes no time
	noticeAt time.Duration // with cpu: when to look for cancelled contexts next

	// The monotonic clock read clock at the true time clockSetAt, and gains drift parts per million.
	clock, clockSetAt time.Duration
	drift             time.Duration
	clockStopped      bool // see Freeze

	dead, paused bool
	tasks        []*task  // started and not yet ended
	watching     []*task  // waiting, with a context that can be cancelled
	frozen       []*task  // due to run when the pause ends
	inbox        []*event // arrived during the pause
}

var (
	_ host.Host    = (*Process)(nil)
	_ host.Network = (*Process)(nil)
)

// Start begins a run of a node that is not running. Its clock starts at a random reading, and has
// no drift. It gets no messages until it calls Listen.
func (w *World) Start(id base.NodeID, region Region) *Process {
	n := w.node(id)
	if n.process != nil {
		panic(fmt.Sprintf("world: node %d is started while it runs; crash it first", id))
	}
	p := &Process{
		w: w, id: base.Process{Node: id, Incarnation: w.rand.Uint32()}, node: n,
		clock: time.Second + w.upTo(time.Hour), clockSetAt: w.now,
	}
	n.process = p
	n.region = region
	w.processes = append(w.processes, p)
	w.record("start", p, 0)
	return p
}

// ID names the process. Its Run is random.
func (p *Process) ID() base.Process { return p.id }

// Region is where the process runs.
func (p *Process) Region() Region { return p.node.region }

// Listen sets what takes the messages to this node.
func (p *Process) Listen(r host.Receiver) { p.receiver = r }

// Now reads the process's monotonic clock, which keeps running during a pause, but not after Freeze.
func (p *Process) Now() time.Duration {
	if p.clockStopped {
		return p.clock
	}
	d := p.w.now - p.clockSetAt
	return p.clock + d + d/1e6*p.drift + d%1e6*p.drift/1e6
}

// SetDrift makes the clock gain that many parts per million from now on, or lose them if negative.
func (p *Process) SetDrift(ppm int) {
	p.clock = p.Now()
	p.clockSetAt = p.w.now
	p.drift = time.Duration(ppm)
}

// trueTime is how long this process's clock takes to advance by at least d. It is never zero, so
// that a loop of waits cannot stop time.
func (p *Process) trueTime(d time.Duration) time.Duration {
	if p.drift != 0 {
		rate := 1e6 + p.drift
		d = d/rate*1e6 + d%rate*1e6/rate + 2
	}
	return max(d, time.Microsecond)
}

// Random returns bits that the seed decides.
func (p *Process) Random() uint64 { return p.w.rand.Uint64() }

// WithTimeout is context.WithTimeout by the process's clock. The context's Err is Canceled either
// way; after the timeout its Cause is DeadlineExceeded.
func (p *Process) WithTimeout(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	p.Go(func() {
		if host.Sleep(ctx, p, d) == nil {
			cancel(context.DeadlineExceeded)
		}
	})
	return ctx, func() { cancel(nil) }
}

// Alive is false once the process has crashed. A made-up disk asks it, to ignore the writes of
// deferred calls.
func (p *Process) Alive() bool { return !p.dead }

// Paused reports whether the process is between Pause and Resume.
func (p *Process) Paused() bool { return p.paused }

// Pause stops the process's tasks where they next wait, and keeps its messages for it.
func (p *Process) Pause() { p.paused = !p.dead }

// Resume ends a pause, if there is one. Tasks and messages that fell due race each other.
func (p *Process) Resume() {
	p.paused = false
	p.restartClock()
	p.w.ready = append(p.w.ready, p.frozen...)
	for _, e := range p.inbox {
		e.link = nil // it has crossed already
		p.w.events.push(e, p.w.now)
	}
	p.frozen = nil
	p.inbox = nil
}

// Crash ends the process: nothing that it sends, starts or notifies from now on has any effect.
// What it sent earlier still arrives. It may be called from anywhere, the process's own tasks included.
//
// Go can free a coroutine only by unwinding it, so before the next step each waiting task panics out
// of its Wait, and its deferred calls run. A task must therefore not wait while a deferred Unlock
// of a mutex that it has released is pending.
func (p *Process) Crash() {
	if p.dead {
		return
	}
	w := p.w
	w.record("crash", p, 0)
	p.dead = true
	p.paused = false
	p.node.process = nil
	p.frozen = nil
	p.inbox = nil
	i := slices.Index(w.processes, p)
	w.processes = slices.Delete(w.processes, i, i+1)
	w.crashed = append(w.crashed, p)
	if !w.stepping {
		w.unwindCrashed()
	}
}

func (w *World) unwindCrashed() {
	for len(w.crashed) > 0 {
		p := w.crashed[0]
		w.crashed = w.crashed[1:]
		w.ready = slices.DeleteFunc(w.ready, func(t *task) bool { return t.process == p })
		for len(p.tasks) > 0 {
			t := p.tasks[len(p.tasks)-1]
			w.stopWaiting(t)
			w.resume(t)
		}
	}
}
