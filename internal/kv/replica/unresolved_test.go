package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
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

// salvaged returns the rows of a node, and the keys that the records of each of its leftovers write. It reads those from
// the disk, as a restart does.
func (w *still) salvaged() (shown string) {
	var restarted storage.Store
	restarted.Init(w.cfg)
	_, err := restarted.Load()
	assert.NoError(err, "loading")
	shown = w.allRows()
	for _, l := range restarted.Spans.LeftWithin(base.Everything) {
		shown += writtenBy(storage.Leftovers{l}.StateFor(&directory.Descriptor{Span: l.Span}))
	}
	return shown
}

func writtenBy(st *state.State) (shown string) {
	for _, record := range st.SortedRecords() {
		for _, it := range record.Items {
			if it.Writes() {
				shown += string(it.Key) + "? "
			}
		}
	}
	return shown
}

// A follower of the keys below "y" gives up those from "m" on. It has applied nothing of its log.
func TestALeftoverKeepsTheRowsAndTheRecordsOfItsLog(t *testing.T) {
	commit, abort := &state.Command{Kind: state.Resolve, Txn: txnAt(5), Time: 7}, &state.Command{Kind: state.Resolve, Txn: txnAt(5)}
	discard := &state.Command{Kind: state.Discard, Descriptors: []*directory.Descriptor{{ID: 1, Span: base.Span{End: "y"}}}}
	split := &state.Command{Kind: state.Split, Descriptors: []*directory.Descriptor{
		{ID: 1, Span: base.Span{End: "p"}}, {ID: 2, Span: base.Span{Start: "p", End: "y"}},
	}}
	for name, c := range map[string]struct {
		log  []*state.Command
		want string
	}{
		"committed":     {[]*state.Command{preparing(writingNew("a", "x"), "z"), commit}, "x=new "},
		"aborted":       {[]*state.Command{preparing(writingNew("x")), abort}, ""},
		"unresolved":    {[]*state.Command{preparing(writingNew("a", "n", "x"), "z")}, "n? x? "},
		"an addition":   {[]*state.Command{preparing(addingToX())}, "x? "},
		"over a split":  {[]*state.Command{preparing(writingNew("n", "x")), split, commit}, "n=new x? "},
		"after discard": {[]*state.Command{discard, preparing(writingNew("x")), commit}, "x=new "},
		"discarded":     {[]*state.Command{preparing(writingNew("x")), commit, discard}, ""},
	} {
		w := newStill(t)
		w.descriptor.Span.End = "y"
		r := w.follower(c.log...)
		w.loseTheOthers()
		r.shard.repair.LeaveRows(r.outside(), "m")
		if got := w.salvaged(); got != c.want || r.state.Records.Len()+r.state.Outcomes.Len() > 0 {
			t.Errorf("%s: it has %q and not %q, or its own state has changed", name, got, c.want)
		}
	}
}

// The range may have carried on without the log's last outcome, and may send a snapshot that still has its record.
func TestNoSnapshotAndNoMergeBuildsOnRowsThatALogOnlyGuesses(t *testing.T) {
	commit := &state.Command{Kind: state.Resolve, Txn: txnAt(5), Time: 7}
	for name, c := range map[string]struct {
		log   []*state.Command
		sound bool
	}{
		"a record":               {[]*state.Command{preparing(writingNew("x"))}, true},
		"a commit of other keys": {[]*state.Command{preparing(writingNew("a")), commit}, true},
		"a commit":               {[]*state.Command{preparing(writingNew("x")), commit}, false},
	} {
		w := newStill(t)
		r := w.follower(c.log...)
		r.state.CompleteThrough = 3
		r.state.Into = &directory.Descriptor{ID: 7, Generation: 1}
		w.loseTheOthers()
		r.shard.repair.LeaveRows(r.outside(), "m")
		left := w.store.storage.Spans.LeftWithin(base.Point("m"))
		if isCopy := w.copyOf(9, "m").Through != 0; isCopy != c.sound || left[0].Frozen() != c.sound {
			t.Errorf("with %s in its log, it is a copy: %t; a merge may take it: %t", name, isCopy, left[0].Frozen())
		}
	}
}

func addingToX() []rpc.Item {
	add := row.Add{Column: 1, Kind: row.Integer, Int: 1}
	return []rpc.Item{{Key: "x", Mode: rpc.Delta, Delta: &row.Delta{Adds: []row.Add{add}}}}
}

// The record is applied, and the recovery cuts the replica short at another survivor's newer range.
func TestAnOverrideKeepsAnUnresolvedCommitBeyondANewerRange(t *testing.T) {
	w := newStill(t)
	r := w.follower(preparing(writingNew("x")))
	w.loseTheOthers()
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{Span: base.Span{Start: "g", End: "m"}, By: 2})
	if got := w.salvaged(); got != "x? " {
		t.Errorf("it has %q", got)
	}
}

// The first chunk of a snapshot has brought a version, and the sender is lost.
func TestAnOverrideDoesNotMakeAnAdditionThatItsRowsHaveAlready(t *testing.T) {
	for _, c := range []struct {
		brought base.Version
		want    string
	}{{base.Version{Time: 1}, "x? "}, {base.Version{Time: 7, Txn: txnAt(5)}, ""}, {base.Version{Time: 9, Txn: txnAt(8)}, ""}} {
		w := newStill(t)
		r := w.follower(preparing(addingToX()))
		r.state.LastWrite = 8
		w.rows.Batch.Put("x", c.brought, []byte("row"))
		w.loseTheOthers()
		r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{})
		w.rows.Commit()
		var restarted storage.Store
		restarted.Init(w.cfg)
		states, err := restarted.Load()
		if err != nil || writtenBy(states[0]) != c.want {
			t.Errorf("after %v the record writes %q (%v)", c.brought, writtenBy(states[0]), err)
		}
	}
}
