package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
)

// pounce is within, for a moment that must not be missed by more than a fraction of a sync.
func (c *cluster) pounce(what string, holds func() bool) {
	for end := c.Now() + patience; !holds(); c.pass(5 * ms) {
		if c.Now() >= end {
			c.fail("not within %v: %s", patience, what)
		}
	}
}

// restartAllButTheFirstTwo kills every node, and returns those that it has started again.
func (c *cluster) restartAllButTheFirstTwo() []*node {
	for _, n := range c.nodes {
		c.kill(n)
	}
	for _, n := range c.nodes[2:] {
		c.start(n)
	}
	return c.nodes[2:]
}

// The nodes are killed as soon as all have applied the end of a joint configuration, and their syncs are slow.
func TestFiveVotersOutliveTwoNodesAndARestartAtOnce(t *testing.T) {
	slowtest.Skip(t)
	alone := func(p *plan) { idle(p); p.nodes, p.syncTime = p.nodes[:1], 400*ms }
	runScenarioUnder(t, *first, max(64, *scenarioSeeds), alone, func(c *cluster) {
		c.growToFiveVoters()
		c.restartAllButTheFirstTwo()
		c.pass(30 * second)
		if slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Joint() }) {
			c.fail("a range still waits for its old voter")
		}
	})
}

// An operator goes by regionfast.ranges, which the leaseholder's node is the first to change.
func TestFiveListedCopiesOutliveTwoNodesAndARestartAtOnce(t *testing.T) {
	slowtest.Skip(t)
	short := func(r kv.RangeStatus) bool { return len(r.Copies) < placement.Copies }
	listsFive := func(n *node) bool { return !slices.ContainsFunc(n.Cluster().Ranges(), short) }
	for _, founders := range []int{1, 3} {
		for _, syncTime := range []time.Duration{ms, 400 * ms} {
			small := func(p *plan) { idle(p); p.nodes, p.syncTime = p.nodes[:founders], syncTime }
			runScenario(t, small, func(c *cluster) {
				c.fillEveryRegion()
				c.pounce("a node lists five copies", func() bool { return slices.ContainsFunc(c.running(), listsFive) })
				survivors := c.restartAllButTheFirstTwo()
				c.pass(30 * second)
				c.mustRecover(survivors)
			})
		}
	}
}
