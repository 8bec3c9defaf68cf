package world

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"time"

	"regionfast/internal/base/host"
)

const forever = host.Forever

// A task is a coroutine that runs one function after another, as a new one costs a stack.
type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool

	process *Process
	body    func() // nil once it has returned
	index   int    // in process.tasks
	label   any

	computed  time.Duration // since it last queued for a core
	keepsCore bool          // it has yielded only to let time pass

	waiting    bool
	timer      event
	done       <-chan struct{} // of the context that it waits with
	watchIndex int             // in process.watching, if done is set
}

// crashing is the panic that unwinds a task of a crashed process.
type crashing struct{}

// Go starts a task, which runs no sooner than the caller's next wait.
func (p *Process) Go(body func()) {
	if p.dead {
		return
	}
	t := p.w.newTask()
	t.process = p
	t.body = body
	t.index = len(p.tasks)
	t.label = nil
	p.tasks = append(p.tasks, t)
	p.w.schedule(t)
}

// SetLabel attaches a value to the running task, so that Intercept can tell on whose behalf it sends.
func (w *World) SetLabel(label any) { w.running.label = label }

// Label returns the running task's label, or nil if it has none or no task runs.
func (w *World) Label() any {
	if w.running == nil {
		return nil
	}
	return w.running.label
}

func (w *World) newTask() *task {
	if n := len(w.idleTasks); n > 0 {
		t := w.idleTasks[n-1]
		w.idleTasks = w.idleTasks[:n-1]
		return t
	}
	t := &task{}
	t.timer.task = t
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		for more := true; more; more = yield(struct{}{}) {
			w.runBody(t)
			w.idleTasks = append(w.idleTasks, t)
		}
	})
	w.tasks = append(w.tasks, t)
	return t
}

func (w *World) runBody(t *task) {
	p := t.process
	defer func() {
		last := p.tasks[len(p.tasks)-1]
		p.tasks[t.index] = last
		last.index = t.index
		p.tasks = p.tasks[:len(p.tasks)-1]
		t.process = nil
		t.body = nil
		// A dead process cannot fail: its deferred calls meet states that no live one would.
		if cause := recover(); cause != nil && !p.dead {
			panic(fmt.Sprintf("seed %d, node %d, at %v: %v\n\n%s", w.seed, p.id.Node, w.now, cause, debug.Stack()))
		}
	}()
	if !p.dead {
		t.body()
	}
}

// schedule has t run now, or after the lag, or once it has a core.
func (w *World) schedule(t *task) {
	if p := t.process; p.cpu != nil {
		t.computed = 0
		p.claimCore(&t.timer, p.cpu.PerWake)
	} else if lag := w.upTo(w.Conditions.Lag); lag > 0 {
		w.events.push(&t.timer, w.now+lag)
	} else {
		w.ready = append(w.ready, t)
	}
}

// makeReady answers t's timer, which is its timeout, or the end of its lag or of its time on a core.
func (w *World) makeReady(t *task) {
	if t.waiting {
		w.wake(t)
	} else {
		w.ready = append(w.ready, t)
	}
}

func (w *World) wake(t *task) {
	w.stopWaiting(t)
	w.schedule(t)
}

func (w *World) stopWaiting(t *task) {
	w.events.remove(&t.timer)
	t.waiting = false
	if t.done != nil {
		p := t.process
		last := p.watching[len(p.watching)-1]
		p.watching[t.watchIndex] = last
		last.watchIndex = t.watchIndex
		p.watching = p.watching[:len(p.watching)-1]
		t.done = nil
	}
}

// run gives a ready task its turn.
func (w *World) run(t *task) {
	p := t.process
	if p.paused {
		p.frozen = append(p.frozen, t)
		return
	}
	w.record("task", p, uint64(t.index))
	t.keepsCore = false
	w.resume(t)
	if p.cpu != nil && !t.keepsCore {
		p.releaseCore()
	}
	p.noticeCancelled()
}

func (w *World) resume(t *task) {
	outer := w.running
	w.running = t
	t.next()
	w.running = outer
}

// noticeCancelled wakes the tasks whose contexts are done. Package context tells of that only on
// other goroutines, whose timing no seed decides, so the world looks after each step of a process.
func (p *Process) noticeCancelled() {
	if p.cpu != nil { // an overloaded process has thousands of tasks waiting, too many to look at after each step
		if p.w.now < p.noticeAt {
			return
		}
		p.noticeAt = p.w.now + sweepPeriod
	}
	for i := len(p.watching) - 1; i >= 0; i-- {
		select {
		case <-p.watching[i].done:
			p.w.wake(p.watching[i])
		default:
		}
	}
}

// sweep notices contexts that were cancelled from outside their process.
func (w *World) sweep() {
	w.sweepAt = w.now + sweepPeriod
	for _, p := range w.processes {
		p.noticeCancelled()
	}
}

// NewSignal returns a signal that has not been notified.
func (p *Process) NewSignal() host.Signal { return &signal{w: p.w} }

type signal struct {
	w        *World
	notified bool
	waiter   *task
}

func (s *signal) Notify() {
	if t := s.w.running; t != nil && t.process.dead {
		return
	}
	s.notified = true
	if s.waiter != nil && s.waiter.waiting {
		s.w.wake(s.waiter)
	}
}

// Wait always lets others run, even when it need not wait, as a real scheduler may.
func (s *signal) Wait(ctx context.Context, timeout time.Duration) {
	w, t := s.w, s.w.running
	if t == nil {
		panic("world: only a task may wait, not a Receiver or the test itself")
	}
	p := t.process
	if p.dead {
		panic(crashing{})
	}
	if s.waiter != nil {
		panic("world: two tasks wait on one signal")
	}
	if _, real := ctx.Deadline(); real {
		panic("world: a context has a deadline in real time; use Process.WithTimeout")
	}
	if s.notified {
		w.schedule(t)
	} else {
		t.waiting = true
		if timeout < forever {
			w.events.push(&t.timer, w.now+p.trueTime(timeout))
		}
		t.done = ctx.Done()
		if t.done != nil {
			t.watchIndex = len(p.watching)
			p.watching = append(p.watching, t)
		}
	}
	s.waiter = t
	t.yield(struct{}{})
	s.waiter = nil
	if p.dead {
		panic(crashing{})
	}
	s.notified = false
}
