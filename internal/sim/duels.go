package sim

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// duels strikes at each leader in the moment after its election, for several terms in a row. That leaves logs which end
// in different terms, and entries that a majority has and that are not committed. Faults at random times seldom do.
func duels(c *cluster) {
	c.settle()
	c.onElected = func(n *node, id base.RangeID) {
		c.After(0, func() { c.strikeElected(n, id) })
	}
	for end := c.Now() + 8*second + c.upTo(8*second); c.Now() < end; c.pass(second + c.upTo(3*second)) {
		n := c.leaseholder(c.key())
		c.muffle(n, without(c.nodes, n, c.victim()), replication)
	}
	c.onElected = nil
	c.pass(0) // for the strikes that are under way
	c.heal()
}

func (c *cluster) strikeElected(n *node, id base.RangeID) {
	// A vote is on another class of traffic, so the leader can still help to elect its successor.
	appends := func(m world.Message) bool { return m.Port == rpc.Port(id) && m.Class != host.Control && replication(m) }
	deaf := without(c.nodes, n)
	switch c.rand.IntN(8) {
	case 0:
		c.muffle(n, deaf, appends)
	case 1, 2, 3: // it comes back with an entry that no other has
		c.muffle(n, deaf, appends)
		c.After(c.syncTime+5*ms, func() {
			if c.onElected != nil {
				c.restart(c.kill, []*node{n})
			}
		})
	case 4, 5:
		c.muffle(n, without(deaf, oneOf(c.rand, c.nodes...)), appends)
	case 6:
		voter := c.victim()
		oneOf(c.rand, c.kill, c.cutPower)(voter)
		c.start(voter)
	}
}

// muffle drops some of what a node sends to some others, for long enough that it loses its leases.
func (c *cluster) muffle(n *node, deaf []*node, kind func(world.Message) bool) {
	to := ids(deaf)
	c.logEvent("%v do not hear some of what %v sends", deaf, n)
	lift := c.sever(func(m world.Message) bool { return m.From.Node == n.ID && slices.Contains(to, m.To) && kind(m) }, n)
	c.undo = append(c.undo, &lift)
	c.After(2*second+c.upTo(5*second), func() { once(&lift) })
}
