package mvcc

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
)

func openRepeatable(t *testing.T, fs vfs.FS) *Store {
	s := openTiny(t, Options{FS: fs, Dir: "rows", Repeatable: true})
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

// compactByPebble leaves tables that are not plain.
func compactByPebble(t *testing.T, s *Store) {
	must(t, s.db.Compact(context.Background(), lowestKey, append(bytes.Repeat([]byte{0xff}, 20), isBare), false))
}

// Merges take many steps here, beside flushes, collection, clears and Pebble's own compactions.
func TestMergesThatDropVersionsAgainstAPlainMap(t *testing.T) {
	slowtest.Skip(t)
	eachSeed(t, func(t *testing.T, h *history) {
		opts := Options{FS: vfs.NewMem(), Dir: "rows", Repeatable: h.rng.IntN(2) == 0, Compactions: 2}
		s := openTiny(t, opts)
		r, b := s.NewReader(), s.NewBatch()
		for range 150 {
			for range h.rng.IntN(16) {
				h.put(b)
			}
			if h.rng.IntN(15) == 0 {
				span := randomSpan(h.rng)
				b.Clear(span)
				maps.DeleteFunc(h.model, func(f fact, _ []byte) bool { return span.Contains(f.key) })
			}
			must(t, b.Commit())
			h.gcThreshold += base.Timestamp(h.rng.IntN(2))
			s.Expire(h.gcThreshold)
			switch n := h.rng.IntN(60); {
			case n < 4:
				h.collect(t, s, randomSpan(h.rng), h.gcThreshold)
			case n < 6:
				must(t, s.Compact(t.Context(), randomSpan(h.rng)))
			case n < 7:
				compactByPebble(t, s)
			case n < 9: // perhaps in the middle of a merge
				r.Close()
				must(t, errors.Join(s.Flush(), s.Close()))
				if found, err := Inspect(opts); err != nil || found.Position < s.Flushed() {
					t.Errorf("it was flushed to %d, and is found at %d (%v)", s.Flushed(), found.Position, err)
				}
				s = openTiny(t, opts)
				r, b = s.NewReader(), s.NewBatch()
			case n < 40:
				must(t, s.Flush())
			}
			h.check(t, r)
		}
		r.Close()
		if failures := s.Metrics().BackgroundErrors; failures > 0 {
			t.Errorf("%d flushes or merges have failed", failures)
		}
		must(t, s.Close())
	})
}

func TestOldVersionsGoInMergesOnceTheirThresholdIsDurable(t *testing.T) {
	s := openRepeatable(t, vfs.NewMem())
	const rows, times = 20, 3
	for time := range times {
		fill(t, s, 0, rows, time+1)
	}
	must(t, s.Flush())
	s.Expire(times)
	compact(t, s)
	if n := countVersions(t, s); n != rows*times {
		t.Errorf("%d versions are left before any flush has followed the threshold", n)
	}
	for i := range mergeWidth {
		fill(t, s, 0, rows, times+1+i)
		must(t, s.Flush())
	}
	if n := countVersions(t, s); n != rows*(1+mergeWidth) || s.Sweeps() == 0 {
		t.Errorf("%d versions are left after %d sweeps", n, s.Sweeps())
	}
}

func TestScatteredRowsAreWrittenAFewTimesAndReadFromAFewRuns(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Repeatable: true})
	must(t, err)
	defer s.Close()
	s.fileBytes = 1 << 20
	const flushes, rows = 200, 200
	for flush := range flushes {
		b := s.NewBatch()
		for i := range rows {
			b.Put(numbered(i*flushes+flush), at(i), noise(i*flushes+flush, 100))
		}
		must(t, errors.Join(b.Commit(), s.Flush()))
		if runs := s.Metrics().ReadAmplification; runs > usualRuns+2 {
			t.Fatalf("there are %d runs after %d flushes", runs, flush)
		}
	}
	if written, size := s.Metrics().WrittenBytes, s.flushedBytes.Load(); written > 6*size || countVersions(t, s) != flushes*rows {
		t.Errorf("%d bytes were written for %d, and there are %d rows", written, size, countVersions(t, s))
	}
}

func TestAMergeStopsTheStoreAtADamagedBlock(t *testing.T) {
	fs := vfs.NewMem()
	s := openRepeatable(t, fs)
	fill(t, s, 0, 100, 1)
	must(t, s.Flush())
	names, _ := fs.List("rows")
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	data, _ := fs.UnsafeGetFileDataBuffer("rows/" + table)
	data[len(data)/2] ^= 1
	if err := s.Compact(t.Context(), base.Everything); err == nil || s.NewBatch().Commit() == nil {
		t.Errorf("the store carries on after %v", err)
	}
}

// The receiver has a newer version that the import takes away, while a merge drops what that version hid.
func TestAnImportKeepsAVersionThatAMergeIsDropping(t *testing.T) {
	from, to := openRepeatable(t, vfs.NewMem()), openRepeatable(t, vfs.NewMem())
	fill(t, from, 0, 1, 1)
	fill(t, to, 0, 1, 1)
	fill(t, to, 0, 1, 2)
	to.Expire(2)
	must(t, to.Flush())
	export := from.Export(base.Everything)
	defer export.Close()
	data, _, err := export.Next(1 << 20)
	must(t, errors.Join(err, to.ImportReplacing(data, base.Everything, 0, "")))
	must(t, to.step(&merge{runs: to.runs, keys: allKeys}))
	if n, err := countFilled(to, 2); n != 1 || err != nil {
		t.Errorf("there are %d rows (%v)", n, err)
	}
}

