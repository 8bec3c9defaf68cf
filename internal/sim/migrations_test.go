package sim

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// In these scenarios a machine stands still together with its clock. The check of the history finds the stale reads.

func pings(m world.Message) bool { return m.Port == host.LivenessPort }

// wakeTo has a frozen node take some orders at the moment that it wakes, and returns when they have ended.
func (c *cluster) wakeTo(n *node, orders ...*order) (calls []*call) {
	c.pass(n.frozen.from + n.frozen.length - time.Microsecond - c.Now())
	for _, o := range orders {
		calls = append(calls, c.send(n, o))
	}
	for _, k := range calls {
		c.within(2*recovery, "the woken node answers", k.ended)
	}
	return calls
}

// commitNow runs a transaction, and returns at the moment that it is acknowledged.
func (c *cluster) commitNow(n *node, o *order) {
	if k := c.send(n, o); !c.RunUntil(recovery, k.ended) || k.err != nil {
		c.fail("%v does not commit: %v", n, k.err)
	}
}

func writing(amount int64, key base.Key) *order {
	return &order{whole: true, statements: []statement{setting(amount, key)}}
}

func readingKey(key base.Key) *order {
	return &order{readOnly: true, statements: []statement{getting(key)}}
}

// The gateway also keeps time, and gives support to the leaseholder.
func TestAFrozenGatewayReadsWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		for _, o := range []*order{
			readingKey("a0"),
			{readOnly: true, whole: true, speculative: true, statements: []statement{getting("a0")}},
			{readOnly: true, statements: []statement{scanning(base.Span{Start: "a", End: "b"}, 0, false)}},
			{readOnly: true, statements: []statement{getting("b0"), getting("a0")}},
			{abandon: true, statements: []statement{taking(false, "a0", 500)}},
			{statements: []statement{taking(true, "a0", 500)}},
			{statements: []statement{updating("a0", kv.Get, kv.Wait)}},
		} {
			c.commitNow(east, writing(0, "a0"))
			c.pass(4 * second)
			gateway := oneOf(c.rand, without(c.nodes, east)...)
			c.freeze(gateway, oneOf(c.rand, downtime, second)) // of a gateway alone, any length is safe
			c.pass(120 * ms)
			c.commitNow(east, writing(1000, "a0"))
			if k := c.wakeTo(gateway, o)[0]; k.err != nil && !o.abandon {
				c.fail("the woken gateway fails: %v", k.err)
			}
		}
	})
}

// By the node's own clock its poll, the freeze, the read and the news of the freeze all come at one instant, as they
// can on a clock that advances in steps. The replies to that poll are from before the write.
func TestAFrozenGatewayDoesNotTrustThePollOfItsLastInstant(t *testing.T) {
	twoInTheEast := func(p *plan) {
		idle(p)
		p.nodes = append(p.nodes, world.USEast)
	}
	runScenario(t, stoppable(twoInTheEast), func(c *cluster) {
		east := c.pin(world.USEast)
		if len(east.Inspector().Leases(nil)) == 0 {
			east = c.in(world.USEast)[1]
		}
		gateway := without(c.in(world.USEast), east)[0] // so its read is back before its next poll
		for round := range int64(16) {
			c.pass(6 * second)
			deaf := round%2 == 0            // otherwise it hears of the freeze, but from no ping that is later than the write
			sent := map[time.Duration]int{} // a poll goes to all the others at once, and a reply to one
			lift := c.drop(func(m world.Message) bool {
				if m.From.Node == gateway.ID && onlyTime(m) {
					sent[c.Now()]++
				}
				return deaf && m.To == gateway.ID && pings(m)
			})
			c.RunUntil(second, func() bool { return sent[c.Now()] >= 4 })
			c.freeze(gateway, downtime)
			c.pass(200 * ms)
			deaf = true
			c.commitNow(east, writing(1000+round, "a0"))
			c.wakeTo(gateway, readingKey("a0"))
			lift()
		}
	})
}

// A backup, an exported snapshot and pg_current_wal_lsn() read nothing that could be overtaken before they name a time.
func TestAFrozenGatewayNamesATimeAfterWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := oneOf(c.rand, without(c.nodes, east)...)
		c.pass(4 * second)
		lift := c.drop(func(m world.Message) bool { return m.To == gateway.ID && pings(m) })
		c.After(second, lift)
		c.freeze(gateway, downtime)
		c.pass(200 * ms)
		c.commitNow(east, writing(1000, "a0"))
		write := c.txns[len(c.txns)-1]
		var named base.Timestamp
		naming := func(s *session) (err error) {
			named, err = kv.ConfirmedNow(s.ctx, s.db)
			return err
		}
		c.wakeTo(gateway, &order{readOnly: true, statements: []statement{naming}})
		c.pass(second) // for the outcome to be seen
		if named < write.Version.Time {
			c.fail("%v names %v, which is before %v", gateway, named, write)
		}
	})
}

