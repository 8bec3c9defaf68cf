package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// preparing returns the prepare of a transaction that has some items in this range, and some keys in others.
func preparing(items []rpc.Item, elsewhere ...base.Key) *state.Command {
	record := &state.PreparedTxn{Txn: txnAt(5), Time: 6, Footprint: rpc.Footprint{Items: items}, Anchor: items[0].Key}
	whole := record.Outline()
	for _, key := range elsewhere {
		whole.Items = append(whole.Items, rpc.Item{Key: key})
	}
	record.AllKeys = whole.Pack()
	return &state.Command{Kind: state.Prepare, Prepared: record}
}

func writingNew(keys ...base.Key) (items []rpc.Item) {
	for _, key := range keys {
		items = append(items, rpc.Item{Key: key, Mode: rpc.Write, Row: []byte("new")})
	}
	return items
}

// A follower of the keys below "y" gives up those from "m" on. It has applied nothing of its log.
func TestALeftoverGetsOnlyWhatIsCertainOfTheLastCommits(t *testing.T) {
	commit, abort := &state.Command{Kind: state.Resolve, Txn: txnAt(5), Time: 7}, &state.Command{Kind: state.Resolve, Txn: txnAt(5)}
	discard := &state.Command{Kind: state.Discard, Descriptors: []*directory.Descriptor{{ID: 1}}}
	for name, c := range map[string]struct {
		log  []*state.Command
		want string
	}{
		"committed":            {[]*state.Command{preparing(writingNew("a", "x"), "z"), commit}, "x=new "},
		"all in the leftover":  {[]*state.Command{preparing(writingNew("n", "x"))}, "n=new x=new "},
		"aborted":              {[]*state.Command{preparing(writingNew("x")), abort}, ""},
		"discarded":            {[]*state.Command{preparing(writingNew("x")), discard}, ""},
		"partly before it":     {[]*state.Command{preparing(writingNew("a", "x"))}, ""},
		"partly somewhere far": {[]*state.Command{preparing(writingNew("x"), "z")}, ""},
		"not folded":           {[]*state.Command{preparing([]rpc.Item{{Key: "x", Mode: rpc.Delta, Delta: new(row.Delta)}})}, ""},
	} {
		w := newStill(t)
		w.descriptor.Span.End = "y"
		r := w.follower(c.log...)
		w.loseTheOthers()
		r.shard.repair.LeaveRows(r.outside(), "m")
		if got := w.allRows(); got != c.want || r.state.Records.Len()+r.state.Outcomes.Len() > 0 {
			t.Errorf("%s: it has the rows %q and not %q, or its own state has changed", name, got, c.want)
		}
	}
}

// The record is applied, and the recovery cuts the replica short at another survivor's newer range.
func TestAnOverrideKeepsAnUnresolvedCommitBeyondANewerRange(t *testing.T) {
	w := newStill(t)
	r := w.follower(preparing(writingNew("x")))
	w.loseTheOthers()
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{Span: base.Span{Start: "g", End: "m"}, By: 2})
	if got := w.allRows(); got != "x=new " {
		t.Errorf("it has the rows %q", got)
	}
}
