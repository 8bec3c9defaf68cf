package replica

import (
	"fmt"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
)

// The log has a merge in place whose rows this node lacks, and then a commit of a merged key. Another survivor has those
// rows from before the merge. journal/bugs/94960018/da6-recover-drops-a-survivors-log.md describes this open bug.
func TestAnOverrideKeepsALogsCommitBesideAnOlderLeftover(t *testing.T) {
	w := newStill(t)
	w.descriptor.Span.End = "m"
	right := &directory.Descriptor{ID: 2, Generation: w.descriptor.Generation, Span: base.Span{Start: "m", End: base.MaxKey}}
	merged := w.descriptor.Next()
	merged.Span.End = base.MaxKey
	payload := &state.MergePayload{State: state.New(right)}
	payload.LeaveRowsInPlace()
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload},
		preparing(writingNew("x")), &state.Command{Kind: state.Resolve, Txn: txnAt(5), Time: 7})
	r.raft.ForceCommit(r.log.LastIndex())
	w.overrideAlone(r)

	sourceOfX := func(others ...storage.Leftover) base.NodeID {
		return append(storage.Leftovers(others), w.store.storage.Spans.LeftWithin(right.Span)...).Divide(base.Point("x"))[0].Node
	}
	if rows := w.allRows(); rows != "x=new " || sourceOfX() != w.cfg.Self.Node {
		t.Fatalf("even a lone survivor would lose the commit: it has %q", rows)
	}
	var symptom error
	if node := sourceOfX(storage.Leftover{Span: right.Span, Node: 3, Generation: right.Generation, Applied: 9}); node != w.cfg.Self.Node {
		symptom = fmt.Errorf("the key carries on from the rows of node %d, which lack the commit", node)
	}
	knownbug.Expect(t, "DA6", symptom)
}
