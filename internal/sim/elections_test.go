package sim

// Scenarios for the elections that follow the loss of a region. journal/elections.md has their figures.

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv/row"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

var (
	electionRanges = flag.Int("elections.ranges", 30, "how many ranges each region leads")
	electionRate   = flag.Int("elections.rate", 80, "writes a second")
	electionLosses = flag.Int("elections.losses", 3, "how many regions are lost, one after another")
	electionKill   = flag.Bool("elections.kill", false, "kill them, and do not cut them off")
	electionDelay  = flag.Duration("elections.delay", 100*ms, "added to messages between replicas during a failover")
	electionPauses = flag.Int("elections.pauses", 15, "how often a node is paused; 1,300 take half an hour")
	electionCores  = flag.Int("elections.cores", 0, "of each node; zero: computing takes no time")
)

// spreadRanges gives each region some ranges as their home, and returns a key of each range.
func (c *cluster) spreadRanges() (keys []base.Key) {
	for region := range world.Region(world.Regions) {
		prefix := fmt.Sprint("m", int(region))
		c.pinSpan(base.Span{Start: base.Key(prefix), End: base.Key(prefix + "~")}, region)
		keys = append(keys, c.splitInto(prefix, *electionRanges)...)
	}
	return keys
}

// keepWriting writes to random ranges through random running nodes, until it is stopped.
func (c *cluster) keepWriting(keys []base.Key) (stop func()) {
	stopped := false
	var write func()
	write = func() {
		if !stopped {
			c.After(c.upTo(2*second/time.Duration(*electionRate)), write)
			key := oneOf(c.rand, keys...) + base.Key(fmt.Sprint("/", c.Now()))
			c.writeEach(oneOf(c.rand, c.running()...), []base.Key{key})
		}
	}
	write()
	return func() { stopped = true }
}

// delayRanges makes every message between replicas take longer, votes too, as on nodes whose queues are long.
func (c *cluster) delayRanges(delay time.Duration) (lift func()) {
	return c.decide(func(m world.Message) (world.Fate, bool) {
		return world.Fate{Delay: delay}, delay > 0 && replication(m) && m.From.Node != m.To
	})
}

// awaitElections returns how long it takes until the survivors lead as many ranges as there are.
func (c *cluster) awaitElections(survivors []*node) time.Duration {
	start := c.Now()
	var ranges int64
	for _, n := range survivors { // one that is behind may not have heard of every split
		ranges = max(ranges, n.Stats().Replicas)
	}
	for total(survivors, func(s core.Stats) int64 { return s.Leases }) < ranges {
		if c.Now()-start > 30*second {
			c.fail("some ranges have no leader\n%s", c.describe())
		}
		c.pass(10 * ms)
	}
	return c.Now() - start
}

func elections(s core.Stats) int64 { return s.Elections }

// Regions are lost in turn, and come back. One that came back used to leave old requests for votes behind, which
// split the next failover's votes. A cut also drops the last entries on their way to the first in line.
func TestEveryRangeHasALeaderSoonAfterALoss(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, func(p *plan) { manyRanges(p); p.cores = *electionCores }, func(c *cluster) {
		stop := c.keepWriting(c.spreadRanges())
		var times []time.Duration
		for _, lost := range c.nodes[:*electionLosses] {
			c.pass(3 * second)
			survivors := without(c.nodes, lost)
			if *electionKill {
				c.kill(lost)
			} else {
				c.Partition(ids([]*node{lost}), ids(survivors), world.Hold)
			}
			lift := c.delayRanges(*electionDelay)
			times = append(times, c.awaitElections(survivors))
			lift()
			c.pass(2 * second)
			c.Heal()
			c.start(lost)
			c.settle()
		}
		stop()
		t.Log(times)
		if slices.Max(times) > 3*second {
			c.fail("the elections took %v", times)
		}
	})
}

// us-east comes back behind, and may catch up only slowly. Then another region is lost, which has every lease.
func TestASecondRegionIsLostWhileTheFirstCatchesUp(t *testing.T) {
	slowtest.Skip(t)
	for _, region := range []world.Region{world.USCentral, world.USWest, world.EUWest, world.EUCentral} {
		for _, delay := range []time.Duration{250 * ms, 500 * ms} {
			t.Run(fmt.Sprint(region, ",", delay), func(t *testing.T) {
				runScenario(t, func(p *plan) { manyRanges(p); p.catchUpRate = 2 << 10 }, func(c *cluster) {
					lost := c.pin(region)
					c.leaveBehind(c.in(world.USEast)[0], lost)
					c.kill(lost)
					start := c.Now()
					lift := c.delayRanges(delay)
					elected := c.awaitElections(c.running())
					c.mustRecover(c.running())
					written := c.Now() - start
					t.Logf("every range had a leader after %v, and had taken a write after %v", elected, written)
					if written > recovery {
						c.fail("every range had taken a write only after %v", written)
					}
					lift()
					for _, n := range c.running() {
						n.Tune(core.Tuning{Retention: time.Hour, DeadAfter: time.Hour}) // which ends the cap
					}
				})
			})
		}
	}
}

