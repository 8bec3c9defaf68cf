package sim

import (
	"testing"

	"regionfast/internal/kv"
)

// A node holds history from zero until it has read the holds, however long that takes.
func TestHeldHistoryIsKeptByANodeThatHasYetToReadTheHolds(t *testing.T) {
	runScenario(t, shortRetention, func(c *cluster) {
		key := account(0)
		start, _ := c.nodes[0].Clock().Now()
		for _, n := range c.nodes {
			c.kill(n)
			c.start(n)
			n.KeepHistoryFrom(0)
		}
		c.settle()
		c.overwriteOften(key)
		if page, err := c.changesSince(key, start.Latest, kv.EveryChange); err != nil || len(page.Changes) < 40 {
			c.fail("of 40 changes that were held, %d were read (%v)", len(page.Changes), err)
		}
	})
}
