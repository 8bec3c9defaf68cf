package datadir

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// StartOver leaves the node its id, but no data, as if it had only just been admitted. The data moves into a new
// folder inside this one, which is a data folder itself, but for the keys. It returns that folder's path.
func (d *Dir) StartOver(id Identity) (aside string, err error) {
	if aside, err = d.makeAside(); err != nil {
		return "", err
	}
	id.MovingTo = filepath.Base(aside)
	if err := d.Save(id); err != nil {
		return "", err
	}
	return aside, d.finishMove()
}

// KeepCopy makes such a folder with a copy of the data, which must be closed. The files of rows never change, so the
// copy shares them where the file system can, and at first takes only the room of the log.
func (d *Dir) KeepCopy() (aside string, err error) {
	if aside, err = d.makeAside(); err != nil {
		return "", err
	}
	written := []string{aside}
	err = filepath.WalkDir(d.NodeDir(), func(from string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		inside, _ := filepath.Rel(d.Path, from) // it is below that
		to := filepath.Join(aside, inside)
		written = append(written, to)
		switch kind := filepath.Ext(from); {
		case entry.IsDir():
			return os.Mkdir(to, 0o700)
		case kind == ".sst" || kind == ".blob":
			return vfs.LinkOrCopy(vfs.Default, from, to)
		}
		return vfs.Copy(vfs.Default, from, to)
	})
	if err == nil {
		err = syncPaths(written...)
	}
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(aside))
	}
	return aside, nil
}

// makeAside makes the folder for data that is set aside, with its identity.
func (d *Dir) makeAside() (aside string, err error) {
	if aside, err = os.MkdirTemp(d.Path, "outgrown-"); err != nil {
		return "", err
	}
	apart := *d.Identity
	apart.Cluster = clusterApartFrom(apart.Cluster)
	old, err := apart.encode()
	if err != nil {
		return "", err
	}
	copied := filepath.Join(aside, identityFile)
	return aside, errors.Join(os.WriteFile(copied, old, 0o600), syncPaths(copied, aside, d.Path))
}

// clusterApartFrom gives outgrown data a cluster of its own, or a node that is started from it would dial its peers and
// take the real node's place. The two folders of a cluster of two get the same.
func clusterApartFrom(cluster string) string {
	sum := sha256.Sum256([]byte(cluster))
	return hex.EncodeToString(sum[:8])
}

// finishMove is the part of StartOver that is repeated after a crash.
func (d *Dir) finishMove() error {
	id := *d.Identity
	if id.MovingTo == "" {
		return nil
	}
	aside := filepath.Join(d.Path, id.MovingTo)
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	err := os.Rename(d.NodeDir(), filepath.Join(aside, filepath.Base(d.NodeDir())))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := syncPaths(aside, d.Path); err != nil {
		return err
	}
	id.MovingTo = ""
	return d.Save(id)
}
