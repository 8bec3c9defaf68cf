package sim

// A leader counts its followers' answers itself. These are the three ways of counting wrongly, none of which a
// random run is likely to meet.

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// Figure 8 of Raft's paper. An old entry travels without its new leader's first only if it fills an append.
func TestAnEarlierTermsEntryIsNotCommittedByCounting(t *testing.T) {
	const large = 300 << 10
	runScenario(t, withItsOwnRanges(func(p *plan) { idle(p); p.nodes = p.nodes[:3] }), func(c *cluster) {
		old := c.pin(world.USEast)
		others, terms := without(c.nodes, old), map[base.NodeID]int64{}
		for _, n := range c.nodes {
			terms[n.ID] = n.Stats().Elections
		}
		elected := func(n *node) bool { return n.Stats().Elections > terms[n.ID] }

		// Only the old leader gets its last entries, and only the next one gets its first.
		c.sever(allButTime, old)
		c.filters = append(c.filters, &filter{ids(others[:1]), func(m world.Message) bool { return replication(m) && elected(c.node(m.From.Node)) }})
		for key := range 20 {
			c.send(old, &order{whole: true, statements: []statement{overwriting(base.Key([]byte{'x', byte(key)}))}})
		}
		c.pass(10 * ms)
		c.send(old, &order{whole: true, statements: []statement{func(s *session) error {
			s.put("y", row.Append(c.newRow(1), row.Field{Column: 99, Kind: row.Opaque, Bytes: make([]byte, large)}))
			return nil
		}}})
		c.within(patience, "another is elected", func() bool { return slices.ContainsFunc(others, elected) })
		rival := others[slices.IndexFunc(others, elected)]

		// The old one is elected again, and copies those entries to the third, but no more.
		c.filters = nil
		c.sever(allButTime, rival)
		copied := false
		c.filters = append(c.filters, &filter{ids([]*node{old}), func(m world.Message) (drop bool) {
			if m.From.Node == old.ID && replication(m) {
				drop, copied = copied, copied || len(m.Data) > large && elected(old)
			}
			return drop
		}})
		c.within(patience, "a majority has them", func() bool { return copied })
		c.pass(second)
		leader, third := reportAt(old, ""), reportAt(without(others, rival)[0], "")
		if third.Last < leader.Last && leader.Applied >= third.Last {
			c.fail("the leader has applied entry %d, which the rival can still replace", leader.Applied)
		}

		c.filters = nil
		c.sever(allButTime, old)
		c.mustRecover(others) // the rival's log is the better, and replaces them
	})
}

func TestALeadersOwnLogCountsOnlyOnceSynced(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		near, far := []*node{c.in(world.USCentral)[0], c.in(world.USWest)[0]}, []*node{c.in(world.EUWest)[0], c.in(world.EUCentral)[0]}
		lift := c.sever(replication, far...)
		leader.stalledUntil = c.Now() + second
		for _, key := range []base.Key{"a0", "a1"} { // the first is being synced, so the second is only in memory
			c.send(leader, &order{whole: true, statements: []statement{overwriting(key)}})
			c.pass(300 * ms)
		}
		c.kill(leader)
		c.sever(allButTime, near...)
		lift()
		c.start(leader)
		c.mustRecover(append(far, leader))
	})
}

func TestAJointConfigurationCommitsInBothHalves(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.grow(world.EUWest)
		c.settle()
		pair := c.in(world.EUWest)
		if pair[0].Stats().Replicas == 0 {
			slices.Reverse(pair)
		}
		// A majority of the old voters is cut off before it can hear that the change has committed.
		cutOff, joint := []*node{pair[0], c.in(world.USWest)[0], c.in(world.EUCentral)[0]}, false
		c.sever(func(m world.Message) bool {
			joint = joint || slices.ContainsFunc(leader.Inspector().Leases(nil), func(l replica.Lease) bool { return l.Joint() })
			return joint && allButTime(m)
		}, cutOff...)
		c.decommission(pair[0])
		c.within(patience, "the replica moves", func() bool { return joint })
		c.pass(8 * second)
	})
}
