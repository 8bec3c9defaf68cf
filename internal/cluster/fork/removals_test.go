package fork

import (
	"slices"
	"testing"

	"regionfast/internal/cluster/membership"
)

func (m *machine) remove(other *machine) { (*m.members)[other.id-1].Status = membership.Removed }

// afterARemoval returns the two sides of a cluster of five. The third machine was put back beside the first two, which
// had been away, and was removed once another had joined. All have restarted since.
func afterARemoval(t *testing.T) (present, away []*machine) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines)
	present, away = snapshotsOf(nodes[:3]), nodes[3:]
	serveTogether(t, 2*storedBeats, nodes[2].start(false), away[0], away[1])
	back := present[2].start(false)
	serveTogether(t, 2*storedBeats, present...)
	present[2] = present[0].admit().serve()
	present[0].remove(back)
	for range 2 {
		serveTogether(t, 2*saveRunsEvery, present...)
		for _, m := range slices.Concat(present, away) {
			m.start(false)
		}
	}
	return present, away
}

func TestTwoHistoriesStayApartAfterTheMachineThatWasPutBackIsRemoved(t *testing.T) {
	present, away := afterARemoval(t)
	for _, m := range away {
		for _, peer := range present {
			m.mustBe(t, Apart, peer)
		}
	}
}

func TestARemovedMembersRunsAreKeptUntilAllOthersHaveBeenHeard(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines)
	nodes[0].remove(nodes[4])
	for up, isDropped := range []bool{false, true} {
		serveTogether(t, 2*saveRunsEvery, nodes[:3+up]...)
		if runs := nodes[0].Account().Past.Runs.of(nodes[4].id); len(runs) > 0 == isDropped {
			t.Errorf("with %d of the four members up, it has the runs %v", 3+up, runs)
		}
	}
}

func TestOnlyTheLatestRemovalsAreKept(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines+maxRemoved+1)
	gone := nodes[maxTimelines:]
	for _, m := range slices.Backward(gone) {
		nodes[0].remove(m)
		serveTogether(t, saveRunsEvery, nodes[0])
	}
	for i, m := range gone {
		if runs := nodes[0].Account().Past.Runs.of(m.id); len(runs) > 0 != (i < maxRemoved) {
			t.Errorf("it has the runs %v of node %d", runs, m.id)
		}
	}
}
