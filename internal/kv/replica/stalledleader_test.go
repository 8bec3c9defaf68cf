package replica

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
)

// It may have the longest log, and be needed for a majority. Nobody else can then be elected until it has passed that on.
func TestAStalledReplicaLeadsLongEnoughToPassOnItsLog(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	w.store.storage.Spans.Set(&directory.Descriptor{ID: 3, Generation: 9, Span: base.Span{Start: "t", End: base.MaxKey}})
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: w.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	r.raft.ForceCommit(r.log.LastIndex())
	if r.stall == nil {
		t.Fatal("it has not stalled")
	}
	r.stall.since -= time.Minute
	w.elect(r)

	w.loop.Now += 600 * time.Millisecond // four of the longest round trips
	r.tickStall()
	if r.lead == nil {
		t.Fatal("it has stepped down before a follower could get its log")
	}
	w.loop.Now += 600 * time.Millisecond
	r.tickStall()
	w.settle()
	if r.lead != nil {
		t.Error("it goes on leading, although it can serve nothing")
	}
}
