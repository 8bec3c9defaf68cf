package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// splitOf returns a command that gives the keys from "f" on to range 3.
func splitOf(d *directory.Descriptor) *state.Command {
	left, right := d.Next(), d.Next()
	left.Span.End = "f"
	right.ID = 3
	right.Span.Start = "f"
	return &state.Command{Kind: state.Split, Descriptors: []*directory.Descriptor{left, right}}
}

// It will need a snapshot, which may be from past the split. It would then never have held the new range.
func TestAReplicaThatCannotApplyASplitDoesNotHelpToCommitIt(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	right := &directory.Descriptor{ID: 2, Generation: 9, Span: base.Span{Start: "m", End: base.MaxKey}}
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: w.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	w.store.storage.Spans.Set(right)
	merge := r.log.LastIndex()
	app := raftpb.Message{Type: raftpb.MsgApp, Term: 2, LogTerm: 2, Index: merge, Commit: merge}
	app.Entries = []raftpb.Entry{{Term: 2, Index: merge + 1, Data: codec.Append(nil, splitOf(merged))}}
	w.hearRaft(1, app)
	if r.stall == nil || r.log.LastIndex() != merge {
		t.Fatalf("it has stalled: %t, and its log ends at %d", r.stall != nil, r.log.LastIndex())
	}
	app.Commit++
	w.hearRaft(1, app)
	if r.log.LastIndex() != merge+1 {
		t.Error("it refuses a split that others have committed")
	}
}

// The snapshot is of a left half that has been dropped, so the replica clears its rows.
func TestASnapshotOfADiscardedHalfSparesTheOther(t *testing.T) {
	for _, recovering := range []bool{false, true} {
		w := newStill(t)
		split := splitOf(w.descriptor)
		r := w.follower(split)
		if recovering {
			r.raft.Stop()
			w.repair.BeginRecovery(r.of)
			w.repair.ReplayCommitted(r.outside()) // as its first tick would, before the split is known to be committed
		}
		batch := w.cfg.Rows.NewBatch()
		batch.Put("g", base.Version{Time: 1}, []byte("row"))
		_ = batch.Commit()
		left := state.New(w.descriptor)
		left.Split(split)
		left.Applied, left.AppliedTerm, left.Discarded = 50, 3, 5
		c := wire.SnapshotChunk{State: codec.Append(nil, (*wire.SentState)(left)), Rows: w.exported(left.Descriptor.Span), Last: true}
		w.hear(1, wire.Message{Kind: wire.Chunk, Nonce: 9, Chunk: &c})
		w.rows.Commit()
		if row, _ := w.rows.Get("g", stillTime); row == nil || w.store.storage.Spans.Owner("g") != 3 {
			t.Errorf("in recovery: %t; the row is %q, in range %d", recovering, row, w.store.storage.Spans.Owner("g"))
		}
	}
}

func TestARangeWithAYoungHalfIsNotMergedAway(t *testing.T) {
	w := newStill(t)
	w.descriptor.Pinned = false
	l := w.leading()
	w.peers.View.Peers[3] = liveness.Peer{Live: true, Received: liveness.Support{Epoch: 7, Until: 2 * stillTime}}
	l.follower(w.member(3)).epoch = 7
	l.r.tick()
	w.loop.Now += 2 * w.cfg.Limits.MergeAfter
	if !l.shape.MayEnd() {
		t.Fatal("it is not at rest")
	}
	l.state.Young = state.YoungRanges{{ID: 3, Start: "f", Generation: 2}}
	if l.shape.MayEnd() {
		t.Error("it may be merged away")
	}
}

func TestAnIdleRangeGoesOnLookingAtItsYoungHalf(t *testing.T) {
	w := newStill(t)
	l := w.serving()
	l.state.Young = state.YoungRanges{{ID: 3, Start: "f", Generation: 2}}
	l.r.due = 0
	l.r.tickYoung()
	l.beforeClosing()
	if l.r.due == 0 || l.r.due > w.loop.Now+youngEvery {
		t.Error("it has no tick coming")
	}
}
