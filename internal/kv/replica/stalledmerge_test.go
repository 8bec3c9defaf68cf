package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

// Range 2 was merged into this one, and range 3 has split off since. This node has dropped the first for the second.
func TestAnOverrideDoesNotWaitForAMergeThatNeedsASnapshot(t *testing.T) {
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	newer := &directory.Descriptor{ID: 3, Generation: 9, Span: base.Span{Start: "p", End: base.MaxKey}}
	between := base.Span{Start: "m", End: "p"}
	sender := newStill(t)
	sender.rows.Batch.Put("n", base.Version{Time: 1}, []byte("only in the merge"))
	sender.rows.Batch.Put("q", base.Version{Time: 1}, []byte("the newer range's business"))
	sender.rows.Commit()

	w := newStill(t)
	w.descriptor.Span.End = "m"
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: sender.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	w.store.storage.Spans.Set(newer)
	noRows := w.exported(newer.Span)
	committed := r.log.LastIndex()
	r.raft.ForceCommit(committed)
	clear(w.peers.View.Peers)
	w.writeOffAllBut(0, 2)
	bid := func() *transfer.Incoming {
		r.shard.repair.TickRecoveryBid(r.outside())
		w.loop.Now += repair.BidInterval
		r.shard.repair.TickRecoveryBid(r.outside())
		for _, kind := range []wire.Kind{wire.Claiming, wire.Consenting} {
			w.said(kind)
			for _, m := range w.sent {
				if m.Kind == kind {
					w.dispatch(w.cfg.Self, m)
				}
			}
		}
		return w.receiver.Of(1)
	}
	if bid() != nil {
		t.Fatal("it has left the other survivors no time to send a snapshot")
	}
	w.loop.Now += repair.SnapshotOverdue
	seized := bid()
	if seized == nil {
		t.Fatal("it still waits")
	}
	if seized.State.Descriptor.Span.End != "p" || seized.State.Applied <= committed {
		t.Errorf("it has %v at index %d", seized.State.Descriptor.Span, seized.State.Applied)
	}
	if string(w.exported(between)) != string(sender.exported(between)) {
		t.Error("it has lost the merged rows")
	}
	if string(w.exported(newer.Span)) != string(noRows) {
		t.Error("it has written to the newer range")
	}
}
