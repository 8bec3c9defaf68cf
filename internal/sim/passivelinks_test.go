package sim

// A broken link between two nodes that do not watch each other takes no lock.

import (
	"slices"
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// withMoreNodes is idle, with so many nodes more, which are dealt to the regions in turn.
func withMoreNodes(more int) func(*plan) {
	return func(p *plan) {
		idle(p)
		for i := range more {
			p.nodes = append(p.nodes, world.Region(i%world.Regions))
		}
	}
}

// mustKeepItsLock has a node of another region hold a lock while links are cut. Most of those are passive peers of the
// leaseholder.
func (c *cluster) mustKeepItsLock(suits func(*node) bool, cut func(leader, gateway *node)) {
	leader := c.pin(world.USEast)
	c.pass(3 * second) // until the nodes that share no range have stopped watching each other
	gateways := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return n.region == leader.region || !suits(n)
	})
	if len(gateways) == 0 {
		c.fail("no node suits the story")
	}
	for range 5 { // a lock was lost only if the range's tick fell into a short gap
		c.mustKeepLockAcross(leader, oneOf(c.rand, gateways...), cut)
		c.Heal()
		c.pass(4 * second)
	}
}

func (c *cluster) mustKeepLockAcross(leader, gateway *node, cut func(leader, gateway *node)) {
	holder := c.send(gateway, teller(8*second, "a0"))
	c.pass(second)
	rival := c.send(leader, teller(0, "a0"))
	c.pass(c.upTo(second))
	cut(leader, gateway)
	c.pass(5500 * ms)
	if rival.done {
		c.fail("the rival has not waited for the lock of %v: %v", gateway, rival.err)
	}
	c.within(recovery, "both commit", allCommitted(holder, rival))
}

func (c *cluster) cutTheirLink(leader, gateway *node) {
	c.Partition(ids([]*node{leader}), ids([]*node{gateway}), oneOf(c.rand, world.Drop, world.Hold))
}

func TestABrokenLinkToAPassivePeerTakesNoLock(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, withMoreNodes(10), func(c *cluster) {
		c.mustKeepItsLock(func(*node) bool { return true }, c.cutTheirLink)
	})
}

func TestABrokenLinkToANodeWithoutReplicasTakesNoLock(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, withMoreNodes(20), func(c *cluster) {
		c.mustKeepItsLock(func(n *node) bool { return n.Stats().Replicas == 0 }, c.cutTheirLink)
	})
}

// The leaseholder's neighbours still say that they reach the gateway, and would be the shortest way.
func TestABrokenLinkBetweenRegionsTakesNoLock(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, withMoreNodes(10), func(c *cluster) {
		c.mustKeepItsLock(func(*node) bool { return true }, func(leader, gateway *node) {
			c.Partition(ids(c.in(leader.region)), ids(c.in(gateway.region)), oneOf(c.rand, world.Drop, world.Hold))
		})
	})
}
