package sim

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
	"regionfast/internal/kv/cataloglease"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// These are the scenarios of the catalog's lease. Each ends with the check of the history, in which a view that was
// read from a cache counts as a read. Every node's clock drifts as far as is allowed, one way or the other.

func using(view base.Key, statements ...statement) *order {
	return &order{usesView: view, statements: statements}
}

func catalogMessages(m world.Message) bool { return unwrap(m).Port == host.CatalogPort }

// requestIn returns the request that a message holds, if it holds one.
func requestIn(m world.Message) (q rpc.Request, ok bool) {
	m = unwrap(m)
	ok = isRequest(m) && codec.Decode(slices.Clone(m.Data[1:]), &q) == nil
	return q, ok
}

func prepares(m world.Message) bool {
	q, ok := requestIn(m)
	return ok && q.Kind == rpc.Prepare
}

// mustEnd sends an order, and demands that it commits in time.
func (c *cluster) mustEnd(limit time.Duration, what string, n *node, o *order) {
	k := c.send(n, o)
	if !c.RunUntil(limit, k.ended) || k.err != nil {
		c.fail("not within %v: %s (%v)", limit, what, k.err)
	}
	c.pass(0)
}

// leaseEverywhere keeps the catalog in us-east and the accounts in us-west, and has every node take a lease.
func (c *cluster) leaseEverywhere() (east, west, far *node) {
	east = c.pin(world.USEast)
	west = c.pinSpan(accounts, world.USWest)
	for _, n := range c.nodes {
		c.mustEnd(recovery, "a node takes a lease", n, using("v0"))
	}
	return east, west, c.in(world.EUCentral)[0]
}

const leaseRunsOut = cataloglease.Term + 8*second

func TestViewsHoldUnderFaults(t *testing.T) {
	faults := striking(pauseSome, isolateSome, cutOneWay, killSome, drain, strayRequests, badNetwork)
	runScenario(t, busy(useView, replaceView), faults)
}

func TestAViewIsReplacedInAFewTripsAndStopsOnlyItsReaders(t *testing.T) {
	runCountingTrips(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		for range 5 {
			c.mustEnd(400*ms, "a change commits", east, replacing("v0"))
			c.mustEnd(400*ms, "the new view is read", far, using("v0"))
		}
		c.sever(prepares, far) // so the notice stays
		c.send(far, replacing("v0"))
		c.pass(second)
		c.mustEnd(ms+c.witnessTrip(east), "another view is read at once", east, using("v1"))
		c.mustEnd(300*ms, "and written with", east, using("v1", overwriting("a0")))
	})
}

func TestAViewIsReadWhileOneChangeFollowsAnother(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.mustEnd(400*ms, "a change commits", east, replacing("v0"))
		reader := c.send(far, using("v0"))
		for range 5 {
			c.mustEnd(400*ms, "a change commits", east, replacing("v0"))
		}
		if !reader.ended() {
			c.fail("a reader has waited for five changes that came after it")
		}
	})
}

func TestViewsChangeInARowWithoutTheFarthestNode(t *testing.T) {
	runCountingTrips(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		inARow := func(changes int, limit time.Duration) {
			for range changes {
				c.mustEnd(limit, "a change commits", east, replacing("v0"))
				c.mustEnd(ms+c.witnessTrip(far), "a view that is in use is read at once", far, using("v1"))
			}
		}
		inARow(6, 400*ms)
		inARow(3, 100*ms+c.witnessTrip(east))
		c.mustEnd(400*ms, "the view that is in use changes", east, replacing("v1"))
		c.mustEnd(400*ms, "and is read anew", far, using("v1"))
		c.mustEnd(100*ms+c.witnessTrip(east), "another changes", east, replacing("v2"))
		c.mustEnd(400*ms, "and is read anew", far, using("v2"))
	})
}

// One node changes a view again and again. The others keep reading another, and now and then read that one.
func TestViewsChangeInARowUnderFaults(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		changer, _, _ := c.leaseEverywhere()
		var change *call
		var step func()
		step = func() {
			if changer.up() && (change == nil || change.ended() || change.process != changer.process) {
				change = c.send(changer, replacing("v0"))
			}
			view := base.Key("v1")
			if c.oneIn(100) {
				view = "v0"
			}
			if n := oneOf(c.rand, c.nodes...); n.up() {
				c.send(n, oneOf(c.rand, using(view), using(view), using(view, overwriting(c.key()))))
			}
			c.After(20*ms, func() { step() })
		}
		step()
		c.pass(1500 * ms)
		c.strike([]fault{pauseSome, isolateSome, cutOneWay, killSome, badNetwork})
		step = func() {}
	})
}

func TestAViewIsNotReadBeyondTheLease(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.sever(allButTime, far)
		change := c.send(east, replacing("v0"))
		c.within(leaseRunsOut, "the change commits", func() bool {
			c.send(far, using("v0"))
			c.pass(100 * ms)
			return change.done && change.err == nil
		})
		late := c.send(far, using("v0"))
		c.within(2*recovery, "the node refuses", func() bool {
			return late.done && errors.Is(late.err, kv.ErrUnavailable)
		})
		c.mustEnd(400*ms, "the next change does not wait", east, replacing("v0"))
	})
}

