package sim

import (
	"testing"

	"regionfast/internal/sim/world"
)

// Catching up makes way for a failover's backlog for 30 s, and then goes on at an eighth of its pace at least.
func TestOverloadRebuildAfterAWipe(t *testing.T) {
	overloadScenario(t, func(l *loadTest, _ uint64) {
		l.warmUp(1.5 * *peak)
		l.pass(5 * second)
		wiped := l.Now()
		l.replace(l.in(world.USWest)[0])
		for l.Now() < wiped+patience && !l.looksHealthy() {
			l.pass(second)
		}
		l.require(l.looksHealthy(), "every range was healthy, or the run ended, %v after the wipe", l.Now()-wiped)
		l.offer(0)
	})
}
