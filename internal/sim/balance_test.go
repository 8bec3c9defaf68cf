package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

func rangesShed(s core.Stats) int64 { return s.RangesShed }

// firstNodeIsBusy has the founder report much more CPU than the others, whatever it does.
func firstNodeIsBusy(p *plan) {
	p.balanceEvery = second
	p.utilization = func(_ *cluster, n *node) float64 {
		if n.ID == 1 {
			return 0.9
		}
		return 0.4
	}
}

// spreadOverUSEast splits the clients' keys into several ranges, all at home in us-east.
func (c *cluster) spreadOverUSEast() {
	var keys []base.Key
	for range 40 {
		keys = append(keys, c.key())
	}
	c.must(c.nodes[0].Cluster().Split, keys...)
	c.pin(world.USEast)
}

func TestABusyNodeShedsItsRangesToItsRegion(t *testing.T) {
	runScenario(t, func(p *plan) {
		firstNodeIsBusy(p)
		p.nodes = append(p.nodes, p.nodes...)
		// A node sheds nothing below 50 requests a second. Writers alone wait for each other, and make fewer.
		p.programs, p.clients, p.think = append(p.programs, slices.Repeat([]program{read}, 40)...), 30, 20*ms
		p.utilization = func(*cluster, *node) float64 { return 0.4 } // or it might have finished before it is counted
	}, func(c *cluster) {
		c.spreadOverUSEast()
		firstNodeIsBusy(c.plan)
		busy := c.nodes[0]
		before := busy.Stats().Leases
		c.within(patience, "it has fewer leases", func() bool { return busy.Stats().Leases < before })
		c.settle()
		if shed := total(c.nodes[1:], rangesShed); shed > 0 {
			c.fail("the quiet nodes shed %d ranges", shed)
		}
	})
}

// With three nodes in one region every node has every range, and only the leases can move.
func TestABusyNodeHandsLeasesToReplicasInItsRegion(t *testing.T) {
	runScenario(t, func(p *plan) {
		firstNodeIsBusy(p)
		p.nodes = []world.Region{world.USEast, world.USEast, world.USEast}
	}, func(c *cluster) {
		c.spreadOverUSEast()
		c.within(patience, "the others have leases", func() bool {
			return c.nodes[1].Stats().Leases > 0 && c.nodes[2].Stats().Leases > 0
		})
	})
}

func liveInEUWest(n kv.NodeStatus) bool { return n.Live && n.Region == world.EUWest.String() }

func TestNoRangeIsShedWhileARegionIsDown(t *testing.T) {
	// Until the node has noticed the loss it may rightly shed a range, so it is busy only from then on.
	down := func(c *cluster) bool {
		return len(c.running()) < len(c.nodes) && !slices.ContainsFunc(c.nodes[0].Cluster().Nodes(), liveInEUWest)
	}
	runScenario(t, func(p *plan) {
		p.nodes = append(p.nodes, p.nodes...)
		p.balanceEvery = second
		p.utilization = func(c *cluster, n *node) float64 {
			if n.ID == 1 && down(c) {
				return 0.9
			}
			return 0.4
		}
	}, func(c *cluster) {
		c.spreadOverUSEast()
		for _, n := range c.in(world.EUWest) {
			c.kill(n)
		}
		c.pass(15 * second)
		if shed := total(c.running(), rangesShed); shed > 0 {
			c.fail("%d ranges were shed", shed)
		}
	})
}

// The nodes take turns at being busy, so ranges keep moving while nodes and links fail.
func TestRangesAreShedThroughFaults(t *testing.T) {
	runScenario(t, func(p *plan) {
		p.nodes = append(p.nodes, p.nodes...)
		p.programs = programs
		p.balanceEvery = 500 * ms
		p.utilization = func(c *cluster, n *node) float64 {
			if n.region == world.USEast && n.Bucket == int(c.Now()/(6*second))%2 {
				return 0.9
			}
			return 0.4
		}
	}, func(c *cluster) {
		c.spreadOverUSEast()
		c.within(patience, "a range is shed", func() bool { return total(c.running(), rangesShed) > 0 })
		storm(c)
	})
}

// busiest returns the highest share of its CPU that any node uses while some time passes.
func (l *loadTest) busiest(d time.Duration) (share float64) {
	before := map[*node]time.Duration{}
	for _, n := range l.nodes {
		before[n] = n.process.CPUTime()
	}
	l.pass(d)
	for _, n := range l.nodes {
		share = max(share, float64(n.process.CPUTime()-before[n])/float64(d))
	}
	return share
}

func (l *loadTest) describeLast(d time.Duration, busiest float64) string {
	p := l.period(l.Now()-d, l.Now()-second)
	return fmt.Sprintf("the busiest node uses %.0f%%, p50 is %v and p99 %v; %d ranges, of which %d were shed",
		100*busiest, p.percentile(50).Round(ms), p.percentile(99).Round(ms),
		len(l.nodes[0].Cluster().Ranges()), total(l.nodes, rangesShed))
}

// One node in fifteen is a third slower than the rest, and another has the merchant.
func TestOverloadUnevenNodesAreEvenedOut(t *testing.T) {
	if !*overload {
		t.Skip("takes minutes; run it with -overload")
	}
	t.Parallel()
	underLoadOn(t, *overloadSeeds, 3, ledgerLayout{rangesPerRegion: 40, together: true}, func(l *loadTest, _ uint64) {
		l.in(world.USWest)[0].process.SlowDown(1.4)
		l.warmUp(1.5 * *peak)
		var shares []float64
		for range 9 {
			shares = append(shares, l.busiest(10*second))
			l.logEvent("%s", l.describeLast(10*second, shares[len(shares)-1]))
		}
		l.require(shares[8] < 0.9*shares[0], "the busiest node went from %.0f%% to %.0f%%", 100*shares[0], 100*shares[8])
	})
}

func TestOverloadWithNoSplitsAndNoHomes(t *testing.T) {
	if !*overload {
		t.Skip("takes minutes; run it with -overload")
	}
	t.Parallel()
	medians := map[bool]time.Duration{}
	for _, unplaced := range []bool{false, true} {
		layout := ledgerLayout{rangesPerRegion: 20, together: true, unplaced: unplaced}
		underLoadOn(t, 1, 2, layout, func(l *loadTest, _ uint64) {
			l.warmUp(1.4 * *peak)
			for range 4 {
				l.logEvent("%s", l.describeLast(10*second, l.busiest(10*second)))
			}
			medians[unplaced] = l.period(l.Now()-10*second, l.Now()-second).percentile(50)
			l.require(medians[unplaced] <= medians[false]*12/10, "the median is %v", medians[unplaced].Round(ms))
		})
	}
}

// Each region uses a stretch of one table, and nobody has said so.
func TestARangeSplitsBetweenTheRegionsThatUseIt(t *testing.T) {
	underLoadOn(t, 1, 1, ledgerLayout{together: true, unplaced: true}, func(l *loadTest, _ uint64) {
		leasedAtHome := func(table byte) bool {
			return !slices.ContainsFunc(everyRegion, func(r world.Region) bool {
				holder := l.leaseholder(l.ledger.key(ledgerAccount{r, accountsPerRegion / 4}, table))
				return holder.region != r
			})
		}
		l.offer(80)
		l.within(30*second, "the leases are near their clients", func() bool {
			return leasedAtHome(accountsTable) && leasedAtHome(keysTable)
		})
	})
}
