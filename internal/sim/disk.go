package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
)

// folder is a node's data folder.
type folder struct {
	log  *logDisk
	rows *vfs.MemFS
}

func newFolder() folder { return folder{&logDisk{MemFS: vfs.NewCrashableMem()}, vfs.NewCrashableMem()} }

func syncedPart(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

// synced returns a copy of the least that a loss of power would leave.
func (f folder) synced() folder {
	return folder{&logDisk{MemFS: syncedPart(f.log.MemFS)}, syncedPart(f.rows)}
}

// written returns a copy that has even the log's unsynced writes.
func (f folder) written() folder {
	all := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	return folder{&logDisk{MemFS: f.log.CrashClone(all)}, syncedPart(f.rows)}
}

// torn returns a copy with a prefix of the log's unsynced writes, the last of which is torn. MemFS has a way to do that,
// but picks the blocks in the order of a map, which no seed replays.
func (f folder) torn(dice *rand.Rand) folder {
	left := f.synced()
	if len(f.log.unsynced) == 0 {
		return left
	}
	probe.Hit("a crash tears a write of the log")
	last := dice.IntN(len(f.log.unsynced))
	for _, w := range f.log.unsynced[:last] {
		left.log.keep(w, 0, len(w.data))
	}
	w := f.log.unsynced[last]
	end := dice.IntN(len(w.data))
	left.log.keep(w, 0, end)
	if dice.IntN(2) == 0 { // a later block has overtaken an earlier one
		left.log.keep(w, end+dice.IntN(len(w.data)-end), len(w.data))
	}
	return left
}

// logDisk holds the log's files, and knows in which order they were written.
type logDisk struct {
	*vfs.MemFS
	unsynced []logWrite
}

type logWrite struct {
	file   *logFile
	offset int64
	data   []byte
}

// keep makes a part of a write durable, unless its file's name is not.
func (d *logDisk) keep(w logWrite, from, to int) {
	if _, err := d.Stat(w.file.name); err != nil || from == to {
		return
	}
	file, err := d.OpenReadWrite(w.file.name, vfs.WriteCategoryUnspecified)
	assert.NoError(err, "tearing a write")
	_, err = file.WriteAt(w.data[from:to], w.offset+int64(from))
	assert.NoError(err, "tearing a write")
	assert.NoError(file.Sync(), "tearing a write")
	assert.NoError(file.Close(), "tearing a write")
}

// logFS is a logDisk as one run of a node sees it. Its syncs take time, so that a crash can fall between a write and
// its sync.
type logFS struct {
	*logDisk
	wait   func(bytes int)
	synced func(raftlog.Change) // is told of each record, once that is durable
	open   map[string]*logFile
}

func (fs *logFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.logDisk.OpenReadWrite(name, category, opts...)
	fs.open[name] = &logFile{File: file, fs: fs, name: name}
	return fs.open[name], err
}

func (fs *logFS) Rename(from, to string) error {
	if f := fs.open[from]; f != nil {
		delete(fs.open, from)
		f.name = to
		fs.open[to] = f
	}
	return fs.logDisk.Rename(from, to)
}

type logFile struct {
	vfs.File
	fs   *logFS
	name string

	unsyncedBytes        int
	writtenTo, scannedTo int64
}

func (f *logFile) Close() error {
	delete(f.fs.open, f.name)
	return f.File.Close()
}

func (f *logFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > 0 {
		f.fs.unsynced = append(f.fs.unsynced, logWrite{f, offset, bytes.Clone(data)})
	}
	f.unsyncedBytes += len(data)
	f.writtenTo = max(f.writtenTo, offset+int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *logFile) SyncData() error {
	f.fs.wait(f.unsyncedBytes)
	f.unsyncedBytes = 0
	f.fs.unsynced = slices.DeleteFunc(f.fs.unsynced, func(w logWrite) bool { return w.file.name == f.name })
	err := f.File.SyncData()
	f.scannedTo = raftlog.Scan(f.File, f.scannedTo, f.writtenTo, f.fs.synced)
	return err
}

// unflushed is the batches of rows that a crash may lose.
type unflushed struct {
	batches []mvcc.Written
	size    int
}

// maxUnflushed is less than makes the store flush by itself, after which nobody knows which batches the files have.
const maxUnflushed = 500 << 10

func (u *unflushed) add(w mvcc.Written) {
	u.size += w.Size()
	u.batches = append(u.batches, w)
	if u.size > maxUnflushed {
		u.batches = nil
	}
}

// keepPrefix adds some of the batches to the files that a crash has left, as if an arena had filled after them.
func (u *unflushed) keepPrefix(fs *vfs.MemFS, dice *rand.Rand) {
	if len(u.batches) == 0 {
		return
	}
	probe.Hit("a crash keeps some of the unflushed rows")
	rows := openRows(fs, nil)
	for _, w := range u.batches[:1+dice.IntN(len(u.batches))] {
		assert.NoError(rows.Redo(w), "keeping rows")
	}
	assert.NoError(rows.Flush(), "keeping rows")
	assert.NoError(rows.Close(), "keeping rows")
}

func openRows(fs *vfs.MemFS, watcher mvcc.Watcher) *mvcc.Store {
	rows, err := mvcc.Open(mvcc.Options{FS: fs, Memory: 32 << 20, Repeatable: true, Watcher: watcher})
	assert.NoError(err, "opening the rows")
	return rows
}
