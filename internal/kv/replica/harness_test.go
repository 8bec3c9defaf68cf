package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// still is one shard of node 2, in a world that stands still. Nothing runs but what a test calls, so it can be put in
// states that the simulator reaches once in many thousand runs, or never. Nodes 1 and 3 are live, and have its support.
type still struct {
	host.Machine
	*shard
	descriptor *directory.Descriptor // of range 1, which has a voter on each node
	sent       []*wire.Message
	announced  map[base.NodeID][]*wire.Announcement // those among them, by receiver
	polls      []*wire.Message                      // likewise, those of the last round
	replies    []rpc.Reply

	lastRequest uint64
	initial     *state.State // what the replica starts from, if not an empty range
}

const (
	stillNow  = time.Hour
	stillTime = base.Timestamp(10 * time.Hour)
)

type stillClock struct {
	stopped bool
	ahead   base.Timestamp // of stillTime
}

func (stillClock) Past() base.Timestamp { return 0 }

func (stillClock) NotePast(base.Timestamp) {}

func (c stillClock) Now() (base.Interval, bool) {
	if c.stopped {
		return base.Interval{}, false
	}
	return base.Interval{Earliest: stillTime + c.ahead, Latest: stillTime + c.ahead + 1}, true
}

func newStill(t *testing.T) *still {
	w := &still{descriptor: &directory.Descriptor{ID: 1, Generation: 1, Span: base.Everything}}
	w.announced = map[base.NodeID][]*wire.Announcement{}
	view := &liveness.View{Peers: map[base.NodeID]liveness.Peer{}}
	var nodes []placement.Node
	for node := base.NodeID(1); node <= 3; node++ {
		w.descriptor.Add(node, directory.Voter)
		view.Peers[node], nodes = liveness.Peer{Live: true, Given: 7}, append(nodes, placement.Node{ID: node, Live: true, Fit: true})
	}
	log, err := raftlog.Open(raftlog.Options{Dir: "log", SegmentBytes: 8 << 10, FS: vfs.NewMem()})
	assert.NoError(err, "opening the log")
	rows, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Memory: 32 << 20, Repeatable: true})
	assert.NoError(err, "opening the rows")
	self, cluster := base.Process{Node: 2, Incarnation: 1}, placement.NewCluster(nodes)
	st, err := Open(Config{
		Self: self, Limits: DefaultLimits, Host: w, Network: w, Detours: w, Clock: stillClock{},
		Log: log, Rows: rows, Logger: slog.New(slog.DiscardHandler),
		Liveness:  liveness.New(liveness.Config{Self: self, Host: w}),
		Directory: directory.New(directory.Config{Self: self, Host: w}),
		Cluster:   func() *placement.Cluster { return cluster },
	})
	assert.NoError(err, "opening the store")
	w.shard = st.shard(1)
	w.loop.Now, w.peers.View, w.peers.Cluster = stillNow, view, cluster
	t.Cleanup(func() {
		for _, s := range st.shards {
			s.close()
		}
		rows.Close()
	})
	return w
}

func (w *still) Now() time.Duration { return stillNow }

func (w *still) Send(to base.NodeID, _ host.Class, port host.Port, data []byte) {
	for message := range codec.EachSized(slices.Clone(data)) {
		c := codec.Reader(message)
		if port == host.ReplyPort {
			w.replies = append(w.replies, rpc.Reply{})
			w.replies[len(w.replies)-1].Code(c)
			continue
		}
		m := new(wire.Message)
		codec.Uint(c, &m.Kind)
		switch m.Kind {
		case wire.AppendKind:
			var a wire.Append
			a.Code(c)
			*m = a.Message()
		case wire.AckKind:
			var a wire.Ack
			a.Code(c)
			*m = a.Message()
		default:
			m.Code(c)
		}
		w.sent = append(w.sent, m)
		if m.Kind == wire.Poll {
			w.polls = slices.DeleteFunc(w.polls, func(old *wire.Message) bool { return old.Nonce != m.Nonce })
			w.polls = append(w.polls, m)
		}
		if m.Kind == wire.Announce {
			w.announced[to] = append(w.announced[to], m.Announcement)
		}
	}
}

// said ends the turn, and reports whether it sent a kind of message.
func (w *still) said(kind wire.Kind) (said bool) {
	w.sent = nil
	w.settle()
	w.flush()
	for _, m := range w.sent {
		said = said || m.Kind == kind
	}
	return said
}

