package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/assert"
	"regionfast/internal/base"
	"regionfast/internal/directory"
	"regionfast/internal/replica/state"
	"regionfast/internal/rpc"
)

const (
	maxAppendBytes   = 256 << 10
	maxInflightBytes = 8 << 20 // for one follower of one range: 50 MiB/s over our longest round trip
	maxInflight      = 2048    // messages; a hot range sends one a turn
)

// startRaft builds the Raft node from the log. It is never ticked: see election.go and followers.go for
// what is done instead.
func (r *replica) startRaft() {
	r.group = group{RawNode: r.newRawNode(), r: r}
	r.raft, r.term = &r.group, r.group.BasicStatus().Term
	if r.stall != nil {
		r.stall.pending = nil // the new node hands them over again
	}
	r.touch()
}

func (r *replica) newRawNode() *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id), Storage: raftStorage{r}, Applied: r.Applied, Logger: raftLogger{},
		HeartbeatTick: 1, ElectionTick: 1 << 30,
		PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true, AsyncStorageWrites: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: 16 << 20,
		MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
	})
	assert.NoError(err, "starting Raft")
	return node
}

func (r *replica) touch() {
	if !r.touched {
		r.touched, r.shard.touched = true, append(r.shard.touched, r)
	}
}

func (r *replica) onRaft(from base.Process, m *message) {
	fromLeader := m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat
	if m.Type == raftpb.MsgPreVote {
		r.askedAt = r.shard.now
	}
	switch {
	case r.raft == nil:
		if r.doubt != nil && fromLeader {
			r.confess(m)
		}
	case m.Type == raftpb.MsgVote || m.Type == raftpb.MsgPreVote:
		r.onVoteRequest(m.Message)
	case m.Type == raftpb.MsgTimeoutNow:
		r.onHandover(m)
	case r.raft.takeAppend(m):
		r.follow(m.from(), from.Run)
	case fromLeader:
		if r.step(m.Message); m.Term == r.term {
			r.follow(m.from(), from.Run)
		}
	case r.lead != nil && m.Term == r.term && (m.Type == raftpb.MsgAppResp || m.Type == raftpb.MsgHeartbeatResp):
		r.lead.onAnswer(m)
	default:
		r.step(m.Message)
	}
}

func (r *replica) step(m raftpb.Message) {
	_ = r.raft.Step(m) // fails only for a sender that is not a member
	r.observe()
}

// observe notices at once if Raft has gained or lost the leadership.
func (r *replica) observe() {
	r.touch()
	status := r.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if r.lead != nil && (!leads || status.Term != r.term) {
		r.lead.end()
	}
	if r.term = status.Term; leads && r.lead == nil {
		r.lead = newLeader(r)
	}
}

// ready carries out what Raft has decided.
func (r *replica) ready() {
	for r.raft != nil {
		if r.lead != nil {
			r.lead.flushProposals()
		}
		if !r.raft.HasReady() {
			break
		}
		messages := r.raft.Ready().Messages
		for i := 0; i < len(messages) && r.raft != nil; i++ {
			switch m := &messages[i]; m.To {
			case raft.LocalAppendThread:
				r.append(m)
			case raft.LocalApplyThread:
				r.applyAll(m)
			default:
				r.sendRaft(m)
			}
		}
	}
	if r.touched, r.probing = false, false; r.raft != nil {
		r.raft.rest()
	}
}

func (r *replica) sendRaft(m *raftpb.Message) {
	out := message{Kind: raftMessage, Range: r.Descriptor.ID, Message: *m}
	switch m.Type {
	case raftpb.MsgApp:
		// Raft follows each commit with an empty append to every follower, which then answers: half of all
		// its messages. Announcements (closed.go) bring the same news, for all ranges at once.
		if len(m.Entries) == 0 && !r.probing || !r.shard.live(out.to().Node()) || r.lead != nil && r.lead.holds(out.to()) {
			return
		}
	case raftpb.MsgPreVote:
		out.Start = r.Descriptor.Span.Start
	case raftpb.MsgTimeoutNow:
		if now, ok := r.shard.cfg.Clock.Now(); ok && r.lead != nil {
			assert.That(now.Earliest > r.lead.mark, "range %d is handed over before what it has served is past", r.Descriptor.ID)
		}
		out.Index = r.Applied
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if string(m.Context) == unanswered {
			return
		}
		if m.Type == raftpb.MsgHeartbeatResp { // only a hint, as it may not be durable
			last := r.lastEntry()
			out.LogTerm, out.Index = last.term, last.index
		}
		if r.promise.to == out.to() && r.promise.term == m.Term {
			out.Epoch = r.promise.epoch
		}
	}
	r.send(&out)
}

// unsynced is what must wait until the log is durable up to a point.
type unsynced struct {
	written   uint64
	replica   *replica
	node      *raft.RawNode
	responses []raftpb.Message
	told      []told
	// A resting follower's answer to an append, in place of responses.
	acknowledge position
	to          uint64
}

