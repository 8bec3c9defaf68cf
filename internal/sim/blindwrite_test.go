package sim

import (
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// One member writes a locked row without reading it, and also uses the row of all the others. They must not be refused
// with it, round after round, for as long as that lock is held.
func TestAGroupWaitsForTheLockOfARowThatItOnlyWrites(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		executor := c.in(world.USEast)[0]
		dawdle := func(s *session) error { return host.Sleep(s.ctx, s.process, 5*second) }
		c.send(c.in(world.USWest)[0], &order{statements: []statement{updating("a0", kv.Lock, kv.Wait), dawdle}})
		c.pass(second)
		blind := c.send(executor, shipped(overwriting("a0"), updating("e0", kv.Lock, kv.Wait)))
		var others []*call
		for range 20 {
			c.pass(50 * ms)
			others = append(others, c.send(executor, shipped(updating("e0", kv.Lock, kv.Wait))))
		}
		c.pass(second)
		for i, k := range others {
			if !k.done || k.err != nil {
				c.fail("member %d, which does not use the locked row, has ended: %t, with %v", i, k.done, k.err)
			}
		}
		if refused := executor.Stats().RefusedGroups; refused > 3 {
			c.fail("%d groups were refused", refused)
		}
		c.within(patience, "the blind write commits", func() bool { return blind.done && blind.err == nil })
	})
}
