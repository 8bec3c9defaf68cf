// Package repair deals with the faults that Raft assumes away: a disk that forgets, rows that are wrong, and a majority
// that never comes back.
//
//   - recovery.go: a disk may be an older copy. Its replicas vote only once they know the most that they can have lost.
//   - behind.go: if it is known to be one, a range that has no other voter waits for an operator.
//   - rollcall.go: before a node is removed, the leaseholders show that no commit relies on it.
//   - consistency.go: replicas compare sums of their rows, and the odd one out is rebuilt.
//   - waiting.go: a range without a majority waits, and the node says for whom.
//   - unsaferecovery.go: on an operator's word that a majority is gone for good, the best survivor carries on alone.
//   - overtaken.go: so it does in a range that would otherwise carry on from before a split, a merge or a move.
//   - gaps.go, leftovers.go and lastcommits.go: keys of which no replica survives then start again, with old rows or none.
//
// Only the last three give up a guarantee. Little of this runs in a healthy cluster, so it keeps its own state by range,
// and a replica that needs no repair pays for none.
package repair

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/config"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/logsync"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// Replica is one of a shard's replicas.
type Replica interface {
	ID() directory.ReplicaID
	State() *state.State
	Log() *raftlog.Group
	Raft() *consensus.Group
	// Message returns a message to another replica of the range.
	Message(kind wire.Kind, to directory.ReplicaID) *wire.Message
	TickIn(time.Duration)

	// Gone reports whether it has been taken out of its shard, as applying any entry may do.
	Gone() bool
	Leads() bool
	// Bound reports whether it has promised a leader to elect nobody else.
	Bound() bool
	// Hushed reports whether it should wait for a leader's greeting.
	Hushed() bool
	// AwaitLeader keeps it from standing for election for a moment.
	AwaitLeader()

	// Stalled reports whether it cannot apply its log, and StalledSince since when. ApplyPending tries again.
	Stalled() bool
	StalledSince() time.Duration
	ApplyPending()
	// Wiped reports whether it has given up its rows, which DropRows does. Forget drops its state too.
	Wiped() bool
	DropRows()
	Forget()

	// ClosedAt returns the timestamp up to which a follower has every prepare.
	ClosedAt() base.Timestamp
	// Settled returns a timestamp at which no row can change any more, if the replica has the lease and followers.
	Settled() (base.Timestamp, bool)
	// DoesWithout reports whether its lease covers the present, and a majority without some nodes has every commit.
	DoesWithout(nodes []base.NodeID, now base.Timestamp) bool
}

// Owner is the shard that has the replicas.
type Owner interface {
	// Replica returns nil if the shard has none of a range.
	Replica(base.RangeID) Replica
	// Each visits the replicas in no particular order.
	Each(func(Replica))
	// TickAll has every replica ticked that is not just following a leader.
	TickAll()
	// AskForSnapshot answers a message for a replica that is not here, of a range that starts at a key.
	AskForSnapshot(m *wire.Message, start base.Key)
	// Hold and Install are those of transfer.Owner.
	Hold(*directory.Descriptor) bool
	Install(st *state.State, last *wire.Message)
}

// Node is what a node's shards share. It is safe for concurrent use, once Start has been called.
type Node struct {
	cfg     *config.Config
	storage *storage.Store
	syncer  *logsync.Syncer
	life    context.Context
	shards  []*Shard

	disk      diskRecovery
	order     atomic.Pointer[Order] // the last
	waiver    atomic.Uint64         // see noteWaiver
	audits    audits
	rollCalls rollCalls
	waits     waits
}

// Open reads the notes of earlier runs, and puts the disk in recovery if it may be an older copy.
func Open(cfg *config.Config, store *storage.Store, syncer *logsync.Syncer) *Node {
	n := &Node{cfg: cfg, storage: store, syncer: syncer}
	n.disk.load(cfg)
	n.loadWaiver()
	return n
}

// Start is called before any shard runs. The searches that an order sets off end with ctx.
func (n *Node) Start(ctx context.Context) {
	n.life = ctx
	for _, s := range n.shards {
		s.Unconfirmed = true
	}
}

// Doubt notes that the disk may be an older copy. The caller puts the replicas that are open in recovery.
func (n *Node) Doubt() { n.disk.begin(n.cfg) }

// WasDoubted reports whether this disk has ever been in recovery.
func (n *Node) WasDoubted() bool { return n.disk.id.Load() != 0 }

func (n *Node) shard(id base.RangeID) *Shard { return n.shards[id%rpc.Shards] }

func (n *Node) everyShard(do func(*Shard)) {
	for _, s := range n.shards {
		s.Loop.Post(func() { do(s) })
	}
}

// Shard is the repairs of one shard's replicas.
type Shard struct {
	env.Shard
	Count Counts
	// Unconfirmed says that the node has yet to have time, and so to learn whether its disk is current.
	Unconfirmed bool

	node     *Node
	owner    Owner
	receiver *transfer.Receiver

	recoveries  map[base.RangeID]*recovery
	anyBehind   bool                  // some replica has failed to stand for that reason
	startedOver map[base.RangeID]bool // see mayHaveForked

	auditor auditor
	audited map[base.RangeID]uint64 // the nonce of the last consistency check that each replica answered

	claims       map[base.RangeID]*recoveryBid
	returned     map[base.NodeID]*Order // the order that each node has outlived: see NoteReturns
	waiverNewsAt time.Duration          // see noteWaiver
	inventory    inventory
	salvaged     []base.RangeID // that it has started from leftovers
	sweepAt      time.Duration  // see SweepLeftovers
}

// Counts may be read by any task.
type Counts struct {
	Recovering                     atomic.Int64 // replicas
	Overrides                      atomic.Int64 // ranges that an unsafe recovery has started here
	Checksums, Diverged, Undecided atomic.Int64 // of consistency checks
}

// AddShard is called for each shard, in order.
func (n *Node) AddShard(shard env.Shard, owner Owner, receiver *transfer.Receiver) *Shard {
	s := &Shard{
		Shard: shard, node: n, owner: owner, receiver: receiver,
		recoveries: map[base.RangeID]*recovery{}, audited: map[base.RangeID]uint64{},
	}
	n.shards = append(n.shards, s)
	return s
}

// Stopped is called when a range's replica is taken out of the shard.
func (s *Shard) Stopped(id base.RangeID) {
	s.endRecovery(id)
	delete(s.audited, id)
}

func (s *Shard) send(m *wire.Message) { s.Loop.Send(m.Receiver().Node(), m) }

// inOrder returns some of the replicas, in an order that the simulator can repeat.
func (s *Shard) inOrder(concerned func(Replica) bool) (found []Replica) {
	s.owner.Each(func(r Replica) {
		if concerned(r) {
			found = append(found, r)
		}
	})
	slices.SortFunc(found, func(a, b Replica) int { return cmp.Compare(rangeOf(a), rangeOf(b)) })
	return found
}

func rangeOf(r Replica) base.RangeID { return r.State().Descriptor.ID }
