package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

// The receivers have rows beside the span, and have had some in it, whose removal may not yet be flushed.
func TestAFillingGivesTheSameRowsAsAnImport(t *testing.T) {
	var filled atomic.Int64
	t.Cleanup(func() {
		if filled.Load() == 0 {
			t.Error("no span was filled")
		}
	})
	eachSeed(t, func(t *testing.T, h *history) {
		from, imported := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		to, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Memory: 32 << 20, Repeatable: true}) // for small tables
		must(t, err)
		stores := []*Store{from, imported, to}
		for _, s := range stores {
			defer s.Close()
		}
		for range 12 {
			span := randomSpan(h.rng)
			batches := []*Batch{from.NewBatch(), imported.NewBatch(), to.NewBatch()}
			for range h.rng.IntN(60) {
				h.put(batches...)
			}
			for _, b := range batches {
				must(t, b.Commit())
			}
			if h.rng.IntN(2) == 0 {
				must(t, to.Flush())
			}
			for _, b := range batches[1:] {
				b.Clear(span)
				must(t, b.Commit())
			}
			if h.rng.IntN(2) == 0 {
				compact(t, to)
			}
			filling := to.NewFilling(span)
			for _, data := range exportInTurns(t, from, []base.Span{span}, h.rng.IntN(2000)) {
				must(t, imported.Import(data, span, 0))
				if filling == nil {
					must(t, to.Import(data, span, 0))
				} else {
					filling.Add(data)
				}
			}
			if filling != nil {
				must(t, filling.Finish())
				filled.Add(1)
			}
			if h.rng.IntN(2) == 0 {
				must(t, to.Flush())
			}
			all := []base.Span{base.Everything}
			if !slices.EqualFunc(versionsOf(t, to, all), versionsOf(t, imported, all), bytes.Equal) {
				t.Fatalf("the stores differ after %v", span)
			}
			r := to.NewReader()
			h.check(t, r)
			r.Close()
		}
	})
}

// versionsOf returns stored keys and their rows, as Pebble's iterators read them.
func versionsOf(t *testing.T, s *Store, spans []base.Span) (all [][]byte) {
	for _, span := range spans {
		it, err := s.iterate(span)
		must(t, err)
		for ok := it.First(); ok; ok = it.Next() {
			row, err := copyValue(it)
			must(t, err)
			all = append(all, bytes.Clone(it.Key()), row)
		}
		must(t, it.Close())
	}
	return all
}

func TestAFillingThatIsNotWholeLeavesNothing(t *testing.T) {
	fs := vfs.NewMem()
	from, to := open(t, vfs.NewMem()), open(t, fs)
	defer from.Close()
	defer to.Close()
	putTransfers(t, from, 100)
	chunks := exportInTurns(t, from, []base.Span{base.Everything}, 4<<10)
	for _, lost := range []int{0, 1, len(chunks) - 1} {
		filling := to.NewFilling(base.Everything)
		for _, data := range slices.Delete(slices.Clone(chunks), lost, lost+1) {
			filling.Add(data)
		}
		err := filling.Finish()
		names, _ := fs.List("rows")
		if !errors.Is(err, ErrBadChunk) || countVersions(t, to) > 0 || slices.ContainsFunc(names, isStaged) {
			t.Errorf("without chunk %d: %v, and the files %v", lost, err, names)
		}
	}
}
