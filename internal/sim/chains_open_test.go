package sim

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
)

// Interactive clients keep most rows locked, and wait for each other in chains. A member queues for its two rows in turn.
func TestAWholeTransferDoesNotWait10sBehindChainsOfInteractiveOnes(t *testing.T) {
	const members, tellers = 20, 24
	knownbug.Expect(t, "HA2", symptomOf(t, idle, func(c *cluster) error {
		pair := func() (base.Key, base.Key) {
			rows := c.rand.Perm(groups * perGroup)
			return account(min(rows[0], rows[1])), account(max(rows[0], rows[1]))
		}
		calls := make([]*call, members+tellers)
		sentAt := make([]time.Duration, len(calls))
		defer c.within(10*patience, "the queues drain", allDone(calls))
		for end := c.Now() + 40*second; c.Now() < end; c.pass(20 * ms) {
			for i, k := range calls {
				if k != nil && !k.done {
					if i < members && c.Now()-sentAt[i] > 10*second {
						return errors.New("a whole transfer has waited for 10 s")
					}
					continue
				}
				first, last := pair()
				o := lockingBoth(first, last)
				if i >= members {
					o = teller(700*ms, first, last)
				}
				calls[i], sentAt[i] = c.send(c.nodes[i%len(c.nodes)], limited(o)), c.Now()
			}
		}
		return nil
	}))
}
