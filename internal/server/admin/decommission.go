package admin

import (
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/kv"
)

const (
	awaitOthers       = "bring back the nodes that are down or drained, and let them catch up"
	tooFewTimeServers = "too few of the five nodes that order transactions would be up"
)

var errUnheard = errors.New("the node that was asked has not heard of every range, so it cannot tell whether that is " +
	"safe; try again, or ask another")

// CheckStop returns why a node should not be stopped now, or nil.
func (p Picture) CheckStop(id base.NodeID) error {
	if m, ok := p.view.Member(id); !ok || m.Status == membership.Removed {
		return fmt.Errorf("the cluster has no node %d", id)
	}
	if !p.knowsEveryRange() {
		return errUnheard
	}
	others := test(dependable).except(id)
	lost := p.rangesShort([]base.NodeID{id}, func(r kv.RangeStatus) bool {
		return p.hasCurrentMajority(r, others) && p.keepsMajority(r, others)
	})
	if lost > 0 {
		return fmt.Errorf("without node %d, %d of %d ranges would have no live majority; %s, or use --force",
			id, lost, len(p.ranges), awaitOthers)
	}
	if !p.timeHasMajority(test(stays).except(id)) {
		return fmt.Errorf("without node %d, %s; wait for others to start, or use --force", id, tooFewTimeServers)
	}
	if p.clock.NeedsOtherRegion && p.isLastFarWitness(id) {
		return fmt.Errorf("without node %d only one region would run, and until the upgrade is finalized a node with "+
			"--witness-in-another-region serves nothing then; finalize it, or use --force", id)
	}
	return nil
}

// isLastFarWitness reports whether the nodes that stay without one are all in one other region.
func (p Picture) isLastFarWitness(id base.NodeID) bool {
	regions := map[string]bool{}
	for _, n := range p.nodes {
		if n.ID != id && stays(n) {
			regions[n.Region] = true
		}
	}
	return len(regions) == 1 && !regions[p.nodes[id].Region]
}

// CheckReplacement returns why an empty node must not take a member's place now, or nil. after is the table as it would
// be. The member's disk may only be unmounted, and once it has been replaced it is refused for ever.
func (p Picture) CheckReplacement(old membership.Member, after *membership.View) error {
	sameRegion := func(m membership.Member) bool { return m.Region == old.Region && m.StoresData() }
	later := Picture{view: after}
	lessSafe := later.SafetyWithout().below(p.SafetyWithout()) || later.SafetyWithout(p.vacant()...).below(p.presentSafety())
	if old.StoresData() && (!slices.ContainsFunc(after.Members, sameRegion) || lessSafe) {
		return fmt.Errorf("%s cannot spare it, and this node is in another region; check --region, "+
			"or first remove node %d with 'regionfast node decommission' or 'regionfast region remove'", old.Region, old.ID)
	}
	if !p.knowsEveryRange() {
		return errUnheard
	}
	remains := func(n kv.NodeStatus) bool {
		m, _ := after.Member(n.ID)
		return m.Status != membership.Removed
	}
	lost := p.rangesShort([]base.NodeID{old.ID}, func(r kv.RangeStatus) bool {
		// A range can do without a learner. That it has not become a voter since is for the roll call to show.
		learns := len(r.Voters) > 0 && !slices.Contains(slices.Concat(r.Voters...), old.ID)
		return learns || p.hasCurrentMajority(r, func(n kv.NodeStatus) bool { return votes(n) && remains(n) })
	})
	const remedy = "If its disk is only not mounted, mount it and start this node again. Otherwise " + awaitOthers +
		"; if they are gone for good, see 'regionfast recover --help'"
	if lost > 0 {
		return fmt.Errorf("without it %d of %d ranges would have no live majority. %s", lost, len(p.ranges), remedy)
	}
	if !p.timeHasMajority(func(n kv.NodeStatus) bool { return stays(n) && remains(n) }) {
		return fmt.Errorf("without it %s. %s", tooFewTimeServers, remedy)
	}
	return nil
}

