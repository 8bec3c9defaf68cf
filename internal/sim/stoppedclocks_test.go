package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// These are the hardest scenarios for a machine that stops with its clock.

func mustNotShow(t *testing.T, symptom error) {
	t.Helper()
	if symptom != nil {
		t.Error(symptom)
	}
}

func (c *cluster) lastTxn() *history.Txn { return c.txns[len(c.txns)-1] }

// readOnWaking has one node write a row while another is frozen, and that one read it as it wakes. It returns an error
// if the read is stale, and then leaves the read out of the history, so that all the rest is still checked.
func (c *cluster) readOnWaking(writer, woken *node) error {
	c.commitNow(writer, writing(1000, "a0"))
	write := c.lastTxn()
	if c.Now() >= woken.frozen.from+woken.frozen.length {
		c.fail("%v woke before the end of %v", woken, write)
	}
	k := c.wakeTo(woken, readingKey("a0"))[0]
	if k.err != nil || history.Same(k.record.Steps[0].Row, write.Steps[len(write.Steps)-1].Row) {
		return nil
	}
	c.txns = slices.DeleteFunc(c.txns, func(t *history.Txn) bool { return t == k.record })
	return fmt.Errorf("%v\nhas missed %v", k.record, write)
}

func TestALeaseholderReadsWhatWasCommittedDuringALongStop(t *testing.T) {
	mustNotShow(t, symptomOf(t, stoppable(idle), func(c *cluster) error {
		old := c.pin(world.USEast)
		c.pass(4 * second)
		c.sever(func(world.Message) bool { return true }, old) // so no ping is waiting for it
		c.freeze(old, 5*second)
		c.pass(3 * second)
		return c.readOnWaking(c.in(world.USCentral)[0], old)
	}))
}

func TestAWriteOnAWokenNodesOwnLeaseComesAfterWhatWasCommittedMeanwhile(t *testing.T) {
	mustNotShow(t, symptomOf(t, stoppable(idle), func(c *cluster) error {
		c.twoRanges()
		west := c.in(world.USWest)[0]
		c.pass(4 * second)
		c.After(400*ms, c.drop(func(m world.Message) bool { return m.To == west.ID && pings(m) }))
		c.freeze(west, downtime)
		c.pass(150 * ms)
		c.commitNow(c.in(world.USEast)[0], writing(1000, "a0"))
		first := c.lastTxn()
		next := c.wakeTo(west, writing(1, "x0"))[0].record
		c.pass(second) // for the outcome to be seen
		if next.Outcome == history.Committed && next.Version.Time <= first.Version.Time {
			return fmt.Errorf("%v\nis ordered before %v", next, first)
		}
		return nil
	}))
}

// The nearest time server has lost as much as the gateway, and vouches for it. The others' news is lost.
func TestAGatewayThatStopsWithItsNearestTimeServerReadsWhatWasCommittedMeanwhile(t *testing.T) {
	mustNotShow(t, searchFor(t, 64, stoppable(idle), func(c *cluster) error {
		east := c.pin(world.USEast)
		gateway, nearest := c.in(world.EUWest)[0], c.in(world.EUCentral)[0]
		stops := func(id base.NodeID) bool { return id == gateway.ID || id == nearest.ID }
		c.pass(4 * second)
		c.After(700*ms, c.drop(func(m world.Message) bool {
			return stops(m.To) && !stops(m.From.Node) && (pings(m) || onlyTime(m))
		}))
		c.pass(100 * ms)
		c.freeze(gateway, downtime)
		c.freeze(nearest, downtime)
		c.pass(150 * ms)
		return c.readOnWaking(east, gateway)
	}))
}

// Every reply to a poll takes longer than the stop, so none is above the gateway's bounds.
func TestAGatewayWithCongestedPollsReadsWhatWasCommittedMeanwhile(t *testing.T) {
	mustNotShow(t, symptomOf(t, stoppable(idle), func(c *cluster) error {
		east := c.pin(world.USEast)
		gateway := c.in(world.EUWest)[0]
		c.pass(4 * second)
		c.After(3*second, c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Delay: 400 * ms}, m.To == gateway.ID && (pings(m) || onlyTime(m))
		}))
		c.pass(1500 * ms)
		c.freeze(gateway, downtime)
		c.pass(150 * ms)
		return c.readOnWaking(east, gateway)
	}))
}

// A poll that spans the stop seems quick, and the node has seen too few others to know better.
func TestANodeNoticesAStopInItsFirstHalfSecond(t *testing.T) {
	farOne := func(p *plan) {
		idle(p)
		p.nodes = []world.Region{world.EUWest, world.EUCentral, world.USWest}
	}
	mustNotShow(t, searchFor(t, 160, stoppable(farOne), func(c *cluster) error {
		far := c.in(world.USWest)[0]
		c.pass(4 * second)
		c.kill(far)
		c.start(far)
		c.pass(c.upTo(500 * ms))
		c.freeze(far, 100*ms)
		far.frozen.unnoticed = 100 * ms
		c.pass(2 * noticeWithin)
		own, hasTime := far.Clock().Now()
		others, _ := c.in(world.EUWest)[0].Clock().Now()
		if hasTime && own.Latest < others.Earliest {
			return fmt.Errorf("%v is still %v behind what is past", far, others.Earliest.Sub(own.Latest))
		}
		return nil
	}))
}

