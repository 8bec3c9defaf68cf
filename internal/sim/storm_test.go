package sim

import (
	"testing"
	"time"
)

// These clients use TLS, hang up after a second, and connect again. Each overload must end once its cause has gone.

const (
	stormSlower = 8
	stormPeak   = float64(groupedPeak) / stormSlower
)

// afterTrouble runs some trouble in a cluster at half of its peak. From the time that it returns, and for as long as
// there is a backlog, 90% of the peak must be answered. The waits must be normal within ten seconds of the backlog's end.
func afterTrouble(t *testing.T, trouble func(*loadTest) (busyFrom time.Duration)) {
	t.Parallel()
	underLoadWithPeak(t, 1, 1, stormPeak, ledgerLayout{rangesPerRegion: 8, together: true}, func(l *loadTest, _ uint64) {
		for _, n := range l.nodes {
			n.process.SlowDown(stormSlower)
		}
		l.secure = true
		l.warmUp(stormPeak / 2)
		busyFrom := trouble(l)

		hasBacklog := func() bool { return float64(l.period(l.Now(), l.Now()).backlog) > stormPeak }
		for end := l.Now() + 30*second; hasBacklog() && l.Now() < end; {
			l.pass(second)
		}
		ended := l.Now()
		l.passUntilNormal(15 * second)
		l.require(l.opened > 2*l.connections*len(l.nodes), "the clients dialled %d times", l.opened)
		l.requireAnswered(0.9*stormPeak, busyFrom, ended)
		l.requireNormal(ended, 10*second)
	})
}

// requireAnswered demands a rate of answers in every five seconds between two times.
func (l *loadTest) requireAnswered(rate float64, from, to time.Duration) {
	const window = 5 * second
	least := l.period(from, from+window).total()
	for ; from+window <= to; from += second {
		least = min(least, l.period(from, from+window).total())
	}
	worst := float64(least) / window.Seconds()
	l.require(worst >= rate, "%.0f transfers a second were answered in the worst %v, of %.0f needed", worst, window, rate)
}

func TestAStormOfLoginsAtTwiceThePeakEnds(t *testing.T) {
	afterTrouble(t, func(l *loadTest) time.Duration {
		began := l.Now()
		l.offer(2 * stormPeak)
		l.pass(6 * second)
		l.offer(stormPeak / 2)
		return began
	})
}

// The stall costs every lease and every connection. These slow nodes need four seconds to get enough of both back.
func TestAStormOfLoginsAfterAStallEnds(t *testing.T) {
	afterTrouble(t, func(l *loadTest) time.Duration {
		l.offer(0.7 * stormPeak)
		for _, n := range l.nodes {
			n.process.Pause()
		}
		l.pass(5 * second)
		for _, n := range l.nodes {
			n.process.Resume()
		}
		return l.Now() + 4*second
	})
}
