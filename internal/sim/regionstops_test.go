package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/version"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/sim/world"
)

// These scenarios are for the rule of cluster/clock/abroad.go, under which a whole region may stop with its clocks.

// shaped is a cluster without clients, with a letter for each node's region. The first region is us-east.
func shaped(letters string) func(*plan) {
	regions := []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}
	var nodes []world.Region
	for _, letter := range letters {
		nodes = append(nodes, regions[letter-'a'])
	}
	return stoppable(idleOn(nodes...))
}

// regionWithMostSeats returns the nodes of that region, and all the others.
func (c *cluster) regionWithMostSeats() (region, others []*node) {
	most := 0
	for _, n := range c.nodes {
		seats := 0
		for _, neighbour := range c.in(n.region) {
			seats += neighbour.seats()
		}
		if seats > most {
			most, region = seats, c.in(n.region)
		}
	}
	return region, without(c.nodes, region...)
}

// naming returns a transaction that only takes a snapshot, and notes its timestamp.
func naming(named *base.Timestamp) *order {
	return &order{readOnly: true, statements: []statement{func(s *session) (err error) {
		*named, err = s.txn.Snapshot(s.ctx, 0)
		return err
	}}}
}

// mustWakeAbove fails unless a woken node's first snapshot is above what another has seen as past until then.
func (c *cluster) mustWakeAbove(woken, other *node) {
	c.wakeTo(woken)
	c.mustBeAbove(woken, other.Clock().Past())
}

// mustBeAbove fails unless a node's next snapshot is above a timestamp.
func (c *cluster) mustBeAbove(n *node, past base.Timestamp) {
	var named base.Timestamp
	k := c.send(n, naming(&named))
	c.within(2*recovery, "it answers", k.ended)
	if k.err != nil || named < past {
		c.fail("%v names a time that is %v below what is past (%v)", n, past.Sub(named), k.err)
	}
}

// writeAndReadStale has one node write, and some read with a bound, for a while. The check of the history judges them.
func (c *cluster) writeAndReadStale(d time.Duration, writer *node, readers ...*node) {
	for end := c.Now() + d; c.Now() < end; c.pass(100 * ms) {
		c.send(writer, writing(int64(c.Now()/ms), "a0"))
		for _, n := range readers {
			if n.up() && !n.process.Paused() {
				c.send(n, readingStale(3*second))
			}
		}
	}
}

func TestEveryRegionOfEveryShapeStandsStillUnderLoad(t *testing.T) {
	slowtest.Skip(t)
	for _, shape := range []string{"aaa", "aaab", "aaabbb", "aaabbbccc", "aaabbbcd", "aaabcde"} {
		t.Run(shape, func(t *testing.T) {
			change := func(p *plan) {
				shaped(shape)(p)
				p.programs, p.clients, p.splits = []program{transfer, read, staleRead, rewrite}, 6, 2
			}
			runScenario(t, change, func(c *cluster) {
				for _, region := range slices.Compact(slices.Clone(c.plan.nodes)) {
					stopping := c.in(region)
					if len(stopping) == len(c.nodes) {
						stopping = stopping[1:] // some machine must go on
					}
					c.settle()
					c.freezeCutOff(oneOf(c.rand, downtime, 1200*ms, 6*second), oneOf(c.rand, 0, second, 4*second), stopping...)
					c.wakeTo(stopping[0], readingKey("a0"), readingStale(3*second))
					c.pass(9 * second)
				}
			})
		})
	}
}

func TestTheRegionWithMostSeatsGoesOnAlone(t *testing.T) {
	for leaves, within := range map[bool]time.Duration{false: 2500 * ms, true: 400 * ms} {
		runScenario(t, shaped("aaab"), func(c *cluster) {
			c.pin(world.USEast)
			far := c.in(world.USCentral)[0]
			c.pass(4 * second)
			if leaves {
				far.process.Go(far.Clock().Leave)
				c.pass(50 * ms)
			}
			c.kill(far)
			for _, n := range c.in(world.USEast) {
				c.mustEnd(within, "it does without a far witness", n, naming(new(base.Timestamp)))
			}
			c.mustRecover(c.in(world.USEast))
		})
	}
}

func TestTheLastRegionGoesOnAloneAfterAnOverride(t *testing.T) {
	change := func(p *plan) {
		shaped("aaabcde")(p)
		p.lossy = true
	}
	runScenario(t, change, func(c *cluster) {
		survivors := c.in(world.USEast)
		lost := without(c.nodes, survivors...)
		for _, n := range lost {
			c.remove(n)
		}
		c.pass(8 * second)
		for _, n := range survivors {
			c.force(n)
			c.pass(6 * second)
		}
		c.mustServeAfterOverride(survivors)
		c.removeForGood(lost)
	})
}

