package main

import (
	"testing"
	"time"
)

func TestAHungPaymentFailsUnlessItsOwnNodeWasOutThroughout(t *testing.T) {
	const long, short = time.Minute, 35 * time.Second
	own, other := []string{"own"}, []string{"other"}
	for _, each := range []struct {
		fault Fault
		want  string
	}{
		{Fault{Name: "long-absence", End: long, Nodes: own}, "SKIP"},
		{Fault{Name: "long-absence", End: short, Nodes: own}, "FAIL"},
		{Fault{Name: "long-absence", End: long, Nodes: other}, "FAIL"},
		{Fault{Name: "cut-region", End: long, To: long, Nodes: own, NoMajority: own}, "SKIP"},
		{Fault{Name: "cut-region", End: long, To: short, Nodes: own, NoMajority: own}, "FAIL"},
		{Fault{Name: "cut-region", End: long, To: long, Nodes: other, NoMajority: other}, "FAIL"},
		{Fault{Name: "decommission", End: long, Nodes: own}, "FAIL"},
	} {
		hung := &Txn{Node: "own", Start: time.Second, End: time.Second + patience, Code: "hung", Legs: []*Leg{{}}}
		c := &checker{History: &History{Txns: []*Txn{hung}, Faults: []*Fault{&each.fault}}, tested: map[string]int{}}
		c.checkErrors()
		if got, _ := c.verdict("D16"); got != each.want {
			t.Errorf("%s, and not %s, beside %+v", got, each.want, each.fault)
		}
	}
}

func TestALateRecoveryOnAStarvedMachineDoesNotPass(t *testing.T) {
	for took, want := range map[when]string{9 * time.Second: "PASS", 11 * time.Second: "FAIL"} {
		h := &History{Probes: []*Probe{{Done: took}}, Samples: []*Sample{{}, {At: time.Minute, Chunks: 100, Late: 50}}}
		c := &checker{History: h, tested: map[string]int{"B3": 1}} // an earlier loss was in time
		c.checkRecovery(&Fault{LostRegion: true, Limit: 10 * time.Second}, "")
		if got, _ := c.verdict("B3"); got != want {
			t.Errorf("%s, and not %s, after %v", got, want, took)
		}
	}
}
