package clock

import (
	"slices"

	"regionfast/internal/base"
)

// moves names a new holder for each seat that is to move, and zero for the others.
type moves [Seats]base.NodeID

// A place is where a seat is, or could be.
type place struct {
	node   base.NodeID
	region string
	known  bool // gossip has told this node the region
}

// A holding is what one time server makes of a seat.
type holding struct {
	place
	former    lineage
	speaking  bool
	leaving   bool // the holder is removed, or has asked to lose its seats
	patient   bool // it is leaving, but would rather wait than give a node the majority
	failed    bool // silent for longer than a restart takes
	abandoned bool // silent for so long that a node with another seat's past will do
}

// A candidate is a node that could take a seat.
type candidate struct {
	place
	settled bool // it has been fit for a while
}

type layout [Seats]holding

// plan decides what to move next. It is a pure function, so time servers that see the same agree.
//
// A seat is silent for some seconds while it moves. So a speaking seat moves only when no other is
// on its way, and alone, unless its node holds a majority and is the weak point anyway.
func plan(l layout, candidates []candidate) (result moves) {
	speaking := 0
	repaired := false
	for i, h := range l {
		if h.speaking {
			speaking++
		} else if !h.failed {
			speaking = -Seats
		} else if to, _ := l.best(i, candidates); to != nil && to.settled {
			l[i].place = to.place
			result[i] = to.node
			repaired = true
		}
	}
	if repaired || speaking <= majority {
		return result
	}
	before := l
	source := base.NodeID(0)
	for range speaking - majority {
		i, to := l.nextMove(candidates, source, speaking == Seats)
		if to == nil {
			break
		}
		if !to.settled {
			return moves{} // nodes are arriving: a better plan may follow in a moment
		}
		source = l[i].node
		l[i] = holding{place: to.place}
		result[i] = to.node
		if nodes, _ := before.count(before[i].place); nodes < majority {
			break
		}
	}
	return result
}

// nextMove picks the speaking seat that most needs to move, from the source node if one is given.
func (l *layout) nextMove(candidates []candidate, source base.NodeID, balance bool) (slot int, to *candidate) {
	least := l.crowding()
	for i := Seats - 1; i >= 0; i-- {
		if !l[i].speaking || source != 0 && l[i].node != source {
			continue
		}
		c, crowding := l.best(i, candidates)
		if c != nil && l[i].leaving {
			if onNode, _ := l.count(c.place); l[i].patient && onNode+1 >= majority {
				continue
			}
			return i, c
		}
		if c != nil && balance && l[i].known && crowding < least {
			slot = i
			to = c
			least = crowding
		}
	}
	return slot, to
}

// best returns the best other node for seat i, if any will do, and the crowding that would result.
func (l *layout) best(i int, candidates []candidate) (best *candidate, crowding int) {
	h := l[i]
	present := l.crowding()
	bestScore := 0
	for j := range candidates {
		c := &candidates[j]
		after := *l
		after[i].place = c.place
		cost := after.crowding()
		if c.node == h.node {
			continue
		}
		if h.failed && !h.leaving {
			// The holder may return. A seat that doubles up meanwhile makes some other loss count twice.
			// So does a region's second, and three regions of five might then be unable to keep time.
			onNode, _ := after.count(c.place)
			if onNode > 1 || !h.abandoned && l.needsElsewhere(c.node, i) || cost > present {
				continue
			}
		}
		score := 4 * cost
		if c.region != h.region {
			score += 2
		}
		if !c.settled {
			score++
		}
		if best == nil || score < bestScore {
			best = c
			crowding = cost
			bestScore = score
		}
	}
	return best, crowding
}

// needsElsewhere reports whether a node may have the past of a silent seat other than i.
func (l *layout) needsElsewhere(node base.NodeID, i int) bool {
	for j, h := range l {
		if j != i && !h.speaking && slices.ContainsFunc(h.former[:], func(t tenure) bool { return t.node == node }) {
			return true
		}
	}
	return false
}

// count returns how many seats are on p's node, and how many in its region.
func (l *layout) count(p place) (onNode, inRegion int) {
	for i := range l {
		if l[i].node == p.node {
			onNode++
		}
		if l[i].node == p.node || p.known && l[i].known && l[i].region == p.region {
			inRegion++
		}
	}
	return onNode, inRegion
}

// crowding is least when no region has a majority of the seats; after that, when they are spread over nodes; and
// after that, over regions. Two regions cannot outlive each other, but their nodes can still outlive any two.
func (l *layout) crowding() (sum int) {
	const step = Seats*Seats + 1 // above any sum of counts
	regional := 0
	for i := range l {
		onNode, inRegion := l.count(l[i].place)
		sum += step*onNode + inRegion
		if inRegion >= majority {
			regional = step * step
		}
	}
	return regional + sum
}