// The same, where every region leads ranges, the clients go on, and catching up fills links that are twice as wide as
// the live traffic needs. The seed picks the second region.
func TestASecondRegionIsLostWhileCatchingUpFillsTheLinks(t *testing.T) {
	runScenario(t, withItsOwnRanges(manyRanges), func(c *cluster) {
		keys := c.spreadRanges()
		back := c.in(world.USEast)[0]
		c.kill(back)
		c.awaitElections(c.running())
		for range 3 {
			c.writeWideRows(c.running()[0], keys)
		}
		stop := c.keepWriting(keys)
		c.Links.BytesPerSecond = 2 * c.busiestLink(3*second)
		c.start(back)
		c.pass(5 * second)
		if behind := total(c.running(), replicasBehind); behind < int64(len(keys))/2 {
			c.fail("only %d of its %d replicas are still behind", behind, len(keys))
		}
		lost := oneOf(c.rand, without(c.nodes, back)...)
		c.kill(lost)
		start := c.Now()
		elected := c.awaitElections(c.running())
		c.mustRecover(c.running())
		written := c.Now() - start
		t.Logf("%v: every range had a leader after %v, and had taken a write after %v", lost.region, elected, written)
		if written > recovery {
			c.fail("every range had taken a write only after %v", written)
		}
		stop()
		c.Links.BytesPerSecond = 0
	})
}

// busiestLink lets time pass, and returns the most bytes a second that one node sent to another meanwhile.
func (c *cluster) busiestLink(window time.Duration) int64 {
	sent := map[[2]base.NodeID]int64{}
	lift := c.decide(func(m world.Message) (world.Fate, bool) {
		if m.From.Node != m.To {
			sent[[2]base.NodeID{m.From.Node, m.To}] += int64(len(m.Data))
		}
		return world.Fate{}, false
	})
	c.pass(window)
	lift()
	return slices.Max(slices.Collect(maps.Values(sent))) / int64(window/second)
}

// writeWideRows sends a write of 2 KB to each key's range, and lets a second pass.
func (c *cluster) writeWideRows(gateway *node, keys []base.Key) {
	for _, key := range keys {
		c.send(gateway, &order{whole: true, statements: []statement{func(s *session) error {
			s.put(key, row.Append(c.newRow(1), row.Field{Column: 99, Kind: row.Opaque, Bytes: make([]byte, 2000)}))
			return nil
		}}})
	}
	c.pass(second)
}

// leaveBehind has a node miss writes to many ranges, and returns when it has been back for a while.
func (c *cluster) leaveBehind(back, leader *node) {
	keys := c.splitInto("m", *electionRanges)
	c.kill(back)
	for range 3 {
		c.writeWideRows(leader, keys)
	}
	c.start(back)
	c.pass(5 * second)
	if behind := leader.Stats().CatchUpReplicas; behind < int64(len(keys))/2 {
		c.fail("only %d of its %d replicas are still behind", behind, len(keys))
	}
}

// The deaf node answers pings, and is first in line for a third of the ranges.
func TestACandidateThatCannotHearDoesNotBlockAnElection(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		lost, deaf := c.pin(world.USEast), c.in(world.EUWest)[0]
		c.splitInto("m", 12)
		c.kill(lost)
		c.sever(func(m world.Message) bool { return m.To == deaf.ID && rangesOnly(m) }, deaf)
		took := c.awaitElections(without(c.running(), deaf))
		t.Log(took)
		if took > 5*second {
			c.fail("the elections took %v", took)
		}
	})
}

func TestVotesDoNotWaitBehindLiveTraffic(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		lost := c.pin(world.USEast)
		c.splitInto("m", 12)
		c.kill(lost)
		lift := c.decide(func(m world.Message) (world.Fate, bool) {
			return world.Fate{Delay: second}, m.Class != host.Control && m.From.Node != m.To
		})
		if took := c.awaitElections(c.running()); took > 2*second {
			c.fail("the elections took %v", took)
		}
		lift()
	})
}

// The network here loses whole messages, which is harsher than TCP's losing packets.
func TestShortPausesAndLostPacketsMoveNoLease(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		stop := c.keepWriting(c.spreadRanges())
		before := total(c.nodes, elections)
		c.Conditions.Loss = 0.01
		for range *electionPauses {
			paused := oneOf(c.rand, c.nodes...)
			paused.process.Pause()
			c.pass(400 * ms)
			paused.process.Resume()
			c.pass(c.upTo(2 * second))
		}
		c.Conditions = calm
		stop()
		if moved := total(c.nodes, elections) - before; moved > 0 {
			c.fail("%d leases have moved", moved)
		}
	})
}

// As in a rolling upgrade to a version with a shorter period. checkLeases notices a promise that is not kept.
func TestARestartWaitsOutThePeriodThatItsLastRunPromised(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		leader, follower := c.pin(world.USEast), c.in(world.USWest)[0]
		c.kill(follower)
		follower.supportPeriod = 6 * second
		c.start(follower)
		c.pass(10 * second)
		c.kill(follower)
		c.Partition(ids([]*node{leader}), ids([]*node{follower}), world.Drop)
		follower.supportPeriod = 0
		c.start(follower)
		c.pass(8 * second)
	})
}
