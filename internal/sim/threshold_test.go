package sim

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/kv"
)

// A restarted replica collects again at once, which would make good a threshold that it had forgotten. With a longer
// retention it does not, and only the stored threshold tells that the history is gone.
func TestCollectedHistoryIsRefusedAfterARestartWithALongerRetention(t *testing.T) {
	runScenario(t, shortRetention, func(c *cluster) {
		key := account(0)
		start, _ := c.nodes[0].Clock().Now()
		c.overwriteOften(key)
		c.overwriteOften(account(1)) // so that a checkpoint flushes the collection
		c.limits.Retention = time.Hour
		for _, n := range c.nodes {
			c.kill(n)
			c.start(n)
		}
		c.settle()
		if page, err := c.changesSince(key, start.Latest, kv.EveryChange); !errors.Is(err, kv.ErrTooOld) {
			c.fail("%d changes were read from a history that has been collected (%v)", len(page.Changes), err)
		}
	})
}
