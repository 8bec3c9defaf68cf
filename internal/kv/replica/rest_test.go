package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/replica/reshape"
)

// Its home is down, and its lease has come back to the replica that was relieved of it.
func TestAnIdleRangeIsTickedUntilItsRestEnds(t *testing.T) {
	w := newStill(t)
	w.descriptor.Home = "lost"
	l := w.serving()
	for _, node := range []base.NodeID{1, 3} {
		w.peers.View.Peers[node] = liveness.Peer{Live: true, Received: liveness.Support{Epoch: 7, Until: 2 * stillTime}}
		l.follower(w.member(node)).epoch = 7
	}
	l.tickLease()
	l.shape.RestsTo = w.loop.Now + reshape.ReliefRest
	for w.loop.Now < l.shape.RestsTo {
		l.r.due = 0
		if l.shape.TickPlacement() {
			t.Fatal("it is not idle")
		} else if l.r.due == 0 {
			t.Fatalf("it has no tick coming, %v before the end", l.shape.RestsTo-w.loop.Now)
		}
		w.loop.Now = l.r.due
	}
	if w.loop.Now != l.shape.RestsTo {
		t.Errorf("its tick is %v late", w.loop.Now-l.shape.RestsTo)
	}
}
