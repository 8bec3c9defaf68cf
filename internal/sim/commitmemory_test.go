package sim

import (
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func TestALeaseholderBoundsTheLargeCommitsOfAllNodes(t *testing.T) {
	runScenario(t, func(p *plan) { threeIdle(p); p.limits.LockBytes = 3 << 19 }, func(c *cluster) {
		// write commits 400 KB, where 512 KiB may be unresolved. Its keys are below those that histories cover.
		write := func(n *node, key base.Key) error {
			return c.runIn(n, "the commit ends", func() error {
				txn := n.DB().Begin(kv.Options{})
				txn.Put(key, make([]byte, 400_000))
				return txn.Commit(t.Context())
			})
		}
		var first error
		held := true
		c.drop(func(m world.Message) bool { // the first is admitted, and no follower hears of it
			_, request := requestIn(m)
			return held && !request && len(m.Data) > 300_000
		})
		ended := false
		c.nodes[0].process.Go(func() {
			txn := c.nodes[0].DB().Begin(kv.Options{})
			txn.Put("\x0ffirst", make([]byte, 400_000))
			first = txn.Commit(t.Context())
			ended = true
		})
		c.pass(second / 2)
		if err := write(c.nodes[1], "\x0fsecond"); !errors.Is(err, kv.ErrOutOfMemory) {
			c.fail("beside a large commit, another got %v", err)
		}
		held = false
		c.within(patience, "the first ends", func() bool { return ended })
		c.pass(2 * second)
		if err := write(c.nodes[1], "\x0fsecond"); err != nil || first != nil {
			c.fail("one after the other, they got %v and %v", first, err)
		}
	})
}
