package route

import (
	"context"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/rpc"
)

// Nearly always nothing happens between a call's requests and its last answer. So a call that has been sent is parked:
// it has no timer, and if it is an outcome, no task either. Its answers are counted as they come, and one watcher looks
// at all the parked calls of a node. A call is roused by its last answer, by one that is not OK, or by the watcher.
//
//	running --park--> parked --rouse--> waiting      in await, which does all the sending again
//	   ^                 |
//	   +------rouse------+                           of Deliver: it ends, or else gets a task for await
//
// Rousing changes nothing else. So await finds the sub-requests as they were sent, and what may have been acted on.

const (
	// watchEvery is the watcher's pause.
	watchEvery = 50 * time.Millisecond
	// A call that has a task is roused after parkFor, since it has time limits and a Check. That is longer than a round
	// between any regions, and shorter than those limits.
	parkFor = 250 * time.Millisecond
)

// state says who must hear of a call's answers.
type state uint8

const (
	running state = iota // nobody: its owner will look at them
	parked               // whoever rouses it; until then its owner changes nothing that the watcher reads
	waiting              // its Signal
)

// Sender hears how a call of Deliver has ended.
type Sender interface {
	// Delivered is called once, and is given the call back. If the error is nil, it must not wait.
	Delivered(*Call, error)
}

// Deliver is Do without the waiting, for a call that has no Signal. The caller must not touch the call meanwhile.
func (r *Router) Deliver(ctx context.Context, c *Call, sender Sender) {
	c.sender = sender
	if err := r.start(ctx, c); err != nil {
		r.cfg.Host.Go(func() { sender.Delivered(c, err) })
	} else if !r.park(c) {
		r.resume(c)
	}
}

// park reports whether a call that has been started is now parked. It is not if it needs attention already.
func (r *Router) park(c *Call) bool {
	if c.firstLook() == 0 { // some range has no leaseholder
		return false
	}
	t := c.table
	t.mu.Lock()
	quiet := c.inFlight > 0 && !c.trouble
	if quiet {
		c.state = parked
	}
	t.mu.Unlock()
	if quiet && !r.watching.Load() && r.watching.CompareAndSwap(false, true) {
		r.cfg.Host.Go(r.watch)
	}
	return quiet
}

// sleep is the wait of a parked call's task.
func (c *Call) sleep() {
	ctx := c.ctx
	if c.Kind == rpc.Prepare { // its context is the node's, and all would queue for the lock of that one channel
		ctx = context.Background()
	}
	warming := c.warming()
	c.Signal.Wait(ctx, host.Forever)
	c.warm(warming)
}

// takeAnswers returns those that have come since it was last called. The Signal will hear of any later ones.
func (c *Call) takeAnswers() []answer {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.state = waiting
	answered := c.answered
	c.answered = answered[len(answered):]
	return answered
}

// wakeUp is what is left to do for a roused call, once its table is unlocked. By then a task may have freed its call.
type wakeUp struct {
	signal   host.Signal
	delivery *Call
}

// rouse needs the table's lock.
func (c *Call) rouse() wakeUp {
	switch {
	case c.state == running:
		return wakeUp{}
	case c.state == parked && c.sender != nil:
		c.state = running
		return wakeUp{delivery: c}
	}
	c.state = waiting
	return wakeUp{signal: c.Signal}
}

func (r *Router) wake(w wakeUp) {
	if w.signal != nil {
		w.signal.Notify()
	} else if w.delivery != nil {
		r.resume(w.delivery)
	}
}

// resume ends a running call of Deliver if all its ranges have said OK, and otherwise gives it a task.
func (r *Router) resume(c *Call) {
	c.table.mu.Lock()
	complete := len(c.answered) == len(c.subRequests) && !c.trouble
	c.table.mu.Unlock()
	if complete {
		c.sender.Delivered(c, nil)
		return
	}
	probe.Hit("an outcome needs a task")
	c.Signal = r.cfg.Host.NewSignal()
	r.cfg.Host.Go(func() {
		err := r.await(c, Handlers{}, false)
		r.abandon(c)
		c.sender.Delivered(c, err)
	})
}

// watch runs for as long as any call may be parked.
func (r *Router) watch() {
	for pause := r.cfg.Host.NewSignal(); ; {
		pause.Wait(context.Background(), watchEvery)
		if r.lookAtParked() {
			continue
		}
		r.watching.Store(false)
		// A call that was parked just now has seen the flag still set, and has started no other watcher.
		if !r.lookAtParked() || !r.watching.CompareAndSwap(false, true) {
			return
		}
	}
}

// lookAtParked rouses the calls that need attention, and reports whether any is left to watch.
func (r *Router) lookAtParked() (left bool) {
	now := r.cfg.Host.Now()
	news := r.cfg.Directory.News()
	var roused []wakeUp
	for i := range r.tables {
		t := &r.tables[i]
		t.mu.Lock()
		t.shrink()
		for j := range t.slots {
			s := &t.slots[j]
			if s.lookAt != 0 && now >= s.lookAt {
				switch c := s.request.call; {
				case c.state == waiting:
					s.lookAt = 0
				case c.state == running:
				case r.needsAttention(s.request, now, news):
					roused = append(roused, c.rouse())
				default:
					s.lookAt = c.nextWatch(now)
				}
			}
			left = left || s.lookAt != 0
		}
		t.mu.Unlock()
	}
	for _, w := range roused {
		r.wake(w)
	}
	return left
}

// nextWatch returns from when the watcher is to look at a call again. It comes up to watchEvery later.
func (c *Call) nextWatch(now time.Duration) time.Duration { return now + c.lookEvery() - watchEvery/2 }

// needsAttention reports whether await would have anything to do for a sub-request in flight, of a parked call.
func (r *Router) needsAttention(l *subRequest, now time.Duration, news uint64) bool {
	c := l.call
	if now >= l.due || r.proxyFailed(l) || c.ctx.Err() != nil || c.sender == nil && now >= c.startedAt+parkFor {
		return true
	}
	return news != c.news && moved(l.entry, r.RangeOf(l.footprint.First()), true)
}
