package sim

// Scenarios for failovers that have more elections than the survivors can hold at once.

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// Shards that are 400 times slower stand for that many times the ranges, and the bound is made smaller too.
func TestMoreElectionsThanFitInTheirTimeoutsAllSucceed(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	crowded := func(p *plan) { manyRanges(p); p.cores, p.limits.Elections = 1, 8 }
	runScenarioUnder(t, *first, 1, withItsOwnRanges(crowded), func(c *cluster) {
		lost := c.pin(world.USEast)
		ranges := int64(len(c.splitInto("m", 800)) + 1)
		survivors := without(c.nodes, lost)
		before := total(survivors, elections)
		c.shardsSlower = 400
		c.kill(lost)
		start := c.Now()
		c.pass(3 * second)
		c.within(patience, "every range has a lease", func() bool { return leasedRanges(survivors[0]) == ranges })
		won := total(survivors, elections) - before
		t.Logf("%d ranges took %d elections, and %v", ranges, won, c.Now()-start)
		if won > ranges*5/4 {
			c.fail("%d ranges took %d elections", ranges, won)
		}
		c.shardsSlower = 0
	})
}

// Votes pass at once, and so the leaders are elected. The answers to their first entries then take seconds.
func TestNoNewLeaderStepsDownForBeingSlow(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		lost := c.pin(world.USEast)
		c.splitInto("m", 20)
		ranges := leasedRanges(c.nodes[0])
		survivors := without(c.nodes, lost)
		before := total(survivors, elections)
		c.kill(lost)
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Delay: 1100 * ms}, rangesOnly(m) && m.Class != host.Control && m.From.Node != m.To
		})
		c.pass(7 * second)
		lift()
		if won := total(survivors, elections) - before; won != ranges || leasedRanges(survivors[0]) != ranges {
			c.fail("after %d elections, %d of %d ranges have a lease", won, leasedRanges(survivors[0]), ranges)
		}
	})
}

func leasedRanges(by *node) (count int64) {
	for _, r := range by.Cluster().Ranges() {
		if r.Leaseholder != 0 {
			count++
		}
	}
	return count
}

// One election at a time would take over ten seconds to reach every range.
func TestElectionsGoFirstWhereRequestsWait(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, func(p *plan) { manyRanges(p); p.limits.Elections = 1 }, func(c *cluster) {
		lost := c.pin(world.USEast)
		keys := c.splitInto("m", 1200)
		survivors := without(c.nodes, lost)
		c.kill(lost)
		c.pass(3 * second)
		var wanted []base.Key
		for _, r := range survivors[0].Cluster().Ranges() {
			if r.Leaseholder == 0 && r.Span.Start >= keys[0] && len(wanted) < 10 {
				wanted = append(wanted, r.Span.Start)
			}
		}
		c.writeEach(survivors[0], wanted)
		c.pass(1500 * ms)
		if count := leasedRanges(survivors[0]); count > 800 {
			c.fail("%d ranges have had their election already", count)
		}
		for _, r := range survivors[0].Cluster().Ranges() {
			if r.Leaseholder == 0 && slices.Contains(wanted, r.Span.Start) {
				c.fail("a request still waits for the election of %v", r.Span)
			}
		}
	})
}
