package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A node that needs a far witness, and has neighbours, mostly needs just a pair: one node of the nearest other region, and
// one of its own. Its rounds then cost hardly a packet, and no node answers more of them than any other:
//
//   - The far one is of its own bucket. The two replicate the same ranges, so the question leaves with the frame that
//     ends the asker's beat. The answer is the only message that travels alone, as everybody waits for it.
//   - The spare one is of that bucket too, in the next region, and answers in its own beat's frame.
//   - The time servers are asked only once a round is late.
//
// This changes only who is asked. The same rules say whether their answers are enough.

// keepToPair follows a search that some answers have ended. If a pair of them would have done, it drops the others.
func (s *Service) keepToPair(now time.Duration, own testimony, chosen []testimony) {
	r := &s.rounds
	p := &r.panel
	far := slices.IndexFunc(chosen, p.isFarWitness)
	near := slices.IndexFunc(chosen, func(t testimony) bool { return slices.Contains(p.neighbours, t.from) })
	r.paired = false
	if far < 0 || near < 0 || !p.needsAbroad() {
		return
	}
	pair := []testimony{chosen[far], chosen[near]}
	_, enough := p.choose(own, pair)
	if !enough || p.needsFourthNode(own, pair) || p.awaitsLoan(own, pair) {
		return
	}
	r.paired = true
	r.witnesses = append(r.witnesses[:0], chosen[far].from, chosen[near].from)
	// After a stall of either node, the answers come in any order. A farther one must not have all rounds until the next search.
	if _, nearest := s.nearestAbroad(now); nearest != 0 && !s.m.shareRegion(nearest, chosen[far].from) {
		r.witnesses = append(r.witnesses[:0], nearest, chosen[near].from, chosen[far].from)
		r.sought = 0
	}
}

// nearestAbroad returns the nearest seat of another region, and whom this node asks in that region, or zero.
func (s *Service) nearestAbroad(now time.Duration) (seat int, asked base.NodeID) {
	far := &s.rounds.panel.abroad
	var nearest *view
	for i, t := range s.m.holders {
		if v := &s.m.views[i]; far.has(t.node) && v.speaks(now) && (nearest == nil || v.quickest < nearest.quickest) {
			nearest, seat = v, i
		}
	}
	for _, node := range far.asked {
		if nearest != nil && s.m.shareRegion(node, s.m.holders[seat].node) {
			return seat, node
		}
	}
	return 0, 0
}