// Step is what a retirement does next.
type Step struct {
	Leave, Remove []base.NodeID // the members to raise to Leaving, and to Removed
	Drain         []base.NodeID // those of Remove that are live
	Progress      Progress      // once that has been done
}

// NextStep plans a retirement, or refuses it.
//
// A live node is first marked Leaving, which makes leaseholders move its replicas, and is Removed by a
// later step that finds it empty, with its seats of time in their successors' hands. A dead node is Removed at once,
// and its replicas are rebuilt from the others.
func (p Picture) NextStep(request DecommissionRequest) (Step, error) {
	targets, err := p.targets(request)
	if err != nil {
		return Step{}, err
	}
	var step Step
	for _, m := range targets {
		step.Progress.Nodes = append(step.Progress.Nodes, m.ID)
	}
	step.Progress.Safety = p.presentSafety(step.Progress.Nodes...)
	held := map[base.NodeID]int{}
	for _, r := range p.ranges {
		for _, id := range r.Replicas {
			held[id]++
		}
	}
	remaining := 0
	for _, m := range targets {
		step.Progress.Replicas += held[m.ID]
		switch live := p.nodes[m.ID].Live; {
		case m.Status == membership.Removed:
		case !live, m.Status == membership.Leaving && held[m.ID]+p.clockSeats(m.ID) == 0 && !slices.Contains(p.clock.HandingOver, m.ID):
			step.Remove = append(step.Remove, m.ID)
			if live {
				step.Drain = append(step.Drain, m.ID)
			}
		case m.Status == membership.Active:
			step.Leave = append(step.Leave, m.ID)
			remaining++
		default:
			remaining++
		}
	}
	step.Progress.Done = remaining == 0 && step.Progress.Replicas == 0
	if len(step.Leave)+len(step.Remove) == 0 {
		return step, nil
	}
	return step, p.checkStep(request, step)
}

func (p Picture) targets(request DecommissionRequest) (targets []membership.Member, err error) {
	for _, id := range request.Nodes {
		if _, ok := p.view.Member(id); !ok {
			return nil, fmt.Errorf("the cluster has no node %d", id)
		}
	}
	for _, m := range p.view.Members {
		if m.Region == request.Region || slices.Contains(request.Nodes, m.ID) {
			targets = append(targets, m)
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("the cluster has no region %q", request.Region)
	}
	return targets, nil
}

// checkStep returns why a step of a retirement must not be taken now, or nil.
func (p Picture) checkStep(request DecommissionRequest, step Step) error {
	if !p.knowsEveryRange() {
		return errUnheard
	}
	ids := step.Progress.Nodes
	staying := map[string]bool{}
	anyLive := false
	for _, m := range p.view.Members {
		if m.StoresData() && !slices.Contains(ids, m.ID) {
			staying[m.Region] = true
			anyLive = anyLive || p.nodes[m.ID].Live
		}
	}
	if !anyLive {
		return errors.New("that would leave the cluster without a live node")
	}
	for _, id := range ids {
		if m, _ := p.view.Member(id); m.StoresData() && !staying[m.Region] && request.Region == "" {
			return fmt.Errorf("that would leave %s without a node; start another there first, or use 'regionfast region remove %[1]s'", m.Region)
		}
	}
	// A range needs a majority now, to change its members, and one among those that stay, in case no others replace them.
	// A full disk is no obstacle: it has the rows, and to move them may be the cure.
	remaining := test(votes).except(step.Remove...)
	lost := p.rangesShort(ids, func(r kv.RangeStatus) bool {
		return p.hasCurrentMajority(r, remaining) && p.keepsMajority(r, remaining, ids...)
	})
	if lost > 0 {
		return fmt.Errorf("that would leave %d of %d ranges without a live majority; first %s", lost, len(p.ranges), awaitOthers)
	}
	holdsSeat := func(id base.NodeID) bool { return p.clockSeats(id) > 0 }
	if slices.ContainsFunc(step.Remove, holdsSeat) && !p.timeHasMajority(test(stays).except(step.Remove...)) {
		return fmt.Errorf("after that %s; first %s", tooFewTimeServers, awaitOthers)
	}
	return p.checkSafety(request, ids)
}
