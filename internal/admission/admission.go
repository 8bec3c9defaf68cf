// Package admission keeps an overloaded node useful, by turning new transactions away.
//
// A node that takes all comers gets slower until its clients time out and send everything again, and from
// then on finishes only work that nobody is waiting for. So the number of transactions that may be under way
// shrinks while the node's queues stay long, and grows again when they are short:
//
//	queues short:                 the limit rises, and is soon out of sight
//	queues long, for a moment:    nothing; a collection or a failover is not overload
//	queues long, for a while:     the limit falls below what is under way, and newcomers get 53000
//
// Nothing is tuned to the machine: the queues say what it can take.
package admission

import (
	"sync/atomic"
	"time"
)

const (
	// Every is how often Observe is to be called.
	Every = 20 * time.Millisecond
	// A newcomer asks Tries times, Pause apart, before it is refused. Refusing at once only brings it back at
	// once, and each return costs a tenth of a whole transfer.
	Tries, Pause = 4, 100 * time.Millisecond
	// long is a wait in one queue that a healthy node does not have. A commit passes through about ten.
	long = 20 * time.Millisecond
	// tolerance is how much more time with long queues than with short makes an overload.
	tolerance = 400 * time.Millisecond
	// So few cannot be what overloads a node, and so many would take too much of its memory.
	fewest, most = 200, 50_000
)

// Gate counts the transactions under way. Observe is for one task; the rest is safe for concurrent use.
type Gate struct {
	underWay atomic.Int64
	spare    atomic.Int64 // how far the limit is below the most, so that the zero Gate is open
	strain   time.Duration
	at       time.Duration
}

// Admit reports whether a new transaction may start.
func (g *Gate) Admit() bool { return g.underWay.Load() < g.Limit() }

// Enter and Leave bracket each wait of a transaction for the ranges. One that is idle costs nothing.
func (g *Gate) Enter() { g.underWay.Add(1) }

// Leave ends what Enter began.
func (g *Gate) Leave() { g.underWay.Add(-1) }

// Limit returns how many may be under way.
func (g *Gate) Limit() int64 { return most - g.spare.Load() }

// Quiet reports whether so little is under way that Observe can wait.
func (g *Gate) Quiet() bool { return g.underWay.Load() < fewest/2 && g.Limit() == most }

// Observe takes how long work is now waiting in the node's queues.
func (g *Gate) Observe(now, wait time.Duration) {
	limit, elapsed := g.Limit(), min(now-g.at, 5*Every)
	if g.at = now; wait < long {
		g.strain = max(g.strain-elapsed/4, 0)
		limit += limit/100 + 1
	} else if g.strain = min(g.strain+elapsed, 2*tolerance); g.strain > tolerance {
		// The effect of a cut shows only a round trip later, so each is small.
		limit = min(limit, g.underWay.Load()) * (100 - min(int64(wait/long), 5)) / 100
	}
	g.spare.Store(most - min(max(limit, fewest), most))
}
