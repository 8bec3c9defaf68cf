package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
)

func TestAnOverrideDoesNotWaitForAMergeThatNeedsASnapshot(t *testing.T) {
	for generation, givesUp := range map[uint64]bool{0: false, 9: true} {
		w := newStill(t)
		w.descriptor.Span.End = "m"
		right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
		merged := w.descriptor.Next()
		merged.Span = base.Everything
		payload := &state.MergePayload{State: state.New(right)}
		r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
		// An older holder is about to be evicted. A newer one has split off since, and stays.
		w.store.spans.set(&directory.Descriptor{ID: 3, Generation: generation, Span: base.Span{Start: "p", End: base.MaxKey}})
		committed := r.log.LastIndex()
		r.raft.LearnCommit(r.term(), committed)
		r.becomeSoleVoter(heldSpan{})
		if w.snapshots.incoming[1] != nil {
			t.Fatal("it has left the other survivors no time to send a snapshot")
		}
		w.now += snapshotOverdue
		r.becomeSoleVoter(heldSpan{})

		seized := w.snapshots.incoming[1]
		if (seized != nil) != givesUp {
			t.Fatalf("beside a holder of generation %d, it has carried on: %t", generation, seized != nil)
		}
		if givesUp && (seized.state.Descriptor.Span.End != "m" || seized.state.Applied <= committed) {
			t.Errorf("it has %v at index %d", seized.state.Descriptor.Span, seized.state.Applied)
		}
	}
}
