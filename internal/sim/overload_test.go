package sim

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// These scenarios give each node a CPU budget, and load the cluster with clients that time out and retry. Each takes
// a minute or two of a core and up to 3 GB, so they run only when asked:
//
//	go test ./internal/sim -run TestOverload -overload -v -timeout 0
var (
	overload      = flag.Bool("overload", false, "run the TestOverload scenarios")
	overloadSeeds = flag.Uint64("overload-seeds", 1, "how many seeds each of those runs under, from -first")
	peak          = flag.Float64("peak", 2000, "in transfers a second: see TestOverloadPeak")
	lossShare     = flag.Float64("loss-share", 0.7, "the share of the peak that is offered while a region is lost")
)

// loadTest is a ledger under load, with its timeline.
type loadTest struct {
	*cluster
	*ledger
	began   time.Duration
	samples []sample // the counts at each second's end; the first is of the beginning
	counted map[*world.Process]sample
	missed  []string // targets
	weak    []*node  // that have less CPU than the others, and so may be found sick
}

// sample is counts since the load began, over all runs of all nodes.
type sample struct {
	commits, prepares, recoveries, wrongGuesses int64
	refusedPrepares, refusedClients             int64
	silences, connections                       int
	cpu                                         [world.Regions]time.Duration
}

// underLoad runs a script on one node in each region, with every check of a random run, and prints its timeline.
func underLoad(t *testing.T, seeds uint64, script func(*loadTest, uint64)) {
	t.Helper()
	underLoadOn(t, seeds, 1, ledgerLayout{rangesPerRegion: 20}, script)
}

// underLoadOn is underLoad with any number of nodes in each region, and any layout.
func underLoadOn(t *testing.T, seeds uint64, nodesPerRegion int, layout ledgerLayout, script func(*loadTest, uint64)) {
	t.Helper()
	underLoadWithPeak(t, seeds, nodesPerRegion, *peak*float64(nodesPerRegion), layout, script)
}

// underLoadWithPeak is underLoadOn for a cluster with another peak, which sizes the clients' pools.
func underLoadWithPeak(
	t *testing.T, seeds uint64, nodesPerRegion int, peak float64, layout ledgerLayout, script func(*loadTest, uint64),
) {
	t.Helper()
	slowtest.Skip(t)
	// Not eachSeed, which lets the heap grow ninefold: the history of a collapse takes a gigabyte.
	for seed := *first; seed < *first+seeds; seed++ {
		l := &loadTest{counted: map[*world.Process]sample{}}
		p := &plan{
			nodes:  slices.Repeat(everyRegion, nodesPerRegion),
			limits: replica.DefaultLimits, deadAfter: time.Hour, orphanedAfter: time.Minute, syncTime: 2 * ms, hotRows: 1,
			cores: 1, bandwidth: 125 << 20,
		}
		p.episodes = []episode{func(c *cluster) {
			c.settle()
			l.cluster, l.ledger = c, c.openLedger(peak, layout)
			l.began = c.Now()
			l.takeSample()
			c.Every(second, l.takeSample)
			script(l, seed)
			c.events = append(c.events, l.timeline())
			c.Heal()
			c.startAll()
			l.close()
		}}
		result := run(seed, p)
		t.Logf("seed %d, hash %x:\n%s", seed, result.Hash, result.Events)
		if result.Err != nil {
			t.Errorf("seed %d: %.2000v", seed, result.Err)
		} else if l.missed != nil {
			t.Errorf("seed %d missed its targets: %s", seed, strings.Join(l.missed, "; "))
		}
	}
}

func overloadScenario(t *testing.T, script func(l *loadTest, seed uint64)) {
	if !*overload {
		t.Skip("takes minutes; run it with -overload")
	}
	t.Parallel()
	underLoad(t, *overloadSeeds, script)
}

