package sim

import (
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// From us-central, the acknowledgement of us-west completes a majority.
func TestTheAcknowledgementThatCompletesAMajorityWaitsForNoBeat(t *testing.T) {
	change := func(p *plan) {
		idle(p)
		p.beat = 8 * ms
		p.clocksNeverStop = true
	}
	runScenario(t, change, func(c *cluster) {
		c.Conditions.Jitter = 0
		leader, decider := c.pin(world.USCentral), c.in(world.USWest)[0]
		var arrivedAt time.Duration
		c.tap = func(m world.Message) {
			if replication(m) && m.From.Node == decider.ID && m.To == leader.ID {
				c.After(20*ms, func() { arrivedAt = c.Now() })
			}
		}
		const learning, commits = 60, 160
		var waited time.Duration
		for i := range learning + commits {
			c.commitNow(leader, oneAddition())
			if i >= learning {
				waited += c.Now() - arrivedAt
			}
			c.pass(time.Duration(c.rand.Int64N(int64(8 * ms))))
		}
		c.tap = nil
		if mean := waited / commits; mean > ms {
			c.fail("a commit ends %v after its last acknowledgement has come", mean)
		}
	})
}
