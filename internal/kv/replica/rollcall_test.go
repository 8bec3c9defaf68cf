package replica

import (
	"testing"

	"regionfast/internal/base"
)

func TestARollCallDoesNotCountAVoterThatWasRemovedEarlier(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	delete(w.peers.View.Peers, 3)
	if l.reliesOn([]base.NodeID{3}) {
		t.Fatal("it relies on node 3, though node 1 has the whole log")
	}
	w.removeNode(1)
	if !l.reliesOn([]base.NodeID{3}) {
		t.Error("it counts on the disk of node 1, which can never be used again")
	}
}
