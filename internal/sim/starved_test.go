package sim

import (
	"fmt"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// Every node loses half its CPU, as to busy loops on its cores. A second region is then lost while us-east catches up.
// The seed picks that region, and odd seeds kill it.
func TestOverloadOfEquallyStarvedSurvivorsEndsByItself(t *testing.T) {
	overloadScenario(t, func(l *loadTest, seed uint64) {
		l.warmUp(*peak / 2)
		east := l.in(world.USEast)[0]
		l.kill(east)
		l.pass(6 * second)
		slowDown := func(factor float64) {
			for _, n := range l.running() {
				n.process.SlowDown(factor)
			}
		}
		slowDown(2)
		l.pass(4 * second)
		l.start(east)
		slowDown(2)
		l.pass(2 * second)
		lost := l.in(everyRegion[1+seed/2%4])
		if seed%2 == 1 {
			l.kill(lost[0])
		} else {
			l.Partition(ids(lost), ids(without(l.nodes, lost...)), world.Hold)
		}
		lostAt := l.Now()
		sickness := ""
		for range 20 {
			l.pass(second)
			for _, n := range without(l.nodes, lost...) {
				if n.sick() {
					sickness = n.Health().Report().Reasons()
				}
			}
		}
		l.require(sickness == "", "no survivor was sick %s", sickness)
		answered := l.period(lostAt+10*second, l.Now()).total() / 10
		l.require(float64(answered) > *peak/8, "%d transfers a second were answered", answered)
		slowDown(1)
		relieved := l.Now()
		l.passUntilNormal(90 * second)
		l.requireNormal(relieved, 90*second)
	})
}

// The merchant's region has three nodes, and one of them loses most of its CPU while eu-central is away.
func TestAStarvedNodeIsFoundWhileARegionIsAway(t *testing.T) { starveANodeWhileARegionIsAway(t, false) }

func TestAStarvedNodeIsFoundWhileARegionIsAwayWithBalanceLoad(t *testing.T) {
	starveANodeWhileARegionIsAway(t, true)
}

func starveANodeWhileARegionIsAway(t *testing.T, balanceLoad bool) {
	faults := []struct {
		name      string
		factor    float64
		on, outOf time.Duration
		copes     bool // with its leases, if not with its clients
	}{
		{"half", 2, second, second, true},
		{"two thirds", 3, second, second, false},
		{"five sixths", 6, second, second, false},
		{"bursts", 4, 1500 * ms, 3 * second, false},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			const slower, nodesPerRegion, lasts = 4, 3, 9 * second
			const peak = groupedPeak * nodesPerRegion / slower
			layout := ledgerLayout{rangesPerRegion: 24, together: true}
			underLoadWithPeak(t, 1, nodesPerRegion, peak, layout, func(l *loadTest, _ uint64) {
				for _, n := range l.nodes {
					n.process.SlowDown(slower)
					n.Health().KeepClients(!balanceLoad)
				}
				for _, n := range l.in(world.EUCentral) {
					l.kill(n)
				}
				l.pass(4 * second)
				l.warmUp(peak / 2)
				l.pass(2 * second)
				starved, from := l.in(world.USEast)[1], l.Now()
				var sickAfter time.Duration
				state := ""
				for ; l.Now() < from+lasts; l.pass(100 * ms) {
					starved.process.SlowDown(slower)
					if (l.Now()-from)%fault.outOf < fault.on {
						starved.process.SlowDown(slower * fault.factor)
					}
					report := starved.Health().Report()
					if now := fmt.Sprintf("sick: %v, surrenders: %v, leases: %v, clients leave: %v", report.Sick,
						report.Surrenders, starved.Stats().Leases > 0, l.pool(starved).isRefused()); now != state {
						state = now
						l.logEvent("%s", state)
					}
					for _, n := range l.running() {
						if n.sick() && n != starved {
							l.fail("%v, which is only busy, is sick: %s", n, n.Health().Report().Reasons())
						} else if n.sick() && sickAfter == 0 {
							sickAfter = l.Now() - from
						}
					}
				}
				if fault.copes {
					l.require(sickAfter == 0, "it was sick after %v, where zero is never", sickAfter)
				} else {
					l.require(sickAfter > 0 && sickAfter <= 2*second, "it was sick after %v", sickAfter)
				}
				var worst time.Duration
				for at := from + 3*second; at < l.Now()-second; at += second {
					worst = max(worst, l.period(at, at+second).percentile(99))
				}
				l.require(worst <= 400*ms, "from 3 s on, the worst second's p99 was %v", worst.Round(ms))
				for _, n := range l.running() {
					n.process.SlowDown(1)
				}
			})
		})
	}
}
