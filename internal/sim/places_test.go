package sim

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// outbox is a table of events, whose ids are drawn from a sequence under the lock of the row "a0".
type outbox struct{ drawn int }

// posting draws an id as package sql does, with a reservation of its own, and writes the event after a pause.
func (o *outbox) posting(pause time.Duration) statement {
	return func(s *session) error {
		if err := s.txn.HoldRows(s.ctx); err != nil {
			return err
		}
		reserved, err := kv.Now(s.ctx, s.db)
		if err != nil {
			return err
		}
		here := s.c.nodes[slices.IndexFunc(s.c.nodes, func(n *node) bool { return n.process == s.process })]
		for now, ok := here.Clock().Now(); !ok || now.Earliest <= reserved; now, ok = here.Clock().Now() {
			if err := host.Sleep(s.ctx, s.process, 10*ms); err != nil {
				return err
			}
		}
		s.txn.Drew("ids", reserved)
		return o.writeNext(s, pause)
	}
}

// stamping is posting for events that are named by the time. The count of readings stands for a clock that all share.
func (o *outbox) stamping(pause time.Duration) statement {
	return func(s *session) error {
		if err := s.txn.ReadClock(s.ctx); err != nil {
			return err
		}
		return o.writeNext(s, pause)
	}
}

func (o *outbox) writeNext(s *session, pause time.Duration) error {
	o.drawn++
	event := base.Key(fmt.Sprintf("y%06d", o.drawn))
	_ = host.Sleep(s.ctx, s.process, s.c.upTo(pause))
	return overwriting(event)(s)
}

// postedEvents returns those that have committed.
func (c *cluster) postedEvents() (events []kv.Pair) {
	done := false
	c.command(func(ctx context.Context, n *node) (err error) {
		events, err = kv.View(n.DB(), func(txn kv.Txn) ([]kv.Pair, error) { return kv.ScanAll(ctx, txn, base.Prefix("y0")) })
		return err
	}, func() { done = true })
	c.within(patience, "the events are read", func() bool { return done })
	return events
}

// mustHaveOrderedEvents fails unless there are so many events, and none has committed before one with a lower id.
func (c *cluster) mustHaveOrderedEvents(atLeast int) {
	events := c.postedEvents()
	if len(events) < atLeast {
		c.fail("only %d events have committed", len(events))
	}
	for i := 1; i < len(events); i++ {
		if events[i].Written < events[i-1].Written {
			c.fail("%s has committed before %s", events[i].Key, events[i-1].Key)
		}
	}
}

var (
	onlyLocking = doing(kv.Op{Kind: kv.Lock, Key: "a0"})
	waysToLock  = []statement{onlyLocking, adding("a0"), rewriting("a0")}
	waysToRun   = []func(...statement) *order{
		speculativeOrder, shipped,
		func(statements ...statement) *order { return &order{whole: true, statements: statements} },
		func(statements ...statement) *order { return &order{prompt: true, statements: statements} },
	}
)

// keepPosting has a client at each node run some of the kinds of transaction, and returns when they have stopped.
func (c *cluster) keepPosting(post func(pause time.Duration) statement, length time.Duration, meanwhile episode) {
	locks, runs := someOf(c.rand, waysToLock), someOf(c.rand, waysToRun)
	end := c.Now() + length
	for _, n := range slices.Clone(c.nodes) {
		c.keepSendingOneOf(n, end, func() *order {
			return oneOf(c.rand, runs...)(oneOf(c.rand, locks...), post(oneOf(c.rand, ms, 15*ms, 300*ms)))
		})
	}
	meanwhile(c)
	c.pass(max(end-c.Now(), 0) + 3*second)
}

func TestIdsThatAreDrawnUnderALockCommitInOrder(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		c.keepPosting(new(outbox).posting, 10*second, peace)
		c.mustHaveOrderedEvents(10)
	})
}

