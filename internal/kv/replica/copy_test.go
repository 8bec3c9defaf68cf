package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// The report that its sender goes by may be from before the disk was put back.
func TestAPartialSnapshotIsTakenOnlyOntoItsCopy(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*mvcc.Since, *state.State)
		taken  bool
	}{
		"as reported":        {func(*mvcc.Since, *state.State) {}, true},
		"a later copy":       {func(since *mvcc.Since, _ *state.State) { since.Time++ }, false},
		"more keys":          {func(since *mvcc.Since, _ *state.State) { since.End += "more" }, false},
		"past a discard":     {func(_ *mvcc.Since, s *state.State) { s.Discarded = s.Descriptor.Generation + 1 }, false},
		"past an overriding": {func(_ *mvcc.Since, s *state.State) { s.Descriptor.Generation += state.Leap }, false},
	} {
		w := newStill(t)
		r := w.closedFollower()
		old := w.copyOf(r.of, r.state.Descriptor.Span.Start)
		since, later := mvcc.Since{Time: old.Through, End: old.End}, w.laterState()
		later.Descriptor = new(*later.Descriptor)
		c.change(&since, later)
		w.chunk(later, wire.SnapshotChunk{Since: since})
		if old.Through == 0 || w.said(wire.ChunkRefused) == c.taken {
			t.Errorf("%s: taken is not %t, onto %+v", name, c.taken, old)
		}
	}
}

func TestRowsAreCompleteOnlyBelowEveryRecord(t *testing.T) {
	w := newStill(t)
	r := w.closedFollower()
	r.state.CompleteThrough = 0
	r.state.Prepare(&state.PreparedTxn{Txn: base.TxnID{Time: 1}, Time: 50})
	if old := w.copyOf(r.of, ""); old.Through != 49 {
		t.Errorf("with a record at 50, and closed at %d, they are complete through %d", r.closedAt(), old.Through)
	}
}

func TestALeftoverIsNoCopyWhereItsRowsAreBeingReplaced(t *testing.T) {
	w := newStill(t)
	spans := &w.store.storage.Spans
	spans.Set(w.descriptor)
	spans.Leave(w.descriptor.ID, &w.rows, storage.Leftover{Span: w.descriptor.Span, CompleteThrough: 7})
	spans.Disturb(base.Span{Start: "c", End: "e"}, &w.rows)
	for start, want := range map[base.Key]state.Copy{
		"b": {Through: 7, End: "c"}, "c": {End: "e"}, "e": {Through: 7, End: w.descriptor.Span.End},
	} {
		if got := w.copyOf(9, start); got.Through != want.Through || got.End != want.End {
			t.Errorf("from %q it has %+v, and not %+v", start, got, want)
		}
	}
}
