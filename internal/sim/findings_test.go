package sim

// Each way in which the first draft of the design broke is a scenario here, under the number of its finding.
// planted_test.go takes the rules out again, one at a time, and demands that these scenarios notice.
//
// Findings 17, 18, 19 and 21, and the clock's half of 20, are in internal/cluster/clock/findings_test.go. Merges,
// in 6 and 15, are in merge_test.go. 26 is about CPU and not about what can happen, so it is the benchmarks'.

import (
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sim/world"
)

// forgetful has entries commit on three nodes, rolls one of those back, and leaves it with the two that never had them.
func forgetful(meanwhile func(*cluster, *node)) episode {
	return func(c *cluster) {
		n := c.cast()
		leader, forgets, other := n[0], n[1], n[2]
		c.backUp(forgets)
		lift := c.sever(allButTime, n[3], n[4])
		meanwhile(c, leader)
		c.pass(4 * second)
		c.restore(forgets)
		c.sever(allButTime, leader, other)
		lift()
		c.start(forgets)
		c.pass(9 * second)
	}
}

func TestFinding01AnOldDiskElectsNobody(t *testing.T) {
	runScenario(t, nil, forgetful(func(*cluster, *node) {}))
}

func TestFinding02ARolledBackFollowerIsRepaired(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.pin(world.USEast)
		follower := c.cast()[1]
		c.backUp(follower)
		c.pass(2 * second)
		c.restore(follower)
		c.start(follower)
		// A poll would clear it too, but only after five seconds.
		c.within(4*second, "the leader vouches for it", func() bool { return follower.Ready() && follower.Stats().ReplicasInDoubt == 0 })
	})
}

func TestFinding03DoubtIsStoredAndCoversRangesThatTheCopyLacks(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		forgetful(func(c *cluster, leader *node) {
			c.splitAt(leader, c.hot[0])
			c.After(5500*ms, func() { // by now the stamp page vouches for the copy
				for _, n := range c.nodes {
					if n.Stats().ReplicasInDoubt > 0 {
						c.kill(n)
						c.start(n)
					}
				}
			})
		})(c)
	})
}

func TestFinding04AForgottenTransferIsNotAppliedAgain(t *testing.T) {
	runScenario(t, func(p *plan) { busy(transfer, adjust)(p); p.limits.Checkpoints = 700 * ms }, func(c *cluster) {
		c.strays = 0.1
		c.pass(3 * second)
		c.strays = 0
		c.pass(8 * second)
	})
}

func TestFinding05NothingIsWrittenUnderAnEarlierCommit(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		c.splitAt(c.nodes[0], "c")
		near := c.pin(world.EUCentral)
		for range 10 {
			// The older transaction comes from afar, and waits for the younger, whose timestamp a read
			// of its other range has raised.
			older := c.send(c.in(world.USWest)[0], &order{whole: true, statements: []statement{overwriting("a0")}})
			c.pass(10 * ms)
			younger := c.send(c.in(world.EUWest)[0], &order{whole: true, statements: []statement{overwriting("a0", "c0")}})
			c.pass(14 * ms)
			c.send(near, &order{statements: []statement{doing(kv.Op{Key: "c1"})}})
			c.pass(500*ms + c.upTo(100*ms))
			if older.record.Version.Time <= younger.record.Version.Time {
				c.fail("%v\nwas written under %v", older.record, younger.record)
			}
		}
	})
}

func blindPair(c *cluster, o *order) { o.statements = []statement{overwriting(c.key(), c.key())} }

func TestFinding06RecoveryNeedsARecordOfEveryKeyAfterASplit(t *testing.T) {
	runScenario(t, func(p *plan) { busy(transfer, blindPair)(p); p.splits = 1 }, func(c *cluster) {
		c.strays = 0.2
		for range 4 {
			n := c.cast()
			c.splitAt(n[0], c.key())
			c.pass(c.upTo(600 * ms))
			c.kill(n[1])
			c.pass(second)
			c.start(n[1])
		}
		c.strays = 0
	})
}

