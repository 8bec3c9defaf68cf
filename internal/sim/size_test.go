package sim

// Whatever a range accepts, it must be able to replicate. These scenarios shrink the longest message to 2 MiB, and
// the run fails if any node sends a longer one.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn"
	"regionfast/internal/sim/world"
)

const (
	shortMessage = 2 << 20
	// largeRow is a thirty-second of that.
	largeRow = 64 << 10
	// filler is the column that makes a row large.
	filler row.Column = 99
)

func shortMessages(p *plan) {
	threeIdle(p)
	p.limits.Sizes = shortMessage
	p.limits.Audits = 0
}

func padding(bytes int) row.Field {
	return row.Field{Column: filler, Kind: row.Opaque, Bytes: make([]byte, bytes)}
}

func numbered(prefix string, count int) (keys []base.Key) {
	for i := range count {
		keys = append(keys, base.Key(fmt.Sprintf("%s%03d", prefix, i)))
	}
	return keys
}

// filling writes a row of about so many bytes at each key.
func filling(bytes int, keys ...base.Key) statement {
	return func(s *session) error {
		for _, key := range keys {
			s.put(key, row.Append(s.c.newRow(1), padding(bytes)))
		}
		return nil
	}
}

func (c *cluster) fill(bytes int, keys []base.Key) {
	for some := range slices.Chunk(keys, shortMessage/2/bytes) {
		c.mustCommit(filling(bytes, some...))
	}
}

// onEach is one statement that does the same operation to many keys.
func onEach(op kv.Op, keys []base.Key) statement {
	var ops []kv.Op
	for _, key := range keys {
		op.Key = key
		ops = append(ops, op)
	}
	return doing(ops...)
}

func addingToEach(keys []base.Key) statement {
	return onEach(kv.Op{Kind: kv.Delta, Delta: &row.Delta{Adds: []row.Add{integer(balance, 1)}}}, keys)
}

// outcome runs an order to its end, and returns its error.
func (c *cluster) outcome(gateway *node, o *order) error {
	k := c.send(gateway, o)
	c.within(patience, "the transaction ends", k.ended)
	return k.err
}

func (c *cluster) mustRunTo(want error, gateway *node, statements ...statement) {
	err := c.outcome(gateway, &order{whole: true, large: true, statements: statements})
	if !errors.Is(err, want) {
		c.fail("a transaction ended with %v, and not with %v", err, want)
	}
}

// leaderReport returns what the leaseholder of a key holds.
func (c *cluster) leaderReport(key base.Key) replica.Report {
	reports := c.inspect()
	return reports[slices.IndexFunc(reports, func(r replica.Report) bool { return r.Leads && r.Span.Contains(key) })]
}

// strand splits a range off at "x", and has the two ranges led from different regions. Once stop is called the
// second commits nothing, although its leader keeps its lease. Transactions that write to both then stay undecided.
func (c *cluster) strand() (healthy *node, stop func() (lift func())) {
	healthy = c.pinSpan(base.Span{End: "x"}, world.USEast)
	stranded := c.pinSpan(base.Span{Start: "x", End: base.MaxKey}, world.USWest)
	for rpc.Port(c.leaderReport("x0").ID) == firstRangePort { // a filter could not tell the two ranges apart
		c.must(stranded.Cluster().Split, c.leaderReport("x0").Span.Start+"!")
		c.settle()
	}
	port := rpc.Port(c.leaderReport("x0").ID)
	return healthy, func() func() {
		return c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Drop: true}, replication(m) && m.Port == port
		})
	}
}

func TestAnUpdateOfLargeRowsIsRefusedIfTheyCannotBeLogged(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 34)
		c.fill(largeRow, keys)
		c.mustRunTo(kv.ErrTooLarge, c.nodes[1], addingToEach(keys))
		c.mustRunTo(nil, c.nodes[1], addingToEach(keys[:20]))
	})
}

