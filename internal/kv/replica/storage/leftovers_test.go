package storage

import (
	"slices"
	"testing"

	"regionfast/internal/base"
)

func TestEachPieceOfAGapComesFromTheNewestLeftover(t *testing.T) {
	from := func(node base.NodeID, start, end base.Key, generation, applied uint64) Leftover {
		return Leftover{Span: base.Span{Start: start, End: end}, Node: node, Generation: generation, Applied: applied}
	}
	all := Leftovers{from(1, "a", "k", 3, 50), from(2, "d", "f", 4, 1), from(3, "h", "m", 3, 60), from(4, "x", "z", 9, 9)}
	want := Leftovers{from(1, "b", "d", 3, 50), all[1], from(1, "f", "h", 3, 50), all[2], from(0, "m", "p", 0, 0)}
	if got := all.Divide(base.Span{Start: "b", End: "p"}); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
