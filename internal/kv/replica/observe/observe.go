// Package observe is how the simulator hears of the protocol's steps at the moment that they are taken, so that it can
// check each rule where it applies, and need not wait for a mistake to reach a client.
//
// The steps are those of Raft and of leases, and say nothing of how a node runs them. Any implementation must report
// them, on its fast paths too. A server has no Observer, and pays for one comparison with nil at each step.
package observe

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// Replica is the replica that takes a step.
type Replica struct {
	Range *directory.Descriptor // as of the last entry that it has applied
	ID    directory.ReplicaID
	Term  uint64 // in which the step is taken
}

// Observer hears of one node's steps. It must change nothing, and may keep only descriptors.
type Observer interface {
	// Votes is called as a vote is sent. A candidate's request for votes is a vote for itself.
	Votes(r Replica, candidate directory.ReplicaID)
	// Acknowledges is called as a follower tells the leader of its term that their logs agree up to an index.
	Acknowledges(r Replica, index uint64)
	// Leads is called when a replica has won an election, before it adds to its log.
	Leads(r Replica, log *raftlog.Group)
	// Commits is called when a leader concludes from its followers' answers that its log is committed up to an entry.
	Commits(r Replica, upTo raftlog.Position)
	// Applied is called after each entry, with the state that results.
	Applied(r Replica, entry *raftpb.Entry, after *state.State)
	// Leases is called when a leader begins to serve its range's keys. It will write only above a timestamp.
	Leases(r Replica, above base.Timestamp)
	// Serves is called when a leaseholder reads or prepares at a timestamp.
	Serves(r Replica, at base.Timestamp)
	// Reads is called when any replica takes its rows of some keys and spans to be final as of a timestamp.
	Reads(part rpc.Footprint, at base.Timestamp)
}
