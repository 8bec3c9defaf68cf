package reshape

import (
	"slices"

	"regionfast/internal/cluster/directory"
)

// A sick node's leases can go only to the four nodes that share its ranges. One of those may have a merchant's row, or
// the leases of another sick node. It would then make all of its own ranges wait.

// SetOverloaded says whether the node has more work than it can do, or sends clients away.
func (n *Node) SetOverloaded(overloaded bool) { n.overloaded.Store(overloaded) }

// firstWithRoom is firstReady among the successors whose nodes are not full.
func (l *Range) firstWithRoom() (directory.ReplicaID, bool) {
	isFull := func(id directory.ReplicaID) bool { return l.shard.Peers.View.Peers[id.Node()].Gossip.Health.IsFull() }
	return l.firstReady(slices.DeleteFunc(slices.Clone(l.currentRanking().order), isFull))
}

// successorsByRoom returns the successors with those last whose nodes are in trouble themselves.
func (l *Range) successorsByRoom() []directory.ReplicaID {
	var well, troubled []directory.ReplicaID
	for _, id := range l.currentRanking().order {
		if l.shard.Peers.View.Peers[id.Node()].Gossip.Health.IsStruggling() {
			troubled = append(troubled, id)
		} else {
			well = append(well, id)
		}
	}
	return append(well, troubled...)
}

// holdsForTheSickBeyondItsMeans reports whether this node is overloaded, and has the lease only because the range's home
// is sick. The leases of a home that is down stay where they have been spread, since then all nodes are busy.
func (l *Range) holdsForTheSickBeyondItsMeans() bool {
	d := l.state.Descriptor
	return l.shard.node.overloaded.Load() && slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool {
		n := l.shard.Peers.Cluster.Node(r.ID.Node())
		return n.Region == d.Home && n.Live && n.Sick
	})
}
