package consensus

// What a leader does in its term:
//
//	Propose --> the log, and each follower from its next index --> count the matches --> apply

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

const (
	// MaxAppendBytes bounds the entries in one message, unless it has only one.
	MaxAppendBytes = 256 << 10
	// MaxInflightBytes bounds what is on its way to one follower of one range: 50 MiB/s over our longest round trip.
	MaxInflightBytes = 8 << 20
)

// leadership is a group's state for one term as the leader.
type leadership struct {
	last   uint64 // the log's LastIndex, which spares an acknowledgement a look at the log
	synced uint64 // the leader's own log is durable up to here

	// Counting a majority reads the members, which are cold. So it waits until at least so many followers as it needs
	// are ahead of the commit index.
	ahead, needed int

	first     uint64 // the index of this term's first entry
	followers []*Progress
	proposals []raftpb.Entry // not yet in the log
	awaited   awaitedStep    // see NeedsNotary

	short struct { // room for the usual lists, which saves a cache miss each
		followers [4]*Progress
		proposals [2]raftpb.Entry
	}
}

// followersNeeded returns a number of followers that no majority can do with fewer than.
func followersNeeded(members *directory.Descriptor) int {
	voters := 0
	for _, member := range members.Replicas {
		if member.Role == directory.Voter {
			voters++
		}
	}
	return voters / 2
}

// Progress is how much of the leader's log a follower has, and has been sent. The owner keeps it beside whatever else
// it knows of that follower.
type Progress struct {
	id      directory.ReplicaID
	match   uint64 // it has acknowledged the log up to here, in this term
	next    uint64 // the next entry to send
	addedAt uint64 // the log's end when the leader began with this follower, which lacks at least what follows
	probing bool   // an append was rejected, or may have been lost, so only one is under way at a time
}

// Match returns the index up to which the follower has acknowledged the log.
func (p *Progress) Match() uint64 { return p.match }

// Next returns the index of the next entry that it will be sent.
func (p *Progress) Next() uint64 { return p.next }

// ProbablyHas returns Match, or a guess until the follower has acknowledged anything.
func (p *Progress) ProbablyHas() uint64 { return cmp.Or(p.match, p.addedAt) }

// Rewind forgets what is on its way to the follower.
func (p *Progress) Rewind() {
	if !p.probing {
		p.next = p.ProbablyHas() + 1
		p.probing = true
	}
}

func (g *Group) becomeLeader() {
	last := g.log.LastIndex()
	g.lead = &leadership{last: last, first: last + 1, needed: followersNeeded(g.owner.Members())}
	g.lead.followers = g.lead.short.followers[:0]
	g.lead.proposals = g.lead.short.proposals[:0]
	if observer := g.scheduler.Observer; observer != nil {
		observer.Leads(g.Observed(), g.log)
	}
	g.owner.Elected()
}

// Resign stops leading, if the group does, and stays in the term. Proposals that are not yet in the log are lost.
func (g *Group) Resign() {
	if g.lead != nil {
		g.lead = nil
		g.leader = 0
		g.owner.Deposed()
	}
}

// deposedBy reports whether a message shows a leader that there is a later term.
func (g *Group) deposedBy(m *raftpb.Message) bool {
	isAnswer := raft.IsResponseMsg(m.Type)
	return m.Term > g.term && (!isAnswer || g.owner.Members().Has(directory.ReplicaID(m.From)))
}

// AddFollower has the leader replicate to a member. p must stay where it is until RemoveFollower.
func (g *Group) AddFollower(p *Progress, id directory.ReplicaID) {
	*p = Progress{id: id, next: g.log.LastIndex() + 1, addedAt: g.log.LastIndex()}
	g.lead.followers = append(g.lead.followers, p)
}

// RemoveFollower undoes AddFollower.
func (g *Group) RemoveFollower(p *Progress) {
	g.lead.followers = slices.DeleteFunc(g.lead.followers, func(other *Progress) bool { return other == p })
}

// Propose gives an entry the next index. All of a turn's proposals go to each follower in one message.
func (g *Group) Propose(e raftpb.Entry) {
	e.Term = g.term
	e.Index = g.LastProposed() + 1
	g.lead.proposals = append(g.lead.proposals, e)
	g.schedule()
}

// LastProposed returns the index of the last entry, counting a leader's proposals that are not yet in the log.
func (g *Group) LastProposed() uint64 {
	if g.lead == nil {
		return g.log.LastIndex()
	}
	return g.log.LastIndex() + uint64(len(g.lead.proposals))
}

// replicate sends what has been proposed, or else applies what has committed, and reports whether there was either.
func (g *Group) replicate() bool {
	lead := g.lead
	if entries := lead.proposals; len(entries) > 0 {
		g.store(entries, g.commit)
		lead.last = g.log.LastIndex()
		lead.proposals = lead.short.proposals[:0]
		clear(lead.short.proposals[:])
		g.acknowledgeWhenDurable(g.id)
		for _, p := range lead.followers {
			g.sendRest(p)
		}
		return true
	}
	if !g.mayCommit() {
		return false
	}
	commit := min(uint64(g.owner.Members().Majority(g.matchOf)), lead.synced)
	probe.HitIf(commit > g.commit && commit < lead.first, "a majority has an earlier term's entry, and no later one")
	// Only an entry of this term commits by being counted (figure 8 of the Raft paper).
	if commit < lead.first || commit <= g.commit {
		return false
	}
	if g.NeedsNotary() {
		commit = g.notarized(commit)
		if commit == g.commit {
			return false
		}
	}
	if observer := g.scheduler.Observer; observer != nil {
		term, _ := g.log.Term(commit) // an entry that is not applied is still in the log
		observer.Commits(g.Observed(), raftlog.Position{Term: term, Index: commit})
	}
	lead.ahead = 0
	for _, p := range lead.followers {
		if p.match > commit {
			lead.ahead++
		}
	}
	g.commitTo(commit)
	return true
}

