package sim

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// One node of four in us-west loses a part of its CPU, and later has it back.
func TestANodeThatIsALittleShortOfCPUShedsClientsAndKeepsItsLeases(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const slower, nodesPerRegion = 6, 4
	const peak = groupedPeak * nodesPerRegion / slower
	layout := ledgerLayout{rangesPerRegion: 32, together: true}
	underLoadWithPeak(t, 1, nodesPerRegion, peak, layout, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
			n.Health().KeepClients(false)
		}
		l.warmUp(peak * 0.6)
		l.pass(2 * second)
		weak, from := l.in(world.USWest)[1], l.Now()
		weak.process.SlowDown(slower * 2)
		var shedAfter time.Duration
		for ; l.Now() < from+8*second; l.pass(100 * ms) {
			if i := slices.IndexFunc(l.nodes, (*node).sick); i >= 0 {
				l.fail("%v is sick: %s", l.nodes[i], l.nodes[i].Health().Report().Reasons())
			}
			if shedAfter == 0 && l.pool(weak).isRefused() {
				shedAfter = l.Now() - from
			}
		}
		l.require(shedAfter > 0 && shedAfter <= 2*second, "its clients left after %v", shedAfter)
		p99 := l.period(from+3*second, l.Now()-second).percentile(99)
		l.require(p99 <= 300*ms, "from 3 s on, p99 was %v", p99.Round(ms))
		weak.process.SlowDown(slower)
		l.within(10*second, "its clients are back", func() bool { return !l.pool(weak).isRefused() })
		for _, n := range l.running() {
			n.process.SlowDown(1)
		}
	})
}

// It is the same fault with the default settings. The node may become sick, but no node that is well ends a connection.
func TestPaymentsStayQuickBesideAHalvedNodeThatKeepsItsClients(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const slower, nodesPerRegion = 6, 4
	const peak = groupedPeak * nodesPerRegion / slower
	layout := ledgerLayout{rangesPerRegion: 32, together: true}
	underLoadWithPeak(t, 1, nodesPerRegion, peak, layout, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		l.warmUp(peak * 0.6)
		l.pass(2 * second)
		weak, from := l.in(world.USWest)[1], l.Now()
		weak.process.SlowDown(slower * 2)
		for ; l.Now() < from+8*second; l.pass(100 * ms) {
			for _, n := range l.nodes {
				if report := n.Health().Report(); report.ClientsAway > 0 || report.Sick && n != weak {
					l.fail("%v has sent %d clients away, and is sick: %t", n, report.ClientsAway, report.Sick)
				}
			}
		}
		p99 := l.period(from+3*second, l.Now()-second).percentile(99)
		l.require(p99 <= 300*ms, "from 3 s on, p99 was %v", p99.Round(ms))
		for _, n := range l.running() {
			n.process.SlowDown(1)
		}
	})
}
