package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/history"
	"regionfast/internal/sim/world"
)

// These scenarios are for the rule of cluster/clock/witnesses.go. The check of the history finds the wrong answers.

func idleOn(regions ...world.Region) func(*plan) {
	return func(p *plan) {
		idle(p)
		p.nodes = regions
	}
}

// threeInTheEast is idle, with two more nodes in us-east.
func threeInTheEast(p *plan) {
	idle(p)
	p.nodes = append(p.nodes, world.USEast, world.USEast)
}

// freezeCutOff freezes some nodes, which then hear from no others until a while after they wake.
func (c *cluster) freezeCutOff(d, afterwards time.Duration, nodes ...*node) {
	others := ids(without(c.nodes, nodes...))
	c.Partition(ids(nodes), others, world.Drop)
	c.freezeAll(nodes, d)
	c.After(d+afterwards, func() { c.Partition(ids(nodes), others, world.Open) })
}

func readingStale(bound time.Duration) *order {
	o := readingKey("a0")
	o.staleness = bound
	return o
}

func TestAWokenNodeSeesAViewThatWasReplacedAfterItsLeaseRanOut(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east, _, far := c.leaseEverywhere()
		c.freezeCutOff(12*second, second, far)
		c.commitNow(east, replacing("v0"))
		c.wakeTo(far, using("v0"))
	})
}

func TestAStaleReadKeepsItsBoundAfterALongStop(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := c.in(world.EUWest)[0]
		c.pass(6 * second)
		c.freezeCutOff(8*second, second, gateway)
		c.commitNow(east, writing(1000, "a0"))
		c.wakeTo(gateway, readingStale(4*second))
	})
}

// The cluster's time stands still with the keeper, so by its timestamp the commit is new. In half of the runs the
// keeper hears nothing until it has given the other node up.
func TestAStaleReadKeepsItsBoundAfterTheClustersTimeHasStoodStill(t *testing.T) {
	for _, stop := range []struct{ length, cutOff time.Duration }{{400 * ms, 0}, {time.Minute, 0}, {time.Minute, 5 * second}} {
		runScenario(t, stoppable(idleOn(world.USEast, world.USEast)), func(c *cluster) {
			keeper := c.byTimeSeats()[0]
			c.pass(6 * second)
			c.commitNow(keeper, writing(1000, "a0"))
			c.pass(max(4*second+10*ms-stop.length, 0))
			c.freezeCutOff(stop.length, stop.cutOff, keeper)
			c.wakeTo(keeper, readingStale(4*second))
		})
	}
}

// The witness has forgotten what the time was before the stop.
func TestAStaleReadKeepsItsBoundIfItsWitnessRestartsDuringTheStop(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.USEast, world.USEast)), func(c *cluster) {
		keeper, other := c.byTimeSeats()[0], c.byTimeSeats()[1]
		c.pass(6 * second)
		c.commitNow(keeper, writing(1000, "a0"))
		c.freeze(keeper, 10*second)
		c.kill(other)
		c.start(other)
		c.wakeTo(keeper)
		c.pass(second)
		c.mustEnd(recovery, "it reads", keeper, readingStale(5*second))
	})
}

// The machine's three nodes give the other machine up, and are then each other's only witnesses.
func TestAStaleReadKeepsItsBoundOnAMachineThatGoesOnAlone(t *testing.T) {
	change := func(p *plan) {
		idleOn(world.USWest, world.USEast, world.USWest, world.USEast, world.USWest)(p)
		p.machinePerRegion = true
	}
	for _, witnesses := range []func(func(*plan)) func(*plan){stoppable, nearWitnesses} {
		runScenario(t, witnesses(change), func(c *cluster) {
			gateway := c.pin(world.USWest)
			c.pass(6 * second)
			c.commitNow(gateway, writing(1000, "a0"))
			c.freezeCutOff(14*second, 5*second, c.in(world.USWest)...)
			c.wakeTo(gateway, readingStale(5*second))
		})
	}
}

// The stop is shorter than the margin within which a node takes a late reply for jitter.
func TestAStopOfAFewMillisecondsReordersNothing(t *testing.T) {
	runScenario(t, stoppable(idleOn(slices.Repeat([]world.Region{world.USEast}, 5)...)), func(c *cluster) {
		c.Conditions.Jitter = 0
		writer := c.leaseholder("a0")
		for round := range int64(8) {
			c.pass(3 * second)
			gateway := oneOf(c.rand, without(c.nodes, writer)...)
			c.freezeCutOff(4*ms, 0, gateway)
			c.pass(ms)
			c.commitNow(writer, writing(round, "a0"))
			c.wakeTo(gateway, readingKey("a0"))
		}
	})
}