// The polls are held up on their way out, which to the gateway looks just like a stop. It gives up its tight bounds.
func TestAGatewayWhosePollsAreHeldUpReadsWhatWasCommittedMeanwhile(t *testing.T) {
	mustNotShow(t, symptomOf(t, stoppable(idle), func(c *cluster) error {
		east := c.pin(world.USEast)
		gateway := c.in(world.EUWest)[0]
		c.pass(4 * second)
		c.After(6*second, c.decide(func(m world.Message) (world.Fate, bool) {
			slow := m.To == gateway.ID && pings(m) || onlyTime(m) && (m.To == gateway.ID || m.From.Node == gateway.ID)
			return world.Fate{Delay: 350 * ms}, slow
		}))
		c.pass(500*ms + c.upTo(3*second))
		c.freeze(gateway, downtime)
		gateway.frozen.unnoticed = downtime // slow trips stretch the two seconds within which it notices
		c.pass(150 * ms)
		return c.readOnWaking(east, gateway)
	}))
}

// The nearest time servers are the usual witnesses. Farther ones must take over at once.
func TestTheLossOfARegionLeavesEveryNodeWitnesses(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.pass(4 * second)
		lost := oneOf(c.rand, c.nodes...)
		c.kill(lost)
		for range 30 {
			for _, n := range without(c.nodes, lost) {
				n.process.Go(func() {
					ctx, cancel := n.process.WithTimeout(context.Background(), 500*ms)
					defer cancel()
					if err := n.Clock().Witness(ctx, n.Clock().Moment()); err != nil {
						c.fail("%v has no witnesses: %v", n, err)
					}
				})
			}
			c.pass(100 * ms)
		}
		c.pass(second)
	})
}

// One of two nodes holds three seats, so it takes its own clock for the cluster's time.
func TestTheTimeKeeperOfTwoNodesWakesAboveWhatIsPast(t *testing.T) {
	two := func(p *plan) {
		idle(p)
		p.nodes = []world.Region{world.USEast, world.USCentral}
	}
	mustNotShow(t, symptomOf(t, stoppable(two), func(c *cluster) error {
		keeper := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.seats() > clock.Seats/2 })]
		other := without(c.nodes, keeper)[0]
		c.pass(4 * second)
		c.freeze(keeper, downtime)
		c.wakeTo(keeper)
		others, _ := other.Clock().Now()
		var own base.Interval
		naming := func(s *session) (err error) {
			own.Latest, err = s.txn.Snapshot(s.ctx, 0)
			return err
		}
		c.commitNow(keeper, &order{readOnly: true, statements: []statement{naming}})
		if own.Latest < others.Earliest {
			return fmt.Errorf("%v woke %v behind what was past", keeper, others.Earliest.Sub(own.Latest))
		}
		return nil
	}))
}

// readAfterNoticing has a frozen node begin a transaction as it wakes, and read a key once it has noticed the stop. The
// row must be the last that was written.
func (c *cluster) readAfterNoticing(woken *node, key base.Key) {
	write := c.lastTxn()
	wakes := woken.frozen.from + woken.frozen.length
	if c.Now() >= wakes {
		c.fail("%v woke before the end of %v", woken, write)
	}
	noticing := func(s *session) error {
		if own, ok := woken.Clock().Now(); !ok || own.Latest >= write.Version.Time {
			c.fail("%v has noticed before the transaction began", woken)
		}
		at, err := s.txn.Snapshot(s.ctx, 0)
		if err == nil && at < write.Version.Time {
			c.fail("%v has taken a snapshot from before %v", woken, write)
		}
		for err == nil && woken.Clock().Pauses() == 0 {
			err = host.Sleep(s.ctx, s.process, ms)
		}
		return err
	}
	statements := []statement{noticing, pausing(oneOf(c.rand, 0, 500*ms)), getting(key)}
	k := c.wakeTo(woken, &order{readOnly: true, prompt: true, statements: statements})[0]
	if k.err == nil && !history.Same(k.record.Steps[0].Row, write.Steps[len(write.Steps)-1].Row) {
		c.fail("%v\nhas missed %v", k.record, write)
	}
}

func TestANodeThatHasNoticedAStopUsesNoOldReadLease(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		far := c.leaseRates()
		c.After(4*second, c.drop(func(m world.Message) bool { return m.To == far.ID }))
		c.freeze(far, 4*second)
		c.pass(second)
		c.commitNow(c.in(world.USEast)[0], writing(1000, "r0"))
		c.readAfterNoticing(far, "r0")
	})
}

// The node hears only the time, so it does not learn that it has a successor.
func TestANodeThatHasNoticedAStopUsesNoOldLease(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		old := c.pin(world.USEast)
		c.pass(4 * second)
		c.sever(allButTime, old)
		c.After(5*second, c.drop(func(m world.Message) bool { return m.To == old.ID }))
		c.After(8*second, func() { c.filters = nil })
		c.freeze(old, 5*second)
		c.pass(3 * second)
		c.commitNow(c.in(world.USCentral)[0], writing(1000, "a0"))
		c.readAfterNoticing(old, "a0")
	})
}

// A poll that spans a first stop seems quick, so that no reply looks shifted after the second. The cut keeps replies
// away until it would be too late to count from the first of them.
func TestOneOfTwoNodesNoticesAShortStopDuringACut(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.EUCentral, world.EUWest)), func(c *cluster) {
		keeper, lesser := c.byTimeSeats()[0], c.byTimeSeats()[1]
		c.kill(lesser)
		c.start(lesser)
		c.pass(5 * ms)
		c.freeze(lesser, 100*ms)
		c.settle()
		lift := c.sever(onlyTime, keeper)
		c.pass(700 * ms)
		c.freeze(lesser, 28*ms)
		c.pass(650 * ms)
		lift()
		c.pass(2 * noticeWithin)
	})
	mustNotShow(t, runAimed(800028699).Err) // which first showed it
}
