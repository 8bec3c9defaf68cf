package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// The first node is left with the sixth and seventh. It is the sole voter of its ranges, whose commits wait until another
// member has stored a step, and the other four of the oldest members are gone.
func TestAnOverrideWorksIfOnlyTheFirstOfTheOldestMembersSurvives(t *testing.T) {
	change := func(p *plan) {
		shaped("abcdeaa")(p)
		p.lossy, p.handshakes, p.splits = true, true, 4
	}
	runScenario(t, change, func(c *cluster) {
		survivors := c.in(world.USEast)
		lost := without(c.nodes, survivors...)
		for _, n := range lost {
			c.remove(n)
		}
		c.pass(8 * second)
		c.force(survivors[0])
		c.mustServeAfterOverride(survivors)
		c.removeForGood(lost)
	})
}
