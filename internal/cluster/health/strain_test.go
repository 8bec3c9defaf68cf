package health

import (
	"testing"
	"time"
)

func TestANodeIsNotSickForBeingTheFirstOfStarvedNodesToQueue(t *testing.T) {
	for _, c := range []struct {
		name       string
		own, peers Measures
		lost       int
		sick       bool
	}{
		{"its peers queue too", cpu(171*ms, 1000*ms), cpu(27*ms, 1000*ms), 0, false},
		{"its peers have a lost region's work", cpu(48*ms, 1000*ms), cpu(2*ms, 960*ms), 1, false},
		{"it gets far less than they do", cpu(171*ms, 300*ms), cpu(27*ms, 1000*ms), 1, true},
		{"it is all but stopped, and they are not", cpu(400*ms, 90*ms), cpu(ms, 100*ms), 1, true},
	} {
		w := &ward{judge: newJudge()}
		w.pass(10*time.Second, cpu(ms, 2000*ms), cpu(ms, 2000*ms), ShortOfCPU)
		peers := make([]Peer, 4)
		for i := range peers {
			peers[i] = Peer{Live: i >= c.lost, Report: Report{Measures: c.peers}}
		}
		var had time.Duration
		for range 20 {
			w.lookAtPeers(w.now, peers)
			had += w.pass(round, c.own, c.peers, ShortOfCPU)
		}
		if (had > 0) != c.sick {
			t.Errorf("%s: it was short of CPU for %v", c.name, had)
		}
	}
}
