package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
)

type ids = []base.NodeID

// scene has nodes 1 to 5 in regions a to e, each keeping time, and node 6 in a.
type scene struct {
	ranges                   []ids
	down, leaving, removed   ids
	timeServers, handingOver ids
}

var spread = []ids{{1, 2, 3, 4, 5}, {6, 2, 3, 4, 5}}

func (s scene) picture() Picture {
	var (
		members []membership.Member
		nodes   []kv.NodeStatus
		ranges  []kv.RangeStatus
		time    = clock.Status{HasTime: true, HandingOver: s.handingOver}
	)
	for i, region := range "abcdea" {
		m := membership.Member{ID: base.NodeID(i + 1), Region: string(region)}
		if slices.Contains(s.leaving, m.ID) {
			m.Status = membership.Leaving
		} else if slices.Contains(s.removed, m.ID) {
			m.Status = membership.Removed
		}
		members = append(members, m)
		nodes = append(nodes, kv.NodeStatus{ID: m.ID, Region: m.Region, Live: !slices.Contains(s.down, m.ID)})
	}
	for i, holder := range append(s.timeServers, 1, 2, 3, 4, 5)[:clock.Seats] {
		time.Seats[i] = clock.SeatStatus{Holder: holder, Speaking: !slices.Contains(s.down, holder)}
	}
	for i, replicas := range s.ranges {
		ranges = append(ranges, kv.RangeStatus{ID: base.RangeID(i + 1), Replicas: replicas, Leaseholder: replicas[0], Healthy: true,
			Voters: []ids{replicas}})
	}
	return NewPicture(membership.NewView(members...), nodes, ranges, time)
}

func TestVerdict(t *testing.T) {
	for _, c := range []struct {
		scene
		want string
	}{
		{scene{ranges: spread}, "Yes."},
		{scene{ranges: spread, down: ids{5}}, "Yes."},
		{scene{ranges: spread, down: ids{1, 5}}, "No. Losing b or c or d would cost up to 1 of 2 ranges"},
		{scene{ranges: spread, down: ids{1, 4, 5}}, "No. 1 of 2 ranges are unavailable"},
		{scene{ranges: []ids{{1, 6, 2}}}, "No. Losing a would cost"},
		{scene{ranges: spread, timeServers: ids{1, 1, 6, 2, 3}}, "No. Losing a would leave too few"},
		{scene{ranges: []ids{{1, 6, 2}}, removed: ids{3, 4, 5}}, "No. That takes three regions"},
		{scene{}, "Not known"},
	} {
		if r := c.picture().Report(); !strings.HasPrefix(r.Verdict, c.want) || r.Survives != (c.want == "Yes.") {
			t.Errorf("%+v: %v, %s", c.scene, r.Survives, r.Verdict)
		}
	}
}

func TestReportStaysSmallAndShowsTheWorstFirst(t *testing.T) {
	r := scene{ranges: append(slices.Repeat(spread, 30_000), ids{4, 5, 1}), down: ids{4, 5}}.picture().Report()
	if want := (RangeCounts{Total: 60_001, Degraded: 60_000, Unavailable: 1}); r.Ranges != want || len(r.Troubled) != maxTroubled || r.Troubled[0].Range != 60_001 {
		t.Fatalf("%+v, with %d shown", r.Ranges, len(r.Troubled))
	}
}

