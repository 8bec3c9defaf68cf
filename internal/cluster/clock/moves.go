package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// Any appointment is safe, as the new holder takes its seat with care. But each silences a seat for
// a while, and three at once would stop time. So every time server says in its replies what it wishes to
// move, and a move is made by whichever time server sees that three seats wish the same.

const (
	silentLimit  = 3 * time.Second  // a holder that has not answered for this long has failed
	uselessLimit = 8 * time.Second  // so has one that answers, but neither speaks nor stores
	abandonLimit = 30 * time.Second // see holding.abandoned

	contactGap = 1200 * time.Millisecond // two of the slowest polls
	newsTime   = 700 * time.Millisecond  // the slowest poll, and its round trip
	settleTime = time.Second
	wishLife   = 500 * time.Millisecond
)

// A contact is what a node knows of another from its messages.
type contact struct {
	fitSince, fitUntil time.Duration
	reply              *message      // the newest
	quickest           time.Duration // the shortest round trip to it in this run

	loan struct { // the last to it: see keepsWaiting
		run   uint32
		until base.Timestamp
	}
}

func (c contact) answers(now time.Duration) bool { return c.reply != nil && now < c.reply.asked+expiry }

func (c *contact) noteFit(now time.Duration, fit bool) {
	if now >= c.fitUntil {
		c.fitSince = now
	}
	c.fitUntil = 0
	if fit {
		c.fitUntil = now + contactGap
	}
}

// health is when a seat last answered, and last did its job. Time in which this node heard no
// majority, or the holder was not yet appointed, is not held against it.
type health struct {
	answered, worked time.Duration
	silent           time.Duration // when it was last seen not to speak
	member           time.Duration // when its holder was last seen not to be removed
	staying          time.Duration // when its holder was last seen not to be leaving
}

func freshHealth(now time.Duration) health { return health{now, now, now, now, now} }

// steady reports whether a speaking seat can be leant on while another moves.
func (h *health) steady(now time.Duration, removed bool) bool {
	// Every node must have had the time to hear it. And a removed holder is most often dead, with its
	// replacement about to join, so it must show that it still runs.
	return now-h.silent > newsTime && now-h.answered < contactGap && (!removed || h.answered-h.member > settleTime)
}

// reconsider renews this time server's wish.
func (m *machine) reconsider(now time.Duration, members []Node) {
	var l layout
	var removed seatSet
	for i, t := range m.holders {
		l[i].node = t.node
		l[i].former = m.former[i]
	}
	candidates := m.candidates[:0]
	remaining := 0
	for _, member := range members {
		if !member.Removed && !m.isLeaving(member.ID) {
			remaining++
		}
		p := place{member.ID, member.Region, true}
		for i := range l {
			if l[i].node == member.ID {
				l[i].place = p
				if member.Removed {
					removed.add(i)
				}
			}
		}
		if c := m.contacts[member.ID]; member.Live && !member.Removed && now < c.fitUntil {
			candidates = append(candidates, candidate{p, now-c.fitSince >= settleTime})
		}
	}
	m.candidates = candidates

	for i := range l {
		v := &m.views[i]
		h := &m.health[i]
		if !v.speaks(now) {
			h.silent = now
		}
		if !removed.has(i) {
			h.member = now
		}
		l[i].failed = now-h.answered > silentLimit || now-h.worked > uselessLimit
		l[i].abandoned = now-h.worked > abandonLimit
		l[i].speaking = !l[i].failed && h.steady(now, removed.has(i))
		l[i].leaving = v.reply.leaving || removed.has(i)
		if !l[i].leaving {
			h.staying = now
		}
		// Three nodes can share the seats so that time outlives any one, though some may be unfit for the moment.
		l[i].patient = remaining >= majority && !removed.has(i) && now-h.staying < abandonLimit
	}

	// A withdrawn wish may still be acted on, so the next one waits until that would be known.
	if wish := plan(l, candidates); wish != m.wish && m.wish != (moves{}) {
		m.wish = moves{}
		m.wishAfter = now + wishLife + wishLife/2
	} else if now >= m.wishAfter {
		m.wish = wish
	}
}

// isLeaving reports whether a node has asked to lose seats that it still holds.
func (m *machine) isLeaving(node base.NodeID) bool {
	for i, t := range m.holders {
		if t.node == node && m.views[i].reply.leaving {
			return true
		}
	}
	return false
}

// grantWish makes this time server's moves if three seats wish the same.
func (m *machine) grantWish(now time.Duration) {
	wish := m.wish
	if wish == (moves{}) {
		return
	}
	agreed := m.views.where(now, func(v *view) bool {
		return v.speaking && v.reply.wish == wish && v.reply.servers.holders == m.holders && now-v.reply.asked < wishLife
	})
	if agreed.size() < majority {
		return
	}
	for i, node := range wish {
		if node != 0 {
			m.note("time slot %d moves from node %d to node %d", i, m.holders[i].node, node)
			m.appoint(now, i, tenure{m.holders[i].generation + 1, node})
		}
	}
}

// appoint records a seat's new holder, and drops all that concerned the old one.
func (m *machine) appoint(now time.Duration, i int, t tenure) {
	m.holders[i], m.former[i] = t, m.former[i].with(m.holders[i])
	m.leaveSeat(i)
	m.health[i] = freshHealth(now)
	m.wish = moves{}
	m.cold.openAt = 0
	m.out.pollNow = true
}

// handingOver returns the former holders of the seats whose successors are not known to have inherited. Until a
// successor has stored that, the seat's past is on their disks alone, and a cold start has to ask them (see accounted).
func (m *machine) handingOver() (nodes []base.NodeID) {
	for i, successor := range m.holders {
		if m.views[i].reply.memory.inherited[i] == successor.generation {
			continue
		}
		for _, t := range m.former[i] {
			if t.node != 0 && !slices.Contains(nodes, t.node) {
				nodes = append(nodes, t.node)
			}
		}
	}
	return nodes
}

// retired reports whether time can do without this node.
func (m *machine) retired() bool {
	return m.heldBy(m.self.Node) == 0 && !slices.Contains(m.handingOver(), m.self.Node)
}

// hasSuccessor reports whether any other node could ever take this one's seats.
func hasSuccessor(self base.NodeID, members []Node) bool {
	for _, member := range members {
		if member.ID != self && !member.Removed {
			return true
		}
	}
	return false
}