func TestFinding07TwoAddsAtOneTimestampBothCount(t *testing.T) {
	runCountingTrips(t, idle, func(c *cluster) {
		c.splitAt(c.nodes[0], "c", "e")
		near, far := c.pin(world.EUCentral), c.in(world.USWest)[0]
		witnessed := func(s *session) error { return far.Clock().Witness(s.ctx, far.Clock().Moment()) } // so no prepare waits
		addAnd := func(other base.Key) *call {
			add := &row.Delta{Adds: []row.Add{integer(balance, 1)}}
			statements := []statement{witnessed, changing(true, "a0", add), overwriting(other)}
			return c.send(far, &order{whole: true, statements: statements})
		}
		one, two := addAnd("c0"), addAnd("e0")
		c.pass(60*ms + c.witnessTrip(far) - c.witnessTrip(near))
		// One read sets the marks of both their other keys, just before the prepares arrive.
		c.send(near, &order{statements: []statement{doing(kv.Op{Key: "c0"}, kv.Op{Key: "e0"})}})
		c.pass(second)
		if at := one.record.Version.Time; at == 0 || at != two.record.Version.Time {
			c.fail("they did not tie: %v\n%v", one.record, two.record)
		}
	})
}

func TestFinding08ALostLockIsNoEvidence(t *testing.T) {
	runScenario(t, busy(lockAndRewrite, rewrite, transfer), striking(moveHome, moveHome, killSome))
}

func TestFinding08ARefusalOutlivesItsLeader(t *testing.T) {
	runScenario(t, busy(adjust, blindPair, rewrite), func(c *cluster) {
		c.strays = 0.3
		c.pass(8 * second)
		c.strays = 0
	})
}

func TestFinding09AGatewayCountsOnlyAMajorityOfOneTerm(t *testing.T) {
	runScenario(t, busy(transfer, blindPair), func(c *cluster) {
		n := c.cast()
		c.sever(allButTime, n[0], n[1])
		c.pass(5 * second)
		c.filters = nil
		c.grow(world.USEast, world.EUWest)
		striking(cutTraffic, killSome)(c)
	})
}

func TestFinding10PreparesNeverWaitInACircle(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		west, east := c.pinSpan(base.Span{End: "c"}, world.USWest), c.pinSpan(base.Span{Start: "c", End: base.MaxKey}, world.EUCentral)
		both := &order{whole: true, statements: []statement{overwriting("a0", "c0")}}
		one, two := c.send(west, both), c.send(east, both)
		c.within(2*second, "both commit", func() bool { return one.done && one.err == nil && two.done && two.err == nil })
	})
}

func TestFinding11ARetryIsNotDeclinedBecauseOfItsOriginal(t *testing.T) {
	runScenario(t, busy(keyedTransfer), peace)
}

func TestFinding12SupportDoesNotOutliveALeader(t *testing.T) {
	for name, harm := range map[string]func(c *cluster, n []*node){
		"a handover is lost": func(c *cluster, n []*node) {
			lift := c.sever(replication, n[0])
			n[0].process.Go(func() { _ = n[0].Drain(t.Context()) })
			c.pass(second)
			lift()
			c.After(recovery, func() { c.kill(n[0]); c.start(n[0]) })
		},
		"it restarts at once":     func(c *cluster, n []*node) { c.kill(n[0]); c.start(n[0]) },
		"it speaks but is deaf":   func(c *cluster, n []*node) { c.CutOneWay(ids(n[1:]), ids(n[:1]), world.Drop) },
		"it reaches one follower": func(c *cluster, n []*node) { c.kill(n[4]); c.Partition(ids(n[:1]), ids(n[2:]), world.Drop) },
		"it keeps time and one follower": func(c *cluster, n []*node) {
			c.kill(n[4])
			c.filters = append(c.filters, &filter{ids(n[:1]), func(m world.Message) bool {
				return allButTime(m) && m.To != n[1].ID && m.From.Node != n[1].ID
			}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *plan) { p.clients = 3 }, func(c *cluster) {
				n := c.cast()
				harm(c, n)
				c.mustRecover(n[2:4])
				c.pass(recovery / 2)
			})
		})
	}
}

func TestFinding13LostAppendsAreSentAgainWithoutTicks(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.sever(replication, c.cast()[1:3]...)
		c.pass(second)
		c.closing = true // so that no new entry shows the gap
		c.pass(3 * second)
	})
}

func TestFinding14ANewLeaderWritesAboveAllThatWasServed(t *testing.T) {
	runScenario(t, busy(read, read, blindPair), striking(moveHome, moveHome, drain, cutTraffic))
}

