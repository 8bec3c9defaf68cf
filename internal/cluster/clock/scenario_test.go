package clock

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

var scenarioSeeds = flag.Int("story-seeds", 5, "how many seeds each scripted story runs under")

var (
	five    = []int{1, 1, 1, 1, 1}
	fifteen = []int{3, 3, 3, 3, 3}
)

func TestOneNodeHasExactTimeAtOnce(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) (took time.Duration) {
		c := newCluster(t, seed)
		c.within(3*ms, "time", c.allHaveTime)
		for _, doubt := range []bool{false, true} {
			c.mustRun = c.nodes
			c.Run(time.Minute + 123*ms)
			if now, _ := c.nodes[0].Now(); now.Latest != now.Earliest {
				c.fail("the width is %v", now.Latest.Sub(now.Earliest))
			}
			c.mustRun = nil
			c.restart(doubt, c.nodes...)
			took = c.within(3*second, "time after a restart", c.allHaveTime)
		}
		return took
	})
}

func TestSlotsSpreadWithoutLosingTime(t *testing.T) {
	for _, shape := range [][]int{fifteen, five, {1, 1}, {1, 1, 1}, {3, 3}, {3, 3, 3}, {3}, {6}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
				c := newCluster(t, seed)
				c.within(3*ms, "time", c.allHaveTime)
				c.mustRun = c.up()
				c.grow(shape...)
				c.within(second, "time on the new nodes", c.allHaveTime)
				c.mustRun = c.up()
				c.within(12*second, "the slots spread", c.calm)
				took, holders := c.Now(), c.holders()
				c.Run(500 * ms)
				c.wantNarrow()
				if c.Run(20 * second); !slices.Equal(holders, c.holders()) {
					c.fail("slots went on moving")
				}
				return took
			})
		})
	}
}

func TestWidthsStayNearTheRoundTripUnderJitter(t *testing.T) {
	for jitter, limit := range map[time.Duration]time.Duration{0: ms, 1 * ms: 2 * ms, 5 * ms: 4 * ms} {
		t.Run(jitter.String(), func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
				c := newCluster(t, seed)
				c.Conditions.Jitter = jitter // each way
				c.grow(fifteen...)
				c.within(12*second, "the slots spread", c.calm)
				mean, _ := c.excess(10 * second)
				if mean > limit {
					c.fail("widths were %v above the round trip to a majority", mean)
				}
				return mean
			})
		})
	}
}

func TestADeadHoldersSlotMovesWithinItsRegion(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, fifteen...)
		c.kill(c.holders()[seed%Seats])
		c.mustRun = c.up()
		took := c.within(7*second, "the slot moves", c.calm)
		c.wantNarrow()
		return took
	})
}

func TestTwoSlotsAreLostWhileAThirdMoves(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, 1, 1, 1)
		before := c.holders()
		doubles := slices.DeleteFunc(c.up(), func(n *node) bool { return n.m.heldBy(n.id).size() < 2 })
		successor := c.join(doubles[0].region)
		c.within(3*second, "a slot is on its way", func() bool { return !slices.Equal(before, c.holders()) })
		c.Run(c.upTo(2*second) * time.Duration(seed%2))
		lost := doubles[1]
		if !slices.Contains(c.holders(), successor) || lost.m.heldBy(lost.id).size() < 2 {
			c.fail("the wrong slot moves")
		}
		c.kill(lost)
		c.Run(expiry)
		return expiry + c.within(5*second, "time is back", c.allHaveTime)
	})
}

func TestARestartedHolderKeepsItsSlot(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) (took time.Duration) {
		c := settled(t, seed, fifteen...)
		holders := c.holders()
		for _, n := range holders {
			c.mustRun = without(c.nodes, n)
			c.restart(seed%2 == 0, n)
			took = c.within(3*second, "it is ready", func() bool { return n.Status().Ready })
		}
		if !slices.Equal(holders, c.holders()) {
			c.fail("a slot moved")
		}
		c.Run(500 * ms)
		c.wantNarrow()
		return took
	})
}

// In another region the slot would be a second, and any three regions could no longer keep time.
func TestALostRegionsSlotStays(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, fifteen...)
		lost, holders := c.in(world.Region(seed%world.Regions)), c.holders()
		c.mustRun = without(c.nodes, lost...)
		c.isolate(world.Drop, lost...)
		if c.Run(45 * second); !slices.Equal(holders, c.holders()) {
			c.fail("the outage moved a slot")
		}
		c.Heal()
		return c.within(6*second, "one slot in each region", c.calm)
	})
}

func TestADeadNodesSlotDoesNotDoubleUp(t *testing.T) {
	c := settled(t, 1, five...)
	holders := c.holders()
	c.kill(holders[0])
	if c.Run(2 * time.Minute); !slices.Equal(holders, c.holders()) {
		c.fail("a node holds two slots, so that losing it would count twice")
	}
}

func TestTwoWipedHoldersAreReplaced(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, [][]int{five, fifteen}[seed%2]...)
		holders := c.holders()
		c.mustRun = without(c.nodes, holders[0], holders[3])
		c.wipe(holders[0])
		c.wipe(holders[3])
		return c.within(8*second, "both slots move", c.calm)
	})
}

