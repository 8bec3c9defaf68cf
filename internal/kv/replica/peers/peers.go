// Package peers is what a shard knows of the other nodes: which are live, fit or full, which share a range with it, and
// whether one has just been lost.
//
// Ranges have no heartbeats, so all of that comes from the node's own pings: see package liveness. A shard takes one
// view at the start of a turn. All its replicas then decide by the same facts, and read them without a lock.
package peers

import (
	"iter"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/loop"
)

// Peers is one shard's knowledge of the nodes. It tells packages lease and placement what they ask of them.
type Peers struct {
	// The shard replaces these at the start of a turn.
	View    *liveness.View
	Cluster *placement.Cluster
	// SomeAreFull says that a live node has a full disk, as of the last NoteFullDisks.
	SomeAreFull  bool
	SomeAreSpent bool // and has less than half of its reserve left

	cfg       *config.Config
	loop      *loop.Loop
	active    loop.PerPeer[bool] // it shares a range with the shard
	regrouped bool               // a replica has come or gone since the active peers were counted
	releaseAt time.Duration      // when that is next worth it
	spare     int                // no range has so few voters that it could not do without this many

	counted      *liveness.View // the view that has activeOnNode
	activeOnNode int
}

// Init readies a shard's Peers, which knows of no node yet.
func (n *Peers) Init(cfg *config.Config, shard *loop.Loop) {
	*n = Peers{View: &liveness.View{}, cfg: cfg, loop: shard, spare: placement.Copies}
}

// Live reports whether a node answers. This one always does.
func (n *Peers) Live(node base.NodeID) bool {
	return node == n.cfg.Self.Node || n.View.Peers[node].Live
}

// Removed reports whether a node has been taken out of the cluster. Its disk can never be used again.
func (n *Peers) Removed(node base.NodeID) bool { return n.cfg.Removed != nil && n.cfg.Removed(node) }

// NoteFullDisks brings SomeAreFull and SomeAreSpent up to date with the view.
func (n *Peers) NoteFullDisks() {
	n.SomeAreFull, n.SomeAreSpent = false, false
	for _, peer := range n.View.Peers {
		n.SomeAreFull = n.SomeAreFull || peer.Live && peer.Gossip.Health.Has(health.DiskFull)
		n.SomeAreSpent = n.SomeAreSpent || peer.Live && peer.Gossip.Health.Has(health.ReserveSpent)
	}
}

// Fit reports whether a node should have leases.
func (n *Peers) Fit(node base.NodeID) bool { return n.Cluster.Node(node).Fit }

// Shaky reports whether a node has lost its leases several times of late, and would probably lose the next.
func (n *Peers) Shaky(node base.NodeID) bool { return n.View.Peers[node].Shaky }

// HasRoom is by the node's last ping, even if it is dead.
func (n *Peers) HasRoom(node base.NodeID) bool { return n.View.Peers[node].Gossip.HasRoom }

// SupportIsLapsing reports whether a node is silent, and the support that this one gives it is about to lapse.
func (n *Peers) SupportIsLapsing(node base.NodeID) bool { return n.View.Peers[node].Lapsing }

// SupportEpoch returns the epoch of the support that this node gives to another.
func (n *Peers) SupportEpoch(node base.NodeID) uint64 { return n.View.Peers[node].Given }

// Jitter returns a random time below a limit.
func (n *Peers) Jitter(limit time.Duration) time.Duration { return n.loop.Jitter(limit) }

// DefaultSuccessors returns who should stand for election if a lost leader has named nobody.
func (n *Peers) DefaultSuccessors(members *directory.Descriptor, lastLeader base.NodeID) []directory.ReplicaID {
	return n.Cluster.Successors(members, lastLeader, n)
}

// RoundTrip asks both ends, since this node does not ping itself, and one that has just restarted knows little.
func (n *Peers) RoundTrip(a, b base.NodeID) time.Duration {
	for _, ends := range [][2]base.NodeID{{a, b}, {b, a}} {
		gossip := n.View.Peers[ends[0]].Gossip
		if roundTrip, known := gossip.Reaches(ends[1]); known {
			return roundTrip
		}
	}
	return placement.Unreachable
}

// Meet makes sure that this node keeps up its support with a range's other nodes.
func (n *Peers) Meet(d *directory.Descriptor) {
	n.Regroup()
	n.spare = min(n.spare, spareVoters(d))
	for _, other := range d.Replicas {
		node := other.ID.Node()
		if active := n.active.Of(n.loop.Peer(node)); !*active && node != n.cfg.Self.Node {
			*active = true
			n.cfg.Liveness.AddActivePeer(node)
		}
	}
}

// spareVoters returns how many nodes a range can lose, whichever they are.
func spareVoters(d *directory.Descriptor) int {
	var before, after int
	for _, r := range d.Replicas {
		if r.Role == directory.Voter || r.Role == directory.Outgoing {
			before++
		}
		if r.Role == directory.Voter || r.Role == directory.Incoming {
			after++
		}
	}
	return (min(before, after) - 1) / 2
}

// MayLackMajority reports whether so many nodes are down that one of the shard's ranges might have no majority.
func (n *Peers) MayLackMajority() bool {
	down := 0
	for _, p := range n.loop.Peers() {
		if *n.active.Of(p) && !n.Live(p.Node) {
			down++
		}
	}
	return down > n.spare
}

// Regroup notes that a replica has come or gone, so that the next Release has something to look for.
func (n *Peers) Regroup() { n.regrouped = true }

// A shard with more active peers than one bucket has looks this often whether it still needs them, and less often for
// each of its replicas. So the look takes under a hundredth of its time.
const releaseEvery, releasePerReplica = 300 * time.Millisecond, 50 * time.Microsecond

// ReleaseIsDue reports whether Release might let a node go, and has not been called of late.
func (n *Peers) ReleaseIsDue() bool {
	return n.regrouped && n.loop.Now >= n.releaseAt && n.countActive() >= placement.Copies
}

// ActiveOnNode returns how many active peers the node has, for all its shards.
func (n *Peers) ActiveOnNode() int {
	if n.counted != n.View {
		n.counted, n.activeOnNode = n.View, 0
		for _, peer := range n.View.Peers {
			if peer.Active {
				n.activeOnNode++
			}
		}
	}
	return n.activeOnNode
}

func (n *Peers) countActive() (count int) {
	for _, p := range n.loop.Peers() {
		if *n.active.Of(p) {
			count++
		}
	}
	return count
}

// Release lets go of the nodes that none of the shard's ranges has. While ranges move, a node meets nearly all.
func (n *Peers) Release(ranges iter.Seq[*directory.Descriptor]) {
	if !n.regrouped {
		return
	}
	n.regrouped = false
	shared := map[base.NodeID]bool{}
	n.spare = placement.Copies
	n.releaseAt = n.loop.Now + releaseEvery
	for d := range ranges {
		n.releaseAt += releasePerReplica
		n.spare = min(n.spare, spareVoters(d))
		for _, other := range d.Replicas {
			shared[other.ID.Node()] = true
		}
	}
	for _, p := range n.loop.Peers() {
		if active := n.active.Of(p); *active && !shared[p.Node] {
			*active = false
			n.cfg.Liveness.RemoveActivePeer(p.Node)
		}
	}
}

// AnyActive reports whether something is true of any node that shares a range with the shard.
func (n *Peers) AnyActive(is func(base.NodeID, liveness.Peer) bool) bool {
	return slices.ContainsFunc(n.loop.Peers(), func(p *loop.Peer) bool {
		return *n.active.Of(p) && is(p.Node, n.View.Peers[p.Node])
	})
}
