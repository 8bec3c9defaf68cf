package sim

// Scenarios for a region that returns. journal/catching-up.md and journal/second-loss.md have their figures.

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/kv"
	"regionfast/internal/server/core"
	"regionfast/internal/sim/world"
)

var returnShare = flag.Float64("return-share", 0.6, "the share of the peak that is offered while a region returns")

func (c *cluster) everyRangeIsHealthy() bool {
	unhealthy := func(r kv.RangeStatus) bool { return !r.Healthy }
	return !slices.ContainsFunc(c.in(world.USCentral)[0].Cluster().Ranges(), unhealthy)
}

// The links are wide, so catching up is limited by the returning node's CPU, which its clients and leases need too.
// Odd seeds kill us-east, and even ones cut it off.
func TestOverloadReturn(t *testing.T) {
	overloadScenario(t, func(l *loadTest, seed uint64) {
		l.warmUp(*returnShare * *peak)
		east := l.in(world.USEast)
		if seed%2 == 1 {
			l.kill(east[0])
		} else {
			l.Partition(ids(east), ids(without(l.nodes, east...)), world.Hold)
		}
		l.pass(27 * second)
		back := l.Now()
		l.Heal()
		l.startAll()
		l.pass(2 * second)
		for l.Now() < back+time.Minute && !l.everyRangeIsHealthy() {
			l.pass(second)
		}
		healthy := l.Now()
		l.pass(2 * second)
		before := l.period(back-10*second, back).percentile(99)
		during := l.period(back, healthy).percentile(99)
		l.require(healthy-back <= 30*second, "every range was healthy after %v", healthy-back)
		l.require(during <= before*6/5, "p99 was %v meanwhile, and %v before", during.Round(ms), before.Round(ms))
	})
}

// The survivors' links then carry the elections and the backlog of transactions, which clients are waiting for.
func TestCatchingUpMakesWayForAFailover(t *testing.T) {
	runScenario(t, func(p *plan) { manyRanges(p); p.catchUpRate = 64 << 10 }, func(c *cluster) {
		leader := c.pin(world.USCentral)
		keys := c.splitInto("m", 8)
		back := c.in(world.USEast)[0]
		c.kill(back)
		for range 12 {
			c.writeWideRows(leader, slices.Repeat(keys, 6))
		}
		c.start(back)
		c.pass(3 * second)
		sentIn := func(window time.Duration) int64 {
			before := bytesLeft(leader.Stats())
			c.pass(window)
			return before - bytesLeft(leader.Stats())
		}
		usual := sentIn(2 * second)
		c.kill(c.in(world.EUWest)[0])
		c.pass(second)
		if sent := sentIn(2 * second); sent > usual*2/3 {
			c.fail("%d bytes were sent in 2 s of the failover, and %d in 2 s before it", sent, usual)
		}
		c.pass(6 * second)
		if sent := sentIn(2 * second); sent < usual*2/3 {
			c.fail("%d bytes were sent in 2 s after the failover, and %d in 2 s before it", sent, usual)
		}
	})
}

// Leases move at a limited pace, so theirs must not be the ranges that catch up last.
func TestRangesWhoseLeaseIsToGoHomeCatchUpFirst(t *testing.T) {
	runScenario(t, func(p *plan) { manyRanges(p); p.catchUpRate = 64 << 10 }, func(c *cluster) {
		keys := c.spreadRanges()
		back := c.in(world.USEast)[0]
		c.kill(back)
		c.awaitElections(c.running())
		for range 3 {
			c.writeWideRows(c.running()[0], keys)
		}
		c.start(back)
		c.within(patience, "half of its replicas have caught up", func() bool {
			return total(c.nodes, replicasBehind) < int64(len(keys))/2
		})
		if leases := int(back.Stats().Leases); leases < *electionRanges {
			c.fail("only %d of its %d leases are home", leases, *electionRanges)
		}
	})
}

