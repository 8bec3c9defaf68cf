package sim

// A transaction that never commits still shows its client only what some serial order gives. The run's checker
// judges these scenarios.

import (
	"errors"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

func pausing(d time.Duration) statement {
	return func(s *session) error { return host.Sleep(s.ctx, s.process, d) }
}

// setting writes the same balance to some rows.
func setting(amount int64, keys ...base.Key) statement {
	return func(s *session) error {
		for _, key := range keys {
			s.put(key, s.c.newRow(amount))
		}
		return nil
	}
}

// taking is a debit that needs the money. Its decline is an error if strict, and otherwise "UPDATE 0".
func taking(strict bool, key base.Key, amount int64) statement {
	return changing(strict, key, &row.Delta{
		Tests: []row.Test{{Comparison: row.AtLeast, Operand: integer(balance, amount)}},
		Adds:  []row.Add{integer(balance, -amount)},
	})
}

func (c *cluster) mustEndWith(k *call, want error) {
	c.within(patience, "the transaction ends", k.ended)
	if !errors.Is(k.err, want) {
		c.fail("want %v for %v", want, k.record)
	}
}

func TestAnErrorFitsEarlierReads(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		for _, strict := range []bool{true, false} {
			c.mustCommit(setting(20, "a0"))
			k := c.send(c.nodes[0], &order{abandon: true, statements: []statement{
				scanning(accounts, 0, false), pausing(2 * second), taking(strict, "a0", 20),
			}})
			c.pass(second)
			c.mustCommit(setting(19, "a0"))
			c.mustEndWith(k, kv.ErrConflict)
		}
	})
}

func TestALostLockShowsNoMixedState(t *testing.T) {
	for name, look := range map[string]statement{
		"a lock":        doing(kv.Op{Kind: kv.Lock, Key: "a1"}),
		"a read":        doing(kv.Op{Key: "a1"}),
		"a missing row": doing(kv.Op{Key: "a2"}),
		"a scan":        scanning(base.Point("a2"), 0, false),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(5, "a0", "a1", "a2"))
				leaseholder := c.pin(world.USEast)
				k := c.send(c.in(world.EUWest)[0], &order{abandon: true, statements: []statement{
					doing(kv.Op{Kind: kv.Lock, Key: "a0"}), pausing(8 * second), look,
				}})
				c.pass(second)
				c.kill(leaseholder)
				c.mustCommit(func(s *session) error {
					s.put("a2", nil)
					return setting(6, "a0", "a1")(s)
				})
				c.mustEndWith(k, kv.ErrConflict)
			})
		})
	}
}

// The holder of the lock that the transaction waits for has also written the row that it has read.
func TestAnEarlyRecheckNoticesAChangedRead(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(5, "a0", "a1", "a2"))
		c.send(c.nodes[1], &order{prompt: true, statements: []statement{
			doing(kv.Op{Kind: kv.Lock, Key: "a1"}), pausing(2 * second), setting(6, "a0", "a1"),
		}})
		c.pass(second)
		k := c.send(c.nodes[0], &order{prompt: true, abandon: true, statements: []statement{
			doing(kv.Op{Kind: kv.Lock, Key: "a2"}, kv.Op{Key: "a0"}), doing(kv.Op{Kind: kv.Lock, Key: "a1"}),
		}})
		c.mustEndWith(k, kv.ErrConflict)
	})
}

func TestRowsThatAreLockedTogetherNeedNoRecheckAfterAWait(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(5, "a0", "a1"))
		first := kv.Op{Kind: kv.Lock, Key: "a0"}
		c.send(c.pin(world.USEast), &order{statements: []statement{doing(first), pausing(second), setting(6, "a0")}})
		c.pass(second / 2)
		defer c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && q.Kind == rpc.Recheck
		})()
		both := doing(first, kv.Op{Kind: kv.Lock, Key: "a1"})
		k := c.send(c.in(world.EUWest)[0], &order{statements: []statement{both, setting(7, "a0", "a1")}})
		c.within(4*second, "it commits", allCommitted(k))
	})
}

