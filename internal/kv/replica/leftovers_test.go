package replica

import (
	"fmt"
	"slices"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

func (w *still) putOld(key base.Key) {
	w.rows.Batch.Put(key, base.Version{Time: 1}, []byte("old"))
	w.rows.Commit()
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
func (w *still) loseTheOthers() *repair.Order {
	clear(w.peers.View.Peers)
	o := &repair.Order{ID: 7, Number: 1, Survivors: []base.NodeID{2}, Missing: []base.NodeID{1, 3}, Until: w.loop.Now + repair.OrderTTL}
	w.store.repair.Obey(o)
	return o
}

// The replica has missed two splits. Another survivor has the range from "g" to "m", and none has the rest.
func TestAnOverrideKeepsTheRowsBeyondANewerRange(t *testing.T) {
	w := newStill(t)
	r := w.start()
	w.putOld("x")
	o := w.loseTheOthers()
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{Span: base.Span{Start: "g", End: "m"}, By: 2})

	stock := repair.Stock{
		Held: storage.Holdings{{Span: base.Span{End: "m"}}}, Left: w.store.storage.Spans.LeftWithin(base.Everything),
	}
	var assigned []base.RangeID
	for range 3 { // the first round only finds the gap. The word may be lost, and is then repeated
		w.takeInventory(o, stock)
		w.said(wire.Salvage)
		for _, m := range w.sent {
			assigned = append(assigned, m.Descriptor.ID)
			w.dispatch(w.cfg.Self, m)
		}
	}
	if owner := w.store.storage.Spans.Owner("x"); !slices.Equal(assigned, []base.RangeID{owner, owner}) || !w.hasRow("x") {
		t.Errorf("it has assigned %v, and has the row: %t", assigned, w.hasRow("x"))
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
	sweeper.peers.View = w.peers.View
	sweeper.repair.SweepLeftovers()
	if !w.hasRow("x") {
		t.Fatal("it has dropped what may be the only copy")
	}
	w.peers.View.Peers[4] = w.peers.View.Peers[1]
	sweeper.loop.Now += repair.SweepEvery
	sweeper.repair.SweepLeftovers()
	if w.hasRow("x") || len(w.store.storage.Spans.LeftWithin(base.Everything)) > 0 {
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
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{})
	if left := w.store.storage.Spans.LeftWithin(base.Everything); len(left) != 1 || left[0].Span != right.Span || !w.hasRow("x") {
		t.Errorf("it has left %v, and has the row: %t", left, w.hasRow("x"))
	}
}

// A recovery may leave one for each of tens of thousands of ranges.
func TestTheWorkOnLeftoversIsBounded(t *testing.T) {
	w := newStill(t)
	w.shard = w.store.shards[0]
	w.peers.View = &liveness.View{Peers: map[base.NodeID]liveness.Peer{4: {Live: true}}}
	spanOf := func(i int) base.Span { return base.Point(base.Key(fmt.Sprintf("%04d", i))) }
	for i := range 4 * repair.MaxSwept {
		w.store.storage.Spans.Set(&directory.Descriptor{ID: 2, Span: spanOf(i)})
		w.store.storage.Spans.Leave(2, &w.rows, storage.Leftover{Span: spanOf(i), Node: 2})
		w.rows.ClearFrom(2, spanOf(i).Start)
	}
	o := &repair.Order{ID: 7}
	w.store.repair.Obey(o)
	w.peers.Cluster = placement.NewCluster(nil)
	w.repair.OnInventoryRequest(2, &wire.Message{Body: codec.Append(nil, &repair.Inquiry{Order: o, Gaps: storage.Holdings{{Span: spanOf(5)}}})})
	var answer repair.Stock
	if !w.said(wire.Inventoried) || codec.Decode(w.sent[0].Body, &answer) != nil || len(answer.Left) != 1 {
		t.Errorf("it has named %d leftovers for a gap that has one", len(answer.Left))
	}
	moved := &directory.Descriptor{ID: 1, Generation: 9, Span: base.Everything}
	moved.Add(4, directory.Voter)
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: moved})
	w.repair.SweepLeftovers()
	if left := len(w.store.storage.Spans.LeftWithin(base.Everything)); left != 3*repair.MaxSwept {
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
	w.store.storage.Full.Store(true)
	sweeper := w.store.shards[0]
	sweeper.peers.View = w.peers.View
	sweeper.repair.SweepLeftovers()
	if w.hasRow("x") {
		t.Error("it keeps the room that a snapshot needs")
	}
}

// leaveOld gives the node a leftover with some rows.
func (w *still) leaveOld(span base.Span, keys ...base.Key) {
	for _, key := range keys {
		w.putOld(key)
	}
	w.store.storage.Spans.Set(&directory.Descriptor{ID: 8, Span: span})
	w.store.storage.Spans.Leave(8, &w.rows, storage.Leftover{Span: span, Node: 2, Generation: 1})
	w.rows.ClearFrom(8, span.Start)
}

// snapshotOf returns the chunks of a snapshot of a state that has some rows, one in each.
func snapshotOf(t *testing.T, of *state.State, nonce uint64, keys ...base.Key) (chunks []wire.Message) {
	sender := newStill(t)
	for _, key := range keys {
		sender.rows.Batch.Put(key, base.Version{Time: 2}, []byte("new"))
	}
	sender.rows.Commit()
	export := sender.cfg.Rows.Export(of.Descriptor.Span)
	defer export.Close()
	for last := false; !last; {
		c := new(wire.SnapshotChunk)
		c.Rows, last, _ = export.Next(1)
		c.Last = last
		m := wire.Message{Kind: wire.Chunk, Nonce: nonce, Chunk: c}
		m.Index = uint64(len(chunks))
		chunks = append(chunks, m)
	}
	chunks[0].Chunk.State = codec.Append(nil, of)
	return chunks
}

func (w *still) hearAll(chunks []wire.Message) {
	for _, m := range chunks {
		w.hear(1, m)
	}
}

// allRows spells out the newest version of each row on the node.
func (w *still) allRows() (all string) {
	w.rows.Commit()
	reader := w.cfg.Rows.NewReader()
	defer reader.Close()
	_ = reader.Scan(base.Everything, base.MaxTimestamp, false, func(key base.Key, row []byte, _ base.Version) bool {
		all += fmt.Sprintf("%s=%s ", key, row)
		return true
	})
	return all
}

// leftAfterRestart opens the store again, and returns the spans of its leftovers.
func (w *still) leftAfterRestart(t *testing.T) (left []base.Span) {
	w.rows.Commit()
	st, err := Open(*w.cfg)
	assert.NoError(err, "opening the store")
	t.Cleanup(func() {
		for _, s := range st.shards {
			s.close()
		}
	})
	for _, l := range st.storage.Spans.LeftWithin(base.Everything) {
		left = append(left, l.Span)
	}
	return left
}

// The range has discarded "d" and "g", which are too recent for a snapshot to remove them from a replica.
func TestASnapshotReplacesALeftoverOnlyAsFarAsItGets(t *testing.T) {
	left, beyond := base.Span{Start: "c", End: "z"}, base.Span{Start: "m", End: "z"}
	after := []string{
		"c=old d=old e=old g=old x=old ",
		"c=old d=old e=old g=old x=old ", // "b" is in no leftover
		"c=new e=old g=old x=old ",
		"b=new c=new e=new x=old ",
	}
	for arrived, want := range after {
		for _, restarts := range []bool{false, true} {
			w := newStill(t)
			w.leaveOld(left, "c", "d", "e", "g", "x")
			w.descriptor.Span.End = "m"
			chunks := snapshotOf(t, state.New(w.descriptor), 9, "b", "c", "e")
			w.hearAll(chunks[:arrived])
			wantLeft := left
			if arrived == len(chunks) {
				wantLeft = beyond
			} else if arrived > 0 && !restarts {
				w.receiver.Drop(1)
			}
			if restarts && !slices.Equal(w.leftAfterRestart(t), []base.Span{wantLeft}) {
				t.Errorf("after %d chunks, a restart does not find the leftover %v", arrived, wantLeft)
			}
			if found := w.store.storage.Spans.LeftWithin(base.Everything); len(found) != 1 || found[0].Span != wantLeft {
				t.Errorf("after %d chunks it has the leftovers %v", arrived, found)
			}
			if got := w.allRows(); got != want {
				t.Errorf("after %d chunks (restarts: %t) it has %q, and not %q", arrived, restarts, got, want)
			}
		}
	}
}

// The range has discarded its rows between the two.
func TestASnapshotKeepsNothingOfOneThatBrokeOff(t *testing.T) {
	w := newStill(t)
	w.hearAll(snapshotOf(t, state.New(w.descriptor), 9, "b", "c")[:1])
	w.hearAll(snapshotOf(t, state.New(w.descriptor.Next()), 10, "e"))
	if got := w.allRows(); got != "e=new " {
		t.Errorf("the new replica has %q", got)
	}
}

func TestASweepSparesTheRowsOfASnapshotOverALeftover(t *testing.T) {
	w := newStill(t)
	w.leaveOld(base.Everything, "d")
	chunks := snapshotOf(t, state.New(w.descriptor), 9, "b", "c")
	w.hearAll(chunks[:1])
	if w.store.storage.Spans.Sweep(w.store.storage.Spans.LeftWithin(base.Everything)[0], &w.rows) {
		t.Error("it has swept keys that a snapshot holds")
	}
	w.hearAll(chunks[1:])
	if got := w.allRows(); got != "b=new c=new " {
		t.Errorf("the new replica has %q", got)
	}
}

func TestAFullDiskGivesUpALeftoverUnderHalfASnapshot(t *testing.T) {
	w := newStill(t)
	w.leaveOld(base.Everything, "d")
	w.cfg.Directory.Learn(&directory.Entry{Descriptor: w.descriptor})
	w.hearAll(snapshotOf(t, state.New(w.descriptor), 9, "b", "c")[:1])
	w.store.storage.Full.Store(true)
	w.hearAll(snapshotOf(t, state.New(w.descriptor), 10, "b", "c")[:1])
	if got := w.allRows(); got != "" || w.leftAfterRestart(t) != nil {
		t.Errorf("it keeps %q, or a note of that", got)
	}
}

// A snapshot from beyond the merge has taken the keys, and the log then gets there first.
func TestAMergeEndsALeftoverUnderHalfASnapshot(t *testing.T) {
	w := newStill(t)
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	payload := &state.MergePayload{State: state.New(right), Rows: w.exported(right.Span)}
	w.leaveOld(right.Span, "x")
	w.descriptor.Span.End = "m"
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	later := state.New(merged)
	later.Applied = 50
	w.hearAll(snapshotOf(t, later, 9, "b", "c")[:1])
	if w.store.storage.Spans.Owner("x") != 1 || !w.hasRow("x") {
		t.Fatal("the snapshot does not hold the leftover")
	}
	r.raft.ForceCommit(r.log.LastIndex())
	if r.state.Descriptor.Span != base.Everything || w.hasRow("x") || w.leftAfterRestart(t) != nil {
		t.Errorf("the range has %v, and the rows %q", r.state.Descriptor.Span, w.allRows())
	}
}

// The snapshot is from after a split and a merge that undid it. The replica applies the split meanwhile, and the half goes.
func TestASnapshotThatHasLostSomeOfItsKeysIsNotInstalled(t *testing.T) {
	w := newStill(t)
	left := w.descriptor.Next()
	left.Span.End = "m"
	half := w.descriptor.Next()
	half.ID = 2
	half.Span.Start = "m"
	r := w.follower(&state.Command{Kind: state.Split, Descriptors: []*directory.Descriptor{left, half}})
	later := state.New(w.descriptor.Next().Next())
	later.Applied = 50
	chunks := snapshotOf(t, later, 9, "p", "q")
	w.hearAll(chunks[:1])
	r.raft.ForceCommit(r.log.LastIndex())
	w.rows.ClearFrom(2, "m")
	w.hearAll(chunks[1:])
	if r.gone {
		t.Errorf("it has installed a snapshot with only %q", w.allRows())
	}
}

// The node has an older leftover of some of the merged range's keys.
func TestAnOverridePrefersTheRowsOfAMergeToAnOlderLeftover(t *testing.T) {
	right := &directory.Descriptor{ID: 2, Generation: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	sender := newStill(t)
	sender.putOld("x")
	w := newStill(t)
	w.leaveOld(base.Span{Start: "m", End: "p"}, "n")
	w.descriptor.Span.End = "m"
	merged := w.descriptor.Next()
	merged.Span = base.Everything
	payload := &state.MergePayload{State: state.New(right), Rows: sender.exported(right.Span)}
	r := w.follower(&state.Command{Kind: state.Merge, Descriptors: []*directory.Descriptor{merged}, MergePayload: payload})
	w.loseTheOthers()
	r.shard.repair.BecomeSoleVoter(r.outside(), storage.HeldSpan{})
	if left := w.leftAfterRestart(t); !slices.Equal(left, []base.Span{right.Span}) || w.allRows() != "x=old " {
		t.Errorf("it has left %v, with the rows %q", left, w.allRows())
	}
}

// The node dies while it applies a merge. It may never apply that again, as a snapshot can end the replica first.
func TestACrashWithinAMergeKeepsTheLeftoverOfTheMergedRange(t *testing.T) {
	right := &directory.Descriptor{ID: 2, Span: base.Span{Start: "m", End: base.MaxKey}}
	for _, imported := range []bool{false, true} {
		w := newStill(t)
		w.leaveOld(right.Span, "x")
		payload := &state.MergePayload{State: state.New(right), Rows: w.exported(right.Span)}
		w.descriptor.Span.End = "m"
		merged := w.descriptor.Next()
		merged.Span = base.Everything
		w.start()
		if !w.hold(merged) {
			t.Fatal("it cannot hold the merged keys")
		}
		if imported {
			w.rows.ImportMerged(payload, right.Span)
		}
		if left := w.leftAfterRestart(t); !slices.Equal(left, []base.Span{right.Span}) || !w.hasRow("x") {
			t.Errorf("imported: %t; it has left %v, with the rows %q", imported, left, w.allRows())
		}
	}
}