func TestALeaseholderThatStopsWithItsNeighboursReadsWhatWasCommittedMeanwhile(t *testing.T) {
	for _, oneMachine := range []bool{false, true} {
		change := func(p *plan) {
			threeInTheEast(p)
			p.machinePerRegion = oneMachine
		}
		for _, witnesses := range []func(func(*plan)) func(*plan){stoppable, nearWitnesses} {
			runScenario(t, witnesses(change), func(c *cluster) {
				c.pin(world.USEast)
				c.pass(4 * second)
				old := c.leaseholder("a0")
				stopping := append(without(c.in(world.USEast), old), old)
				if !oneMachine {
					stopping = stopping[1:]
				}
				c.freezeCutOff(6*second, second, stopping...)
				c.pass(3 * second)
				c.commitNow(c.in(world.USCentral)[0], writing(1000, "a0"))
				c.wakeTo(old, readingKey("a0"))
			})
		}
	}
}

// The executor leads the range too, so nothing but its own clock stamps the group.
func TestAWokenExecutorCommitsAfterWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		west := c.pin(world.USWest)
		east := c.pinSpan(accounts, world.USEast)
		c.pass(4 * second)
		c.After(400*ms, c.drop(func(m world.Message) bool { return m.To == east.ID && (pings(m) || onlyTime(m)) }))
		c.freeze(east, downtime)
		c.pass(30 * ms)
		c.commitNow(west, &order{whole: true, statements: []statement{overwriting("x0")}})
		c.wakeTo(east, &order{whole: true, speculative: true, ships: true, shipsFirst: true, statements: []statement{adding("a0")}})
	})
}

// nearWitnesses is stoppable, with --witness-in-another-region=false.
func nearWitnesses(change func(*plan)) func(*plan) {
	return func(p *plan) {
		stoppable(change)(p)
		p.witnessAbroad = clock.AbroadNever
	}
}

func TestARegionThatStandsStillReadsWhatWasCommittedMeanwhileWithAWitnessAbroad(t *testing.T) {
	story := func(c *cluster) error {
		c.pin(world.USEast)
		c.pass(4 * second)
		old := c.leaseholder("a0")
		c.freezeCutOff(6*second, second, c.in(world.USEast)...)
		c.pass(3 * second)
		return c.readOnWaking(c.in(world.USCentral)[0], old)
	}
	mustNotShow(t, symptomOf(t, stoppable(threeInTheEast), story))
}

func TestAStaleReadKeepsItsBoundAfterItsRegionHasStoodStillWithAWitnessAbroad(t *testing.T) {
	runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
		west := c.pin(world.USWest)
		c.pass(6 * second)
		c.freezeCutOff(8*second, second, c.in(world.USEast)...)
		c.commitNow(west, writing(1000, "a0"))
		c.wakeTo(c.in(world.USEast)[0], readingStale(4*second))
	})
}

func TestReadsGoOnWhenTheRegionOfTheWitnessAbroadIsLost(t *testing.T) {
	runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
		east := c.pin(world.USEast)
		c.pass(4 * second)
		c.mustEnd(100*ms, "it reads after a trip to the nearest region", east, readingKey("a0"))
		c.kill(c.in(world.USCentral)[0])
		c.mustEnd(400*ms, "it finds another witness", east, readingKey("a0"))
	})
}

// Two of four nodes have three seats. A third hears that time has fallen back, while the fourth goes by its old replies.
func TestANodeThatHasNotStoppedStaysRightWhenMostTimeServersHave(t *testing.T) {
	runScenario(t, stoppable(idleOn(slices.Repeat([]world.Region{world.USEast}, 4)...)), func(c *cluster) {
		c.pass(4 * second)
		nodes := c.byTimeSeats()
		c.freezeAll(nodes[:2], downtime)
		c.After(3*second, c.sever(func(world.Message) bool { return true }, nodes[3]))
		c.pass(5 * second)
	})
}

