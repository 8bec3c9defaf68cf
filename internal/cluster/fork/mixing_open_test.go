package fork

import (
	"errors"
	"testing"

	"regionfast/internal/check/knownbug"
)

// putBackBeside has a machine serve with one peer, and its snapshot, started again, with another. It returns those two.
func putBackBeside(t *testing.T, m, a, b *machine) (*machine, *machine) {
	back := m.snapshot()
	serveTogether(t, 2*storedBeats, m.start(false), a)
	serveTogether(t, 2*storedBeats, back.start(false), b)
	return a, b
}

// Each story is one that docs/guarantees.md lists, and returns a node of each history.
func TestTwoHistoriesStayApartBeyondWhatNodesRemember(t *testing.T) {
	grown := func(t *testing.T, size int) []*machine { return growTo(t, []*machine{found(1)}, size) }
	for name, story := range map[string]func(*testing.T) (a, b *machine){
		"the first is short": func(t *testing.T) (a, b *machine) {
			nodes := grown(t, maxTimelines)
			back := nodes[0].snapshot()
			serveTogether(t, 2, nodes[:3]...)
			serveTogether(t, 2*storedBeats, back, nodes[3], nodes[4])
			return nodes[1], nodes[3]
		},
		"the upgrade is not final": func(t *testing.T) (a, b *machine) {
			nodes := released(t, 1)
			for _, m := range nodes {
				m.restartAs(t, newBuild, false, nodes)
			}
			return putBackBeside(t, nodes[0], nodes[1], nodes[2])
		},
		"the machine is young": func(t *testing.T) (a, b *machine) {
			nodes := grown(t, maxRunners+3)[maxRunners:]
			return putBackBeside(t, nodes[0], nodes[1], nodes[2])
		},
		"the first has restarted often": func(t *testing.T) (a, b *machine) {
			nodes := grown(t, maxTimelines)
			back := nodes[0].snapshot()
			for range 2 * maxRuns / maxTimelines {
				serveTogether(t, saveRunsEvery, nodes[0].start(false), nodes[1], nodes[2])
			}
			serveTogether(t, storedBeats, back.start(false), nodes[3], nodes[4])
			return nodes[1], nodes[3]
		},
		"two of three keep their connections": func(t *testing.T) (a, b *machine) {
			nodes := grown(t, Enough)
			beatTogether(2*shortestLeg, nodes...)
			pair := snapshotsOf(nodes[:2])
			beatTogether(4*storedBeats, nodes...)
			beatTogether(6*storedBeats, pair...)
			return pair[0], nodes[2]
		},
	} {
		t.Run(name, func(t *testing.T) {
			var symptom error
			a, b := story(t)
			if own, peers := a.meet(b); own == Sound && peers == Sound {
				symptom = errors.New("nodes of two histories exchange messages")
			}
			knownbug.Expect(t, "K3", symptom)
		})
	}
}

func TestTheStoryOfAMachineThatIsPutBackIsOtherwiseFound(t *testing.T) {
	nodes := growTo(t, []*machine{found(1)}, maxTimelines)
	a, b := putBackBeside(t, nodes[0], nodes[1], nodes[2])
	a.mustBe(t, Apart, b)
}
