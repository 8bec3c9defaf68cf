package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/catchup"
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

func TestGreetingsAreNotPacedWhileTwoNodesCannotVote(t *testing.T) {
	w := newStill(t)
	w.start()
	w.store.flows.setGreetingRate(1)
	line := w.flowTo(1)
	line.nodeFlow.greetings.Take(w.loop.Now, 100)
	w.enqueue(1, catchup.Greeting, waiter{follower: &follower{queued: catchup.Greeting}})
	sound := liveness.Peer{Live: true}
	inDoubt := liveness.Peer{Live: true, Caveats: liveness.Caveats{InDoubt: true}}
	for _, c := range []struct {
		greeted, other liveness.Peer
		paced          bool
	}{{inDoubt, sound, true}, {sound, inDoubt, true}, {inDoubt, inDoubt, false}, {inDoubt, liveness.Peer{}, false}} {
		w.peers.View.Peers[1], w.peers.View.Peers[3] = c.greeted, c.other
		if _, p := line.first(w.loop.Now, w.pacesGreetings(1)); (p == 0) != c.paced {
			t.Errorf("%+v: the next turn is for priority %d", c, p)
		}
	}
}
