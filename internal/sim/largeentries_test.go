package sim

import (
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// The large commit needs each link for 8 s. The small ones are in another range, and need almost none of it.
func TestALargeCommitOnASlowLinkHoldsUpNoOtherRange(t *testing.T) {
	slowtest.Skip(t)
	for _, gateway := range []world.Region{world.USEast, world.USCentral} {
		runScenario(t, func(p *plan) {
			threeIdle(p)
			p.limits.Audits = 0
			p.bandwidth = 2 << 20
		}, func(c *cluster) {
			c.must(c.nodes[0].Cluster().Split, "m")
			c.pin(world.USEast)
			via := c.in(gateway)[0]
			copies := 0
			c.tap = func(m world.Message) {
				if len(m.Data) > 8<<20 && replication(m) {
					copies++
				}
			}
			large := c.send(via, &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 240)...)}})
			for !large.ended() {
				small := c.send(via, &order{whole: true, statements: []statement{overwriting(probeKey(accounts))}})
				c.within(second, "a small commit succeeds", func() bool { return small.done && small.err == nil })
				c.pass(second)
			}
			c.settle()
			if large.err != nil || copies != 2 {
				c.fail("the large commit ended with %v, and was sent %d times to two followers", large.err, copies)
			}
		})
	}
}

// The same as behind a larger one, which travels on the other connection.
func TestALinkThatBreaksBehindALiveEntryIsFoundAsSoon(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy = 0, true }, func(c *cluster) {
		patient := c.pin(world.USEast)
		c.sever(live, patient)
		c.send(patient, &order{whole: true, statements: []statement{filling(8<<20-64<<10, "z")}})
		c.within(recovery, "the others have its leases", func() bool { return c.othersHaveAllLeases(patient) })
	})
}
