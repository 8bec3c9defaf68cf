package node

import (
	"testing"
	"time"

	"regionfast/internal/check/faketime"
	"regionfast/internal/server/admin"
)

// A busy machine's status may rightly say "No" at any moment, so this test scripts what the node sees.
func TestStatusSaysYesStraightAfterInit(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		start := time.Now()
		ready := func() bool { return time.Since(start) >= 8*time.Second }
		status := func() admin.Report { // the founder hears the last time server 0.2 s after another node does
			return admin.Report{Regions: make([]admin.Region, 5), Survives: time.Since(start) >= 8200*time.Millisecond}
		}
		if !awaitGoodStatus(t.Context(), ready, status) || !status().Survives {
			t.Errorf("init returned after %v, when status still said No", time.Since(start))
		}
	})
}
