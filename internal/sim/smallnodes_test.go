package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
)

// expectLongWaits loses a region of slow nodes, where waits of over 10 s are a known bug. Any other miss fails the test.
func expectLongWaits(t *testing.T, bug string, lose func(l *loadTest, peak float64)) {
	const slower = 16
	const peak = groupedPeak / slower
	var symptom error
	var delay time.Duration // which makes it another run
	script := func(l *loadTest, _ uint64) {
		l.pass(delay)
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		lose(l, peak)
		var others []string
		for _, figure := range l.missed {
			if strings.HasPrefix(figure, "the longest wait") || strings.HasPrefix(figure, "the last range") {
				symptom = errors.New(figure)
			} else {
				others = append(others, figure)
			}
		}
		l.missed = others
	}
	for ; symptom == nil && delay < 4*second; delay += 100 * ms {
		underLoadWithPeak(t, 1, 1, peak, ledgerLayout{rangesPerRegion: 8, together: true}, script)
	}
	knownbug.Expect(t, bug, symptom)
}

// As with 60,000 ranges on two cores a region, the sweep is as many transfers as the peak has in three seconds.
func TestALossUnderTLSStopsNoRangeOfSmallNodesFor10s(t *testing.T) {
	t.Parallel()
	expectLongWaits(t, "Z2", func(l *loadTest, peak float64) {
		l.warmUp(0.8 * peak)
		l.secure = true
		l.loseUSEast(true, 12*second, func() []*payment { return l.burst(int(3 * peak)) })
	})
}

func TestALossSoonAfterAColdStartOfSerialIdsStopsNoRangeFor10s(t *testing.T) {
	t.Parallel()
	const slower = 16
	const peak = groupedPeak / slower
	underLoadWithPeak(t, 1, 1, peak, ledgerLayout{rangesPerRegion: 8, together: true}, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(slower)
		}
		l.exact = true
		l.offer(0.9 * peak)
		l.pass(3 * second)
		l.loseUSEast(true, 12*second, func() []*payment { return l.burst(peak / 4) })
	})
}
