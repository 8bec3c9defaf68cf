package clock

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
)

// A commit must wait out the timestamp that a witness gives it. A witness's Latest is ahead of its own counter, since
// others may go by three seats of which it knows little. A witness that all other time servers use, the hub, can do
// better, as hardly anybody goes by three seats without it:
//
//   - Each time server names its witnesses in its replies.
//   - Whoever goes by three replies that all name one seat takes hubMargin off its Earliest.
//
// So all that is past is below the hub's counter, or else hubMargin below the hub's Latest.

const (
	// hubMargin is what a hub gains at most, and what commits lose just after it has died.
	hubMargin = 30 * time.Millisecond
	// pledgeLife is how long a hub relies on a reply, from when it asked, and how long a silent seat is pledged to. It
	// spans a poll and the next, and is so short that a dead hub is no longer named when its replies expire.
	pledgeLife = 600 * time.Millisecond
)

// naming is a time server's state for that.
type naming struct {
	wanted       seatSet
	since, until [Seats]time.Duration // between which all its replies name a seat
}

// chooseWitnesses picks the seats to name. Only a node that is alone in its region asks for attestations.
func (m *machine) chooseWitnesses(now time.Duration, members []Node) {
	m.naming.wanted = 0
	if m.views.speaking(now).size() < Seats || len(circleOf(m.self.Node, members).neighbours) > 0 {
		return
	}
	others := make([]int, 0, Seats)
	for i, t := range m.holders {
		if t.node != m.self.Node {
			others = append(others, i)
		}
	}
	slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(m.views[a].quickest, m.views[b].quickest) })
	for _, i := range others[:min(len(others), witnessesNeeded)] {
		m.naming.wanted.add(i)
	}
}

// nameWitnesses returns the seats that a reply names. It pledges those of them that every reply names which can count
// together with this one, or hubMargin earlier.
func (m *machine) nameWitnesses(now time.Duration) (named, pledged seatSet) {
	n := &m.naming
	hasOneSeat := m.heldBy(m.self.Node).size() == 1 // with three it would go by its counter alone
	for i := range Seats {
		if n.wanted.has(i) && hasOneSeat && now < m.views[i].reply.asked+pledgeLife {
			if now >= n.until[i] {
				n.since[i] = now
			}
			n.until[i] = now + pledgeLife + driftOver(pledgeLife)
			if now >= n.since[i]+outlastExpiry+2*hubMargin {
				pledged.add(i)
			}
		}
		if now < n.until[i] {
			named.add(i)
		}
	}
	return named, pledged
}

// earliestBy returns the Earliest that some seats give, whose third-highest lower bound is low.
func (vs *views) earliestBy(now time.Duration, of seatSet, low base.Timestamp) base.Timestamp {
	namedByAll := ^seatSet(0)
	for i := range vs {
		if of.has(i) && vs[i].bounds.advance(now).low >= low {
			namedByAll &= vs[i].reply.named // no seat names itself
		}
	}
	if namedByAll != 0 {
		return low.Add(-hubMargin)
	}
	return low
}

// abovePast returns a timestamp that is above all that is past, given that latest is. Only a hub's is lower than that.
func (m *machine) abovePast(now time.Duration, latest base.Timestamp) base.Timestamp {
	own := m.speaking()
	pledging := m.views.where(now, func(v *view) bool {
		return v.speaking && v.reply.pledged&own != 0 && now < v.reply.asked+pledgeLife
	})
	if own.size() != 1 || pledging.size() != Seats-1 || m.checks.pausedLately(now) {
		return latest
	}
	return min(latest, max(latest.Add(-hubMargin), m.counter.at(now).Add(resolution)))
}
