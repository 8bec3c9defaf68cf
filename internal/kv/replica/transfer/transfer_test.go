package transfer

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/wire"
)

// greeting is always in line to be greeted.
type greeting struct{ Waiter }

func (greeting) Waits(p catchup.Priority) bool { return p == catchup.Greeting }

// shardOfNode2 shares a range with nodes 1 and 3.
func shardOfNode2() env.Shard {
	cfg := &config.Config{Self: base.Process{Node: 2}, Host: host.Machine{}}
	cfg.Liveness = liveness.New(liveness.Config{Self: cfg.Self, Host: cfg.Host})
	s := env.Shard{Config: cfg, Loop: &loop.Loop{Now: time.Hour}, Peers: new(peers.Peers)}
	s.Loop.Init(cfg, host.ShardPort, nil)
	s.Peers.Init(cfg, s.Loop)
	s.Peers.View.Peers = map[base.NodeID]liveness.Peer{}
	var shared directory.Descriptor
	for node := base.NodeID(1); node <= 3; node++ {
		shared.Add(node, directory.Voter)
	}
	s.Peers.Meet(&shared)
	return s
}

func TestGreetingsAreNotPacedWhileTwoNodesCannotVote(t *testing.T) {
	var links Links
	links.Init(0)
	w := NewFlows(shardOfNode2(), &links)
	links.SetGreetingRate(1)
	line := w.flowTo(1)
	line.nodeFlow.greetings.Take(w.Loop.Now, 100)
	w.Enqueue(1, catchup.Greeting, greeting{})
	sound := liveness.Peer{Live: true}
	inDoubt := liveness.Peer{Live: true, Caveats: liveness.Caveats{InDoubt: true}}
	for _, c := range []struct {
		greeted, other liveness.Peer
		paced          bool
	}{{inDoubt, sound, true}, {sound, inDoubt, true}, {inDoubt, inDoubt, false}, {inDoubt, liveness.Peer{}, false}} {
		w.Peers.View.Peers[1], w.Peers.View.Peers[3] = c.greeted, c.other
		if _, p := line.first(w.Loop.Now, w.pacesGreetings(1)); (p == 0) != c.paced {
			t.Errorf("%+v: the next turn is for priority %d", c, p)
		}
	}
}

type largeSnapshot struct{ Waiter }

func (largeSnapshot) IsLarge() bool { return true }

func TestAFlowCarriesOneLargeSnapshotAtATime(t *testing.T) {
	var links Links
	links.Init(0)
	first, second := NewFlows(shardOfNode2(), &links).flowTo(1), NewFlows(shardOfNode2(), &links).flowTo(1)
	now := time.Hour
	expect := func(line *shardQueue, p catchup.Priority, want bool, what string) {
		t.Helper()
		if line.mayFeed(now, largeSnapshot{}, p) != want {
			t.Errorf("%s: may go is not %v", what, want)
		}
	}
	expect(first, catchup.Safe, true, "the first")
	expect(second, catchup.Safe, false, "beside it")
	expect(second, catchup.Needed, true, "one that a quorum needs")
	first.stopCarrying(catchup.Safe)
	expect(second, catchup.Safe, true, "after its end")
	now += carrierLasts
	expect(first, catchup.Safe, true, "after the other has fallen silent")
	expect(second, catchup.NoSpare, true, "a more urgent one")
}

func TestAStateWithAGapIsNotJoined(t *testing.T) {
	receiver := NewReceiver(NewFlows(shardOfNode2(), nil), nil)
	piece := func(index uint64, rows []byte) []byte {
		c := &wire.SnapshotChunk{State: []byte{1}, Rows: rows}
		whole, _ := receiver.joinState(&wire.Message{Nonce: 9, Message: raftpb.Message{Index: index}, Chunk: c})
		return whole
	}
	piece(0, nil)
	if piece(2, []byte{}) != nil {
		t.Error("the state lacks a piece, and may still decode")
	}
}
