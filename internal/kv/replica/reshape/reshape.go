// Package reshape keeps each range in the right place, at the right size: it moves replicas and leases, and splits and
// merges ranges.
//
// Nobody is in charge of that. Each leader compares its own range with what package placement wants, and takes one
// step:
//
//	a tick --> out of place? --> wait for the node's pace --> propose the next descriptor, or hand the lease over
//	           too large or too busy? --> propose a split
//	           cold, and small enough? --> offer itself to the range on the left
//
// Every step is one entry in the log, and one is under way at a time. Nothing here needs to outlive a term, as the next
// leader finds the same descriptor and takes the same step. Package state says what those entries do.
package reshape

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// Leader is the replica that leads a Range.
type Leader interface {
	// Open reports whether it serves requests now.
	Open() bool
	// Covers reports whether a timestamp is below the end of its lease.
	Covers(base.Timestamp) bool
	// NextClosed returns a timestamp above which no follower has been told that it may read.
	NextClosed() base.Timestamp
	// CaughtUp reports whether a member keeps up with the log.
	CaughtUp(directory.ReplicaID) bool
	// FullyReplicated reports whether the range is in place, and all its members keep up.
	FullyReplicated() bool
	// Txns returns the transactions that use the range.
	Txns() *participant.Participant
	// TransferableLocks returns the locks that may go with the range's rows, encoded.
	TransferableLocks() []byte
	// Message returns a message to another replica.
	Message(kind wire.Kind, to directory.ReplicaID) *wire.Message

	Propose(*state.Command)
	ProposeEntry(raftpb.Entry)
	// ProposeDeferred proposes the outcomes that were waiting for company.
	ProposeDeferred()
	TransferLease(to directory.ReplicaID)
	// QueueUpdate tells the followers, and Publish the gateways, of whatever has changed.
	QueueUpdate()
	Publish()
	// TickIn asks for TickPlacement and TickMerge within a time.
	TickIn(time.Duration)
}

// Node is what a node's shards share: the pace of moves, and the age at which ranges merge. It is safe for concurrent
// use.
type Node struct {
	moves, transfers loop.Throttle
	destinations     destinations
	locks            lockPace
	leasesWon        atomic.Uint64 // numbers them, so that their successors can be dealt out evenly
	mergeAfter       atomic.Int64
	overloaded       atomic.Bool
	retuned          host.Signal // that has changed
}

// Init readies a node.
func (n *Node) Init(cfg *config.Config) {
	n.retuned = cfg.Host.NewSignal()
	n.mergeAfter.Store(int64(cfg.Limits.MergeAfter))
}

// SetPace limits the moves and the lease transfers that can wait.
func (n *Node) SetPace(pace placement.Pace) {
	n.moves.SetRate(pace.Moves)
	n.transfers.SetRate(pace.Transfers)
}

// Paced reports whether moves are limited, as they are while the cluster serves clients.
func (n *Node) Paced() bool { return n.moves.Limited() }

// AwaitingTurns reports whether any leader is waiting to move its replicas, and any to transfer its lease.
func (n *Node) AwaitingTurns() (moves, transfers bool) {
	return n.moves.Waiting.Load() > 0, n.transfers.Waiting.Load() > 0
}

// SetMergeAfter replaces Limits.MergeAfter.
func (n *Node) SetMergeAfter(after time.Duration) {
	if n.mergeAfter.Swap(int64(after)) != int64(after) {
		n.retuned.Notify()
	}
}

func (n *Node) mergeAge() time.Duration { return time.Duration(n.mergeAfter.Load()) }

// mergeSearchInterval is how often a shard looks for ranges to merge.
func (n *Node) mergeSearchInterval() time.Duration { return n.mergeAge() / 8 }

// mergeRetryInterval is how often a range asks while it is eager to merge.
func (n *Node) mergeRetryInterval() time.Duration { return max(n.mergeAge()/64, mergeAgreementTTL/4) }

// LookForMerges calls search whenever the ranges that are Cold should SeekMerge, until ctx is done.
func (n *Node) LookForMerges(ctx context.Context, search func()) {
	for ; ctx.Err() == nil; n.retuned.Wait(ctx, n.mergeSearchInterval()) {
		search()
	}
}

// Shard is what the leaders of one shard share.
type Shard struct {
	env.Shard
	Count Counts

	node   *Node
	server *participant.Server
	leases *atomic.Int64 // that the shard has

	moving         int           // leaders that are moving replicas or handing over
	movingUrgently int           // those of them that had their turn in the urgent lane
	leaveAt        time.Duration // the last turn that a drain has given out
	moves          moveLines
	transfers      line
}

