package replica

import (
	"testing"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
)

// Four voters in three regions survive the loss of no region, and three would. But the time servers have yet to spread.
func TestAnIdleRangeThatAwaitsTimeToDropAVoterLooksAgain(t *testing.T) {
	w := newStill(t)
	w.descriptor.Add(4, directory.Voter)
	w.peers.View.Peers[4] = w.peers.View.Peers[1]
	w.peers.Cluster = placement.NewCluster([]placement.Node{
		{ID: 1, Region: "a", Live: true, Fit: true}, {ID: 2, Region: "b", Live: true, Fit: true},
		{ID: 3, Region: "c", Live: true, Fit: true}, {ID: 4, Region: "c", Live: true, Fit: true},
	})
	asked := false
	w.cfg.TimeTolerance = func() placement.Tolerance {
		asked = true
		return placement.Tolerance{}
	}
	l := w.serving()
	l.tickLease()
	l.shape.StartMoving()
	unfinished := l.shape.TickPlacement()
	if !asked || l.shape.Changing() != 0 {
		t.Fatal("it does not wait")
	} else if !unfinished {
		t.Error("it asks for no tick")
	}
}
