package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
)

func TestAReplicaInRecoveryTriesAStalledMergeAgain(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: w.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	w.store.storage.Spans.Set(right)
	r.raft.Stop()
	r.raft.ForceCommit(r.log.LastIndex())
	w.repair.BeginRecovery(r.of)
	r.tick()
	if r.stall == nil {
		t.Fatal("the merge did not wait for its keys")
	}
	w.rows.ClearFrom(right.ID, right.Span.Start)
	r.tick()
	if r.state.Descriptor.Span != base.Everything || r.raft.Running() {
		t.Errorf("it has %v, and takes part: %t", r.state.Descriptor.Span, r.raft.Running())
	}
}
