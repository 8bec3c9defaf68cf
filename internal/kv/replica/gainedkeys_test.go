package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// A crash has left a row of half a snapshot under keys that no replica holds.
func TestRowsThatNoRangeHeldDoNotJoinTheNextOne(t *testing.T) {
	right := base.Span{Start: "m", End: base.MaxKey}
	arrivals := map[string]func(w *still, noRows []byte){
		"a snapshot": func(w *still, noRows []byte) {
			w.descriptor.Span = right
			sent := codec.Append(nil, state.New(w.descriptor))
			w.hear(1, wire.Message{Kind: wire.Chunk, Nonce: 9, Chunk: &wire.SnapshotChunk{Rows: noRows, State: sent, Last: true}})
		},
		"a merge": func(w *still, noRows []byte) {
			w.descriptor.Span.End = "m"
			merged := w.descriptor.Next()
			merged.Span = base.Everything
			payload := &state.MergePayload{State: state.New(&directory.Descriptor{ID: 2, Span: right}), Rows: noRows}
			r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
			r.raft.ForceCommit(r.log.LastIndex())
		},
	}
	for name, arrive := range arrivals {
		w := newStill(t)
		noRows := w.exported(right)
		w.rows.Batch.Put("p", base.Version{Time: 1}, []byte("row"))
		w.rows.Commit()
		arrive(w, noRows)
		w.rows.Commit()
		if w.store.storage.Spans.Owner("p") != 1 {
			t.Fatalf("%s did not give the range those keys", name)
		}
		if string(w.exported(right)) != string(noRows) {
			t.Errorf("after %s the range has a row that its other replicas lack", name)
		}
	}
}
