package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv/replica/wire"
)

func (w *still) removeNode(removed base.NodeID) {
	w.cfg.Removed = func(node base.NodeID) bool { return node == removed }
}

// The removed node may still run, and lead. It must get no acknowledgement from a voter after that voter's answer.
func TestAPollThatSkipsANodeIsAnsweredOnlyByThoseWhoIgnoreIt(t *testing.T) {
	w := newStill(t)
	w.start()
	ask := func() bool {
		w.dispatch(base.Process{Node: 1, Incarnation: 1}, &wire.Message{
			Kind: wire.Poll, Range: 1, Descriptor: w.descriptor, Body: codec.Append(nil, &wire.NodeList{3}),
			Message: raftpb.Message{From: uint64(w.member(1)), To: uint64(w.member(2))},
		})
		return w.said(wire.Polled)
	}
	if ask() {
		t.Error("it answers while it would still follow the node that was skipped")
	}
	w.removeNode(3)
	if !ask() {
		t.Error("it does not answer")
	}
	w.dispatch(base.Process{Node: 3, Incarnation: 1}, &wire.Message{Kind: wire.Raft, Range: 1, Message: raftpb.Message{
		Type: raftpb.MsgHeartbeat, From: uint64(w.member(3)), To: uint64(w.member(2)), Term: 99,
	}})
	w.settle()
	if w.replicas[1].term() == 99 {
		t.Error("it follows a node that has been removed")
	}
}
