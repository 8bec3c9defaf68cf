// Package consensus keeps the log of one range the same on all its replicas. It is Raft, partly from etcd's library
// and partly written by hand, and all of the hand-written part is here.
//
// A node has 60,000 groups, all cold in the processor's caches. Through the library, adding one entry to a follower's
// log takes four steps and two Readys over some thirty cache lines, and leading cost an eighth of a transfer
// (journal/speed.md). So the common cases are on a fast path, in Raft's own messages, and the library's node is dropped
// meanwhile. For anything else the node is built again from the log, as after a restart, which takes 20 to 55 µs.
//
//	ours (fastpath.go, leader.go)                 etcd's (library.go)
//	an append at the end of a follower's log      an append after a gap or a conflict
//	a heartbeat of the present term               a heartbeat of a later one
//	a vote that is plainly yes                    any other vote
//	a plain voter's campaign (candidate.go)       a campaign in a transfer or in a change of members
//	all that a leader does in its term            any other change of term
//
// differential_test.go checks the two against each other on random messages.
//
// The two messages that make nearly all of the traffic have calls of their own, AppendPlain and OnAck, which touch
// little memory and allocate none. AppendPlain also lets a follower apply late, and so several entries at a time.
//
// Nothing here has a timer. Package lease decides when a replica campaigns and which requests for votes it sees, and
// the owner decides when to send heartbeats and snapshots.
package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base/assert"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/observe"
)

// Owner is the replica that a Group belongs to.
type Owner interface {
	// Members returns the range's members as of the last applied entry.
	Members() *directory.Descriptor
	// LastApplied returns the position of that entry.
	LastApplied() raftlog.Position
	// Apply applies committed entries in order, and returns how many. If that is not all of them, nothing more is
	// applied until RetryApply. It may call ChangeMembers, Resign and Stop.
	Apply(entries []raftpb.Entry) int
	// Stored tells of uncommitted entries of the present term that have been added to the log. Each is committed once a
	// quorum has it durably, which does not hold for the entries of earlier terms.
	Stored(entries []raftpb.Entry)
	// Send sends a message to another replica. Its entries last only until Send returns.
	Send(m raftpb.Message)
	// SendAppend is Send for a leader's append, all of which lasts only until it returns.
	SendAppend(to directory.ReplicaID, a *Append)
	// Acknowledge is Send for a follower's word that its log agrees with its leader's up to an index, and is durable.
	Acknowledge(leader directory.ReplicaID, term, index uint64)
	// Warm has the Group, and what Acknowledge needs, fetched from memory. It reads nothing.
	Warm()
	// Replicates reports whether a follower should be sent new entries now.
	Replicates(follower directory.ReplicaID) bool
	// Elected is called when the group has won an election. The owner must add the followers, and propose an entry.
	Elected()
	// Deposed is called when it has stopped leading, and is still in the term that it led.
	Deposed()
}

// Group is one replica's part in its range's Raft group. It takes no part until Start.
type Group struct {
	owner     Owner
	scheduler *Scheduler
	log       *raftlog.Group
	id        directory.ReplicaID

	term   uint64
	leader directory.ReplicaID // of that term, or zero if it is not known
	commit uint64              // the highest index known to be committed

	lead    *leadership // nil unless this replica leads
	library *library    // nil on the fast path

	plainFrom uint64 // the log from here on came through AppendPlain; zero if its last entry did not
	late      uint32 // how many committed entries AppendPlain has left unapplied

	running   bool
	blocked   bool // the owner could not apply the next committed entry
	scheduled bool // it is in the scheduler's list

	// What the next call of Process has to do for the fast path.
	starting      bool // apply what the log showed to be committed at the start
	owesHeartbeat bool // answer a heartbeat

	ballot *ballot // of its last campaign on the fast path, unless it has won that
}

// Init must be called before any other method, once the group has its place in memory.
func (g *Group) Init(owner Owner, scheduler *Scheduler, log *raftlog.Group, id directory.ReplicaID) {
	*g = Group{owner: owner, scheduler: scheduler, log: log, id: id}
}

// Start has the group take part, knowing only what its log holds. It begins on the fast path.
func (g *Group) Start() {
	assert.That(g.lead == nil, "replica %d starts again while it leads", g.id)
	g.running = true
	g.blocked = false
	g.leader = 0
	g.plainFrom = 0
	hard := g.savedState()
	g.term = hard.Term
	g.commit = hard.Commit
	g.library = nil
	g.ballot = nil
	g.starting = true
	g.schedule()
}

// savedState returns what the log and the applied state hold of the term, the vote and the commit index.
func (g *Group) savedState() raftpb.HardState {
	saved := g.log.State()
	applied := g.owner.LastApplied()
	hard := raftpb.HardState{Term: saved.Term, Vote: saved.Vote}
	hard.Commit = max(min(saved.Commit, g.log.LastIndex()), applied.Index)
	if hard.Term < applied.Term { // a snapshot has come from a later term
		probe.Hit("a snapshot comes from a later term")
		hard.Term = applied.Term
		hard.Vote = 0
	}
	return hard
}

// Stop has the group take no further part.
func (g *Group) Stop() {
	g.Resign()
	g.running = false
	g.library = nil
}

// Running reports whether the group takes part.
func (g *Group) Running() bool { return g.running }

// Term returns the present term, or the last if the group has stopped.
func (g *Group) Term() uint64 { return g.term }

// Leader returns the leader of the present term, or zero if none is known.
func (g *Group) Leader() directory.ReplicaID { return g.leader }

// Commit returns the highest index that is known to be committed.
func (g *Group) Commit() uint64 { return g.commit }

// OnFastPath reports whether the group is doing without the library.
func (g *Group) OnFastPath() bool { return g.library == nil }

