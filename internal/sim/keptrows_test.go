package sim

import (
	"maps"
	"slices"
	"testing"

	"regionfast/internal/base"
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
