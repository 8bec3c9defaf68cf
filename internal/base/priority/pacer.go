package priority

import (
	"sync"
	"time"
)

// journal/backups.md has the measurements behind these. Rates are of weight a second, a unit being about what it costs to read a byte.
const (
	// queueingTarget is how long work may wait in one of a node's queues. A commit passes through about ten,
	// and has 30 ms to spare.
	queueingTarget = 2 * time.Millisecond
	// The work never stops altogether: while a backup runs, every node keeps old versions.
	slowestRate, firstRate = 2 << 20, 8 << 20
	roundLength            = 250 * time.Millisecond
	// forgetAfter is how long a rate that is not used stays good.
	forgetAfter = 10 * time.Second
)

// Pacer is the rate of bulk work that mostly costs other tasks and other nodes, such as a backup or an index build. The
// work speeds up while requests hardly queue, and slows down when they do. It is safe for concurrent use.
type Pacer struct {
	mu    sync.Mutex
	rate  float64
	paid  time.Time // when all that has been done is covered by the rate
	round round
}

// round is one try of a rate.
type round struct {
	began         time.Time
	pages, weight int
	queueing      time.Duration // the sum
}

// Pause returns how long to rest after a page of work, which is to take at least so long.
func (p *Pacer) Pause(now time.Time, weight int, queueing, atLeast time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.paid) > forgetAfter {
		p.rate = firstRate
		p.round = round{began: now}
	}
	r := &p.round
	r.pages, r.weight, r.queueing = r.pages+1, r.weight+weight, r.queueing+min(queueing, 4*queueingTarget) // one hiccup is no queue
	if length := now.Sub(r.began); length >= roundLength {
		if used := float64(r.weight) / length.Seconds(); r.queueing > time.Duration(r.pages)*queueingTarget {
			p.rate = max(0.7*min(p.rate, used), slowestRate)
		} else if used > p.rate/2 {
			p.rate *= 1.15
		}
		p.round = round{began: now}
	}
	if p.paid.Before(now) {
		p.paid = now
	}
	p.paid = p.paid.Add(max(time.Duration(float64(weight)/p.rate*float64(time.Second)), atLeast))
	return p.paid.Sub(now)
}

// CoreWait measures how long a goroutine that wakes has to wait for a core.
func CoreWait() time.Duration {
	const nap = time.Millisecond
	start := time.Now()
	time.Sleep(nap)
	return time.Since(start) - nap
}
