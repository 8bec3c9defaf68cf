package fork

import (
	"slices"
	"strconv"
	"testing"

	"regionfast/internal/check/slowtest"
)

// released returns five machines that have only ever run a build that keeps no Past.
func released(t *testing.T, seed uint64) []*machine {
	nodes := growTo(t, []*machine{found(seed)}, maxTimelines)
	for _, m := range nodes {
		m.unfinalized, m.keepsNoPast, m.runs = true, true, nil
		m.start(false)
	}
	return nodes
}

// restartAs starts a machine with one of the two builds. The cluster then serves, so all must be sound.
func (m *machine) restartAs(t *testing.T, isOld, reboots bool, nodes []*machine) {
	t.Helper()
	m.keepsNoPast = isOld
	m.start(reboots)
	serveTogether(t, storedBeats+saveRunsEvery, nodes...)
}

const oldBuild, newBuild = true, false

func TestASecondRollLocksNobodyOut(t *testing.T) {
	nodes := released(t, 1)
	for _, roll := range []struct{ build, reboots bool }{{newBuild, false}, {oldBuild, false}, {oldBuild, true}, {newBuild, false}} {
		for _, m := range nodes {
			m.restartAs(t, roll.build, roll.reboots, nodes)
		}
	}
}

func TestANodeThatIsUpgradedAgainKeepsItsData(t *testing.T) {
	nodes := released(t, 1)
	for _, m := range nodes[:2] {
		m.restartAs(t, newBuild, false, nodes)
		m.restartAs(t, oldBuild, false, nodes)
	}
	nodes[1].restartAs(t, oldBuild, true, nodes)
	for _, m := range nodes[:2] {
		m.restartAs(t, newBuild, false, nodes)
	}
}

// Nodes change builds and reboot in any order. Then the upgrade is finalized, which each hears of in its own time.
// From then on a second history is found.
func TestNoRollIsTakenForASecondHistory(t *testing.T) {
	slowtest.Skip(t)
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			nodes := released(t, seed)
			random := nodes[0].rand
			pick := func() *machine { return nodes[random.IntN(len(nodes))] }
			for range 40 {
				pick().restartAs(t, random.IntN(2) == 0, random.IntN(3) == 0, nodes)
			}
			for _, m := range nodes {
				m.restartAs(t, newBuild, random.IntN(3) == 0, nodes)
			}
			for slices.ContainsFunc(nodes, func(m *machine) bool { return m.unfinalized }) {
				pick().unfinalized = false
				away := pick()
				up := slices.DeleteFunc(slices.Clone(nodes), func(m *machine) bool { return m == away })
				pick().restartAs(t, newBuild, random.IntN(3) == 0, up)
			}
			serveTogether(t, saveRunsEvery, nodes...)

			back := nodes[0].snapshot()
			serveTogether(t, storedBeats, nodes...)
			serveTogether(t, storedBeats, back.start(false))
			back.mustBe(t, Overruled, nodes[1])
		})
	}
}
