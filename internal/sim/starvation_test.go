package sim

// Scenarios in which a member of the groups must not wait for ever while younger transactions get through.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// teller locks some rows one after another, and holds each for a while before it goes on.
func teller(hold time.Duration, keys ...base.Key) *order {
	o := &order{prompt: true}
	for _, key := range keys {
		pause := func(s *session) error { return host.Sleep(s.ctx, s.process, hold) }
		o.statements = append(o.statements, updating(key, kv.Lock, kv.Wait), pause)
	}
	return o
}

// besideClients is within, while each of some clients sends its order again and again. None of those may be aborted.
func (c *cluster) besideClients(limit time.Duration, clients []func() *order, work func() (done func() bool)) {
	calls := make([]*call, len(clients))
	resend := func() {
		for i, k := range calls {
			if k != nil && k.done && k.err == kv.ErrDeadlock {
				c.fail("a client that locks in one order was aborted for a deadlock")
			}
			if k == nil || k.done {
				calls[i] = c.send(c.nodes[i%len(c.nodes)], clients[i]())
			}
		}
	}
	for end := c.Now() + 2*second; c.Now() < end; c.pass(10 * ms) {
		resend()
	}
	done := work()
	for end := c.Now() + limit; !done(); c.pass(10 * ms) {
		if c.Now() > end {
			c.fail("not within %v: the members commit", limit)
			return
		}
		resend()
	}
}

func allCommitted(calls ...*call) func() bool {
	return func() bool { return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done || k.err != nil }) }
}

func lockingBoth(first, second base.Key) *order {
	return shipped(updating(first, kv.Lock, kv.Wait), updating(second, kv.Lock, kv.Wait))
}

func TestGroupsGetTwoRowsThatOthersKeepLocking(t *testing.T) {
	on := func(hold time.Duration, keys ...base.Key) func() *order {
		return func() *order { return teller(hold, keys...) }
	}
	for name, tellers := range map[string][]func() *order{
		"each by itself":     {on(second, "a0"), on(second, "a0"), on(1300*ms, "b0"), on(1300*ms, "b0")},
		"in the other order": {on(500*ms, "b0", "a0"), on(500*ms, "b0", "a0"), on(500*ms, "b0", "a0")},
		"in long queues":     slices.Repeat([]func() *order{on(100*ms, "a0"), on(130*ms, "b0")}, 8),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.besideClients(12*second, tellers, func() func() bool {
					return allCommitted(c.send(c.nodes[0], lockingBoth("a0", "b0")))
				})
			})
		})
	}
}

// Tellers queue for the hot row, additions keep changing the members' other rows, and newcomers keep coming.
func TestGroupsKeepAHotRowUntilTheirOtherRowsAreLocked(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		cold := func() base.Key { return account(1 + c.rand.IntN(groups*perGroup-1)) }
		add := func() *order {
			addition := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
			return &order{whole: true, prompt: true, statements: []statement{changing(false, cold(), addition)}}
		}
		lock := func() *order { return teller(400*ms, "a0") }
		member := func() *order { return lockingBoth("a0", cold()) }
		c.besideClients(12*second, slices.Repeat([]func() *order{add, lock, member}, 4), func() func() bool {
			return allCommitted(c.send(c.nodes[0], member()), c.send(c.nodes[1], member()))
		})
	})
}

func TestGroupsGoOnWhileOneMembersOtherRowStaysLocked(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.send(c.nodes[0], teller(20*second, "b0"))
		lock := func() *order { return teller(100*ms, "a0") }
		c.besideClients(0, []func() *order{lock}, func() func() bool { return allCommitted() })
		c.send(c.nodes[1], lockingBoth("a0", "b0"))
		for range 10 {
			c.send(c.nodes[2], lock())
			c.mustEnd(3*second, "a member on the first row", c.nodes[1], shipped(updating("a0", kv.Lock, kv.Wait)))
		}
	})
}

func TestGroupsHaveRoomForAMemberThatScansMuch(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		fill := func(prefix base.Key, rows int) base.Span {
			c.mustEnd(recovery, "rows are written", c.nodes[0], &order{statements: []statement{func(s *session) error {
				for i := range rows {
					s.put(prefix+base.Key(fmt.Sprintf("%04d", i)), c.newRow(1))
				}
				return nil
			}}})
			return base.Prefix(prefix)
		}
		narrow, wide := fill("c0/", 60), fill("d0/", 2000)
		slowly := func(s *session) error { return host.Sleep(s.ctx, s.process, 15*ms) }
		small := func() *order { return shipped(scanning(narrow, 0, false), updating("a0", kv.Lock, kv.Wait)) }
		c.besideClients(2*second, slices.Repeat([]func() *order{small}, 15), func() func() bool {
			large := shipped(scanning(wide, 0, false), slowly, updating("b0", kv.Lock, kv.Wait))
			return allCommitted(c.send(c.nodes[0], large))
		})
	})
}

