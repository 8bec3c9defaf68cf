package sim

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

// These test the order of ids among groups and the transactions outside them: see kv/group/versions.go.

// awaiting holds a transaction up until something is true.
func awaiting(isTrue func() bool) statement {
	return func(s *session) error {
		for !isTrue() {
			if err := host.Sleep(s.ctx, s.process, ms); err != nil {
				return err
			}
		}
		return nil
	}
}

// holdingRows makes the trip to the witnesses that a draw under a lock would make.
func holdingRows(s *session) error { return s.txn.HoldRows(s.ctx) }

// counting is posting for a sequence that is counted on the same node, so that a draw takes no trip.
func (o *outbox) counting(pause time.Duration) statement {
	return func(s *session) error {
		if err := s.txn.HoldRows(s.ctx); err != nil {
			return err
		}
		seen, err := s.txn.Newest(s.ctx)
		if err != nil {
			return err
		}
		now, _ := s.c.in(world.USEast)[0].Clock().Now()
		s.txn.Drew("ids", max(seen, now.Earliest))
		return o.writeNext(s, pause)
	}
}

// A first member writes the row, and waits for a group on a far row. A payment sees that write and draws. A writer with
// the row's real lock then draws, and commits the row as it was, before the first member's group.
func TestAMemberThatHasDrawnDoesNotOutlastAWriterBehindAnEarlierGroup(t *testing.T) {
	for name, draw := range map[string]func(*outbox, time.Duration) statement{"ids": (*outbox).counting, "times": (*outbox).stamping} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.pin(world.USEast)
				c.pinSpan(base.Prefix("z"), world.EUCentral)
				c.mustRunTo(nil, c.nodes[0], overwriting("z"))
				n := c.in(world.USEast)[0]
				c.within(patience, "a first group commits", allCommitted(c.send(n, shipped(rewriting("z")))))
				c.pass(3 * second)

				var events outbox
				paymentHasDrawn := func() bool { return events.drawn > 0 }
				writer := c.send(n, &order{prompt: true, statements: []statement{
					onlyLocking, holdingRows, awaiting(paymentHasDrawn), rewritingAsItIs("a0"), draw(&events, 1),
				}})
				c.pass(second)
				slow := c.in(world.EUCentral)[0].process
				slow.Pause()
				c.After(180*ms, slow.Resume)
				far := c.send(n, shipped(rewriting("z")))
				c.pass(10 * ms)
				first := c.send(n, shipped(rewriting("a0")))
				c.pass(10 * ms)
				payment := c.send(n, shipped(rewriting("a0"), draw(&events, 1), awaiting(first.ended)))
				c.within(patience, "all commit", allCommitted(far, first, payment, writer))
				c.mustHaveOrderedEvents(2)
			})
		})
	}
}

// All the row's versions since the draw are the executor's own, so only the executor can notice the later one.
func TestAMemberThatHasDrawnDoesNotOutlastALaterMember(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		write := rewritingAsItIs("a0")
		c.within(patience, "a first group commits", allCommitted(c.send(n, shipped(write))))
		runs := 0
		var later *call
		drawn := c.send(n, shipped(write, drawing(n, &runs), awaiting(func() bool { return later != nil && later.ended() })))
		c.pass(20 * ms)
		later = c.send(n, shipped(write))
		c.within(patience, "both commit", allCommitted(drawn, later))
		if runs == 1 {
			c.fail("the member has committed behind a later write")
		}
	})
}

// The manual promises that those who draw after one row's lock commit in the order of their values. Here most are
// members, among others that draw nothing, and writers outside leave the row as it was.
func TestIdsOfMembersCommitInOrderAmongWritersThatDrawNone(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		c.pinSpan(base.Prefix("z"), world.EUCentral)
		var events outbox
		draw := oneOf(c.rand, events.counting, events.stamping)
		far := c.in(world.EUCentral)[0].process
		end := c.Now() + 20*second
		var round func()
		round = func() {
			if c.Now() >= end {
				return
			}
			c.After(2*second, round)
			write := oneOf(c.rand, onlyLocking, rewritingAsItIs("a0"), rewritingAsItIs("a0"))
			writer := []statement{onlyLocking, holdingRows, pausing(150*ms + c.upTo(80*ms)), write, draw(ms)}
			c.send(n, &order{prompt: true, statements: writer})
			c.After(200*ms, func() { // a group on a far row holds the next batch up
				far.Pause()
				c.After(150*ms+c.upTo(130*ms), far.Resume)
				c.send(n, shipped(rewriting("z")))
			})
			c.After(200*ms+c.upTo(20*ms), func() { c.send(n, shipped(oneOf(c.rand, adding("a0"), rewriting("a0")))) })
			for range 1 + c.rand.IntN(4)/3 {
				c.After(210*ms+c.upTo(30*ms), func() { c.send(n, shipped(oneOf(c.rand, waysToLock...), draw(600*ms))) })
			}
		}
		round()
		c.pass(end - c.Now() + 3*second)
		c.mustHaveOrderedEvents(8)
	})
}

// A group that has drawn nothing is no reason to refuse the next, although that begins with an older block of values.
func TestGroupsAreNotRefusedIfOnlySomeDraw(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n := c.pin(world.USEast)
		began := c.Now()
		block, _ := n.Clock().Now()
		reserved := block.Earliest
		draw := func(s *session) error {
			if c.Now() < began+300*ms {
				return nil
			}
			seen, err := s.txn.Newest(s.ctx)
			reserved = max(reserved, seen)
			s.txn.Drew("ids", reserved)
			return err
		}
		waits := c.keepSending(n, 8, began+2*second, shipped(rewriting("a0"), draw))
		c.pass(3 * second)
		if refused := n.Stats().RefusedGroups; refused > 0 || len(*waits) < 40 {
			c.fail("%d groups were refused, and %d members committed", refused, len(*waits))
		}
	})
}
