package sim

// Interactive transactions meet no deadlock and no lost lock that they would not meet in PostgreSQL.

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// tally is how the transactions of a crowd ended.
type tally struct{ commits, deadlocks, conflicts int }

// crowd has eight clients, in all regions, each run an order again and again for a while.
func (c *cluster) crowd(lasting time.Duration, next func() *order) (ended tally) {
	end, running := c.Now()+lasting, 0
	for i := range 8 {
		n := c.nodes[i%len(c.nodes)]
		s := &session{c: c, ctx: context.Background(), process: n.process, db: n.DB()}
		running++
		n.process.Go(func() {
			for c.Now() < end {
				switch err := s.run(next(), false); {
				case err == nil:
					ended.commits++
				case errors.Is(err, kv.ErrDeadlock):
					ended.deadlocks++
				default:
					ended.conflicts++
				}
			}
			running--
		})
	}
	c.within(patience, "the clients finish", func() bool { return running == 0 })
	return ended
}

// farApart puts the rows a0 and f0 in ranges on two continents.
func (c *cluster) farApart() {
	c.mustCommit(setting(10, "a0", "f0"))
	c.pinSpan(base.Span{Start: "a", End: "b"}, world.USWest)
	c.pinSpan(base.Span{Start: "f", End: "g"}, world.EUCentral)
}

func crediting(key base.Key) statement {
	return changing(true, key, &row.Delta{Adds: []row.Add{integer(balance, 1)}})
}

func TestAdditionsThatAreReadBackDoNotDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		for _, habitual := range []bool{false, true} {
			for _, statements := range [][]statement{
				{crediting("a0"), getting("a0")},
				{crediting("a0"), crediting("f0"), getting("a0"), getting("f0")},
				{crediting("a0"), crediting("f0"), doing(kv.Op{Key: "a0"}, kv.Op{Key: "f0"})},
				{crediting("a0"), updating("f0", kv.Lock, kv.Wait), getting("a0")},
			} {
				ended := c.crowd(10*second, func() *order { return &order{statements: statements, habitual: habitual} })
				if ended.commits < 10 || ended.deadlocks+ended.conflicts > 0 {
					c.fail("%d statements, with habits %v: %+v", len(statements), habitual, ended)
				}
			}
		}
	})
}

// The older transaction has one request for both rows, which has got its shared lock and waits for the other.
func TestAnOvertakenSharerDoesNotTakeItsLockBack(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		credit := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
		c.mustCommit(setting(10, "a0", "a1", "a2"))
		older := c.send(c.nodes[0], &order{prompt: true, statements: []statement{
			crediting("a2"), pausing(2 * second),
			doing(kv.Op{Kind: kv.Delta, Key: "a0", Delta: credit}, kv.Op{Kind: kv.Delta, Key: "a1", Delta: credit}),
		}})
		c.pass(second)
		younger := c.send(c.nodes[1], &order{prompt: true, statements: []statement{
			updating("a1", kv.Lock, kv.Wait), pausing(2 * second), updating("a0", kv.Lock, kv.Wait),
		}})
		c.mustEndWith(younger, nil)
		c.mustEndWith(older, nil)
	})
}

// Each has the row that the other wants, and both requests begin with a debit for which only one has the money.
func TestOvertakingDoesNotHideARealDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		debit := &row.Delta{
			Tests: []row.Test{{Comparison: row.AtLeast, Operand: integer(balance, 10)}},
			Adds:  []row.Add{integer(balance, -10)},
		}
		c.mustCommit(setting(10, "a0", "a1", "a2"))
		var calls []*call
		for i, keys := range [][]base.Key{{"a1", "a2"}, {"a2", "a1"}} {
			calls = append(calls, c.send(c.nodes[i], &order{prompt: true, statements: []statement{
				updating(keys[0], kv.Lock, kv.Wait), pausing(second),
				doing(kv.Op{Kind: kv.Delta, Key: "a0", Delta: debit}, kv.Op{Kind: kv.Lock, Key: keys[1]}),
			}}))
		}
		c.within(recovery, "both end", func() bool { return calls[0].ended() && calls[1].ended() })
	})
}

// This is SELECT ... WHERE id IN (...) ORDER BY id FOR UPDATE, beside clients that lock the rows one by one.
func TestOneStatementThatLocksTwoRangesDoesNotDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		ended := c.crowd(15*second, func() *order {
			o := &order{statements: []statement{updating("a0", kv.Lock, kv.Wait), updating("f0", kv.Lock, kv.Wait)}}
			if !c.oneIn(4) {
				both := doing(kv.Op{Kind: kv.Lock, Key: "a0"}, kv.Op{Kind: kv.Lock, Key: "f0"})
				o.statements = append([]statement{both}, o.statements...)
			}
			return o
		})
		if ended.commits < 15 || ended.deadlocks+ended.conflicts > 0 {
			c.fail("%+v", ended)
		}
	})
}

