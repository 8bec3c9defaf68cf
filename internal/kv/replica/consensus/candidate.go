package consensus

// A campaign on the fast path. Building the library's node, asking for votes and counting them was a sixth of the CPU
// of a failover, and most of its garbage.

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/cluster/directory"
)

// ballot is the answers to a campaign on the fast path. As in the library, only each voter's first counts.
type ballot struct {
	term             uint64
	granted, refused []directory.ReplicaID
}

// campaignFast asks for votes if the replica is a plain voter that has applied all that it knows to be committed. It
// reports whether it has.
func (g *Group) campaignFast(term uint64) bool {
	if !g.OnFastPath() || g.starting {
		return false
	}
	members := g.owner.Members()
	self, _ := members.On(g.id.Node())
	if self.ID != g.id || self.Role != directory.Voter || members.Joint() || g.owner.LastApplied().Index < g.commit {
		return false
	}
	stored := g.log.State()
	stored.Term = term
	stored.Vote = uint64(g.id)
	g.log.SetState(stored)
	g.term = term
	g.leader = 0
	g.ballot = &ballot{term: term, granted: make([]directory.ReplicaID, 0, len(members.Replicas))}

	last := g.log.Last()
	messages := make([]raftpb.Message, 0, len(members.Replicas))
	for _, member := range members.Replicas {
		m := raftpb.Message{
			Type: raftpb.MsgVote, From: uint64(g.id), To: uint64(member.ID), Term: term,
			LogTerm: last.Term, Index: last.Index,
		}
		if member.ID == g.id {
			m.Type = raftpb.MsgVoteResp
		}
		if member.Role == directory.Voter {
			messages = append(messages, m)
		}
	}
	g.sendWhenDurable(nil, messages) // or it could win a term, lose its own vote in a crash, and win that term again
	return true
}

// countVote takes an answer to a campaign of campaignFast that is still open, and reports whether it was one.
func (g *Group) countVote(m *raftpb.Message) bool {
	b := g.ballot
	if m.Type != raftpb.MsgVoteResp || b == nil || m.Term != b.term || g.term != b.term || g.leader != 0 {
		return false
	}
	switch voter := directory.ReplicaID(m.From); {
	case slices.Contains(b.granted, voter) || slices.Contains(b.refused, voter):
	case m.Reject:
		b.refused = append(b.refused, voter)
	default:
		b.granted = append(b.granted, voter)
	}
	if g.owner.Members().HasMajority(func(id directory.ReplicaID) bool { return slices.Contains(b.granted, id) }) {
		g.ballot = nil
		g.library = nil // it may have been built to refuse a rival, and knows nothing that the log does not
		g.leader = g.id
		g.schedule()
		g.becomeLeader()
	}
	return true
}