func TestKillThreeHoldersAndRestartOne(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, [][]int{five, fifteen}[seed%2]...)
		dead := c.holders()[seed%3:][:3]
		c.kill(dead...)
		c.within(expiry, "time stops", c.noneHasTime)
		c.Run(time.Minute)
		c.wantProblem("reaches only 2 of the five")
		c.restart(false, dead[1])
		return c.within(5*second, "time returns", c.allHaveTime)
	})
}

func (c *cluster) wantProblem(text string) {
	c.t.Helper()
	for _, n := range c.up() {
		if s := n.Status(); s.HasTime || s.Ready || !strings.Contains(s.Problem, text) {
			c.fail("n%d does not say %q", n.id, text)
		}
	}
}

func TestTheWholeClusterRestarts(t *testing.T) {
	for _, shape := range [][]int{fifteen, five, {1, 1}, {1, 1, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			eachSeed(t, func(t *testing.T, seed uint64) (took time.Duration) {
				c := settled(t, seed, shape...)
				for _, doubt := range []bool{false, true, true} {
					c.restart(doubt, c.nodes...)
					took = max(took, c.within(5*second, "time returns", c.allHaveTime))
					c.within(second, "all five speak", c.calm)
					c.Run(500 * ms)
					c.wantNarrow()
				}
				return took
			})
		})
	}
}

func TestForceRestartsTimeFromTheSurvivors(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) time.Duration {
		c := settled(t, seed, fifteen...)
		if err := c.nodes[3].Force(); !errors.Is(err, ErrTimeRuns) {
			c.fail("Force on a healthy cluster returned %v", err)
		}
		for _, n := range c.holders()[:3+seed%3] {
			c.wipe(n)
		}
		c.Run(time.Minute)
		c.wantProblem("an operator can force")
		up := c.up()
		if err := up[c.Rand().IntN(len(up))].Force(); err != nil {
			c.fail("Force returned %v", err)
		}
		took := c.within(6*second, "time returns", c.allHaveTime)
		c.within(15*second, "the slots spread", c.calm)
		return took
	})
}

func TestNodesRetireOneByOne(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) (took time.Duration) {
		c := settled(t, seed, five...)
		for _, n := range c.nodes {
			c.mustRun = c.up()
			err, done := error(nil), false
			n.process.Go(func() { err, done = n.GiveUpSeats(context.Background()), true })
			took = max(took, c.within(15*second, "it retires", func() bool { return done }))
			if last := len(c.up()) == 1; last != errors.Is(err, ErrLastNode) {
				c.fail("Retire returned %v", err)
			}
			c.kill(n)
			n.removed = true
			c.Run(c.upTo(3*second) + 200*ms)
		}
		return took
	})
}

func TestARemovedNodeThatStillRunsLosesItsSlot(t *testing.T) {
	c := settled(t, 1, fifteen...)
	c.mustRun = c.up()
	c.holders()[2].removed = true
	c.within(5*second, "the slot moves", c.calm)
}

func TestAHolderThatCannotWriteLosesItsSlot(t *testing.T) {
	c := settled(t, 1, fifteen...)
	c.mustRun = c.up()
	sick := c.holders()[2]
	sick.diskFails = true
	c.within(45*second, "the slot moves", func() bool { return c.holders()[2] != sick && c.calm() })
}

func TestTimeStopsAtTheCeilingUntilDisksRecover(t *testing.T) {
	c := settled(t, 1, five...)
	for _, n := range c.nodes[:3] {
		n.diskFails = true
	}
	c.within(31*second, "time stops", c.noneHasTime)
	c.wantProblem("can write to their disks")
	c.Run(time.Minute)
	c.nodes[0].diskFails = false
	c.within(2*second, "time returns", c.allHaveTime)
}

func TestAKeeperFarFromTheOthersStartsAgain(t *testing.T) {
	c := settled(t, 1, five...)
	for _, n := range c.nodes {
		n.process.SetDrift(MaxRateError)
	}
	slow := c.holderIn(world.USCentral)
	slow.process.SetDrift(-MaxRateError)
	c.isolate(world.Drop, slow)
	c.Run(10 * time.Minute)
	c.Heal()
	c.Run(4 * second)
	c.wantNarrow()
}

// Each end of a bridge hears three time servers and wishes the other end's two seats moved.
func TestABridgePartitionMovesNothing(t *testing.T) {
	c := settled(t, 1, fifteen...)
	holders := c.holders()
	c.mustRun = c.up()
	left, right := append(c.in(world.USEast), c.in(world.USWest)...), append(c.in(world.EUWest), c.in(world.EUCentral)...)
	c.Partition(ids(left), ids(right), world.Drop)
	if c.Run(time.Minute); !slices.Equal(holders, c.holders()) {
		c.fail("a slot moved")
	}
}

func TestPollingIsModestAtAThousandNodes(t *testing.T) {
	c := settled(t, 1, five...)
	for i := range 995 {
		c.join(world.Region(i % world.Regions))
	}
	c.within(2*second, "time", c.allHaveTime)
	c.Run(second)
	messages, bytes := 0, 0
	c.Intercept = func(m world.Message) world.Fate {
		if m.To == 1 {
			messages, bytes = messages+1, bytes+len(m.Data)
		}
		return world.Fate{}
	}
	if c.Run(second); messages > 2100 {
		c.t.Errorf("a keeper got %d messages in a second", messages)
	}
	t.Logf("a keeper gets %d messages and %d bytes a second", messages, bytes)
	if _, worst := c.excess(500 * ms); worst > 2*ms {
		t.Errorf("a width was %v above the round trip to a majority", worst)
	}
}
