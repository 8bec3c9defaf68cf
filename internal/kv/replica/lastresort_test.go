package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/wire"
)

// This node has dropped its replica on news of a merge, of which no survivor has the result.
func TestASurvivorAnswersThePollOfARangeThatItThinksHasEnded(t *testing.T) {
	w := newStill(t)
	w.descriptor.Add(4, directory.Voter)
	w.descriptor.Add(5, directory.Voter)
	tombstone := raftlog.State{Replica: uint64(w.member(2)), Destroyed: true, MinElectableTerm: repair.RangeEnded}
	w.cfg.Log.Group(1).SetState(tombstone)
	ask := func(survivors ...base.NodeID) bool {
		w.writeOffAllBut(0, survivors...)
		w.dispatch(base.Process{Node: 1, Incarnation: 1}, &wire.Message{
			Kind: wire.Poll, Range: 1, Descriptor: w.descriptor,
			Message: raftpb.Message{From: uint64(w.member(1)), To: uint64(w.member(2))},
		})
		return w.said(wire.Polled)
	}
	if ask(1, 2, 3) {
		t.Error("it answers although old voters could then bring the range back by themselves")
	}
	delete(w.peers.View.Peers, 3)
	if !ask(1, 2) {
		t.Error("it leaves the last replica of those keys in doubt for ever")
	}
}
