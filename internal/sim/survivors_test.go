package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// The restarted node has never heard from the lost region, and so cannot know who is nearest to it.
func TestALeaseRestsThoughASurvivorHasForgottenItsLostHome(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.splits = 6 }, func(c *cluster) {
		c.kill(c.pin(world.EUWest))
		c.pass(5 * second)
		c.killAndStart(c.in(world.USEast)[0])
		c.mustRecover(c.running())
		c.kill(c.in(world.USCentral)[0])
		c.pass(recovery)
		elections := func() (sum int64) {
			for _, n := range c.running() {
				sum += n.Stats().Elections
			}
			return sum
		}
		before := elections()
		c.pass(recovery)
		if more := elections() - before; more > 0 {
			c.fail("there were %d more elections", more)
		}
	})
}

// In this seed two of three survivors each take themselves for the nearest to a range's lost home. A change to the
// protocol makes it another run, so TestALeaseThatComesBackFromItsReliefRests guards the rule itself.
func TestALeaseRestsBetweenTwoThatThinkThemselvesNearest(t *testing.T) {
	const seed = 270039583
	if result := run(seed, randomPlan(seed)); result.Err != nil {
		t.Fatal(result.Err)
	}
}

// One survivor missed the range's move off two others, who have dropped their replicas. By its own list, it has a majority.
func TestAnOverrideDoesNotCountOnSurvivorsThatHaveLeftTheRange(t *testing.T) {
	runScenario(t, func(p *plan) { idle(p); p.lossy, p.deadAfter = true, 2*second }, func(c *cluster) {
		c.pin(world.USEast)
		stale, leavers := c.nodes[2], slices.Clone(c.nodes[3:])
		c.sever(replication, stale)
		c.grow(leavers[0].region, leavers[1].region)
		for _, n := range leavers {
			c.kill(n)
			c.pass(15 * second)
		}
		c.sever(replication, leavers...) // so that they are not given the range again
		c.startAll()
		c.pass(8 * second)
		survivors := append(leavers, stale)
		lost := without(c.nodes, survivors...)
		for _, n := range lost {
			c.remove(n)
		}
		c.filters = nil
		c.pass(5 * second)
		c.force(stale)
		c.mustServeAfterOverride(survivors)
		c.removeForGood(lost)
	})
}

// The two that have left lose power before their tombstones are synced. So they have the range's log and no replica, and
// that log begins beyond the end of the stale survivor's.
func TestAnOverrideDoesNotCountOnSurvivorsThatHaveOnlyALog(t *testing.T) {
	shortLog := func(p *plan) { idle(p); p.lossy, p.deadAfter, p.limits.LogBytes = true, 2*second, 32<<10 }
	runScenario(t, shortLog, func(c *cluster) {
		id := rangesOfRows(c.pin(world.USEast))[0].ID
		stale, leavers := c.nodes[2], slices.Clone(c.nodes[3:])
		c.sever(func(m world.Message) bool { return replication(m) || bulk(m) }, stale)
		for _, key := range numbered("b", 20) {
			c.mustAllCommit(c.nodes[:1], noise(5000, key))
		}
		c.pass(10 * second)
		c.grow(leavers[0].region, leavers[1].region)
		for _, n := range leavers {
			c.kill(n)
			c.pass(15 * second)
		}
		c.sever(replication, leavers...) // so that they are not given the range again
		for _, n := range leavers {
			c.start(n)
			for !n.log.Group(id).State().Destroyed && c.Now() < 2*time.Minute {
				c.pass(ms / 10)
			}
			c.cutPower(n)
		}
		survivors := append(leavers, stale)
		lost := without(c.nodes, survivors...)
		for _, n := range lost {
			c.remove(n)
		}
		c.filters = nil
		c.startAll()
		c.pass(5 * second)
		for _, n := range leavers {
			first, last := n.log.Group(id).FirstIndex(), stale.log.Group(id).LastIndex()
			if first <= last+1 {
				c.fail("the log of %v begins at %d, and the stale one ends at %d", n, first, last)
			}
		}
		c.force(stale)
		c.mustServeAfterOverride(survivors)
		c.removeForGood(lost)
	})
}

// The two have no replica of the right half, so no leader can clear one. Those that they are then sent start in doubt.
func TestFullNodesThatRebootedLongAgoCountForARangeThatTheyMissed(t *testing.T) {
	shortLog := func(p *plan) { idle(p); p.limits.LogBytes = 32 << 10 }
	runScenario(t, shortLog, func(c *cluster) {
		leader := c.pin(world.USEast)
		others := without(c.nodes, leader)
		makeRoom := c.fillDisks(others[:2])
		c.mustCommit(noise(5000, "z"))
		c.must(leader.Cluster().Split, "y")
		for _, key := range numbered("b", 20) {
			c.mustCommit(noise(5000, key))
		}
		c.pass(5 * second)
		makeRoom()
		for _, n := range others[:2] {
			c.cutPower(n)
			c.start(n)
			n.SetDiskFull(true)
			defer n.SetDiskFull(false)
		}
		c.pass(40 * second)
		c.kill(others[2])
		c.pass(recovery)
		if err := c.outcome(leader, &order{whole: true, statements: []statement{erasing("z")}}); err != nil {
			c.fail("the range has stopped: %v", err)
		}
	})
}
