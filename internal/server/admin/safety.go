package admin

import (
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
)

// Safety is how a cluster's members let it store each range, once every replica is in place. A member counts while it
// is down, but see vacant.
type Safety struct {
	Copies  int `json:"copies"`
	Regions int `json:"regions"` // that the copies are in
	// LostDisks and LostRegions are how many of either can be lost at once, with no loss of data or of service.
	LostDisks   int `json:"survives_lost_disks"`
	LostRegions int `json:"survives_lost_regions"`
}

// fullSafety is what the promises assume.
var fullSafety = Safety{Copies: placement.Copies, Regions: placement.Copies, LostDisks: 2, LostRegions: 2}

func (s Safety) below(other Safety) bool { return s.Copies < other.Copies || s.Regions < other.Regions }

func (s Safety) String() string {
	copies := counted(s.Copies, "copy", "copies") + " in " + counted(s.Regions, "region", "regions")
	disks := counted(s.LostDisks, "disk", "disks")
	switch {
	case s.LostDisks == 0:
		return copies + ", too few to survive the loss of a disk or a region"
	case s.LostRegions == 0:
		return fmt.Sprintf("%s, which survive the loss of %s, but not of a region", copies, disks)
	}
	return fmt.Sprintf("%s, which survive the loss of %s or %s", copies, disks,
		counted(s.LostRegions, "region", "regions"))
}

func counted(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

// SafetyWithout returns the cluster's safety once some nodes have gone, and with them all that are leaving already.
func (p Picture) SafetyWithout(gone ...base.NodeID) Safety {
	var nodes []placement.Node
	for _, m := range p.view.Members {
		if m.StoresData() && !slices.Contains(gone, m.ID) {
			nodes = append(nodes, placement.Node{ID: m.ID, Region: m.Region, Bucket: m.Bucket, Live: true})
		}
	}
	if len(nodes) == 0 {
		return Safety{}
	}
	// Ranges differ in which regions have a second copy, but not in these counts.
	cluster := placement.NewCluster(nodes)
	targets := cluster.Targets(&directory.Descriptor{})
	inRegion := map[string]int{}
	most := 0
	for _, id := range targets {
		region := cluster.Node(id).Region
		inRegion[region]++
		most = max(most, inRegion[region])
	}
	minority := (len(targets) - 1) / 2
	return Safety{Copies: len(targets), Regions: len(inRegion), LostDisks: minority, LostRegions: minority / most}
}

// vacant returns the members that are down, and cannot be counted on for a copy of every range. No replica is made on
// such a node, so it counts only by those that it has, together with the others of its region that are down.
func (p Picture) vacant() (ids []base.NodeID) {
	down := map[base.NodeID]string{} // their regions
	for _, m := range p.view.Members {
		if m.StoresData() && !p.nodes[m.ID].Live {
			down[m.ID] = m.Region
		}
	}
	if len(down) == 0 || !p.knowsEveryRange() {
		return nil
	}
	holds := map[base.NodeID]bool{}
	covered := map[string]int{} // by region, how many ranges have a replica there before the first that has none
	for i, r := range p.ranges {
		for _, id := range r.Replicas {
			if region, isDown := down[id]; isDown {
				holds[id] = true
				if covered[region] == i {
					covered[region]++
				}
			}
		}
	}
	for id, region := range down {
		if !holds[id] || covered[region] < len(p.ranges) {
			ids = append(ids, id)
		}
	}
	return ids
}

// presentSafety is SafetyWithout, for as long as the members that are down stay so.
func (p Picture) presentSafety(gone ...base.NodeID) Safety {
	return p.SafetyWithout(append(p.vacant(), gone...)...)
}

// checkSafety refuses a retirement that would lower the cluster's safety, unless the operator has accepted that.
func (p Picture) checkSafety(request DecommissionRequest, ids []base.NodeID) error {
	before, after := p.presentSafety(), p.presentSafety(ids...)
	if !after.below(before) { // the others may come back, and then the difference would show
		before, after = p.SafetyWithout(), p.SafetyWithout(ids...)
	}
	if !after.below(before) || request.AcceptReducedSafety {
		return nil
	}
	return fmt.Errorf("that would lower the cluster's safety, so nothing was changed.\n"+
		"  Now each range has:  %v.\n  It would then have:  %v.\n"+
		"Start other nodes first or, to go ahead, add --accept-reduced-safety", before, after)
}

// warnings are sentences on how the cluster's members make it less safe than it seems.
func (p Picture) warnings() (warnings []string) {
	if safety := p.presentSafety(); safety.below(fullSafety) {
		warning := fmt.Sprintf("Safety is reduced: each range has %v. Five regions give %v.", safety, fullSafety)
		warnings = append(warnings, warning)
	}
	for _, region := range p.view.UnacceptedRegions() {
		warnings = append(warnings, UnacceptedWarning(region))
	}
	return warnings
}

// UnacceptedWarning says what to do about a region that waits for an operator.
func UnacceptedWarning(region string) string {
	return fmt.Sprintf("The region %q is new, and gets no replicas until 'regionfast region accept %[1]s'. "+
		"If its name is a mistake, run 'regionfast region remove %[1]s', "+
		"and start its nodes again on empty folders.", region)
}