// told is word to a gateway that this replica has a prepare.
type told struct {
	gateway base.NodeID
	reply   rpc.Reply
}

func (r *replica) append(m *raftpb.Message) {
	if hard := r.log.State(); m.Term != 0 && (m.Term != hard.Term || m.Vote != hard.Vote) {
		hard.Term, hard.Vote = m.Term, m.Vote
		r.log.SetState(hard)
	}
	wait := unsynced{replica: r, node: r.raft.RawNode}
	if len(m.Entries) > 0 {
		commit := r.raft.BasicStatus().Commit
		r.log.Append(m.Entries, commit)
		wait.told = r.toTell(m.Entries, commit)
	}
	if len(m.Responses) == 1 && string(m.Responses[0].Context) == unanswered || len(m.Responses) == 0 {
		return
	}
	wait.written, wait.responses = r.shard.cfg.Log.Written(), m.Responses
	r.shard.unsynced = append(r.shard.unsynced, wait)
}

// toTell returns the acknowledgements that go straight to gateways. A gateway that counts a majority of
// them knows what the leader is about to know, and need not wait for the way back through it. Only an
// entry of the present term commits by being counted.
func (r *replica) toTell(entries []raftpb.Entry, commit uint64) (list []told) {
	for i := range entries {
		e := &entries[i]
		if e.Type != raftpb.EntryNormal || e.Term != r.term || e.Index <= commit {
			continue
		}
		if gateway, id := state.Told(e.Data); gateway != 0 {
			reply := rpc.Reply{ID: id, Status: rpc.Stored, Replica: r.id, Term: e.Term, Index: e.Index}
			if r.lead != nil {
				r.lead.describeStored(&reply)
			}
			list = append(list, told{gateway, reply})
		}
	}
	return list
}

// afterSync sends what was waiting for the disk.
func (s *shard) afterSync() {
	synced, done := s.store.disk.synced.Load(), 0
	for ; done < len(s.unsynced) && s.unsynced[done].written <= synced; done++ {
		u := &s.unsynced[done]
		r := u.replica
		for i := 0; i < len(u.responses) && r.raft != nil; i++ {
			if m := &u.responses[i]; m.To != uint64(r.id) {
				r.sendRaft(m)
			} else if r.raft.RawNode == u.node {
				r.step(*m)
			}
		}
		if u.to != 0 && r.raft != nil {
			r.sendRaft(&raftpb.Message{Type: raftpb.MsgAppResp, To: u.to, From: uint64(r.id), Term: u.acknowledge.term, Index: u.acknowledge.index})
		}
		for i := range u.told {
			s.reply(u.told[i].gateway, &u.told[i].reply)
		}
	}
	if done > 0 {
		left := copy(s.unsynced, s.unsynced[done:])
		clear(s.unsynced[left:])
		s.unsynced = s.unsynced[:left]
	}
}

// raftStorage is the log as Raft wants to see it.
type raftStorage struct{ r *replica }

func (s raftStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	r, saved := s.r, s.r.log.State()
	hard := raftpb.HardState{Term: saved.Term, Vote: saved.Vote, Commit: max(min(saved.Commit, r.log.LastIndex()), r.Applied)}
	if hard.Term < r.AppliedTerm {
		hard.Term, hard.Vote = r.AppliedTerm, 0
	}
	var conf raftpb.ConfState
	joint := r.Descriptor.Joint()
	for _, member := range r.Descriptor.Replicas {
		switch id := uint64(member.ID); member.Role {
		case directory.Learner:
			conf.Learners = append(conf.Learners, id)
		case directory.Incoming:
			conf.Voters = append(conf.Voters, id)
		case directory.Outgoing:
			conf.VotersOutgoing, conf.LearnersNext = append(conf.VotersOutgoing, id), append(conf.LearnersNext, id)
		default:
			if conf.Voters = append(conf.Voters, id); joint {
				conf.VotersOutgoing = append(conf.VotersOutgoing, id)
			}
		}
	}
	return hard, conf, nil
}

func (s raftStorage) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	return s.r.log.Entries(lo, hi, maxBytes)
}
func (s raftStorage) Term(i uint64) (uint64, error) { return s.r.log.Term(i) }
func (s raftStorage) LastIndex() (uint64, error)    { return s.r.log.LastIndex(), nil }
func (s raftStorage) FirstIndex() (uint64, error)   { return s.r.log.FirstIndex(), nil }

// Snapshot never has one: they are too large for a message, and snapshot.go sends them behind Raft's back.
func (s raftStorage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}

// raftLogger drops Raft's chatter, which for 12,000 elections would cost more than they do.
type raftLogger struct{}

func (raftLogger) Debug(...any)                   {}
func (raftLogger) Debugf(string, ...any)          {}
func (raftLogger) Info(...any)                    {}
func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warning(...any)                 {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Error(...any)                   {}
func (raftLogger) Errorf(string, ...any)          {}
func (raftLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
