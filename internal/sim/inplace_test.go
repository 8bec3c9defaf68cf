package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
)

// mergingInPlace has no entry carry more than one version.
func mergingInPlace(p *plan) { merging(p); p.limits.CarriedBytes = 1 }

// fillRanges starts so many ranges that may merge, each with some rows of 4 KiB, and returns the rows' keys.
func (c *cluster) fillRanges(ranges, rows int) (keys []base.Key) {
	n := c.nodes[0]
	var starts []base.Key
	for i := range ranges {
		starts = append(starts, base.Key(fmt.Sprintf("t%03d", i)))
		for j := range rows {
			keys = append(keys, starts[i]+base.Key(fmt.Sprint(j)))
		}
	}
	c.must(n.Cluster().Split, starts...)
	c.must(func(ctx context.Context, _ []base.Key) error {
		txn := n.DB().Begin(kv.Options{})
		for _, key := range keys {
			noise := padding(4 << 10)
			for i := range noise.Bytes {
				noise.Bytes[i] = byte(c.rand.Uint32())
			}
			txn.Put(key, row.Append(c.newRow(1), noise))
		}
		return txn.Commit(ctx)
	})
	c.settle()
	c.must(n.Cluster().Unpin, starts[1:]...)
	return keys
}

// mustHaveRows looks into the stores, until a node has a replica with each of the rows.
func (c *cluster) mustHaveRows(n *node, keys []base.Key) {
	c.within(patience, fmt.Sprint(n, " has all the rows"), func() bool {
		reader := n.rows.NewReader()
		defer reader.Close()
		reports := c.inspect()
		return !slices.ContainsFunc(keys, func(key base.Key) bool {
			stored, _, _ := reader.Get(key, base.MaxTimestamp)
			holds := func(r replica.Report) bool { return c.node(r.Replica.Node()) == n && r.Span.Contains(key) }
			return stored == nil || !slices.ContainsFunc(reports, holds)
		})
	})
}

// mustKeepRows wants every replica to have its rows, at the end of a scenario. It then deletes them, since the history
// knows nothing of them.
func (c *cluster) mustKeepRows(keys []base.Key) {
	c.settle()
	for _, r := range c.inspect() {
		outside := func(key base.Key) bool { return !r.Span.Contains(key) }
		c.mustHaveRows(c.node(r.Replica.Node()), slices.DeleteFunc(slices.Clone(keys), outside))
	}
	c.mustRun(func(ctx context.Context, n *node) error {
		txn := n.DB().Begin(kv.Options{})
		for _, key := range keys {
			txn.Put(key, nil)
		}
		return txn.Commit(ctx)
	})
}

// The ranges begin on different nodes, and the waits are a server's.
func TestMergesInPlaceLeaveFewRangesFiveMinutesAfterALoad(t *testing.T) {
	slowtest.Skip(t)
	const ranges, rows, rangeBytes = 100, 2, 1 << 20
	runScenarioUnder(t, *first, 1, func(p *plan) {
		idle(p)
		p.nodes = slices.Repeat(p.nodes, 3)
		p.limits.MergeAfter, p.limits.Checkpoints = replica.DefaultLimits.MergeAfter, replica.DefaultLimits.Checkpoints
		p.limits.RangeBytes, p.limits.CarriedBytes = rangeBytes, 1
	}, func(c *cluster) {
		keys := c.fillRanges(ranges, rows)
		const most = 1 + ranges*rows*4<<10/(rangeBytes/8) + 1 // the first range has none of the rows
		began := c.Now()
		c.within(5*time.Minute, "few ranges are left", func() bool { return len(rangesOfRows(c.nodes[0])) <= most })
		t.Logf("that took %v", c.Now()-began)
		c.mustKeepRows(keys)
	})
}

func TestMergesInPlaceSurviveAFaultWhileFrozen(t *testing.T) {
	runScenario(t, func(p *plan) { mergingInPlace(p); p.programs, p.clients = programs, 4 }, func(c *cluster) {
		for range 3 {
			c.strikeWhileFrozen(func(left, right *node) {
				c.pass(c.upTo(600 * ms))
				c.aimedAt = oneOf(c.rand, left, right)
				oneOf(c.rand, killSome, killAll, blackout, pauseSome, isolateSome, cutTraffic, stallDisk)(c)
			})
		}
	})
}

// awaitMerge returns as soon as some node has applied one.
func (c *cluster) awaitMerge() {
	for end := c.Now() + patience; c.reshapedSoFar().Merges == 0; c.pass(2 * ms) {
		if c.Now() > end {
			c.fail("no ranges merged")
		}
	}
}

// No checkpoint comes, and the entry of the merge has no rows. So they must be on the disks when it is decided.
func TestMergesInPlaceSurviveABlackout(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); mergingInPlace(p); p.limits.Checkpoints = time.Minute }, func(c *cluster) {
		keys := c.fillRanges(2, 3)
		c.awaitMerge()
		c.pass(c.upTo(200 * ms))
		blackout(c)
		c.heal()
		c.mustStartAt("", "t000")
		c.mustKeepRows(keys)
	})
}

func TestMergesInPlaceWaitForAReplicaThatIsAway(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); mergingInPlace(p); p.limits.MergeAfter = 5 * second }, func(c *cluster) {
		keys := c.fillRanges(2, 3)
		away := without(c.nodes, c.nodes[0], c.leaseholder("t000"), c.leaseholder("t001"))[0]
		c.pounce("the right range freezes", func() bool {
			return slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Frozen })
		})
		c.kill(away)
		c.pass(20 * second)
		c.mustStartAt("", "t000", "t001")
		c.mustHaveRows(c.nodes[0], keys)
		c.start(away)
		c.mustStartAt("", "t000")
		c.mustKeepRows(keys)
	})
}

// The copy has both ranges, but none of the rows. Its log of the left range is then brought up to the merge.
func TestMergesInPlaceSendTheRowsToANodeThatHasLostThem(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); mergingInPlace(p); p.limits.Checkpoints = time.Minute }, func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "t000", "t001")
		c.settle()
		old := without(c.nodes, c.nodes[0])[0]
		c.backUp(old)
		keys := c.fillRanges(2, 3)
		c.awaitMerge()
		c.restore(old)
		c.start(old)
		c.settle()
		c.mustKeepRows(keys)
	})
}

func TestMergesInPlaceKeepTheirRowsThroughAnUnsafeRecovery(t *testing.T) {
	runScenario(t, func(p *plan) { idleAndLossy(p); mergingInPlace(p) }, func(c *cluster) {
		keys := c.fillRanges(2, 3)
		c.pounce("the right range freezes", func() bool {
			return slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Frozen })
		})
		c.pass(c.upTo(900 * ms))
		survivor := oneOf(c.rand, c.nodes...)
		dead := without(c.nodes, survivor)
		for _, n := range dead {
			c.remove(n)
		}
		c.pass(5 * second)
		c.force(survivor)
		c.mustServeAfterOverride(c.nodes)
		c.mustHaveRows(survivor, keys)
		c.removeForGood(dead)
	})
}
