// Package datadir owns a node's data folder: whose it is, that only one process uses it, and that
// there is room left in it.
//
//	LOCK             held by the running process
//	identity.json    the format, the cluster, and the node that this folder is
//	keys.age         the data keys, if the log and the rows are encrypted
//	ballast          space to give back when the disk is full
//	n7/log  n7/rows  node 7's Raft log and rows
//	outgrown-123     data from before the cluster grew, or of a second history, which the node has given up
//
// A folder without identity.json is empty, and its node must join as a new one. Data sits under the
// node's id so that a single rename can retire a folder whose node has been replaced, deleting nothing.
package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"regionfast/internal/base"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
)

// The formats of the folder that this binary can read. A folder gets the first when its cluster reaches
// version.Newest.
const (
	NewestFormat = 16
	OldestFormat = 11
)

// previousFormat is what this binary writes until then, so that an upgrade can be undone.
const previousFormat = 16

func formatAt(v version.Version) int {
	if v < version.Newest {
		return previousFormat
	}
	return NewestFormat
}

const identityFile = "identity.json"

// Identity says which node a folder is.
type Identity struct {
	Format int
	// Checksum is of the whole file, with zeros in its own place. Every format from 2 on has it in this form.
	Checksum string
	// ClusterVersion is the highest that the node had heard of when this was saved. Before version 25 there was none.
	ClusterVersion version.Version
	Cluster        string
	Node           base.NodeID
	Region         string
	// Regions is in how many the founder knew nodes to be waiting. The other nodes have none.
	Regions int `json:",omitempty"`
	// Unasked says that the node founded its cluster without 'regionfast init', only because its folder was empty.
	Unasked bool `json:",omitempty"`
	// Encrypted tells a folder that has lost its keys from one that never had any.
	Encrypted bool `json:",omitempty"`
	// DataKey names the newest key that the folder's files may need. Older releases did not record it.
	DataKey string `json:",omitempty"`
	// Served is set once the node has first been ready. From then on, missing data is lost data.
	Served bool
	// Members is the membership table at admission, this node included. The log has a later one, if the node got that
	// far.
	Members []membership.Member
	// Timelines are those of the node that admitted this one, or that found its folder to be an old copy.
	Timelines fork.Timelines `json:",omitempty"`
	// Past is that of the node that found its folder to be an old copy, or of a second history.
	Past fork.Past `json:",omitzero"`
	// Behind says that the data is known to be an older copy. It lasts until the node is ready, when the log knows.
	Behind bool `json:",omitempty"`
	// MovingTo is the folder to which StartOver has yet to move the data.
	MovingTo string `json:",omitempty"`
}

// Dir is a locked data folder.
type Dir struct {
	Path string
	// Identity is nil while the folder is empty.
	Identity *Identity

	dataKey string // for Identity.DataKey, once Unlock has been called

	lock *os.File

	saving         sync.Mutex // orders the writes of identity.json, and guards clusterVersion
	clusterVersion version.Version
}

