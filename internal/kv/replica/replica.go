package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/peek"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// replica is this node's member of one range. Only its shard's task touches it.
type replica struct {
	shard *shard              // the shard that owns the replica
	id    directory.ReplicaID // the replica's id within its range
	of    base.RangeID        // the range
	state *state.State        // the replicated state, as applied. The pointer never changes
	log   *raftlog.Group      // the range's part of the node's log

	lead  *leader // the leader's state, or nil unless the replica is Raft's leader
	stall *stall  // the reason why it cannot apply its log, or nil
	gone  bool    // it has been taken out of its shard

	// raft does not run while the replica is in recovery, or waits for a snapshot to reach the disk.
	raft  consensus.Group
	voter lease.Voter // the promises that limit whom the replica may elect

	// An append or an acknowledgement touches nothing below.

	due     time.Duration // the time of its next tick, or zero
	pending *peek.Index   // the index for peeks, or nil unless there has lately been one
	closed  closedReplica // the closed timestamp that its leader has promised it
	stored  stored        // the progress of its checkpoints and garbage collection

	askedAt time.Duration // the time at which it was last asked for a pre-vote
	restsTo time.Duration // reshape.Range.RestsTo, between its terms as a leader
	mending bool          // it has asked for a snapshot to end a stall
	ended   bool          // it is gone because its whole range is

	_          [8]byte     // the state then begins a cache line
	ownState   state.State // what state points to
	fewRecords state.Few[state.Record]
	_          [16]byte // and so does the next replica of a slab
}

// open starts a replica from a copy of its state, which has been written to the rows' store. promised is what it has
// promised, if it is not new.
func (s *shard) open(st *state.State, promised lease.Voter) *replica {
	d := st.Descriptor
	assert.That(s.replicas[d.ID] == nil, "range %d has two replicas here", d.ID)
	member, _ := d.On(s.cfg.Self.Node)
	r := s.memory.replicas.New()
	*r = replica{
		shard: s, id: member.ID, of: d.ID, ownState: *st,
		log: s.cfg.Log.Group(d.ID), voter: promised,
		stored: stored{saved: st.Applied, durable: st.Applied, complete: st.CompleteThrough},
	}
	r.state = &r.ownState
	r.state.Records.Use(&r.fewRecords)
	r.raft.Init((*raftOwner)(r), &s.raft, r.log, r.id)
	s.replicas[d.ID] = r
	s.finder.add(r)
	s.count.replicas.Add(1)

	hard := r.log.State()
	if hard.Replica > uint64(r.id) || hard.Replica == uint64(r.id) && hard.Destroyed {
		probe.Hit("a restart finds a destroyed replica")
		r.forget() // it was destroyed, but that had not reached the rows' files
		return nil
	}
	if hard.Replica < uint64(r.id) {
		r.log.Reset(st.Applied, st.AppliedTerm)
		r.log.SetState(raftlog.State{Replica: uint64(r.id), Term: st.AppliedTerm, Commit: st.Applied})
	} else if r.log.FirstIndex() > st.Applied+1 {
		probe.Hit("a restart finds rows older than the log")
		r.forget() // the rows are older than the log, as in a copy of a running node's folder; a snapshot mends that
		return nil
	} else if term, err := r.log.Term(st.Applied); err != nil || term != st.AppliedTerm {
		probe.Hit("the rows are ahead of the log")
		r.log.Reset(st.Applied, st.AppliedTerm) // a snapshot got there first
	}
	r.stored.commit = r.log.State().Commit
	r.log.Release(st.Applied)
	s.peers.Meet(d)
	if s.repair.Spares(r.outside()) {
		r.raft.Start()
	} else {
		s.repair.BeginRecovery(d.ID)
	}
	r.tickIn(0)
	r.noteApplied()
	r.noteGarbage() // an earlier run's notes are lost, and an idle range has no checkpoint to bring another
	for _, e := range s.early.take(d.ID) {
		s.dispatch(e.from, &e.Message)
	}
	r.destroyIfRemoved()
	if r.gone {
		return nil
	}
	return r
}

// releasePeers lets go of the nodes that no range here shares any more.
func (s *shard) releasePeers() {
	s.peers.Release(func(yield func(*directory.Descriptor) bool) {
		for _, r := range s.replicas {
			if !yield(r.state.Descriptor) {
				return
			}
		}
	})
}

// tickIn asks for a tick within d.
func (r *replica) tickIn(d time.Duration) {
	if at := r.shard.loop.Now + d; r.due == 0 || at < r.due {
		r.due = at
		r.shard.timers.Add(timer{At: at, For: r})
	}
}

// tick does whatever is unfinished. Each part that leaves something unfinished asks for another tick.
func (r *replica) tick() {
	if len(r.state.Young) > 0 {
		r.tickYoung()
	}
	if r.stall != nil {
		r.tickStall()
	}
	switch {
	case r.gone:
	case r.recovering():
		r.shard.repair.TickRecovery(r.outside())
	case r.lead != nil:
		r.lead.tickLeader()
	case r.raft.Running():
		r.tickVoter()
		if r.gone { // it has started over: see repair/behind.go
			return
		}
		r.shard.repair.TickRecoveryBid(r.outside())
		r.tickRepaired()
	}
}

// message returns a message from this replica to another of its range.
func (r *replica) message(kind wire.Kind, to directory.ReplicaID) *wire.Message {
	return &wire.Message{
		Kind: kind, Range: r.of, Message: raftpb.Message{To: uint64(to), From: uint64(r.id), Term: r.term()},
	}
}

func (r *replica) send(m *wire.Message) { r.shard.loop.Send(m.Receiver().Node(), m) }

// forget drops the replica's state and rows, but not its log.
func (r *replica) forget() {
	s := r.shard
	d := r.state.Descriptor
	r.stop()
	s.receiver.Forget(d.ID)
	s.rows.DeleteState(d.ID)
	r.shard.repair.LeaveRows(r.outside(), d.Span.Start)
	s.rows.ClearFrom(d.ID, d.Span.Start)
}

// stop takes the replica out of its shard.
func (r *replica) stop() {
	r.raft.Stop()
	r.shard.repair.Stopped(r.of)
	r.gone = true
	r.shard.memory.retire(r)
	delete(r.shard.replicas, r.state.Descriptor.ID)
	r.shard.finder.remove(r.of)
	r.shard.count.replicas.Add(-1)
	r.shard.peers.Regroup()
}