func TestIdsThatAreDrawnUnderALockCommitInOrderThroughFaults(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		c.keepPosting(new(outbox).posting, 12*second, storm)
		c.heal()
		c.Heal()
		c.startAll()
		c.mustHaveOrderedEvents(0)
	})
}

func TestTimesThatAreReadUnderALockCommitInOrder(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		c.keepPosting(new(outbox).stamping, 10*second, peace)
		c.mustHaveOrderedEvents(10)
	})
}

func TestTimesThatAreReadUnderALockCommitInOrderThroughFaults(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
		c.keepPosting(new(outbox).stamping, 12*second, storm)
		c.heal()
		c.Heal()
		c.startAll()
		c.mustHaveOrderedEvents(0)
	})
}

// They take turns at the row, and each holder's commit is past at the next one's node by the time that has the lock.
func TestInteractiveLockersThatReadTheClockAreNotRefused(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(oneOf(c.rand, world.USEast, world.EUWest))
		var events outbox
		calls := c.sendMany(15, func() *order {
			return &order{prompt: true, statements: []statement{oneOf(c.rand, onlyLocking, adding("a0")), events.stamping(ms)}}
		})
		c.within(patience, "all commit", allCommitted(calls...))
		c.mustHaveOrderedEvents(len(calls))
	})
}

// Its lock is lost with the leaseholder, and the row has no new version to show that another has had it since.
func TestIdsStayInOrderWhenALockIsLost(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		holder := c.pin(world.USWest)
		gateway := c.in(world.USEast)[0]
		var events outbox
		first := c.send(gateway, &order{prompt: true, statements: []statement{onlyLocking, events.posting(ms), pausing(15 * second)}})
		c.pass(second)
		c.kill(holder)
		later := c.send(gateway, &order{prompt: true, statements: []statement{onlyLocking, events.posting(ms)}})
		c.within(12*second, "the later one commits", allCommitted(later))
		c.mustEndWith(first, kv.ErrConflict)
	})
}

// They take turns at the row, as in PostgreSQL, although their additions would commute.
func TestInteractiveAdditionsThatDrawAreNotRefused(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		var events outbox
		var calls []*call
		for _, n := range c.nodes {
			calls = append(calls, c.send(n, &order{prompt: true, statements: []statement{adding("a0"), events.posting(ms)}}))
		}
		c.within(patience, "all commit", allCommitted(calls...))
		c.mustHaveOrderedEvents(len(calls))
	})
}

// The place key is not queued for: the groups' recalls, and the gateways' shipments, are for the row.
func TestWholeTransactionsThatOnlyLockAndDrawCommitInGroups(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		posting := &order{whole: true, speculative: true, ships: true, statements: []statement{onlyLocking, events.posting(ms)}}
		for _, gateway := range c.nodes {
			c.keepSending(gateway, 2, c.Now()+4*second, posting)
		}
		c.pass(4 * second)
		if !n.Groups().Hot("a0") || n.Stats().Groups == 0 {
			c.fail("the row is not hot")
		}
		sum := sha256.Sum256([]byte("ids" + "a0")) // as package txn names it
		if n.Groups().Hot(kv.PlacePrefix + base.Key(sum[:10])) {
			c.fail("the row's place key is hot")
		}
		c.pass(3 * second)
		c.mustHaveOrderedEvents(10)
	})
}

// A statement that scans puts its locks off, and may draw before it has them.
func TestAStatementThatHasDrawnBeforeItsLockStartsAgainAfterAWait(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		holder := c.send(n, &order{prompt: true, statements: []statement{onlyLocking, pausing(second), events.posting(ms)}})
		c.pass(100 * ms)
		late := c.send(n, &order{prompt: true, statements: []statement{func(s *session) error {
			s.txn.WillLock("a0")
			return errors.Join(events.posting(ms)(s), onlyLocking(s))
		}}})
		c.within(patience, "both commit", allCommitted(holder, late))
		c.mustHaveOrderedEvents(2)
	})
}

func numberedKeys(count int) (keys []base.Key) {
	for i := range count {
		keys = append(keys, base.Key(fmt.Sprintf("m%05d", i)))
	}
	return keys
}