// Open locks a folder, making it if need be. If it refuses the folder, it has changed nothing in it.
func Open(path string) (*Dir, error) {
	d := &Dir{Path: path}
	if err := d.readIdentity(); err != nil {
		return nil, err
	}
	err := MakeFolder(path)
	if err == nil {
		d.lock, err = os.OpenFile(filepath.Join(path, "LOCK"), os.O_CREATE|os.O_RDWR, 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot use the data folder: %w", err)
	}
	if err = syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("the data folder %s is in use by another process; stop that, or choose another with --data", path)
	} else if err != nil {
		err = fmt.Errorf("cannot lock the data folder %s: %w", path, err)
	} else {
		err = d.readIdentity() // again, now that nobody else can change it
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close unlocks the folder.
func (d *Dir) Close() { d.lock.Close() }

func (d *Dir) readIdentity() error {
	d.Identity = nil
	d.clusterVersion = version.Oldest
	file := filepath.Join(d.Path, identityFile)
	data, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return d.checkEmpty()
	} else if err != nil {
		return fmt.Errorf("cannot use the data folder: %w", err)
	}
	var head struct {
		Format         int
		Checksum       string
		ClusterVersion version.Version
	} // all that every format has in common
	id := new(Identity)
	damaged := fmt.Errorf("%s is damaged; restore it, or %s", file, startAfresh)
	switch err := json.Unmarshal(data, &head); {
	case head.Checksum != "" && checksum(bytes.Replace(data, []byte(head.Checksum), []byte(noChecksum), 1)) != head.Checksum:
		return damaged
	case err == nil && head.ClusterVersion > version.Newest:
		return fmt.Errorf("cannot use the data folder %s: %w", d.Path, version.Superseded(head.ClusterVersion, version.Newest))
	case err == nil && head.ClusterVersion != 0 && head.ClusterVersion < version.Oldest:
		return fmt.Errorf("the data folder %s has version %d, and this binary reads only from %d; "+
			"upgrade one release at a time, and finalize each", d.Path, head.ClusterVersion, version.Oldest)
	case err == nil && head.Format > NewestFormat:
		return fmt.Errorf("the data folder %s has format %d, and this binary reads only up to %d; use a newer one", d.Path, head.Format, NewestFormat)
	case err == nil && head.Format < OldestFormat:
		return fmt.Errorf("the data folder %s has format %d, and this binary reads only from %d; keep the folder, "+
			"and upgrade one release at a time, or take a backup with the old binary and restore it into a new cluster",
			d.Path, head.Format, OldestFormat)
	case err != nil || json.Unmarshal(data, id) != nil || id.Cluster == "" || id.Node == 0 || id.Checksum == "":
		return damaged
	}
	d.clusterVersion = max(id.ClusterVersion, version.Oldest)
	d.Identity = id
	if !id.Served {
		return nil
	}
	for _, part := range []string{d.LogDir(), d.RowsDir()} {
		if entries, _ := os.ReadDir(part); len(entries) == 0 {
			return fmt.Errorf("%s is missing or empty; restore it, or %s", part, startAfresh)
		}
	}
	return nil
}

const noChecksum = "00000000"

func checksum(data []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(data)) }

// checkEmpty makes sure that a folder without an identity has not merely lost it.
func (d *Dir) checkEmpty() error {
	entries, _ := os.ReadDir(d.Path)
	for _, e := range entries {
		var id base.NodeID
		if _, err := fmt.Sscanf(e.Name(), "n%d", &id); err != nil || !e.IsDir() {
			continue
		}
		if _, err := os.Stat(d.retiredFile(id)); err != nil {
			return fmt.Errorf("the data folder %s holds data in %s but no %s; restore that, or %s",
				d.Path, e.Name(), identityFile, startAfresh)
		}
	}
	return nil
}

// ForeignFile returns the name of something in a new folder that no node has put there, or "".
func (d *Dir) ForeignFile() string {
	entries, _ := os.ReadDir(d.Path)
	for _, e := range entries {
		ours := slices.Contains([]string{"LOCK", "ballast", "lost+found", ringFile}, e.Name())
		_, notRetired := os.Stat(filepath.Join(d.Path, e.Name(), retiredName))
		if d.Identity == nil && !ours && notRetired != nil {
			return e.Name()
		}
	}
	return ""
}

// NodeDir holds all of the node's data.
func (d *Dir) NodeDir() string { return d.nodeDir(d.Identity.Node) }

// LogDir is for the Raft log.
func (d *Dir) LogDir() string { return filepath.Join(d.NodeDir(), "log") }

// RowsDir is for the rows.
func (d *Dir) RowsDir() string { return filepath.Join(d.NodeDir(), "rows") }

func (d *Dir) nodeDir(id base.NodeID) string { return filepath.Join(d.Path, fmt.Sprintf("n%d", id)) }

const retiredName = "retired.json"

func (d *Dir) retiredFile(id base.NodeID) string { return filepath.Join(d.nodeDir(id), retiredName) }

