package sim

// These lose a region at awkward moments, and demand promise 3 all the same.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/sim/world"
)

// loseRegion kills a region's nodes or cuts them off, and returns the others.
func (c *cluster) loseRegion(region world.Region) (survivors []*node) {
	lost := c.in(region)
	survivors = without(c.nodes, lost...)
	if c.oneIn(2) {
		c.Partition(ids(lost), ids(survivors), oneOf(c.rand, world.Drop, world.Hold))
		return survivors
	}
	for _, n := range lost {
		c.kill(n)
	}
	return survivors
}

// The region is the row's home, and its own clients take the lock too, each time that it is back. The promise is that the
// row takes writes from elsewhere. One client's wait is that for each of those ahead of it in the queue.
func TestAFlappingRegionStopsNoRowFor10s(t *testing.T) {
	flaps := []struct{ away, back time.Duration }{
		{2 * second, second}, {900 * ms, 400 * ms}, {1500 * ms, 200 * ms}, {3 * second, 3 * second},
	}
	runScenario(t, idle, func(c *cluster) {
		flap := oneOf(c.rand, flaps...)
		c.logEvent("us-east is away for %v, and back for %v", flap.away, flap.back)
		flapping := c.pin(world.USEast)
		others := without(c.nodes, flapping)
		end := c.Now() + 24*second
		locking := &order{prompt: true, statements: []statement{rewriting("a0")}}
		c.keepSending(flapping, 2, end, locking)
		var clients []*[]time.Duration
		for _, n := range others {
			clients = append(clients, c.keepSending(n, 1, end, locking))
		}
		commits, committedAt := 0, c.Now()
		c.Every(100*ms, func() {
			sum := 0
			for _, waits := range clients {
				sum += len(*waits)
			}
			if sum > commits {
				commits, committedAt = sum, c.Now()
			} else if c.Now() < end && c.Now()-committedAt > recovery {
				c.fail("the row has taken no write from another region since %v\n%s", committedAt, c.describe())
			}
		})
		for how := oneOf(c.rand, world.Drop, world.Hold); c.Now() < end; {
			c.Partition(ids([]*node{flapping}), ids(others), how)
			c.pass(flap.away)
			c.Heal()
			c.pass(flap.back)
		}
	})
}

func TestARegionIsLostWhileNodesJoin(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.splitInto("m", 40)
		c.grow(everyRegion...)
		c.pass(c.upTo(3 * second))
		c.mustRecover(c.loseRegion(oneOf(c.rand, everyRegion...)))
	})
}

func TestARegionIsLostWhileANodeLeaves(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.splitInto("m", 40)
		c.grow(everyRegion...)
		c.settle()
		leaving := oneOf(c.rand, c.nodes...)
		c.decommission(leaving)
		c.pass(c.upTo(second))
		c.mustRecover(without(c.loseRegion(oneOf(c.rand, everyRegion...)), leaving))
	})
}

func TestARegionIsLostWhileMessagesAreLostToo(t *testing.T) {
	runScenario(t, manyRanges, func(c *cluster) {
		c.splitInto("m", 40)
		c.settle()
		c.drop(func(m world.Message) bool { return m.From.Node != m.To && c.oneIn(50) })
		c.pass(c.upTo(second))
		c.mustRecover(c.loseRegion(oneOf(c.rand, everyRegion...)))
	})
}

// Each break is too short for a lease to lapse. A single one moves nothing.
func TestANodeWhoseLinksKeepBreakingGivesUpItsLeases(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		flapping := c.pin(world.USEast)
		flap := func() {
			c.Partition(ids([]*node{flapping}), ids(without(c.nodes, flapping)), world.Drop)
			c.pass(850 * ms)
			c.Heal()
			c.pass(350 * ms)
		}
		flap()
		for end := c.Now() + 6*second; c.Now() < end; c.pass(100 * ms) {
			if flapping.sick() {
				c.fail("one break has made it sick")
			}
		}
		for end := c.Now() + 7*second; c.Now() < end; {
			flap()
		}
		if !c.othersHaveAllLeases(flapping) {
			c.fail("it has kept its leases\n%s", c.describe())
		}
	})
}

