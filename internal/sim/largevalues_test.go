package sim

import (
	"testing"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// replaceWithLargeValues writes three values of so many bytes, and then has an empty node replace a follower.
func (c *cluster) replaceWithLargeValues(bytes int) {
	leader := c.pin(world.USEast)
	for _, key := range numbered("z", 3) {
		c.mustCommit(filling(bytes, key))
	}
	c.wipe(c.in(world.USWest)[0])
	c.heal()
	c.within(patience, "the new node joins", func() bool { return c.joining == 0 && leader.Ready() })
}

func TestLargeValuesDoNotStallARebuild(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy = 0, true }, func(c *cluster) {
		c.replaceWithLargeValues(8 << 20)
		c.within(15*second, "24 MiB are rebuilt", c.looksHealthy)
	})
}

// Each value is followed by over a minute of silence.
func TestALargeValueUnderALowCapDoesNotRestartItsSnapshot(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy, p.catchUpRate = 0, true, 8<<10 }, func(c *cluster) {
		c.replaceWithLargeValues(600 << 10)
		c.pass(patience)
		if c.looksHealthy() {
			c.fail("the cap does not hold")
		}
		c.within(3*patience, "the range is rebuilt", c.looksHealthy)
	})
}

func TestALinkThatBreaksBehindALargeMessageIsFoundAsSoon(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, func(p *plan) { idle(p); p.limits.Audits, p.lossy = 0, true }, func(c *cluster) {
		patient := c.pin(world.USEast)
		c.sever(live, patient)
		c.send(patient, &order{whole: true, statements: []statement{filling(12<<20, "z")}})
		c.within(recovery, "the others have its leases", func() bool { return c.othersHaveAllLeases(patient) })
	})
}