// polled returns the replicas that have been asked in the last round of a poll.
func (w *still) polled() (asked []directory.ReplicaID) {
	w.flush()
	for _, m := range w.polls {
		asked = append(asked, m.Receiver())
	}
	return asked
}

func (w *still) member(node base.NodeID) directory.ReplicaID { return w.descriptor.Replicas[node-1].ID }

func (w *still) start() *replica {
	w.store.storage.Spans.Set(w.descriptor)
	return w.open(cmp.Or(w.initial, state.New(w.descriptor)), lease.Voter{})
}

// hear takes a message from another node's replica of range 1.
func (w *still) hear(from base.NodeID, m wire.Message) {
	m.Range, m.From, m.To = 1, uint64(w.member(from)), uint64(w.member(2))
	w.dispatch(base.Process{Node: from}, &m)
	w.settle()
}

// hearRaft takes a message of Raft's in the form in which a node would send it.
func (w *still) hearRaft(from base.NodeID, m raftpb.Message) {
	address := wire.Address{Range: 1, From: w.member(from), To: w.member(2)}
	var typed codec.Message
	switch {
	case m.Type == raftpb.MsgApp:
		after := raftlog.Position{Term: m.LogTerm, Index: m.Index}
		typed = &wire.Append{
			Address: address, Append: consensus.Append{Term: m.Term, After: after, Commit: m.Commit, Entries: m.Entries},
		}
	case m.Type == raftpb.MsgAppResp && !m.Reject:
		typed = &wire.Ack{Address: address, Term: m.Term, Index: m.Index}
	default:
		w.hear(from, wire.Message{Kind: wire.Raft, Message: m})
		return
	}
	w.hearTyped(from, typed)
}

func (w *still) hearTyped(from base.NodeID, m codec.Message) {
	w.receive(&loop.Event{From: base.Process{Node: from}, Message: codec.AppendSized(nil, m)})
	w.takeArrived()
	w.settle()
}

// follower starts the replica, and has it follow node 1 in term 2, with some commands that have not committed.
func (w *still) follower(commands ...*state.Command) *replica {
	r, m := w.start(), raftpb.Message{Type: raftpb.MsgApp, Term: 2, Index: state.FirstIndex, LogTerm: state.FirstTerm}
	for i, command := range commands {
		m.Entries = append(m.Entries, raftpb.Entry{Term: 2, Index: m.Index + 1 + uint64(i), Data: codec.Append(nil, command)})
	}
	w.hearRaft(1, m)
	assert.That(r.bound(), "the follower is not bound")
	return r
}

func (w *still) sync() {
	synced, err := w.cfg.Log.Sync()
	assert.NoError(err, "syncing")
	w.store.syncer.End(synced)
	w.takeSynced()
	w.settle()
}

// elect has node 1 hand over to the replica, and node 3 and any later ones vote for it.
func (w *still) elect(r *replica) {
	w.hearRaft(1, raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: r.term()})
	w.sync()
	for node := base.NodeID(3); r.lead == nil && int(node) <= len(w.descriptor.Replicas); node++ {
		w.hearRaft(node, raftpb.Message{Type: raftpb.MsgVoteResp, Term: r.term()})
	}
	assert.That(r.lead != nil, "the replica was not elected")
}

// chunk sends the first piece of a snapshot of an empty range.
func (w *still) chunk(of *state.State, c wire.SnapshotChunk) {
	c.Rows = w.exported(of.Descriptor.Span)
	c.State = codec.Append(nil, of)
	w.hear(1, wire.Message{Kind: wire.Chunk, Nonce: 9, Chunk: &c})
}

// exported returns a chunk with this node's rows of a span.
func (w *still) exported(span base.Span) []byte {
	export := w.cfg.Rows.Export(span)
	defer export.Close()
	rows, _, _ := export.Next(1 << 10)
	return rows
}

// writeOffAllBut gives the node an operator's order. As in a real one, every other member is missing.
func (w *still) writeOffAllBut(id uint64, survivors ...base.NodeID) {
	missing := slices.DeleteFunc(w.peers.Cluster.IDs(), func(node base.NodeID) bool { return slices.Contains(survivors, node) })
	w.store.repair.Obey(&repair.Order{ID: id, Survivors: survivors, Missing: missing, Until: w.loop.Now + repair.OrderTTL})
}
