package sim

import (
	"context"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
)

func twoInEachRegion(p *plan) { idleAndLossy(p); p.nodes, p.splits = append(p.nodes, p.nodes...), 0 }

// membersOf divides the nodes into those that have a range, and the rest.
func (c *cluster) membersOf(r kv.RangeStatus) (members, others []*node) {
	others = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(r.Replicas, n.ID) })
	return without(c.nodes, others...), others
}

// splitOff splits the keys from "e" on, and returns the halves that have moved to the sound nodes.
func (c *cluster) splitOff(sound []*node) []kv.RangeStatus {
	for key := 'e'; key < 'y'; key++ {
		c.must(sound[0].Cluster().Split, base.Key(key))
	}
	c.pass(20 * second)
	elsewhere := func(id base.NodeID) bool { return !slices.Contains(sound, c.node(id)) }
	moved := slices.DeleteFunc(rangesOfRows(sound[0]), func(r kv.RangeStatus) bool {
		return r.Span.Start < "e" || slices.ContainsFunc(r.Replicas, elsewhere)
	})
	if len(moved) == 0 {
		c.fail("no half has moved")
	}
	return moved
}

// loseSplits copies the folders of four of a range's members, lets more happen, and splits halves off. It then loses the
// fifth member, puts the copies back, and recovers. After a blackout the halves miss a voter too, so that no directory
// has heard of them.
func (c *cluster) loseSplits(members, sound []*node, blackout bool, more func()) {
	for _, n := range members[1:] {
		c.backUp(n)
	}
	more()
	moved := c.splitOff(sound)
	lost := []*node{members[0]}
	if blackout {
		lost = append(lost, sound[4])
		for _, n := range c.nodes {
			c.cutPower(n)
		}
	}
	for _, n := range lost {
		c.remove(n)
	}
	for _, n := range members[1:] {
		c.restore(n)
	}
	c.startAll()
	c.pass(8 * second)
	c.force(sound[0])
	c.pass(30 * second)
	c.mustServeAfterOverride(without(c.nodes, lost...))
	c.removeForGood(lost)
	c.settle()
	for _, r := range moved {
		if !slices.ContainsFunc(c.inspect(), func(now replica.Report) bool { return now.ID == r.ID && now.Leads }) {
			c.fail("the half from %q has lost its keys", r.Span.Start)
		}
	}
}

func TestAnOverrideLeavesHalvesWithNoLeaderTheirKeys(t *testing.T) {
	runScenario(t, twoInEachRegion, func(c *cluster) {
		c.pass(10 * second)
		members, sound := c.membersOf(rangesOfRows(c.nodes[0])[0])
		c.loseSplits(members, sound, true, func() {})
	})
}

// The copies are from the middle of a merge, whose keys have since been split again.
func TestAnOverrideAmidAMergeLeavesSoundHalvesTheirKeys(t *testing.T) {
	runScenario(t, func(p *plan) { twoInEachRegion(p); merging(p) }, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "d")
		c.pass(20 * second)
		members, sound := c.membersOf(oneOf(c.rand, rangesOfRows(c.nodes[0])...))
		c.nodes[0].process.Go(func() { _ = c.nodes[0].Cluster().Unpin(context.Background(), []base.Key{"d"}) })
		frozen := func(r replica.Report) bool { return r.Frozen }
		for end := c.Now() + patience; !slices.ContainsFunc(c.inspect(), frozen); c.pass(5 * ms) {
			if c.Now() > end {
				c.fail("no range froze")
			}
		}
		c.pass(c.upTo(150 * ms))
		c.loseSplits(members, sound, c.oneIn(2), func() { c.mustStartAt("") })
	})
}

// One old copy has a split, both of whose halves have since been split again. The other copies are older still.
func TestAnOverrideRecoversAHalfThatOneOldCopyHas(t *testing.T) {
	runScenario(t, func(p *plan) { twoInEachRegion(p); p.nodes = p.nodes[:6] }, func(c *cluster) {
		c.pass(10 * second)
		members, others := c.membersOf(rangesOfRows(c.nodes[0])[0])
		gateway := others[0]
		members = append(without(members, c.in(gateway.region)...), without(c.in(gateway.region), gateway)...)
		for _, n := range members[2:] {
			c.backUp(n)
		}
		lift := c.sever(bulk, gateway)
		c.must(gateway.Cluster().Split, "d")
		c.pass(3 * second)
		c.backUp(members[1])
		c.must(gateway.Cluster().Split, "b", "p")
		c.pass(2 * second)
		c.remove(members[0])
		for _, n := range members[1:] {
			c.restore(n)
		}
		lift()
		c.startAll()
		c.pass(8 * second)
		c.force(gateway)
		c.pass(20 * second)
		c.mustServeAfterOverride(without(c.nodes, members[0]))
		c.removeForGood(members[:1])
	})
}
