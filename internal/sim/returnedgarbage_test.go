package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/sim/world"
)

// Each follower loses its notes of the garbage, or never made any, in another way than by a mere restart.
func TestAFollowerCollectsWhatWasDeletedHoweverItCameBack(t *testing.T) {
	const retention = 5 * second
	keys := numbered("z", 100)
	missesDeletion := func(c *cluster, follower *node) {
		c.kill(follower)
		c.mustCommit(erasing(keys...))
		c.pass(4 * second)
	}
	stories := map[string]struct {
		logBytes int64
		stop     func(c *cluster, follower *node)
	}{
		"by the log":    {1 << 30, missesDeletion},
		"by a snapshot": {0, missesDeletion},
		"after a split and a reboot": {1 << 30, func(c *cluster, follower *node) {
			c.mustCommit(erasing(keys...))
			c.must(c.nodes[0].Cluster().Split, keys[50])
			c.pass(4 * second)
			c.cutPower(follower)
		}},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) {
				idle(p)
				p.limits.Retention, p.limits.LogBytes, p.lossy = retention, story.logBytes, true
			}, func(c *cluster) {
				span := base.Prefix("z")
				c.must(c.nodes[0].Cluster().Split, span.Start, span.End)
				c.pin(world.USEast)
				follower := c.in(world.USWest)[0]
				c.mustCommit(noise(100, keys...))
				c.pass(2 * second)
				story.stop(c, follower)
				c.start(follower)
				c.within(patience, "the follower collects the rows", func() bool { return !versionsIn(follower, span) })
			})
		})
	}
}
