package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// UA4. A busy sequence's value lies ahead, and until its time others draw below it.
func TestAPollersLockLastsUntilItsMarkIsPast(t *testing.T) {
	lock := doing(kv.Op{Kind: kv.Lock, Key: "a0", Wait: kv.Wait})
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0"))
		c.pin(world.USEast)
		var mark, next base.Timestamp
		drawAndUnlock := func(s *session) error {
			now, err := s.txn.Snapshot(s.ctx, 0)
			if err != nil {
				return err
			}
			mark = now.Add(second)
			s.txn.Drew("sequence", mark)
			defer s.txn.Unlock("a0")
			return s.txn.LeavePlaces(s.ctx, []base.Key{"a0"}, false)
		}
		readTime := func(s *session) (err error) {
			next, err = s.txn.Snapshot(s.ctx, 0)
			return err
		}
		gateway := c.in(world.USEast)[0]
		poller := c.send(gateway, &order{prompt: true, statements: []statement{lock, drawAndUnlock}})
		c.within(patience, "the poller draws", func() bool { return mark != 0 })
		c.mustEndWith(c.send(gateway, &order{prompt: true, statements: []statement{lock, readTime}}), nil)
		c.mustEndWith(poller, nil)
		if next <= mark {
			c.fail("the next holder had the lock %v before the mark's time", mark.Sub(next))
		}
	})
}
