package sim

// These show waits that are still open, and are expected to fail. journal/bugs describes each.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

// symptomOf is runScenario for a script that returns what it has seen go wrong, in any seed.
func symptomOf(t *testing.T, change func(*plan), script func(*cluster) error) error {
	return symptomUnder(t, *first, *scenarioSeeds, change, script)
}

func symptomUnder(t *testing.T, from, count uint64, change func(*plan), script func(*cluster) error) (symptom error) {
	slowtest.Skip(t)
	var mu sync.Mutex
	runScenarioUnder(t, from, count, change, func(c *cluster) {
		if seen := script(c); seen != nil {
			mu.Lock()
			defer mu.Unlock()
			symptom = seen
		}
	})
	return symptom
}

// searchFor is symptomOf for a bug that few seeds show. It tries seeds until one does, and at most so many. That should
// be ten times what it usually takes, as each change to the code makes them other runs.
func searchFor(t *testing.T, seeds uint64, change func(*plan), script func(*cluster) error) (symptom error) {
	const together = 16
	for tried := uint64(0); tried < seeds && symptom == nil && !t.Failed(); tried += together {
		symptom = symptomUnder(t, *first+tried, together, change, script)
	}
	return symptom
}

// The nodes are slow and at their peak. They lose two thirds of their CPU, as to their host, when a region is lost.
func TestEveryRangeTakesAWriteWithin10sOfALossWithNoCPUToSpare(t *testing.T) {
	var symptom error
	underLoadWithPeak(t, 1, 1, *peak/20, ledgerLayout{rangesPerRegion: 20}, func(l *loadTest, _ uint64) {
		slowDown := func(factor float64) {
			for _, n := range l.running() {
				n.process.SlowDown(factor)
			}
		}
		slowDown(20)
		l.warmUp(*peak / 20)
		slowDown(60)
		l.kill(l.in(world.USEast)[0])
		probes := l.sweep()
		l.pass(recovery)
		for _, p := range probes {
			if p.answered == 0 {
				symptom = fmt.Errorf("a range has taken no write %v after the loss", recovery)
			}
		}
		slowDown(1)
		relieved := l.Now()
		l.passUntilNormal(time.Minute)
		l.requireNormal(relieved, time.Minute)
	})
	knownbug.Expect(t, "K21", symptom)
}

// One node's work takes 200 times as long. It is found sick if its cores are shared, but not if they run slower.
func TestANodeWhoseCPUIsClockedDownIsFoundSick(t *testing.T) {
	foundSick := func(slow func(*world.Process, float64)) (sick bool) {
		underLoad(t, 1, func(l *loadTest, _ uint64) {
			l.warmUp(50)
			patient := l.in(world.USWest)[0]
			slow(patient.process, 200)
			slowedAt := l.Now()
			for end := l.Now() + recovery; l.Now() < end && !sick; l.pass(100 * ms) {
				sick = patient.sick()
			}
			l.require(!l.isNormal(slowedAt), "clients have waited for it")
			patient.process.SlowDown(1)
		})
		return sick
	}
	if !foundSick((*world.Process).SlowDown) {
		t.Error("a node whose cores are shared was not found sick")
	}
	var symptom error
	if !foundSick((*world.Process).ClockDown) {
		symptom = fmt.Errorf("the node was not found sick in %v", recovery)
	}
	knownbug.Expect(t, "K38", symptom)
}

// Sixteen clients add to two hot rows and lock them, in any order, and no node fails.
func TestClientsThatDeadlockOnHotRowsDoNotStopThemForSeconds(t *testing.T) {
	knownbug.Expect(t, "hot-row-pauses", searchFor(t, 480, grouped(), func(c *cluster) error {
		c.pass(1200 * ms)
		for range 10 {
			start := c.Now()
			c.pass(2 * second)
			if commits := c.commitsSince(start); commits < 16 {
				c.within(recovery-2*second, "commits go on", func() bool { return c.commitsSince(start) >= 16 })
				return fmt.Errorf("%d transactions committed in 2 s, and 16 took %v", commits, c.Now()-start)
			}
		}
		return nil
	}))
}