// Counts may be read by any task.
type Counts struct {
	TableRequests atomic.Int64 // for users' rows, at leaseholders
	Thaws         atomic.Int64
}

// NewShard takes the server that answers the shard's requests, and the count of its leases.
func NewShard(shard env.Shard, node *Node, server *participant.Server, leases *atomic.Int64) *Shard {
	return &Shard{Shard: shard, node: node, server: server, leases: leases}
}

// Range is what a leader needs to keep its range in the right place, at the right size. It lasts for one term.
type Range struct {
	leader Leader
	shard  *Shard
	id     directory.ReplicaID // the leader's
	state  *state.State
	raft   *consensus.Group
	lease  *lease.Holder

	changing  uint64 // index of a proposed change of the descriptor; there is one at a time
	splitting bool   // it is a split or part of a merge, and nothing is served or proposed until it is applied
	moving    bool   // it counts among the shard's moves
	ended     bool   // the term is over

	awaitsMove, awaitsTransfer bool // it has a place in the shard's line for that
	transferGranted            bool // its turn to transfer the lease has come

	heat placement.Heat

	// A request for a range that has a home touches nothing below.

	inLane          lane // in which its move had its turn
	hasLane         bool
	leaveAt         time.Duration // its turn in a drain, or zero
	awaitsTimeSince time.Duration // when its new voters began to wait for the time servers, or zero

	// RestsTo is the time until which it keeps a lease that Relievers would take off it. The replica carries that from
	// one of its terms to the next.
	RestsTo time.Duration
	// VotersKnownAt is the first index that is proposed after the last joint configuration has ended. A follower needs
	// a majority of the old voters until it hears of that commit, which it has done once it has stored this entry.
	VotersKnownAt uint64
	// GrownFrom is those old voters, if they were fewer, until that entry has committed.
	GrownFrom []base.NodeID

	// targets are placement's, for this descriptor and cluster.
	targets    []base.NodeID
	forRange   *directory.Descriptor
	forCluster *placement.Cluster
	ranking    ranking

	traffic placement.Traffic
	usedAt  time.Duration // when traffic last counted a request, or zero

	bytes, measured int64 // the size, and State.Written at the time

	merging merging
}

// Begin returns the Range of a leader that has just been elected. It must be put where it will stay.
func (s *Shard) Begin(
	leader Leader, id directory.ReplicaID, st *state.State, raft *consensus.Group, holder *lease.Holder,
) Range {
	l := Range{leader: leader, shard: s, id: id, state: st, raft: raft, lease: holder}
	l.ranking.number = s.node.leasesWon.Add(1)
	l.beginMerging()
	l.heat = placement.NewHeat(s.Loop.Now)
	return l
}

// End is called when the leader has stepped down.
func (l *Range) End() {
	l.ended = true
	l.stopMoving()
}

// Changing returns the index of a change that has been proposed and not applied, or zero.
func (l *Range) Changing() uint64 { return l.changing }

// Splitting reports whether that change is a split or part of a merge, so that nothing may be served or proposed.
func (l *Range) Splitting() bool { return l.splitting }

// EndChange takes the index that has been applied, and reports whether a change has ended with that.
func (l *Range) EndChange(applied uint64) bool {
	if l.changing == 0 || applied < l.changing {
		return false
	}
	l.changing = 0
	l.splitting = false
	return true
}

// Bytes returns about how large the range is.
func (l *Range) Bytes() int64 { return l.bytes }

// Measured reports whether Bytes is more than a guess.
func (l *Range) Measured() bool { return l.measured != 0 }

// InPlace reports whether the replicas are where placement wants them, or only wait for their turn to move.
func (l *Range) InPlace() bool {
	return l.awaitsMove || placement.Settled(l.state.Descriptor, l.currentTargets())
}

// InLine reports whether the range waits for its turn to move.
func (l *Range) InLine() bool { return l.awaitsMove }

// Settled reports whether the replicas are where placement last wanted them.
func (l *Range) Settled() bool { return placement.Settled(l.state.Descriptor, l.targets) }

// PlacedFor returns the cluster for which placement was last asked.
func (l *Range) PlacedFor() *placement.Cluster { return l.forCluster }

// Warm has the Range fetched from memory: all of it, or only what a request touches.
func (l *Range) Warm(all bool) {
	if all {
		prefetch.Value(l)
	} else {
		prefetch.Before(l, &l.inLane)
	}
}
