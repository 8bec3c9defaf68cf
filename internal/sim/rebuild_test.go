package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

// replace wipes a node, and returns its successor as soon as that has been admitted.
func (c *cluster) replace(n *node) *node {
	c.remove(n)
	c.join([]world.Region{n.region}, n.Address)
	c.within(patience, "it is replaced", func() bool { return c.joining == 0 })
	return c.nodes[len(c.nodes)-1]
}

func TestTwoRebootsDuringARebuildStopNoRange(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		n := c.cast()
		c.sever(bulk, c.replace(n[4]))
		c.pass(10 * second) // until time has moved
		for _, reboots := range n[:2] {
			c.cutPower(reboots)
		}
		c.startAll()
		c.within(patience, "both are cleared", func() bool {
			return n[0].Ready() && n[1].Ready() && n[0].Stats().ReplicasInDoubt+n[1].Stats().ReplicasInDoubt == 0
		})
		c.mustRecover(n[:4])
	})
}

func TestABlackoutDuringARebuildNeedsNoOperator(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.replace(c.cast()[4])
		for _, n := range c.nodes {
			c.cutPower(n)
		}
		c.startAll()
		c.settle()
	})
}

// The copies name a voter that has left since, and one that has heard nothing meanwhile. Neither can contradict them.
func TestOldCopiesThatNameARemovedVoterAskEveryNode(t *testing.T) {
	runScenario(t, func(p *plan) { p.splits = 0 }, func(c *cluster) {
		c.pin(world.USEast)
		east, central, west := c.in(world.USEast)[0], c.in(world.USCentral)[0], c.in(world.USWest)[0]
		europe := append(c.in(world.EUWest), c.in(world.EUCentral)...)
		c.pass(2 * second)
		c.backUp(east)
		c.backUp(central)
		c.sever(rangesOnly, west)
		for _, leaves := range europe {
			c.grow(leaves.region)
			c.remove(leaves)
			c.join([]world.Region{leaves.region}, leaves.Address)
			c.pass(15 * second)
		}
		c.filters = nil
		c.sever(rangesOnly, east, central, west)
		c.restore(east)
		c.restore(central)
		c.startAll()
		c.pass(12 * second)
	})
}

// Each split is of the last one's right half, and none has reached a checkpoint. Were each to wait for its parent's
// recovery, the node would count for the last of them only after as many rounds.
func TestARebootedNodeFindsItsLatestSplitsByItself(t *testing.T) {
	runScenario(t, func(p *plan) { manyRanges(p); p.limits.Checkpoints = time.Hour }, func(c *cluster) {
		home := c.pin(world.USEast)
		for _, key := range []base.Key{"m1", "m2", "m3", "m4"} {
			c.must(home.Cluster().Split, key)
		}
		c.settle()
		c.pass(2 * second)
		back := c.in(world.EUWest)[0]
		had := back.Stats().Replicas
		c.cutPower(back)
		c.sever(rangesOnly, back)
		c.start(back)
		c.within(2*second, "it has all its replicas", func() bool { return back.Stats().Replicas == had })
		c.limits.Checkpoints = second // for the end of the run
		for _, n := range c.nodes {
			c.kill(n)
		}
	})
}
