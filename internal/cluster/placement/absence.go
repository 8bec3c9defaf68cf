package placement

import (
	"time"

	"regionfast/internal/base"
)

// longestStep is the most that one call of Mark adds to a wait. A node that was paused has not watched meanwhile.
const longestStep = 2 * time.Second

// Absences decides which dead nodes are given up, so that their replicas are rebuilt. The zero value is ready for use.
//
// A region comes back one node at a time. If all that are still away were given up, the first node would be the target
// of every range. So a node is waited for only while its region is up, and anew whenever a neighbour ends a long
// absence:
//
//	n1   ---x                 o-------------------
//	n6   ---x                 [ wait   o----------
//	n11  ---x                 [ wait   [ wait   ]  given up
type Absences struct {
	nodes    map[base.NodeID]*absence
	markedAt time.Duration
}

type absence struct {
	metAt  time.Duration // when the node was first seen among the members
	waited time.Duration // since its last answer, while its region was up
	long   bool          // it has not answered for the whole delay
}

// Mark sets Unwanted in the nodes that are given up after a delay. It must be called several times a second.
func (a *Absences) Mark(
	nodes []Node, self base.NodeID, lastLive func(base.NodeID) time.Duration, now, delay time.Duration,
) {
	step := min(now-a.markedAt, longestStep)
	a.markedAt = now
	if a.nodes == nil {
		a.nodes = map[base.NodeID]*absence{}
	}
	oldestLive := map[string]time.Duration{} // by region, the first metAt
	returning := map[string]bool{}
	alone := true
	for _, n := range nodes {
		if a.nodes[n.ID] == nil {
			a.nodes[n.ID] = &absence{metAt: now}
		}
		if known := a.nodes[n.ID]; n.Live {
			if oldest, found := oldestLive[n.Region]; !found || known.metAt < oldest {
				oldestLive[n.Region] = known.metAt
			}
			returning[n.Region] = returning[n.Region] || known.long
			alone = alone && n.ID == self
		}
	}
	for i := range nodes {
		n := &nodes[i]
		known := a.nodes[n.ID]
		away := now - lastLive(n.ID)
		known.long = !n.Live && away > delay
		oldest, regionIsUp := oldestLive[n.Region]
		switch {
		case n.Live:
			known.waited = min(away, longestStep)
		case !regionIsUp || oldest > lastLive(n.ID):
			// The region has nowhere to rebuild them, or only nodes that have been added for the purpose.
			n.Unwanted = n.Unwanted || known.long
		case known.waited > delay:
			n.Unwanted = true
		case returning[n.Region]:
			known.waited = 0
		case !alone: // or else it is this node that is away
			known.waited += step
		}
	}
}