// The third node goes by its replies for two seconds. The others must not give it up before their own time is there.
func TestTwoNodesThatWakeCutOffGoOnAboveWhatTheThirdHasSeenAsPast(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.USEast, world.USEast, world.USEast)), func(c *cluster) {
		nodes := c.byTimeSeats()
		gateway, third := nodes[0], nodes[2]
		c.Partition(ids(nodes[:1]), ids(nodes[2:]), world.Drop) // so the gateway has long given it up
		c.pass(5 * second)
		c.mustEnd(5*second, "it goes round the cut", gateway, readingKey("a0"))
		c.freezeCutOff(5*second, 5*second, nodes[:2]...)
		var named base.Timestamp
		naming := func(s *session) (err error) {
			named, err = s.txn.Snapshot(s.ctx, 0)
			return err
		}
		c.wakeTo(gateway, &order{readOnly: true, statements: []statement{naming}})
		if past := third.Clock().Past(); named < past {
			c.fail("%v names a time that is %v below what is past", gateway, past.Sub(named))
		}
	})
}

// Whoever heard counters that are minutes apart would have an interval as wide, and its commits would wait that out.
func TestCommitsGoOnSoonAfterMostTimeServersHaveStoodStillForMinutes(t *testing.T) {
	regions := []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}
	for size := 2; size <= len(regions); size++ {
		runScenario(t, stoppable(idleOn(regions[:size]...)), func(c *cluster) {
			var stopping []*node
			for seats, nodes := 0, c.byTimeSeats(); seats <= clock.Seats/2; nodes = nodes[1:] {
				stopping = append(stopping, nodes[0])
				seats += nodes[0].seats()
			}
			cutOff := oneOf(c.rand, 0, 3*second)
			c.freezeCutOff(2*time.Minute, cutOff, stopping...)
			c.wakeTo(stopping[0])
			c.pass(cutOff + 500*ms)
			for _, n := range c.nodes {
				c.mustRecover([]*node{n})
			}
		})
	}
}

// No majority of counters is left for the lagging ones to start again from.
func TestTheLastTwoOfThreeNodesCommitSoonAfterOneHasStoodStill(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.USEast, world.USCentral, world.USWest)), func(c *cluster) {
		nodes := c.byTimeSeats()
		c.kill(nodes[2])
		c.pass(5 * second)
		cutOff := oneOf(c.rand, 0, 3*second)
		c.freezeCutOff(oneOf(c.rand, second, 3*second, time.Minute), cutOff, nodes[0])
		c.wakeTo(nodes[0])
		c.pass(cutOff + 500*ms)
		c.mustRecover(nodes[:2])
	})
}

// The first stop comes just after a poll has left, whose trip so seems to take no time. By such a quickest trip, a fall
// of the keeper's counter by less than a round trip would look like a slow reply.
func TestANodeThatHasStoppedStillSeesATimeServerFallBack(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.EUWest, world.USCentral)), func(c *cluster) {
		keeper, lesser := c.byTimeSeats()[0], c.byTimeSeats()[1]
		for range 4 { // as half of its messages are polls
			sent := false
			lift := c.drop(func(m world.Message) bool {
				sent = sent || m.From.Node == lesser.ID && onlyTime(m)
				return false
			})
			c.RunUntil(second, func() bool { return sent })
			lift()
			c.freeze(lesser, 450*ms)
			c.pass(5*second + c.upTo(second))
		}
		c.freeze(keeper, 85*ms)
		c.pass(3 * noticeWithin)
	})
}

// It takes its snapshot without witnesses, and then finds that it has nothing to commit.
func TestARunThatExpectsToWriteReadsWhatWasCommittedMeanwhile(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		east := c.pin(world.USEast)
		gateway := c.in(world.EUWest)[0]
		c.pass(4 * second)
		c.freezeCutOff(downtime, 0, gateway)
		c.pass(150 * ms)
		c.commitNow(east, writing(1000, "a0"))
		c.wakeTo(gateway, &order{whole: true, speculative: true, statements: []statement{getting("a0")}})
	})
}

