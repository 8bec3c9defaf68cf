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

// No node has the founder in its --join, and its own names only nodes of two regions.
func TestInitWaitsForRegionsThatOnlyOtherNodesHaveHeardOf(t *testing.T) {
	t.Parallel()
	for name, through := range map[string]int{"the founder's seed": 0, "a node that waits for that seed": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := waitingNodes(t, "a", "b")
			for i, region := range []string{"b", "a", "c"} {
				n := newTestNode(t, region)
				n.Join = []string{nodes[[]int{0, 0, through}[i]].Listen}
				nodes = append(nodes, n.start().awaitHTTP("/health/live"))
			}
			founder := nodes[2]
			_, err := founder.admin().Init(t.Context(), admin.InitRequest{})
			ok(t, err)
			copies, err := founder.query("SELECT min(cardinality(replica_nodes)) FROM regionfast.ranges")
			if err != nil || copies < "3" {
				t.Errorf("init has returned, and some range has %s replicas (%v)", copies, err)
			}
			stopTogether(t, nodes...)
		})
	}
}