func TestAViewChangesBesideAPausedNodeAndHoldsUpNobody(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		far.process.Pause()
		c.pass(2 * second)
		change := c.send(east, replacing("v0"))
		c.within(leaseRunsOut, "the change commits", func() bool {
			c.mustEnd(700*ms, "the view is used meanwhile", west, using("v0"))
			c.pass(300 * ms)
			return change.done && change.err == nil
		})
		woken := c.send(far, using("v0", overwriting("a0")))
		far.process.Resume()
		c.within(recovery, "the woken node answers", woken.ended)
	})
}

// A node that can read the catalog, but hears no notices, renews its lease for ever.
func TestAViewDoesNotChangeUnderANodeThatHearsNoNotices(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.sever(catalogMessages, far)
		change := c.send(east, replacing("v0"))
		c.within(5*cataloglease.Term, "the change gives up", change.ended)
		c.send(far, using("v0"))
		if !errors.Is(change.err, kv.ErrUnavailable) {
			c.fail("the change ended with %v", change.err)
		}
	})
}

// The node reads its row and finds the mark, but can neither take it off nor hear the notice.
func TestAViewsLeaseIsNotRenewedPastAMark(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.sever(func(m world.Message) bool { return catalogMessages(m) || prepares(m) }, far)
		change := c.send(east, replacing("v0"))
		c.within(leaseRunsOut, "the change commits", func() bool {
			c.send(far, using("v0"))
			return change.done && change.err == nil
		})
		c.within(2*recovery, "the node answers", c.send(far, using("v0")).ended)
	})
}

// holdPrepares delays the prepares that one node sends to another. A commit's timestamp is chosen when they arrive.
func (c *cluster) holdPrepares(from, to *node, delay time.Duration) {
	until := c.Now() + delay
	c.Intercept = func(m world.Message) world.Fate {
		fate := c.intercept(m)
		if inner := unwrap(m); prepares(m) && inner.From.Node == from.ID && inner.To == to.ID && c.Now() < until {
			fate.Delay = until - c.Now()
		}
		return fate
	}
}

// keepReading has a node read a row until a time, so that its range prepares only at recent timestamps.
func (c *cluster) keepReading(n *node, key base.Key, d time.Duration) {
	for end := c.Now() + d; c.Now() < end; c.pass(200 * ms) {
		c.send(n, &order{statements: []statement{doing(kv.Op{Key: key})}})
	}
}

func TestAViewChangesOnlyAfterTheCommitsThatUseIt(t *testing.T) {
	for name, delay := range map[string]time.Duration{
		"slow":      900 * ms,
		"undecided": 12 * second,                  // its gateway gives up after 10 s
		"too late":  cataloglease.Term + 6*second, // its gateway dies, and its lease runs out
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { idle(p); p.orphanedAfter = 25 * second }, func(c *cluster) {
				east, west, far := c.leaseEverywhere()
				c.holdPrepares(far, west, delay)
				c.sever(func(m world.Message) bool { return isRequest(m) && !prepares(m) && m.To == west.ID }, far)
				c.send(far, using("v0", func(s *session) error { s.put("a0", c.newRow(1)); return nil }))
				c.pass(100 * ms)
				if delay > cataloglease.Term {
					c.kill(far)
				}
				change := c.send(east, replacing("v0"))
				c.keepReading(west, "a1", delay+second)
				c.within(leaseRunsOut, "the change commits", func() bool { return change.done && change.err == nil })
			})
		})
	}
}

func TestAViewsChangeIsRefusedOnceItsNoticeHasRunOut(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, far := c.leaseEverywhere()
		c.holdPrepares(far, east, 8*second)
		change := c.send(far, replacing("v0"))
		c.pass(second)
		c.mustEnd(6*second, "a reader outwaits the notice", west, using("v0"))
		c.within(leaseRunsOut, "the change commits", func() bool { return change.done && change.err == nil })
		c.mustEnd(second, "the new view is read", west, using("v0"))
	})
}

// The notice went to the holders that there were. One that has come since must get one too.
func TestAViewsChangeIsRefusedIfANodeHasTakenALeaseMeanwhile(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east := c.pin(world.USEast)
		central, far := c.in(world.USCentral)[0], c.in(world.EUCentral)[0]
		c.holdPrepares(far, east, 1500*ms)
		change := c.send(far, replacing("v0"))
		c.pass(600 * ms)
		c.mustEnd(700*ms, "a node takes a lease", central, using("v0"))
		c.within(recovery, "the change commits", func() bool { return change.done && change.err == nil })
		c.mustEnd(second, "the new view is read", central, using("v0"))
	})
}

