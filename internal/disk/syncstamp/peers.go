package syncstamp

import (
	"maps"
	"strings"
	"time"

	"regionfast/internal/base"
)

// A PeerList is the addresses of some of a node's peers, kept outside its data folder. It outlives a reboot, unlike a
// stamp page. A copy of the folder from before the cluster grew knows nobody who could tell it that it is old, and
// finds them here. The list may be lost or old itself, so it only ever gives a node more to ask.
// It is for one goroutine at a time.
type PeerList struct {
	memos   Memos
	peers   map[base.NodeID]string
	savedAt time.Time
}

// resaveAfter keeps a list in use from the cleaner of /var/tmp, which removes what is 30 days old.
const resaveAfter = time.Hour

const peersMemo = "peers"

// OpenPeerList reads a node's list. It can be used even after an error.
func OpenPeerList(memos Memos) (*PeerList, error) {
	list := &PeerList{memos: memos}
	return list, memos.Read(peersMemo, &list.peers)
}

// ListsOfOthers returns the lists that members of other clusters have left for the same data folder, if they had peers.
func (m Memos) ListsOfOthers() (paths []string) {
	for _, file := range m.files() {
		cluster, isList := strings.CutSuffix(file, "-"+m.folder+"."+peersMemo)
		if !isList || cluster == m.cluster {
			continue
		}
		if list, _ := OpenPeerList(Memos{m.dir, cluster, m.folder}); len(list.peers) > 0 {
			paths = append(paths, list.Path())
		}
	}
	return paths
}

// Path returns the list's file.
func (l *PeerList) Path() string { return l.memos.path(peersMemo) }

// Peers returns the address of each peer. The caller must not modify the map.
func (l *PeerList) Peers() map[base.NodeID]string { return l.peers }

// NeedsSaving reports whether Save would do any good.
func (l *PeerList) NeedsSaving(peers map[base.NodeID]string) bool {
	return l.memos.dir != "" && (!maps.Equal(peers, l.peers) || len(peers) > 0 && time.Since(l.savedAt) > resaveAfter)
}

// Save replaces the list, durably. After a failure, it needs saving again no sooner than after a success.
func (l *PeerList) Save(peers map[base.NodeID]string) error {
	l.peers, l.savedAt = peers, time.Now()
	return l.memos.Write(peersMemo, peers)
}
