package sim

import (
	"strings"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
)

// TestSeeds plays this episode too, but too seldom for CI's seeds to be sure of its rare paths. Here every run has a
// reader of changes, and no log outlasts the outage. The runs take turns at short and long retentions, at rebuilding the
// absent nodes' replicas, and at merging. It takes -seeds and -first.
func TestRecordsStayOpenThroughAPartialOutage(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(*first, (*seeds+5)/6, func(seed uint64) Result {
		p := newPlan(seed)
		p.followsChanges = true
		p.limits.LogBytes = 0
		p.limits.Retention = oneOfTwo(seed, 3*second, 3600*second)
		p.limits.MergeAfter = oneOfTwo(seed/2, 0, 800*ms)
		p.deadAfter = []time.Duration{3600 * second, 3600 * second, 2 * second}[seed%3]
		p.episodes = []episode{partialOutage}
		return run(seed, p)
	}, func(seed uint64, r Result) bool {
		if r.Err != nil {
			headline, _, _ := strings.Cut(r.Err.Error(), "\n\n")
			t.Errorf("seed %d: %.2000s", seed, headline)
		}
		return r.Err == nil
	})
}
