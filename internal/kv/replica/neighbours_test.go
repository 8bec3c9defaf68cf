package replica

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// The left replica here has yet to apply the merge. Until it has, the right one is this node's only copy of its rows.
func TestNewsOfAMergeEvictsNothingWhereItWillBeApplied(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	w.start()
	d := w.descriptor.Next()
	d.ID = 1 + rpc.Shards
	d.Span = base.Span{Start: "m", End: base.MaxKey}
	w.store.storage.Spans.Set(d)
	right := w.open(state.New(d), lease.Voter{})
	merged := d.Next()
	merged.ID = 1
	merged.Span = base.Everything
	learn := func() {
		w.store.Learned(&directory.Entry{Descriptor: merged})
		for _, e := range w.loop.Take() {
			e.Do()
		}
	}
	learn()
	if right.gone {
		t.Fatal("the right replica has been dropped")
	}
	merged.Replicas = merged.Replicas[:1]
	learn()
	if !right.gone {
		t.Error("the right replica stays on a node that the merged range has left")
	}
}

// The quorum is with the far follower, so its round trip is no queue.
func TestAFollowerThatIsBehindDoesNotCountAsNear(t *testing.T) {
	w := newStill(t)
	l := w.leading()
	w.peers.View.Peers[1] = liveness.Peer{Live: true, RoundTrip: time.Millisecond}
	w.peers.View.Peers[3] = liveness.Peer{Live: true, RoundTrip: 80 * time.Millisecond}
	l.hold(l.follower(w.member(1)))
	l.noteReplicated(w.loop.Now - 80*time.Millisecond)
	if _, queued := w.store.TakeRequestWaits(); queued != 0 {
		t.Errorf("it has measured queues of %v", queued)
	}
}