// stepsOfScan returns how many entries of the files a scan passes.
func stepsOfScan(t *testing.T, s *Store, span base.Span) (steps int) {
	r := s.NewReader()
	defer r.Close()
	scan(t, r, span, base.MaxTimestamp, false, 1)
	for _, run := range r.it.files.runs {
		steps += run.Stats().ForwardStepCount[pebble.InternalIterCall]
	}
	return steps
}

// The rest of the store is so large that the bottom's turn never comes.
func TestAQueueLeavesFewRemovalsToStepOver(t *testing.T) {
	for _, queue := range []struct{ rounds, jobs int }{{128, 100}, {1, leastEmptiedKeys}} {
		s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows", Repeatable: true})
		must(t, err)
		b := s.NewBatch()
		for i := range 2000 {
			b.Put("old "+numbered(i), at(1), noise(i, 10_000))
		}
		must(t, b.Commit())
		compact(t, s)
		all := base.Span{Start: numbered(0), End: base.MaxKey}
		for round := range queue.rounds {
			for time, row := range [][]byte{{}, nil} {
				for job := range queue.jobs {
					b.Put(numbered(round*queue.jobs+job), at(time+1), row)
				}
			}
			must(t, errors.Join(b.Commit(), s.Flush()))
			for rest := all; !rest.Empty() && err == nil; {
				rest, err = s.collect(rest, 3, 10_000, false)
			}
			must(t, errors.Join(err, s.Flush()))
		}
		if steps := stepsOfScan(t, s, all); steps > queue.rounds*queue.jobs/4 || s.Sweeps() > 0 {
			t.Errorf("%v: a scan takes %d steps, after %d sweeps", queue, steps, s.Sweeps())
		}
		must(t, s.Close())
	}
}

func TestATableWithTheKeysOfSeveralRunsIsReadAndMerged(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs)
	files := &stagedFiles{store: s}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(files.create()), s.fileOptions)
	const rows = 4
	for i, space := 0, bottom; i < rows; i, space = i+1, space.nextFlush() {
		value := noise(i, 100)
		if space != bottom {
			value = append([]byte{isSet}, value...)
		}
		must(t, writer.Set(appendVersion([]byte(space), numbered(i), at(1), isRow), value))
	}
	must(t, errors.Join(writer.Close(), s.db.Ingest(t.Context(), files.paths), s.Close()))
	s = openRepeatable(t, fs)
	for range 2 {
		if n, err := countFilled(s, 1); n != rows || err != nil {
			t.Errorf("there are %d rows (%v)", n, err)
		}
		compact(t, s)
	}
}

// Such a table has an index of two levels, and is cut in the middle of a block.
func TestALargeTableIsMergedInParts(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Dir: "rows"})
	must(t, err)
	defer s.Close()
	const rows = 150_000
	fill(t, s, 0, rows, 1)
	must(t, s.Flush())
	fill(t, s, 0, rows, 2)
	for _, part := range [][2]int{{70_001, 70_003}, {100_007, 140_000}, {0, rows}} {
		must(t, s.Compact(t.Context(), base.Span{Start: numbered(part[0]), End: numbered(part[1])}))
		if n, err := countFilled(s, 1); n != rows || err != nil || countVersions(t, s) != 2*rows {
			t.Errorf("after %v there are %d rows and %d versions (%v)", part, n, countVersions(t, s), err)
		}
	}
}

func TestAGetFindsAnOlderRunsVersionOnceTheNewerIsRemoved(t *testing.T) {
	s := openRepeatable(t, vfs.NewMem())
	for time := range 2 {
		fill(t, s, 0, 1, time+1)
		must(t, s.Flush())
	}
	b := s.NewBatch()
	b.delete(appendVersion(nil, numbered(0), at(2), isRow))
	must(t, b.Commit())
	r := s.NewReader()
	defer r.Close()
	if _, v, err := r.Get(numbered(0), base.MaxTimestamp); v != at(1) || err != nil {
		t.Errorf("got %v (%v)", v, err)
	}
}

// A step that adds a few keys to a full table ends just before that table does.
func TestASweepOfFewKeysLeavesNoFileForItsLastRows(t *testing.T) {
	g := openGrowingLedger(t, vfs.NewMem(), Options{Memory: 32 << 20, Repeatable: true})
	g.fileBytes = 256 << 10
	g.fillTo(8 << 20)
	must(t, g.Compact(t.Context(), base.Everything))
	g.transfer(600)
	m := &merge{keys: allKeys, runs: slices.Clone(g.runs)}
	g.finishMerge(m)

	levels, err := g.db.SSTables()
	must(t, err)
	var live, onDisk int64
	files := map[fileNumber]bool{}
	for _, table := range slices.Concat(levels...) {
		live += int64(table.Size)
		files[fileOf(&table)] = true
	}
	for file := range files {
		info, err := g.Store.fs.Stat(g.pathOf(file))
		must(t, err)
		onDisk += info.Size()
	}
	if len(files) < 20 || onDisk > live*9/8 {
		t.Errorf("%d bytes of rows take %d in %d files", live, onDisk, len(files))
	}
}
