package admission

import (
	"context"
	"time"

	"regionfast/internal/base/host"
)

// A waiting transaction has one of its client's connections. If one account's backlog waited here, it would have all
// those of a shared pool, and other accounts' payments would wait in the pool. So a queue that does not move keeps only
// its oldest few, and the others are refused at once. They then wait at their clients, without a connection.
//
// Those clients are back sooner, and each refusal costs CPU. So quick refusals have a budget, and a gateway that is
// itself short makes none. A transaction then waits for MaxWait, and its refusal is held until AnswerWithin.

const (
	// quickPerCore is how many quick refusals a second a gateway makes for each of its cores. One takes some 65 µs with
	// its client's ROLLBACK, so they take at most a fifth of the CPU. journal/busy-ranges.md has the measurements.
	quickPerCore = 3000
	// quickBurst is for how long that budget can be saved up.
	quickBurst = 100 * time.Millisecond
)

// budget is a token bucket, kept as the time at which it will be full again.
type budget struct {
	each   time.Duration // that one token takes to come back
	fullAt time.Duration
}

func (b *budget) setCores(cores float64) {
	if cores == 0 { // which means that they are not known
		cores = 1
	}
	b.each = time.Duration(float64(time.Second) / (quickPerCore * cores))
}

func (b *budget) take(now time.Duration) bool {
	if b.fullAt-now >= quickBurst {
		return false
	}
	b.fullAt = max(b.fullAt, now) + b.each
	return true
}

// affordsQuickRefusal counts one, unless the gateway has no CPU for it. A full node is held at about TargetDelay, so it
// must be well below that. The caller holds the mutex.
func (g *Limiter) affordsQuickRefusal(now time.Duration) bool {
	return g.delay < TargetDelay/2 && len(g.own.waiting) == 0 && g.quick.take(now)
}

// trimQueue follows a ticket's joining a queue. If that is long and does not move, one of its youngest is refused.
func (g *Limiter) trimQueue(joined *Ticket, now time.Duration) {
	a := joined.waitsAt
	q := a.waiting[a.waiting.indexOf(joined.role)]
	if len(q) <= fewWaiters || now-q[0].firstTry < MaxWait || !g.isCrowded(joined.role, now) || !g.affordsQuickRefusal(now) {
		return
	}
	youngest := joined
	for _, t := range q[len(q)-fewWaiters:] { // a heap has its youngest near its end
		if t.firstTry > youngest.firstTry {
			youngest = t
		}
	}
	youngest.leaveQueue()
	youngest.dismissed = true
	if youngest != joined {
		youngest.signal.Notify()
	}
}

// leaveQueue ends a wait without credits. The caller holds the mutex.
func (t *Ticket) leaveQueue() {
	t.refusedBy = t.waitsAt.scope
	t.waitsAt.waiting.remove(t)
	t.waitsAt = nil
}

// PaceRefusal comes before the client is told that another node has refused its transaction, after so long a trip. It
// returns at once, unless the gateway cannot afford to have the client back so soon.
func (t *Ticket) PaceRefusal(ctx context.Context, took time.Duration) {
	g := t.limiter
	t.NoteDelay()
	g.mu.Lock()
	quick := g.affordsQuickRefusal(g.host.Now())
	g.mu.Unlock()
	if !quick {
		_ = host.Sleep(ctx, g.host, max(AnswerWithin-t.waited-took, 0)) // the refusal stands, however the wait ends
	}
}

// RefusedBy returns what was short when the ticket last got ErrRefused.
func (t *Ticket) RefusedBy() Scope { return t.refusedBy }
