package sim

import (
	"testing"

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