// Warm has a leader's state fetched from memory: all of it, or only what OnAck looks at.
func (g *Group) Warm(all bool) {
	if lead := g.lead; lead != nil && !all {
		prefetch.Before(lead, &lead.first)
	} else {
		prefetch.Value(lead)
	}
}

// Scheduled reports whether the group waits for Process.
func (g *Group) Scheduled() bool { return g.scheduled }

// FromLeader reports whether a message is of a type that only leaders send to keep their followers in step.
func FromLeader(m *raftpb.Message) bool {
	return m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat
}

// Step takes a message from another replica. A leader's answers from followers of its term go to OnAnswer instead.
func (g *Group) Step(m *raftpb.Message) {
	assert.That(g.running, "a message reached a group that is not running")
	g.ApplyLate()
	if FromLeader(m) && m.Term < g.term {
		probe.Hit("a deposed leader is told of a later term")
		// A replica raises its term only with a quorum's pre-votes, so the sender has to step down.
		g.send(raftpb.Message{Type: raftpb.MsgAppResp, To: m.From, Term: g.term})
		return
	}
	if g.lead != nil && !g.deposedBy(m) {
		return
	}
	g.Resign()
	if !g.appendFast(m) && !g.heartbeatFast(m) && !g.voteFast(m) && !g.countVote(m) {
		g.stepLibrary(*m)
	}
}

// Campaign asks for votes in a later term. It does nothing while a change of members is committed and not yet applied.
func (g *Group) Campaign(term uint64) {
	assert.That(g.lead == nil && term > g.term, "a replica in term %d campaigns for term %d", g.term, term)
	if g.campaignFast(term) {
		return
	}
	if term-1 > g.term {
		g.raiseTerm(term - 1)
	}
	g.wake()
	_ = g.library.Campaign() // it never fails
	g.observe()
}

// AskAgain sends a request for a vote once more. Like the first, it waits until this replica's own vote is durable.
func (g *Group) AskAgain(request raftpb.Message) { g.sendWhenDurable(nil, []raftpb.Message{request}) }

// StepDown ends a leader's term.
func (g *Group) StepDown() {
	g.Resign()
	g.raiseTerm(g.term + 1)
}

// LearnCommit takes the word of a term's leader that an index is committed.
func (g *Group) LearnCommit(term, index uint64) {
	if term != g.term || g.leader == 0 || g.lead != nil || index <= g.commit {
		return
	}
	// An entry of the leader's own term proves that the logs are the same up to there.
	if own, err := g.log.Term(index); err != nil || own != term {
		return
	}
	if g.OnFastPath() {
		g.commitTo(index)
	} else {
		g.stepLibrary(g.commitNotice(index))
	}
}

// ForceCommit stores that the log is committed up to an index, on the word of somebody who does not lead, and applies
// it if the group is running. The caller must have called Process, and the group must not lead.
func (g *Group) ForceCommit(index uint64) {
	assert.That(g.lead == nil && index <= g.log.LastIndex(), "index %d cannot be taken as committed", index)
	hard := g.log.State()
	probe.Hit("a commit is taken from a replica that does not lead")
	hard.Commit = max(hard.Commit, index)
	g.log.SetState(hard)
	if g.running {
		g.library = nil // the library has no way to be told, but reads it from the log when it starts
		g.ballot = nil  // the members may be about to change
		g.blocked = false
		g.wake()
		g.observe()
		g.Process()
	}
}

// RetryApply offers the owner again the committed entries that it could not apply.
func (g *Group) RetryApply() {
	g.blocked = false
	if g.OnFastPath() {
		g.commitTo(g.commit)
	} else {
		g.applyForLibrary()
	}
}

// Process carries out what has been decided: it stores, sends and applies. The scheduler calls it.
func (g *Group) Process() {
	g.processFast()
	for g.running && (g.lead != nil && g.replicate() || g.takeReady()) {
	}
	g.scheduled = false
	g.enterFastPath()
}

func (g *Group) send(m raftpb.Message) {
	m.From = uint64(g.id)
	if observer := g.scheduler.Observer; observer != nil {
		g.reportSent(observer, &m)
	}
	g.owner.Send(m)
}

func (g *Group) acknowledge(leader directory.ReplicaID, term, index uint64) {
	if observer := g.scheduler.Observer; observer != nil {
		g.reportSent(observer, &raftpb.Message{Type: raftpb.MsgAppResp, Term: term, Index: index})
	}
	g.owner.Acknowledge(leader, term, index)
}

// Observed describes the replica to an observer.
func (g *Group) Observed() observe.Replica {
	return observe.Replica{Range: g.owner.Members(), ID: g.id, Term: g.term}
}

func (g *Group) reportSent(observer observe.Observer, m *raftpb.Message) {
	self := g.Observed()
	self.Term = m.Term
	switch {
	case m.Reject:
	case m.Type == raftpb.MsgVote:
		observer.Votes(self, g.id)
	case m.Type == raftpb.MsgVoteResp:
		observer.Votes(self, directory.ReplicaID(m.To))
	case m.Type == raftpb.MsgAppResp && m.Index != 0:
		observer.Acknowledges(self, m.Index)
	}
}

// store adds entries to the log. The commit index goes into the same record: whoever has a change of members must
// know that the change before it has committed.
func (g *Group) store(entries []raftpb.Entry, commit uint64) {
	if len(entries) == 0 {
		return
	}
	probe.HitIf(entries[0].Index <= g.log.LastIndex(), "a follower's tail is replaced")
	probe.HitIf(len(entries) >= 32, "many entries are logged together")
	g.log.Append(entries, commit)
	g.plainFrom = 0
	for len(entries) > 0 && (entries[0].Term != g.term || entries[0].Index <= commit) {
		entries = entries[1:]
	}
	g.owner.Stored(entries)
}