// A reader's timestamp may be ahead of the changer's clock, by as much as the reader's own clock is uncertain.
func TestAViewChangesAboveEveryTimestampThatWasVouchedFor(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		var at base.Timestamp
		far.process.Go(func() {
			now, _ := far.views.lease.Now(t.Context())
			at = now.Add(2 * second)
			if _, err := far.views.lease.Confirm(t.Context(), at, footprintOf("v0")); err != nil {
				c.fail("%v", err)
			}
		})
		c.pass(ms)
		change := c.send(east, replacing("v0"))
		c.within(recovery, "the change commits", func() bool { return change.done && change.err == nil })
		c.pass(second)
		if change.record.Version.Time <= at {
			c.fail("the change committed %v below a timestamp that was vouched for", at.Sub(change.record.Version.Time))
		}
	})
}

func TestAViewIsNotOlderThanALockedRow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, _ := c.leaseEverywhere()
		migrated := west.process.NewSignal()
		reader := c.send(west, using("v0", func(s *session) error {
			migrated.Wait(s.ctx, recovery) // and no longer, or its node would have loaded the new view anyway
			return doing(kv.Op{Kind: kv.Lock, Key: "a0"})(s)
		}))
		migration := replacing("v0")
		migration.statements = append(migration.statements, overwriting("a0"))
		c.mustEnd(recovery, "a migration commits", east, migration)
		migrated.Notify()
		c.within(recovery, "the reader ends", reader.ended)
	})
}

func TestAViewIsNotNewerThanAStaleSnapshot(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, _ := c.leaseEverywhere()
		migration := replacing("v0")
		migration.statements = append(migration.statements, overwriting("a0"))
		c.mustEnd(recovery, "a migration commits", east, migration)
		reader := using("v0", doing(kv.Op{Key: "a0"}))
		reader.staleness = 4 * second
		c.mustEnd(second, "a stale read needs no second try", west, reader)
	})
}

func TestAViewChangesAtOnceAfterAGentleRestart(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		drained := false
		far.process.Go(func() { drained = far.Drain(context.Background()) == nil })
		c.within(recovery, "the node drains", func() bool { return drained })
		c.kill(far)
		c.mustEnd(500*ms, "a change commits", east, replacing("v0"))
	})
}

// The catalog's range takes 10 s to fail over, which is the most that is promised.
func TestAViewIsUsedWithoutATripWhileTheCatalogFailsOver(t *testing.T) {
	runCountingTrips(t, idle, func(c *cluster) {
		east, west, _ := c.leaseEverywhere()
		c.pass(c.upTo(second))
		c.kill(east)
		end := c.Now() + 10*second
		catalogRanges := func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && !q.Empty() && !accounts.Contains(q.First())
		}
		c.Intercept = func(m world.Message) world.Fate {
			if c.Now() < end && catalogRanges(m) {
				return world.Fate{Drop: true}
			}
			return c.intercept(m)
		}
		for c.Now() < end+cataloglease.Term {
			c.mustEnd(ms+c.witnessTrip(west), "a view is read at once", west, using("v0"))
			c.mustEnd(500*ms, "and written with", west, using("v0", overwriting("a0")))
			c.pass(200 * ms)
		}
	})
}

// A migration is under way when its other range stops committing. Until that ends, no node can load the catalog.
func TestAViewIsUsedWhileAnotherViewsChangeIsUndecided(t *testing.T) {
	runCountingTrips(t, threeIdle, func(c *cluster) {
		east, stop := c.strand()
		for _, n := range c.nodes {
			c.mustEnd(recovery, "a node takes a lease", n, using("v0"))
		}
		lift := stop()
		migration := replacing("v0")
		migration.prompt = true // or its client may idle for longer than the second that it is given
		migration.statements = append(migration.statements, func(s *session) error {
			s.put("x0", c.newRow(1))
			return nil
		})
		c.send(east, migration)
		c.pass(second)
		if len(c.leaderReport("v0").Records) == 0 {
			c.fail("the migration is not undecided")
		}
		for end := c.Now() + 3*cataloglease.Term; c.Now() < end; c.pass(500 * ms) {
			for _, n := range c.nodes {
				c.mustEnd(ms+c.witnessTrip(n), "another view is read at once", n, using("v1"))
				c.mustEnd(500*ms, "and written with", n, using("v1", overwriting("a0")))
			}
		}
		lift()
		c.mustEnd(recovery, "the first view is read again", east, using("v0"))
	})
}

// The node misses a change while it has no lease. It then takes the mark off its row, but cannot load the catalog.
func TestAViewIsLoadedAgainAfterALeaseHasRunOut(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		lift := c.sever(allButTime, far)
		c.mustEnd(leaseRunsOut, "a change commits", east, replacing("v0"))
		c.sever(func(m world.Message) bool {
			q, ok := requestIn(m)
			return ok && !q.Empty() && q.First() == views[0]
		}, far)
		lift()
		for end := c.Now() + 2*cataloglease.Term; c.Now() < end; c.pass(500 * ms) {
			c.send(far, using("v0"))
		}
	})
}
