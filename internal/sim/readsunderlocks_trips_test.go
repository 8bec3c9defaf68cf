package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// The gateway leads all the rows and is alone in its region, so each long wait is one trip to the clock's witnesses.
func TestOnlyALockThatBindsAReadMakesItWaitForWitnesses(t *testing.T) {
	inserting := doing(kv.Op{Kind: kv.Absent, Key: "a9"})
	locking := func(key base.Key) statement { return doing(kv.Op{Kind: kv.Lock, Key: key}) }
	runScenario(t, stoppable(idle), func(c *cluster) {
		gateway := c.pin(world.EUCentral)
		c.pass(4 * second)
		for _, story := range []struct {
			name       string
			statements []statement
			trips      int
		}{
			{"an insert", []statement{locking("b0"), getting("c0"), inserting, getting("a0")}, 2},
			{"an insert first", []statement{inserting, getting("a0")}, 1},
			{"two locks", []statement{locking("b0"), getting("c0"), locking("d0"), getting("a0")}, 3},
		} {
			trips := 0
			var timed []statement
			for _, step := range story.statements {
				timed = append(timed, func(s *session) error {
					defer func(began time.Duration) {
						if s.process.Now()-began > 40*ms {
							trips++
						}
					}(s.process.Now())
					return step(s)
				})
			}
			c.mustEndWith(c.send(gateway, &order{prompt: true, statements: timed}), nil)
			if trips != story.trips {
				c.fail("with %s, %d statements have waited, and not %d", story.name, trips, story.trips)
			}
			c.pass(second)
		}
	})
}
