package replica

import (
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/state"
)

func (w *still) putOld(key base.Key) {
	w.rows.batch.Put(key, base.Version{Time: 1}, []byte("old"))
	w.rows.commit()
}

func (w *still) hasRow(key base.Key) (found bool) {
	reader := w.cfg.Rows.NewReader()
	defer reader.Close()
	_ = reader.Scan(base.Point(key), base.MaxTimestamp, false, func(base.Key, []byte, base.Version) bool {
		found = true
		return false
	})
	return found
}

// loseTheOthers has an operator write off all nodes but this one.
func (w *still) loseTheOthers() *unsafeRecovery {
	clear(w.view.Peers)
	o := &unsafeRecovery{id: 7, number: 1, survivors: []base.NodeID{2}, until: w.now + unsafeRecoveryTTL}
	w.store.unsafeRecovery.Store(o)
	return o
}

// The replica has missed two splits. Another survivor has the range from "g" to "m", and none has the rest.
func TestAnOverrideKeepsTheRowsBeyondANewerRange(t *testing.T) {
	w := newStill(t)
	r := w.start()
	w.putOld("x")
	o := w.loseTheOthers()
	r.becomeSoleVoter(heldSpan{Span: base.Span{Start: "g", End: "m"}, by: 2})

	w.inventory = inventory{order: o, stock: stock{left: w.store.spans.leftWithin(base.Everything)}}
	gap := heldSpan{Span: base.Span{Start: "m", End: base.MaxKey}}
	for range 2 { // the word may be lost, and is then repeated
		w.fill(gap, o)
		w.said(salvage)
		for _, m := range w.sent {
			w.dispatch(w.cfg.Self, m)
		}
	}
	if len(w.inventory.assigned) != 1 || w.store.spans.owner("x") != w.inventory.assigned[0].ID || !w.hasRow("x") {
		t.Errorf("it has assigned %v, and has the row: %t", w.inventory.assigned, w.hasRow("x"))
	}
}

func TestRowsThatAReplicaGivesUpStayWhileTheirKeysLackAMajority(t *testing.T) {
	w := newStill(t)
	r := w.start()
	w.putOld("x")
	moved := &directory.Descriptor{ID: 1, Generation: 9, Span: base.Everything}
	moved.Add(4, directory.Voter)
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: moved})
	r.destroy()
	sweeper := w.store.shards[0]
	sweeper.view = w.view
	sweeper.sweepLeftovers()
	if !w.hasRow("x") {
		t.Fatal("it has dropped what may be the only copy")
	}
	w.view.Peers[4] = w.view.Peers[1]
	sweeper.now += sweepEvery
	sweeper.sweepLeftovers()
	if w.hasRow("x") || len(w.store.spans.leftWithin(base.Everything)) > 0 {
		t.Error("it has kept rows that nobody needs")
	}
}

// The node had applied the merge and dropped the merged range, and a restart has lost the news of that commit.
func TestAnOverrideKeepsTheRowsOfAMergeThatItDrops(t *testing.T) {
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	sender := newStill(t)
	sender.putOld("x")
	w := newStill(t)
	w.descriptor.Span.End = "m"
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: sender.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	w.loseTheOthers()
	r.becomeSoleVoter(heldSpan{})
	if left := w.store.spans.leftWithin(base.Everything); len(left) != 1 || left[0].Span != right.Span || !w.hasRow("x") {
		t.Errorf("it has left %v, and has the row: %t", left, w.hasRow("x"))
	}
}

func TestEachPieceOfAGapComesFromTheNewestLeftover(t *testing.T) {
	from := func(node base.NodeID, start, end base.Key, generation, applied uint64) leftover {
		return leftover{base.Span{Start: start, End: end}, node, generation, applied}
	}
	all := leftovers{from(1, "a", "k", 3, 50), from(2, "d", "f", 4, 1), from(3, "h", "m", 3, 60), from(4, "x", "z", 9, 9)}
	want := leftovers{from(1, "b", "d", 3, 50), all[1], from(1, "f", "h", 3, 50), all[2], from(0, "m", "p", 0, 0)}
	if got := all.divide(base.Span{Start: "b", End: "p"}); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

// A recovery may leave one for each of tens of thousands of ranges.
func TestTheWorkOnLeftoversIsBounded(t *testing.T) {
	w := newStill(t)
	w.shard = w.store.shards[0]
	w.view = &liveness.View{Peers: map[base.NodeID]liveness.Peer{4: {Live: true}}}
	spanOf := func(i int) base.Span { return base.Point(base.Key(fmt.Sprintf("%04d", i))) }
	for i := range 4 * maxSwept {
		w.store.spans.set(&directory.Descriptor{ID: 2, Span: spanOf(i)})
		w.store.spans.leave(2, leftover{Span: spanOf(i), node: 2})
	}
	o := &unsafeRecovery{id: 7}
	w.store.unsafeRecovery.Store(o)
	w.cluster = placement.NewCluster(nil)
	w.onInventoryRequest(2, &message{Body: codec.Append(nil, &inquiry{o, holdings{{Span: spanOf(5)}}})})
	var answer stock
	if !w.said(inventoried) || codec.Decode(w.sent[0].Body, &answer) != nil || len(answer.left) != 1 {
		t.Errorf("it has named %d leftovers for a gap that has one", len(answer.left))
	}
	moved := &directory.Descriptor{ID: 1, Generation: 9, Span: base.Everything}
	moved.Add(4, directory.Voter)
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: moved})
	w.sweepLeftovers()
	if left := len(w.store.spans.leftWithin(base.Everything)); left != 3*maxSwept {
		t.Errorf("one turn has left %d", left)
	}
}

// It has been paused, and hears of a merge before it finds that the others have died.
func TestAMemberKeepsItsOldRowsUntilItGetsNewOnesOrNeedsTheRoom(t *testing.T) {
	w := newStill(t)
	r := w.start()
	w.putOld("x")
	later := w.descriptor.Next()
	later.ID = 2
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: later})
	r.destroy()
	if !w.hasRow("x") {
		t.Fatal("it has dropped what may be the only copy")
	}
	w.store.diskFull.Store(true)
	sweeper := w.store.shards[0]
	sweeper.view = w.view
	sweeper.sweepLeftovers()
	if w.hasRow("x") {
		t.Error("it keeps the room that a snapshot needs")
	}
}
