package sim

import (
	"slices"
	"testing"

	"regionfast/internal/sim/world"
)

// The region is away for longer than the delay, and its nodes return over more than one delay. The last never does.
func TestARegionThatReturnsNodeByNodeMovesNoReplica(t *testing.T) {
	const delay = 12 * second
	fourInTheEast := func(p *plan) {
		manyRanges(p)
		p.nodes = append(p.nodes, world.USEast, world.USEast, world.USEast)
		p.deadAfter = delay
	}
	for _, how := range []string{"killed", "cut off", "paused"} {
		t.Run(how, func(t *testing.T) {
			runScenario(t, withItsOwnRanges(fourInTheEast), func(c *cluster) {
				c.splitInto("m", 24)
				c.pin(world.USEast)
				east := c.in(world.USEast)
				first := east[0]
				had := first.Stats().Replicas
				for _, n := range east[1:] {
					c.kill(n)
				}
				switch how {
				case "killed":
					c.kill(first)
				case "cut off":
					c.Partition(ids(east[:1]), ids(without(c.nodes, first)), world.Drop)
				case "paused":
					first.process.Pause()
				}
				c.pass(delay + 5*second)
				c.Heal()
				first.process.Resume()
				for _, n := range east[:3] {
					c.start(n)
					for range 8 {
						c.pass(second)
						if has := first.Stats().Replicas; has > had {
							c.fail("the first node back has gone from %d replicas to %d", had, has)
						}
					}
				}
				c.within(patience, "the last node's replicas are rebuilt", func() bool {
					for _, r := range first.Cluster().Ranges() {
						if slices.Contains(r.Replicas, east[3].ID) {
							return false
						}
					}
					return true
				})
			})
		})
	}
}
