package sim

import (
	"testing"
	"time"

	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// The request waits for the row's commits in flight, so it must keep later ones out meanwhile.
func TestALockThatMustNotWaitIsAnsweredBesideAdders(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		var waited time.Duration
		tryLock := func(s *session) error {
			asked := c.Now()
			defer func() { waited = c.Now() - asked }()
			return doing(kv.Op{Kind: kv.Lock, Key: "a0", Wait: kv.NoWait})(s)
		}
		locker := c.send(c.nodes[0], &order{prompt: true, statements: []statement{pausing(2 * second), tryLock}})
		var adders []*call
		for i := range 300 {
			both := &order{whole: true, prompt: true, statements: []statement{crediting("a0"), crediting("f0")}}
			adders = append(adders, c.send(c.nodes[i%len(c.nodes)], both))
			c.pass(20 * ms)
		}
		for _, adder := range adders {
			c.mustEndWith(adder, nil)
		}
		c.within(patience, "the locker ends", locker.ended)
		if waited > 2*second {
			c.fail("NOWAIT has waited for %v", waited)
		}
	})
}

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
