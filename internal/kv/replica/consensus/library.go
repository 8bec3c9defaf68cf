package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
)

// unanswered marks a made-up heartbeat, whose answer nobody wants.
const unanswered = "-"

// library is etcd's node for one group, while that is off the fast path. It is never ticked, and never leads.
type library struct {
	*raft.RawNode
	// unapplied is the committed entries that the node has handed over and the owner has yet to apply, each batch
	// in the message that tells the node when it has.
	unapplied []raftpb.Message
}

func (g *Group) startLibrary() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(g.id), Storage: storage{g}, Applied: g.owner.LastApplied().Index, Logger: silentLogger{},
		HeartbeatTick: 1, ElectionTick: 1 << 30,
		AsyncStorageWrites: true, MaxCommittedSizePerReady: 16 << 20, MaxInflightMsgs: 1,
	})
	assert.NoError(err, "starting Raft")
	g.library = &library{RawNode: node}
}

// wake leaves the fast path, and tells the library what the log does not hold: the leader and the commit index.
func (g *Group) wake() {
	if g.library != nil {
		return
	}
	g.startLibrary()
	if g.leader != 0 {
		_ = g.library.Step(g.commitNotice(g.commit)) // a heartbeat is never refused
	}
}

// commitNotice is the heartbeat by which the leader would have told the library of a commit.
func (g *Group) commitNotice(index uint64) raftpb.Message {
	return raftpb.Message{
		Type: raftpb.MsgHeartbeat, From: uint64(g.leader), To: uint64(g.id), Term: g.term, Commit: index,
		Context: []byte(unanswered),
	}
}

func (g *Group) stepLibrary(m raftpb.Message) {
	g.wake()
	_ = g.library.Step(m) // fails only for an answer from a replica that is not a member
	g.observe()
}

// raiseTerm makes the replica a follower of nobody, by showing the library a message of a later term.
func (g *Group) raiseTerm(term uint64) {
	g.stepLibrary(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(g.id), To: uint64(g.id), Term: term})
}

// observe takes over what the library has decided. Once it has won an election its work is done.
func (g *Group) observe() {
	g.schedule()
	status := g.library.BasicStatus()
	g.term = status.Term
	g.leader = directory.ReplicaID(status.Lead)
	g.commit = status.Commit
	if status.RaftState == raft.StateLeader {
		g.library = nil
		g.becomeLeader()
	}
}

// takeReady carries out what the library wants done, and reports whether there was anything.
func (g *Group) takeReady() bool {
	node := g.library
	if node == nil || !node.HasReady() {
		return false
	}
	var voteRequests []raftpb.Message
	messages := node.Ready().Messages
	for i := 0; i < len(messages) && g.library == node; i++ {
		switch m := &messages[i]; {
		case m.To == raft.LocalAppendThread:
			g.storeForLibrary(m)
		case m.To == raft.LocalApplyThread:
			node.unapplied = append(node.unapplied, m.Responses[0])
			g.applyForLibrary()
		case m.Type == raftpb.MsgVote:
			voteRequests = append(voteRequests, *m)
		default:
			g.sendForLibrary(*m)
		}
	}
	if len(voteRequests) > 0 { // or it could win a term, lose its own vote in a crash, and win that term again
		g.sendWhenDurable(nil, voteRequests)
	}
	return true
}

func (g *Group) sendForLibrary(m raftpb.Message) {
	if string(m.Context) == unanswered {
		return
	}
	if m.Type == raftpb.MsgAppResp && m.Term < g.term {
		return // a later leader's append may have replaced the entries inside the library, before they were stored
	}
	if m.Type == raftpb.MsgHeartbeatResp { // only a hint of where the log ends, as that may not be durable
		last := g.log.Last()
		m.LogTerm = last.Term
		m.Index = last.Index
	}
	g.send(m)
}

func (g *Group) storeForLibrary(m *raftpb.Message) {
	if hard := g.log.State(); m.Term != 0 && (m.Term != hard.Term || m.Vote != hard.Vote) {
		hard.Term = m.Term
		hard.Vote = m.Vote
		g.log.SetState(hard)
	}
	g.store(m.Entries, g.commit)
	if len(m.Responses) > 1 || len(m.Responses) == 1 && string(m.Responses[0].Context) != unanswered {
		g.sendWhenDurable(g.library, m.Responses)
	}
}

// applyForLibrary applies what the library has handed over, and tells it how far the owner got.
func (g *Group) applyForLibrary() {
	node := g.library
	for len(node.unapplied) > 0 && !g.blocked {
		done := node.unapplied[0]
		count := g.owner.Apply(done.Entries)
		if g.library != node {
			return // the owner has stopped the group
		}
		if count < len(done.Entries) {
			probe.Hit("an entry cannot be applied yet")
			g.blocked = true
			node.unapplied[0].Entries = done.Entries[count:]
			done.Entries = done.Entries[:count]
		} else {
			node.unapplied = node.unapplied[1:]
		}
		if count > 0 {
			g.stepLibrary(done)
		}
	}
}

// storage is the log as the library wants to see it.
type storage struct{ g *Group }

func (s storage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.g.savedState(), confState(s.g.owner.Members()), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]raftpb.Entry, error) {
	return s.g.log.Entries(lo, hi, maxBytes)
}
func (s storage) Term(i uint64) (uint64, error) { return s.g.log.Term(i) }
func (s storage) LastIndex() (uint64, error)    { return s.g.log.LastIndex(), nil }
func (s storage) FirstIndex() (uint64, error)   { return s.g.log.FirstIndex(), nil }

// Snapshot never has one: they are too large for a message, and the owner sends them by itself.
func (s storage) Snapshot() (raftpb.Snapshot, error) {
	return raftpb.Snapshot{}, raft.ErrSnapshotTemporarilyUnavailable
}

// silentLogger drops the library's chatter, which for 12,000 elections would cost more than they do.
type silentLogger struct{}

func (silentLogger) Debug(...any)                   {}
func (silentLogger) Debugf(string, ...any)          {}
func (silentLogger) Info(...any)                    {}
func (silentLogger) Infof(string, ...any)           {}
func (silentLogger) Warning(...any)                 {}
func (silentLogger) Warningf(string, ...any)        {}
func (silentLogger) Error(...any)                   {}
func (silentLogger) Errorf(string, ...any)          {}
func (silentLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silentLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (silentLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (silentLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