func (l *loadTest) takeSample() {
	for _, n := range l.running() {
		stats := n.Stats()
		s := sample{
			commits: stats.Commits, prepares: stats.Prepares, recoveries: stats.Recoveries,
			wrongGuesses: stats.WrongGuesses, refusedPrepares: stats.Refusals, refusedClients: stats.Overloaded,
		}
		s.cpu[n.region] = n.process.CPUTime()
		l.counted[n.process] = s
	}
	sum := sample{silences: l.silences, connections: l.opened}
	for _, s := range l.counted {
		sum.commits += s.commits
		sum.prepares += s.prepares
		sum.recoveries += s.recoveries
		sum.wrongGuesses += s.wrongGuesses
		sum.refusedPrepares += s.refusedPrepares
		sum.refusedClients += s.refusedClients
		for region, used := range s.cpu {
			sum.cpu[region] += used
		}
	}
	l.samples = append(l.samples, sum)
}

// period is what the clients saw between two times.
type period struct {
	answered [world.Regions]int // in it, whenever they were due, by the client's region
	backlog  int                // due and not answered, at its end
	waits    []time.Duration    // of those due in it, sorted; one with no answer has waited until now
}

func (l *loadTest) period(from, to time.Duration) (p period) {
	for _, t := range l.payments {
		answered := t.answered
		if answered == 0 {
			answered = l.Now() + 1
		}
		if from <= answered && answered < to {
			p.answered[t.from]++
		}
		if t.due < to && answered >= to {
			p.backlog++
		}
		if from <= t.due && t.due < to {
			p.waits = append(p.waits, answered-t.due)
		}
	}
	slices.Sort(p.waits)
	return p
}

func (p period) total() (sum int) {
	for _, n := range p.answered {
		sum += n
	}
	return sum
}

func (p period) percentile(percent int) time.Duration {
	if len(p.waits) == 0 {
		return 0
	}
	return p.waits[(len(p.waits)-1)*percent/100]
}

func (l *loadTest) timeline() string {
	var b strings.Builder
	b.WriteString("    time   due answered backlog p99 ms commits prepares recov. wrong refused: prepares clients" +
		" timeouts connects  CPU % by region\n")
	for i := 1; i < len(l.samples); i++ {
		end := l.began + time.Duration(i)*second
		p, now, before := l.period(end-second, end), l.samples[i], l.samples[i-1]
		fmt.Fprintf(&b, "%8.1f %5d %8d %7d %6d %7d %8d %6d %5d %17d %7d %8d %8d ",
			end.Seconds(), len(p.waits), p.total(), p.backlog, p.percentile(99).Milliseconds(),
			now.commits-before.commits, now.prepares-before.prepares, now.recoveries-before.recoveries,
			now.wrongGuesses-before.wrongGuesses, now.refusedPrepares-before.refusedPrepares,
			now.refusedClients-before.refusedClients, now.silences-before.silences, now.connections-before.connections)
		for region := range now.cpu {
			fmt.Fprintf(&b, " %3d", 100*(now.cpu[region]-before.cpu[region])/second)
		}
		b.WriteString("\n")
	}
	return b.String()
}

// require tells a figure, and notes if its target was missed.
func (l *loadTest) require(met bool, format string, args ...any) {
	figure := fmt.Sprintf(format, args...)
	if met {
		l.logEvent("met: %s", figure)
	} else {
		l.logEvent("MISSED: %s", figure)
		l.missed = append(l.missed, figure)
	}
}

// isNormal reports whether, over the three seconds from a time, there was no backlog and p99 was at most 300 ms.
func (l *loadTest) isNormal(from time.Duration) bool {
	p := l.period(from, from+3*second)
	return p.percentile(99) <= 300*ms && float64(p.backlog) <= 0.3*l.rate+10
}

// requireNormal demands that the waits were normal from a limit after a moment, until a second ago.
func (l *loadTest) requireNormal(moment, limit time.Duration) {
	from := l.Now() - 4*second
	if !l.isNormal(from) {
		l.require(false, "not normal after %v", l.Now()-moment)
		return
	}
	for from-second >= moment && l.isNormal(from-second) {
		from -= second
	}
	l.require(from-moment <= limit, "normal after %v, of %v allowed", from-moment, limit.Round(100*ms))
}

