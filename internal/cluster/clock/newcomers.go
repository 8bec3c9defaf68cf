package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// In a cluster of up to four nodes, two machines hold three seats. If those have just woken, a new process takes their
// time, and has no former course to keep to. It has not stopped, and yet it is as wrong as they are, until the replies from
// before the stop have expired. Two kinds of process may have gone by those:
//
//   - Its predecessor. The seats do not answer the new process until they have waited that one's loan out.
//   - The fourth node. While a round relies on a process that is so new, it needs that node's answer too.

// holdingNodes returns how many nodes hold the seats.
func (m *machine) holdingNodes() (nodes int) {
	for i, t := range m.holders {
		if m.heldBy(t.node)&(1<<i-1) == 0 {
			nodes++
		}
	}
	return nodes
}

// keepsWaiting reports whether a poll is to go unanswered, for the sake of its sender's predecessor.
func (m *machine) keepsWaiting(now time.Duration, poller base.Process, poll *message) bool {
	last := m.contacts[poller.Node].loan
	isOpen := last.run != poller.Incarnation && m.speaking() != 0 && m.counter.at(now) < last.until
	return isOpen && poll.machine != m.host && m.holdingNodes() < Seats
}

// newUntil returns until when this process may be behind a fourth node, or zero if there is no such danger.
func (m *machine) newUntil() base.Timestamp {
	if m.holdingNodes() != Seats-1 || m.setbacks.firstLatest == 0 {
		return 0
	}
	return m.setbacks.firstLatest.Add(outlastExpiry)
}

// needsFourthNode reports whether some witnesses are not enough after all, since one of them or this node is new.
func (p *panel) needsFourthNode(own testimony, chosen []testimony) bool {
	isNew := func(t testimony) bool { return t.steadySince >= t.latest }
	return len(p.ofFour) > 0 && len(p.met) >= witnessesNeeded && (isNew(own) || slices.ContainsFunc(chosen, isNew))
}

// hasAllOfFour reports whether every other holder has answered, or has said farewell.
func (p *panel) hasAllOfFour(answers []testimony) bool {
	return !slices.ContainsFunc(p.ofFour, func(holder base.NodeID) bool {
		return holder != p.gone.Node && !slices.ContainsFunc(answers, func(t testimony) bool { return t.from == holder })
	})
}