// On 25 machines a sick node gave all its leases to its nearest peer. That peer then got the clients of the sick node's
// whole region too, and had twice the work of any other node.
func TestTheRegionThatGetsTheClientsIsSparedTheLeases(t *testing.T) {
	t.Run("of a sick node", func(t *testing.T) {
		runScenario(t, manyRanges, func(c *cluster) {
			sick := c.pin(world.USEast)
			keys := c.splitInto("m", 30)
			sick.SetDiskFull(true)
			c.within(recovery, "the others have its leases", func() bool { return c.othersHaveAllLeases(sick) })
			for _, n := range c.nodes {
				if leases := int(n.Stats().Leases); leases > len(keys)/2 {
					c.fail("%v has %d of the %d leases", n.region, leases, len(keys)+1)
				}
			}
			sick.SetDiskFull(false)
		})
	})
	t.Run("that it had before the loss", func(t *testing.T) {
		runScenario(t, manyRanges, func(c *cluster) {
			nearest := c.pin(world.USCentral)
			c.splitInto("m", 30)
			c.kill(c.in(world.USEast)[0])
			c.mustRun(func(ctx context.Context, n *node) error {
				return n.Cluster().SetHome(ctx, base.Everything, world.USEast.String())
			})
			c.within(20*second, "it has handed them on", func() bool { return nearest.Stats().Leases == 0 })
		})
	})
}

// Here a change of home brings the lease back, as a second node would that took itself for the nearest.
func TestALeaseThatComesBackFromItsReliefRests(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		nearest := c.pin(world.USCentral)
		c.kill(c.in(world.USEast)[0])
		c.pass(5 * second) // until all know that it is down
		setHome := func(home world.Region) {
			c.mustRun(func(ctx context.Context, n *node) error {
				return n.Cluster().SetHome(ctx, base.Everything, home.String())
			})
		}
		relieved := func() bool { return nearest.Stats().Leases == 0 }
		setHome(world.USEast)
		c.within(20*second, "it has handed the lease on", relieved)
		setHome(world.USCentral)
		c.within(20*second, "the lease is back", func() bool { return !relieved() })
		setHome(world.USEast)
		if c.pass(20 * second); relieved() {
			c.fail("the lease has had no rest")
		}
		c.within(time.Minute, "it has handed the lease on again", relieved)
	})
}

// A follower that is behind gets no live appends, so commits take the longer trip to the next region. That is no queue,
// and must not make the leaseholder hold transactions back.
func TestAFollowerThatIsBehindIsNotTakenForAQueue(t *testing.T) {
	underLoadOn(t, 1, 1, ledgerLayout{rangesPerRegion: 4, together: true}, func(l *loadTest, _ uint64) {
		back := l.in(world.USEast)[0]
		l.kill(back)
		l.pass(3 * second)
		l.warmUp(*peak / 4)
		l.catchUpRate = 2 << 10
		l.start(back)
		l.pass(2 * second)
		var longest time.Duration
		for range 20 {
			l.pass(100 * ms)
			longest = max(longest, l.in(world.USWest)[0].Stats().QueueDelay)
		}
		l.require(longest < 5*ms, "us-west measured queues of %v", longest)
		back.Tune(core.Tuning{Retention: time.Hour, DeadAfter: time.Hour}) // which ends the cap
	})
}

// Each replica of a rebooted node costs its range an entry and several messages, and none can count for a quorum
// before it has its log.
func TestRecoveryAfterARebootMakesWayForAFailover(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, manyRanges, func(c *cluster) {
		lost := c.pin(world.EUWest)
		keys := c.splitInto("m", 400) // far more than the trickle of a failover clears
		back := c.in(world.USEast)[0]
		c.pass(12 * second) // until it has stored the splits
		c.cutPower(back)
		c.pass(10 * second)
		c.writeWideRows(lost, keys)
		c.sever(func(m world.Message) bool { return m.To == back.ID && m.From.Node == lost.ID && rangesOnly(m) }, back)
		c.start(back)
		c.pass(second)
		c.kill(lost)
		c.awaitElections(c.running())
		c.pass(700 * ms)
		if left := back.Stats().ReplicasInDoubt; left < int64(len(keys))/4 {
			c.fail("only %d of its %d replicas are still in recovery", left, len(keys))
		}
		c.mustRecover(c.running())
		c.within(15*second, "all have been cleared", func() bool { return back.Stats().ReplicasInDoubt == 0 })
	})
}