// requireBusy demands 90% of the peak in every five seconds from a time, for as long as there is a backlog.
func (l *loadTest) requireBusy(from time.Duration) {
	const window = 5 * second
	least := math.Inf(1)
	for ; from+window <= l.Now(); from += second {
		if p := l.period(from, from+window); float64(p.backlog) > *peak {
			least = min(least, float64(p.total())/window.Seconds())
		}
	}
	if math.IsInf(least, 1) {
		l.require(true, "no backlog was left")
	} else {
		l.require(least >= 0.9**peak, "%.0f%% of the peak was answered in the worst %v with a backlog", 100*least / *peak, window)
	}
}

// warmUp offers a rate, and returns once the connections for it are open.
func (l *loadTest) warmUp(rate float64) {
	l.offer(rate / 2)
	l.pass(second)
	l.offer(rate)
	l.pass(3 * second)
}

// passUntilNormal lets time pass until the waits are normal, or for a limit. It gives up early on a collapse.
func (l *loadTest) passUntilNormal(limit time.Duration) {
	began := l.Now()
	collapsed := func() bool {
		const last = 10 * second
		return l.Now()-began >= 25*second && float64(l.period(l.Now()-last, l.Now()).total()) < l.rate*last.Seconds()/2
	}
	l.pass(4 * second)
	for l.Now() < began+limit && !l.isNormal(l.Now()-4*second) && !collapsed() {
		l.pass(second)
	}
}

// The other scenarios are in proportion to -peak, and this one shows that it is held with a p99 of at most 200 ms.
// At the default the busiest node uses 83% of its CPU, which is about where real nodes stop holding a rate. Simulated
// ones have no garbage collector, and hold a fifth more.
func TestOverloadPeak(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		l.warmUp(0.9 * *peak)
		for _, share := range []float64{0.9, 1, 1.1, 1.2} {
			l.offer(share * *peak)
			from := l.Now()
			l.pass(6 * second)
			p99 := l.period(from+second, l.Now()-second).percentile(99).Round(ms)
			l.require(share > 1 || p99 <= 200*ms, "p99 is %v at %.0f/s", p99, l.rate)
		}
	})
}

// Odd seeds kill us-east, and even ones cut it off.
func TestOverloadRegionLoss(t *testing.T) {
	overloadScenario(t, func(l *loadTest, seed uint64) {
		l.warmUp(*lossShare * *peak)
		lost := l.Now()
		takeover := l.loseUSEast(seed%2 == 0, 25*second, l.sweep)
		l.requireNormal(lost, takeover+10*second)
	})
}

// loseUSEast kills that region or cuts it off, starts a sweep, watches for a time, and judges the waits. It returns
// how long the takeover took, but at most the ten seconds that it may take.
func (l *loadTest) loseUSEast(cut bool, watch time.Duration, sweep func() []*payment) time.Duration {
	east, lost := l.in(world.USEast), l.Now()
	if cut {
		l.logEvent("us-east is cut off")
		l.Partition(ids(east), ids(without(l.nodes, east...)), world.Hold)
	} else {
		for _, n := range east {
			l.kill(n)
		}
	}
	probes := sweep()
	for l.Now() < lost+watch {
		l.pass(second)
		for _, n := range without(l.nodes, east...) {
			if n.sick() && !slices.Contains(l.weak, n) {
				l.require(false, "%v, which is only busy, is sick: %s", n, n.Health().Report().Reasons())
			}
		}
	}

	var written time.Duration
	for _, p := range probes {
		written = max(written, p.answered-lost)
		if p.answered == 0 {
			written = l.Now() - lost
		}
	}
	longest := l.period(lost-second, l.Now()).percentile(100)
	l.require(written <= 10*second, "the last range to be written waited %v", written.Round(ms))
	l.require(longest <= 10*second, "the longest wait was %v", longest.Round(ms))
	return min(max(written, longest), 10*second)
}

func TestOverloadThreeTimesThePeak(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		const flood = 10 * second
		l.warmUp(*peak / 2)
		from := l.Now()
		l.offer(3 * *peak)
		l.pass(flood)
		l.offer(*peak / 2)
		// At 90% of the peak, the backlog of 2.1 times the peak for each second of the flood takes this long to go.
		const drain = flood * 21 / 4
		l.passUntilNormal(drain + 5*second)

		p := l.period(from, from+flood)
		equal := float64(p.total()) / world.Regions
		fair := float64(slices.Min(p.answered[:])) >= 0.8*equal && float64(slices.Max(p.answered[:])) <= 1.2*equal
		l.require(fair, "the regions' clients got %v answers in the flood", p.answered)
		l.requireBusy(from)
		l.requireNormal(from+flood, drain+5*second)
	})
}

