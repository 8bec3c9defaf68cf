package replica

// When a node dies, all of its replicas fall behind at once. No range publishes that: after a region's loss 48,000
// would say the same thing to every node. The leaseholders' node names the dead one in its gossip instead, and readers
// of the directory count it as behind in all of that publisher's ranges.
//
// The name stays there until each range has seen its replica catch up, or has published that it is still behind. So a
// node that has just returned is never taken for a current one.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// unreportedCounts is, for each node, how many leaders here have not published that its replica is behind.
type unreportedCounts struct {
	mu     sync.Mutex
	byNode map[base.NodeID]int
}

// Unreported returns the nodes whose replicas may be behind although this node's entries in the directory do not say so.
func (st *Store) Unreported() []base.NodeID {
	u := &st.unreported
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Keys(u.byNode))
}

// unreportedBy is Unreported for any publisher.
func (st *Store) unreportedBy(publisher base.Process) []base.NodeID {
	if publisher == st.cfg.Self {
		return st.Unreported()
	}
	return st.cfg.Directory.Unreported(publisher)
}

// leaveUnreported replaces the nodes that the leader leaves to the gossip.
func (l *leader) leaveUnreported(nodes []base.NodeID) {
	if slices.Equal(nodes, l.unreported) {
		return
	}
	u := &l.shard.store.unreported
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byNode == nil {
		u.byNode = map[base.NodeID]int{}
	}
	for _, node := range nodes {
		u.byNode[node]++
	}
	for _, node := range l.unreported {
		u.byNode[node]--
		if u.byNode[node] == 0 {
			delete(u.byNode, node)
		}
	}
	l.unreported = nodes
}

// compareHealth reports whether the last entry, with the gossip, says all that the next would of the range's health. It
// also returns the nodes that only the gossip tells of.
func (l *leader) compareHealth(last, next *directory.Entry) (same bool, unreported []base.NodeID) {
	var reported []base.NodeID
	for _, node := range next.Behind {
		wasAway := !l.shard.peers.Live(node) || slices.Contains(l.unreported, node)
		if wasAway && !slices.Contains(last.Behind, node) {
			unreported = append(unreported, node)
		} else {
			reported = append(reported, node)
		}
	}
	overdue := l.staysBehind(unreported)
	sameFullness := last.FullyReplicated == next.FullyReplicated || len(unreported) > 0
	return sameFullness && !overdue && slices.Equal(reported, last.Behind), unreported
}

// staysBehind reports whether one of some nodes has been back for a while. The gossip makes all of the publisher's
// ranges look behind, so those that really are must then say so. Most have caught up by then, and never say a word.
func (l *leader) staysBehind(unreported []base.NodeID) bool {
	now := l.shard.loop.Now
	if !slices.ContainsFunc(unreported, l.shard.peers.Live) {
		l.reportAt = 0
		return false
	}
	if l.reportAt == 0 {
		l.reportAt = now + reportDelay(len(l.shard.peers.View.Peers))
	}
	if now < l.reportAt {
		l.r.tickIn(l.reportAt - now)
	}
	return now >= l.reportAt
}

// reportDelay returns how long a node with so many peers leaves a returned replica to the gossip. Every node must apply
// each report, and a second one once the replica has caught up. In a large cluster that costs more than the catching up
// itself: see journal/full-size.md.
func reportDelay(peers int) time.Duration {
	const fewPeers, perPeer, longest = 25, 200 * time.Millisecond, 30 * time.Second
	return min(behindAfter+time.Duration(max(peers-fewPeers, 0))*perPeer, longest)
}
