package sim

import (
	"context"
	"maps"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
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

// missASplit has a node with some old rows miss the split that gives them to a new range, and starts it again. The new
// range's snapshot begins with newer rows, and takes seconds.
func (c *cluster) missASplit(meanwhile func()) (survivor *node, old []base.Key) {
	leader := c.pin(world.USEast)
	old = numbered("t000001x", 100)
	c.must(leader.Cluster().Split, "t000001a", "t000001z")
	c.putPadded(old)
	c.pass(10 * second)
	survivor = c.in(world.USWest)[0]
	c.kill(survivor)
	c.must(leader.Cluster().Split, "t000001m")
	c.putPadded(numbered("t000001n", 100))
	meanwhile()
	c.pass(30 * second)
	c.start(survivor)
	if !versionsIn(survivor, base.Point(old[0])) {
		c.fail("%v never had the old rows", survivor)
	}
	return survivor, old
}

func slowSnapshots(p *plan) {
	idle(p)
	p.lossy, p.limits.ChunkBytes, p.limits.LogBytes, p.catchUpRate = true, 2<<10, 1, 16<<10
}

// mustKeepAlone loses all nodes but one, does something to that one, and recovers from it.
func (c *cluster) mustKeepAlone(survivor *node, old []base.Key, befall func(*node)) {
	lost := without(c.nodes, survivor)
	for _, n := range lost {
		c.remove(n)
	}
	befall(survivor)
	c.pass(8 * second)
	c.giveUpOutcomes([]*node{survivor})
	c.force(survivor)
	c.mustServeAfterOverride(c.nodes)
	c.removeForGood(lost)
	c.pass(30 * second)
	if has := len(c.replicated(old)); has < len(old) {
		c.fail("%d of its %d old rows are left", has, len(old))
	}
}

// restartFlushed restarts a node that has all its writes on its disk.
func (c *cluster) restartFlushed(n *node) {
	assert.NoError(n.rows.Flush(), "flushing rows")
	c.kill(n)
	c.start(n)
}

// The only survivor had every row, missed a split, and had begun to receive the new range when the others were lost.
func TestAnOverrideKeepsTheOldRowsOfASurvivorThatHasHalfASnapshot(t *testing.T) {
	newer := base.Span{Start: "t000001n", End: "t000001o"}
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, slowSnapshots, func(c *cluster) {
				survivor, old := c.missASplit(func() {})
				c.within(patience, "it has some newer rows", func() bool { return versionsIn(survivor, newer) })
				c.mustKeepAlone(survivor, old, func(n *node) {
					if restarts {
						c.restartFlushed(n)
					}
				})
			})
		})
	}
}

// The only survivor has been brought past the split, and has nothing of the new range yet. It restarts before the command.
func TestAnOverrideKeepsTheOldRowsOfASurvivorThatHasRestarted(t *testing.T) {
	runScenario(t, slowSnapshots, func(c *cluster) {
		survivor, old := c.missASplit(func() {})
		c.within(patience, "its replica is cut short", func() bool { return lacksReplica(survivor, old[0]) })
		c.mustKeepAlone(survivor, old, c.restartFlushed)
	})
}

// The half that kept the range's id has been dropped, so its snapshot wipes the survivor's replica of both.
func TestAnOverrideKeepsTheOldRowsOfASurvivorThatMissedTheDropOfTheirNeighbours(t *testing.T) {
	runScenario(t, slowSnapshots, func(c *cluster) {
		survivor, old := c.missASplit(func() {
			left := base.Span{Start: "t000001a", End: "t000001m"}
			c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Discard(ctx, left, base.MaxTimestamp) })
		})
		c.within(patience, "its replica is cut short", func() bool { return lacksReplica(survivor, old[0]) })
		c.mustKeepAlone(survivor, old, func(*node) {})
	})
}

// lacksReplica reports whether a node has replicas, and none with a key.
func lacksReplica(n *node, key base.Key) bool {
	reports := n.Inspector().Reports(nil)
	return len(reports) > 0 && !slices.ContainsFunc(reports, func(r replica.Report) bool { return r.Span.Contains(key) })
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

// Every node has all of the old rows to begin with, and stays a member of every range. The survivors fall behind by more
// than the log holds, and the others are lost while slow snapshots bring them past splits and merges.
func TestAnOverrideKeepsEveryOldRowAmidSnapshotsAndRestarts(t *testing.T) {
	runScenario(t, func(p *plan) {
		p.lossy, p.limits.MergeAfter, p.clients = true, 200*ms, 1
		p.limits.ChunkBytes, p.limits.LogBytes, p.catchUpRate = 2<<10, 1, 16<<10
	}, func(c *cluster) {
		var keys []base.Key
		for i := range groups * perGroup {
			keys = append(keys, account(i)+"old", account(i)+"older")
		}
		c.putPadded(keys)
		c.pass(10 * second)
		nodes := slices.Clone(c.nodes)
		c.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		survivors := nodes[:1+c.rand.IntN(2)]
		lost := nodes[len(survivors):]
		end := c.Now() + 10*second + c.upTo(15*second)
		c.faults = []fault{split, moveHome}
		c.churn(end)
		for c.Now() < end {
			n := oneOf(c.rand, survivors...)
			c.kill(n)
			c.pass(c.upTo(10 * second))
			c.start(n)
			c.pass(c.upTo(6 * second))
		}
		for _, n := range lost {
			c.remove(n)
		}
		for _, n := range survivors {
			c.pass(c.upTo(2 * second))
			oneOf(c.rand, func(*node) {}, c.kill, c.cutPower, c.restartFlushed)(n)
			c.start(n)
		}
		c.pass(8 * second)
		before := c.describe()
		c.giveUpOutcomes(survivors)
		c.force(oneOf(c.rand, survivors...))
		c.mustServeAfterOverride(c.nodes)
		c.removeForGood(lost)
		c.settle()
		has := c.replicated(keys)
		if gone := slices.DeleteFunc(keys, func(key base.Key) bool { return has[key] }); len(gone) > 0 {
			c.fail("the rows %q are gone. Before:\n%s\nAfter:\n%s", gone, before, c.describe())
		}
	})
}
