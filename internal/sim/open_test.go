package sim

// These show waits that are still open, and are expected to fail. journal/bugs describes each.

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv/replica"
	"regionfast/internal/sim/world"
)

// symptomOf is runScenario for a script that returns what it has seen go wrong, in any seed.
func symptomOf(t *testing.T, change func(*plan), script func(*cluster) error) (symptom error) {
	var mu sync.Mutex
	runScenario(t, change, func(c *cluster) {
		if seen := script(c); seen != nil {
			mu.Lock()
			defer mu.Unlock()
			symptom = seen
		}
	})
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
			for end := l.Now() + recovery; l.Now() < end && !sick; l.pass(100 * ms) {
				sick = patient.sick()
			}
			l.require(!l.isNormal(l.Now()-4*second), "clients have waited for it")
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

// Sixteen clients add to two hot rows and lock them, in any order, and no node fails. About one seed in 500 shows this.
func TestClientsThatDeadlockOnHotRowsDoNotStopThemForSeconds(t *testing.T) {
	var symptom error
	runScenarioUnder(t, 2370, 1, grouped(), func(c *cluster) {
		c.pass(1200 * ms)
		start := c.Now()
		c.pass(2 * second)
		if commits := c.commitsSince(start); commits < 16 {
			c.within(recovery-2*second, "commits go on", func() bool { return c.commitsSince(start) >= 16 })
			symptom = fmt.Errorf("%d transactions committed in 2 s, and 16 took %v", commits, c.Now()-start)
		}
	})
	knownbug.Allow(t, "hot-row-pauses", symptom)
}

// The followers have applied the end of a joint configuration, and have yet to sync that it is committed.
func TestFiveVotersOutliveTwoNodesAndARestartAtOnce(t *testing.T) {
	alone := func(p *plan) { idle(p); p.nodes, p.syncTime = p.nodes[:1], 400*ms }
	var stuck atomic.Int32
	runScenarioUnder(t, 1, 16, alone, func(c *cluster) {
		c.growToFiveVoters()
		for _, n := range c.nodes {
			c.kill(n)
		}
		for _, n := range c.nodes[2:] {
			c.start(n)
		}
		c.pass(30 * second)
		if slices.ContainsFunc(c.inspect(), func(r replica.Report) bool { return r.Joint() }) {
			stuck.Add(1)
		}
	})
	var symptom error
	if count := stuck.Load(); count > 0 {
		symptom = fmt.Errorf("in %d seeds a range still waits for its old voter", count)
	}
	knownbug.Allow(t, "joint-after-restart", symptom)
}
