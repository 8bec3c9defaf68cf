package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/cluster/health"
	"regionfast/internal/sim/world"
)

var (
	lossNodes  = flag.Int("loss-nodes", 1, "nodes in each region, in TestOverloadRegionLossAsInTheBenchmark")
	lossWeak   = flag.Float64("loss-weak", 1, "how many times slower still two of the survivors are")
	lossSecure = flag.Bool("loss-secure", true, "whether its clients use TLS")
	lossSlower = flag.Float64("loss-slower", 1, "how many times slower its cores are, which makes it that much quicker")
)

// groupedPeak is the transfers a second that five nodes hold when an account's tables share ranges.
const groupedPeak = 2500

// loss loses the region, starts the sweep, and judges what follows.
type loss func(l *loadTest, cut bool, sweep func() []*payment)

// loseARegionAsInTheBenchmark loses us-east at 70% of the peak. As in the benchmark, an account's tables share ranges,
// clients use TLS, and the sweep is as many transfers as the peak has in 1.7 s. Odd seeds cut the region off.
func loseARegionAsInTheBenchmark(t *testing.T, seeds uint64, nodesPerRegion int, slower float64, lose loss) {
	peak := groupedPeak * float64(nodesPerRegion) / slower
	layout := ledgerLayout{rangesPerRegion: 20, together: true}
	underLoadWithPeak(t, seeds, nodesPerRegion, peak, layout, func(l *loadTest, seed uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		if *lossWeak > 1 {
			l.weak = []*node{l.in(world.USCentral)[0], l.in(world.USWest)[0]}
		}
		for _, n := range l.weak {
			n.process.SlowDown(slower * *lossWeak)
		}
		l.warmUp(*lossShare * peak)
		l.secure = *lossSecure
		lose(l, seed%2 == 1, func() []*payment { return l.burst(int(1.7 * peak)) })
		for _, n := range l.weak {
			n.process.SlowDown(1) // so that it is found well, and the cluster can become whole
		}
	})
}

func TestOverloadRegionLossAsInTheBenchmark(t *testing.T) {
	if !*overload {
		t.Skip("takes minutes; run it with -overload")
	}
	lose := func(l *loadTest, cut bool, sweep func() []*payment) {
		lost := l.Now()
		takeover := l.loseUSEast(cut, 25*second, sweep)
		l.requireNormal(lost, takeover+10*second)
	}
	loseARegionAsInTheBenchmark(t, *overloadSeeds, *lossNodes, *lossSlower, lose)
}

// The cores are so slow that this one is small enough to run always.
func TestLosingARegionUnderLoadEndsInNoCollapse(t *testing.T) {
	t.Parallel()
	loseARegionAsInTheBenchmark(t, 1, 1, 8, func(l *loadTest, cut bool, sweep func() []*payment) {
		lost := l.Now()
		takeover := l.loseUSEast(cut, 20*second, sweep)
		l.requireNormal(lost, takeover+10*second)
	})
}

// The same with witnesses in other regions, at the half of the peak that the README allows.
func TestLosingARegionOfWitnessesUnderLoadStopsNoRangeFor10s(t *testing.T) {
	t.Parallel()
	const slower = 8
	const peak = groupedPeak / slower
	underLoadWithPeak(t, 1, 1, peak, ledgerLayout{rangesPerRegion: 20, together: true}, func(l *loadTest, seed uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		l.warmUp(peak / 2)
		l.secure = true
		l.loseUSEast(seed%2 == 1, 12*second, func() []*payment { return l.burst(peak * 17 / 10) })
	})
}

// The clients' pools are large and open. Small ones, or slow logins, would do the work of admission control.
func TestAFloodIsAnsweredAtThePeakAndReported(t *testing.T) {
	t.Parallel()
	const slower = 6
	const peak = groupedPeak / slower
	underLoadWithPeak(t, 1, 1, 2*peak, ledgerLayout{rangesPerRegion: 4, together: true}, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
			l.openAll(n)
		}
		l.offer(3 * peak)
		l.pass(3 * second)
		silences := l.silences
		l.pass(3 * second)
		timeouts := (l.silences - silences) / 3
		l.require(timeouts < peak, "%d tries a second timed out", timeouts)
		answered := l.period(l.Now()-3*second, l.Now()).total() / 3
		l.require(answered >= peak*9/10, "%d transfers a second were answered, where the peak is %d", answered, peak)
		for _, n := range l.nodes {
			reasons := n.Health().Report().Reasons()
			l.require(strings.HasPrefix(reasons, "overloaded (it is short of CPU"), "%v says: %s", n, reasons)
		}
		l.offer(0)
		l.closed = true
		l.within(20*second, "no node says that it is overloaded", func() bool {
			return !slices.ContainsFunc(l.nodes, func(n *node) bool { return n.Health().Report().Has(health.Overloaded) })
		})
	})
}

// The survivors cannot carry the load, so they have a backlog for as long as it lasts. They must not spend themselves on it.
func TestSurvivorsOfALossAtThePeakGoOnCommitting(t *testing.T) {
	t.Parallel()
	const slower = 16
	const peak = groupedPeak * 14 / 10 / slower // with full cores, which hold no p99
	layout := ledgerLayout{rangesPerRegion: 8, together: true}
	underLoadWithPeak(t, 1, 1, peak, layout, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		l.warmUp(peak)
		l.secure = true
		l.kill(l.in(world.USEast)[0])
		l.burst(2 * peak)
		l.pass(12 * second)
		const judged = 6
		first, last := l.samples[len(l.samples)-1-judged], l.samples[len(l.samples)-1]
		commits := (last.commits - first.commits) / judged
		l.require(commits >= peak*65/100, "%d transfers a second committed, where the peak is %d", commits, peak)
		l.offer(peak / 4)
		relieved := l.Now()
		l.passUntilNormal(20 * second)
		l.requireNormal(relieved, 20*second)
	})
}

// Its clients then have another region's answer as soon as the elections allow, and not after a timeout at each node.
func TestABusyNodeThatIsCutOffAnswersItsClientsBeforeTheyHangUp(t *testing.T) {
	t.Parallel()
	const rate = 1500
	layout := ledgerLayout{rangesPerRegion: 4, together: true}
	underLoadWithPeak(t, 1, 3, 2*rate, layout, func(l *loadTest, _ uint64) {
		east := l.in(world.USEast)
		for _, n := range l.nodes {
			l.openAll(n)
		}
		l.offer(rate)
		l.pass(second)
		l.Partition(ids(east), ids(without(l.nodes, east...)), world.Hold)
		l.pass(2500 * ms)
		lost := 0
		for _, n := range east {
			p := l.pool(n)
			lost += l.connections - p.idle - p.lent
		}
		l.require(lost <= 30, "the clients of us-east lost %d of their connections to it", lost)
	})
}