// A migration writes no place keys. Many additions take no locks, and must notice its writes all the same.
func TestManyAdditionsThatHaveDrawnDoNotOutlastAMigration(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		keys := numberedKeys(4100)
		c.mustRunTo(nil, n, overwriting(keys[:20]...))
		var events outbox
		runs := 0
		slowAtFirst := func(s *session) error {
			runs++
			return pausing(time.Duration(max(2-runs, 0)) * 3 * second)(s)
		}
		additions := c.send(n, &order{whole: true, statements: []statement{addingToEach(keys[:20]), events.posting(ms), slowAtFirst}})
		c.pass(500 * ms)
		locking := onEach(kv.Op{Kind: kv.Lock}, keys)
		migration := c.send(n, &order{prompt: true, statements: []statement{locking, overwriting(keys...), events.posting(ms)}})
		c.within(patience, "both commit", allCommitted(additions, migration))
		c.mustHaveOrderedEvents(2)
		if writes := int(migration.txn.Savepoint()); writes != len(keys)+1 {
			c.fail("the migration has made %d writes", writes)
		}
	})
}

// All have shared locks on the same twenty rows when they come to draw, and one must take them all from the others.
func TestAdditionsToManyRowsThatDrawDoNotDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		keys := numberedKeys(20)
		c.mustRunTo(nil, n, overwriting(keys...))
		var events outbox
		calls := c.sendMany(5, func() *order {
			return &order{prompt: true, statements: []statement{addingToEach(keys), pausing(300 * ms), events.posting(ms)}}
		})
		c.within(6*second, "all commit", allCommitted(calls...))
		c.mustHaveOrderedEvents(len(calls))
	})
}

// addingWith is an UPDATE that commutes, in a statement with a habit of its own.
func addingWith(habit *kv.Habit, key base.Key) statement {
	return doing(kv.Op{Kind: kv.Delta, Key: key, Habit: habit, Delta: &row.Delta{Adds: []row.Add{integer(balance, 1)}}})
}

// sendLearning sends a transaction whose statements keep their own habits.
func (c *cluster) sendLearning(n *node, statements ...statement) *call {
	keepHabits := func(s *session) error {
		s.habitual = false
		return nil
	}
	return c.send(n, &order{prompt: true, habitual: true, statements: append([]statement{keepHabits}, statements...)})
}

// If they forgot, half of them would share their locks again, and have to overtake each other.
func TestAdditionsThatDrawKeepTheHabitOfLocking(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		var habit kv.Habit
		for i := range 3 {
			c.within(patience, "it commits", allCommitted(c.sendLearning(n, addingWith(&habit, "a0"), events.posting(ms))))
			if !habit.Usual() {
				c.fail("the habit is lost after %d transactions", i+1)
			}
		}
	})
}

// All take their rows in one order, so PostgreSQL would find no deadlock. They begin before their nodes have learned that
// a draw follows, so some share their locks and are overtaken, while others already take exclusive ones.
func TestAdditionsInOneOrderThatDrawDoNotDeadlock(t *testing.T) {
	for _, shape := range []string{"draws at the end", "draws after each row", "locks one row and draws after each"} {
		t.Run(shape, func(t *testing.T) {
			runScenario(t, func(p *plan) { p.clients = 0 }, func(c *cluster) {
				keys := []base.Key{"a0", "a1", "b0", "b1", "c0", "c1"}
				c.mustRunTo(nil, c.nodes[0], overwriting(keys...))
				c.rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
				locked := 1 + c.rand.IntN(2)
				var events outbox
				habits := make([]kv.Habit, len(c.nodes))
				var calls []*call
				for i := range 20 {
					at := i % len(c.nodes)
					var statements []statement
					for j, row := range slices.Sorted(slices.Values(c.rand.Perm(len(keys))[:3])) {
						statement := addingWith(&habits[at], keys[row])
						if strings.HasPrefix(shape, "locks") && j == locked {
							statement = doing(kv.Op{Kind: kv.Lock, Key: keys[row]})
						}
						statements = append(statements, statement, pausing(c.upTo(100*ms)))
						if strings.Contains(shape, "after each") || j == 2 {
							statements = append(statements, events.posting(ms))
						}
					}
					calls = append(calls, c.sendLearning(c.nodes[at], statements...))
					c.pass(c.upTo(300 * ms))
				}
				c.within(time.Minute, "all end", func() bool { return !slices.ContainsFunc(calls, func(k *call) bool { return !k.done }) })
				for _, k := range calls {
					c.mustEndWith(k, nil)
				}
			})
		})
	}
}

