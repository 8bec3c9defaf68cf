package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

func TestARestartedFollowerCollectsWhatWasDeletedBefore(t *testing.T) {
	const retention = 20 * second
	runScenario(t, func(p *plan) { idle(p); p.limits.Retention, p.lossy = retention, true }, func(c *cluster) {
		span := base.Prefix("z")
		c.must(c.nodes[0].Cluster().Split, span.Start, span.End)
		c.pin(world.USEast)
		keys := numbered("z", 100)
		c.mustCommit(noise(100, keys...))
		c.mustCommit(erasing(keys...))
		c.pass(8 * second) // for the last outcome to be forgotten, and a checkpoint
		follower := c.in(world.USWest)[0]
		c.killAndStart(follower)
		c.within(2*retention, "the follower collects the rows", func() bool { return !versionsIn(follower, span) })
	})
}