func TestFinding14ACutOffLeaderStopsAtTheEndOfItsLease(t *testing.T) {
	runScenario(t, busy(read, read, blindPair), func(c *cluster) {
		c.sever(allButTime, c.pin(oneOf(c.rand, world.USEast, world.USCentral)))
		c.pass(5 * second)
	})
}

func TestFinding15ALeaderThatSplitsServesNoMoreOfTheRightHalf(t *testing.T) {
	runScenario(t, func(p *plan) { busy(read, transfer, blindPair)(p); p.splits = 0 }, func(c *cluster) {
		for range 3 {
			leader := c.cast()[0]
			c.splitAt(leader, c.key())
			c.pass(c.upTo(80 * ms))
			leader.process.Pause()
			c.pass(c.upTo(4 * second))
			leader.process.Resume()
			c.pass(second)
		}
	})
}

func TestFinding16TheSuccessorWinsAtOnce(t *testing.T) {
	runScenario(t, busy(adjust), func(c *cluster) {
		c.kill(c.pin(world.Region(c.rand.IntN(world.Regions))))
		if took := c.mustRecover(c.running()); took > 4*second {
			c.fail("the failover took %v", took)
		}
	})
}

func TestFinding20AFollowerAnswersOnlyWhatItHasApplied(t *testing.T) {
	runScenario(t, busy(staleRead, staleRead, blindPair, adjust), striking(stallDisk, cutTraffic, badNetwork))
}

func TestFinding20AnOutageDoesNotHideInsideTheBound(t *testing.T) {
	runScenario(t, busy(staleRead, blindPair), func(c *cluster) {
		for _, n := range c.nodes {
			c.kill(n)
		}
		c.pass(10 * second)
		c.startAll()
		c.pass(8 * second)
	})
}

func TestFinding22AddsNearZeroAreDecidedExactly(t *testing.T) {
	runScenario(t, func(p *plan) { busy(transfer, adjust)(p); p.clients, p.hotRows = 32, 1 }, peace)
}

func TestFinding23ASetDoesNotRidePastAGuard(t *testing.T) {
	runScenario(t, func(p *plan) { busy(adjust)(p); p.hotRows = 1 }, peace)
}

func TestFinding24AWholeTransactionTakesOneTrip(t *testing.T) {
	runCountingTrips(t, func(p *plan) { p.clients = 0 }, func(c *cluster) {
		c.pinSpan(allRows, world.EUCentral)
		k := c.send(c.in(world.USWest)[0], &order{whole: true, statements: []statement{overwriting("a0", "f2")}})
		c.pass(second)
		// Back through the leaseholder it would be 240 ms.
		if took := k.record.End - k.record.Start; k.err != nil || took > 165*ms {
			c.fail("from us-west to a lease in eu-central: %v", k.record)
		}
	})
}

func TestFinding25AGatewayKnowsEveryRangeWithoutAsking(t *testing.T) {
	runScenario(t, func(p *plan) { p.clients, p.splits = 0, 4 }, func(c *cluster) {
		n := c.cast()[1]
		c.kill(n)
		c.start(n)
		c.within(2*second, "it has every range's leaseholder", func() bool {
			return !slices.ContainsFunc(n.Cluster().Ranges(), func(r kv.RangeStatus) bool { return r.Leaseholder == 0 })
		})
	})
}

// A commit is on three nodes. One of those goes back to an old disk, is polled, and is left with the two
// that never had it.
func TestAnOldDiskThatHasBeenPolledElectsNobodyBelowItsFloor(t *testing.T) {
	const large = 300 << 10
	runScenario(t, idle, func(c *cluster) {
		leader := c.pin(world.USEast)
		other, old := c.in(world.USCentral)[0], c.in(world.USWest)[0]
		deprived := ids(without(c.nodes, leader, other, old))
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Drop: true}, len(m.Data) > large/2 && slices.Contains(deprived, m.To)
		})
		c.backUp(old)
		c.mustRunTo(nil, leader, filling(large, "y"))
		c.restore(old)
		deprived = append(deprived, old.ID)
		c.start(old)
		c.within(patience, "its doubt ends", func() bool {
			return old.Stats().Replicas > 0 && old.Stats().ReplicasInDoubt == 0
		})
		c.sever(allButTime, leader, other) // the only two that still have the commit
		c.pass(15 * second)
		lift()
	})
}
