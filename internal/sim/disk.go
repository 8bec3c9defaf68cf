package sim

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// folder is a node's data folder.
type folder struct{ log, rows *vfs.MemFS }

func newFolder() folder { return folder{vfs.NewCrashableMem(), vfs.NewCrashableMem()} }

// synced returns a copy of what a loss of power would leave.
func (f folder) synced() folder {
	return folder{f.log.CrashClone(vfs.CrashCloneCfg{}), f.rows.CrashClone(vfs.CrashCloneCfg{})}
}

// written returns a copy that has even the log's unsynced writes. Anything in between is package raftlog's
// to test: MemFS would pick the blocks in the order of a map, which no seed replays.
func (f folder) written() folder {
	all := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	return folder{f.log.CrashClone(all), f.rows.CrashClone(vfs.CrashCloneCfg{})}
}

// slowFS makes the log's syncs take time, so that a crash can fall between a write and its sync.
type slowFS struct {
	vfs.FS
	wait func(bytes int)
}

func (fs slowFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	return &slowFile{File: file, wait: fs.wait}, err
}

type slowFile struct {
	vfs.File
	wait     func(bytes int)
	unsynced int
}

func (f *slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsynced += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *slowFile) SyncData() error {
	f.wait(f.unsynced)
	f.unsynced = 0
	return f.File.SyncData()
}