// The holder leaves no version of the locked row, so nothing but the clock moves the poller's snapshot past its commit.
func TestAPollerThatStopsWhileItWaitsForALockSeesItsHoldersCommit(t *testing.T) {
	for _, earlier := range [][]statement{nil, {getting("c0")}} {
		runScenario(t, stoppable(idle), func(c *cluster) {
			east := c.pin(world.USEast)
			gateway := c.in(world.USCentral)[0]
			c.pass(4 * second)
			locking := doing(kv.Op{Kind: kv.Lock, Key: "b0"})
			holder := c.send(east, &order{prompt: true, statements: []statement{locking, pausing(800 * ms), overwriting("a0")}})
			c.pass(200 * ms)
			poller := c.send(gateway, &order{prompt: true, statements: append(earlier, locking, getting("a0"))})
			c.pass(400 * ms)
			c.After(800*ms, c.drop(func(m world.Message) bool { return m.To == gateway.ID && (pings(m) || onlyTime(m)) }))
			c.freeze(gateway, 600*ms)
			c.within(recovery, "the poller ends", poller.ended)
			seen, written := poller.record.Steps, holder.record.Steps
			if poller.err != nil || !history.Same(seen[len(seen)-1].Row, written[len(written)-1].Row) {
				c.fail("%v\nhas missed %v", poller.record, holder.record)
			}
		})
	}
}

func TestOneOfThreeNodesThatEndsInGoodOrderHoldsNobodyUp(t *testing.T) {
	runScenario(t, stoppable(idleOn(world.USEast, world.USCentral, world.USWest)), func(c *cluster) {
		east := c.pin(world.USEast)
		leaver := oneOf(c.rand, without(c.nodes, east)...)
		c.pass(4 * second)
		leaver.process.Go(leaver.Clock().Leave)
		c.pass(50 * ms)
		c.kill(leaver)
		c.mustEnd(400*ms, "a read ends", east, readingKey("a0"))
	})
}

// Others settle the commit and forget it. The gateway then hears their refusal of its next copy before any time.
func TestASweptCommitOfAWokenGatewayIsNotReportedAsRefused(t *testing.T) {
	change := func(p *plan) {
		sweeping(p)
		p.orphanedAfter = 8 * second
	}
	runScenario(t, stoppable(change), func(c *cluster) {
		c.must(c.nodes[0].Cluster().Split, "c")
		c.pin(world.USEast)
		gateway := c.in(world.EUCentral)[0]
		hears := func(m world.Message) bool { return onlyTime(m) || pings(m) }
		lift := c.drop(func(m world.Message) bool { return m.To == gateway.ID && !hears(m) })
		k := c.send(gateway, &order{whole: true, statements: []statement{adding("a0"), adding("c0")}})
		c.pass(1900 * ms) // just before it sends its prepares again
		hears = func(m world.Message) bool { return false }
		c.freeze(gateway, 30*second)
		c.wakeTo(gateway)
		remembers := func(r replica.Report) bool { return r.Leads && len(r.Records)+len(r.Outcomes) > 0 }
		if k.done || k.record.Version.Time == 0 || slices.ContainsFunc(c.inspect(), remembers) {
			c.fail("this has not been committed and forgotten behind its gateway's back: %v", k.record)
		}
		hears = func(m world.Message) bool { return !onlyTime(m) && !pings(m) && !rangesOnly(m) }
		c.After(second, lift)
		if c.within(patience, "it ends", k.ended); k.err != nil && !errors.Is(k.err, kv.ErrAmbiguous) {
			c.fail("a commit was answered with %v", k.err)
		}
	})
}

func TestWitnessesInTheRegionCostALocalTrip(t *testing.T) {
	runScenario(t, nearWitnesses(threeInTheEast), func(c *cluster) {
		c.pin(world.USEast)
		gateway := c.leaseholder("a0")
		for range 20 {
			c.pass(c.upTo(second))
			c.mustEnd(8*ms, "a local read ends", gateway, readingKey("a0"))
			c.mustEnd(78*ms, "a commit takes one trip to a majority", gateway, &order{whole: true, statements: []statement{adding("a0")}})
		}
	})
}

// The farthest prepare takes 153 ms. The witnesses take 65, and the nearest prepare as long again.
func TestACommitThatCrossesTheWorldWaitsForNoWitness(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		c.pin(world.EUCentral)
		west := c.pinSpan(accounts, world.USWest)
		for range 5 {
			c.pass(second)
			c.mustEnd(160*ms, "it commits", west, &order{whole: true, statements: []statement{overwriting("a0", "x0")}})
		}
	})
}

