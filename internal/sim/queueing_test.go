package sim

// Scenarios in which more transactions want a row than its lock can serve.

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

func limited(o *order) *order {
	o.limited = true
	o.inCrowd = true
	return o
}

func allDone(calls []*call) func() bool {
	return func() bool { return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done }) }
}

// sendMany sends an order so many times, through all nodes.
func (c *cluster) sendMany(count int, makeUp func() *order) (calls []*call) {
	for i := range count {
		calls = append(calls, c.send(c.nodes[i%len(c.nodes)], makeUp()))
	}
	return calls
}

// The interactive ones hold each row for a further second, as a distant client does that sends ten statements.
func TestNobodyWaits45sInACrowdOnSeveralHotRows(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		if c.crowdWaits(45*second, second, limited) {
			c.fail("a transaction has had no answer, and no refusal, for 45 s")
		}
	})
}

func TestAQueueThatIsTooLongRefusesItsYoungestEarly(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		pay := func() *order { return limited(teller(400*ms, "a0")) }
		elders := c.sendMany(20, pay)
		c.pass(second)
		flood := c.sendMany(300, pay)
		c.pass(5 * second)
		waiting := slices.DeleteFunc(slices.Clone(flood), func(k *call) bool { return errors.Is(k.err, kv.ErrCrowded) })
		if len(waiting) > 60 || len(waiting) < 5 {
			c.fail("%d of the flood have not been refused, and the row has time for about 30", len(waiting))
		}
		c.within(kv.MaxQueueing, "all have an answer", allDone(flood))
		c.within(0, "the elders commit", allCommitted(elders...))
	})
}

func TestNobodyIsRefusedForAFewSlowHolders(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.send(c.nodes[0], teller(40*second, "a0"))
		c.sendMany(8, func() *order { return teller(5*second, "b0") })
		c.pass(second)
		calls := c.sendMany(20, func() *order { return limited(teller(0, "a0")) })
		calls = append(calls, c.send(c.nodes[1], limited(lockingBoth("a0", "a1"))))
		calls = append(calls, c.send(c.nodes[2], limited(teller(0, "b0"))))
		c.within(60*second, "all commit", allCommitted(calls...))
	})
}

// The lock changes hands every 2 s, and the member has 4 s left.
func TestAMemberThatHasQueuedAtItsGatewayHasLessTimeAtTheExecutor(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.sendMany(12, func() *order { return teller(2*second, "a0") })
		c.pass(6 * second) // so that they stay ahead of it
		late := limited(lockingBoth("a0", "a1"))
		late.queuedFor = kv.MaxQueueing - 4*second
		k := c.send(c.nodes[1], late)
		c.within(9*second, "it has an answer", k.ended)
		c.mustEndWith(k, kv.ErrCrowded)
	})
}

// Each takes the lock again as soon as it has let go, and never waits long. That is no deadlock either.
func TestAnInteractiveTransactionMayHaveManyBriefWaits(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		visit := func(s *session) error {
			if err := s.txn.Do(s.ctx, []kv.Op{{Kind: kv.Lock, Key: "turn"}}); err != nil {
				return err
			}
			defer s.txn.Unlock("turn")
			return host.Sleep(s.ctx, s.process, second)
		}
		c.within(2*time.Minute, "all commit", allCommitted(c.sendMany(2, func() *order {
			return limited(&order{prompt: true, statements: slices.Repeat([]statement{visit}, 40)})
		})...))
	})
}

// None of the holders waits for anyone, and the lock changes hands only a few times.
func TestNobodyWaits45sBehindTransactionsThatLockManyRowsOneByOne(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.sendMany(4, func() *order {
			keys := []base.Key{"a0"}
			for i := range 24 {
				keys = append(keys, account(1+i%(groups*perGroup-1)))
			}
			o := limited(teller(600*ms, keys...))
			o.whole = true
			return o
		})
		c.pass(second)
		c.within(35*second, "it has an answer", allDone([]*call{c.send(c.nodes[0], limited(teller(0, "a0")))}))
	})
}

