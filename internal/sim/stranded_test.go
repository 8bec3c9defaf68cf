package sim

// Scenarios in which a whole transaction would be left in a queue for locks, while the groups could serve it.

import (
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// payWhileDeferred sends 100 payments to one row, which executors send back for a while. One by one they would take 20 s.
func (c *cluster) payWhileDeferred(length time.Duration) []*call {
	c.pin(world.USEast)
	c.defersUntil = c.Now() + length
	return c.sendMany(100, func() *order {
		return limited(shipped(rewriting("a0"), func(s *session) error {
			if s.offer != nil && s.offer.Member != nil || s.speculated {
				return nil
			}
			return pausing(200 * ms)(s)
		}))
	})
}

func TestPaymentsThatAreDeferredAreShippedAgain(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.within(6*second, "all commit", allCommitted(c.payWhileDeferred(second)...))
	})
}

// They have used up their deferrals, and have begun to take the lock one by one.
func TestPaymentsThatHaveBeenDeferredTooOftenStillLeaveTheirQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.within(13*second, "all commit", allCommitted(c.payWhileDeferred(7*second)...))
	})
}

// Three members queue for a0. The first then commits alone, and the others make one group. One of those has meanwhile
// come to need b0, which a client holds.
func TestAMemberKeepsItsLocksIfItsGroupIsRefusedForAnothersRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor := c.pin(world.USEast)
		c.send(executor, teller(2*second, "a0"))
		c.send(executor, teller(4*second, "b0"))
		c.pass(300 * ms)
		changesAt := c.Now() + second
		slowLater := func(length time.Duration) statement {
			return func(s *session) error {
				if c.Now() < changesAt {
					return nil
				}
				return pausing(length)(s)
			}
		}
		needingMore := func(s *session) error {
			if c.Now() < changesAt {
				return nil
			}
			return rewriting("b0")(s)
		}
		c.send(executor, shipped(rewriting("a0")))
		innocent := c.send(executor, shipped(slowLater(30*ms), rewriting("a0")))
		c.send(executor, shipped(slowLater(30*ms), needingMore, rewriting("a0")))
		c.pass(second)
		c.send(executor, teller(5*second, "a0"))
		refused := executor.Stats().RefusedGroups
		c.within(2500*ms, "it commits before the next client gets the row", allCommitted(innocent))
		if executor.Stats().RefusedGroups == refused {
			c.fail("its group was not refused")
		}
		c.pass(10 * second)
	})
}
