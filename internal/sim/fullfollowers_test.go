package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// Two full followers are held back until the log has moved on. With a third replica gone, the range needs one of them.
func TestARangeThatNeedsAFullFollowerSendsItASnapshot(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.LogBytes = 32 << 10 }, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		makeRoom := c.fillDisks(others[:2])
		for _, key := range numbered("z", 20) {
			c.mustCommit(noise(5000, key))
		}
		c.pass(25 * second)
		c.kill(others[2])
		c.mustCommit(erasing(numbered("z", 20)...))
		makeRoom()
	})
}

// The same, when the two have missed a split, and the third to go is the leader.
func TestFullFollowersThatMissedASplitHelpToElect(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.LogBytes = 32 << 10 }, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		makeRoom := c.fillDisks(others[:2])
		for _, key := range numbered("z", 20) {
			c.mustCommit(noise(5000, key))
		}
		c.must(leader.Cluster().Split, "y")
		for _, key := range numbered("b", 20) {
			c.mustCommit(noise(5000, key))
		}
		c.pass(25 * second)
		c.kill(leader)
		c.mustCommit(erasing(append(numbered("b", 20), numbered("z", 20)...)...))
		makeRoom()
	})
}
