package mvcc

// These tests count work, and not time.

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// openCounting returns a store that counts its comparisons of keys, in files and in arenas. It flushes only when it is
// told to, or is given a large batch.
func openCounting(t *testing.T) (*Store, *atomic.Int64) {
	opts := Options{FS: vfs.NewMem(), Memory: 32 << 20, Repeatable: true}
	s, count := newStore(opts), new(atomic.Int64)
	options, counting := s.pebbleOptions(opts), *comparer
	counting.Compare = func(a, b []byte) int {
		count.Add(1)
		return compare(a, b)
	}
	options.Comparer = &counting
	must(t, s.open(options))
	t.Cleanup(func() { must(t, s.Close()) })
	return s, count
}

// A load is one large batch, which is an arena of its own. One is in the files by now, and one is not. All their
// keys lie above those that are scanned.
func TestABackwardScanAfterALoadTakesLinearTime(t *testing.T) {
	const rows, scanned = 6000, 1000
	s, comparisons := openCounting(t)
	r := s.NewReader()
	defer r.Close()
	fill(t, s, 0, scanned, 1)
	must(t, s.Flush())
	fill(t, s, 2*rows, 3*rows, 1)
	load := s.NewBatch()
	for i := 2 * rows; i < 3*rows; i++ {
		load.Put(numbered(i), at(2), noise(i, 100))
	}
	s.writing.Lock()
	s.push(arenaOf(load.entries, s.fileOptions.Comparer.Compare)) // as Commit does, but this store would then flush it
	s.writing.Unlock()
	must(t, r.open())
	if len(r.it.cursors) != 1 {
		t.Fatalf("the reader has %d arenas", len(r.it.cursors))
	}

	before := comparisons.Load()
	if got := scan(t, r, base.Span{End: numbered(rows)}, 1, true, scanned); len(got) != scanned {
		t.Fatalf("%d rows were read", len(got))
	}
	if perRow := (comparisons.Load() - before) / scanned; perRow > 500 {
		t.Errorf("each row took %d comparisons", perRow)
	}
}

func TestChangedAfterSkipsOldRows(t *testing.T) {
	const rows = 20_000
	s, comparisons := openCounting(t)
	fill(t, s, 0, rows, 1)
	fill(t, s, rows-10, rows-9, 3)
	must(t, s.Flush())
	r := s.NewReader()
	defer r.Close()

	var everyOther []base.Span
	for i := 1; i < rows; i += 2 {
		everyOther = append(everyOther, base.Span{Start: numbered(i), End: numbered(i + 1)})
	}
	withTheChange := slices.Insert(slices.Clone(everyOther), rows/2-5, base.Prefix(numbered(rows-10)))
	for _, c := range []struct {
		spans   []base.Span
		after   base.Timestamp
		changed bool
	}{
		{[]base.Span{base.Everything}, 2, true},
		{[]base.Span{base.Everything}, 3, false},
		{everyOther, 2, false},
		{withTheChange, 2, true},
	} {
		before := comparisons.Load()
		changed, err := r.ChangedAfter(c.spans, nil, c.after)
		must(t, err)
		if took := comparisons.Load() - before; changed != c.changed || took > rows/5 {
			t.Errorf("%d spans after %d: changed is %t, after %d comparisons", len(c.spans), c.after, changed, took)
		}
	}
}

func TestABackwardScanFindsTheRightOneOfManyVersions(t *testing.T) {
	s := open(t, vfs.NewMem())
	for time := 1; time <= 3*stepsBeforeSeek; time++ {
		fill(t, s, 0, 3, 2*time)
	}
	r := s.NewReader()
	defer r.Close()
	for time := range base.Timestamp(7 * stepsBeforeSeek) {
		forward, backward := scan(t, r, base.Everything, time, false, 9), scan(t, r, base.Everything, time, true, 9)
		slices.Reverse(backward)
		if !slices.EqualFunc(forward, backward, func(a, b visible) bool { return a.fact == b.fact }) {
			t.Errorf("at %d it finds %v, and not %v", time, backward, forward)
		}
	}
}
