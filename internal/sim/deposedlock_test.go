package sim

import (
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// A leaseholder is cut off from all but one gateway. That one's credit commits after the lease has ended, and above
// another credit that only the next leaseholder knows of. The old one hears the outcome while a lock waits for the row.
func TestADeposedLeaseholderLocksNoRowFromBeyondItsLease(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "x0"))
		gateway := c.twoRanges()
		old, west := c.in(world.USEast)[0], c.in(world.USWest)[0]
		cutAt, preparedAt := c.Now()+300*ms, c.Now()+2700*ms
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m)
			m = unwrap(m)
			if q, ok := requestIn(m); ok && q.Kind == rpc.Prepare && q.First() == "x0" {
				fate.Delay = max(preparedAt-c.Now(), 0)
			}
			crosses := (m.From.Node == old.ID) != (m.To == old.ID)
			spared := (m.From.Node == gateway.ID || m.To == gateway.ID) && (isRequest(m) || m.Port == host.LivenessPort)
			fate.Drop = fate.Drop || c.Now() >= cutAt && crosses && !spared
			return fate, true
		})
		slow := c.send(gateway, &order{whole: true, prompt: true, statements: []statement{crediting("a0"), crediting("x0")}})
		c.pass(cutAt - c.Now())
		locker := c.send(old, &order{prompt: true, statements: []statement{updating("a0", kv.Lock, kv.Wait), pausing(5 * second)}})
		quick := c.send(west, &order{whole: true, prompt: true, statements: []statement{crediting("a0")}})
		c.keepReading(west, "x0", preparedAt-c.Now())
		c.pass(second)
		lift()
		c.mustEndWith(slow, nil)
		c.mustEndWith(quick, nil)
		c.within(patience, "the locker ends", locker.ended)
	})
}
