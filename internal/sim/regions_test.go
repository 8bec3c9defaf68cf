package sim

import (
	"slices"
	"testing"

	"regionfast/internal/sim/world"
)

// Just as a region is back from a long outage, the two with the most seats of time are lost.
func TestAnyThreeRegionsKeepTime(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.nodes = append(p.nodes, p.nodes...) }, func(c *cluster) {
		away := c.in(world.EUCentral)
		others := without(c.nodes, away...)
		c.Partition(ids(away), ids(others), world.Drop)
		c.pass(45 * second)
		seats := map[world.Region]int{}
		for _, seat := range c.nodes[0].Clock().Status().Seats {
			seats[c.node(seat.Holder).region]++
		}
		regions := []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest}
		slices.SortStableFunc(regions, func(a, b world.Region) int { return seats[b] - seats[a] })
		lost := append(c.in(regions[0]), c.in(regions[1])...)
		up := without(c.nodes, lost...)
		c.Heal()
		c.Partition(ids(lost), ids(up), world.Drop)
		c.within(patience, "three regions have time", func() bool {
			c.pass(5 * second)
			return !slices.ContainsFunc(up, func(n *node) bool { return !n.Ready() })
		})
		c.mustRecover(up)
	})
}