// Another transaction holds a debit, so the leaseholder judges the gateway's by the row at the gateway's timestamp.
func TestAFrozenGatewayIsNotDeclinedByAnOldRow(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := c.in(world.USCentral)[0]
		c.commitNow(east, writing(0, "a0"))
		c.pass(4 * second)
		c.freeze(gateway, downtime)
		c.pass(120 * ms)
		c.commitNow(east, writing(1000, "a0"))
		idling := func(s *session) error { return host.Sleep(s.ctx, s.process, second) }
		c.send(east, &order{abandon: true, statements: []statement{taking(true, "a0", 900), idling}})
		c.wakeTo(gateway, &order{abandon: true, statements: []statement{taking(false, "a0", 500)}})
	})
}

// The two writes share no key and no range, so only their timestamps order them.
func TestAFrozenGatewayWritesAfterWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		gateway := c.twoRanges()
		for _, speculative := range []bool{false, true} {
			c.pass(4*second + c.upTo(second))
			c.freeze(gateway, downtime)
			c.pass(200 * ms)
			c.commitNow(c.in(world.USEast)[0], writing(1000, "a0"))
			first := c.txns[len(c.txns)-1]
			o := writing(1, "x0")
			if speculative {
				o.speculative = true
				o.statements = append([]statement{getting("x1")}, o.statements...)
			}
			c.wakeTo(gateway, o)
			c.pass(second) // for the outcome to be seen
			if next := c.txns[len(c.txns)-1]; next.Version.Time <= first.Version.Time {
				c.fail("%v is ordered before %v", next, first)
			}
		}
	})
}

// The leaseholder has the commit's record, but has not heard its outcome when the read comes.
func TestAFrozenGatewayDoesNotPassOverARecord(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.pin(world.USEast)
		gateway := c.in(world.USWest)[0]
		c.pass(4 * second)
		c.freeze(gateway, downtime)
		lift := c.drop(func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && q.Kind == rpc.Resolve
		})
		c.After(second, lift)
		c.pass(120 * ms)
		c.commitNow(c.in(world.USCentral)[0], writing(1000, "a0"))
		c.wakeTo(gateway, readingKey("a0"))
	})
}

// The node is cut off, and freezes just before its lease ends. So it wakes with a lease that has gone to another.
func TestAFrozenLeaseholderDoesNotReadAtTheEndOfItsLease(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		old := c.pin(world.USEast)
		c.pass(4 * second)
		c.sever(allButTime, old)
		c.RunUntil(2*second, func() bool {
			now, _ := old.Clock().Now()
			leases := old.Inspector().Leases(nil)
			return len(leases) == 0 || leases[0].End.Sub(now.Latest) < 30*ms
		})
		// Distance alone keeps the next commit more than MaxPause away, so this freeze is longer. To the node, all
		// that counts is how near its lease is to the end.
		c.freeze(old, 2*second)
		c.commitNow(c.in(world.USCentral)[0], writing(1000, "a0"))
		c.After(3*second, func() { c.filters = nil })
		c.wakeTo(old, readingKey("a0"))
	})
}

// The leaseholder has served reads up to the moment at which it hands over to a node that has just been frozen, and
// that hears nothing else from which it could tell.
func TestAFrozenSuccessorWritesAboveWhatWasServed(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		next := c.in(world.USCentral)[0]
		c.pass(4 * second)
		// This write has had its witnesses before the stop, so only the new lease can put it above the reads.
		leading := func(s *session) (err error) {
			for end := c.Now() + 3*second; err == nil && c.Now() < end && len(next.Inspector().Leases(nil)) == 0; {
				err = host.Sleep(s.ctx, s.process, ms)
			}
			return err
		}
		c.send(next, &order{whole: true, statements: []statement{getting("b0"), leading, overwriting("a0")}})
		c.pass(200 * ms)
		// It gets the pings that were sent before the stop, and no later news until it has the lease.
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Delay: 900 * ms}, m.To == next.ID && (onlyTime(m) || pings(m) || m.Port == host.DetourPort)
		})
		c.freeze(next, downtime)
		c.After(c.upTo(downtime), func() {
			east.process.Go(func() { _ = east.Cluster().SetHome(context.Background(), base.Everything, next.Region) })
		})
		for end := c.Now() + second; c.Now() < end; c.pass(10 * ms) {
			c.send(east, readingKey("a0"))
		}
		c.send(next, writing(1000, "a0"))
		c.pass(300 * ms)
		lift()
		c.pass(2 * second)
	})
}

func TestAFrozenGatewayKeepsTheBoundOnStaleness(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := c.in(world.EUWest)[0]
		c.pass(4 * second)
		for _, bound := range []time.Duration{200 * ms, second, 5 * second} {
			// The commit is acknowledged just over the bound before the gateway wakes.
			wakes := c.Now() + second + bound
			c.After(wakes-downtime-c.Now(), func() { c.freeze(gateway, downtime) })
			c.pass(second - 100*ms)
			c.commitNow(east, writing(int64(bound), "a0"))
			c.pass(wakes - ms - c.Now())
			stale := readingKey("a0")
			stale.staleness = bound
			c.wakeTo(gateway, stale)
			c.pass(4 * second)
		}
	})
}