// The other region goes by its replies for two seconds.
func TestTheRegionWithMostSeatsWakesAboveWhatTheOtherHasSeenAsPast(t *testing.T) {
	runScenario(t, shaped("aaabbb"), func(c *cluster) {
		region, others := c.regionWithMostSeats()
		c.freezeCutOff(5*second, 8*second, region...)
		c.mustWakeAbove(region[0], others[0])
	})
}

// The far node is back from an outage, in which its loans have run out. The region stops as soon as that node has time.
func TestARegionWakesAboveANodeThatHasJustGotItsTime(t *testing.T) {
	runScenario(t, shaped("aaab"), func(c *cluster) {
		region, others := c.regionWithMostSeats()
		far := others[0]
		c.Partition(ids(region), ids(others), world.Drop)
		c.pass(6 * second)
		c.Partition(ids(region), ids(others), world.Open)
		c.RunUntil(5*second, func() bool { _, hasTime := far.Clock().Now(); return hasTime })
		c.freezeCutOff(5*second, 8*second, region...)
		c.mustWakeAbove(region[0], far)
	})
}

func TestARegionThatIsAloneKeepsTheBoundOfAStaleRead(t *testing.T) {
	runScenario(t, shaped("aaab"), func(c *cluster) {
		east := c.pin(world.USEast)
		c.kill(c.in(world.USCentral)[0])
		c.pass(12 * second)
		c.commitNow(east, writing(1000, "a0"))
		c.freezeAll(c.in(world.USEast), 8*second)
		c.wakeTo(east, readingStale(5*second))
	})
}

// The new process takes its time from the three woken seats. Its neighbours, which know better, are cut off.
func TestARegionWakesAboveTheOtherIfItsFarWitnessRestartsAsItWakes(t *testing.T) {
	runScenario(t, shaped("aaabbb"), func(c *cluster) {
		region, others := c.regionWithMostSeats()
		young := others[slices.IndexFunc(others, func(n *node) bool { return n.seats() == 0 })]
		rest := without(others, young)
		c.Partition(ids(append(slices.Clone(region), young)), ids(rest), world.Drop)
		c.freezeAll(region, 5*second)
		c.kill(young)
		c.pass(4900 * ms)
		c.start(young)
		c.mustWakeAbove(region[0], rest[0])
	})
}

// Two of the counters that the new process hears are behind. For some seconds, their region hears only that process.
func TestARestartedTimeServerTakesNoPartOfAStopForTrue(t *testing.T) {
	runScenario(t, shaped("aaabbbccc"), func(c *cluster) {
		region, others := c.regionWithMostSeats()
		slices.SortStableFunc(others, func(a, b *node) int { return b.seats() - a.seats() })
		restarting := others[0]
		writer := others[slices.IndexFunc(others, func(n *node) bool { return n.region != restarting.region })]
		c.pin(writer.region)
		c.writeAndReadStale(4*second, writer)
		c.Partition(ids(region), ids(without(others, restarting)), world.Drop)
		c.freezeAll(region, 1200*ms)
		c.writeAndReadStale(1200*ms, writer)
		c.kill(restarting)
		c.start(restarting)
		c.writeAndReadStale(6*second, writer, append(slices.Clone(region), restarting)...)
	})
}

// All of the executor's region stops. The gateway is there too, and takes no timestamp of its own.
func TestAnExecutorWithNearWitnessesAsksAFarOneForAGuardedGateway(t *testing.T) {
	change := func(p *plan) {
		stoppable(threeInTheEast)(p)
		p.nearNode = 1
	}
	runScenario(t, change, func(c *cluster) {
		west := c.pin(world.USWest)
		c.pinSpan(accounts, world.USEast)
		c.pass(4 * second)
		east := c.in(world.USEast)
		hearsOfTime := func(m world.Message) bool { return pings(m) || onlyTime(m) }
		lift := c.drop(func(m world.Message) bool {
			return c.node(m.To).region == world.USEast && c.node(m.From.Node).region != world.USEast && hearsOfTime(m)
		})
		c.After(600*ms, lift)
		c.freezeAll(east, downtime)
		c.pass(30 * ms)
		c.commitNow(west, &order{whole: true, statements: []statement{overwriting("x0")}})
		c.wakeTo(east[1], &order{whole: true, speculative: true, ships: true, shipsFirst: true, statements: []statement{adding("a0")}})
	})
}

// beforeFinalize gives the nodes a policy, and the version of a cluster that has just been rolled.
func beforeFinalize(policy clock.AbroadPolicy, change func(*plan)) func(*plan) {
	return func(p *plan) {
		change(p)
		p.witnessAbroad = policy
		p.gate = version.NewGate(version.Config{
			Stored: version.LoansAbroad - 1, Newest: version.Newest, Store: func(version.Version) error { return nil },
		})
	}
}

