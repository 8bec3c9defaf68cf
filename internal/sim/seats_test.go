package sim

import (
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// The two that stop have most of the seats. The new time server's neighbour has run on, and is the first to answer it.
func TestARestartedTimeServerSpeaksSoonAfterMostSeatsHaveStoodStill(t *testing.T) {
	fourNodes := func(p *plan) {
		stoppable(idle)(p)
		p.nodes = []world.Region{world.USCentral, world.USEast, world.EUCentral, world.USEast}
	}
	runScenario(t, fourNodes, func(c *cluster) {
		east := c.in(world.USEast)
		stopped := without(without(c.nodes, east[0]), east[1])
		if stopped[0].seats()+stopped[1].seats() < 3 {
			c.fail("the nodes outside us-east do not have most of the seats")
		}
		c.freezeAll(stopped, 3*time.Minute)
		c.Partition(ids(stopped), ids(east), world.Drop)
		c.kill(east[1])
		c.start(east[1])
		c.pass(3*time.Minute + 2*second)
		c.Heal()
		c.within(30*second, "all seats speak", func() bool { return c.spread(east[1].Clock().Status().Seats) })
	})
}
