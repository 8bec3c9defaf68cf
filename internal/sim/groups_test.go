package sim

// Contended one-shot transactions commit in groups. The run's checker replays every member by itself, in order.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// shipping makes a program's orders one-shot transactions that go straight to the executor.
func shipping(makeUp program) program {
	return func(c *cluster, o *order) {
		makeUp(c, o)
		o.whole, o.speculative, o.ships, o.shipsFirst = true, true, true, true
	}
}

// posting reads the last entry of the first hot row, and adds one after it.
func posting(c *cluster, o *order) {
	entries := base.Prefix(c.hot[0] + "/")
	post := func(s *session) error {
		return overwriting(entries.Start + base.Key(fmt.Sprintf("%06d", s.c.newSerial().Int)))(s)
	}
	o.statements = []statement{scanning(entries, 1, true), post}
}

// grouped has many clients ship all kinds of transaction, beside some that do not.
func grouped(others ...program) func(*plan) {
	programs := []program{keyedTransfer, transfer, rewrite, lockAndRewrite, insertOrDelete, anything, posting}
	for i := range programs {
		programs[i] = shipping(programs[i])
	}
	return func(p *plan) {
		busy(append(programs, others...)...)(p)
		p.ships = true
	}
}

func shipped(statements ...statement) *order {
	return &order{whole: true, speculative: true, ships: true, shipsFirst: true, statements: statements}
}

func (c *cluster) commitsSince(start time.Duration) (commits int) {
	for _, t := range c.txns {
		if t.Outcome == history.Committed && t.End > start {
			commits++
		}
	}
	return commits
}

func TestGroupsAreSerial(t *testing.T) { runScenario(t, grouped(), peace) }

func TestGroupsAreSerialBesideOtherTransactions(t *testing.T) {
	runScenario(t, grouped(transfer, lockAndRewrite, read, insertOrDelete), peace)
}

func TestGroupsAreSerialThroughFaults(t *testing.T) { runScenario(t, grouped(transfer), storm) }

func TestGroupsFollowTheCatalog(t *testing.T) {
	runScenario(t, grouped(changeSchema, changeSchema, shipping(useView), shipping(useView), replaceView), peace)
}

func TestGroupsOutliveTheirExecutor(t *testing.T) {
	runScenario(t, grouped(), func(c *cluster) {
		c.pass(second)
		c.kill(c.in(world.USEast)[0])
		// Groups commit in lumps, so any one window of 2 s may be lean, even with no fault. The rate of 8 a second must
		// be reached in some such window within 10 s of the kill, and must hold on average from 8 s after it.
		c.pass(2 * second)
		best := 0
		for range 3 {
			start := c.Now()
			c.pass(2 * second)
			best = max(best, c.commitsSince(start))
		}
		start := c.Now()
		c.pass(2 * second)
		best = max(best, c.commitsSince(start))
		if best < 16 {
			c.fail("at most %d transactions committed in 2 s, in the 10 s after the executor died", best)
		}
		c.pass(4 * second)
		if commits := c.commitsSince(start); commits < 48 {
			c.fail("only %d transactions committed, from 8 to 14 s after the executor died", commits)
		}
	})
}

// With locks, a row that clients in five regions rewrite commits about five times a second.
func TestGroupsFormOnAHotRowAndEndWithIt(t *testing.T) {
	rewriteHotRow := func(c *cluster, o *order) {
		*o = *shipped(updating(c.hot[0], kv.Lock, kv.Wait))
		o.shipsFirst = false
	}
	runScenario(t, func(p *plan) { p.programs, p.clients, p.think = []program{rewriteHotRow}, 50, 20*ms }, func(c *cluster) {
		c.pass(2 * second)
		start, executor := c.Now(), c.in(world.USEast)[0]
		c.pass(2 * second)
		if commits := c.commitsSince(start); commits < 300 || executor.Stats().HotRows != 1 {
			c.fail("50 clients committed %d times in 2 s, with %d hot rows", commits, executor.Stats().HotRows)
		}
		c.closing = true
		c.pass(20 * second)
		for _, n := range c.nodes {
			if n.Groups().Hot(c.hot[0]) || n.Stats().HotRows != 0 {
				c.fail("%v still takes the row for hot", n)
			}
		}
	})
}

func TestGroupsWaitForALockOnlyOnItsRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		release := false
		hold := func(s *session) error {
			for !release {
				_ = host.Sleep(s.ctx, s.process, 10*ms)
			}
			return nil
		}
		gateway := c.in(world.EUWest)[0]
		c.send(gateway, &order{prompt: true, statements: []statement{updating("a0", kv.Lock, kv.Wait), hold}})
		c.pass(500 * ms)
		blocked := c.send(gateway, shipped(updating("a0", kv.Lock, kv.Wait), updating("b0", kv.Lock, kv.Wait)))
		for range 10 {
			c.mustEnd(second, "a member on another row", gateway, shipped(updating("b0", kv.Lock, kv.Wait)))
		}
		if release = true; blocked.done {
			c.fail("a member passed a lock: %v", blocked.err)
		}
		c.within(2*second, "the member commits", func() bool { return blocked.done && blocked.err == nil })
	})
}

func TestGroupsRunNoWaitLocksAndDoNotMakeThemWait(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		gateway := c.in(world.EUWest)[0]
		executor := c.in(world.USEast)[0]
		c.mustEnd(second, "a member on a free row", gateway, shipped(updating("a0", kv.Lock, kv.NoWait)))
		if members := executor.Stats().GroupMembers; members != 1 {
			c.fail("%d members have committed in groups", members)
		}

		release := false
		hold := func(s *session) error {
			for !release {
				_ = host.Sleep(s.ctx, s.process, 10*ms)
			}
			return nil
		}
		c.send(gateway, &order{prompt: true, statements: []statement{updating("a0", kv.Lock, kv.Wait), hold}})
		c.pass(500 * ms)
		impatient := c.send(gateway, shipped(updating("a0", kv.Lock, kv.NoWait)))
		c.within(2*second, "a member on a locked row ends", impatient.ended)
		release = true
		if !errors.Is(impatient.err, kv.ErrLocked) {
			c.fail("it ended with %v", impatient.err)
		}
	})
}

func TestGroupsDoNotWaitForASlowMember(t *testing.T) {
	runScenario(t, grouped(), func(c *cluster) {
		dawdle := func(s *session) error { return host.Sleep(s.ctx, s.process, 3*second) }
		runs := 0
		slowSecondRun := func(s *session) error {
			if runs++; runs != 2 {
				return host.Sleep(s.ctx, s.process, 500*ms) // so that it loses, and runs again with the turn
			}
			return dawdle(s)
		}
		c.send(c.nodes[0], shipped(updating(c.hot[0], kv.Lock, kv.Wait), slowSecondRun))
		c.pass(1200 * ms)
		start := c.Now()
		if c.pass(2 * second); c.commitsSince(start) < 16 {
			c.fail("only %d transactions committed beside a slow one", c.commitsSince(start))
		}
	})
}

func TestGroupsWhoseRepliesAreLostAreAmbiguous(t *testing.T) {
	runScenario(t, grouped(), func(c *cluster) {
		executor := c.in(world.USEast)[0]
		lift := c.drop(func(m world.Message) bool {
			return m.From.Node == executor.ID && unwrap(m).Port == host.ShipPort
		})
		c.pass(5 * second)
		lift()
		c.pass(second)
	})
}

func TestGroupsSeeOthersInserts(t *testing.T) {
	blindPosting := func(c *cluster, o *order) {
		posting(c, o)
		o.statements = o.statements[1:]
	}
	runScenario(t, busy(shipping(posting), shipping(posting), blindPosting), peace)
}

// The executor's prepares arrive, and it hears nothing of them until it has given up.
func TestGroupsWhoseOutcomeIsUnknownDoNotRunAgain(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USWest)
		executor := c.in(world.USEast)[0]
		lift := c.drop(func(m world.Message) bool {
			return unwrap(m).To == executor.ID && unwrap(m).From.Node != executor.ID && unwrap(m).Port == host.ReplyPort
		})
		k := c.send(executor, shipped(overwriting("a0")))
		c.pass(route.CallTimeout + 2*second)
		lift()
		c.within(patience, "the transaction ends", k.ended)
		if !errors.Is(k.err, kv.ErrAmbiguous) {
			c.fail("it ended with %v", k.err)
		}
	})
}

