package mvcc

import (
	"errors"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// To cut a table, Pebble seeks the first key that stays. It takes a seek that fails for one that finds nothing, and then
// drops the whole rest of the table (excise.go of v2.1.7). So a change during which a table could not be read is kept out
// of the manifest. Pebble stops the process for that, and the files stay as they were.

// cutGuard knows whether a read has failed during the present change. The zero value has no change under way.
type cutGuard struct{ state atomic.Int32 }

const notCutting, cutting, miscut = 0, 1, 2

var errMiscut = errors.New("a table could not be read while the store's files were being changed")

// during makes one change. No other may be under way.
func (g *cutGuard) during(change func() error) error {
	g.state.Store(cutting)
	defer g.state.Store(notCutting)
	return change()
}

func (g *cutGuard) noteFailedRead() { g.state.CompareAndSwap(cutting, miscut) }

// guardedFS is a file system under a cutGuard.
type guardedFS struct {
	vfs.FS
	guard *cutGuard
}

func (fs *guardedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return guardedTable{file, fs.guard}, nil
}

func (fs *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	return guardedManifest{file, fs.guard}, nil
}

type guardedTable struct {
	vfs.File
	guard *cutGuard
}

func (t guardedTable) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(block, offset)
	if n < len(block) {
		t.guard.noteFailedRead()
	}
	return n, err
}

type guardedManifest struct {
	vfs.File
	guard *cutGuard
}

func (m guardedManifest) Write(record []byte) (int, error) {
	if m.guard.state.Load() == miscut {
		return 0, errMiscut
	}
	return m.File.Write(record)
}