// One neighbour's polls take half a second, so its Latest is far ahead. Commits must not have to wait for that.
func TestAWitnessWithAWideIntervalIsPassedOver(t *testing.T) {
	runScenario(t, stoppable(threeInTheEast), func(c *cluster) {
		c.pin(world.USEast)
		gateway := c.leaseholder("a0")
		vague := without(c.in(world.USEast), gateway)[0]
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Delay: 500 * ms}, onlyTime(m) && m.From.Node == vague.ID && m.To != gateway.ID
		})
		c.pass(4 * second)
		for range 10 {
			c.pass(c.upTo(second))
			c.mustEnd(200*ms, "it commits", gateway, &order{whole: true, statements: []statement{adding("a0")}})
		}
		lift()
	})
}

// The poller has read its mark under the lock, and the sharer's id must be above that.
func TestASharerThatStopsWhileItWaitsForALockDrawsAboveItsHolder(t *testing.T) {
	for _, waiting := range []statement{sharing, onlyLocking} {
		runScenario(t, stoppable(idle), func(c *cluster) {
			east := c.pin(world.USEast)
			gateway := c.in(world.USCentral)[0]
			c.pass(4 * second)
			var mark, drawsAbove base.Timestamp
			marking := func(*session) error {
				mark = east.Clock().Past()
				return nil
			}
			drawing := func(s *session) (err error) {
				if err = s.txn.HoldRows(s.ctx); err == nil {
					drawsAbove, err = s.txn.Newest(s.ctx)
				}
				return err
			}
			c.send(east, &order{prompt: true, statements: []statement{onlyLocking, pausing(800 * ms), marking}})
			c.pass(200 * ms)
			drawer := c.send(gateway, &order{prompt: true, statements: []statement{waiting, drawing}})
			c.pass(400 * ms)
			c.After(800*ms, c.drop(func(m world.Message) bool { return m.To == gateway.ID && (pings(m) || onlyTime(m)) }))
			c.freeze(gateway, 600*ms)
			c.within(recovery, "it has drawn", drawer.ended)
			if drawer.err != nil || mark == 0 || drawsAbove < mark {
				c.fail("it may draw from %v before the holder's mark (%v)", mark.Sub(drawsAbove), drawer.err)
			}
		})
	}
}

// No node has the right time. But the new process vouches for nothing before its own start.
func TestAStaleReadKeepsItsBoundIfTwoOfThreeStopAndTheThirdRestarts(t *testing.T) {
	for _, restartAfter := range []time.Duration{0, 3 * second, 5900 * ms} {
		runScenario(t, stoppable(idleOn(world.USEast, world.USEast, world.USEast)), func(c *cluster) {
			third := oneOf(c.rand, c.nodes...)
			stopping := without(c.nodes, third)
			c.pass(6 * second)
			c.commitNow(stopping[0], writing(1000, "a0"))
			c.freezeAll(stopping, 6*second)
			c.pass(restartAfter)
			c.kill(third)
			c.start(third)
			c.wakeTo(stopping[0])
			for range 25 {
				for _, n := range c.nodes {
					c.send(n, readingStale(5*second))
				}
				c.pass(200 * ms)
			}
			c.mustEnd(recovery, "it reads", stopping[0], readingStale(5*second))
		})
	}
}

// Two of four machines have three seats, and stop. The new process takes their time, while the fourth goes by old replies.
func TestTwoOfFourNodesWakeAboveTheFourthIfTheThirdRestarts(t *testing.T) {
	for asker := range 3 {
		runScenario(t, shaped("aaaa"), func(c *cluster) {
			c.pass(4 * second)
			nodes := c.byTimeSeats()
			c.Partition(ids(nodes[:3]), ids(nodes[3:]), world.Drop)
			c.freezeAll(nodes[:2], 5*second)
			c.kill(nodes[2])
			c.pass(4900 * ms)
			c.start(nodes[2])
			c.wakeTo(nodes[0])
			c.mustBeAbove(nodes[asker], nodes[3].Clock().Past())
		})
	}
}

// The third goes by its old replies until it is killed.
func TestTwoOfThreeNodesWakeAboveWhatTheThirdSawBeforeItRestarted(t *testing.T) {
	for asker := range 3 {
		runScenario(t, shaped("aaa"), func(c *cluster) {
			c.pass(4 * second)
			nodes := c.byTimeSeats()
			c.freezeCutOff(5*second, 0, nodes[:2]...)
			c.pass(4900 * ms)
			past := nodes[2].Clock().Past()
			c.kill(nodes[2])
			c.start(nodes[2])
			c.wakeTo(nodes[0])
			c.mustBeAbove(nodes[asker], past)
		})
	}
}