// The node is cut off, and freezes just before its lease on the catalog ends.
func TestAFrozenNodeDoesNotReadAViewBeyondItsLease(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.sever(allButTime, far)
		change := c.send(east, replacing("v0"))
		for c.viewIsCovered(far, 20*ms) {
			c.pass(5 * ms)
		}
		c.freeze(far, downtime)
		c.After(2*second, func() { c.filters = nil })
		c.wakeTo(far, using("v0"))
		c.within(recovery, "the change ends", change.ended)
	})
}

// A transaction may have seen a timestamp that lies ahead. After the freeze, the node's Latest is still below that.
func TestAFrozenNodeSeesAChangeAboveWhatItHasVouchedFor(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		if !c.viewIsCovered(far, 200*ms) {
			c.fail("%v has no lease on the catalog", far)
		}
		acknowledged := false
		lift := c.drop(func(m world.Message) bool {
			acknowledged = acknowledged || m.From.Node == far.ID && m.Port == host.CatalogPort
			return acknowledged && m.To == far.ID && pings(m)
		})
		change := c.send(east, replacing("v0"))
		c.RunUntil(second, func() bool { return acknowledged })
		c.freeze(far, downtime)
		c.After(400*ms, lift)
		if !c.RunUntil(downtime-ms, change.ended) {
			c.fail("the change has outlasted the freeze")
		}
		c.wakeTo(far, using("v0"))
	})
}

// viewIsCovered reports whether a node's lease on the catalog reaches so far beyond its Latest.
func (c *cluster) viewIsCovered(n *node, ahead time.Duration) (covered bool) {
	n.process.Go(func() {
		now, _ := n.Clock().Now()
		_, err := n.views.lease.Confirm(context.Background(), now.Latest.Add(ahead), footprintOf("v1"))
		covered = err == nil
	})
	c.pass(time.Microsecond)
	return covered
}

// However long the pause, the node finds out from the first ping, and has no time until it has asked anew.
func TestAFrozenNodeNoticesAndAsksForTheTimeAnew(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		n := oneOf(c.rand, c.nodes...)
		c.pass(4 * second)
		c.freeze(n, oneOf(c.rand, second, 5*second, 40*second))
		c.wakeTo(n)
		c.pass(ms)
		if _, hasTime := n.Clock().Now(); hasTime {
			c.fail("%v still has time", n)
		}
		c.mustEnd(5*second, "the node reads again", n, readingKey("a0"))
		c.pass(second)
		if pauses := n.Clock().Pauses(); pauses != 1 {
			c.fail("%v has counted %d pauses", n, pauses)
		}
		for _, other := range without(c.nodes, n) {
			if other.Clock().Pauses() != 0 {
				c.fail("%v takes the pause for its own", other)
			}
		}
	})
}

// The nearest time server is 130 ms away, so no reply contradicts the bounds after a pause of 100 ms.
func TestAFrozenNodeFarFromTheOthersPutsItsTimeRight(t *testing.T) {
	farOne := func(p *plan) {
		idle(p)
		p.nodes = []world.Region{world.EUWest, world.EUCentral, world.USWest}
	}
	runScenario(t, stoppable(farOne), func(c *cluster) {
		c.pass(4*second + c.upTo(second))
		c.freeze(c.in(world.USWest)[0], 100*ms)
		c.pass(2 * noticeWithin) // after which its Latest is checked with no allowance
	})
}

// A poll that spans the freeze lowers the quickest round trip, by which the node judges the later replies.
func TestAFrozenNodeNoticesTheShortestPauseThatItMust(t *testing.T) {
	farOne := func(p *plan) {
		idle(p)
		p.nodes = []world.Region{world.EUWest, world.USWest} // the first has three seats, so its Earliest does not lag
	}
	runScenario(t, stoppable(farOne), func(c *cluster) {
		far := c.in(world.USWest)[0]
		for range 4 {
			c.pass(4*second + c.upTo(second))
			c.freeze(far, c.wayFromTimeServer(far)+noticeMargin)
			c.pass(2 * noticeWithin)
		}
	})
}

// The far node's round trip is longer than the freeze, so no reply contradicts its lower bound on the frozen counter.
// The restarted time server then copies that counter, and the two make a majority that is behind.
func TestAFrozenTimeServerIsNotTakenToBeFurtherThanItIs(t *testing.T) {
	farOne := func(p *plan) {
		idle(p)
		p.nodes = []world.Region{world.USCentral, world.USWest, world.EUCentral}
	}
	runScenario(t, stoppable(farOne), func(c *cluster) {
		c.pass(4*second + c.upTo(second))
		restarted := c.in(world.USWest)[0]
		c.kill(restarted)
		c.start(restarted)
		c.pass(400 * ms)
		c.freeze(c.in(world.USCentral)[0], 100*ms)
		c.pass(3 * noticeWithin)
	})
}

func TestMachinesMigrateUnderLoad(t *testing.T) {
	runScenario(t, stoppable(busy(transfer, read, staleRead, rewrite, checkedTransfer, useView, replaceView)), migrations)
}