// A decline takes no lock. When the transaction then sees a later credit's other half, the decline is out of date.
func TestADeclineFitsLaterReads(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(5, "a0", "a1"))
		k := c.send(c.nodes[0], &order{abandon: true, statements: []statement{
			taking(false, "a0", 10), pausing(2 * second), doing(kv.Op{Key: "a1"}),
		}})
		c.pass(second)
		c.mustCommit(setting(20, "a0", "a1"))
		c.mustEndWith(k, kv.ErrConflict)
	})
}

func TestAWholeReadOnlyTransactionIsValidatedByItsCommit(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(5, "a0", "a1"))
		// Its first run guesses wrongly. The credit comes during the second.
		k := c.send(c.nodes[0], &order{whole: true, statements: []statement{
			taking(false, "a0", 10), pausing(4 * second), doing(kv.Op{Key: "a1"}),
		}})
		c.pass(6 * second)
		c.mustCommit(setting(20, "a0", "a1"))
		c.mustEndWith(k, kv.ErrConflict)
	})
}

func TestARetryDoesNotSeeItsOriginal(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(0, "a0"))
		k := c.send(c.nodes[0], &order{key: "k1", statements: []statement{pausing(2 * second), taking(false, "a0", 5)}})
		c.pass(second)
		c.send(c.nodes[1], &order{key: "k1", statements: []statement{setting(10, "a0")}})
		c.mustEndWith(k, kv.ErrKeyUsed)
	})
}

// The deletion leaves no trace to say that the missing row is newer than the decline.
func TestACollectedDeletionAfterADeclineIsValidated(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.limits.Retention, p.limits.Checkpoints = 500*ms, 700*ms }, func(c *cluster) {
		c.mustCommit(setting(5, "a0", "a1"))
		k := c.send(c.nodes[0], &order{abandon: true, statements: []statement{
			taking(false, "a0", 10), pausing(10 * second), doing(kv.Op{Key: "a1"}),
		}})
		c.pass(second)
		c.mustCommit(setting(20, "a0"), deleting("a1"))
		for range 8 { // enough garbage to be worth collecting
			c.mustCommit(overwriting("b0", "b1", "b2", "c0", "c1", "c2"))
		}
		c.mustEndWith(k, kv.ErrConflict)
	})
}

// The reader's snapshot holds a debit whose outcome has reached only one of its two ranges.
func TestAnEarlierGrantCountsUndecidedChanges(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "f0"))
		c.pin(world.USEast)
		c.pinSpan(base.Span{Start: "f", End: "g"}, world.EUWest)
		payer, others := c.in(world.USWest)[0], c.in(world.USCentral)[0]
		c.filters = append(c.filters, &filter{ids([]*node{payer}), func(m world.Message) bool {
			return isRequest(m) && c.Label() == nil && m.To == c.in(world.USEast)[0].ID
		}})
		c.send(payer, &order{whole: true, statements: []statement{taking(true, "a0", 9), taking(true, "f0", 9)}})
		c.pass(500 * ms)
		k := c.send(others, &order{abandon: true, statements: []statement{
			doing(kv.Op{Key: "f0"}), pausing(1500 * ms), taking(false, "a0", 5),
		}})
		c.pass(500 * ms)
		c.send(others, &order{whole: true, statements: []statement{taking(true, "a0", -9), taking(true, "f0", -9)}})
		c.mustEndWith(k, kv.ErrConflict)
	})
}

// The debit has the money at the start and at the end, but not at the only time when the other two answers hold.
func TestAnEarlierGrantHoldsOnlyAtThatTime(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "b0", "f0"))
		k := c.send(c.nodes[0], &order{abandon: true, statements: []statement{
			taking(false, "b0", 20), pausing(3 * second), taking(false, "a0", 5), doing(kv.Op{Key: "f0"}),
		}})
		c.pass(second)
		c.mustCommit(setting(0, "a0", "f0"))
		c.mustCommit(setting(30, "a0", "b0"))
		c.mustEndWith(k, kv.ErrConflict)
	})
}