// Each adds to the row, and then reads it and takes a while, as a payment does that draws a serial. It finds the row
// locked, and would queue for it.
func TestWholeTransactionsLeaveALongQueueForTheGroups(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		addition := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
		lockAndLinger := func(s *session) error {
			if s.record.Guessed {
				return nil
			}
			if err := updating("a0", kv.Lock, kv.Wait)(s); err != nil {
				return err
			}
			return host.Sleep(s.ctx, s.process, 400*ms)
		}
		pay := func() *order {
			o := limited(shipped(lockAndLinger, changing(false, "a0", addition)))
			o.shipsFirst = false
			return o
		}
		c.send(c.nodes[0], teller(second, "a0"))
		c.pass(300 * ms)
		c.within(8*second, "all commit", allCommitted(c.sendMany(100, pay)...))

		members := func() (all int64) {
			for _, n := range c.nodes {
				all += n.Stats().GroupMembers
			}
			return all
		}
		var before int64
		for lap := range 60 {
			if lap == 50 {
				before = members()
			}
			c.within(recovery, "all commit", allCommitted(c.sendMany(5, pay)...))
			c.pass(100 * ms)
		}
		if members() != before {
			c.fail("additions are still shipped, long after the queue has gone")
		}
	})
}

// Their waits have no limit, like those of the standbys for a session's advisory lock, which may last for days.
// It has locked the row before anybody else wanted it, and has many trips still to make.
func TestAWholeTransactionIsShippedIfARowThatItHoldsBecomesHot(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		misguessing := func(s *session) error {
			if s.offer != nil && s.offer.Member == nil {
				return kv.ErrWrongAssumption
			}
			return rewriting("a0")(s)
		}
		o := limited(shipped(misguessing))
		o.shipsFirst = false
		for i := range 40 {
			o.statements = append(o.statements, inserting(base.Key(fmt.Sprintf("a0/%06d", i))))
		}
		slow := c.send(c.in(world.EUCentral)[0], o)
		c.pass(300 * ms)
		longest := c.keepBusy(10, c.Now()+2*second, func() *order { return shipped(rewriting("a0")) })
		c.pass(5 * second)
		c.within(patience, "it commits", allCommitted(slow))
		if *longest > 2*second {
			c.fail("a member has waited for %v", *longest)
		}
	})
}

// A run that has guessed wrong takes real locks. It would keep the groups from a hot row while it waited for its others.
func TestAWholeTransactionIsShippedBeforeItLocksARowOfTheGroups(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.nodes[0]
		end := c.Now() + 6*second
		for _, other := range slices.Repeat(c.nodes, 8) {
			c.keepSendingOneOf(other, end, func() *order { return shipped(rewriting("a0")) })
		}
		c.pass(3 * second)
		hasLocked := false
		misguessing := func(s *session) error {
			if s.offer != nil && s.offer.Member == nil {
				return kv.ErrWrongAssumption
			}
			err := updating("a0", kv.Lock, kv.Wait)(s)
			hasLocked = hasLocked || err == nil && s.offer == nil
			return err
		}
		o := limited(shipped(misguessing))
		o.shipsFirst = false
		c.within(patience, "it commits", allCommitted(c.send(n, o)))
		if hasLocked {
			c.fail("it has locked the hot row")
		}
	})
}

func TestAQueueOfStandbysGetsNoPaymentShipped(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.send(c.nodes[0], teller(8*second, "b0"))
		c.pass(300 * ms)
		c.sendMany(25, func() *order { return teller(0, "b0") })
		c.pass(2 * second)
		c.send(c.nodes[0], teller(2*second, "a0"))
		c.pass(300 * ms)
		pay := limited(shipped(changing(false, "a0", &row.Delta{Adds: []row.Add{integer(balance, 1)}})))
		pay.shipsFirst = false
		c.mustEnd(recovery, "a payment", c.nodes[1], pay)
		if shipped := c.nodes[1].Stats().Shipped; shipped > 0 {
			c.fail("it was shipped, and its own row has no queue")
		}
	})
}

// A young transaction holds the row of an old one, and waits for the hot row behind transactions of an age in between.
func TestAnOldTransactionLendsItsAgeToThoseThatItWaitsFor(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		pause := func(length time.Duration) statement {
			return func(s *session) error { return host.Sleep(s.ctx, s.process, length) }
		}
		lock := func(key base.Key) statement { return updating(key, kv.Lock, kv.Wait) }
		old := c.send(c.nodes[0], &order{prompt: true, statements: []statement{lock("c0"), pause(8 * second), lock("b0")}})
		c.pass(500 * ms)
		crowd := c.sendMany(40, func() *order { return teller(500*ms, "a0") })
		c.pass(7 * second)
		crowd = append(crowd, c.send(c.nodes[1], teller(0, "b0", "a0")))
		c.within(7*second, "the old one commits", allCommitted(old))
		c.within(40*second, "the others commit", allCommitted(crowd...))
	})
}
