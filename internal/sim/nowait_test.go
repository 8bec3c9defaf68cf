package sim

import (
	"testing"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// The holder's client is told first, and its release then has further to go than the next client's request.
func TestNoWaitGetsALockWhoseHolderHasEnded(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0"))
		c.pin(world.USEast)
		lock := updating("a0", kv.Lock, kv.Wait)
		for _, abandon := range []bool{false, true} {
			holder := c.send(c.in(world.EUCentral)[0], &order{prompt: true, abandon: abandon, statements: []statement{lock}})
			for !holder.ended() {
				c.pass(ms)
			}
			impatient := &order{prompt: true, statements: []statement{updating("a0", kv.Lock, kv.NoWait)}}
			c.mustEndWith(c.send(c.in(world.USEast)[0], impatient), nil)
			c.pass(second)
		}
	})
}
