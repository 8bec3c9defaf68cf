package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// The left range's only survivor is from before this one was born, and so names another neighbour.
func TestAFrozenRangeThawsAfterAnOverrideBesideAnOlderLeft(t *testing.T) {
	left := &directory.Descriptor{ID: 2, Generation: 5, Span: base.Span{End: "m"}, Neighbour: 1}
	w := newStill(t)
	w.descriptor.Span.Start = "m"
	w.initial = state.New(w.descriptor)
	w.initial.Into = left
	r := w.start()
	w.loseTheOthers()
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{})
	seized := w.receiver.Of(1).State

	w = newStill(t)
	w.descriptor.Span.Start = "m"
	w.initial = state.New(w.descriptor)
	l := w.serving()
	l.state.Into = seized.Into
	if l.shape.MergePayload().Rows != nil {
		t.Error("it may still be merged, and thaw afterwards")
	}
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: &directory.Descriptor{ID: 2, Generation: repair.Leap, Span: left.Span, Neighbour: 3}})
	l.shape.TickMerge()
	if w.reshape.Count.Thaws.Load() != 1 {
		t.Error("it stays frozen")
	}
}
