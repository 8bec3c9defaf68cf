package admin

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/health"
	"regionfast/internal/kv"
)

// Each change leaves node 1 with two other votes, though every node is up.
func TestOnlyRealVotesCount(t *testing.T) {
	both := func(change func(*kv.NodeStatus)) func(*Picture) {
		return func(p *Picture) {
			for _, id := range []base.NodeID{4, 5} {
				n := p.nodes[id]
				change(&n)
				p.nodes[id] = n
			}
		}
	}
	full := health.Report{Conditions: []health.Condition{{Kind: health.DiskFull}}}
	for name, change := range map[string]func(*Picture){
		"behind":     func(p *Picture) { p.ranges[0].Behind = ids{4, 5} },
		"learners":   func(p *Picture) { p.ranges[0].Voters = []ids{{1, 2, 3, 7, 8}} },
		"old voters": func(p *Picture) { p.ranges[0].Voters = []ids{{1, 2, 3, 7, 8}, {1, 2, 3, 4, 5}} },
		"new voters": func(p *Picture) { p.ranges[0].Voters = []ids{{1, 2, 3, 4, 5}, {1, 2, 3, 7, 8}} },
		"drained":    both(func(n *kv.NodeStatus) { n.Stopping = true }),
		"in doubt":   both(func(n *kv.NodeStatus) { n.InDoubt = true }),
		"unfit":      both(func(n *kv.NodeStatus) { n.Unfit = true }),
		"cut off":    both(func(n *kv.NodeStatus) { n.Unreached = ids{2, 3} }),
		"full disks": both(func(n *kv.NodeStatus) { n.Health = full }),
	} {
		p := scene{ranges: spread[:1]}.picture()
		change(&p)
		if r := p.Report(); r.Survives || r.Ranges.Unavailable > 0 {
			t.Errorf("%s: status says: %s", name, r.Verdict)
		}
		if p.CheckStop(1) == nil {
			t.Errorf("%s: node 1 may be stopped", name)
		}
		dead := p.nodes[1]
		dead.Live = false
		p.nodes[1] = dead
		if _, err := p.NextStep(DecommissionRequest{Nodes: ids{1}}); err == nil && name != "full disks" {
			t.Errorf("%s: node 1 may be removed once it has stopped", name)
		}
	}
}

func TestADrainCountsTheVotersThatWillRemain(t *testing.T) {
	if (scene{ranges: spread, leaving: ids{2}, down: ids{3}}).picture().CheckStop(4) == nil {
		t.Error("node 4 may be stopped, though nodes 1 and 5 are no majority once node 2 has left")
	}
}

func TestThreeCopiesThatOutliveARegionAreNotAllCopies(t *testing.T) {
	p := scene{ranges: spread[:1]}.picture()
	p.ranges[0].Copies = ids{1, 2, 3, 4, 5}
	if !p.HasAllCopies() {
		t.Error("five copies are not enough")
	}
	p.ranges[0].Copies, p.ranges[0].Voters = ids{1, 2, 3}, []ids{{1, 2, 3}}
	if !p.Report().Survives || p.HasAllCopies() {
		t.Errorf("with three copies it has all: %t. Status says: %s", p.HasAllCopies(), p.Report().Verdict)
	}
}
