package admin

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

// Node 6 is dead, and its replicas have been rebuilt on node 1, which is the only other node of its region.
func TestARegionsLastLiveNodeIsNotRemovedAsIfThatWereSafe(t *testing.T) {
	picture := scene{ranges: []ids{{1, 2, 3, 4, 5}}, down: ids{6}}.picture()
	step, err := picture.NextStep(DecommissionRequest{Nodes: ids{1}})
	var symptom error
	if err == nil {
		symptom = fmt.Errorf("node 1 may go, and the four live nodes are said to hold %v", step.Progress.Safety)
	}
	knownbug.Expect(t, "TA2", symptom)
}
