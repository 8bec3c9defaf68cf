package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
)

func TestAFailoverPutsOffOnlyAFewCheckpoints(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.commit(firstTxn, "a")
	lost := liveness.Peer{Incarnation: 1, Active: true, LastLive: w.loop.Now}
	w.peers.View = &liveness.View{Peers: map[base.NodeID]liveness.Peer{1: lost}}
	for range maxSkippedCheckpoints {
		w.checkpointUnlessBusy()
		if len(w.unsaved) == 0 {
			t.Fatal("a checkpoint began during a failover")
		}
	}
	w.checkpointUnlessBusy()
	if len(w.unsaved) > 0 {
		t.Error("failovers can put checkpoints off for ever")
	}
}
