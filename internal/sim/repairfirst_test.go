package sim

import (
	"slices"
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// A new node in bucket 1 takes no rows, and the moves to it fill every place that the leaseholder's shards have.
// Then a node of bucket 0 is lost.
func TestARepairWaitsForNoStalledMove(t *testing.T) {
	slowtest.Skip(t)
	change := func(p *plan) {
		idle(p)
		p.nodes = append(p.nodes, world.EUWest)
		p.deadAfter, p.limits.Audits, p.limits.Checkpoints = 3*second, 0, 10*second
	}
	runScenario(t, withItsOwnRanges(change), func(c *cluster) {
		c.pin(world.USEast)
		c.splitInto("y", 800)
		c.settle()

		old := c.nodes[len(c.nodes)-1].ID
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Drop: true}, m.To > old && m.Port >= host.ShardPort
		})
		c.grow(world.USWest)
		c.pass(5 * second)
		lost := slices.MinFunc(c.in(world.EUWest), func(a, b *node) int { return a.Bucket - b.Bucket })
		c.kill(lost)
		c.within(20*second, "the lost node's replicas are rebuilt", func() bool {
			onLost := func(r kv.RangeStatus) bool { return slices.Contains(r.Replicas, lost.ID) }
			return !slices.ContainsFunc(c.in(world.USEast)[0].Cluster().Ranges(), onLost)
		})
		lift()
		c.start(lost)
	})
}
