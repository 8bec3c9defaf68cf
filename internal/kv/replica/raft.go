package replica

// This file connects a replica to package consensus.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

func (r *replica) term() uint64 { return r.raft.Term() }

// onRaft takes one of Raft's own messages.
func (r *replica) onRaft(from base.Process, m *wire.Message) {
	fromLeader := consensus.FromLeader(&m.Message)
	switch {
	case !r.raft.Running():
		if r.recovering() && fromLeader {
			r.shard.repair.ReportRecovering(r.outside(), m)
		}
	case len(m.Entries) > 0 && r.shard.store.syncer.IsBlocked():
	case r.shard.repair.Contradicts(&m.Message, r.state):
	case fromLeader:
		r.stepAppend(&m.Message)
		if m.Term == r.term() {
			r.follow(m.Sender(), from.Incarnation)
		}
	case m.Type == raftpb.MsgVote:
		r.onElection(m)
	case m.Type == raftpb.MsgVoteResp:
		r.onVoteAnswer(m)
	case m.Type == raftpb.MsgTimeoutNow:
		r.onTimeoutNow(m)
	case r.lead != nil && m.Term == r.term() && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgHeartbeatResp):
		r.lead.onAnswer(m)
	default:
		r.raft.Step(&m.Message)
	}
}

// raftOwner is a replica as package consensus sees it.
type raftOwner replica

func (o *raftOwner) Members() *directory.Descriptor { return o.state.Descriptor }

func (o *raftOwner) LastApplied() raftlog.Position {
	return raftlog.Position{Term: o.state.AppliedTerm, Index: o.state.Applied}
}

func (o *raftOwner) Apply(entries []raftpb.Entry) int { return (*replica)(o).applyAll(entries) }

func (o *raftOwner) Elected() { o.lead = newLeader((*replica)(o)) }

func (o *raftOwner) Deposed() { o.lead.end() }

func (o *raftOwner) Replicates(id directory.ReplicaID) bool {
	f := o.lead.follower(id)
	if o.shard.store.surrendering.Load() {
		return false // a late append would make some followers' logs longer than that of the candidate whom they back
	}
	return !f.lagging && !f.missing && o.shard.peers.Live(id.Node())
}

// Send adds what this package has to say on Raft's messages.
func (o *raftOwner) Send(m raftpb.Message) {
	out := wire.Message{Kind: wire.Raft, Range: o.of, Message: m}
	switch m.Type {
	case raftpb.MsgHeartbeat:
		out.Start = o.state.Descriptor.Span.Start
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		out.Epoch = o.epochFor(out.Receiver(), m.Term)
	}
	if o.lead == nil || !consensus.FromLeader(&m) || !o.lead.sendBehindLargeEntry(&out) {
		(*replica)(o).send(&out)
	}
}

// epochFor returns the epoch of the promise that binds the replica to the leader of a term, or zero.
func (o *raftOwner) epochFor(leader directory.ReplicaID, term uint64) uint64 {
	if promise := o.voter.Promise(); promise.Leader == leader && promise.Term == term {
		return promise.Epoch
	}
	return 0
}

func (o *raftOwner) SendAppend(to directory.ReplicaID, a *consensus.Append) {
	f := o.lead.follower(to)
	o.lead.noteEntries(f, a.Entries)
	if f.largeEntry != 0 {
		o.Send(a.Message(o.id, to))
		return
	}
	o.shard.loop.SendAppend(&wire.Append{Address: wire.Address{Range: o.of, From: o.id, To: to}, Append: *a})
}

func (o *raftOwner) Acknowledge(leader directory.ReplicaID, term, index uint64) {
	address := wire.Address{Range: o.of, From: o.id, To: leader}
	o.shard.loop.SendAck(&wire.Ack{Address: address, Term: term, Index: index, Epoch: o.epochFor(leader, term)})
}

func (o *raftOwner) Warm() { wantOf((*replica)(o), 0) }

// Stored has each prepare acknowledged to its gateway, once it is durable.
func (o *raftOwner) Stored(entries []raftpb.Entry) {
	s := o.shard
	for i := range entries {
		e := &entries[i]
		if e.Type != raftpb.EntryNormal {
			continue
		}
		ack := gatewayAck{Told: state.Tells(e.Data), replica: o.id, term: e.Term, index: e.Index}
		if ack.Gateway == 0 {
			continue
		}
		ack.written = s.cfg.Log.Written()
		// prepare names no gateway while the members change, so either of the two checks is enough.
		if o.lead != nil && o.lead.shape.Changing() == 0 {
			ack.members = o.state.Descriptor
		}
		s.gatewayAcks = append(s.gatewayAcks, ack)
	}
}

// gatewayAck tells a gateway that a replica has stored its prepare. A gateway that counts a quorum of those knows what
// the leader is about to know, and need not wait for the way back through it.
type gatewayAck struct {
	state.Told
	written     uint64 // it is sent once the log is durable up to here
	replica     directory.ReplicaID
	term, index uint64                // of the prepare's entry
	members     *directory.Descriptor // who counts; only the leader says so
}

// takeSynced says what was waiting for the disk.
func (s *shard) takeSynced() {
	synced := s.store.syncer.Durable()
	done := 0
	for ; done < len(s.gatewayAcks) && s.gatewayAcks[done].written <= synced; done++ {
		s.sendGatewayAck(&s.gatewayAcks[done])
	}
	if done > 0 {
		s.gatewayAcks = slices.Delete(s.gatewayAcks, 0, done)
	}
	s.raft.Synced(synced)
}

func (s *shard) sendGatewayAck(ack *gatewayAck) {
	reply := rpc.Reply{ID: ack.Request, Status: rpc.Stored, Replica: ack.replica, Term: ack.term, Index: ack.index}
	if ack.members != nil {
		reply.Time = ack.Time
		s.voters = s.voters[:0]
		for _, member := range ack.members.Replicas {
			if member.Role == directory.Voter {
				s.voters = append(s.voters, member.ID)
			}
		}
		reply.Voters = s.voters
	}
	s.loop.Reply(reply.Address(ack.Gateway, ack.Via), &reply)
}
