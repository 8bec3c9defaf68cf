package core

import (
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
)

// reach is a node's claim to be the executor, and the shortest claim wins. Each node works out its own and gossips it,
// so that all gateways compare the same figures, whatever their own links do.
//
//	its round trip to the farthest node, less rankStep   while it has the job, so that it keeps that
//	that round trip                                      as a rule
//	that round trip, plus rankStep                       on probation
type reach struct {
	published   atomic.Int64
	executingAt atomic.Int64 // when it last announced hot rows, or zero

	unsteadyAt time.Duration // when it was last on probation, or was not fit, or started; it belongs to update
}

const (
	// rankStep exceeds any round trip.
	rankStep = time.Minute
	// keepsJobFor is how long after its last hot row a node keeps the job. To move it then costs nobody anything.
	keepsJobFor = 2 * time.Second
	// A node that has been away may still have hot rows from before, and has yet to hear of its successor. So it lays no
	// claim to the job for settlingTime.
	settlingTime = 5 * time.Second
)

func (r *reach) get() time.Duration { return time.Duration(r.published.Load()) }

func (r *reach) noteExecuting(now time.Duration) { r.executingAt.Store(int64(now)) }

// farthestTrip returns the round trip in a reach.
func farthestTrip(reach time.Duration) time.Duration { return (reach + rankStep) % rankStep }

// update moves the round trip only in large steps, and counts a silent peer at its last one, so that the executor
// stays put when other nodes fail. A node that has lost most of its active peers, or keeps losing them or its messages to
// them, takes the fault for its own, and puts itself on probation.
func (r *reach) update(
	now time.Duration, self base.NodeID, nodes []placement.Node, peers map[base.NodeID]liveness.Peer, lossy []base.NodeID,
) {
	const step = 12 * time.Millisecond
	var farthest, rival time.Duration
	active, unsteady := 0, 0
	isFit := false
	for _, n := range nodes {
		peer := peers[n.ID]
		farthest = max(farthest, peer.RoundTrip)
		if n.ID == self {
			isFit = n.Fit
		} else if n.Live && n.Fit {
			rival = min(rival, peer.Gossip.Reach)
		}
		if !peer.Active {
			continue
		}
		active++
		if !peer.Live || peer.Shaky || slices.Contains(lossy, n.ID) {
			unsteady++
		}
	}
	next := farthestTrip(r.get())
	if (farthest - next).Abs() > step {
		next = farthest
	}
	onProbation := unsteady > active/2
	if onProbation || !isFit || r.unsteadyAt == 0 {
		r.unsteadyAt = now
	}
	if onProbation {
		next += rankStep
	} else if r.keepsJob(now, rival) {
		next -= rankStep
	}
	r.published.Store(int64(next))
}

// keepsJob takes the shortest reach of the other nodes that say they have the job, or zero. A node may run some hot rows
// only because a gateway cannot reach the executor. Of two that have come to claim the job at once, the nearer keeps it.
func (r *reach) keepsJob(now, rival time.Duration) bool {
	at := time.Duration(r.executingAt.Load())
	isExecuting := at != 0 && now-at < keepsJobFor && now-r.unsteadyAt >= settlingTime
	return isExecuting && (rival == 0 || r.get() <= rival)
}
