package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// takingMark does what SQL does when it reads a sequence's position.
func takingMark(took *bool) statement {
	return func(s *session) error {
		err := s.txn.ReadClock(s.ctx)
		if err == nil {
			err = s.txn.LeavePlaces(s.ctx, nil, true)
		}
		*took = err == nil
		return err
	}
}

func TestAMarkFailsIfItsLockHasGoneWithItsLeaseholder(t *testing.T) {
	for _, held := range heldLocks[:2] {
		t.Run(held.name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(10, "a0"))
				leaseholder := c.pin(world.USWest)
				poller := c.send(c.in(world.USEast)[0], &order{
					prompt: true, limited: true, abandon: true,
					statements: []statement{held.take, pausing(8 * second), takingMark(new(bool))},
				})
				c.pass(second)
				c.kill(leaseholder)
				c.mustEndWith(poller, kv.ErrConflict)
				c.startAll()
			})
		})
	}
}

// The writer has drawn before the mark, with no real lock. It comes to commit when the poller's lock has been lost.
func TestAMarkHoldsThroughAFailoverBeforeItsRollback(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0"))
		leaseholder := c.pin(world.USWest)
		var events outbox
		gateway := c.in(world.USEast)[0]
		writer := c.send(gateway, speculativeOrder(onlyLocking, events.posting(ms), pausing(8*second)))
		c.within(patience, "the writer draws", func() bool { return events.drawn == 1 })
		tookMark := false
		poller := c.send(gateway, &order{
			prompt: true, limited: true, abandon: true,
			statements: []statement{onlyLocking, takingMark(&tookMark), pausing(20 * second)},
		})
		c.within(patience, "the poller takes its mark", func() bool { return tookMark })
		c.kill(leaseholder)
		c.mustEndWith(poller, errAbandoned)
		c.mustEndWith(writer, nil)
		c.startAll()
		if slices.ContainsFunc(c.postedEvents(), func(p kv.Pair) bool { return p.Key == "y000001" }) {
			c.fail("an event has committed below the mark")
		}
	})
}

// As above, but the poller draws its mark. It then leaves no place key before it ends, as that would refuse its own value.
func TestADrawnMarkHoldsThroughAFailoverBeforeItsRollback(t *testing.T) {
	knownbug.Expect(t, "DA9", symptomOf(t, idle, func(c *cluster) error {
		c.mustCommit(setting(10, "a0"))
		leaseholder := c.pin(world.USWest)
		var events outbox
		gateway := c.in(world.USEast)[0]
		writer := c.send(gateway, speculativeOrder(onlyLocking, events.posting(ms), pausing(8*second)))
		c.within(patience, "the writer draws", func() bool { return events.drawn == 1 })
		tookMark := false
		poller := c.send(gateway, &order{
			prompt: true, limited: true, abandon: true,
			statements: []statement{onlyLocking, events.posting(ms), takingMark(&tookMark), pausing(20 * second)},
		})
		c.within(patience, "the poller takes its mark", func() bool { return tookMark })
		c.kill(leaseholder)
		c.mustEndWith(poller, errAbandoned)
		c.mustEndWith(writer, nil)
		c.startAll()
		if slices.ContainsFunc(c.postedEvents(), func(p kv.Pair) bool { return p.Key == "y000001" }) {
			return errors.New("an event has committed below the mark")
		}
		return nil
	}))
}

// The run reads a row under a hidden lock, which it loses while its gateway stands still.
func TestReadsBesideAHiddenLockAreOfOneState(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "a1"))
		leaseholder, gateway := c.pin(world.USWest), c.in(world.USEast)[0]
		hasLostRace := func(s *session) error {
			s.queueing.LostRows = []base.Key{"a0"}
			return nil
		}
		sawBoth := false
		goingOn := func(*session) error {
			sawBoth = true
			return nil
		}
		k := &call{session: session{c: c, ctx: t.Context(), process: gateway.process, db: gateway.DB(), views: gateway.views}}
		k.queueing = &kv.Queueing{OneShot: true, Deadline: kv.Deadline{Now: k.process.Now}}
		k.process.Go(func() {
			k.err = k.run(&order{whole: true, prompt: true, statements: []statement{
				hasLostRace, doing(kv.Op{Key: "a0"}), pausing(12 * second), doing(kv.Op{Key: "a1"}), goingOn,
			}}, false)
			k.done = true
		})
		c.pass(second)
		gateway.process.Pause()
		c.mustEndWith(c.send(leaseholder, &order{prompt: true, statements: []statement{adding("a0"), adding("a1")}}), nil)
		gateway.process.Resume()
		c.mustEndWith(k, kv.ErrConflict)
		if sawBoth {
			c.fail("the run was given rows of two states")
		}
	})
}

