package mvcc

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
