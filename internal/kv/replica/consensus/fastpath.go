package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

// enterFastPath drops the library's node if the replica is a follower whose log ends in its leader's term. It is called
// when the library has nothing more to say, so the log holds all that the library knows but the commit index.
func (g *Group) enterFastPath() {
	if g.library != nil && !g.blocked && g.leader != 0 && g.log.Last().Term == g.term {
		g.library = nil
		g.commitTo(g.commit)
	}
}

// appendFast takes an append that continues the log of a follower on the fast path, and reports whether it was one.
// It applies entries at once, so it is not for a group that has just been started, perhaps by another's split.
func (g *Group) appendFast(m *raftpb.Message) bool {
	probe.HitIf(g.OnFastPath() && m.Type == raftpb.MsgApp && m.Term == g.term && m.Index == g.log.LastIndex() &&
		m.LogTerm != g.log.Last().Term, "an append follows the last index, in another term")
	if !g.OnFastPath() || g.starting || m.Type != raftpb.MsgApp || m.Term != g.term || g.log.Last() != positionIn(m) {
		return false
	}
	g.leader = directory.ReplicaID(m.From)
	commit := min(m.Commit, m.Index+uint64(len(m.Entries)))
	g.store(m.Entries, commit)
	g.acknowledgeWhenDurable(g.leader)
	g.commitTo(commit)
	return true
}

// heartbeatFast takes a heartbeat that has no news but who leads, and reports whether it was one. A node that is back
// gets one for each of its replicas.
func (g *Group) heartbeatFast(m *raftpb.Message) bool {
	if !g.OnFastPath() || m.Type != raftpb.MsgHeartbeat || m.Term != g.term || m.Commit > g.commit {
		return false
	}
	g.leader = directory.ReplicaID(m.From)
	g.owesHeartbeat = true // not at once, as the answer tells of the promise that the owner is about to make
	g.schedule()
	return true
}

// processFast does what the fast path has left for Process.
func (g *Group) processFast() {
	if g.starting {
		g.starting = false
		g.commitTo(g.commit)
	}
	if g.owesHeartbeat && g.running && g.leader != 0 && g.lead == nil {
		g.sendForLibrary(raftpb.Message{Type: raftpb.MsgHeartbeatResp, To: uint64(g.leader), Term: g.term})
	}
	g.owesHeartbeat = false
}

// voteFast grants a request for a vote if the answer is plainly yes, and reports whether it has. So a failover builds
// the library's node only at the candidate.
func (g *Group) voteFast(m *raftpb.Message) bool {
	probe.HitIf(m.Type == raftpb.MsgVote && g.log.Last().Compare(positionIn(m)) > 0, "a shorter log asks for a vote")
	if !g.OnFastPath() || g.blocked || m.Type != raftpb.MsgVote || g.log.Last().Compare(positionIn(m)) > 0 {
		return false
	}
	hard := g.log.State()
	if m.Term > g.term {
		hard.Term = m.Term
		hard.Vote = m.From
		g.log.SetState(hard)
		g.term = m.Term
		g.leader = 0
	} else if m.Term != g.term || hard.Term != m.Term || hard.Vote != m.From {
		return false
	}
	g.sendWhenDurable(nil, []raftpb.Message{{Type: raftpb.MsgVoteResp, To: m.From, Term: m.Term}})
	return true
}

// positionIn returns the entry that an append follows, or at which a candidate's log ends.
func positionIn(m *raftpb.Message) raftlog.Position {
	return raftlog.Position{Term: m.LogTerm, Index: m.Index}
}

// commitTo applies the log up to an index that is committed, on the fast path. The entries need not be durable here
// yet: a restart that finds the rows ahead of the log takes them for a snapshot.
func (g *Group) commitTo(index uint64) {
	g.commit = max(g.commit, index)
	for g.running && g.OnFastPath() && !g.blocked {
		applied := g.owner.LastApplied().Index
		if applied >= g.commit {
			return
		}
		entries, err := g.log.View(applied+1, g.commit+1, MaxAppendBytes)
		assert.NoError(err, "reading the log")
		g.blocked = g.owner.Apply(entries) < len(entries)
	}
}
