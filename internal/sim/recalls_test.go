package sim

// After one refusal the executor locks its members' rows, so that they commit in the next round.

import (
	"testing"
	"time"

	"regionfast/internal/base"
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