// The rows are small when an update of them all is prepared. Others then try to make each large, below its commit.
func TestRowsDoNotOutgrowTheRoomOfAPreparedUpdate(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 34)
		c.fill(10, keys)
		gateway, _ := c.strand()
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			fate := c.intercept(m)
			if isRequest(m) && m.Port != firstRangePort {
				fate.Delay = 1500 * ms // so that the update commits at a late timestamp
			}
			return fate, true
		})
		update := c.send(gateway, &order{whole: true, statements: []statement{addingToEach(keys), overwriting("x0")}})
		c.pass(50 * ms)
		for _, key := range keys {
			widen := changing(true, key, &row.Delta{Sets: []row.Field{padding(largeRow)}})
			c.send(gateway, &order{whole: true, statements: []statement{widen}})
			c.pass(30 * ms)
		}
		c.within(patience, "the update commits", func() bool { return update.done && update.err == nil })
		lift()
	})
}

// The keys fit in a transaction, but the prepare names each twice.
func TestARequestThatCannotBeSentIsRefused(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m"+string(make([]byte, 8000)), 140)
		c.mustRunTo(kv.ErrTooLarge, c.nodes[1], overwriting(keys...))
	})
}

func TestLargeRowsAreReadAndLockedInPages(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 34)
		c.fill(largeRow, keys)
		c.mustRunTo(nil, c.nodes[1], onEach(kv.Op{Kind: kv.Get}, keys))
		c.mustRunTo(nil, c.nodes[1], onEach(kv.Op{Kind: kv.Lock}, keys))
	})
}

func TestLargeEntriesOfOneTurnAreNotJoined(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		leader := c.pin(world.USEast)
		leader.process.Pause() // so that it takes both in one turn
		first := c.send(c.nodes[1], &order{whole: true, statements: []statement{filling(shortMessage*5/8, "m0")}})
		second := c.send(c.nodes[1], &order{whole: true, statements: []statement{filling(shortMessage*5/8, "m1")}})
		c.pass(100 * ms)
		leader.process.Resume()
		c.within(patience, "both commit", func() bool { return first.done && second.done })
	})
}

// Two large transactions are undecided, so the range's state does not fit in a message. A new replica needs it.
func TestALargeStateIsSentInPieces(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		gateway, stop := c.strand()
		lift := stop()
		for _, key := range []base.Key{"m0", "m1"} {
			statements := []statement{filling(shortMessage*5/8, key), overwriting("x0" + key)}
			c.send(gateway, &order{whole: true, statements: statements})
			c.pass(300 * ms)
		}
		c.grow(world.EUWest)
		newcomer := c.in(world.EUWest)[0]
		c.within(patience, "the new replica has both records", func() bool {
			return slices.ContainsFunc(newcomer.Inspector().Reports(nil), func(r replica.Report) bool {
				return r.Span.Contains("m0") && len(r.Records) >= 2
			})
		})
		lift()
	})
}

// One transfer is under way when its other range stops committing, so no later change of its row can be folded.
func TestChangesDoNotPileUpBehindAnUndecidedTransaction(t *testing.T) {
	runScenario(t, withItsOwnRanges(threeIdle), func(c *cluster) {
		gateway, stop := c.strand()
		lift := stop()
		start := c.Now()
		c.send(gateway, &order{whole: true, statements: []statement{adding("a0"), overwriting("x0")}})
		c.pass(200 * ms)
		var accepted []base.TxnID
		for c.Now()-start < 40*second {
			err := c.outcome(gateway, &order{whole: true, statements: []statement{adding("a0"), adding("a2")}})
			switch waited := c.Now() - start; {
			case waited < 9*second && err != nil:
				c.fail("after %v, which a failover may take, the row refuses an addition: %v", waited, err)
			case waited > 11*second && !errors.Is(err, kv.ErrBacklogged):
				c.fail("after %v an addition ends with %v", waited, err)
			case waited < 9*second:
				accepted = c.leaderReport("a0").Records
			}
			c.mustRunTo(nil, gateway, adding("a1"))
		}

		// The other row has had a hundred commits. Only the outcomes of the last few seconds are left.
		report := c.leaderReport("a0")
		if len(report.Outcomes) > 50 {
			c.fail("the healthy range keeps %d outcomes", len(report.Outcomes))
		}
		for _, id := range accepted {
			if slices.Contains(report.Records, id) && gateway.DB().(*txn.Coordinator).Committer().Finished().Contains(id.Time) {
				c.fail("%v is not applied, but its gateway lets other ranges forget it", id)
			}
		}
		lift()
		c.mustCommit(adding("a0"))
	})
}

