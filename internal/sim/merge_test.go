package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func merging(p *plan) { p.limits.MergeAfter, p.splits = 300*ms, 0 }

// must runs a command on some keys to its end.
func (c *cluster) must(command func(context.Context, []base.Key) error, keys ...base.Key) {
	done := false
	c.nodes[0].process.Go(func() { done = command(context.Background(), keys) == nil })
	c.within(patience, "the command succeeds", func() bool { return done })
}

func (c *cluster) discard(span base.Span) {
	c.must(func(ctx context.Context, _ []base.Key) error {
		return c.nodes[0].Cluster().Discard(ctx, span, base.MaxTimestamp)
	})
}

func (c *cluster) mustStartAt(keys ...base.Key) {
	c.within(patience, "the ranges start where they should", func() bool {
		return slices.EqualFunc(rangesOfRows(c.nodes[0]), keys, func(r kv.RangeStatus, key base.Key) bool { return r.Span.Start == key })
	})
}

// reshapedSoFar is for scenarios in which no node restarts.
func (c *cluster) reshapedSoFar() (sum Reshaped) {
	for _, n := range c.nodes {
		sum.Add(Reshaped{Merges: n.Stats().Merges, Thaws: n.Stats().Thaws})
	}
	return sum
}

func TestMergesKeepPinsAndHomes(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.clients = 2 }, func(c *cluster) {
		n := c.nodes[0]
		c.must(n.Cluster().Split, "b", "c", "d", "e", "f")
		c.must(func(ctx context.Context, _ []base.Key) error {
			return n.Cluster().SetHome(ctx, base.Span{Start: "e", End: base.MaxKey}, world.EUWest.String())
		})
		c.must(n.Cluster().Unpin, "b", "d", "e", "f")
		c.mustStartAt("", "c", "e")
		c.pass(5 * second)
		c.mustStartAt("", "c", "e")
	})
}

func TestMergesTakeADroppedTablesRangesAway(t *testing.T) {
	runScenario(t, merging, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "t", "t1", "t2", "t3", "t4", "t5", "t6", "t7", "t8", "t9", "u")
		c.discard(base.Span{Start: "t", End: "u"})
		c.mustStartAt("", "u")
	})
}

func TestMergesLeaveWarmRangesAlone(t *testing.T) {
	runScenario(t, func(p *plan) {
		busy(read)(p)
		p.limits.MergeAfter, p.limits.RangeRate, p.splits = 4*second, 20, 0
	}, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "d")
		c.must(c.nodes[0].Cluster().Unpin, "d")
		c.pass(15 * second)
		if len(c.nodes[0].Cluster().Ranges()) < 2 {
			c.fail("two busy ranges merged")
		}
	})
}

// Every kind of transaction, and nodes that share no ranges, with no fault to hide behind.
func TestMergesUnderTraffic(t *testing.T) {
	runScenario(t, func(p *plan) {
		merging(p)
		p.nodes, p.programs, p.clients = append(p.nodes, p.nodes...), programs, 5
	}, func(c *cluster) {
		c.within(10*patience, "ranges merge", func() bool {
			c.churn(c.Now() + 5*second)
			c.pass(5 * second)
			return c.reshapedSoFar().Merges >= 5
		})
	})
}

// strikeWhileFrozen splits a range, and strikes as soon as the right half is frozen.
func (c *cluster) strikeWhileFrozen(strike func(left, right *node)) {
	c.must(c.nodes[0].Cluster().Split, "d")
	c.nodes[0].process.Go(func() { _ = c.nodes[0].Cluster().Unpin(context.Background(), []base.Key{"d"}) })
	var right *node
	for end := c.Now() + patience; right == nil; c.pass(5 * ms) {
		for _, r := range c.inspect() {
			if r.Frozen && r.Leads {
				right = c.node(r.Replica.Node())
			}
		}
		if c.Now() > end {
			c.fail("no range froze\n%s", c.describe())
		}
	}
	c.pass(c.upTo(oneOf(c.rand, ms, 300*ms)))
	strike(c.leaseholder("a"), right)
	c.pass(c.upTo(4 * second))
	c.heal()
	c.mustRecover(c.nodes)
}

func TestMergesSurviveAFaultWhileFrozen(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.programs, p.clients = programs, 4 }, func(c *cluster) {
		for range 3 {
			c.strikeWhileFrozen(func(left, right *node) {
				c.aimedAt = oneOf(c.rand, left, right)
				oneOf(c.rand, killSome, killAll, blackout, pauseSome, isolateSome, cutTraffic, stallDisk)(c)
			})
		}
	})
}