// Save durably gives the folder an identity, or updates the one that it has.
func (d *Dir) Save(id Identity) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if _, err := os.Stat(d.nodeDir(id.Node)); err == nil && d.Identity == nil {
		return fmt.Errorf("%s holds the data of an earlier node; move it away", d.nodeDir(id.Node))
	}
	_, err := os.Stat(filepath.Join(d.Path, ringFile))
	id.Encrypted = err == nil
	id.DataKey = d.dataKey
	if err := d.write(&id, d.clusterVersion); err != nil {
		return err
	}
	d.Identity = &id
	return nil
}

// ClusterVersion returns the version at which the node must start.
func (d *Dir) ClusterVersion() version.Version {
	d.saving.Lock()
	defer d.saving.Unlock()
	return d.clusterVersion
}

// RaiseVersion durably notes the cluster's version, and the format that goes with it. Older binaries then refuse the
// folder. Any task may call it, as it leaves Identity as it is.
func (d *Dir) RaiseVersion(v version.Version) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if v <= d.clusterVersion {
		return nil
	}
	err := d.write(new(*d.Identity), v)
	if err == nil {
		d.clusterVersion = v
	}
	return err
}

func (d *Dir) write(id *Identity, v version.Version) error {
	id.ClusterVersion = v
	id.Format = formatAt(v)
	data, err := id.encode()
	if err != nil {
		return err
	}
	file := filepath.Join(d.Path, identityFile)
	if err := os.WriteFile(file+".new", data, 0o600); err != nil {
		return err
	}
	if err := syncPaths(file + ".new"); err != nil {
		return err
	}
	if err := os.Rename(file+".new", file); err != nil {
		return err
	}
	return syncPaths(d.Path, filepath.Join(d.Path, ".."))
}

func (id *Identity) encode() ([]byte, error) {
	id.Checksum = noChecksum
	data, err := json.MarshalIndent(id, "", "\t")
	data = append(data, '\n')
	return bytes.Replace(data, []byte(noChecksum), []byte(checksum(data)), 1), err
}

// RaiseFormat comes before the first record is written, and has older binaries refuse a folder that they could then misread.
func (d *Dir) RaiseFormat() error {
	if d.Identity.Format >= previousFormat && d.Identity.ClusterVersion != 0 {
		return nil
	}
	return d.Save(*d.Identity)
}

// Prepare durably makes the folders for the node's data.
func (d *Dir) Prepare() error {
	if err := d.finishMove(); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(d.LogDir(), 0o700), os.MkdirAll(d.RowsDir(), 0o700)); err != nil {
		return err
	}
	return syncPaths(d.NodeDir(), d.Path)
}

// SetAside makes the folder count as empty. The old data stays where it is, for the operator to delete.
func (d *Dir) SetAside() error {
	if err := os.Rename(filepath.Join(d.Path, identityFile), d.retiredFile(d.Identity.Node)); err != nil {
		return err
	}
	old := d.NodeDir()
	d.Identity = nil
	d.clusterVersion = version.Oldest
	return syncPaths(old, d.Path)
}

// HasSetAside reports whether the folder holds the data of a node that has been replaced.
func (d *Dir) HasSetAside() bool {
	entries, _ := os.ReadDir(d.Path)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		_, err := os.Stat(filepath.Join(d.Path, e.Name(), retiredName))
		return err == nil
	})
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if errors.Is(err, os.ErrPermission) { // a parent that we may not read, and so did not change
			continue
		} else if err != nil {
			return err
		}
		if err := errors.Join(syncFile(f), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// syncFile passes over a folder whose file system has no fsync for folders, as PostgreSQL does.
func syncFile(f *os.File) error {
	err := f.Sync()
	if errors.Is(err, syscall.EINVAL) {
		if info, statErr := f.Stat(); statErr == nil && info.IsDir() {
			return nil
		}
	}
	return err
}

// startAfresh is advice for a folder that cannot be used. Without its condition it would destroy the only copy.
const startAfresh = "if other nodes are serving all the data, empty the whole data folder to join as a new node"
