package mvcc

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"

	"regionfast/internal/base/assert"
)

// flushedStore returns the files of a store that has been flushed so many times, and what Flushed then said.
func flushedStore(flushes int) (*vfs.MemFS, uint64) {
	fs := vfs.NewCrashableMem()
	s, err := Open(Options{FS: fs, Repeatable: true})
	assert.NoError(err, "opening")
	for i := range flushes {
		batch := s.NewBatch()
		batch.SetMeta(fmt.Sprint(i), []byte("value"))
		assert.NoError(batch.Commit(), "committing")
		assert.NoError(s.Flush(), "flushing")
	}
	assert.NoError(s.Close(), "closing")
	return fs, s.Flushed()
}

func TestASoundStoreIsNeverBehindItself(t *testing.T) {
	for flushes := range 2 * mergeWidth {
		fs, flushed := flushedStore(flushes)
		for range 3 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			if found, err := Inspect(Options{FS: fs}); err != nil || found.Position < flushed {
				t.Fatalf("after %d flushes up to %d: %+v, %v", flushes, flushed, found, err)
			}
			s, err := Open(Options{FS: fs, Repeatable: true})
			assert.NoError(err, "opening again")
			flushed = s.Flushed()
			assert.NoError(s.Close(), "closing again")
		}
	}
}

func TestNoDamageToTheManifestLosesRowsUnseen(t *testing.T) {
	for _, flushes := range []int{mergeWidth, mergeWidth + 1} { // the last record is a compaction's, or not
		sound, flushed := flushedStore(flushes)
		found, err := Inspect(Options{FS: sound})
		assert.NoError(err, "inspecting")
		file, err := sound.Open(found.Manifest)
		assert.NoError(err, "opening the MANIFEST")
		content, _ := io.ReadAll(file)
		for at := 0; at < len(content); at += 7 {
			flipped := slices.Clone(content)
			flipped[at] ^= 4
			for _, damaged := range [][]byte{flipped, content[:at]} {
				fs := sound.CrashClone(vfs.CrashCloneCfg{})
				file, _ := fs.Create(found.Manifest, vfs.WriteCategoryUnspecified)
				file.Write(damaged)
				file.Close()
				left, err := Inspect(Options{FS: fs})
				if err == nil && left.Position >= flushed && len(left.Meta) != flushes {
					t.Fatalf("damage at byte %d leaves %d of %d flushes, unseen", at, len(left.Meta), flushes)
				}
			}
		}
	}
}

// A load into a gap cuts a table in two, and so does a merge. Pebble reports the halves among the tables that it has taken.
func TestAStoreWhoseTablesWereCutIsNotBehindItself(t *testing.T) {
	opts := Options{FS: vfs.NewMem(), Dir: "rows", Memory: 32 << 20, Repeatable: true}
	for _, change := range []func(*Store){
		func(s *Store) {
			fill(t, s, 0, 10, 1)
			fill(t, s, 9000, 9010, 1)
			compact(t, s)
		},
		func(s *Store) { fill(t, s, 1000, 3000, 2) },
		func(s *Store) { must(t, s.Compact(t.Context(), base.Span{Start: numbered(1500), End: numbered(1600)})) },
	} {
		s, err := Open(opts)
		must(t, err)
		before := s.Flushed()
		change(s)
		must(t, errors.Join(s.Flush(), s.Close()))
		if found, err := Inspect(opts); err != nil || found.Position < s.Flushed() || s.Flushed() <= before {
			t.Errorf("it was flushed to %d and then %d, and is found at %d (%v)", before, s.Flushed(), found.Position, err)
		}
	}
}
