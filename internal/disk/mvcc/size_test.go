package mvcc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
)

const rowsInTable = 100

// addTables gives the bottom the tables [from, to).
func addTables(t testing.TB, s *Store, from, to int) {
	files := &stagedFiles{store: s}
	for n := from; n < to; n++ {
		table := stagedTable{files: files, space: bottom}
		for i := n * rowsInTable; i < (n+1)*rowsInTable; i++ {
			table.add(appendVersion(nil, numbered(i), at(1), isRow), isSet, noise(i, 100))
		}
		table.finish()
	}
	must(t, files.err)
	must(t, s.changeFiles(nil, func() error { return s.db.Ingest(t.Context(), files.paths) }))
}

func TestASizeIsThatOfTheTablesInItsSpan(t *testing.T) {
	const tables = 100
	s := openRepeatable(t, vfs.NewMem())
	addTables(t, s, 0, tables)
	rng := rand.New(rand.NewPCG(1, 0))
	for range 300 {
		first := rng.IntN(tables * rowsInTable)
		span := base.Span{Start: numbered(first), End: numbered(first + 1 + rng.IntN(1<<rng.IntN(14)))}
		levels, err := s.db.SSTables(pebble.WithApproximateSpanBytes(), pebble.WithKeyRangeFilter(bounds(span)))
		must(t, err)
		var want int64
		for _, table := range slices.Concat(levels...) {
			want += int64(table.ApproximateSpanBytes)
		}
		if got, err := s.Size(span); got != want || err != nil {
			t.Fatalf("%v has %d bytes (%v), want %d", span, got, err, want)
		}
	}
}

// This is for the race detector: see tablesInEstimate.
func TestSizesAreEstimatedBesidePebblesOwnSums(t *testing.T) {
	const tables = 200
	s := openRepeatable(t, vfs.NewMem())
	var all sync.WaitGroup
	defer all.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		all.Go(func() {
			for before := int64(0); ctx.Err() == nil; runtime.Gosched() {
				s.Metrics()
				size, err := s.Size(base.Everything)
				if size < before || err != nil {
					t.Errorf("the store has shrunk from %d to %d bytes (%v)", before, size, err)
				}
				before = size
			}
		})
	}
	for table := range tables {
		addTables(t, s, table, table+1)
	}
}

func BenchmarkSizeOfARange(b *testing.B) {
	for _, tables := range []int{30, 3000, 30_000} {
		b.Run(fmt.Sprint(tables, " tables"), func(b *testing.B) {
			s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Repeatable: true})
			must(b, err)
			defer s.Close()
			addTables(b, s, 0, tables)
			first := tables / 2 * rowsInTable
			span := base.Span{Start: numbered(first + 50), End: numbered(first + 350)}
			b.ReportAllocs()
			for b.Loop() {
				_, err := s.Size(span)
				must(b, err)
			}
		})
	}
}
