package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func TestALeaseholderBoundsTheLocksOfOtherNodes(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.LockBytes = 1 << 20 }, func(c *cluster) {
		home := c.pin(world.USEast)
		gateways := without(c.nodes, home)
		// lockMuch locks 0.6 MB of keys that no row has.
		lockMuch := func(n *node) (txn kv.Txn, err error) {
			done := false
			n.process.Go(func() {
				txn = n.DB().Begin(kv.Options{})
				var ops []kv.Op
				for i := range 150 {
					key := base.Key(fmt.Sprintf("y%d-%03d%s", n.ID, i, strings.Repeat("x", 4000)))
					ops = append(ops, kv.Op{Kind: kv.Lock, Key: key})
				}
				err = txn.Statement(t.Context(), func() error { return txn.Do(t.Context(), ops) })
				done = true
			})
			c.within(patience, "the locks are answered", func() bool { return done })
			return txn, err
		}
		end := func(n *node, txn kv.Txn) {
			n.process.Go(txn.Rollback)
			c.pass(second)
		}
		for range 2 { // the first round's locks are given back
			first, firstErr := lockMuch(gateways[0])
			second, secondErr := lockMuch(gateways[1])
			if firstErr != nil || !errors.Is(secondErr, kv.ErrOutOfMemory) {
				c.fail("the two transactions got %v and %v", firstErr, secondErr)
			}
			c.mustCommit(adding("a0"))
			end(gateways[0], first)
			end(gateways[1], second)
		}
	})
}