func (c *cluster) finalize() {
	assert.NoError(c.gate.Learn(version.LoansAbroad), "raising the version")
	c.pass(second)
}

func TestTheDefaultSendsNothingNewBeforeFinalize(t *testing.T) {
	runScenario(t, beforeFinalize(clock.AbroadByDefault, shaped("aaabcde")), func(c *cluster) {
		east := c.pin(world.USEast)
		const lastOldTag = 3
		c.tap = func(m world.Message) {
			if onlyTime(m) && m.Data[0] > lastOldTag {
				c.fail("n%d sends what the last release cannot read", m.From.Node)
			}
		}
		c.restart(c.kill, c.in(world.USWest))
		c.pass(4 * second)
		c.readsFor(second, 200*ms, east)
		c.mustEnd(8*ms, "it asks only near witnesses", east, naming(new(base.Timestamp)))
		c.tap = nil
		c.finalize()
		c.freezeCutOff(5*second, second, c.in(world.USEast)...)
		c.mustWakeAbove(east, c.in(world.EUWest)[0])
	})
}

func TestTheFlagProtectsBeforeFinalize(t *testing.T) {
	runScenario(t, beforeFinalize(clock.AbroadAlways, shaped("aaabcde")), func(c *cluster) {
		c.freezeCutOff(5*second, second, c.in(world.USEast)...)
		c.mustWakeAbove(c.in(world.USEast)[0], c.in(world.EUWest)[0])
	})
}

func TestANodeWithoutAFarWitnessIsNotReadyBeforeFinalize(t *testing.T) {
	runScenario(t, beforeFinalize(clock.AbroadAlways, shaped("aaab")), func(c *cluster) {
		east, far := c.pin(world.USEast), c.in(world.USCentral)[0]
		c.kill(far)
		c.send(east, readingKey("a0"))
		c.pass(12 * second)
		if status := east.Clock().Status(); east.Ready() || !status.HasTime || status.Problem == "" {
			c.fail("it serves nothing, but is ready: %t, and says %+v", east.Ready(), status)
		}
		c.start(far)
		c.within(recovery, "it is ready again", east.Ready)
	})
}

// Each process lives for 1.2 s, and the far nodes take turns to die.
func TestFarNodesThatKeepCrashingHoldNobodyUpForLong(t *testing.T) {
	for _, shape := range []string{"aaab", "aaabb"} {
		runScenario(t, shaped(shape), func(c *cluster) {
			east, far := c.in(world.USEast)[0], c.in(world.USCentral)
			end := c.Now() + 20*second
			for i, n := range far {
				for at := time.Duration(i) * 650 * ms; at < 20*second; at += 1300 * ms {
					c.After(at, func() { c.kill(n) })
					c.After(at+100*ms, func() { c.start(n) })
				}
			}
			for c.Now() < end && c.err == nil {
				c.mustEnd(6*second, "it has a time to read at", east, naming(new(base.Timestamp)))
				c.pass(200 * ms)
			}
			c.pass(second)
		})
	}
}

func TestALeavingRegionStillHasFarWitnesses(t *testing.T) {
	runScenario(t, shaped("aaab"), func(c *cluster) {
		east, far := c.in(world.USEast)[1], c.in(world.USCentral)[0]
		c.decommission(far)
		// The node stays until its replicas have moved, which takes long if they are large.
		c.leaving = nil
		lift := c.drop(func(m world.Message) bool { return m.From.Node == far.ID && rangesOnly(m) })
		c.within(patience, "it has no seat", func() bool { return far.Status == membership.Leaving && far.seats() == 0 })
		c.kill(east)
		c.start(east)
		c.pass(3 * second)
		c.mustEnd(second, "a node that has restarted finds it", east, naming(new(base.Timestamp)))
		lift()
		c.leaving = far
	})
}

func TestABusyNodeOfTheLastRegionGoesOnAlone(t *testing.T) {
	change := func(p *plan) {
		shaped("aaabbb")(p)
		p.splits = 12 // so that it shares ranges with all the lost nodes
	}
	runScenario(t, change, func(c *cluster) {
		region, others := c.regionWithMostSeats()
		c.pin(region[0].region)
		for _, n := range others {
			c.kill(n)
		}
		var calls []*call
		for range 40 {
			for range 10 {
				calls = append(calls, c.send(region[0], naming(new(base.Timestamp))))
			}
			c.pass(100 * ms)
		}
		for _, k := range calls {
			if !k.ended() || k.err != nil {
				c.fail("a client is turned away, or still waits: %v", k.err)
			}
		}
	})
}