// The executor keeps one link, so it has no majority and no time, but answers that gateway's pings and polls.
func TestGroupsLeaveAnExecutorThatHasNoTime(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor, gateway := c.in(world.USEast)[0], c.in(world.USCentral)[0]
		c.drop(func(m world.Message) bool {
			ends := []base.NodeID{m.From.Node, m.To}
			return slices.Contains(ends, executor.ID) && !slices.Contains(ends, gateway.ID) && m.From.Node != m.To
		})
		var calls []*call
		for range 30 {
			calls = append(calls, c.send(gateway, shipped(updating("a0", kv.Lock, kv.Wait))))
			c.pass(100 * ms)
		}
		c.within(4*second, "every shipment ends", func() bool {
			return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done })
		})
		c.Intercept = c.intercept
	})
}

// Each gets the locks of the ranges near it first, so one gives way, and must not then take a trip for each range.
func TestTwoTransactionsThatLockTheSameManyRangesBothCommitSoon(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.pin(world.EUCentral)
		var ops []kv.Op
		for _, key := range c.splitInto("m", 200) {
			ops = append(ops, kv.Op{Kind: kv.Lock, Key: key})
		}
		c.pinSpan(base.Span{Start: "m00100", End: "n"}, world.USWest)
		lockAll := func(region world.Region) *call {
			return c.send(c.in(region)[0], &order{prompt: true, statements: []statement{doing(slices.Clone(ops)...)}})
		}
		c.within(5*second, "both commit", allCommitted(lockAll(world.EUCentral), lockAll(world.USWest)))
	})
}

// The member waits for its first row while a queue forms at its second, with a younger member's recall at the end.
func TestGroupsKeepTheirEldestMembersPlaceInAQueue(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.send(c.nodes[0], teller(3*second, "a0"))
		c.pass(300 * ms)
		eldest := c.send(c.nodes[1], lockingBoth("a0", "b0"))
		c.pass(1500 * ms)
		for range 30 {
			c.send(c.nodes[0], teller(400*ms, "b0"))
		}
		c.pass(300 * ms)
		c.send(c.nodes[2], shipped(updating("b0", kv.Lock, kv.Wait)))
		c.within(6*second, "the eldest commits", allCommitted(eldest))
	})
}

// crowdWaits reports whether any of 150 clients waits for longer than a limit. Each transaction locks up to three rows
// in any order, half of them among three hot ones. A quarter are interactive, and pause after each row.
func (c *cluster) crowdWaits(limit, pause time.Duration, adjust func(*order) *order) bool {
	makeUp := func() *order {
		var keys []base.Key
		var statements []statement
		for range 1 + c.rand.IntN(3) {
			key := account(oneOf(c.rand, c.rand.IntN(groups*perGroup), c.rand.IntN(3)*perGroup))
			keys = append(keys, key)
			statements = append(statements, updating(key, kv.Lock, kv.Wait))
		}
		if c.oneIn(4) {
			return teller(pause, keys...)
		}
		return shipped(statements...)
	}
	var calls [150]*call
	var sentAt [len(calls)]time.Duration
	defer c.within(10*patience, "the queues drain", func() bool {
		return !slices.ContainsFunc(calls[:], func(k *call) bool { return !k.done })
	})
	for end := c.Now() + limit + 15*second; c.Now() < end; c.pass(20 * ms) {
		for i, k := range calls {
			if k == nil || k.done {
				calls[i] = c.send(c.nodes[i%len(c.nodes)], adjust(makeUp()))
				sentAt[i] = c.Now()
			} else if c.Now()-sentAt[i] > limit {
				return true
			}
		}
	}
	return false
}

func TestGroupsServeACrowdOnSeveralHotRowsInTurn(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		if c.crowdWaits(30*second, 0, func(o *order) *order { return o }) {
			c.fail("a transaction has waited for 30 s")
		}
	})
}

// The member loses its turn in each second run, as by a trip for a sequence's values. It is refused again and again for
// a row that others lock. If it were sent back for that, it would be at the end of that row's queue, and so would many.
func TestGroupsKeepAMemberThatIsSlowOnlyNowAndThen(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor := c.in(world.USEast)[0]
		runs := 0
		stumble := func(s *session) error {
			if runs++; runs%2 == 0 {
				return host.Sleep(s.ctx, s.process, 30*ms)
			}
			return nil
		}
		lift := c.drop(func(m world.Message) bool { // its groups are refused as if for a lock
			q, ok := requestIn(m)
			refuse := ok && q.Kind == rpc.Prepare && q.First() == "a0" && runs < 28
			if refuse {
				reply := codec.AppendSized(nil, &rpc.Reply{ID: q.ID, Status: rpc.Busy})
				c.node(m.To).process.Send(m.From.Node, host.Live, host.ReplyPort, reply)
			}
			return refuse
		})
		defer lift()
		c.pin(world.USCentral)
		slow := c.send(executor, shipped(updating("a0", kv.Lock, kv.Wait), stumble))
		other := c.send(executor, shipped(updating("a0", kv.Lock, kv.Wait)))
		c.within(recovery, "both commit", allCommitted(slow, other))
		if members := executor.Stats().GroupMembers; members != 2 {
			c.fail("%d of the two have committed in groups, after %d runs", members, runs)
		}
	})
}
