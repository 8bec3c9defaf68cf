package main

import (
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/server/admin"
)

func TestStatusAndNodeListNameSickNodesAndReducedSafety(t *testing.T) {
	sick := admin.Node{
		ID: 7, Region: "us-east", Live: true, Sick: true, Vitals: &admin.Vitals{State: "ready"},
		Conditions: []admin.Condition{{Kind: "slow disk", Detail: "its syncs take 2s"}},
	}
	report := admin.Report{Nodes: []admin.Node{sick}, Warnings: []string{"Safety is reduced"}}
	var out strings.Builder
	printStatus(&out, report)
	printNodes(&out, report)
	for _, want := range []string{
		"Node 7, in us-east, is sick", "slow disk: its syncs take 2s", "Safety is reduced", "\tsick, slow disk\t",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from\n%s", want, &out)
		}
	}
}

func TestStatusNamesTheNodesThatAreNotProtected(t *testing.T) {
	report := admin.Report{Regions: []admin.Region{{Name: "east"}, {Name: "west"}}}
	for i, w := range []clock.Witnesses{clock.FarWitness, clock.NearWitnesses, clock.NearUntilRise, clock.NoWitnesses} {
		report.Nodes = append(report.Nodes, admin.Node{ID: base.NodeID(i + 1), Vitals: &admin.Vitals{Witnesses: w}})
	}
	var out strings.Builder
	printStatus(&out, report)
	for want, shown := range map[string]bool{
		"node 1": false, "node 2, as --witness-in-another-region is false": true,
		"node 3, as a witness in another region is the default only after": true, "node 4, as --clocks-never-stop": true,
	} {
		if strings.Contains(out.String(), want) != shown {
			t.Errorf("%q should be shown: %t, in\n%s", want, shown, &out)
		}
	}
}
