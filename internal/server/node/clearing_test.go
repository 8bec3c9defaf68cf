package node

import (
	"testing"
	"time"
)

func TestReadinessWaitsForReplicasOnlyWhileTheyAreBeingCleared(t *testing.T) {
	for name, c := range map[string]struct {
		counts []int64 // six seconds apart
		over   bool
	}{
		"they fall":              {[]int64{900, 800, 700, 600}, false},
		"all have been cleared":  {[]int64{900, 0}, true},
		"they wait for others":   {[]int64{900, 800, 800, 800}, true},
		"one goes back later on": {[]int64{0, 1}, true},
	} {
		var state clearing
		for i, count := range c.counts {
			state.observe(time.Unix(int64(6*i), 0), count)
		}
		if state.over.Load() != c.over {
			t.Errorf("%s: the wait is over: %t", name, !c.over)
		}
	}
}
