package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// newHalf is range 3, which range 1 is about to split off. Another shard opens it, and first does whatever came earlier.
type newHalf struct {
	*still
	home       *shard
	descriptor *directory.Descriptor
	parent     *replica
}

func newNewHalf(t *testing.T) *newHalf {
	w := newStill(t)
	split := splitOf(w.descriptor)
	h := &newHalf{still: w, home: w.store.shard(3), descriptor: split.Descriptors[1], parent: w.follower(split)}
	h.home.loop.Now, h.home.peers.View, h.home.peers.Cluster = w.loop.Now, w.peers.View, w.peers.Cluster
	return h
}

func (h *newHalf) applySplit() { h.parent.raft.ForceCommit(h.parent.log.LastIndex()) }

func (h *newHalf) emptyInbox() {
	for events := h.home.loop.Take(); len(events) > 0; events = h.home.loop.Take() {
		for _, e := range events {
			e.Do()
		}
	}
}

func (h *newHalf) hearLeader(m wire.Message) {
	m.Range, m.From, m.To = 3, uint64(h.member(1)), uint64(h.member(2))
	h.home.dispatch(base.Process{Node: 1}, &m)
	h.home.settle()
	h.home.rows.Commit()
}

// twoChunks returns a snapshot of a state, with the row "g" in its first chunk and "p" in its last.
func twoChunks(t *testing.T, of *state.State) (chunks [2]wire.Message) {
	sender := newStill(t)
	sender.rows.Batch.Put("g", base.Version{Time: 9}, []byte("row"))
	sender.rows.Batch.Put("p", base.Version{Time: 9}, []byte("row"))
	sender.rows.Commit()
	export := sender.cfg.Rows.Export(of.Descriptor.Span)
	defer export.Close()
	for i := range chunks {
		rows, last, err := export.Next(1 + i<<10)
		assert.NoError(err, "exporting")
		chunks[i] = wire.Message{Kind: wire.Chunk, Nonce: 9, Chunk: &wire.SnapshotChunk{Rows: rows, Last: last}}
		chunks[i].Index = uint64(i)
	}
	chunks[0].Chunk.State = codec.Append(nil, of)
	return chunks
}

// The snapshot is from after a discard, and begins before the half is open. The half then gets that discard by its log.
func TestANewHalfDoesNotDiscardTheRowsOfItsSnapshot(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		h := newNewHalf(t)
		later := state.New(h.descriptor.Next())
		later.Applied, later.AppliedTerm, later.Discarded = 50, 2, later.Descriptor.Generation
		chunks := twoChunks(t, later)
		h.applySplit()
		h.hearLeader(chunks[0])
		h.emptyInbox()
		if repeated {
			h.hearLeader(chunks[0])
		}
		discard := &state.Command{Kind: state.Discard, Time: 5, Descriptors: []*directory.Descriptor{later.Descriptor}}
		h.hearLeader(wire.Message{Kind: wire.Raft, Message: raftpb.Message{
			Type: raftpb.MsgApp, Term: 2, Index: state.FirstIndex, LogTerm: state.FirstTerm, Commit: state.FirstIndex + 1,
			Entries: []raftpb.Entry{{Term: 2, Index: state.FirstIndex + 1, Data: codec.Append(nil, discard)}},
		}})
		h.hearLeader(chunks[1])
		in := h.home.receiver.Of(3)
		if row, _ := h.home.rows.Get("g", stillTime); in != nil && in.Installing && row == nil {
			t.Errorf("first chunk repeated: %t; the snapshot is installed without that chunk's row", repeated)
		}
	}
}

// A restart would serve a state that stayed without its rows, or give it keys that another range has by then.
func TestANewHalfThatIsGivenUpLeavesNoState(t *testing.T) {
	ways := map[string]func(h *newHalf, first wire.Message, merged *directory.Descriptor){
		"an eviction": func(h *newHalf, first wire.Message, merged *directory.Descriptor) {
			h.hearLeader(first) // which is refused, as range 1 still has the keys
			h.applySplit()
			h.home.evict(3, merged)
		},
		"an unwanted snapshot": func(h *newHalf, first wire.Message, merged *directory.Descriptor) {
			h.applySplit()
			h.hearLeader(first)
			h.cfg.Directory.Learn(&directory.Entry{Descriptor: merged})
			h.home.receiver.Expire()
		},
	}
	for name, giveUp := range ways {
		h := newNewHalf(t)
		h.rows.Batch.Put("x", base.Version{Time: 1}, []byte("row"))
		merged := h.descriptor.Next()
		merged.ID, merged.Span = 1, base.Everything
		giveUp(h, twoChunks(t, state.New(h.descriptor))[0], merged)
		h.emptyInbox()
		h.home.rows.Commit()
		saved := false
		assert.NoError(h.cfg.Rows.Meta(func(name string, _ []byte) { saved = saved || name == storage.StateName(3) }), "reading")
		row, _ := h.home.rows.Get("x", stillTime)
		if owner := h.store.storage.Spans.Owner("x"); saved && (owner != 3 || row == nil) {
			t.Errorf("after %s its state is saved, but its row is %q, in range %d", name, row, owner)
		}
	}
}
