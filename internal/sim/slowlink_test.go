package sim

import (
	"fmt"
	"sync"
	"testing"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/sim/world"
)

// The large commit needs each link for 15 s. The small one needs almost none of it, but is in the same range.
func TestALargeCommitOnASlowLinkFailsNoOther(t *testing.T) {
	var mu sync.Mutex
	var symptom error
	runScenario(t, func(p *plan) {
		threeIdle(p)
		p.limits.Audits = 0
		p.bandwidth = 1 << 20
	}, func(c *cluster) {
		home := c.pin(world.USEast)
		large := c.send(home, &order{whole: true, statements: []statement{filling(largeRow, numbered("m", 240)...)}})
		c.pass(second)
		small := c.send(home, &order{whole: true, statements: []statement{overwriting(probeKey(accounts))}})
		c.within(patience, "both commits end", func() bool { return large.ended() && small.ended() })
		if small.err != nil {
			mu.Lock()
			defer mu.Unlock()
			symptom = fmt.Errorf("the small commit failed: %w", small.err)
		}
	})
	knownbug.Expect(t, "large-commit-blocks-link", symptom)
}
