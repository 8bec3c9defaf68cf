// Package admission keeps an overloaded node useful, by spacing new transactions out and turning some away.
//
// A node that takes all comers gets slower until its clients time out and send everything again, and from
// then on finishes only work that nobody is waiting for. So the rate at which transactions start follows the
// node's queues:
//
//	queues short:                 the rate rises, and is soon no limit at all
//	queues long, for a moment:    nothing; a collection or a checkpoint is not overload
//	queues long, for a while:     the rate falls until they are short; newcomers wait a little, or get 53000
//
// It is a rate, and not a count of those under way, because after a failure most of those only wait for an election,
// and cost nothing. Nothing is tuned to the machine: the queues say what it can take.
package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Every is how often Observe is to be called.
	Every = 20 * time.Millisecond
	// A newcomer asks Tries times, Pause apart, which leaves it time to finish within the second that clients give a
	// node. Refusing at once only brings it back at once, and each return costs a tenth of a whole transfer.
	Tries, Pause = 4, 120 * time.Millisecond

	// target is the wait in one queue that a full node is held at. A commit passes through about ten.
	target = 20 * time.Millisecond
	// tolerance is how much more time with long queues than with short makes an overload.
	tolerance = 400 * time.Millisecond
	// trip is about how long a change of the rate takes to show in the queues. The gains follow from it, as in PIE
	// (RFC 8033): the rate moves against the queue's excess, and against its growth.
	trip = 150 * time.Millisecond
	// lowestRate, a second, cannot be what overloads a node.
	lowestRate = 200
	// usualOver is how long a rate that made no queue is believed. Queues that come while it holds have another
	// cause, most often elections, and end no sooner for turning transactions away.
	usualOver = 5 * time.Second
)

// Gate says when a transaction may start. The zero Gate is open. Observe is for one task; the rest is safe for
// concurrent use.
type Gate struct {
	started atomic.Int64 // since the last observation
	spacing atomic.Int64 // between starts, or zero while the gate is open

	mu   sync.Mutex
	next time.Duration // the earliest start

	at, strain time.Duration
	queue      float64 // seconds, smoothed
	starting   float64 // a second, smoothed
	usual      float64 // the same, while queues were short
	rate       float64
	calm       float64 // trips since the queue was last half the target
}

// Admit reports whether a transaction may start now. It gives out no later turns, which would delay the effect of
// a change of the rate by as long as the line.
func (g *Gate) Admit(now time.Duration) bool {
	if spacing := time.Duration(g.spacing.Load()); spacing != 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		if now < g.next {
			return false
		}
		// Room that was not used a moment ago still can be, or chance would turn many away.
		g.next = max(g.next, now-Every) + spacing
	}
	g.started.Add(1)
	return true
}

// Quiet reports whether so little starts that Observe can wait.
func (g *Gate) Quiet() bool { return g.starting < lowestRate && g.rate == 0 }

// Observe takes how long work is now waiting in the node's queues.
func (g *Gate) Observe(now, wait time.Duration) {
	elapsed, before := max(now-g.at, time.Millisecond), g.queue
	g.at = now
	weight := 1 - math.Exp(-elapsed.Seconds()/trip.Seconds())
	g.queue += weight * (min(wait, 2*trip).Seconds() - g.queue)
	g.starting += weight * (float64(g.started.Swap(0))/elapsed.Seconds() - g.starting)

	if g.queue > target.Seconds() {
		g.usual *= math.Exp(-elapsed.Seconds() / usualOver.Seconds())
	} else {
		g.usual += min(elapsed.Seconds()/usualOver.Seconds(), 1) * (g.starting - g.usual)
	}

	if elapsed = min(elapsed, trip); wait > target {
		g.strain = min(g.strain+elapsed, 2*tolerance)
	} else {
		g.strain = max(g.strain-elapsed/2, 0)
	}
	switch {
	case g.rate == 0 && g.strain <= tolerance:
		return
	case g.rate == 0:
		g.rate = g.starting
	case g.queue > target.Seconds():
		g.rate = min(g.rate, g.starting*5/4) // a cut of what is not used would do nothing
	}
	excess, trips := (g.queue-target.Seconds())/trip.Seconds(), elapsed.Seconds()/trip.Seconds()
	change := -0.1*excess*trips - 0.5*(g.queue-before)/trip.Seconds()
	// An empty queue does not say how much room there is, so the longer it stays empty, the bolder the steps.
	if g.calm += trips; g.queue > target.Seconds()/2 {
		g.calm = 0
	}
	if g.queue < target.Seconds()/8 {
		g.calm += 4 * trips
	}
	change += min(g.calm*0.02, 0.3) * trips
	if g.rate = max(g.rate*math.Exp(change), g.usual, lowestRate); g.rate > 4*g.starting && g.strain == 0 {
		g.rate = 0
		g.spacing.Store(0)
		return
	}
	g.spacing.Store(int64(float64(time.Second)/g.rate) + 1)
}