// flapLinks loses what one node sends to some others, for a part of every period.
func (c *cluster) flapLinks(from *node, to []*node, down, period time.Duration) {
	c.drop(func(m world.Message) bool {
		return m.From.Node == from.ID && slices.Contains(ids(to), m.To) && c.Now()%period < down
	})
}

// The node keeps its majority, and so its leases. Each break is too short to end its liveness.
func TestGatewaysGoRoundALinkThatKeepsBreaking(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		holder, gateway := c.pin(world.USEast), c.in(world.EUWest)[0]
		c.flapLinks(holder, []*node{gateway}, 800*ms, 1200*ms)
		c.pass(7 * second)
		waits := c.keepSending(gateway, 1, c.Now()+10*second, &order{prompt: true, statements: []statement{rewriting("a0")}})
		c.pass(10 * second)
		if len(*waits) < 15 {
			c.fail("the gateway's client has waited %v", *waits)
		}
		c.Intercept = c.intercept
	})
}

// changeSchemaBesideFlaps has all links from the catalog's leaseholder flap, and reports if a schema change is late.
func (c *cluster) changeSchemaBesideFlaps(down, period time.Duration) error {
	east, west, _ := c.leaseEverywhere()
	c.flapLinks(east, without(c.nodes, east), down, period)
	end := c.Now() + 25*second
	for _, n := range c.nodes {
		c.keepSending(n, 1, end, using("v0", adding("b0")))
	}
	waits := c.keepSending(west, 1, end, replacing("v0"))
	c.pass(end - c.Now())
	c.Intercept = c.intercept
	c.pass(recovery)
	c.mustEndWith(c.send(west, replacing("v0")), nil) // a stall that outlasts the breaks is a worse bug
	if len(*waits) == 0 || slices.Max(*waits) > recovery {
		return fmt.Errorf("the changes took %v", *waits)
	}
	return nil
}

// Each break costs one probe at most.
func TestASchemaChangesWithin10sBesideANodeThatLosesAThirdOfItsMessages(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		if err := c.changeSchemaBesideFlaps(280*ms, 780*ms); err != nil {
			c.fail("%v", err)
		}
	})
}

// The pings pass here, so only the lost probes tell.
func TestANodeWhoseLinksKeepBreakingForAllButPingsGivesUpItsLeases(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		flapping, began := c.pin(world.USEast), c.Now()
		defer c.drop(func(m world.Message) bool {
			itsLink := (m.From.Node == flapping.ID) != (m.To == flapping.ID)
			return itsLink && m.Class != host.Control && (c.Now()-began)%(1200*ms) < 850*ms
		})()
		c.pass(7200 * ms)
		if !c.othersHaveAllLeases(flapping) {
			c.fail("it has kept its leases\n%s", c.describe())
		}
	})
}

// Under TCP a break loses no probe, and only holds it back.
func TestANodeWhoseLinksStopForPartOfEachSecondGivesUpItsLeases(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		east, west, _ := c.leaseEverywhere()
		one, others := []base.NodeID{east.ID}, ids(without(c.nodes, east))
		stutter := func(seconds int) {
			for range seconds {
				c.Partition(one, others, world.Hold)
				c.pass(600 * ms)
				c.Heal()
				c.pass(400 * ms)
			}
		}
		stutter(10)
		waits := c.keepSending(west, 1, c.Now()+10*second, using("v0", adding("b0")))
		stutter(10)
		if !east.Health().Report().Sick {
			c.fail("the node does not count as sick")
		}
		if len(*waits) < 30 {
			c.fail("another node's client has waited %v", *waits)
		}
	})
}

// The probes, two a second, can miss these breaks for a long time.
func TestASchemaChangesWithin10sBesideLinksThatBreakInStepWithTheProbes(t *testing.T) {
	knownbug.Expect(t, "lossy-links", searchFor(t, 400, idle, func(c *cluster) error {
		return c.changeSchemaBesideFlaps(250*ms, 500*ms)
	}))
}
