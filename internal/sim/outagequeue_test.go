package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// afterOutages returns a transaction whose first reads each go unanswered for some seconds, until so much time has
// passed. It then joins a queue that takes about 15 s.
func (c *cluster) afterOutages(length time.Duration) *call {
	n := c.pin(world.USEast)
	end := c.Now() + length
	reading := func(s *session) error {
		for i := 0; c.Now() < end; i++ {
			key := base.Key([]byte{'m', byte('a' + i)})
			c.After(3*second, c.dropRequests(func(q *rpc.Request) bool { return q.Kind == rpc.Get && q.First() == key }))
			if err := doing(kv.Op{Key: key})(s); err != nil {
				return err
			}
		}
		for range 14 { // it has no age before it asks for a lock, so these are ahead of it
			c.send(n, teller(second, "a0"))
		}
		return pausing(300 * ms)(s)
	}
	return c.send(c.in(world.USCentral)[0], limited(&order{prompt: true, statements: []statement{reading, rewriting("a0")}}))
}

func TestSeveralOutagesLeaveLessTimeForAQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		k := c.afterOutages(31 * second)
		c.within(45*second, "it has an answer", k.ended)
		c.pass(20 * second)
	})
}

func TestOneOutageLeavesAllTheTimeForAQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustEndWith(c.afterOutages(6*second), nil)
	})
}
