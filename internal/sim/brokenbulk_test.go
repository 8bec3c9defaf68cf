package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// The leaseholder's bulk connections are broken, and all else works. One large commit must not stop its range for good.
func TestALargeEntryOnABrokenBulkConnectionStopsNoRange(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy = 0, true }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.sever(bulk, leader)
		c.pass(30 * second)
		c.send(leader, &order{whole: true, statements: []statement{filling(12<<20, "z")}})
		c.pass(2 * second)
		c.mustCommit(adding("a0"))
	})
}

// The same, if the connections break only just before.
func TestALargeEntryThatIsLostWithItsConnectionStopsNoRange(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy = 0, true }, func(c *cluster) {
		leader := c.pin(world.USEast)
		c.sever(bulk, leader)
		c.send(leader, &order{whole: true, statements: []statement{filling(12<<20, "z")}})
		c.pass(2 * second)
		c.mustCommit(adding("a0"))
	})
}
