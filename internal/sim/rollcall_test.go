package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// A commit is on three disks. One is wiped, and the other two go back to older copies. That is one more than the promise
// allows for, so the range may wait. It must not go on without the commit.
func TestTwoOldDisksBesideAWipedOneLoseNoCommit(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.must(leader.Cluster().Split, "d")
		c.settle()
		port := rpc.Port(reportAt(leader, "d").ID)
		if port == firstRangePort {
			return // the register must go on
		}
		others := without(c.nodes, leader)
		witness, wiped, unaware := others[0], others[1], others[2:]
		c.pass(2 * second)
		old := []*node{leader, witness}
		for _, n := range old {
			c.backUp(n)
		}
		lift := c.sever(func(m world.Message) bool { return m.Port == port }, unaware...)
		k := c.send(leader, &order{statements: []statement{overwriting("e0")}})
		c.watch("it commits", func() bool { return k.done && k.err == nil })
		c.remove(wiped)
		c.join([]world.Region{wiped.region}, wiped.Address)
		if c.RunUntil(8*second, func() bool { return c.joining == 0 }) {
			c.pass(300 * ms) // until all have heard of the removal
			for _, n := range old {
				c.restore(n)
			}
			c.startAll()
		}
		lift()
		c.mustCommit(scanning(base.Span{Start: "!", End: base.MaxKey}, 0, false))
	})
}
