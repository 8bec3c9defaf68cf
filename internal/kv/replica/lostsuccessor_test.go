package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/wire"
)

// All voters of the range survive. It was merged into one that was only on lost nodes.
func TestASurvivorAnswersThePollOfARangeWhoseSuccessorIsLost(t *testing.T) {
	for _, hasSuccessor := range []bool{false, true} {
		w := newStill(t)
		w.cfg.Log.Group(1).SetState(raftlog.State{Replica: uint64(w.member(2)), Destroyed: true, MinElectableTerm: repair.RangeEnded})
		if hasSuccessor {
			w.store.storage.Spans.Set(&directory.Descriptor{ID: 2, Generation: 9, Span: base.Everything})
		}
		w.writeOffAllBut(7, 1, 2, 3)
		w.loop.Now += repair.InventoryAfter
		w.dispatch(base.Process{Node: 1, Incarnation: 1}, &wire.Message{
			Kind: wire.Poll, Range: 1, Descriptor: w.descriptor,
			Message: raftpb.Message{From: uint64(w.member(1)), To: uint64(w.member(2))},
		})
		if answers := w.said(wire.Polled); answers == hasSuccessor || answers != (w.store.Waiver() == 7) {
			t.Errorf("it has the successor: %t; it answers: %t; its waiver is %d", hasSuccessor, answers, w.store.Waiver())
		}
	}
}

// The range may have moved to such a node, and only the lost voters knew.
func TestAPollWithoutLostVotersAsksTheOtherSurvivors(t *testing.T) {
	w := newStill(t)
	w.peers.Cluster = placement.NewCluster([]placement.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}})
	delete(w.peers.View.Peers, 3)
	w.writeOffAllBut(0, 1, 2, 4)
	w.doubter()
	if waiting := w.polled(); !slices.Contains(waiting, wire.AnyReplica(4)) {
		t.Errorf("it has asked only %v", waiting)
	}
}

// The news of a waiver may be lost. A node that lacked it would go on using indexes that lag their tables.
func TestASurvivorHearsOfAWaiverBeforeItAnswersThePoll(t *testing.T) {
	poller := newStill(t)
	delete(poller.peers.View.Peers, 3)
	poller.writeOffAllBut(7, 1, 2)
	poller.doubter()
	poller.flush()
	polls := poller.polls
	if len(polls) == 0 {
		t.Fatal("it has not polled")
	}
	w := newStill(t)
	polls[0].From, polls[0].To = polls[0].To, polls[0].From
	w.dispatch(base.Process{Node: 1, Incarnation: 1}, polls[0])
	if answers := w.said(wire.Polled); !answers || w.store.Waiver() != 7 {
		t.Errorf("it answers: %t; its waiver is %d", answers, w.store.Waiver())
	}
}
