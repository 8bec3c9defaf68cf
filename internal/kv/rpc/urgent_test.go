package rpc

import (
	"math"
	"testing"

	"regionfast/internal/base/codec"
)

func TestOnlyTheStepsOfACommitAreNotUrgent(t *testing.T) {
	for kind := range Kind(kinds) {
		for _, id := range []uint64{0, 300, math.MaxUint64} {
			message := codec.Append([]byte{RequestTag}, &Request{ID: id, Range: 1 << 60, Kind: kind})
			if got, want := IsUrgent(message), kind != Prepare && kind != Resolve; got != want {
				t.Errorf("kind %d, id %d: urgent is %t", kind, id, got)
			}
		}
	}
	if IsUrgent(nil) || IsUrgent([]byte{RequestTag + 1, 0, 0, byte(Get)}) {
		t.Error("something that is no request is urgent")
	}
}
