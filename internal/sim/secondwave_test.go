package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// rangesShown returns how many ranges a node shows as healthy, and how many with a replica behind on another node.
func rangesShown(by, of *node) (healthy, behind int) {
	for _, r := range by.Cluster().Ranges() {
		if r.Healthy {
			healthy++
		}
		if slices.Contains(r.Behind, of.ID) {
			behind++
		}
	}
	return healthy, behind
}

func TestNoRangeReportsADeadFollower(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.USEast)
		ranges := len(c.splitInto("m", 40)) + 1
		c.pass(25 * second) // their sizes are published
		dead := c.in(world.EUWest)[0]
		bytes := 0
		c.tap = func(m world.Message) {
			if m.Port == host.DirectoryPort {
				bytes += len(m.Data)
			}
		}
		c.kill(dead)
		c.pass(2 * second)
		for range 20 {
			for _, n := range c.running() {
				if healthy, behind := rangesShown(n, dead); healthy > 0 || behind < ranges {
					c.fail("%v shows %d ranges as healthy, and %d of %d as behind", n, healthy, behind, ranges)
				}
			}
			c.pass(second)
		}
		c.tap = nil
		if bytes > 20*ranges {
			c.fail("the directory has sent %d bytes for %d ranges", bytes, ranges)
		}
	})
}

// The node answers pings again, but only the first range's shard hears from its leader.
func TestHealthIsTrueOfANodeThatIsBackAndBehind(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.splitInto("m", 40)
		c.kill(back)
		c.pass(20 * second)
		c.sever(func(m world.Message) bool { return replication(m) && m.Port != firstRangePort }, back)
		c.start(back)
		isCutOff := func(r kv.RangeStatus) bool { return rpc.Port(r.ID) != firstRangePort }
		for start := c.Now(); c.Now() < start+8*second; c.pass(20 * ms) {
			for _, n := range without(c.nodes, back) {
				for _, r := range n.Cluster().Ranges() {
					behind := slices.Contains(r.Behind, back.ID)
					if isCutOff(r) && (r.Healthy || !behind) {
						c.fail("%v shows range %d as current", n, r.ID)
					}
					if !isCutOff(r) && behind && c.Now() > start+5*second {
						c.fail("%v still shows range %d as behind", n, r.ID)
					}
				}
			}
		}
	})
}

func TestALargeClusterLeavesAReturnedNodeToTheGossipForLonger(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, withItsOwnRanges(func(p *plan) {
		manyRanges(p)
		p.nodes = append(p.nodes, slices.Repeat([]world.Region{world.USWest}, 35)...)
	}), func(c *cluster) {
		home := c.pin(world.USEast)
		back := c.in(world.EUWest)[0]
		c.splitInto("m", 20)
		c.pass(30 * second) // the ranges move to their nodes, and their sizes are published
		c.kill(back)
		c.pass(5 * second)
		c.sever(replication, back)
		bytes := 0
		c.tap = func(m world.Message) {
			if m.Port == host.DirectoryPort && m.To == c.in(world.EUCentral)[0].ID {
				bytes += len(m.Data)
			}
		}
		c.start(back)
		c.pass(4 * second)
		early := bytes
		if healthy, _ := rangesShown(home, back); healthy > 0 {
			c.fail("%d ranges are shown as healthy", healthy)
		}
		c.pass(4 * second)
		c.tap = nil
		if early > bytes/4 || bytes == 0 {
			c.fail("%d of the directory's %d bytes came within four seconds of the return", early, bytes)
		}
	})
}
