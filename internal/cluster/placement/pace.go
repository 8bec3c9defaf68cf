package placement

import "time"

// While clients are being served, the cluster moves ranges and leases at a limited rate. Each move costs about as much
// CPU as three transfers however small its range is, some of it on every node, and each lease that changes hands stops
// its range for a few round trips. Every node works out the same rate from gossip, and those that have something to
// move share it. journal/pacing-moves.md has the measurements.
const (
	// PaceEvery is how often Pacer.Update is to be called.
	PaceEvery = 500 * time.Millisecond

	// The cluster moves at most this share of its ranges in a second. A transfer touches up to six ranges, so about
	// one in a hundred then meets a range that has stopped.
	fastestShare = 0.01
	// Leases alone may move at this share, so that a region's fifth of them is home in ten seconds.
	fastestLeaseShare = 0.02
	// fewestRanges keeps a cluster with few ranges from taking as long as one with many.
	fewestRanges = 10_000
	// fewestLeases is the same for leases alone. With 10,000, one transfer in thirty met a stop at 2,000 ranges.
	fewestLeases = 2000
	// slowestPart is the part of that at which moves go on however long the queues are.
	slowestPart = 1.0 / 8

	// A commit passes through about ten queues. Moves speed up while they add less than the first of these to each,
	// and slow down if they add more than the second.
	shortQueue, longQueue = 2500 * time.Microsecond, 4 * time.Millisecond
	// maxAmbient is the most queueing that is put down to busy machines. More is an overload, whatever its cause.
	maxAmbient        = 8 * time.Millisecond
	speedUp, slowDown = 1.2, 0.7

	// Reports and greetings each take about 200 kB/s of a link at these rates. Most of a greeting's bytes follow it a
	// second later, too late for the pace of catching up to notice.
	reportRate, greetingRate = 2000, 1500
)

// Pace is how much of what can wait one node may start in a second. Zero is no limit.
type Pace struct {
	Moves     float64 // of all of a range's replicas; a move of fewer counts for its part
	Transfers float64 // of leases that could also stay where they are
	Reports   float64 // of a range's size or health, to every node
	Greetings float64 // to one node that is back, of its replicas
}

// Activity is what a node knows of the work of the whole cluster.
type Activity struct {
	Nodes, Ranges int
	Serving       bool          // some node has clients that moves could slow down
	Queueing      time.Duration // how long work waits on the busiest nodes
	// Moving and Transferring count the other nodes that have ranges or leases waiting for their turn.
	Moving, Transferring int
}

// Pacer finds one node's pace. The zero Pacer is ready.
type Pacer struct {
	pace    Pace
	ambient time.Duration // the queueing of the last seconds in which no node had ranges to move
}

// Update returns the pace for the next while. moving and transferring say whether any of this node's ranges or leases
// are waiting for their turn.
func (p *Pacer) Update(a Activity, moving, transferring bool) Pace {
	if !moving && a.Moving == 0 {
		p.ambient += (min(a.Queueing, maxAmbient) - p.ambient) / 8
	}
	if !a.Serving {
		p.pace = Pace{}
		return p.pace
	}
	fastest := fastestShare * float64(max(a.Ranges, fewestRanges))
	// A new node is news to all at once, and none has yet heard that the others are moving too.
	equalShare := fastest / float64(a.Nodes)

	moves := p.pace.Moves
	switch {
	case !moving || moves == 0:
		moves = equalShare / 2
	case a.Queueing-p.ambient > longQueue:
		moves *= slowDown
	case a.Queueing-p.ambient < shortQueue:
		moves *= speedUp
	}
	share := fastest / float64(a.Moving+1)
	p.pace.Moves = min(max(moves, slowestPart*min(share, equalShare)), share)

	// Queues do not slow transfers down. They cost little CPU, and most of them take load off the nodes that stood in
	// for a lost region.
	leases := fastestLeaseShare * float64(max(a.Ranges, fewestLeases))
	transfers := leases / float64(a.Nodes)
	if transferring {
		transfers = min(max(p.pace.Transfers*speedUp, transfers), leases/float64(a.Transferring+1))
	}
	p.pace.Transfers = transfers
	p.pace.Reports = reportRate
	p.pace.Greetings = greetingRate
	return p.pace
}
