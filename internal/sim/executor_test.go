package sim

// All gateways ship to one executor, whatever their own links do.

import (
	"flag"
	"slices"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// payFrom has each of some gateways pay the hot row five times a second, for a while.
func (c *cluster) payFrom(gateways []*node, length time.Duration) {
	for end := c.Now() + length; c.Now() < end; c.pass(200 * ms) {
		for _, n := range gateways {
			c.send(n, c.payingHotRow())
		}
	}
}

// mustRunGroupsOnlyAt fails unless groups commit on one node, and on no other, during a part of a story.
func (c *cluster) mustRunGroupsOnlyAt(executor *node, during func()) {
	var before []int64
	for _, n := range c.nodes {
		before = append(before, n.Stats().Groups)
	}
	during()
	for i, n := range c.nodes {
		if groups := n.Stats().Groups - before[i]; groups > 0 != (n == executor) {
			c.fail("%d groups have committed on %v, and the executor should be %v", groups, n, executor)
		}
	}
}

// flap cuts a node off for 1.6 s of every 2.2 s, while the others pay.
func (c *cluster) flap(n *node, times int) {
	others := without(c.nodes, n)
	for range times {
		c.Partition(ids([]*node{n}), ids(others), world.Hold)
		c.payFrom(others, 1600*ms)
		c.Heal()
		c.payFrom(others, 600*ms)
	}
}

func TestOneBrokenLinkLeavesOneExecutor(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		executor := c.in(world.USEast)[0]
		c.pin(world.USCentral)
		far := c.in(oneOf(c.rand, world.USWest, world.EUWest, world.EUCentral))
		c.mustRunGroupsOnlyAt(executor, func() {
			c.payFrom(c.nodes, second)
			c.Partition(ids([]*node{executor}), ids(far), world.Drop)
			c.payFrom(c.nodes, 4*second)
		})
		c.mustEnd(2*second, "a payment from beyond the cut", far[0], c.payingHotRow())
	})
}

func TestAFlappingNodeDoesNotBecomeTheExecutor(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USCentral)
		c.mustRunGroupsOnlyAt(c.in(world.USEast)[0], func() { c.flap(c.in(world.EUWest)[0], 5) })
	})
}

func TestAFlappingExecutorIsPassedOverUntilItIsSteady(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USCentral)
		first := c.in(world.USEast)[0]
		c.flap(first, 3)
		before := len(c.shipments)
		c.flap(first, 3)
		c.pass(2 * second)
		strayed := func(s *shipment) bool { return !s.started || s.executor == first }
		if slices.ContainsFunc(c.shipments[before:], strayed) {
			c.fail("a payment was shipped to the node that flaps")
		}
		c.pass(12 * second)
		c.mustRunGroupsOnlyAt(first, func() { c.payFrom(c.nodes, 2*second) })
	})
}

// The former executor comes back with replicas that are out of date, and the two would take the row from each other.
func TestASuccessorKeepsTheJobWhileItHasHotRows(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USWest)
		first := c.in(world.USEast)[0]
		others := without(c.nodes, first)
		c.pass(6 * second)
		c.payFrom(others, second)
		payments := c.startShoppers(others, 40, 24*second, c.payingHotRow)
		c.kill(first)
		c.pass(8 * second)
		successor := c.shipments[len(c.shipments)-20].executor
		c.mustRunGroupsOnlyAt(successor, func() {
			payments.longest = 0
			c.start(first)
			c.pass(17 * second)
		})
		if wait := payments.longestWait(c.Now()); wait > second {
			c.fail("after the return, a payment has waited for %v", wait)
		}
		c.pass(6 * second)
		c.mustRunGroupsOnlyAt(first, func() { c.payFrom(c.nodes, 2*second) })
	})
}

