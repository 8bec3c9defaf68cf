package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// Each disk needs three seconds for the entry, and each link five.
func TestALargeCommitOnSlowDisksIsSentOnce(t *testing.T) {
	runScenario(t, func(p *plan) {
		threeIdle(p)
		p.limits.Audits, p.bandwidth, p.syncPerByte = 0, 3<<20, 200
	}, func(c *cluster) {
		home := c.pin(world.USEast)
		copies := 0
		c.tap = func(m world.Message) {
			if len(m.Data) > 8<<20 && replication(m) {
				copies++
			}
		}
		large := c.send(home, &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 240)...)}})
		c.within(20*second, "the commit ends", large.ended)
		c.settle()
		if large.err != nil || copies != 2 {
			c.fail("the large commit ended with %v, and was sent %d times to two followers", large.err, copies)
		}
	})
}
