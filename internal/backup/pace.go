package backup

import (
	"sync"
	"time"
)

// journal/backups.md has the measurements behind these. Rates are of weight (see pair.weight) a second.
const (
	// queueingTarget is how long work may wait in one of a node's queues. A commit passes through about ten,
	// and has 30 ms to spare.
	queueingTarget = 2 * time.Millisecond
	// A backup never stops altogether, since every node keeps old versions until it is done.
	slowestRate, firstRate = 2 << 20, 8 << 20
	roundLength            = 250 * time.Millisecond
	// forgetAfter is how long a rate that is not used stays good.
	forgetAfter = 10 * time.Second
)

// pacer keeps all of a node's reading for backups behind live traffic, as a lane of package catchup does: it
// speeds up while work hardly queues, slows down when it does, and obeys a cap. It is safe for concurrent use.
type pacer struct {
	mu    sync.Mutex
	rate  float64
	paid  time.Time // when all that has been read is covered by the rate
	round round
}

// round is one try of a rate.
type round struct {
	began         time.Time
	pages, weight int
	queueing      time.Duration // the sum
}

// pause returns how long to rest after a page. limit is in bytes a second, or zero.
func (p *pacer) pause(now time.Time, page pairs, queueing time.Duration, limit int64) time.Duration {
	const tripWeight = 8 << 10
	bytes, weight := 0, tripWeight
	for _, row := range page {
		bytes, weight = bytes+row.size(), weight+row.weight()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.paid) > forgetAfter {
		p.rate, p.round = firstRate, round{began: now}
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
	seconds := float64(weight) / p.rate
	if limit > 0 {
		seconds = max(seconds, float64(bytes)/float64(limit))
	}
	if p.paid.Before(now) {
		p.paid = now
	}
	p.paid = p.paid.Add(time.Duration(seconds * float64(time.Second)))
	return p.paid.Sub(now)
}

// coreWait measures how long a goroutine that wakes has to wait for a core.
func coreWait() time.Duration {
	const nap = time.Millisecond
	start := time.Now()
	time.Sleep(nap)
	return time.Since(start) - nap
}
