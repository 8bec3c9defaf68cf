package clock

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A time server needs three running seats to start, so with fewer than three a holder starts cold:
//
//  1. It proposes a new clock epoch. A node that learns of one stops its time servers and forgets its bounds.
//  2. It waits until a cold quorum has stored that clock epoch, and the same holders and boots of theirs as
//     itself. No older clock epoch can have three time servers again, and the quorum's server tables hold the highest
//     ceiling ever used.
//  3. It waits out the expiry, so that no node still has the older clock epoch's time.
//  4. It starts its counter above the ceiling, and invites the holders that it hears to copy it.
//     Each is its seat's first time server in this clock epoch, so it has no predecessor to wait for.
//
// Proposing stops time, so a holder does it only when it can see that the rest will succeed.
type coldStart struct {
	proposeAt time.Duration // when to propose, if the need lasts; zero without a need
	notBefore time.Duration // leaves another node's proposal the time to succeed
	giveUpAt  time.Duration // nonzero while this process's proposal is under way
	openAt    time.Duration // the end of step 3
	forced    bool          // an operator has said that whoever is not heard is gone
	invited   [Seats]invitation
}

// An invitation names a process, as a later run of the same node may have a predecessor in this clock epoch.
type invitation struct {
	tenure tenure
	run    uint32
	boot   boot // which the cold quorum has stored
}

const (
	firstTimestamp = base.Timestamp(time.Hour) // leaves room to subtract durations from a timestamp

	coldListen       = 400 * time.Millisecond // for the answers of a few polls across the world
	coldStagger      = 700 * time.Millisecond // between holders, so that the first one's proposal arrives
	coldStartTimeout = outlastExpiry + 1500*time.Millisecond
	copyTime         = 300 * time.Millisecond // an invited time server takes several samples, to see through jitter

	// forcedJump allows for ceilings that only the lost nodes knew.
	forcedJump = time.Hour
)

// found starts the time of a new cluster.
func (m *machine) found(now time.Duration) {
	m.epoch = clockEpoch{1, m.self}
	for i := range m.holders {
		m.holders[i] = tenure{1, m.self.Node}
	}
	m.open(now, firstTimestamp)
}

// anyServerTable lets every reply count for a cold quorum.
func anyServerTable(*message) bool { return true }

// accounted reports whether all that seat i has ever stored is with nodes that answer, and whose server tables count.
//
// That is its holder alone, once it has inherited. A seat that is on the move needs every node that it has been
// given to, back to the last that inherited: each may have spoken, so each must be sure of its own disk.
//
// Three such seats can have had no time server but those. The first that was unknown would have needed three other
// seats to store its tenure, and so one of these.
func (m *machine) accounted(now time.Duration, i int, counts func(*message) bool) bool {
	for _, t := range m.tenures(i) {
		reply := m.contacts[t.node].reply
		if t.node == m.self.Node {
			own := m.answer(now, m.self, m.self.Incarnation, now)
			reply = &own
		} else if !m.contacts[t.node].answers(now) {
			return false
		}
		switch stored := m.memoryOf(t.node, reply); {
		case !counts(reply):
			return false
		case stored.inherited[i] == t.generation:
			return true
		case !stored.sure() || t.generation < stored.sureFrom[i]:
			return false
		}
	}
	return false
}

// formerServers returns the nodes without a seat that this one, if it may start cold, needs to hear from.
func (m *machine) formerServers(now time.Duration) (nodes []base.NodeID) {
	for i := range m.views {
		if v := &m.views[i]; m.heldBy(m.self.Node) != 0 && v.heard(now) && v.reply.memory.inherited[i] != m.holders[i].generation {
			for _, t := range m.former[i] {
				if m.heldBy(t.node) == 0 && !slices.Contains(nodes, t.node) {
					nodes = append(nodes, t.node)
				}
			}
		}
	}
	return nodes
}

// coldQuorum reports whether the nodes whose server tables count know, between them, all that any three seats ever
// stored.
func (m *machine) coldQuorum(now time.Duration, counts func(*message) bool, members []Node) bool {
	if !m.cold.forced && m.mayHaveBeenLeftBehind(now, members) {
		return false
	}
	var accounted seatSet
	for i := range Seats {
		if m.accounted(now, i, counts) {
			accounted.add(i)
		}
	}
	if accounted.size() >= majority {
		return true
	}
	slots := m.views.where(now, func(v *view) bool { return counts(&v.reply) })
	// Any disk may be an older copy, but at most two are, so one of any three has kept its word.
	// The disk of a holder that has been removed is one of those two, so it is not waited for.
	lost := m.heldByRemoved(members) &^ slots
	if slots.size() < majority || (slots|lost).size() < Seats {
		return false
	}
	// That fails if two disks can claim three seats, as a copy from the cluster's first seconds does. And a removed
	// holder may have given its seat away, to a node that the copies do not name.
	return m.cold.forced || !m.crowded() && lost == 0 || len(m.unheard(now, members)) == 0
}

// mayHaveBeenLeftBehind reports whether the cluster may have grown and gone on, with nobody that this node has heard
// to say so. A node that holds a majority of the seats would otherwise be its own cold quorum.
func (m *machine) mayHaveBeenLeftBehind(now time.Duration, members []Node) bool {
	if m.views.where(now, func(v *view) bool { return v.reply.waiting }) != 0 {
		return true
	}
	return !m.confirmed && m.heldBy(m.self.Node).size() >= majority && len(m.unheard(now, members)) > 0
}

