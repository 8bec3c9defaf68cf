package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base/host"
	"regionfast/internal/sim/world"
)

// These scenarios are for cluster/clock/sharing.go. The gateway has the lease, so a read waits only for its witnesses.

// readsFor reads at a node, one read after another, and returns how long they took in all and how many there were.
func (c *cluster) readsFor(d, longest time.Duration, gateway *node) (waited time.Duration, reads int) {
	for end := c.Now() + d; c.Now() < end; reads++ {
		began := c.Now()
		c.mustEnd(longest, "a local read ends", gateway, readingKey("a0"))
		waited += c.Now() - began
		c.pass(2 * ms)
	}
	return waited, reads
}

// countRounds counts the clock's messages from a node to its neighbours, by class.
func (c *cluster) countRounds(from *node) *[host.Classes]int {
	var sent [host.Classes]int
	c.tap = func(m world.Message) {
		if m.Port == host.ClockPort && m.From.Node == from.ID && c.node(m.To).region == from.region {
			sent[m.Class]++
		}
	}
	return &sent
}

func (c *cluster) mustShareRounds(gateway *node) {
	sent := c.countRounds(gateway)
	_, reads := c.readsFor(2*second, 8*ms, gateway)
	if sent[host.Live] < reads || sent[host.Control] > reads/10 {
		c.fail("%d reads sent %d messages on Live, and %d on Control", reads, sent[host.Live], sent[host.Control])
	}
}

func TestWitnessesAvoidLiveConnectionsOnlyWhileThoseAreFullOrBroken(t *testing.T) {
	for name, fate := range map[string]world.Fate{
		"broken": {Drop: true}, "full": {Delay: 500 * ms}, "slow": {Delay: 15 * ms},
	} {
		for _, way := range []string{"questions", "answers"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				runScenario(t, nearWitnesses(threeInTheEast), func(c *cluster) {
					c.pin(world.USEast)
					c.pass(4 * second)
					gateway := c.leaseholder("a0")
					c.readsFor(second, 100*ms, gateway)
					c.mustShareRounds(gateway)

					// Other Live messages pass, or health would take the lease away.
					lift := c.decide(func(m world.Message) (world.Fate, bool) {
						asks := m.From.Node == gateway.ID
						return fate, m.Port == host.ClockPort && m.Class == host.Live && asks == (way == "questions")
					})
					c.readsFor(200*ms, 70*ms, gateway)
					if waited, reads := c.readsFor(3*second, 12*ms, gateway); waited > time.Duration(reads)*2*ms {
						c.fail("%d reads took %v", reads, waited)
					}
					lift()
					c.readsFor(second, 15*ms, gateway)
					c.mustShareRounds(gateway)
				})
			})
		}
	}
}

// everyRegionOf is idle, with so many nodes in each region.
func everyRegionOf(nodes int) func(*plan) {
	return func(p *plan) {
		idle(p)
		p.nodes = slices.Repeat(p.nodes, nodes)
	}
}

const questionTag = 1

func isQuestion(m world.Message) bool { return m.Port == host.ClockPort && m.Data[0] == questionTag }

// A search finds the time servers first, as it does after any late round. They are then left alone.
func TestANodeWithAFarWitnessAsksOnlyItsOwnBucketAbroad(t *testing.T) {
	runScenario(t, withItsOwnRanges(stoppable(everyRegionOf(3))), func(c *cluster) {
		c.pin(world.USEast)
		c.pass(4 * second)
		gateway := oneOf(c.rand, c.in(world.USEast)...)
		var calls []*call
		readOften := func(d time.Duration) {
			for end := c.Now() + d; c.Now() < end; c.pass(5 * ms) {
				calls = append(calls, c.send(gateway, readingKey("a0")))
			}
		}
		lift := c.drop(func(m world.Message) bool { return isQuestion(m) && m.From.Node == gateway.ID })
		c.After(200*ms, lift)
		readOften(2500 * ms)
		var asked [host.Classes]int
		c.tap = func(m world.Message) {
			if !isQuestion(m) || m.From.Node != gateway.ID {
				return
			}
			asked[m.Class]++
			if to := c.node(m.To); to.region != gateway.region && to.Bucket != gateway.Bucket {
				c.fail("it asks %v, which has other ranges", to)
			}
		}
		calls = nil
		readOften(2 * second)
		c.within(second, "the reads end", allCommitted(calls...))
		if asked[host.Live] > 3*len(calls) || asked[host.Control] > len(calls)/10 {
			c.fail("%d reads asked %d questions on Live, and %d on Control", len(calls), asked[host.Live], asked[host.Control])
		}
		c.tap = nil
	})
}

func TestASearchThatTheNearestRegionMissesLeavesNoRoundToAFartherOne(t *testing.T) {
	runScenario(t, withItsOwnRanges(stoppable(everyRegionOf(2))), func(c *cluster) {
		c.pin(world.EUCentral)
		c.pass(4 * second)
		gateway := c.leaseholder("a0")
		c.readsFor(second, 100*ms, gateway)
		c.pass(second) // the next round is a search
		lift := c.drop(func(m world.Message) bool { return isQuestion(m) && c.node(m.To).region == world.EUWest })
		c.mustEnd(150*ms, "another region answers", gateway, readingKey("a0"))
		lift()
		c.readsFor(second, 45*ms, gateway)
	})
}

func TestAPairIsAskedOnControlWhileLiveIsBroken(t *testing.T) {
	runScenario(t, withItsOwnRanges(stoppable(threeInTheEast)), func(c *cluster) {
		c.pin(world.USEast)
		c.pass(4 * second)
		gateway := c.leaseholder("a0")
		c.readsFor(second, 100*ms, gateway)
		lift := c.drop(func(m world.Message) bool { return m.Port == host.ClockPort && m.Class == host.Live })
		c.readsFor(300*ms, 150*ms, gateway)
		if waited, reads := c.readsFor(3*second, 50*ms, gateway); waited > time.Duration(reads)*36*ms {
			c.fail("%d reads took %v", reads, waited)
		}
		lift()
	})
}

func TestFarWitnessesAreNotAskedOnLiveConnections(t *testing.T) {
	runScenario(t, stoppable(idle), func(c *cluster) {
		gateway := c.pin(world.USEast)
		c.tap = func(m world.Message) {
			if m.Port == host.ClockPort && m.Class != host.Control {
				c.fail("n%d's message to n%d would wait for the beat", m.From.Node, m.To)
			}
		}
		c.readsFor(2*second, 200*ms, gateway)
	})
}

func TestANodeOfALargeRegionAsksTimeServersOnlyWhenItsWitnessesFail(t *testing.T) {
	change := func(p *plan) {
		idle(p)
		p.nodes = append(p.nodes, slices.Repeat([]world.Region{world.USEast}, 5)...)
	}
	runScenario(t, nearWitnesses(change), func(c *cluster) {
		c.pin(world.USEast)
		c.pass(4 * second)
		gateway := c.leaseholder("a0")
		c.readsFor(second, 100*ms, gateway)
		c.tap = func(m world.Message) {
			const questionTag = 1
			if m.Port == host.ClockPort && m.Data[0] == questionTag && m.From.Node == gateway.ID &&
				c.node(m.To).region != gateway.region {
				c.fail("it asks n%d, in another region", m.To)
			}
		}
		c.readsFor(3*second, 8*ms, gateway)
		c.tap = nil
		for _, n := range without(c.in(world.USEast), gateway) {
			c.kill(n)
		}
		c.mustEnd(150*ms, "it finds witnesses in other regions", gateway, readingKey("a0"))
	})
}