// Each job's locks take more bytes than a page, which was once all that a lease or a merge took along.
func TestLocksOfAnyNumberOutliveChangesOfTheirRanges(t *testing.T) {
	var keys []base.Key
	var locks []kv.Op
	for i := range 400 {
		keys = append(keys, base.Key(fmt.Sprintf("c%03d%s", i, strings.Repeat("x", int(shortMessage)/32/40))))
		locks = append(locks, kv.Op{Kind: kv.Lock, Key: keys[i]})
	}
	for name, change := range map[string]func(c *cluster){
		"merges":          func(*cluster) {},
		"lease transfers": func(c *cluster) { c.pin(world.EUWest) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) {
				idle(p)
				p.limits.Sizes = shortMessage
				if name == "merges" {
					p.limits.MergeAfter = second
				}
			}, func(c *cluster) {
				c.pin(world.USEast)
				isLocked := false
				retainAll := func(s *session) error {
					for _, key := range keys {
						s.txn.Retain(key)
					}
					isLocked = true
					return nil
				}
				job := c.send(c.in(world.USEast)[0], &order{prompt: true, limited: true, statements: []statement{
					doing(locks...), retainAll, pausing(30 * second), countingOnLocks,
				}})
				c.within(patience, "the job has its locks", func() bool { return isLocked })
				c.pass(2 * second)
				divided := c.leaderReport(keys[0]).Span.End
				change(c)
				c.pass(15 * second)
				if divided > keys[len(keys)-1] || c.leaderReport(keys[0]).Span.End != divided {
					c.fail("the job's rows are not divided as they were, at %.4s", divided)
				}
				c.mustEndWith(job, nil)
			})
		})
	}
}

// Writers lock a row, leave it as it is, and add an event. Readers take the lock after they have read or written, and
// must then be shown every event that had been acknowledged, or else fail.
func TestReadsUnderALockShowAllEarlierCommitsThroughFaults(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.mustCommit(setting(10, "a0", "f0"))
		var events []base.Key
		var writers []*call
		checked := 0
		reader := func() *order {
			var due []base.Key
			noteDue := func(*session) error {
				due = nil
				for i, k := range writers {
					if k.done && k.err == nil {
						due = append(due, events[i])
					}
				}
				return nil
			}
			byKey := c.oneIn(2)
			var shown int
			read := func(s *session) (err error) {
				shown, err = countRows(s, due, byKey)
				return err
			}
			check := func(*session) error { // which runs only once the read has been validated
				if shown < len(due) {
					c.fail("a reader was shown %d of %d events", shown, len(due))
				}
				checked += len(due)
				return nil
			}
			earlier := oneOf(c.rand, getting("f0"), inTurn(getting("f0"), overwriting(base.Key(fmt.Sprint("x", len(events))))))
			lock := oneOf(c.rand, onlyLocking, sharing, adding("a0"))
			return &order{prompt: true, limited: true, abandon: true, statements: []statement{
				earlier, pausing(c.upTo(second)), noteDue, lock, read, check,
			}}
		}
		end := c.Now() + 15*second
		for _, n := range c.nodes[:2] {
			c.keepSendingOneOf(n, end, reader)
		}
		var write func()
		write = func() {
			if n := oneOf(c.rand, c.nodes...); n.up() {
				event := base.Key(fmt.Sprintf("y%06d", len(events)))
				events = append(events, event)
				writers = append(writers, c.send(n, oneOf(c.rand, waysToRun...)(onlyLocking, overwriting(event))))
			}
			if c.Now() < end {
				c.After(c.upTo(2*second), write)
			}
		}
		write()
		c.within(patience, "a reader is shown an event", func() bool { return checked > 0 })
		storm(c)
		c.pass(max(end-c.Now(), 0) + 3*second)
	})
}

// countRows returns how many of some events a transaction sees, by their keys or by a scan.
func countRows(s *session, events []base.Key, byKey bool) (count int, _ error) {
	if !byKey {
		rows, err := kv.ScanAll(s.ctx, s.txn, base.Prefix("y0"))
		rows = slices.DeleteFunc(rows, func(p kv.Pair) bool { return !slices.Contains(events, p.Key) })
		return len(rows), err
	}
	ops := make([]kv.Op, len(events))
	for i, key := range events {
		ops[i].Key = key
	}
	err := s.txn.Do(s.ctx, ops)
	return len(slices.DeleteFunc(ops, func(op kv.Op) bool { return op.Row == nil })), err
}
