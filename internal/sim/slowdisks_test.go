package sim

import (
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
)

// A sync takes as long for many commits as for few, so holding transactions back cannot shorten it.
func TestSlowDisksDelayCommitsAndDoNotRationThem(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const rate = 800
	underLoad(t, 1, func(l *loadTest, _ uint64) {
		l.warmUp(rate)
		slowSyncs := func(sync time.Duration) {
			for _, n := range l.nodes {
				n.slowSyncs = sync
			}
		}
		slowSyncs(200 * ms)
		l.pass(12 * second)
		l.requireAnswered(0.9*rate, l.Now()-5*second, l.Now())
		slowSyncs(0)
	})
}
