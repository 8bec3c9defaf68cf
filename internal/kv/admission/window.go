package admission

import (
	"math"
	"time"
)

const (
	// TargetDelay is the wait in one queue at which a full node is held.
	TargetDelay = 25 * time.Millisecond
	// QueuesOfACommit is about how many queues a prepare passes between reaching its leaseholder and being applied:
	// two links, two logs and two shards.
	QueuesOfACommit = 6
	// idleWindow is the least that a node without queues allows, and what a gateway assumes of a node that it has not
	// heard from. It lets a burst begin at once.
	idleWindow = 256
	// A small node allows its own clients only idlePerCore for each core, and at least half of idleWindow. The first burst
	// must end in time, since each of its clients that does not wait costs a login and a repeat.
	idlePerCore = 64
	// trip is about how long a call keeps a credit, and so how long a change of a window takes to show in the queues.
	trip = 150 * time.Millisecond
	// In one trip a window shrinks or grows by at most these factors.
	maxShrink, maxGrowth = 1.4, 2.0
	// headroom is how far a window may exceed the most that has been used lately. It bounds the burst that follows
	// a failover, when all the work that waited arrives at once.
	headroom = 2
	// peakMemory is how quickly that highest use is forgotten.
	peakMemory = 2 * time.Second
	// A window does not shrink below slack times the use that lately made no queue. The same rate then still gets
	// through while calls take that many times as long. Queues that come at an unchanged rate mostly have another
	// cause, such as a garbage collection, and holding transactions back would only add to their wait.
	slack = 2.5
	// slackEndsAt is how many times TargetDelay is too long to put up with, whatever its cause.
	slackEndsAt = 4
	// usualMemory is how quickly that use is learned, and how quickly it is forgotten while the queues last.
	usualMemory = 4 * time.Second
)

// window is a limit on calls under way, steered by a queueing delay, like TCP's congestion window in Swift (Kumar
// et al., SIGCOMM 2020).
//
// A window need not be exact. Any size from one to three times the product of capacity and round trip keeps a node
// fully busy, with waits that clients accept. A limit on the rate has to be right to within a few percent.
type window struct {
	size  float64
	peak  float64 // the most credits in use lately
	usual float64 // the average in use lately while queues were short
	full  bool    // nearly all of it was in use at the last update
}

// delays are a node's queueing delay over two lengths of time.
type delays struct {
	recent  time.Duration // which stops a window from growing
	lasting time.Duration // which shrinks it
}

// update takes the queueing delays, and the most credits that were in use during the elapsed time.
// The window is never below smallest, and without queues it grows to idle.
func (w *window) update(elapsed time.Duration, d delays, used, smallest, idle int) {
	w.peak = max(float64(used), w.peak*math.Exp(-elapsed.Seconds()/peakMemory.Seconds()))
	if w.size == 0 {
		w.size = float64(idle)
	}
	w.full = float64(used) >= 0.8*w.size
	trips := min(elapsed.Seconds()/trip.Seconds(), 1)
	load := max(d.recent, d.lasting).Seconds() / TargetDelay.Seconds()
	overload := min(d.recent, d.lasting).Seconds() / TargetDelay.Seconds()

	weight := min(elapsed.Seconds()/usualMemory.Seconds(), 1)
	if load < 0.5 {
		w.usual += weight * (float64(used) - w.usual)
	} else if overload > 1 {
		w.usual -= weight * w.usual
	}

	switch {
	case overload > 1:
		// Shrinking the part of the window that nobody uses would change nothing.
		shrunk := min(w.size, max(float64(used), w.size*math.Pow(0.25, trips)))
		shrunk /= math.Pow(min(1+0.15*(overload-1), maxShrink), trips)
		if overload < slackEndsAt {
			shrunk = max(shrunk, min(w.size, slack*w.usual))
		}
		w.size = shrunk
	case load < 1:
		// The square makes the steps small near the target, and large when the queues are empty.
		room := (1 - load) * (1 - load)
		w.size *= math.Pow(1+(maxGrowth-1)*room, trips)
		w.size = min(w.size, max(headroom*w.peak, slack*w.usual, float64(idle)))
	}
	w.size = max(w.size, float64(smallest))
}