// Both lock the rows in one order. The first lock is lost, and the second transaction takes it.
func TestALostLockMakesNoDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		both := []statement{updating("a0", kv.Lock, kv.Wait), updating("f0", kv.Lock, kv.Wait)}
		first := c.send(c.in(world.USEast)[0], &order{prompt: true, statements: append(both, pausing(8*second))})
		c.pass(second)
		c.kill(c.in(world.USWest)[0])
		later := c.send(c.in(world.EUWest)[0], &order{prompt: true, statements: both})
		c.mustEndWith(first, kv.ErrConflict)
		c.mustEndWith(later, nil)
	})
}

func TestReadersThatWriteLearnToTakeTurns(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		next := func() *order {
			statements := []statement{getting("a0"), updating("a0", kv.Lock, kv.Wait)}
			return &order{habitual: true, prompt: true, statements: statements}
		}
		c.crowd(3*second, next)
		if ended := c.crowd(15*second, next); ended.commits < 20 || ended.deadlocks+ended.conflicts > 0 {
			c.fail("%+v", ended)
		}
		// Turns that are taken in opposite orders are given up, and are no error.
		ended := c.crowd(15*second, func() *order {
			keys := oneOf(c.rand, []base.Key{"a0", "f0"}, []base.Key{"f0", "a0"})
			return &order{habitual: true, statements: []statement{
				getting(keys[0]), getting(keys[1]), updating("a0", kv.Lock, kv.Wait), updating("f0", kv.Lock, kv.Wait),
			}}
		})
		if ended.commits < 10 || ended.deadlocks > 0 {
			c.fail("in both orders: %+v", ended)
		}
	})
}

// takeTurns has the Gets of habitual orders wait for their turn.
func (c *cluster) takeTurns() {
	for range 10 {
		c.habits[0].Observe(true)
	}
	c.habits[0].SetContended(true)
}

func TestATurnHoldsUpNoWriterAndNoReaderForLong(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		c.takeTurns()
		c.send(c.nodes[0], &order{habitual: true, statements: []statement{getting("a0"), pausing(10 * second)}})
		c.pass(second)
		writer := c.send(c.nodes[1], &order{statements: []statement{updating("a0", kv.Lock, kv.Wait)}})
		c.within(second, "the writer commits", writer.ended)
		reader := c.send(c.nodes[2], &order{habitual: true, statements: []statement{getting("a0")}})
		c.within(3*second, "the reader stops waiting", reader.ended)
		if writer.err != nil || reader.err != nil {
			c.fail("%v\n%v", writer.record, reader.record)
		}
		c.pass(10 * second)
	})
}

func TestATurnKeepsTheSnapshotIfEarlierReadsHaveChanged(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		c.takeTurns()
		k := c.send(c.nodes[0], &order{habitual: true, statements: []statement{
			scanning(base.Point("f0"), 0, false), pausing(2 * second), getting("a0"),
		}})
		c.pass(second)
		c.mustCommit(setting(11, "a0", "f0"))
		c.mustEndWith(k, nil)
	})
}

// One range gives the turn at once, and its row is then written while the reader waits for the other.
func TestATurnsRowIsReadAgainIfAnotherTurnCameLater(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.farApart()
		c.takeTurns()
		c.send(c.nodes[1], &order{statements: []statement{
			doing(kv.Op{Kind: kv.Lock, Key: "f0"}), pausing(second), setting(11, "a0", "f0"),
		}})
		c.pass(500 * ms)
		both := doing(kv.Op{Key: "a0"}, kv.Op{Key: "f0"})
		k := c.send(c.nodes[0], &order{habitual: true, statements: []statement{both}})
		c.mustEndWith(k, nil)
	})
}

func TestATurnDoesNotHideAChangeInTheSameBatch(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.takeTurns()
		k := c.send(c.nodes[0], &order{habitual: true, statements: []statement{changingAndGetting("a0", c.add(1))}})
		c.mustEndWith(k, nil)
	})
}

