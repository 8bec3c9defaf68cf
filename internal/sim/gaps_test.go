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

// The newcomer is no survivor, but neither is it a missing node that has come back.
func TestAnOverrideFillsGapsThoughANodeJoins(t *testing.T) {
	lossy := func(p *plan) { idle(p); p.nodes, p.lossy = append(p.nodes, world.USEast), true }
	runScenario(t, lossy, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "a", "b", "c", "d", "e", "f", "g", "h")
		c.settle()
		// It has the register of nodes, so it can admit one before the gaps are filled.
		first := c.nodes[0].Cluster().Ranges()[0]
		survivor := c.in(world.USEast)[0]
		if !slices.Contains(first.Replicas, survivor.ID) {
			survivor = c.in(world.USEast)[1]
		}
		lost := without(c.nodes, survivor)
		for _, n := range lost {
			c.kill(n)
		}
		c.pass(8 * second)
		c.force(survivor)
		c.pass(c.upTo(12 * second))
		c.join([]world.Region{world.USWest}, "")
		c.within(patience, "it is admitted", func() bool { return c.joining == 0 })
		c.mustServeAfterOverride(without(c.nodes, lost...))
		c.bringBack(lost)
	})
}
