package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// A snapshot takes ten seconds, and the log is over its budget at each checkpoint. The range is written to all the time.
func TestASnapshotThatOutlastsTheLogsBudgetIsNotSentAgain(t *testing.T) {
	runScenario(t, func(p *plan) {
		p.splits, p.clients, p.catchUpRate = 0, 3, 32<<10
		p.limits.LogBytes, p.limits.ChunkBytes, p.limits.Checkpoints = 0, 4<<10, 700*ms
	}, func(c *cluster) {
		c.pin(world.USEast)
		for _, key := range numbered("z", 60) {
			c.mustCommit(noise(5000, key))
		}
		c.replace(c.in(world.USWest)[0])
		c.within(35*second, "it is rebuilt", c.looksHealthy)
	})
}

// A second snapshot has only the rows that have changed, so it takes too little time for the test above to notice.
// Here there are no clients, whose splits would add small ranges that wait for their turns.
func TestASnapshotThatOutlastsTheLogsBudgetIsFollowedByTheLog(t *testing.T) {
	runScenario(t, func(p *plan) {
		p.splits, p.clients, p.catchUpRate = 0, 0, 32<<10
		p.limits.LogBytes, p.limits.ChunkBytes, p.limits.Checkpoints = 0, 4<<10, 700*ms
	}, func(c *cluster) {
		c.pin(world.USEast)
		keys := numbered("z", 60)
		for _, key := range keys {
			c.mustCommit(noise(5000, key))
		}
		before := total(c.nodes, partialSnapshotsSent)
		c.replace(c.in(world.USWest)[0])
		for end := c.Now() + 35*second; c.Now() < end; c.pass(100 * ms) {
			c.mustCommit(noise(100, keys[0]))
		}
		c.within(second, "it is rebuilt", c.looksHealthy)
		if again := total(c.nodes, partialSnapshotsSent) - before; again > 0 {
			c.fail("%d snapshots were sent again", again)
		}
	})
}
