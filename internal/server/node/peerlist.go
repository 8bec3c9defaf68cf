package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/server/core"
)

// This file keeps a syncstamp.PeerList, which stands in for --join when the folder is from before the cluster grew.

type peerList struct {
	mu sync.Mutex
	*syncstamp.PeerList
}

const noPeerList = "cannot keep a list of peers outside the data folder; " +
	"set REGIONFAST_PEERS_DIR, or have five of the cluster's nodes in --join"

// findSeeds returns the addresses that the node must ask for members: those in --join, and those of the peers that it
// has had and that its folder has forgotten.
func (n *node) findSeeds(m *member) []string {
	var unopened, unread error
	m.memos, unopened = syncstamp.OpenMemos(n.cfg.PeersDir, n.dir.Identity.Cluster, n.dir.Path)
	m.peerList.PeerList, unread = syncstamp.OpenPeerList(m.memos)
	if err := errors.Join(unopened, unread); err != nil {
		m.log.Warn(noPeerList, "error", err)
	}
	known := core.KnownMembers(m.raftLog, n.dir.Identity.Members)
	var forgotten []string
	for id, address := range m.peerList.Peers() {
		if _, ok := known.Member(id); !ok && address != n.self.Address {
			forgotten = append(forgotten, address)
		}
	}
	if len(forgotten) > 0 {
		m.log.Warn("the data folder is a copy from before some nodes joined, so they count as if they were in --join; "+
			"if they are gone for good, remove the list and start again", "nodes", forgotten, "list", m.peerList.Path())
	}
	return slices.Compact(slices.Sorted(slices.Values(append(forgotten, n.otherSeeds()...))))
}

// keepPeerList follows the members.
func (m *member) keepPeerList(ctx context.Context) {
	for sleep(ctx, time.Second) {
		m.savePeerList(ctx)
	}
}

// savePeerList lists the oldest members, which seldom change.
func (m *member) savePeerList(ctx context.Context) {
	if !m.core.Ready() {
		return // the folder may know too few
	}
	m.peerList.mu.Lock()
	defer m.peerList.mu.Unlock()
	peers := map[base.NodeID]string{}
	for _, peer := range m.core.Membership().View().Members {
		if peer.ID != m.self.Node && peer.Status != membership.Removed && len(peers) < placement.Copies {
			peers[peer.ID] = peer.Address
		}
	}
	// The folder must know of them first, or a loss of power would make it look like an old copy.
	if !m.peerList.NeedsSaving(peers) || m.core.Sync(ctx) != nil {
		return
	}
	if err := m.peerList.Save(peers); err != nil {
		m.log.Warn(noPeerList, "error", err)
	}
}