// mayCommit reports whether a majority is worth counting.
func (g *Group) mayCommit() bool { return g.lead.synced > g.commit && g.lead.ahead >= g.lead.needed }

func (g *Group) scheduleCount() {
	if g.mayCommit() {
		g.schedule()
	}
}

func (g *Group) matchOf(id directory.ReplicaID) int64 {
	if id == g.id {
		return int64(g.lead.synced)
	}
	for _, p := range g.lead.followers {
		if p.id == id {
			return int64(p.match)
		}
	}
	return 0
}

// OnAnswer takes a follower's answer to an append or a heartbeat of the leader's term. The owner may leave some out.
func (g *Group) OnAnswer(p *Progress, m *raftpb.Message) {
	assert.That(m.Term == g.term, "an answer of another term is counted")
	switch {
	case m.Type == raftpb.MsgHeartbeatResp:
		if p.probing {
			g.sendAppend(p)
		} else if p.match < g.log.LastIndex() {
			p.next += g.sendAppend(p)
		}
	case m.Reject:
		// Each append after a lost one is rejected, and only the first rejection is news.
		if m.Index > p.match && (!p.probing || m.Index == p.next-1) {
			probe.Hit("an append is rejected")
			has := min(g.AgreesUpTo(raftlog.Position{Term: m.LogTerm, Index: m.RejectHint}), m.Index-1)
			p.next = max(has, p.match) + 1
			p.probing = true
			g.sendAppend(p)
		}
	default:
		g.OnAck(p, m.Index)
	}
}

// OnAck is OnAnswer for a follower's word, in the leader's term, that it has the log up to an index.
func (g *Group) OnAck(p *Progress, index uint64) {
	if index < p.match || index == p.match && !p.probing {
		return
	}
	assert.That(index <= g.lead.last, "a follower acknowledges an entry that its leader lacks")
	if p.match <= g.commit && index > g.commit {
		g.lead.ahead++
	}
	p.match = index
	if p.probing || p.next <= p.match {
		p.next = p.match + 1
		p.probing = false
	}
	if p.match > g.commit {
		g.scheduleCount()
	}
	g.sendRest(p)
}

// sendRest sends a follower what it has not been sent, unless too much is on its way.
func (g *Group) sendRest(p *Progress) {
	for !p.probing && p.next <= g.lead.last && !g.windowFull(p) {
		sent := g.sendAppend(p)
		if sent == 0 {
			return
		}
		p.next += sent
	}
}

func (g *Group) windowFull(p *Progress) bool {
	return g.log.Bytes() > MaxInflightBytes && g.BytesAfter(p.ProbablyHas())-g.BytesAfter(p.next-1) > MaxInflightBytes
}

// sendAppend sends one append from a follower's next entry on, and returns how many entries it held. One with none
// finds out whether the earlier ones have arrived.
func (g *Group) sendAppend(p *Progress) uint64 {
	if !g.owner.Replicates(p.id) {
		return 0
	}
	a := &g.scheduler.outgoing
	err := g.beginAppend(a, p.next-1)
	if err == nil && !g.windowFull(p) {
		a.Entries, err = g.log.View(p.next, g.log.LastIndex()+1, uint64(g.appendBytes()))
	}
	if errors.Is(err, raft.ErrCompacted) {
		probe.Hit("a follower needs an entry that is compacted")
		return 0 // the owner will find that it needs a snapshot
	}
	assert.NoError(err, "reading the log for a follower")
	g.owner.SendAppend(p.id, a)
	sent := len(a.Entries)
	a.Entries = nil
	return uint64(sent)
}

func (g *Group) appendBytes() int { return cmp.Or(g.scheduler.AppendBytes, MaxAppendBytes) }

// beginAppend fills in an append that follows an index, but for its entries.
func (g *Group) beginAppend(a *Append, index uint64) error {
	term, err := g.log.Term(index)
	*a = Append{Term: g.term, After: raftlog.Position{Term: term, Index: index}, Commit: g.commit}
	return err
}

// CatchUp returns an append from an index on, for the owner to send to a lagging follower at a pace of its own.
func (g *Group) CatchUp(to directory.ReplicaID, from uint64, maxBytes int) raftpb.Message {
	var a Append
	err := g.beginAppend(&a, from-1)
	if err == nil {
		a.Entries, err = g.log.Entries(from, g.log.LastIndex()+1, uint64(min(maxBytes, g.appendBytes())))
	}
	assert.NoError(err, "reading the log for a follower")
	return a.Message(g.id, to)
}

// Heartbeat sends a heartbeat, whose answer has the follower sent whatever it lacks. It carries no commit index, which
// a follower that had lost entries would take on trust.
func (g *Group) Heartbeat(to directory.ReplicaID) {
	g.send(raftpb.Message{Type: raftpb.MsgHeartbeat, To: uint64(to), Term: g.term})
}

// AgreesUpTo returns the highest index at which another log, with this entry in it, may agree with this one.
func (g *Group) AgreesUpTo(theirs raftlog.Position) uint64 {
	index := min(theirs.Index, g.log.LastIndex())
	for term, err := g.log.Term(index); err == nil && term > theirs.Term; term, err = g.log.Term(index) {
		index--
	}
	return index
}

// BytesAfter returns roughly the size of the entries above an index.
func (g *Group) BytesAfter(index uint64) int64 {
	first := g.log.FirstIndex()
	last := g.log.LastIndex()
	if index >= last || last < first {
		return 0
	}
	return int64(float64(g.log.Bytes()) * float64(last-max(index, first-1)) / float64(last-first+1))
}