// window is a kv.Guard that lets an attempt commit only below a timestamp.
type window base.Timestamp

func (w window) BeginAttempt(context.Context) (kv.Window, error) {
	return kv.Window{Before: base.Timestamp(w)}, nil
}

func (window) EndAttempt(base.Timestamp, bool) {}

func TestGroupsCommitWithinEveryMembersWindow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor := c.in(world.USEast)[0]
		var outcome error
		executor.Groups().Serve(func(ctx context.Context, _ []byte, member kv.GroupMember) []byte {
			offer := &kv.Speculation{Start: func() bool { return true }, Member: member}
			txn := executor.DB().Begin(kv.Options{Optimistic: true, Speculation: offer, Guard: window(1)})
			c.memberRuns[txn] = &history.Txn{}
			txn.Put("a0", c.newRow(1))
			outcome = txn.Commit(ctx)
			return nil
		})
		c.mustEnd(second, "the shipment", executor, shipped())
		if !errors.Is(outcome, kv.ErrRunAgain) {
			c.fail("a member whose window had closed ended with %v", outcome)
		}
	})
}

// outdateAccounts puts each group of accounts in a range of its own, and changes them all behind the executor's back.
func (c *cluster) outdateAccounts() (executor *node, keys []base.Key, lift func()) {
	executor = c.in(world.USEast)[0]
	for i := range groups * perGroup {
		keys = append(keys, account(i))
	}
	c.splitAt(executor, "b", "c", "d", "e", "f")
	c.pass(2 * second)
	c.pin(world.USWest)
	return executor, keys, c.outdate(executor, overwriting(keys...))
}

func TestGroupsLearnOfAllOutdatedRowsInOneRound(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor, keys, lift := c.outdateAccounts()
		defer lift()
		var statements []statement
		for _, key := range keys {
			statements = append(statements, updating(key, kv.Lock, kv.Wait))
		}
		c.mustEnd(2*second, "the member", executor, shipped(statements...))
		if refused := executor.Stats().RefusedGroups; refused != 1 {
			c.fail("%d groups were refused", refused)
		}
	})
}

func TestGroupsCommitThoughEachNewcomerHasAnOutdatedRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor, keys, lift := c.outdateAccounts()
		defer lift()
		var calls []*call
		for _, key := range keys {
			calls = append(calls, c.send(executor, shipped(updating(key, kv.Lock, kv.Wait))))
			c.pass(40 * ms)
		}
		if first := calls[0]; !first.done || first.err != nil {
			c.fail("the first member has not committed while newcomers kept coming: %v", first.err)
		}
		c.pass(second)
	})
}

// Here the members share a row, so each newcomer would join the retry of those before it, and have that refused too.
func TestGroupsRetryWithoutNewcomersToTheirHotRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor, keys, lift := c.outdateAccounts()
		defer lift()
		var calls []*call
		for _, key := range keys[1:] {
			both := shipped(updating(keys[0], kv.Lock, kv.Wait), updating(key, kv.Lock, kv.Wait))
			calls = append(calls, c.send(executor, both))
			c.pass(40 * ms)
		}
		if first := calls[0]; !first.done || first.err != nil {
			c.fail("the first member has not committed while newcomers kept coming: %v", first.err)
		}
		c.pass(second)
	})
}

// Additions that are not shipped keep changing the members' other rows, so a group without locks would seldom commit.
func TestGroupsCommitThoughOthersKeepWritingTheirColdRows(t *testing.T) {
	addToColdRow := func(c *cluster, o *order) {
		addition := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
		cold := account(1 + c.rand.IntN(groups*perGroup-1))
		*o = order{whole: true, statements: []statement{changing(false, cold, addition)}}
	}
	runScenario(t, func(p *plan) { p.programs, p.clients, p.think = []program{addToColdRow}, 8, 200*ms }, func(c *cluster) {
		var calls []*call
		for i := 1; i < groups*perGroup; i++ {
			both := shipped(updating("a0", kv.Lock, kv.Wait), updating(account(i), kv.Lock, kv.Wait))
			calls = append(calls, c.send(oneOf(c.rand, c.nodes...), both))
		}
		c.within(3*second, "every member commits", func() bool {
			return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done || k.err != nil })
		})
	})
}
