package sim

import (
	"slices"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// Only one node survives, of two in its region. So about half of the ranges have no replica left.
func TestAnOverrideStartsEmptyRangesWhereNoneSurvives(t *testing.T) {
	lossy := func(p *plan) { idle(p); p.nodes, p.lossy = append(p.nodes, world.USEast), true }
	runScenario(t, lossy, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "a", "b", "c", "d", "e", "f", "g", "h")
		c.settle()
		survivor := oneOf(c.rand, c.in(world.USEast)...)
		kept := slices.DeleteFunc(survivor.Cluster().Ranges(), func(r kv.RangeStatus) bool {
			return !slices.Contains(r.Replicas, survivor.ID)
		})
		all := len(survivor.Cluster().Ranges())
		lost := without(c.nodes, survivor)
		for _, n := range lost {
			c.kill(n)
		}
		if c.oneIn(2) {
			c.killAndStart(survivor)
		}
		c.pass(8 * second)
		c.force(survivor)
		c.mustServeAfterOverride([]*node{survivor})
		for _, r := range kept {
			if !slices.ContainsFunc(survivor.Cluster().Ranges(), func(now kv.RangeStatus) bool { return now.ID == r.ID }) {
				c.fail("r%d did not survive", r.ID)
			}
		}
		if n := survivor.Cluster().UnsafeRecoveries(); n != 1 {
			c.fail("%d unsafe recoveries are known of", n)
		}
		// The region's other node has the only copies of the rest, and must keep them if it is started.
		other := without(c.in(world.USEast), survivor)[0]
		c.start(other)
		c.pass(10 * second)
		if left := other.Stats().Replicas; left < int64(all-len(kept)) {
			c.fail("%v has %d of the %d replicas that the survivor lacked", other, left, all-len(kept))
		}
		c.kill(other)
		c.bringBack(lost)
	})
}
