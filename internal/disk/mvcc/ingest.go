package mvcc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/assert"
)

// stagedFiles is the one way in which writes reach Pebble. Tables are written through the store's own file system, and
// so encrypted like the rest. Pebble then ingests them all in one step. A crash before that leaves only files that Open
// removes.
type stagedFiles struct {
	store    *Store
	category vfs.DiskWriteCategory
	pace     pace
	paths    []string
	frees    int64 // see sortedRun
	err      error // the first
}

// compactionWrites is Pebble's name for them, by which a file system may pace them.
const compactionWrites = "pebble-compaction"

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

// create returns a new file, or nil if there is an error.
func (f *stagedFiles) create() vfs.File {
	if f.err != nil {
		return nil
	}
	s := f.store
	path := s.fs.PathJoin(s.dir, fmt.Sprint(s.stagedFiles.Add(1), stagedSuffix))
	f.paths = append(f.paths, path)
	file, err := s.fs.Create(path, f.category)
	if err != nil {
		f.err = err
		return nil
	}
	// A sync of the whole file at its end would hold up the log's.
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
}

// discard removes the files, unless they were ingested. What it cannot remove, the next Open does.
func (f *stagedFiles) discard() {
	for _, path := range f.paths {
		_ = f.store.fs.Remove(path)
	}
}

// stagedTable is a table that is begun with its first key. After finish, the next key begins another.
type stagedTable struct {
	files  *stagedFiles
	space  keyspace
	writer *tableWriter
}

func (t *stagedTable) add(stored []byte, kind byte, value []byte) {
	if t.writer != nil || t.begin() {
		t.writer.add(stored, kind, value)
		t.stopAtError()
	}
}

func (t *stagedTable) addBlock(b intactBlock, versions []storedVersion) {
	if t.writer != nil || t.begin() {
		t.writer.addBlock(b, versions)
		t.stopAtError()
	}
}

func (t *stagedTable) begin() bool {
	file := t.files.create()
	if file != nil {
		t.writer = t.files.store.newTableWriter(file, t.space)
	}
	return file != nil
}

func (t *stagedTable) stopAtError() {
	if t.writer.err != nil {
		t.finish()
	}
}

func (t *stagedTable) size() int {
	if t.writer == nil {
		return 0
	}
	return t.writer.size
}

func (t *stagedTable) finish() {
	if w := t.writer; w != nil {
		t.writer = nil
		t.files.frees += int64(w.frees)
		t.files.err = cmp.Or(w.finish(), t.files.err)
	}
}

// ingestLayer makes a run of the oldest arena, and puts tombstones on whatever it has cleared in the files.
func (s *Store) ingestLayer(l layer) error {
	hasLoad := l.stretchBytes() >= s.leastFreshBytes() || s.largeImports(l.arena) != nil
	if len(l.cleared) > 0 { // it changes keyspaces that merges read
		s.stepping.stop()
		defer s.stepping.Unlock()
	}
	set := s.holdFiles()
	defer set.release()
	files := &stagedFiles{store: s, category: vfs.WriteCategoryUnspecified, pace: s.paceFlush()}
	defer files.discard()
	var fresh []keyRange
	for _, space := range set.spaces {
		cleared := files.addTombstones(set, space, l.cleared)
		if hasLoad && space == bottom && !cleared && files.err == nil { // Pebble takes no tables that overlap
			fresh, files.err = s.freshRanges(set, l.arena)
		}
	}
	space := s.newest.nextFlush()
	files.addLayer(l, space, fresh)
	if files.err != nil {
		return files.err
	}
	if fresh != nil { // a step into the bottom would replace those tables. No step brings any keys among theirs
		s.sinking.stop()
		defer s.sinking.Unlock()
	}
	return s.changeFiles(l.arena, func() error {
		if len(files.paths) == 0 {
			return nil
		}
		if err := s.db.Ingest(context.Background(), files.paths); err != nil {
			return err
		}
		s.newest = space
		if !s.isEmpty(space) {
			s.runs = slices.Insert(s.runs, 0, &sortedRun{space: space, frees: files.frees})
		}
		return nil
	})
}

// addLayer writes a layer's keys as a run, but for those in some ranges, which go straight to the bottom.
func (f *stagedFiles) addLayer(l layer, space keyspace, fresh []keyRange) {
	run, loaded := stagedTable{files: f, space: space}, stagedTable{files: f, space: bottom}
	_ = l.each(nil, nil, func(e entry) error {
		f.pace.tick()
		for ; len(fresh) > 0 && compare(e.key(), fresh[0].upper) >= 0; fresh = fresh[1:] {
			loaded.finish()
		}
		switch isFresh := len(fresh) > 0 && compare(e.key(), fresh[0].lower) >= 0; {
		case e.kind() == deleteEntry:
			run.add(e.key(), isRemoval, e.value())
		case isFresh:
			loaded.add(e.key(), isSet, e.value())
		default:
			run.add(e.key(), isSet, e.value())
		}
		return f.err
	})
	loaded.finish()
	run.finish()
}

// addTombstones writes one for each span in which a keyspace has anything, and reports whether there is such a span.
func (f *stagedFiles) addTombstones(set *fileSet, space keyspace, cleared clearedSpans) bool {
	if len(cleared) == 0 {
		return false
	}
	var needed []keyRange
	it := set.iterate(space, pebble.IterOptions{})
	for _, span := range cleared {
		lower, upper := space.bounds(keyRange{span.start, span.end})
		it.SetBounds(lower, upper)
		if it.First() {
			needed = append(needed, keyRange{lower, upper})
		}
		f.err = cmp.Or(f.err, it.Error())
	}
	f.err = cmp.Or(it.Close(), f.err)
	if needed == nil {
		return false
	}
	if file := f.create(); file != nil {
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.store.fileOptions)
		for _, span := range needed {
			f.err = cmp.Or(f.err, writer.DeleteRange(span.lower, span.upper))
		}
		f.err = cmp.Or(writer.Close(), f.err)
	}
	return true
}

func isStaged(name string) bool { return strings.HasSuffix(name, stagedSuffix) }

// Shrink removes the files that a store does not need while it is closed. Pebble writes its OPTIONS anew at each Open.
func Shrink(fs vfs.FS, dir string) error {
	return removeFiles(fs, dir, func(name string) bool { return isStaged(name) || strings.HasPrefix(name, "OPTIONS-") })
}

func removeFiles(fs vfs.FS, dir string, unwanted func(name string) bool) error {
	names, err := fs.List(dir)
	for _, name := range names {
		if err == nil && unwanted(name) {
			err = fs.Remove(fs.PathJoin(dir, name))
		}
	}
	return err
}