// The rows take 6 s to reach the leaseholder, and as long again to reach its followers.
func TestALargeCommitOnASlowLinkIsGivenItsTime(t *testing.T) {
	runScenario(t, func(p *plan) {
		threeIdle(p)
		p.limits.Audits = 0
		p.bandwidth = 1 << 20
	}, func(c *cluster) {
		c.pin(world.USEast)
		k := c.send(c.nodes[1], &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 96)...)}})
		c.within(patience, "the commit ends", k.ended)
		if k.err != nil {
			c.fail("the commit failed: %v", k.err)
		}
	})
}

// A leaseholder handles a transaction's part of its range in single steps, so no part may be large.
func TestALargeTransactionIsDividedAmongRanges(t *testing.T) {
	limit := rpc.SizeLimits(shortMessage).PartItems()
	for _, whole := range []bool{true, false} { // without locks, and with them
		runScenario(t, shortMessages, func(c *cluster) {
			keys := numbered("m", 999)
			largest := 0
			c.drop(func(m world.Message) bool {
				if q, ok := requestIn(m); ok && (q.Kind == rpc.Prepare || q.Kind == rpc.Lock) {
					largest = max(largest, len(q.Items))
				}
				return false
			})
			statements := []statement{overwriting(keys...)}
			if !whole {
				statements = []statement{onEach(kv.Op{Kind: kv.Lock}, keys), overwriting(keys...)}
			}
			if err := c.outcome(c.nodes[1], &order{whole: whole, large: true, statements: statements}); err != nil {
				c.fail("the transaction ended with %v", err)
			}
			if largest == 0 || largest > limit+limit/4 {
				c.fail("one range was sent %d keys, where the limit is about %d", largest, limit)
			}
			for _, r := range c.nodes[0].Cluster().Ranges() {
				if r.Span.Start > keys[0] && r.Span.Start <= keys[len(keys)-1] && r.Pinned {
					c.fail("the range at %q will never be merged away", r.Span.Start)
				}
			}
		})
	}
}

// A gateway that gathered every page before it counted any could be killed by one read of many large rows.
func TestAReadOfLargeRowsStopsOnceMemoryRunsOut(t *testing.T) {
	runScenario(t, shortMessages, func(c *cluster) {
		keys := numbered("m", 34)
		c.fill(largeRow, keys)
		pages := 0
		c.drop(func(m world.Message) bool {
			if q, ok := requestIn(m); ok && q.Kind == rpc.Get && slices.Contains(keys, q.First()) {
				pages++
			}
			return false
		})
		var ops []kv.Op
		for _, key := range keys {
			ops = append(ops, kv.Op{Kind: kv.Get, Key: key})
		}
		var result error
		gateway := c.nodes[1]
		gateway.process.Go(func() {
			release := takeAllMemory(t.Context(), gateway.DB())
			reader := gateway.DB().Begin(kv.Options{})
			err := reader.Statement(t.Context(), func() error { return reader.Do(t.Context(), ops) })
			reader.Rollback()
			release()
			result = cmp.Or(err, errors.New("it has read them all"))
		})
		c.within(patience, "the read ends", func() bool { return result != nil })
		if !errors.Is(result, kv.ErrOutOfMemory) || pages == 0 || pages > len(keys)/2 {
			c.fail("after %d pages: %v", pages, result)
		}
	})
}

// takeAllMemory opens transactions until the node refuses one. They all write the same slice, so little is allocated.
func takeAllMemory(ctx context.Context, db kv.DB) (release func()) {
	value := make([]byte, 512<<10/3) // which counts three times, so that less than 512 KiB is left
	var open []kv.Txn
	for err := error(nil); err == nil; {
		hoarder := db.Begin(kv.Options{})
		open = append(open, hoarder)
		err = hoarder.Statement(ctx, func() error {
			hoarder.Put("z", value)
			return nil
		})
	}
	return func() {
		for _, hoarder := range open {
			hoarder.Rollback()
		}
	}
}
