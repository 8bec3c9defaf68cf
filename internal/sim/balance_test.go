package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/sim/world"
)

// busiest returns the highest share of its CPU that any node uses while some time passes.
func (l *loadTest) busiest(d time.Duration) (share float64) {
	before := map[*node]time.Duration{}
	for _, n := range l.nodes {
		before[n] = n.process.CPUTime()
	}
	l.pass(d)
	for _, n := range l.nodes {
		share = max(share, float64(n.process.CPUTime()-before[n])/float64(d))
	}
	return share
}

func (l *loadTest) describeLast(d time.Duration, busiest float64) string {
	p := l.period(l.Now()-d, l.Now()-second)
	return fmt.Sprintf("the busiest node uses %.0f%%, p50 is %v and p99 %v; %d ranges",
		100*busiest, p.percentile(50).Round(ms), p.percentile(99).Round(ms),
		len(l.nodes[0].Cluster().Ranges()))
}

func TestOverloadWithNoSplitsAndNoHomes(t *testing.T) {
	if !*overload {
		t.Skip("takes minutes; run it with -overload")
	}
	t.Parallel()
	medians := map[bool]time.Duration{}
	for _, unplaced := range []bool{false, true} {
		layout := ledgerLayout{rangesPerRegion: 20, together: true, unplaced: unplaced}
		underLoadOn(t, 1, 2, layout, func(l *loadTest, _ uint64) {
			l.warmUp(1.4 * *peak)
			for range 4 {
				l.logEvent("%s", l.describeLast(10*second, l.busiest(10*second)))
			}
			medians[unplaced] = l.period(l.Now()-10*second, l.Now()-second).percentile(50)
			l.require(medians[unplaced] <= medians[false]*12/10, "the median is %v", medians[unplaced].Round(ms))
		})
	}
}

// Each region uses a stretch of one table, and nobody has said so.
func TestARangeSplitsBetweenTheRegionsThatUseIt(t *testing.T) {
	underLoadOn(t, 1, 1, ledgerLayout{together: true, unplaced: true}, func(l *loadTest, _ uint64) {
		leasedAtHome := func(table byte) bool {
			return !slices.ContainsFunc(everyRegion, func(r world.Region) bool {
				holder := l.leaseholder(l.ledger.key(ledgerAccount{r, accountsPerRegion / 4}, table))
				return holder.region != r
			})
		}
		l.offer(80)
		l.within(30*second, "the leases are near their clients", func() bool {
			return leasedAtHome(accountsTable) && leasedAtHome(keysTable)
		})
	})
}
