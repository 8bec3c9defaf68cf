package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// Most nodes here are passive peers of each other, and hear of a loss only through relays, some of which are lost too.
func TestBulletinsCarryAClusterThroughALoss(t *testing.T) {
	relayed := func(p *plan) {
		p.alwaysRelays = true
		for i := range 3 * world.Regions {
			p.nodes = append(p.nodes, world.Region(i%world.Regions))
		}
	}
	runScenario(t, relayed, func(c *cluster) { c.mustRecover(c.loseRegion(world.USEast)) })
}
