package sim

// Scenarios in which members of groups wait for a sequence's values.

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// It is shown the row as the first member has left it, and so must draw above whoever wrote the row before that.
func TestAMemberHasSeenAllThatEarlierMembersHave(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		before, _ := n.Clock().Now()
		c.mustAllCommit([]*node{n}, rewriting("a0"))
		c.pass(3 * second)
		var newest base.Timestamp
		first := c.send(n, shipped(rewriting("a0")))
		c.pass(20 * ms)
		next := c.send(n, shipped(rewriting("a0"), func(s *session) (err error) {
			newest, err = s.txn.Newest(s.ctx)
			return err
		}))
		c.within(second, "both commit", allCommitted(first, next))
		if newest < before.Earliest {
			c.fail("the second member would draw above %v, and its row is from after %v", newest, before.Earliest)
		}
	})
}

// The members' group is refused for the row's holder. Once the recall has the lock, each waits for a new block.
func TestARecallKeepsItsLockForMembersThatWaitForASequence(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		c.sendMany(12, func() *order { return teller(400*ms, "a0") })
		c.pass(300 * ms)
		drawing := func(s *session) error {
			if s.offer == nil || s.offer.Member == nil {
				return nil
			}
			defer s.offer.Member.Stall()()
			return host.Sleep(s.ctx, s.process, 500*ms)
		}
		// The member is older than these, so its recall is ahead of them.
		member := c.send(n, shipped(doing(kv.Op{Kind: kv.Lock, Key: "a0"}), drawing, rewriting("a0")))
		c.pass(100 * ms)
		crowd := c.sendMany(30, func() *order { return teller(400*ms, "a0") })
		c.within(12*second, "the member commits", allCommitted(member))
		if n.Stats().GroupMembers == 0 {
			c.fail("it was sent back")
		}
		c.within(patience, "the crowd ends", allDone(crowd))
	})
}
