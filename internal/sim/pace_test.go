package sim

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

var everyRegion = []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}

// manyRangesInUse gives us-east the leases of some hundreds of ranges, and has clients use a few others.
// There are enough clients to keep a node well above the rate from which it counts as serving.
func manyRangesInUse(t *testing.T, script func(c *cluster, home *node)) {
	slowtest.Skip(t)
	const ranges = 400
	runScenario(t, func(p *plan) {
		p.programs, p.clients, p.think, p.limits.Audits, p.limits.Checkpoints = []program{read}, 30, 20*ms, 0, 10*second
	}, func(c *cluster) {
		home := c.pin(world.USEast)
		var keys []base.Key
		for i := range ranges {
			keys = append(keys, base.Key(fmt.Sprintf("y%03d", i)))
		}
		c.must(home.Cluster().Split, keys...)
		c.settle()
		script(c, home)
	})
}

// mostInASecond lets the cluster settle, and returns the most by which a count rose in one second meanwhile.
func (c *cluster) mostInASecond(count func(core.Stats) int64) (most int64) {
	for end := c.Now() + patience; c.Now() < end; {
		before := total(c.nodes, count)
		c.pass(second)
		most = max(most, total(c.nodes, count)-before)
		if c.whole() {
			break
		}
	}
	return most
}

// The cluster's pace is 100 ranges a second, and so 500 replicas.
func TestMovesArePacedWhileClientsAreServed(t *testing.T) {
	manyRangesInUse(t, func(c *cluster, _ *node) {
		c.grow(everyRegion...)
		if most := c.mostInASecond(snapshotsSent); most == 0 || most > 550 {
			c.fail("%d replicas were started in one second", most)
		}
	})
}

func TestALeavingNodesLeasesStayInTheirRegion(t *testing.T) {
	runScenario(t, withItsOwnRanges(func(p *plan) { idle(p); p.nodes = append(p.nodes, world.USEast) }), func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "b", "c", "d", "e", "f", "g")
		c.pin(world.USEast)
		abroad := without(c.nodes, c.in(world.USEast)...)
		elections := func(s core.Stats) int64 { return s.Elections }
		before := total(abroad, elections)
		c.decommission(c.leaseholder("b"))
		c.settle()
		if won := total(abroad, elections) - before; won > 0 {
			c.fail("%d leases went to other regions", won)
		}
	})
}

func TestLeasesGoHomeAtAPaceWhileClientsAreServed(t *testing.T) {
	manyRangesInUse(t, func(c *cluster, home *node) {
		c.kill(home)
		c.pass(5 * time.Second)
		c.start(home)
		if most := c.mostInASecond(func(s core.Stats) int64 { return s.Elections }); most == 0 || most > 130 {
			c.fail("%d leases moved in one second", most)
		}
	})
}

// Under load every flush spans all keys, and every eighth rewrites a level of the store.
func TestRangesThatOnlyMoveShareTheirFlushes(t *testing.T) {
	manyRangesInUse(t, func(c *cluster, home *node) {
		before := home.rows.Metrics().Flushes
		c.grow(everyRegion...)
		c.settle()
		flushes := home.rows.Metrics().Flushes - before
		if flushes > 10 {
			c.fail("a node flushed %d times while half of its ranges left", flushes)
		}
	})
}
