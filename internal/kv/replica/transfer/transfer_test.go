package transfer

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/workerpool"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/logsync"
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

// Each sync wakes the shard that has asked for it. So the two would spin for as long as a snapshot's file is written.
func TestAProbeThatWaitsOnlyForAFileAsksForNoSync(t *testing.T) {
	s := shardOfNode2()
	log, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Dir: "log"})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	s.Config.Log, s.Syncer = log, new(logsync.Syncer)
	w := NewFlows(s, new(Links))
	w.filler.given.Add(1)
	log.SetNote("some", []byte("bytes"))
	w.OnProbe(1, &wire.Message{Kind: wire.Probe, Probe: new(catchup.Answer)}, 0)
	w.Run()
	if !w.AwaitsSync() {
		t.Error("it asks for no sync, though the log has news")
	}
	s.Syncer.End(log.Written())
	w.Run()
	if w.AwaitsSync() || len(w.probes) != 1 {
		t.Errorf("it holds %d probes, and asks for a sync: %v", len(w.probes), w.AwaitsSync())
	}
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

func TestAFastFlowCarriesSeveralLargeSnapshots(t *testing.T) {
	var links Links
	links.Init(0)
	first := NewFlows(shardOfNode2(), &links).flowTo(1)
	now := time.Hour
	for ; first.nodeFlow.Speed(now) < mostCarriers*speedPerCarrier; now += time.Millisecond {
		if allowed, _ := first.flow.Allow(now, false); allowed > 0 {
			first.flow.Answered(now, now, 0, catchup.Answer{Probe: first.flow.Sent(now, allowed)})
		}
	}
	carriers := 0
	for range 2 * mostCarriers {
		if NewFlows(shardOfNode2(), &links).flowTo(1).mayFeed(now, largeSnapshot{}, catchup.Safe) {
			carriers++
		}
	}
	if carriers != mostCarriers {
		t.Errorf("it carries %d", carriers)
	}
}

// steppedHost has a clock that the test moves, and runs no task until it is told to.
type steppedHost struct {
	host.Machine
	now   time.Duration
	tasks []func()
}

func (h *steppedHost) Now() time.Duration { return h.now }
func (h *steppedHost) Go(task func())     { h.tasks = append(h.tasks, task) }

func (h *steppedHost) Send(base.NodeID, host.Class, host.Port, []byte) {}

// coldLog takes a millisecond for a few bytes.
type coldLog struct {
	host *steppedHost
	took *time.Duration
}

func (coldLog) Waits(catchup.Priority) bool      { return true }
func (coldLog) IsLarge() bool                    { return false }
func (coldLog) Ready(int, catchup.Priority) bool { return true }
func (coldLog) Prepare(int, catchup.Priority)    {}

func (l coldLog) Feed(int) (spent int, more bool) {
	l.host.now += time.Millisecond
	*l.took += time.Millisecond
	return 1, true
}

func TestAColdLogTakesAQuarterOfAShardInShortTurns(t *testing.T) {
	shard := shardOfNode2()
	h := &steppedHost{now: time.Hour}
	shard.Config.Host, shard.Config.Network = h, h
	var links Links
	links.Init(0)
	flows := NewFlows(shard, &links)
	var took time.Duration
	flows.Enqueue(1, catchup.Safe, coldLog{h, &took})
	for ; h.now < time.Hour+time.Second; h.now += time.Millisecond {
		before := took
		flows.Run()
		if took-before > 3*time.Millisecond {
			t.Fatalf("a turn took %v", took-before)
		}
	}
	if took < 150*time.Millisecond || took > 260*time.Millisecond {
		t.Errorf("it had the shard for %v of a second", took)
	}
}

func TestRowsAreReadBesideTheShardAndOnlyALittleAhead(t *testing.T) {
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "rows"})
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	batch := rows.NewBatch()
	for i := range 100 {
		batch.Put(base.Key(fmt.Sprint(i)), base.Version{Time: 1}, []byte("row"))
	}
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	shard := shardOfNode2()
	h := &steppedHost{now: time.Hour}
	shard.Config.Host = h
	shard.Loop.Init(shard.Config, host.ShardPort, workerpool.New(h, 1).Add(nil))
	r := reader{Shard: shard, budget: new(readBudget)}
	ahead := &readAhead{export: rows.Export(base.Everything)}
	defer r.end(ahead)
	if r.ready(ahead, demand{chunkBytes: 1, first: true}) || len(h.tasks) != 1 {
		t.Fatalf("the shard has read %d chunks, and started %d tasks", len(ahead.chunks), len(h.tasks))
	}
	h.tasks[0]()
	if len(ahead.chunks) != mostChunksAhead {
		t.Errorf("%d chunks have been read ahead", len(ahead.chunks))
	}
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
