package clock

import (
	"slices"

	"regionfast/internal/base"
)

// All the machines of a region may stop together, as when they are guests of one host. Its nodes are then no witnesses
// for each other. Under Config.WitnessAbroad a round therefore also needs an answer from another region, and nothing
// stands in for that: a region that hears no other cannot tell a cut from a stop.

// abroad is the members of the other regions. It is empty if no witness need be there.
type abroad struct {
	members []base.NodeID // in order
	asked   []base.NodeID // a live one of each region, which spreads the rounds over more nodes than the time servers
}

func abroadOf(self base.NodeID, members []Node) (a abroad) {
	own := slices.IndexFunc(members, func(m Node) bool { return m.ID == self })
	if own < 0 {
		return a
	}
	live := map[string][]base.NodeID{}
	var regions []string
	for _, m := range members {
		if m.Removed || m.Region == members[own].Region {
			continue
		}
		a.members = append(a.members, m.ID)
		if m.Live {
			regions = appendNew(regions, m.Region)
			live[m.Region] = append(live[m.Region], m.ID)
		}
	}
	rank := len(slices.DeleteFunc(slices.Clone(members[:own]), func(m Node) bool { return a.has(m.ID) }))
	for _, region := range regions {
		a.asked = append(a.asked, live[region][rank%len(live[region])])
	}
	return a
}

func (a *abroad) has(node base.NodeID) bool {
	_, found := slices.BinarySearch(a.members, node)
	return found
}

// admits reports whether a pair of witnesses is enough for the regions' sake.
func (a *abroad) admits(pair [witnessesNeeded]Attester) bool {
	return len(a.members) == 0 || a.has(pair[0].Process.Node) || a.has(pair[1].Process.Node)
}
