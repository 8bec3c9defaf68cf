package verify

import (
	"os"
	"testing"
	"time"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/testbinary"
	"regionfast/internal/lab/verify/faults"
)

// The short form of `regionfast verify`: five real processes and three rounds of faults. Recovery
// must happen, but is not held to the promised times, which a busy machine could miss.
func TestPromisesHoldUnderFaults(t *testing.T) {
	slowtest.Keep(t)
	binary := testbinary.Build(t)
	dir, err := os.MkdirTemp("", "regionfast-verify-") // not t.TempDir: a failure must leave its evidence
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), Options{
		Dir: dir, Rate: 100, IdleRanges: 10, Untimed: true,
		Cluster: localcluster.Config{Binary: binary, Memory: "256MiB"},
		Faults: faults.Config{
			Scenarios: []string{"kill-gateway", "cut-region", "restart-all"}, Restart: "both",
			Seed: 1, Patience: 2 * time.Minute, Note: func(text string) { t.Log(text) },
		},
	})
	if err != nil {
		t.Fatalf("%v\nsee %s", err, dir)
	}
	if t.Log(report); !report.Passed() {
		t.Fatalf("a promise was broken; see %s", dir)
	}
	for promise, verdict := range report.Verdicts {
		if !verdict.Tested {
			t.Errorf("nothing tested promise %d", promise+1)
		}
	}
	os.RemoveAll(dir)
}
