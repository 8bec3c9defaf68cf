package sim

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func TestAnIdleHolderOfALeaseholdersMemoryGivesWayToASmallerOne(t *testing.T) {
	small := func(p *plan) { idle(p); p.limits.LockBytes = 1 << 20 }
	knownbug.Expect(t, "new-leaseholder-memory-is-not-shared", symptomOf(t, small, func(c *cluster) error {
		gateways := without(c.nodes, c.pin(world.USEast))
		var ends []func()
		// lock locks so many keys of 4 KB, and leaves the transaction open.
		lock := func(n *node, keys int) error {
			return c.runIn(n, "the locks are answered", func() error {
				txn := n.DB().Begin(kv.Options{})
				ends = append(ends, func() { n.process.Go(txn.Rollback) })
				var ops []kv.Op
				for i := range keys {
					key := base.Key(fmt.Sprintf("y%d-%03d%s", n.ID, i, strings.Repeat("x", 4000)))
					ops = append(ops, kv.Op{Kind: kv.Lock, Key: key})
				}
				return txn.Statement(t.Context(), func() error { return txn.Do(t.Context(), ops) })
			})
		}
		if err := lock(gateways[0], 200); err != nil {
			c.fail("the first transaction got %v", err)
		}
		symptom := lock(gateways[1], 80)
		for _, end := range ends {
			end()
		}
		c.pass(second)
		return symptom
	}))
}
