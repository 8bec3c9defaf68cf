package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
)

// sortedFiles is the one way in which writes reach Pebble. It takes entries in the order of their keys, from any source
// and in any number, and stages them in files, through the store's own file system and so encrypted like the rest.
// Then ingest makes them all visible and durable in one step. A crash before that leaves only files that Open removes.
//
// The files count as newer than all that Pebble has, and as older than every arena. So only the oldest arena may be
// ingested. Rows from any other source must first take their turn in the queue of arenas.
type sortedFiles struct {
	store   *Store
	cleared clearedSpans // what is left to write of them
	bounds  [][]byte     // the prefixes at which files are yet to begin, in order
	paths   []string
	inMeta  bool // the rows are over

	writer  *sstable.Writer // nil between files
	written int             // to that file, before compression
	start   []byte          // where that file's keys begin; nil for the first
	lastRow []byte          // a prefix; kept only once the file is full
}

// stagedSuffix ends the name of a file that Pebble does not have yet.
const stagedSuffix = ".staged"

// stagingFS hands staged files to Pebble by renaming them. Pebble would make a hard link, which some file systems
// refuse, and then remove the old name.
type stagingFS struct{ vfs.FS }

func (fs *stagingFS) Link(from, to string) error {
	assert.That(strings.HasSuffix(from, stagedSuffix), "%s is linked, and is not staged", from)
	return fs.Rename(from, to)
}

func (fs *stagingFS) Remove(name string) error {
	err := fs.FS.Remove(name)
	if strings.HasSuffix(name, stagedSuffix) && errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// newSortedFiles begins files that remove what the store has within some spans, but none of their own entries.
// The caller must call discard in the end.
func (s *Store) newSortedFiles(cleared clearedSpans) *sortedFiles {
	return &sortedFiles{store: s, cleared: cleared}
}

// add takes a setEntry or a deleteEntry, whose key is above all before it.
func (f *sortedFiles) add(e entry) error {
	if f.endsBefore(e.key()) {
		if err := f.finishFile(bytes.Clone(prefixOf(e.key()))); err != nil {
			return err
		}
	}
	if err := f.beginFile(); err != nil {
		return err
	}
	f.written += e.size()
	if e.kind() == deleteEntry {
		return f.writer.Delete(e.key())
	}
	return f.writer.Set(e.key(), e.value())
}

// endsBefore reports whether a key should begin a new file.
func (f *sortedFiles) endsBefore(key []byte) bool {
	passed := false
	for ; len(f.bounds) > 0 && bytes.Compare(prefixOf(key), f.bounds[0]) >= 0; f.bounds = f.bounds[1:] {
		passed = true
	}
	if passed {
		return f.writer != nil
	}
	// Metadata lies above all rows. Without it, a load's file overlaps no other, and is never rewritten.
	if !f.inMeta && bytes.HasPrefix(key, []byte(base.MaxKey)) {
		f.inMeta = true
		return f.written >= f.store.fileBytes/8
	}
	if f.written < f.store.fileBytes {
		return false
	}
	// A full file ends between rows, so that it knows which of its versions are old.
	if f.lastRow == nil {
		f.lastRow = bytes.Clone(prefixOf(key))
	}
	return !bytes.Equal(prefixOf(key), f.lastRow)
}

// beginFile does nothing if one is being written.
func (f *sortedFiles) beginFile() error {
	if f.writer != nil {
		return nil
	}
	s := f.store
	path := s.fs.PathJoin(s.dir, fmt.Sprint(s.stagedFiles.Add(1), stagedSuffix))
	f.paths = append(f.paths, path)
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A sync of the whole file at its end would hold up the log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	f.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.fileOptions)
	return nil
}

// finishFile adds the cleared spans up to where the next file begins, or all if that is nil, and syncs the file.
// Pebble takes no files that overlap, so a span may be cut in two.
func (f *sortedFiles) finishFile(end []byte) error {
	for ; len(f.cleared) > 0; f.cleared = f.cleared[1:] {
		span := f.cleared[0]
		if end != nil && compare(span.start, end) >= 0 {
			break
		}
		if compare(span.start, f.start) < 0 {
			span.start = f.start
		}
		goesOn := end != nil && compare(span.end, end) > 0
		if goesOn {
			span.end = end
		}
		if err := f.writer.DeleteRange(span.start, span.end); err != nil {
			return err
		}
		if goesOn {
			break
		}
	}
	writer := f.writer
	f.writer, f.written, f.start, f.lastRow = nil, 0, end, nil
	return writer.Close()
}

// ingest gives all the files to Pebble, or none.
func (f *sortedFiles) ingest() error {
	if err := f.beginFile(); err != nil { // there may be only cleared spans
		return err
	}
	if err := f.finishFile(nil); err != nil {
		return err
	}
	return f.store.db.Ingest(context.Background(), f.paths)
}

// discard removes the files, unless they were ingested. What it cannot remove, the next Open does.
func (f *sortedFiles) discard() {
	if f.writer != nil {
		_ = f.writer.Close()
	}
	for _, path := range f.paths {
		_ = f.store.fs.Remove(path)
	}
}

func (s *Store) removeStagedFiles() error {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, stagedSuffix) {
			err = s.fs.Remove(s.fs.PathJoin(s.dir, name))
		}
	}
	return err
}