// noteUnreached keeps the silent addresses that a cold start has to wait for, as the cluster may have grown there.
//
// One or two members may all be old disks, so they wait for every address. Of more, one at least is sound, and is the
// only witness that they need. While some do not answer, as many addresses are taken to be theirs.
func (m *machine) noteUnreached(now time.Duration, members []Node, addresses []string) {
	m.unreached = addresses
	if len(addresses) == 0 {
		return
	}
	present := slices.DeleteFunc(slices.Clone(members), func(member Node) bool { return member.Removed })
	if unheard := len(m.unheard(now, members)); len(present) >= majority && (unheard == 0 || unheard >= len(addresses)) {
		m.unreached = nil
	}
}

// waiting reports whether this node holds up a cold start, until it has asked the addresses that it was given.
func (m *machine) waiting() bool { return !m.confirmed && len(m.unreached) > 0 }

// heldByRemoved returns the seats whose holders will never be back.
func (m *machine) heldByRemoved(members []Node) (seats seatSet) {
	for _, member := range members {
		if member.Removed {
			seats |= m.heldBy(member.ID)
		}
	}
	return seats
}

// crowded reports whether some node holds several seats.
func (m *machine) crowded() bool {
	for _, t := range m.holders {
		if m.heldBy(t.node).size() > 1 {
			return true
		}
	}
	return false
}

// unheard returns the members that have not answered lately.
func (m *machine) unheard(now time.Duration, members []Node) (nodes []base.NodeID) {
	for _, member := range members {
		if !member.Removed && member.ID != m.self.Node && !m.contacts[member.ID].answers(now) {
			nodes = append(nodes, member.ID)
		}
	}
	return nodes
}

// startCold makes what progress it can, on a node that hears fewer than three time servers.
func (m *machine) startCold(now time.Duration, members []Node) {
	c := &m.cold
	if c.giveUpAt == 0 {
		m.considerProposing(now, members)
		return
	}
	boots := m.holderBoots()
	agreed := func(r *message) bool {
		return r.servers.epoch == m.epoch && r.servers.holders == m.holders && r.holderBoots == boots
	}
	quorum := m.coldQuorum(now, agreed, members) && m.heldBy(m.self.Node) != 0
	switch {
	case !quorum && now >= c.giveUpAt:
		*c = coldStart{}
	case !quorum:
	case c.openAt == 0:
		c.openAt = now + outlastExpiry
	case now >= c.openAt:
		start := m.ceiling.Add(ColdJump)
		if c.forced {
			start = start.Add(forcedJump)
		}
		m.note("time starts again from %v, in era %d", time.Duration(start), m.epoch.round)
		m.open(now, start)
	}
}

func (m *machine) considerProposing(now time.Duration, members []Node) {
	c := &m.cold
	heard := m.views.heard(now)
	own := m.heldBy(m.self.Node)
	othersRun := m.views.where(now, func(v *view) bool { return v.reply.running }) != 0
	switch {
	case othersRun:
		c.proposeAt = 0
		c.forced = false
	case !c.forced && (own == 0 || !m.coldQuorum(now, anyServerTable, members)):
		c.proposeAt = 0
	case c.proposeAt == 0:
		before := heard & (own&-own - 1) // the seats that are heard and come before this node's first
		c.proposeAt = max(now+coldListen, c.notBefore) + time.Duration(before.size())*coldStagger
	case now >= c.proposeAt:
		forced := c.forced
		if forced {
			m.takeOverSeats(now, heard)
		}
		m.enter(now, clockEpoch{m.epoch.round + 1, m.self})
		*c = coldStart{giveUpAt: now + coldStartTimeout, forced: forced}
	}
}

// takeOverSeats takes the seats of holders that are not heard, and at least one, as a proposer needs one.
func (m *machine) takeOverSeats(now time.Duration, heard seatSet) {
	for i, t := range m.holders {
		if !heard.has(i) || i == Seats-1 && m.heldBy(m.self.Node) == 0 {
			m.appoint(now, i, tenure{t.generation + 1, m.self.Node})
		}
	}
}

// open starts the clock epoch's first counter.
func (m *machine) open(now time.Duration, start base.Timestamp) {
	m.cold = coldStart{notBefore: now + coldStartTimeout}
	m.counter, m.ceiling = counter{since: now, value: start}, ceilingFor(start)
	for i, t := range m.holders {
		if t.node == m.self.Node {
			m.inherit(i, now, start)
		} else if m.views[i].heard(now) {
			m.cold.invited[i] = invitation{t, m.views[i].run, m.boots.of(t.node)}
		}
	}
}

// invitations returns the seats that the poller may start by copying this node's counter.
func (m *machine) invitations(poller base.Process) (s seatSet) {
	for i, t := range m.stored.holders {
		if t.node == poller.Node && m.cold.invited[i] == (invitation{t, poller.Incarnation, m.stored.boots.of(t.node)}) {
			s.add(i)
		}
	}
	return s
}

// accept takes up the invitations in a reply, at most once in a clock epoch.
func (m *machine) accept(now time.Duration, reply *message) {
	if reply.servers.epoch != m.epoch || m.seatedIn == m.epoch || !m.mayRelyOn(reply) {
		return
	}
	for i, t := range m.holders {
		if reply.invited.has(i) && t == reply.servers.holders[i] && t.node == m.self.Node {
			m.inherit(i, now+copyTime, reply.counter)
		}
	}
}
