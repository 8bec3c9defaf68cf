package fork

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
)

// The runs of a machine that was put back are all that tells its two histories apart, and a member that is away may be
// of the other. So they outlive its removal, until each of the oldest members has since been found to be of this one.

// maxRemoved bounds the removed members whose runs are kept, as they take their share from those of the others.
const maxRemoved = 8

// removals are numbered in the order in which this process notices them.
type removals struct {
	noticed map[base.NodeID]uint64 // the number of each
	heard   map[base.NodeID]uint64 // how many there were when each peer was last found sound
}

func (r removals) hear(peer base.NodeID) { r.heard[peer] = uint64(len(r.noticed)) }

// runners returns the nodes whose runs are kept, in order.
func (g *Guard) runners() []base.NodeID {
	r, nodes := g.removals, g.oldest(maxRunners)
	var removed []base.NodeID
	for _, m := range g.cfg.Members() {
		if m.Status != membership.Removed || len(g.past.Runs.of(m.ID)) == 0 {
			continue
		}
		if r.noticed[m.ID] == 0 {
			r.noticed[m.ID] = uint64(len(r.noticed)) + 1
		}
		isUnheard := func(peer base.NodeID) bool { return peer != g.cfg.Self && r.heard[peer] < r.noticed[m.ID] }
		if slices.ContainsFunc(nodes, isUnheard) {
			removed = append(removed, m.ID)
		}
	}
	slices.SortFunc(removed, func(a, b base.NodeID) int { return cmp.Compare(r.noticed[b], r.noticed[a]) })
	nodes = append(nodes, removed[:min(len(removed), maxRemoved)]...)
	slices.Sort(nodes)
	return nodes
}
