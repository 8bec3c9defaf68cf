package consensus

import (
	"cmp"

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

// Append is Raft's MsgApp, with only the fields that it uses and without its addresses.
type Append struct {
	Term    uint64
	After   raftlog.Position // the entry that the first of Entries follows
	Commit  uint64
	Entries []raftpb.Entry
}

// Message returns the append as Raft's own message, which shares its entries.
func (a *Append) Message(from, to directory.ReplicaID) raftpb.Message {
	return raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(from), To: uint64(to), Term: a.Term,
		LogTerm: a.After.Term, Index: a.After.Index, Commit: a.Commit, Entries: a.Entries,
	}
}

func appendIn(m *raftpb.Message) Append {
	return Append{Term: m.Term, After: positionIn(m), Commit: m.Commit, Entries: m.Entries}
}

// continuesLog reports whether an append continues the log of a follower on the fast path. Taking it may apply
// entries at once, so it is not for a group that has just been started, perhaps by another's split.
func (g *Group) continuesLog(a *Append) bool {
	if !g.OnFastPath() || g.starting || a.Term != g.term {
		return false
	}
	last := g.log.Last()
	probe.HitIf(a.After.Index == last.Index && a.After != last, "an append follows the last index, in another term")
	return last == a.After
}

// extendLog takes an append that continues the log, and returns the index that it shows to be committed.
func (g *Group) extendLog(leader directory.ReplicaID, a *Append) (commit uint64) {
	assert.That(g.leader == 0 || g.leader == leader, "two leaders of one term append to a log")
	g.leader = leader
	commit = min(a.Commit, a.After.Index+uint64(len(a.Entries)))
	g.store(a.Entries, commit)
	g.acknowledgeWhenDurable(g.leader)
	return commit
}

// appendFast takes an append that continues the log, and reports whether it was one.
func (g *Group) appendFast(m *raftpb.Message) bool {
	a := appendIn(m)
	if m.Type != raftpb.MsgApp || !g.continuesLog(&a) {
		return false
	}
	g.commitTo(g.extendLog(directory.ReplicaID(m.From), &a))
	return true
}

// MaxLate bounds the entries that a follower knows to be committed and leaves unapplied. Applying so many together
// spreads the cost of fetching the range's state thinly enough, and takes 50 µs.
const MaxLate = 64

// AppendPlain takes an append that continues the log, and reports whether it was one. If not, it is for Step. The list
// of entries is not kept, but their data is.
//
// The entries must be plain: the owner can have them applied late, as they change nothing that Raft or an election
// looks at. Once committed they wait for ApplyLate, Step or Process, for MaxLate of them, or for another
// entry to commit.
func (g *Group) AppendPlain(leader directory.ReplicaID, a *Append) bool {
	if !g.running || g.lead != nil || !g.continuesLog(a) {
		return false
	}
	plainFrom := cmp.Or(g.plainFrom, a.After.Index+1)
	commit := g.extendLog(leader, a)
	g.plainFrom = plainFrom
	if commit <= g.commit {
		return true
	}
	late := uint64(g.late) + commit - g.commit
	if g.commit+1 < plainFrom || late > MaxLate {
		g.commitTo(commit)
	} else {
		probe.Hit("a follower leaves committed entries unapplied")
		g.late = uint32(late)
		g.commit = commit
	}
	return true
}

// ApplyLate applies what AppendPlain has left.
func (g *Group) ApplyLate() {
	if g.late > 0 {
		g.commitTo(g.commit)
	}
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
	g.ApplyLate()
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
	g.late = 0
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