// The split races with the merge, so the scenario goes on until it has won at least once.
func TestMergesThawIfTheLeftMovesOn(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.clients = 3 }, func(c *cluster) {
		for round := 0; round < 3 || c.reshapedSoFar().Thaws == 0; round++ {
			if round == 50 {
				c.fail("no range thawed")
			}
			c.strikeWhileFrozen(func(left, _ *node) { c.splitAt(left, c.anyAccount(), base.Key(fmt.Sprint("a", round, "x"))) })
		}
	})
}

// No checkpoint comes between the splits, the merges and the crash, so each range must be found again in the logs.
func TestMergesSurviveRestartsOfEverything(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.clients, p.limits.Checkpoints = 2, 10*second }, func(c *cluster) {
		n := c.nodes[0]
		c.must(n.Cluster().Split, "b")
		c.must(n.Cluster().Split, "d")
		c.must(n.Cluster().Unpin, "b")
		for end := c.Now() + patience; c.reshapedSoFar().Merges == 0; c.pass(10 * ms) {
			if c.Now() > end {
				c.fail("no ranges merged")
			}
		}
		c.pass(c.upTo(400 * ms))
		oneOf(c.rand, killAll, blackout)(c)
		c.heal()
		c.mustStartAt("", "d")
	})
}

// The copy is from when the founder was the only voter of a range that has since been merged away.
func TestMergesOutliveAnOldCopyOfTheRightRange(t *testing.T) {
	runScenario(t, func(p *plan) { merging(p); p.nodes, p.clients = p.nodes[:1], 2 }, func(c *cluster) {
		founder := c.nodes[0]
		c.must(founder.Cluster().Split, "d")
		c.pass(2 * second)
		c.sever(replication, founder)
		c.grow(world.USCentral, world.USWest, world.EUWest, world.EUCentral)
		c.pass(2 * second)
		c.backUp(founder)
		c.filters = nil
		c.settle()
		c.must(founder.Cluster().Unpin, "d")
		c.mustStartAt("")
		c.pass(2 * second)
		c.sever(func(m world.Message) bool { return m.Port == host.DirectoryPort }, founder)
		c.sever(bulk, founder)
		c.restore(founder)
		c.start(founder)
		c.pass(10 * second)
	})
}

// Within one region a merge is over before the right's last read is closed, so only the mark keeps a late prepare
// from slipping under it. That is too rare to wait for: the mark itself is watched.
func TestMergesKeepTheMark(t *testing.T) {
	runScenario(t, func(p *plan) {
		busy(func(c *cluster, o *order) { o.planned, o.statements = false, []statement{doing(kv.Op{Key: "d0"})} })(p)
		p.nodes, p.splits, p.limits.MergeAfter = []world.Region{world.USEast, world.USEast, world.USEast}, 0, 80*ms
	}, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "b")
		c.pass(second)
		c.nodes[0].process.Go(func() { _ = c.nodes[0].Cluster().Unpin(context.Background(), []base.Key{"b"}) })
		var served base.Timestamp
		for end := c.Now() + second; c.Now() < end; c.pass(ms / 2) {
			for _, n := range c.nodes {
				for _, lease := range n.Inspector().Leases(nil) {
					if lease.Span.Start == "b" {
						served = max(served, lease.MaxServed)
					} else if lease.Span.Contains("d0") && lease.MaxServed < served {
						c.fail("the merged range would write %v below a read", served.Sub(lease.MaxServed))
					}
				}
			}
		}
		if served == 0 || c.reshapedSoFar().Merges == 0 {
			c.fail("no merge was watched")
		}
		c.mustStartAt("")
	})
}

// Its rows are large, so there are few versions for its size, and they take up their files after they are collected.
func TestMergesTakeAwayARangeThatDeletesHaveEmptied(t *testing.T) {
	runScenario(t, func(p *plan) {
		idle(p)
		merging(p)
		p.limits.Retention, p.limits.RangeBytes = 2*second, 8<<20 // so its rows are too many to merge
	}, func(c *cluster) {
		n := c.nodes[0]
		writeAll := func(bytes int) {
			c.must(func(ctx context.Context, _ []base.Key) error {
				txn := n.DB().Begin(kv.Options{})
				for i := range 600 {
					var row []byte
					for len(row) < bytes {
						row = binary.BigEndian.AppendUint64(row, c.rand.Uint64())
					}
					txn.Put(base.Key(fmt.Sprint("t", i)), row)
				}
				return txn.Commit(ctx)
			})
		}
		c.must(n.Cluster().Split, "t")
		writeAll(4 << 10)
		c.must(n.Cluster().Unpin, "t")
		c.pass(4 * second)
		c.mustStartAt("", "t")
		writeAll(0)
		c.pass(10 * second)
		c.mustStartAt("")
	})
}
