package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// Two time servers' disks are lost just before a third time server's successor would have inherited. The leaver is
// empty by then, but time can start again only if it is still there.
func TestALeavingKeeperStaysUntilItsHeirHasInherited(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		c.grow(world.USWest)
		c.settle()
		keeps := func(id base.NodeID) bool {
			slots := c.nodes[0].Clock().Status().Seats
			return slices.ContainsFunc(slots[:], func(s clock.SeatStatus) bool { return s.Holder == id })
		}
		leaver := c.in(world.USWest)[0]
		c.decommission(leaver)
		c.within(patience, "its slot moves", func() bool { return !keeps(leaver.ID) })
		c.pass(1500*ms + c.upTo(400*ms))
		for _, region := range []world.Region{world.EUWest, world.EUCentral} {
			c.wipe(c.in(region)[0])
		}
		c.heal()
		c.settle()
	})
}

// A node has clients until it is removed. Its leaseholders are far away, so an answer to a ping is most likely on its way.
func TestADecommissionedNodeKeepsNoLocks(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.hearsRemovedFor = second }, func(c *cluster) {
		c.farApart()
		for _, region := range []world.Region{world.EUWest, world.USCentral} {
			c.grow(region)
			c.settle()
			leaver := c.in(region)[0]
			both := []statement{updating("a0", kv.Lock, kv.Wait), updating("f0", kv.Lock, kv.Wait)}
			c.send(leaver, &order{prompt: true, statements: append(both, pausing(time.Hour))})
			c.pass(second + c.upTo(200*ms))
			waiter := c.send(c.in(world.USEast)[0], &order{prompt: true, statements: both})
			c.decommission(leaver)
			c.within(patience, "it has left", func() bool { return c.leaving == nil })
			c.within(recovery, "its rows take a write", waiter.ended)
			c.mustEndWith(waiter, nil)
		}
	})
}
