package syncstamp

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/encryption"
)

// A PeerList is the addresses of some of a node's peers, kept outside its data folder. It outlives a reboot, unlike a
// stamp page. A copy of the folder from before the cluster grew knows nobody who could tell it that it is old, and
// finds them here. The list may be lost or old itself, so it only ever gives a node more to ask.
// It is for one goroutine at a time.
type PeerList struct {
	path    string // empty if none is kept
	peers   map[base.NodeID]string
	savedAt time.Time
}

const (
	// lastingDir is where any user may keep files through a reboot.
	lastingDir = "/var/tmp"
	// resaveAfter keeps a list in use from the cleaner of that folder, which removes what is 30 days old.
	resaveAfter = time.Hour
)

// OpenPeerList reads the list of the node in a data folder. dir is the value of REGIONFAST_PEERS_DIR: a folder, Off, or
// empty for the default. A copy of the data folder at another path is somebody's clone, and has a list of its own.
// The list can be used even after an error.
func OpenPeerList(dir, cluster, dataDir string) (*PeerList, error) {
	list := new(PeerList)
	dataDir, err := filepath.Abs(dataDir)
	switch {
	case err != nil || dir == Off:
		return list, err
	case dir == "":
		dir = filepath.Join(lastingDir, filepath.Base(usualDir()))
		err = makePrivateDir(dir, true)
	default:
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return list, err
	}
	list.path = filepath.Join(dir, fmt.Sprintf("%s-%.8x.peers", cluster, sha256.Sum256([]byte(dataDir))))
	content, err := os.ReadFile(list.path)
	if errors.Is(err, fs.ErrNotExist) {
		return list, nil
	} else if err != nil {
		return list, err
	}
	return list, json.Unmarshal(content, &list.peers)
}

// Path returns the list's file.
func (l *PeerList) Path() string { return l.path }

// Peers returns the address of each peer. The caller must not modify the map.
func (l *PeerList) Peers() map[base.NodeID]string { return l.peers }

// NeedsSaving reports whether Save would do any good.
func (l *PeerList) NeedsSaving(peers map[base.NodeID]string) bool {
	return l.path != "" && (!maps.Equal(peers, l.peers) || len(peers) > 0 && time.Since(l.savedAt) > resaveAfter)
}

// Save replaces the list, durably. After a failure, it needs saving again no sooner than after a success.
func (l *PeerList) Save(peers map[base.NodeID]string) error {
	l.peers, l.savedAt = peers, time.Now()
	content, err := json.Marshal(peers)
	if err != nil {
		return err
	}
	return encryption.ReplaceFile(l.path, content)
}
