package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// replicated returns those of some keys that have a row in a replica on a running node.
func (c *cluster) replicated(keys []base.Key) map[base.Key]bool {
	found := map[base.Key]bool{}
	for _, r := range c.inspect() {
		reader := c.node(r.Replica.Node()).rows.NewReader()
		_ = reader.Scan(r.Span, base.MaxTimestamp, false, func(key base.Key, _ []byte, _ base.Version) bool {
			if r.Applied > 0 && slices.Contains(keys, key) {
				found[key] = true
			}
			return true
		})
		reader.Close()
	}
	return found
}

// The rows are written once, long before. The survivors fall behind in turns, while ranges split, merge and move.
func TestAnOverrideKeepsEveryOldRowThatASurvivorHas(t *testing.T) {
	runScenario(t, func(p *plan) {
		p.lossy, p.limits.MergeAfter, p.clients = true, 200*ms, 1
	}, func(c *cluster) {
		var keys []base.Key
		for i := range groups * perGroup {
			keys = append(keys, account(i)+"old")
		}
		c.mustCommit(overwriting(keys...))
		if c.oneIn(2) {
			c.grow(c.plan.nodes[:1+c.rand.IntN(5)]...)
		}
		c.settle()
		nodes := slices.Clone(c.nodes)
		c.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		survivors := nodes[:1+c.rand.IntN((len(nodes)+1)/2)]
		lost := nodes[len(survivors):]
		end := c.Now() + 5*second + c.upTo(8*second)
		c.faults = []fault{split, moveHome}
		c.churn(end)
		lift := func() {}
		for c.Now() < end {
			lift()
			kind := oneOf(c.rand, replication, bulk, someShards(c.rand.Uint64()), someShards(c.rand.Uint64()))
			lift = c.sever(kind, oneOf(c.rand, survivors...), oneOf(c.rand, survivors...))
			if c.oneIn(3) {
				moveHome(c)
			}
			c.pass(c.upTo(5 * second))
		}
		for _, n := range lost {
			c.remove(n)
		}
		lift()
		for _, n := range survivors {
			oneOf(c.rand, func(*node) {}, func(*node) {}, c.kill, c.cutPower)(n)
			c.start(n)
		}
		c.pass(8 * second)
		had := c.replicated(keys)
		before := c.describe()
		c.giveUpOutcomes(survivors)
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(c.nodes)
		c.removeForGood(lost)
		c.settle()
		has := c.replicated(keys)
		maps.DeleteFunc(had, func(key base.Key, _ bool) bool { return has[key] })
		if len(had) > 0 {
			c.fail("survivors had the rows %q, which are gone. Before:\n%s\nAfter:\n%s", slices.Sorted(maps.Keys(had)), before, c.describe())
		}
	})
}

// The only survivor had every row, missed a split, and had begun to receive the new range when the others were lost.
func TestAnOverrideKeepsTheOldRowsOfASurvivorThatHasHalfASnapshot(t *testing.T) {
	slow := func(p *plan) {
		idle(p)
		p.lossy, p.limits.ChunkBytes, p.limits.LogBytes, p.catchUpRate = true, 2<<10, 1, 16<<10
	}
	knownbug.Allow(t, "recover-half-snapshot", symptomOf(t, slow, func(c *cluster) error {
		leader := c.pin(world.USEast)
		old, newer := numbered("t000001x", 100), numbered("t000001n", 100)
		c.must(leader.Cluster().Split, "t000001a", "t000001z")
		c.putPadded(old)
		c.pass(10 * second)
		survivor := c.in(world.USWest)[0]
		c.kill(survivor)
		c.must(leader.Cluster().Split, "t000001m")
		c.putPadded(newer)
		c.pass(30 * second)
		c.start(survivor)
		if !versionsIn(survivor, base.Point(old[0])) {
			c.fail("%v never had the old rows", survivor)
		}
		arriving := base.Span{Start: "t000001n", End: "t000001o"}
		c.within(patience, "it has some newer rows", func() bool { return versionsIn(survivor, arriving) })
		lost := without(c.nodes, survivor)
		for _, n := range lost {
			c.remove(n)
		}
		c.pass(8 * second)
		c.giveUpOutcomes([]*node{survivor})
		c.force(survivor)
		c.mustServeAfterOverride(c.nodes)
		c.removeForGood(lost)
		c.pass(30 * second)
		if has := len(c.replicated(old)); has < len(old) {
			return fmt.Errorf("%d of its %d old rows are left", has, len(old))
		}
		return nil
	}))
}

// putPadded commits a row of a kilobyte at each key.
func (c *cluster) putPadded(keys []base.Key) {
	c.mustRun(func(ctx context.Context, n *node) error {
		txn := n.DB().Begin(kv.Options{})
		defer txn.Rollback()
		for _, key := range keys {
			txn.Put(key, row.Append(c.newRow(1), padding(1000)))
		}
		return txn.Commit(ctx)
	})
}
