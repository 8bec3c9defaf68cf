package sim

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// The home of every range has its links stall now and then, each time for long enough to lose its leases.
func TestAFlappingNodeGetsItsLeasesBackEverMoreSlowly(t *testing.T) {
	for steady, mostLosses := range map[time.Duration]int64{2500 * ms: 2, 12 * second: 4} {
		t.Run(fmt.Sprint(steady), func(t *testing.T) {
			runScenario(t, withItsOwnRanges(manyRanges), func(c *cluster) {
				home := c.pin(world.USEast)
				others := without(c.nodes, home)
				ranges := int64(len(c.splitInto("m", 20)) + 1)
				before := total(others, elections)
				for range 10 {
					c.Partition(ids([]*node{home}), ids(others), world.Hold)
					c.pass(2 * second)
					c.Heal()
					c.pass(steady)
				}
				won := total(others, elections) - before
				t.Logf("the others have won %d elections for %d ranges", won, ranges)
				if won > mostLosses*ranges+ranges/2 {
					c.fail("the others have won %d elections for %d ranges", won, ranges)
				}
				c.within(25*second, "the leases go home", func() bool { return home.Stats().Leases == ranges })
			})
		})
	}
}

// Each stall comes soon after the leases have gone home, so the probation grows every time.
func TestTheClusterSettlesSoonAfterAnyNumberOfFlaps(t *testing.T) {
	runScenario(t, withItsOwnRanges(manyRanges), func(c *cluster) {
		home := c.pin(world.USEast)
		ranges := int64(len(c.splitInto("m", 5)) + 1)
		for range 8 {
			c.Partition(ids([]*node{home}), ids(without(c.nodes, home)), world.Hold)
			c.pass(4 * second)
			c.Heal()
			c.pass(second)
			c.within(25*second, "the leases go home", func() bool { return home.Stats().Leases == ranges })
		}
	})
}
