package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/cluster/membership"
)

// Node 6 is dead, and its replicas have been rebuilt on node 1, which is the only other node of its region.
var givenUp = scene{ranges: []ids{{1, 2, 3, 4, 5}}, down: ids{6}}

func TestARegionsLastLiveNodeIsNotRemovedAsIfThatWereSafe(t *testing.T) {
	for _, s := range []scene{givenUp, {ranges: spread, down: ids{6}}} {
		request := DecommissionRequest{Nodes: ids{1}}
		if _, err := s.picture().NextStep(request); !strings.Contains(fmt.Sprint(err), "then have:  4 copies in 4 regions") {
			t.Errorf("%+v: %v", s, err)
		}
		request.AcceptReducedSafety = true
		if step, err := s.picture().NextStep(request); err != nil || step.Progress.Safety.Copies != 4 {
			t.Errorf("%+v, accepted: %v, %v", s, step.Progress.Safety, err)
		}
		if _, err := s.picture().NextStep(DecommissionRequest{Nodes: ids{6}}); err != nil {
			t.Errorf("%+v: the dead node may not go: %v", s, err)
		}
	}
}

func TestADeadSixthRegionIsNoPlaceForACopy(t *testing.T) {
	p := givenUp.picture()
	members := slices.Clone(p.view.Members)
	members[5].Region = "f"
	p.view = membership.NewView(members...)
	if _, err := p.NextStep(DecommissionRequest{Region: "b"}); !strings.Contains(fmt.Sprint(err), "4 copies in 4 regions") {
		t.Error(err)
	}
}

func TestARegionsLastReplicasAreNotReplacedFromAnotherRegion(t *testing.T) {
	p := scene{ranges: givenUp.ranges, down: ids{1, 6}}.picture()
	members := append(slices.Clone(p.view.Members), membership.Member{ID: 7, Region: "b"})
	members[0].Status = membership.Removed
	err := p.CheckReplacement(p.view.Members[0], membership.NewView(members...))
	if !strings.Contains(fmt.Sprint(err), "a cannot spare it") {
		t.Error(err)
	}
}

func TestStatusCountsADeadNodeOnlyWhileItHasItsReplicas(t *testing.T) {
	for copies, s := range map[int]scene{
		4: {ranges: []ids{{2, 3, 4, 5}}, down: ids{6}, removed: ids{1}},
		5: {ranges: spread, down: ids{1, 6}},
	} {
		if r := s.picture().Report(); r.Safety.Copies != copies || (len(r.Warnings) > 0) != (copies < 5) {
			t.Errorf("%+v: %v, %q", s, r.Safety, r.Warnings)
		}
	}
}
