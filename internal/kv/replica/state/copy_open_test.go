package state

import (
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/cluster/directory"
)

// A node is away while the table after its range is dropped, and that table's empty range is merged into it.
// journal/bugs/94960018/ra3-drop-makes-a-node-fetch-a-range.md describes this open bug.
func TestACopyOutlastsADiscardOfOtherKeys(t *testing.T) {
	outlastsMerge := func(discarded uint64) bool {
		left := New(&directory.Descriptor{ID: 1, Generation: 3, Span: base.Span{Start: "a", End: "m"}})
		left.CompleteThrough = 100
		old := left.Copy()
		right := New(&directory.Descriptor{ID: 2, Generation: 4, Span: base.Span{Start: "m", End: "z"}})
		right.Discarded = discarded
		merged := &directory.Descriptor{ID: 1, Generation: 5, Span: base.Span{Start: "a", End: "z"}}
		left.Merge(&Command{Kind: Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: &MergePayload{State: right}})
		return old.LeadsTo(left)
	}
	if !outlastsMerge(0) {
		t.Fatal("the copy is of no use even with no discard")
	}
	var symptom error
	if !outlastsMerge(4) {
		symptom = errors.New("the node must fetch all the rows that it has")
	}
	knownbug.Expect(t, "RA3", symptom)
}
