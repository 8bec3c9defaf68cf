package sim

import (
	"context"
	"flag"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

var scenarioSeeds = flag.Uint64("stories", 4, "how many seeds each story runs under")

// runScenario runs a script, with clients and every check of a random run, on one node in each region. change may
// alter the plan.
func runScenario(t *testing.T, change func(*plan), script episode) {
	t.Helper()
	count := *scenarioSeeds
	if testing.Short() {
		count = 1
		runBesideOtherStories(t)
	}
	runScenarioUnder(t, *first, count, change, script)
}

// parallelStories has the tests that runBesideOtherStories has made parallel.
var parallelStories sync.Map

// runBesideOtherStories is t.Parallel for a test that may call it several times. One seed keeps only one core busy.
func runBesideOtherStories(t *testing.T) {
	if _, already := parallelStories.LoadOrStore(t, true); !already {
		debug.SetGCPercent(gcPercent) // for good, or the first story to end would put it back for all
		t.Parallel()
	}
}

// runScenarioUnder is runScenario for so many seeds, from a first one.
func runScenarioUnder(t *testing.T, from, count uint64, change func(*plan), script episode) {
	t.Helper()
	eachSeed(from, count, func(seed uint64) Result {
		p := newPlan(seed)
		p.nodes = []world.Region{world.USEast, world.USCentral, world.USWest, world.EUWest, world.EUCentral}
		p.limits.LogBytes, p.limits.RangeRate, p.limits.Retention, p.limits.Checkpoints = 1<<30, 4000, time.Hour, 1500*ms
		p.deadAfter, p.syncTime, p.splits, p.clients, p.think, p.gap = time.Hour, ms, 2, 8, 200*ms, second
		p.programs, p.limits.MergeAfter, p.orphanedAfter = []program{transfer, adjust, read, rewrite}, 0, 8*second
		p.limits.RangeBytes = 1 << 40
		p.ships = false
		p.episodes = []episode{func(c *cluster) {
			c.settle()
			script(c)
			c.heal()
			c.Heal()
			c.filters = nil
			for _, n := range c.nodes {
				n.process.Resume()
				c.start(n)
			}
		}}
		if change != nil {
			change(p)
		}
		return run(seed, p)
	}, func(seed uint64, r Result) bool {
		if r.Err != nil && !t.Failed() {
			t.Errorf("seed %d: %v\n%s", seed, r.Err, r.Events)
		}
		return r.Err == nil
	})
}

// busy has many clients run some programs without much of a pause, on two hot rows.
func busy(programs ...program) func(*plan) {
	return func(p *plan) { p.programs, p.clients, p.think, p.hotRows = programs, 16, 50*ms, 2 }
}

// idle has no clients, and one range.
func idle(p *plan) { p.clients, p.splits = 0, 0 }

// stoppable is for a scenario in which clocks stop.
func stoppable(change func(*plan)) func(*plan) {
	return func(p *plan) {
		change(p)
		p.clocksNeverStop = false
	}
}

// withItsOwnRanges is for a scenario whose counts or filters cannot tell its ranges from those for attestations.
func withItsOwnRanges(change func(*plan)) func(*plan) {
	return func(p *plan) {
		change(p)
		p.scriptedRanges = true
	}
}

// runCountingTrips is runScenario for a script that counts a transaction's trips to the ranges. It also runs without
// the clock's witnesses, since the trip to those could hide one.
func runCountingTrips(t *testing.T, change func(*plan), script episode) {
	t.Helper()
	runScenario(t, change, script)
	runScenario(t, func(p *plan) {
		change(p)
		p.clocksNeverStop = true
	}, script)
}

// witnessTrip returns how long a node may wait for its witnesses: a trip to the second-nearest that runs, with jitter.
func (c *cluster) witnessTrip(n *node) time.Duration {
	if c.clocksNeverStop {
		return 0
	}
	var trips []time.Duration
	for _, other := range without(c.running(), n) {
		trips = append(trips, world.RoundTrip(n.region, other.region))
	}
	slices.Sort(trips)
	return trips[1] * 9 / 8
}

func striking(faults ...fault) episode {
	return func(c *cluster) {
		c.faults = faults
		storm(c)
	}
}

func peace(c *cluster) { c.pass(6 * second) }

// cast returns the leaseholder of the first hot row, and then the others.
func (c *cluster) cast() []*node {
	leader := c.leaseholder(c.hot[0])
	others := without(c.nodes, leader)
	c.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return append([]*node{leader}, others...)
}

func (c *cluster) splitAt(n *node, keys ...base.Key) {
	c.logEvent("a split at %q", keys)
	n.process.Go(func() { _ = n.Cluster().Split(context.Background(), keys) })
}

// pin keeps every lease in one region, and returns its node.
func (c *cluster) pin(region world.Region) *node { return c.pinSpan(base.Everything, region) }

func (c *cluster) pinSpan(span base.Span, region world.Region) *node {
	done := false
	c.command(func(ctx context.Context, n *node) error {
		return n.Cluster().SetHome(ctx, span, region.String())
	}, func() { done = true })
	c.within(patience, "the home is set", func() bool { return done })
	c.settle()
	return c.in(region)[0]
}

// grow adds a node to each of some regions, and returns once they run.
func (c *cluster) grow(regions ...world.Region) {
	c.join(regions, "")
	c.within(patience, "the nodes join", func() bool { return c.joining == 0 })
}

func (c *cluster) startAll() {
	for _, n := range slices.Clone(c.nodes) {
		c.start(n)
	}
}

var firstRangePort = rpc.Port(1)

func rangesOnly(m world.Message) bool { return m.Port >= host.ShardPort }