// The slow one begins before the node has learned that a draw follows. If it were overtaken on its first row while it
// had its second, it would deadlock with the later one.
func TestAnAdditionBeforeALockAndADrawDoesNotDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		var habit kv.Habit
		add, lock := addingWith(&habit, "a0"), doing(kv.Op{Kind: kv.Lock, Key: "a1"})
		slow := c.sendLearning(n, add, lock, pausing(4*second), events.posting(ms))
		first := c.sendLearning(n, add, pausing(200*ms), events.posting(ms))
		other := c.sendLearning(n, add, pausing(200*ms), events.posting(ms))
		c.pass(3 * second)
		later := c.sendLearning(n, add, lock, events.posting(ms))
		c.within(patience, "all commit", allCommitted(slow, first, other, later))
	})
}

// Nothing is known of them, so all queue for the row that they have added to. In turns they would take 20 s.
func TestAdditionsBeforeALockStopQueueingOnceNoDrawHasFollowed(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var habit kv.Habit
		var calls []*call
		for i := range 50 {
			lock := doing(kv.Op{Kind: kv.Lock, Key: base.Key(fmt.Sprint("b", i))})
			calls = append(calls, c.sendLearning(n, addingWith(&habit, "a0"), lock, pausing(400*ms)))
		}
		c.within(5*second, "all commit", allCommitted(calls...))
	})
}

// The node has learned that no draw follows. So the slow one is overtaken on its first row, while it has its second.
func TestADrawThatNothingForetellsDoesNotDeadlock(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		var habit kv.Habit
		add, lock := addingWith(&habit, "a0"), doing(kv.Op{Kind: kv.Lock, Key: "a1"})
		c.within(patience, "one does not draw", allCommitted(c.sendLearning(n, add)))
		slow := c.sendLearning(n, add, lock, pausing(4*second), events.posting(ms))
		quick := []statement{add, pausing(200 * ms), events.posting(ms)}
		c.within(3*second, "one overtakes the others", allCommitted(c.sendLearning(n, quick...), c.sendLearning(n, quick...)))
		later := c.sendLearning(n, add, lock, events.posting(ms))
		c.within(patience, "both commit", allCommitted(slow, later))
	})
}

// witnessedPosting is posting in a statement of its own, which has asked the clock's witnesses as package sql's do.
func (o *outbox) witnessedPosting(pause time.Duration) statement {
	return func(s *session) error {
		clock := s.c.nodes[slices.IndexFunc(s.c.nodes, func(n *node) bool { return n.process == s.process })].Clock()
		if err := kv.Witness(s.ctx, clock, clock.Moment()); err != nil {
			return err
		}
		return o.posting(pause)(s)
	}
}

// placeIsTaken reports whether the place key of the row "a0" has ever been written.
func (c *cluster) placeIsTaken() bool {
	sum := sha256.Sum256([]byte("a0")) // as package txn names it
	ops := []kv.Op{{Kind: kv.Get, Key: kv.PlacePrefix + base.Key(sum[:10])}}
	done := false
	c.command(func(ctx context.Context, n *node) error {
		_, err := kv.View(n.DB(), func(txn kv.Txn) (any, error) { return nil, txn.Do(ctx, ops) })
		return err
	}, func() { done = true })
	c.within(patience, "the place key is read", func() bool { return done })
	return ops[0].Written != 0
}

