package sim

import "testing"

// A fault slows a few handovers down in the same way. At their pace the last of the queue would wait for 30 s.
func TestNoTransactionIsRefusedForACrowdAfterAShortWait(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.sendMany(5, func() *order { return teller(1300*ms, "a0") })
		c.pass(4 * second)
		calls := c.sendMany(20, func() *order { return limited(teller(0, "a0")) })
		c.within(20*second, "all commit", allCommitted(calls...))
	})
}
