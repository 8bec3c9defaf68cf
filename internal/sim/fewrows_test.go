package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

func TestAFewLargeRowsAreCollectedOnceTheyAreDeleted(t *testing.T) {
	const retention = 5 * second
	runScenario(t, func(p *plan) { idle(p); p.limits.Retention, p.lossy = retention, true }, func(c *cluster) {
		span := base.Prefix("z")
		c.must(c.nodes[0].Cluster().Split, span.Start, span.End)
		follower := c.in(world.USWest)[0]
		keys := numbered("z", 5)
		c.mustCommit(noise(400<<10, keys...))
		c.pass(3 * retention)
		c.mustCommit(erasing(keys...))
		c.within(24*retention, "a follower collects the rows", func() bool { return !versionsIn(follower, span) })
	})
}
