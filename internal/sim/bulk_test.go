package sim

import (
	"testing"

	"regionfast/internal/cluster/health"
	"regionfast/internal/sim/world"
)

func TestANodeWhoseBulkConnectionsAreBrokenSaysSo(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.EUWest)
		says := func() bool { return n.Health().Report().Has(health.CannotCatchUp) }
		c.pass(2 * recovery)
		if says() {
			c.fail("it says so with no fault")
		}
		lift := c.sever(bulk, n)
		c.within(2*recovery, "it says so", says)
		if n.Health().Report().Sick {
			c.fail("it gives up its leases")
		}
		lift()
		c.within(recovery, "it is well again", func() bool { return !says() })
	})
}
