package replica

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

func TestARecordGoesAboveOnlyWhatItMust(t *testing.T) {
	commit := func(w *still, part rpc.Footprint) {
		w.mustPrepare(firstTxn, part)
		w.ask(outcomeOf(firstTxn, soon, "a"))
	}
	scanOf := func(start, end base.Key) rpc.Request {
		spans := []rpc.SpanItem{{Span: base.Span{Start: start, End: end}}}
		return rpc.Request{Kind: rpc.Scan, Time: soon, Footprint: rpc.Footprint{SpanItems: spans}}
	}
	exists := rpc.Footprint{Items: []rpc.Item{{Key: "a", Mode: rpc.Exists}}}
	wide := getOf("a", soon)
	for i := range 40 {
		wide.Items = append(wide.Items, rpc.Item{Key: base.Key(fmt.Sprintf("b%02d", i))})
	}
	barrier := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: base.Span{Start: "a", End: "c"}, Barrier: true}}}
	for name, c := range map[string]struct {
		before func(*still) // does something at the timestamp soon
		then   rpc.Footprint
		above  bool
	}{
		"a record on another key": {func(w *still) { w.mustPrepare(txnAt(soon), writeOf("a")) }, writeOf("b"), false},
		"a commit of another key": {func(w *still) { commit(w, writeOf("a")) }, writeOf("b"), true},
		"a read of another key":   {func(w *still) { w.call(getOf("a", soon)) }, writeOf("b"), false},
		"a scan of other keys":    {func(w *still) { w.call(scanOf("a", "b")) }, writeOf("b"), false},
		"a scan":                  {func(w *still) { w.call(scanOf("a", "c")) }, writeOf("b"), true},
		"a commit of its key":     {func(w *still) { commit(w, writeOf("a")) }, writeOf("a"), true},
		"a read":                  {func(w *still) { w.call(getOf("a", soon)) }, writeOf("a"), true},
		"a read of many keys":     {func(w *still) { w.call(wide) }, writeOf("a"), true},
		"a read in its span":      {func(w *still) { w.call(getOf("a", soon)) }, barrier, true},
		"the closed timestamp":    {func(w *still) { w.closing.nextClosed = soon }, writeOf("a"), true},
		"a commit that has read its key": {
			func(w *still) { commit(w, rpc.Footprint{Items: []rpc.Item{{Key: "a", Absent: true}}}) }, writeOf("a"), true,
		},
		"a record that shares its key": {
			func(w *still) {
				w.mustPrepare(firstTxn, writeOf("a"))
				w.ask(outcomeOf(firstTxn, stillTime+10, "a"))
				w.mustPrepare(txnAt(soon), exists)
			},
			exists, false,
		},
	} {
		for _, flags := range []rpc.Flags{0, rpc.Speculative} {
			w := newStill(t)
			w.serving()
			c.before(w)
			reply := w.call(rpc.Request{Kind: rpc.Prepare, Flags: flags, Txn: secondTxn, Owner: secondTxn, Footprint: c.then})
			if !accepted(reply) || reply.Time > soon != c.above {
				t.Errorf("after %s at %d, with flags %v, the reply is %+v", name, soon, flags, reply)
			}
		}
	}
}

// Another range has raised the first transaction's timestamp above that of its record here.
func TestARecordGoesAboveTheLastCommitOfItsKey(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	w.ask(outcomeOf(firstTxn, soon, "a"))
	if at := w.mustPrepare(secondTxn, writeOf("a")); at <= soon {
		t.Errorf("it lands %v below that commit", soon.Sub(at))
	}
}

func TestRowsThatAreLockedTogetherHoldAtTheTimeOfTheNewest(t *testing.T) {
	w := newStill(t)
	w.serving()
	w.mustPrepare(firstTxn, writeOf("a"))
	w.ask(outcomeOf(firstTxn, soon, "a"))
	lock := rpc.Request{Kind: rpc.Lock, Owner: secondTxn, Time: 1, Footprint: writeOf("a", "b")}
	if reply := w.call(lock); reply == nil || reply.Time != soon {
		t.Fatalf("the reply is %+v", reply)
	}
	exact := rpc.Request{Kind: rpc.Prepare, Time: soon - 1, Txn: secondTxn, Owner: secondTxn, Footprint: writeOf("b")}
	if accepted(w.call(exact)) {
		t.Error("the other row can be written below that time")
	}
}
