package sim

import (
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

func TestAMemberLetsGoOfWideRowsWhileItWaitsForALock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		const wide = 100 << 10
		gateway := c.in(world.EUWest)[0]
		// The wide row is outside the history, and is deleted before that is checked.
		store := func(row []byte) *order {
			return &order{prompt: true, statements: []statement{func(s *session) error {
				return kv.Update(s.ctx, s.db, func(txn kv.Txn) error {
					txn.Put("wide", row)
					return nil
				})
			}}}
		}
		c.mustEnd(2*second, "the wide row is stored", gateway, store(make([]byte, wide)))
		release := false
		hold := func(s *session) error {
			for !release {
				_ = host.Sleep(s.ctx, s.process, 10*ms)
			}
			return nil
		}
		c.send(gateway, &order{prompt: true, statements: []statement{updating("a0", kv.Lock, kv.Wait), hold}})
		c.pass(second)

		kept, most := 0, 0
		fetching, mostFetching := 0, 0 // once the lock has ended
		readWide := func(s *session) error {
			if release {
				fetching++
				mostFetching = max(mostFetching, fetching)
				defer func() { fetching-- }()
			}
			s.offer.Member.CountMemory(func(bytes int) error {
				kept, most = bytes, max(most, bytes)
				return nil
			})
			return s.txn.Do(s.ctx, []kv.Op{{Kind: kv.Get, Key: "wide"}})
		}
		blocked := c.send(gateway, shipped(readWide, updating("a0", kv.Lock, kv.Wait)))
		c.pass(2 * second)
		if blocked.done || most < wide || kept > 0 {
			c.fail("the member keeps %d of the %d bytes that it has read, and has ended: %v", kept, most, blocked.done)
		}
		const crowd = 20
		for range crowd - 1 {
			blocked = c.send(gateway, shipped(readWide, updating("a0", kv.Lock, kv.Wait)))
		}
		c.pass(2 * second)
		release = true
		c.within(5*second, "the last member commits", func() bool { return blocked.done && blocked.err == nil })
		c.pass(2 * second)
		if mostFetching > crowd/4 {
			c.fail("%d members fetched the wide row at once", mostFetching)
		}
		c.mustEnd(2*second, "the wide row is deleted", gateway, store(nil))
	})
}