func TestALockOutlivesAChangeOfItsRange(t *testing.T) {
	for name, change := range map[string]func(c *cluster){
		"a lease transfer":     func(c *cluster) { c.pin(world.EUWest) },
		"a split at the row":   func(c *cluster) { c.splitAt(c.nodes[0], "c0") },
		"a split to its right": func(c *cluster) { c.splitAt(c.nodes[0], "d") },
		"a merge": func(c *cluster) {
			c.nodes[0].process.Go(func() { _ = c.nodes[0].Cluster().Unpin(t.Context(), []base.Key{"b"}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { idle(p); p.limits.MergeAfter = second }, func(c *cluster) {
				c.mustCommit(setting(10, "c0", "c1"))
				c.splitAt(c.nodes[0], "b")
				c.pin(world.USEast)
				holder := c.send(c.nodes[1], &order{statements: []statement{
					updating("c0", kv.Lock, kv.Wait), taking(true, "c1", 10), pausing(20 * second),
				}})
				c.pass(second)
				change(c)
				c.pass(8 * second)
				locker := c.send(c.nodes[2], &order{statements: []statement{updating("c0", kv.Lock, kv.NoWait)}})
				spender := c.send(c.nodes[3], &order{statements: []statement{taking(true, "c1", 10)}})
				c.mustEndWith(locker, kv.ErrLocked)
				c.mustEndWith(holder, nil)
				c.mustEndWith(spender, errDeclined)
			})
		})
	}
}

// The transferee has a copy of the locks but is not elected, so they are lost. It gets the lease soon afterwards.
func TestALostLockDoesNotReturnFromAFailedTransfer(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "c0"))
		old, heir := c.pin(world.USEast), c.in(world.EUWest)[0]
		c.send(c.in(world.USCentral)[0], &order{statements: []statement{
			updating("c0", kv.Lock, kv.Wait), pausing(30 * second),
		}})
		c.pass(second)
		isFree := func() bool {
			k := c.send(old, &order{statements: []statement{doing(kv.Op{Kind: kv.Lock, Key: "c0", Wait: kv.NoWait})}})
			c.within(patience, "the transaction ends", k.ended)
			return k.err == nil
		}
		if isFree() {
			c.fail("the row was never locked")
		}
		leads := func(wanted func(replica.Report) bool) func() bool {
			return func() bool {
				return slices.ContainsFunc(c.inspect(), func(r replica.Report) bool {
					return r.Leads && r.Span.Contains("c0") && wanted(r)
				})
			}
		}
		term := c.leaderReport("c0").Term
		lift := c.drop(func(m world.Message) bool {
			return m.From.Node == heir.ID && m.Class == host.Control && m.Port >= host.ShardPort // its requests for votes
		})
		old.process.Go(func() { _ = old.Cluster().SetHome(t.Context(), base.Everything, world.EUWest.String()) })
		c.within(patience, "another is elected", leads(func(r replica.Report) bool { return r.Term > term }))
		lift()
		c.within(patience, "the heir is elected", leads(func(r replica.Report) bool { return r.Replica.Node() == heir.ID }))
		if !isFree() {
			c.fail("the lock has come back")
		}
	})
}

// A gateway sends a request again if it has no answer, and the first copy may only be held up.
func TestALostLockDoesNotReturnWithALateCopyOfItsRequest(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy = true }, func(c *cluster) {
		c.mustCommit(setting(10, "c0"))
		home := c.pin(world.USEast)
		isFree := func() bool {
			k := c.send(c.in(world.USWest)[0], &order{statements: []statement{doing(kv.Op{Kind: kv.Lock, Key: "c0", Wait: kv.NoWait})}})
			c.within(patience, "the transaction ends", k.ended)
			return k.err == nil
		}
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			var q rpc.Request
			fate := c.intercept(m)
			if m = unwrap(m); isRequest(m) && codec.Decode(slices.Clone(m.Data[1:]), &q) == nil && q.Kind == rpc.Lock {
				fate.Repeat = 20 * second
			}
			return fate, true
		})
		arrives := c.Now() + 20*second
		c.send(c.in(world.USCentral)[0], &order{statements: []statement{updating("c0", kv.Lock, kv.Wait), pausing(30 * second)}})
		c.pass(second)
		lift()
		unmute := c.drop(func(m world.Message) bool { return m.From.Node == home.ID })
		c.within(10*second, "the lock is lost", isFree)
		unmute()
		c.pass(arrives + 2*second - c.Now())
		if !isFree() {
			c.fail("the lock has come back")
		}
	})
}

// A commit that meets a lock asks for all its rows, of which it has one already. It has no lock that it could give back.
func TestARealDeadlockEndsWithNoUselessWithdrawal(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		c.splitAt(n, "b")
		c.pass(2 * second)
		c.settle()
		a, b := kv.Op{Kind: kv.Lock, Key: "a0"}, kv.Op{Kind: kv.Lock, Key: "b0"}
		first := c.sendLearning(n, doing(a), pausing(100*ms), overwriting("a0", "b0"))
		second := c.sendLearning(n, doing(b), pausing(100*ms), doing(a))
		c.within(500*ms, "both end", func() bool { return first.done && second.done })
		if err := errors.Join(first.err, second.err); !errors.Is(err, kv.ErrDeadlock) {
			c.fail("the deadlock has ended with %v", err)
		}
	})
}
