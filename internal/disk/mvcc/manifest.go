package mvcc

import (
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/disk/fault"
)

// Pebble creates a MANIFEST, creates the marker that names it, removes the old marker, and only then syncs the folder. A
// file system may keep any of those changes without the ones before, and the store would not open.
//
// Pebble also stops the process if it cannot write either of them, even for a moment.

// manifestFS makes the name of a MANIFEST or a marker durable as it is created, and has their writes outlast a full disk.
type manifestFS struct {
	vfs.FS
	store *Store
}

func (fs *manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if base := fs.PathBase(name); !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") {
		return file, err
	}
	for fs.waitedForRoom(err) {
		file, err = fs.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	folder, err := fs.OpenDir(fs.PathDir(name))
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{File: file, fs: fs}, nil
}

func (fs *manifestFS) storeIsOpen() bool { return fs.store.view.Load().files != nil }

// waitedForRoom reports whether a call is to be made again. Open does not wait, since its node could not even be stopped.
func (fs *manifestFS) waitedForRoom(err error) bool {
	if !fault.NoRoom(err) || !fs.storeIsOpen() {
		return false
	}
	fs.store.backgroundError(err)
	time.Sleep(retryPause)
	return true
}

// manifestAhead is how much room a MANIFEST keeps beyond its end. Only a record there lets any file of rows go.
const manifestAhead = 256 << 10

type manifestFile struct {
	vfs.File
	fs             *manifestFS
	size, reserved int64
}

func (f *manifestFile) Write(record []byte) (done int, err error) {
	for first := true; first || f.fs.waitedForRoom(err); first = false {
		var n int
		n, err = f.File.Write(record[done:])
		done += n
	}
	f.size += int64(done)
	isOpen := f.fs.storeIsOpen() // until then other files need the room more
	if isOpen && f.reserved < f.size+manifestAhead/2 && f.Preallocate(f.size, manifestAhead) == nil {
		f.reserved = f.size + manifestAhead
	}
	return done, err
}
