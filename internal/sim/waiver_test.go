package sim

import (
	"context"
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// Two old disks and one node that stays down: recover only clears the doubt, seizes no range, and loses a commit.
func TestARecoveryThatOnlyClearsDoubtIsCounted(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		c.pass(3 * second)
		c.backUp(leader)
		c.backUp(others[0])
		lift := c.sever(replication, others[2:]...)
		k := c.send(leader, &order{statements: []statement{overwriting("new")}})
		c.watch("it commits", func() bool { return k.done && k.err == nil })
		c.remove(others[1])
		c.restore(leader)
		c.restore(others[0])
		lift()
		c.startAll()
		c.pass(10 * second)
		c.force(others[2])
		c.mustServeAfterOverride(c.nodes)
		ops := []kv.Op{{Kind: kv.Get, Key: "new"}}
		c.mustRun(func(ctx context.Context, n *node) error {
			txn := n.DB().Begin(kv.Options{})
			defer txn.Rollback()
			return txn.Statement(ctx, func() error { return txn.Do(ctx, ops) })
		})
		c.pass(5 * second)
		for _, n := range c.running() {
			if ops[0].Row == nil && n.Cluster().UnsafeRecoveries() == 0 && n.Cluster().Waiver() == 0 {
				c.fail("a commit is lost, and some node knows of no unsafe recovery")
			}
		}
		// It must outlive a restart, which may come before the catalog has been mended.
		c.kill(leader)
		c.start(leader)
		c.within(patience, "it is ready", leader.Ready)
		if ops[0].Row == nil && leader.Cluster().UnsafeRecoveries() == 0 && leader.Cluster().Waiver() == 0 {
			c.fail("a restart has forgotten the unsafe recovery")
		}
		c.removeForGood(others[1:2])
	})
}
