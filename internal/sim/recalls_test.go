package sim

// After one refusal the executor locks its members' rows, so that they commit in the next round.

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// keepBusy has some clients send one order after another until a time. The result is their longest wait so far.
func (c *cluster) keepBusy(clients int, end time.Duration, makeUp func() *order) (longest *time.Duration) {
	longest = new(time.Duration)
	for i := range clients {
		var k *call
		var sentAt time.Duration
		var next func()
		next = func() {
			if k != nil && !k.done {
				*longest = max(*longest, c.Now()-sentAt)
			} else if k != nil && k.err != nil {
				c.fail("a client has got %v", k.err)
			} else if c.Now() >= end {
				return
			} else {
				k, sentAt = c.send(c.nodes[i%len(c.nodes)], makeUp()), c.Now()
			}
			c.After(20*ms, next)
		}
		c.After(c.upTo(200*ms), next)
	}
	return longest
}

func (c *cluster) anyColdAccount() base.Key { return account(1 + c.rand.IntN(groups*perGroup-1)) }

func (c *cluster) payingHotRow() *order {
	return shipped(updating("a0", kv.Lock, kv.Wait), updating(c.anyColdAccount(), kv.Lock, kv.Wait))
}

// The hot row joins all members into one group, and others are always using some of that group's cold rows.
func TestGroupsAreSeldomRefusedThoughOthersKeepUsingTheirRows(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		end := c.Now() + 12*second
		c.keepBusy(3, end, func() *order {
			addition := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
			return &order{whole: true, statements: []statement{changing(false, c.anyColdAccount(), addition)}}
		})
		c.keepBusy(3, end, func() *order { return teller(50*ms, c.anyColdAccount()) })
		longest := c.keepBusy(40, end, c.payingHotRow)
		c.pass(16 * second)
		stats := c.in(world.USEast)[0].Stats()
		if *longest > 2*second || stats.RefusedGroups > stats.Groups/10 {
			c.fail("a member has waited for %v, and %d groups were refused for %d that committed", *longest,
				stats.RefusedGroups, stats.Groups)
		}
	})
}

// The executor's locks overlap, so the hot row is never free of them unless it lets a waiter go first.
func TestRecallsThatOverlapDoNotStarveOthers(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		end := c.Now() + 8*second
		c.keepBusy(40, end, c.payingHotRow)
		longest := c.keepBusy(1, end, func() *order { return teller(20*ms, "a0") })
		c.pass(12 * second)
		if *longest > 1500*ms {
			c.fail("a client has waited for %v", *longest)
		}
	})
}

// Tellers keep the executor locking its members' rows. A lock FOR SHARE has to get in between too.
func TestRecallsDoNotStarveSharers(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		end := c.Now() + 6*second
		c.keepBusy(3, end, func() *order { return teller(50*ms, c.anyColdAccount()) })
		c.keepBusy(40, end, c.payingHotRow)
		c.pass(2 * second)
		k := c.send(c.in(world.EUWest)[0], &order{prompt: true, statements: []statement{sharing}})
		c.within(2*second, "it commits", allCommitted(k))
		c.pass(6 * second)
	})
}

// The row changes in every round, so it is never the same when it is locked as when it was read.
func TestAWholeTransactionThatCannotBeShippedWinsARowFromTheGroups(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.keepBusy(20, c.Now()+5*second, c.payingHotRow)
		c.pass(second)
		slowly := []statement{doing(kv.Op{Kind: kv.Get, Key: "a0"}), pausing(300 * ms), updating("a0", kv.Lock, kv.Wait)}
		k := c.send(c.in(world.EUWest)[0], &order{whole: true, limited: true, statements: slowly})
		c.within(3*second, "it commits", allCommitted(k))
		c.pass(5 * second)
	})
}

// Each of its runs outlasts the usual turn, and the others take the row meanwhile.
func TestASlowMemberGetsLongerTurns(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.keepBusy(100, c.Now()+3*second, c.payingHotRow)
		c.pass(second)
		wasSentBack := false
		dawdling := func(s *session) error {
			wasSentBack = wasSentBack || s.offer == nil || s.offer.Member == nil
			return pausing(150 * ms)(s)
		}
		k := c.send(c.in(world.USEast)[0], shipped(updating("a0", kv.Lock, kv.Wait), dawdling))
		c.within(1500*ms, "it commits", allCommitted(k))
		if wasSentBack {
			c.fail("it has been sent back to its gateway")
		}
		c.pass(4 * second)
	})
}

// The same holds for a waiter that only adds, and so would share the lock.
func TestRecallsThatOverlapDoNotStarveAdditions(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		end := c.Now() + 8*second
		c.keepBusy(40, end, c.payingHotRow)
		c.keepBusy(3, end, func() *order { return teller(50*ms, c.anyColdAccount()) }) // so that newcomers go on getting locks
		longest := c.keepBusy(3, end, func() *order {
			addition := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
			return &order{whole: true, statements: []statement{changing(false, "a0", addition)}}
		})
		c.pass(12 * second)
		if *longest > 1500*ms {
			c.fail("an addition has waited for %v", *longest)
		}
	})
}

// readingEntries looks up more rows than a member may write, as a sum does that finds them through an index.
func readingEntries() (statement, []base.Key) {
	var ops []kv.Op
	var keys []base.Key
	for i := range 1000 {
		keys = append(keys, base.Key(fmt.Sprintf("a0/%06d", i)))
		ops = append(ops, kv.Op{Key: keys[i]})
	}
	return doing(ops...), keys
}

func TestAMemberMayReadMoreRowsThanItMayWrite(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		reading, _ := readingEntries()
		c.commitNow(c.pin(world.USEast), shipped(reading, rewriting("a0")))
		if members := c.committedMembers(); members != 1 {
			c.fail("%d members have committed", members)
		}
	})
}

// Another of its rows has changed in each round, so the locks on those that have refused it do not help.
func TestAWideReaderThatKeepsLosingLeavesTheGroups(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		reading, keys := readingEntries()
		for i, key := range keys[:100] {
			c.After(time.Duration(i)*50*ms, func() { c.send(n, writing(1, key)) })
		}
		reader := c.send(n, shipped(reading, pausing(100*ms), rewriting("a0")))
		c.pass(6 * second)
		c.within(recovery, "the reader ends", reader.ended)
		var refused int64
		for _, n := range c.nodes {
			refused += n.Stats().RefusedGroups
		}
		if refused == 0 || refused > 4 {
			c.fail("%d groups were refused", refused)
		}
	})
}

// The tellers keep a queue of some seconds at the row. Members wait for a few turns, and the tellers still move.
func TestGroupsAndSingleLockersTakeTurns(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		end := c.Now() + 12*second
		tellers := c.keepBusy(40, end, func() *order { return teller(100*ms, "a0") })
		c.pass(4 * second)
		members := c.keepBusy(10, end, func() *order { return shipped(updating("a0", kv.Lock, kv.Wait)) })
		c.pass(28 * second)
		t.Logf("members have waited for %v, and tellers for %v", *members, *tellers)
		if *members > 3*second || *tellers > 18*second {
			c.fail("a member has waited for %v, and a teller for %v", *members, *tellers)
		}
	})
}
