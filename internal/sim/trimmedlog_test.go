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
