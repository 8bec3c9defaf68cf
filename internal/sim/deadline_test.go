package sim

// Scenarios for what does and does not count towards a transaction's deadline.

import (
	"testing"

	"regionfast/internal/kv"
)

// Its time has run out before it comes to the row. PostgreSQL would have it wait for the holder.
func TestAMemberWhoseDeadlineHasPassedStillWaitsForAClientsLock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.send(c.nodes[0], teller(30*second, "a0"))
		c.pass(second)
		late := limited(lockingBoth("a0", "a1"))
		late.queuedFor = 2 * kv.MaxQueueing
		c.within(40*second, "it commits", allCommitted(c.send(c.nodes[1], late)))
	})
}

func TestALongStatementHasAllItsTimeToQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		long := limited(&order{prompt: true, statements: []statement{pausing(30 * second), rewriting("a0")}})
		k := c.send(c.nodes[1], long)
		c.pass(29 * second)
		c.sendMany(12, func() *order { return teller(second, "a0") })
		c.within(25*second, "it commits", allCommitted(k))
	})
}

// Outages have used up its time. That is no reason to refuse it for a row which will be free in a few seconds.
func TestAMemberWhoseDeadlineHasPassedOutlastsABriefQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.sendMany(3, func() *order { return teller(second, "a0") })
		c.pass(500 * ms)
		late := limited(lockingBoth("a0", "a1"))
		late.queuedFor = 2 * kv.MaxQueueing
		c.within(patience, "it commits", allCommitted(c.send(c.nodes[1], late)))
	})
}
