package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// splitOnOneNode has the range split at "d", by the votes of two followers that die before they hear of the commit. The
// other two then get the left half by snapshot, and nothing of the right, so only the leader has started that.
func (c *cluster) splitOnOneNode() (leader *node, unaware []*node) {
	leader = c.pin(world.USEast)
	others := without(c.nodes, leader)
	unaware, late := others[:2], others[2:]
	lift := c.sever(allButTime, late...)
	c.fillLog(leader, "e0")
	before := reportAt(leader, "")
	c.splitAt(leader, "d")
	c.watch("the split is sent", func() bool { return reportAt(leader, "").Last > before.Last })
	deaf := c.decide(func(m world.Message) (world.Fate, bool) {
		return world.Fate{Drop: true}, replication(m) && m.To != leader.ID
	})
	c.watch("the split commits", func() bool { return reportAt(leader, "").Span.End == "d" })
	for _, n := range unaware {
		c.kill(n)
	}
	deaf()
	right := reportAt(leader, "d").ID
	if rpc.Port(right) == firstRangePort {
		return nil, nil // the two halves cannot be cut off apart
	}
	c.sever(func(m world.Message) bool { return m.Port == rpc.Port(right) }, leader)
	lift()
	c.fillLog(leader, "a0")
	return leader, unaware
}

// fillLog writes to a key until the log from before has been cut.
func (c *cluster) fillLog(n *node, key base.Key) {
	for range 150 {
		c.send(n, &order{statements: []statement{overwriting(key)}})
		c.pass(100 * ms)
	}
	c.pass(3 * second)
}

func TestASnapshotFromPastASplitKeepsTheOtherHalf(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); shortLogs(p) }, func(c *cluster) {
		leader, _ := c.splitOnOneNode()
		if leader == nil {
			return
		}
		c.startAll()
		c.pass(10 * second)
		c.remove(leader)
		c.filters = nil
		c.mustRecover(c.nodes)
		c.join([]world.Region{leader.region}, leader.Address)
	})
}

// The leader's disk is lost first, and all others restart. Those that have only the left half must still tell of the split.
func TestASplitOutlivesTheOnlyNodeThatAppliedIt(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); shortLogs(p) }, func(c *cluster) {
		leader, _ := c.splitOnOneNode()
		if leader == nil {
			return
		}
		c.remove(leader)
		c.filters = nil
		killAll(c)
		c.heal()
		c.within(patience, "all are ready", func() bool { return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.Ready() }) })
		c.mustCommit(scanning(base.Span{Start: "!", End: base.MaxKey}, 0, false))
		c.join([]world.Region{leader.region}, leader.Address)
	})
}

// The left half is moved off the two while they are dead. They would drop all their keys on hearing of that.
func TestARangeKeepsItsReplicasUntilItsOtherHalfHasStarted(t *testing.T) {
	runScenario(t, func(p *plan) {
		idle(p)
		shortLogs(p)
		p.deadAfter = 25 * second
	}, func(c *cluster) {
		leader, unaware := c.splitOnOneNode()
		if leader == nil {
			return
		}
		c.grow(unaware[0].region, unaware[1].region)
		c.pass(40 * second)
		c.startAll()
		c.pass(10 * second)
		c.remove(leader)
		c.filters = nil
		c.mustRecover(c.nodes)
		c.join([]world.Region{leader.region}, leader.Address)
	})
}