func TestOverloadRestartOfEveryNode(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		l.warmUp(0.7 * *peak)
		for _, n := range l.nodes {
			l.kill(n)
		}
		l.pass(5 * second)
		restarted := l.Now()
		l.startAll()
		l.passUntilNormal(60 * second)
		l.requireBusy(restarted + 20*second)
		l.requireNormal(restarted, 60*second)
	})
}

// This one is small enough to run always. It keeps the budget and the clients working, and shows that they can hurt.
func TestASlowNodeMakesClientsHangUpAndRetry(t *testing.T) {
	underLoad(t, 1, func(l *loadTest, _ uint64) {
		l.warmUp(100)
		l.require(l.isNormal(l.began), "a light load is held")
		slow := l.in(world.USWest)[0].process
		slow.SlowDown(200)
		l.pass(3 * second)
		slow.SlowDown(1)
		l.require(l.silences > 0, "%d tries timed out", l.silences)
		from := l.Now()
		l.passUntilNormal(20 * second)
		l.requireNormal(from, 20*second)
	})
}

// The node loses 70% of its CPU. It is its region's only one, so it keeps its clients.
func TestOverloadOfAStarvedNodeMakesItSickUntilItsCPUIsBack(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		l.warmUp(*peak / 2)
		l.pass(4 * second)
		starved, from := l.in(world.USWest)[0], l.Now()
		starved.process.SlowDown(1 / 0.3)
		l.within(recovery, "the others have its leases", func() bool { return l.othersHaveAllLeases(starved) })
		l.logEvent("it has no leases after %v", l.Now()-from)
		l.pass(30 * second)
		l.require(starved.Stats().Leases == 0, "it has %d leases 30 s later", starved.Stats().Leases)
		starved.process.SlowDown(1)
		l.within(20*second, "its leases are back", l.whole)
	})
}

// resizeRanges is how many more ranges the ledger gets before it is resized. They hold nothing, but moving them costs.
const resizeRanges = 6000

// With so many ranges this one takes about ten minutes.
func TestOverloadResize(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		var keys []base.Key
		for i := range resizeRanges {
			keys = append(keys, base.Key(fmt.Sprintf("y%05d", i)))
		}
		for region := range world.Region(world.Regions) {
			span := base.Span{Start: keys[int(region)*resizeRanges/world.Regions], End: "z"}
			l.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().SetHome(ctx, span, region.String()) })
		}
		l.mustRun(func(ctx context.Context, n *node) error { return n.Cluster().Split(ctx, keys) })
		l.settle()
		l.warmUp(*peak / 2)
		l.requireSteady("doubled", func() { l.grow(everyRegion...) })
		l.requireSteady("halved", func() {
			for _, n := range l.nodes[world.Regions:] {
				l.setStanding(n, membership.Leaving, func() {})
			}
		})
		for _, n := range slices.Clone(l.nodes[world.Regions:]) {
			l.decommission(n)
			l.within(patience, "it has left", func() bool { return l.leaving == nil })
		}
	})
}

// requireSteady demands a p99 of at most 250 ms from a change of the nodes until every range is in place.
func (l *loadTest) requireSteady(what string, change func()) {
	const limit = 3 * time.Minute
	from := l.Now()
	change()
	l.pass(3 * second)
	moving := func(r kv.RangeStatus) bool { return !r.Healthy }
	for l.Now() < from+limit && slices.ContainsFunc(l.nodes[0].Cluster().Ranges(), moving) {
		l.pass(second)
	}
	p99 := l.period(from, l.Now()).percentile(99)
	l.require(p99 <= 250*ms && l.Now() < from+limit, "the nodes were %s in %v, with a p99 of %v", what, l.Now()-from, p99.Round(ms))
}
