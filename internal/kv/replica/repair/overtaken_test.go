package repair

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
)

func TestARangeIsOvertakenOnlyByWhatNoLogExplains(t *testing.T) {
	whole := &directory.Descriptor{ID: 1, Generation: 1, Span: base.Everything}
	left := &directory.Descriptor{ID: 1, Generation: 2, Span: base.Span{End: "m"}}
	movedRight := directory.Descriptor{ID: 2, Generation: 6, Span: base.Span{Start: "m", End: base.MaxKey}}
	payload := &state.MergePayload{State: state.New(&movedRight)}
	for _, c := range []struct {
		name   string
		logged []state.Command
		later  directory.Descriptor
		want   bool
	}{
		{"a lost split", nil, movedRight, true},
		{"a split in a log", []state.Command{{Kind: state.Split, Descriptors: []*directory.Descriptor{left}}}, movedRight, false},
		{"a lost change after that", []state.Command{{Kind: state.Split, Descriptors: []*directory.Descriptor{left}}}, *left.Next(), true},
		{"a discard in a log", []state.Command{{Kind: state.Discard, Descriptors: []*directory.Descriptor{whole.Next()}}}, *whole.Next(), false},
		{"a split after a freeze", []state.Command{{Kind: state.Freeze}}, movedRight, true},
		{"a merge in a log", []state.Command{{Kind: state.Merge, Descriptors: []*directory.Descriptor{whole.Next()}, MergePayload: payload}}, *whole.Next(), false},
		{"a split after that", []state.Command{{Kind: state.Merge, Descriptors: []*directory.Descriptor{whole.Next()}, MergePayload: payload}}, movedRight, true},
	} {
		voter := &hindsight{Last: whole}
		for _, command := range c.logged {
			voter.note(&raftpb.Entry{Data: codec.Append(nil, &command)})
		}
		all := &hindsight{Last: whole}
		all.add(voter)
		all.add(&hindsight{Later: []directory.Descriptor{c.later}})
		if all.overtakes() != c.want {
			t.Errorf("%s: it is overtaken: %t", c.name, !c.want)
		}
	}
}

func TestOnlyAFrozenRangeIsNotOvertakenByAMerge(t *testing.T) {
	right := &directory.Descriptor{ID: 2, Generation: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	for _, frozen := range []bool{false, true} {
		h := &hindsight{Last: right, Frozen: frozen, Later: []directory.Descriptor{{ID: 1, Generation: 3, Span: base.Everything}}}
		if h.overtakes() == frozen {
			t.Errorf("frozen: %t, overtaken: %t", frozen, frozen)
		}
	}
}
