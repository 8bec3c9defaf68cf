package admin

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A layout is the replicas, the voters and the laggards that some ranges have in common. Tens of thousands of ranges
// have a few hundred layouts, so a report counts the votes of each layout, and not of each range.
type layout struct {
	example kv.RangeStatus // with only those three fields
	ranges  int
	// These two are sentences on what is wrong, or empty.
	lacksMajority, weakReplica string
}

type layouts struct {
	distinct map[string]*layout
	ofRange  []*layout // in the order of the picture's ranges
}

func (p Picture) layouts() layouts {
	all := layouts{distinct: map[string]*layout{}, ofRange: make([]*layout, len(p.ranges))}
	var key []byte
	for i, r := range p.ranges {
		key = base.AppendNodes(base.AppendNodes(key[:0], r.Replicas), r.Behind)
		for _, voters := range r.Voters {
			key = base.AppendNodes(key, voters)
		}
		l := all.distinct[string(key)]
		if l == nil {
			l = p.judgeLayout(kv.RangeStatus{Replicas: r.Replicas, Behind: r.Behind, Voters: r.Voters})
			all.distinct[string(key)] = l
		}
		l.ranges++
		all.ofRange[i] = l
	}
	return all
}

func (p Picture) judgeLayout(r kv.RangeStatus) *layout {
	l := &layout{example: r, weakReplica: p.weakReplica(r)}
	if !p.hasMajority(r, replicates) {
		l.lacksMajority = "it has no majority, and waits for " + p.down(r)
	}
	return l
}

func (p Picture) weakReplica(r kv.RangeStatus) string {
	switch {
	case !p.all(r.Replicas, replicates):
		return "a replica is down"
	case !p.all(r.Replicas, stays):
		return "a replica is on a node that has been drained"
	case !p.all(r.Replicas, func(n kv.NodeStatus) bool { return !n.Unfit }):
		return "a replica's node has no time, or its disk is stalled"
	case !p.all(r.Replicas, votes):
		return "a replica's node has yet to show that its disk is current"
	}
	return ""
}