func TestWritersThatHaveTheirLocksNeedNoPlaceKeys(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USEast)
		var events outbox
		calls := c.sendMany(10, func() *order {
			return &order{prompt: true, statements: []statement{rewriting("a0"), events.witnessedPosting(ms)}}
		})
		c.within(patience, "all commit", allCommitted(calls...))
		c.mustHaveOrderedEvents(len(calls))
		if c.placeIsTaken() {
			c.fail("a writer has written the place key")
		}
		c.mustRunTo(nil, c.in(world.EUWest)[0], onlyLocking, events.witnessedPosting(ms))
		if !c.placeIsTaken() {
			c.fail("one that only locks has not written the place key")
		}
	})
}

func TestIdsCommitInOrderBesideWritersWithoutPlaceKeys(t *testing.T) {
	for name, meanwhile := range map[string]episode{"in peace": peace, "through faults": storm} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.pinSpan(base.Prefix("a"), oneOf(c.rand, world.USEast, world.EUWest))
				c.keepPosting(new(outbox).witnessedPosting, 12*second, meanwhile)
				c.heal()
				c.Heal()
				c.startAll()
				c.mustHaveOrderedEvents(0)
			})
		})
	}
}

// A writer's lock is lost with the leaseholder. It may still commit, unless another has drawn under the row meanwhile.
func TestAWriterThatHasLostItsLockFallsBackOnThePlaceKey(t *testing.T) {
	for name, want := range map[string]error{"alone": nil, "overtaken": kv.ErrConflict} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				holder := c.pin(world.USWest)
				gateway := c.in(world.USEast)[0]
				var events outbox
				statements := []statement{rewriting("a0"), events.witnessedPosting(ms), pausing(15 * second)}
				writer := c.send(gateway, &order{prompt: true, statements: statements})
				c.pass(second)
				c.kill(holder)
				if want != nil {
					locker := c.send(gateway, &order{prompt: true, statements: []statement{onlyLocking, events.posting(ms)}})
					c.within(12*second, "the locker commits", allCommitted(locker))
				}
				c.mustEndWith(writer, want)
			})
		})
	}
}

// The locker does not know that its lock is lost, and draws after a writer that now has it, and that has no place key.
func TestALockerThatHasLostItsLockDoesNotOvertakeAWriter(t *testing.T) {
	drawing := func(s *session) error {
		now, err := kv.ConfirmedNow(s.ctx, s.db)
		s.txn.Drew("ids", now)
		return err
	}
	for _, writesEvent := range []bool{true, false} {
		t.Run(fmt.Sprint("writes an event ", writesEvent), func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				holder := c.pin(world.USWest)
				gateway := c.in(world.USEast)[0]
				var events outbox
				last := statement(drawing)
				if writesEvent {
					last = events.posting(ms)
				}
				locker := c.send(gateway, &order{prompt: true, statements: []statement{onlyLocking, pausing(13 * second), last}})
				c.pass(second)
				c.kill(holder)
				statements := []statement{rewriting("a0"), events.witnessedPosting(ms), pausing(16 * second)}
				writer := c.send(gateway, &order{prompt: true, statements: statements})
				c.mustEndWith(locker, kv.ErrConflict)
				c.mustEndWith(writer, nil)
			})
		})
	}
}

// The late one has drawn before its lock, which it then gets at once. A writer has come and gone between the two.
func TestAValueFromBeforeALockDoesNotOutlastAWriter(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		var events outbox
		late := c.send(n, &order{prompt: true, statements: []statement{func(s *session) error {
			s.txn.WillLock("a0")
			return errors.Join(events.posting(ms)(s), pausing(3*second)(s), onlyLocking(s))
		}}})
		c.pass(second)
		c.mustRunTo(nil, n, rewriting("a0"), events.witnessedPosting(ms))
		c.within(patience, "the late one ends", func() bool { return late.done })
		c.mustHaveOrderedEvents(1)
	})
}