func TestCheckStop(t *testing.T) {
	for _, c := range []struct {
		scene
		id   base.NodeID
		want string
	}{
		{scene{ranges: spread, down: ids{5}}, 1, "<nil>"},
		{scene{ranges: spread, down: ids{4, 5}}, 1, "1 of 2 ranges would have no live majority"},
		{scene{ranges: spread, timeServers: ids{1, 1, 1}}, 1, "nodes that order transactions"},
		{scene{ranges: spread}, 9, "no node 9"},
	} {
		if got := fmt.Sprint(c.picture().CheckStop(c.id)); !strings.Contains(got, c.want) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestADrainKeepsTheLastFarWitnessUntilTheUpgradeIsFinalized(t *testing.T) {
	for _, needed := range []bool{false, true} {
		p := scene{ranges: []ids{{1}}, removed: ids{3, 4, 5}, timeServers: ids{1, 1, 1, 1, 1}}.picture()
		p.clock.NeedsOtherRegion = needed
		if err := p.CheckStop(2); (err != nil) != needed {
			t.Errorf("another region is needed: %t, and the drain of its last node gets %v", needed, err)
		}
		if err := p.CheckStop(6); err != nil {
			t.Error(err)
		}
	}
}

func TestRetirement(t *testing.T) {
	node := func(id ...base.NodeID) DecommissionRequest { return DecommissionRequest{Nodes: id} }
	moved := []ids{{6, 2, 3, 4, 5}}
	for name, c := range map[string]struct {
		scene
		request DecommissionRequest
		want    string
	}{
		"a live node first leaves":           {scene{ranges: spread}, node(1), "leave [1] remove [] done false"},
		"even if it seems empty":             {scene{ranges: moved}, node(1), "leave [1] remove [] done false"},
		"it waits for its replicas":          {scene{ranges: spread, leaving: ids{6}}, node(6), "leave [] remove [] done false"},
		"and for its slot":                   {scene{ranges: moved, leaving: ids{1}}, node(1), "leave [] remove [] done false"},
		"and for the slot's successor":       {scene{ranges: moved, leaving: ids{1}, timeServers: ids{6, 2, 3, 4, 5}, handingOver: ids{1}}, node(1), "leave [] remove [] done false"},
		"and then goes":                      {scene{ranges: moved, leaving: ids{1}, timeServers: ids{6, 2, 3, 4, 5}}, node(1), "leave [] remove [1] done true"},
		"a dead node goes at once":           {scene{ranges: spread, down: ids{1}}, node(1), "leave [] remove [1] done false"},
		"and is done when rebuilt":           {scene{ranges: moved, removed: ids{1}}, node(1), "leave [] remove [] done true"},
		"a region, half dead":                {scene{ranges: spread, down: ids{6}}, DecommissionRequest{Region: "a", AcceptReducedSafety: true}, "leave [1] remove [6] done false"},
		"it would leave four regions":        {scene{ranges: spread}, DecommissionRequest{Region: "b"}, "then have:  5 copies in 4 regions, which survive the loss of 2 disks or 1 region."},
		"and four copies":                    {scene{ranges: moved, removed: ids{1}}, DecommissionRequest{Region: "b"}, "4 copies in 4 regions, which survive the loss of 1 disk or 1 region"},
		"a dead region too":                  {scene{ranges: spread, down: ids{2}}, DecommissionRequest{Region: "b"}, "--accept-reduced-safety"},
		"one that is leaving counts as gone": {scene{ranges: spread, leaving: ids{2, 3}}, DecommissionRequest{Region: "d"}, "then have:  3 copies in 2 regions"},
		"it is accepted only once":           {scene{ranges: spread, leaving: ids{2}}, DecommissionRequest{Region: "b"}, "leave [] remove [] done false"},
		"the last of its region":             {scene{ranges: spread}, node(2), "region remove b"},
		"too many others are down":           {scene{ranges: spread, down: ids{4, 5}}, node(1), "1 of 2 ranges without a live majority"},
		"the majority is lost already":       {scene{ranges: spread, down: ids{3, 4, 5}}, DecommissionRequest{Region: "e"}, "2 of 2 ranges without"},
		"everybody":                          {scene{ranges: spread}, node(1, 2, 3, 4, 5, 6), "without a live node"},
		"nothing is known about ranges":      {scene{}, node(1), "cannot tell"},
		"an unknown node":                    {scene{ranges: spread}, node(9), "no node 9"},
		"an unknown region":                  {scene{ranges: spread}, DecommissionRequest{Region: "z"}, `no region "z"`},
	} {
		step, err := c.picture().NextStep(c.request)
		got := fmt.Sprintf("leave %v remove %v done %v", step.Leave, step.Remove, step.Progress.Done)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestALeaseOnItsWayIsNoOutage(t *testing.T) {
	without := func(i int) Picture {
		p := scene{ranges: spread}.picture()
		p.ranges[i].Leaseholder = 0
		return p
	}
	for later, want := range []string{"No. 1 of 2 ranges are unavailable", "Yes."} {
		if got := without(0).Steadied(func() Picture { return without(later) }).Report().Verdict; !strings.HasPrefix(got, want) {
			t.Errorf("range 1 and then range %d had no leaseholder: %s", later+1, got)
		}
	}
}

func TestReducedSafetyIsShown(t *testing.T) {
	if warnings := (scene{ranges: spread, down: ids{2}}).picture().Report().Warnings; len(warnings) > 0 {
		t.Errorf("five regions get the warnings %q", warnings)
	}
	report := scene{ranges: []ids{{1, 4, 5}}, removed: ids{2, 3}}.picture().Report()
	if want := "each range has 3 copies in 3 regions"; !strings.Contains(fmt.Sprint(report.Warnings), want) {
		t.Errorf("three regions get the warnings %q", report.Warnings)
	}
}

func TestSafetySaysWhatIsNotSurvived(t *testing.T) {
	for safety, want := range map[Safety]string{
		{Copies: 1, Regions: 1}:               "1 copy in 1 region, too few to survive the loss of a disk or a region",
		{Copies: 3, Regions: 1, LostDisks: 1}: "3 copies in 1 region, which survive the loss of 1 disk, but not of a region",
	} {
		if got := safety.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnOutageNamesRegionsAndTables(t *testing.T) {
	p := scene{ranges: spread, down: ids{1, 4, 5}}.picture()
	for i := range p.ranges {
		p.ranges[i].Span = base.Prefix(kv.FirstTableKey + base.Key(rune('a'+i)))
	}
	r := p.WithContents(func(base.Span) ([]string, string) { return []string{"accounts"}, "from 7" }).Report()
	for _, want := range []string{"rows of accounts", "2 of 5 regions (d, e), nor from node 1 in a",
		"No data is lost"} {
		if !strings.Contains(r.Verdict, want) {
			t.Errorf("%q is missing from: %s", want, r.Verdict)
		}
	}
	if got := r.Troubled[0].Holds; got != "accounts from 7" {
		t.Errorf("the range holds %q", got)
	}
}