// The breaks are too short to end its support, and too far apart to make it sick.
func TestAnExecutorWhoseLinksKeepBreakingIsPassedOver(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USWest)
		first := c.in(world.USEast)[0]
		others := without(c.nodes, first)
		payments := c.startShoppers(others, 20, 20*second, c.payingHotRow)
		breakLinks := func(times int) {
			for range times {
				c.pass(1700 * ms)
				c.Partition(ids([]*node{first}), ids(others), world.Drop)
				c.pass(300 * ms)
				c.Heal()
			}
		}
		breakLinks(6)
		before := len(c.shipments)
		breakLinks(4)
		if slices.ContainsFunc(c.shipments[before:], func(s *shipment) bool { return s.executor == first }) {
			c.fail("a payment was shipped to the node whose links break")
		}
		if wait := payments.longestWait(c.Now()); wait > 10*second {
			c.fail("a payment has waited for %v", wait)
		}
	})
}

// flapLinks breaks one link of a node, or all of them, again and again. The node is often the executor of hot rows.
func flapLinks(c *cluster) {
	n := c.victim()
	if count := len(c.shipments); count > 0 && slices.Contains(c.nodes, c.shipments[count-1].executor) && !c.oneIn(3) {
		n = c.shipments[count-1].executor
	}
	others := without(c.nodes, n)
	if c.oneIn(2) && len(others) > 0 {
		others = []*node{oneOf(c.rand, others...)}
	}
	dead, alive, how := c.upTo(oneOf(c.rand, 300*ms, 2*second)), c.upTo(second), oneOf(c.rand, world.Drop, world.Hold)
	c.logEvent("the links of %v to %v are dead for %v of every %v (held: %t)", n, others, dead, dead+alive, how == world.Hold)
	over := false
	var set func(cut bool)
	set = func(cut bool) {
		if over {
			return
		}
		state, lasts := world.Open, alive
		if cut {
			state, lasts = how, dead
		}
		c.Partition(ids([]*node{n}), ids(others), state)
		c.After(lasts+10*ms, func() { set(!cut) })
	}
	set(true)
	c.later(func() {
		c.logEvent("the links of %v are steady again", n)
		set(false)
		over = true
	})
}

var badLinkSeeds = flag.Uint64("bad-link-seeds", 12, "how many seeds TestSeedsOfHotRowsOnBadLinks runs")

// These are random runs with hot rows, in which half of the faults could make gateways disagree about the executor.
func TestSeedsOfHotRowsOnBadLinks(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(*first, *badLinkSeeds, func(seed uint64) Result {
		p := randomPlan(seed)
		p.ships = true
		for _, each := range slices.Clone(p.programs) {
			p.programs = append(p.programs, shipping(each), shipping(each))
		}
		for range len(p.faults)/4 + 1 {
			p.faults = append(p.faults, flapLinks, flapLinks, cutLinks, bridge)
		}
		p.episodes[0] = storm
		return run(seed, p)
	}, func(seed uint64, r Result) bool {
		if r.Err != nil {
			t.Errorf("seed %d: %v\n%s", seed, r.Err, r.Events)
		}
		return r.Err == nil
	})
}

// Each seed has another fault of the executor's links, which lasts for all of the payments.
func TestNoPaymentWaitsLongUnderAnyOneBadLink(t *testing.T) {
	slowtest.Skip(t)
	runScenario(t, idle, func(c *cluster) {
		c.pin(world.USCentral)
		executor := c.in(world.USEast)
		far := []*node{oneOf(c.rand, without(c.nodes, executor...)...)}
		dead, alive, how := c.upTo(2*second), 200*ms+c.upTo(second), oneOf(c.rand, world.Drop, world.Hold)
		payments := c.startShoppers(c.nodes, 20, 15*second, c.payingHotRow)
		for end := c.Now() + 18*second; c.Now() < end; c.pass(dead) {
			c.Heal()
			c.pass(alive)
			c.Partition(ids(executor), ids(far), how)
		}
		if wait := payments.longestWait(c.Now()); wait > 10*second {
			c.fail("with a link to %v that is dead for %v of every %v, a payment has waited for %v", far, dead, dead+alive, wait)
		}
	})
}
