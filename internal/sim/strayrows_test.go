package sim

import (
	"context"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// A new node has stored a part of a table when it is killed. Another node takes its place, and the table is dropped.
func TestAPartOfASnapshotDoesNotOutliveARestart(t *testing.T) {
	slow := func(p *plan) { idle(p); p.limits.ChunkBytes, p.catchUpRate, p.deadAfter = 2<<10, 16<<10, 2*second }
	runScenario(t, slow, func(c *cluster) {
		leader := c.pin(world.USEast)
		table := base.Span{Start: "t000001a", End: "t000001z"}
		c.must(leader.Cluster().Split, table.Start, table.End)
		c.mustRun(func(ctx context.Context, n *node) error {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			for _, key := range numbered("t000001b", 100) {
				txn.Put(key, row.Append(c.newRow(1), padding(1000)))
			}
			return txn.Commit(ctx)
		})
		c.settle()
		n := c.replace(c.in(world.USWest)[0])
		c.within(patience, "it has some rows", func() bool { return versionsIn(n, table) })
		assert.NoError(n.rows.Flush(), "flushing rows")
		c.kill(n)
		c.join([]world.Region{world.USWest}, "")
		c.pass(30 * second)
		c.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Discard(ctx, table, base.MaxTimestamp) })
		defer c.sever(bulk, n)() // or it would be given that range again, which clears the keys
		c.start(n)
		c.pass(30 * second)
		if versionsIn(n, table) {
			c.fail("%v has rows of the dropped table", n)
		}
	})
}
