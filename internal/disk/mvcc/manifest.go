package mvcc

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble creates a MANIFEST, creates the marker that names it, removes the old marker, and only then syncs the folder. A
// file system may keep any of those changes without the ones before, and the store would not open.

// manifestFS makes the name of a MANIFEST or a marker durable as it is created.
type manifestFS struct{ vfs.FS }

func (fs *manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	base := fs.PathBase(name)
	if err != nil || !strings.HasPrefix(base, "MANIFEST-") && !strings.HasPrefix(base, "marker.") {
		return file, err
	}
	folder, err := fs.OpenDir(fs.PathDir(name))
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
