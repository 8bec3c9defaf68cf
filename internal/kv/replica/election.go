package replica

// This file connects a replica to package lease, which decides when it may vote and when it stands for election. Raft
// would let any follower depose a healthy leader, so it sees no request for a vote that has not passed through here.

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/wire"
)

const (
	// transferContext is Raft's mark on the votes of a leadership transfer.
	transferContext = "CampaignTransfer"
)

func (r *replica) bound() bool { return r.voter.Bound(&r.shard.peers) }

// follow binds the replica to the leader of its term.
func (r *replica) follow(leader directory.ReplicaID, run uint32) {
	promise := lease.Promise{Leader: leader, Term: r.term()}
	// A late message must not bind it to the node's next run, which knows of no lease and would release nobody.
	if peer := r.shard.peers.View.Peers[leader.Node()]; peer.GivenTo == run {
		promise.Epoch = peer.Given
	}
	stood := r.voter.Stands()
	r.tickAt(r.voter.Follow(r.shard.loop.Now, promise))
	if stood && !r.voter.Stands() {
		r.shard.elections.End(r)
	}
}

func (r *replica) tickAt(at time.Duration) {
	if at != 0 {
		r.tickIn(at - r.shard.loop.Now)
	}
}

// situation describes the replica to its voter. The result is valid until the next call on this shard.
func (r *replica) situation() *lease.Situation {
	s, hard := r.shard, r.log.State()
	s.situation = lease.Situation{
		Now: s.loop.Now, Earliest: s.cfg.Earliest(), Slowness: s.loop.Slowest, Nodes: &s.peers,
		Self: r.id, Members: r.state.Descriptor, Term: r.term(), HasVoted: hard.Term == r.term() && hard.Vote != 0,
		Log: r.log.Last(), MinElectableLog: repair.MinElectableLog(hard),
		Restarted: !s.store.mayVote.Load(), NodeStalled: s.store.Stalled(), CannotApply: r.stall != nil,
		Returning: r.hushed(), Crowded: s.elections.called != r && s.elections.Crowded(),
	}
	return &s.situation
}

func (r *replica) tickVoter() {
	var fx lease.Effects
	r.voter.Tick(r.situation(), &fx)
	r.carryOut(&fx)
}

// carryOut does what the voter has decided.
func (r *replica) carryOut(fx *lease.Effects) {
	for i := range fx.Send {
		r.sendForVoter(&fx.Send[i])
	}
	r.tickAt(fx.TickAt)
	queue := &r.shard.elections
	if fx.Joins {
		queue.Join(r, fx.Line)
	}
	if fx.Stood {
		queue.Begin(r, r.shard.loop.Now)
	}
	if !r.voter.Stands() && r.lead == nil {
		queue.End(r)
	}
	if fx.Admit.Kind != 0 {
		request := voteRequest(&fx.Admit)
		r.raft.Step(&request)
	}
	if fx.StartVote != 0 {
		r.raft.Campaign(fx.StartVote)
	}
	if fx.BelowMinElectable {
		r.shard.repair.RestartRecovery(r.outside())
	}
}

// leaseKinds is how each kind of the voter's messages travels. A Vote travels as Raft's own message.
var leaseKinds = [...]wire.Kind{
	lease.PreVote: wire.PreVote, lease.Grant: wire.PreVoteGranted, lease.Refuse: wire.PreVoteRefused,
	lease.Withdraw: wire.Withdrawn, lease.Release: wire.Release,
}

func (r *replica) sendForVoter(m *lease.Message) {
	if m.Kind == lease.Vote {
		r.raft.AskAgain(voteRequest(m))
		return
	}
	out := r.message(leaseKinds[m.Kind], m.To)
	out.Term = m.Term
	out.LogTerm = m.Log.Term
	out.Index = m.Log.Index
	out.Place = m.Place
	switch m.Kind {
	case lease.PreVote:
		if m.Resent { // the voter may lack a replica. Few do, so the first request is kept short
			out.Resent = true
			out.Start = r.state.Descriptor.Span.Start
		}
	case lease.Grant:
		out.Nonce = m.VoterTerm
	case lease.Withdraw:
		out.Nonce = uint64(m.Nominee)
	}
	r.send(out)
}

// forVoter is the reverse of sendForVoter.
func forVoter(m *wire.Message) lease.Message {
	in := lease.Message{
		From: m.Sender(), To: m.Receiver(), Term: m.Term,
		Log: raftlog.Position{Term: m.LogTerm, Index: m.Index}, Place: m.Place,
	}
	switch m.Kind {
	case wire.Raft:
		in.Kind = lease.Vote
		in.Transfer = string(m.Context) == transferContext
	case wire.PreVote:
		in.Kind = lease.PreVote
	case wire.PreVoteGranted:
		in.Kind = lease.Grant
		in.VoterTerm = m.Nonce
	case wire.PreVoteRefused:
		in.Kind = lease.Refuse
	case wire.Withdrawn:
		in.Kind = lease.Withdraw
		in.Nominee = directory.ReplicaID(m.Nonce)
	}
	return in
}

func voteRequest(m *lease.Message) raftpb.Message {
	request := raftpb.Message{
		Type: raftpb.MsgVote, From: uint64(m.From), To: uint64(m.To), Term: m.Term,
		LogTerm: m.Log.Term, Index: m.Log.Index,
	}
	if m.Transfer {
		request.Context = []byte(transferContext)
	}
	return request
}

// onElection takes a request for a vote, or a message of the pre-vote round.
func (r *replica) onElection(m *wire.Message) {
	if m.Kind == wire.PreVote {
		r.askedAt = r.shard.loop.Now
	}
	if !r.raft.Running() {
		return
	}
	in := forVoter(m)
	isRequest := in.Kind == lease.PreVote || in.Kind == lease.Vote
	if r.lead != nil {
		if in.Transfer && r.lead.lease.Transferred() && in.Term > r.term() {
			r.raft.Step(&m.Message)
			r.voter.Back(r.situation(), in.From)
		}
		return
	}
	if isRequest && r.bound() {
		r.releaseByDirectory()
	}
	var fx lease.Effects
	r.voter.Receive(r.situation(), in, &fx)
	r.carryOut(&fx)
	self, _ := r.state.Descriptor.On(r.id.Node())
	if isRequest && self.Role == directory.Learner && !r.bound() && in.Log.Compare(r.log.Last()) < 0 {
		r.tellCommitted(in.From, in.Log.Index)
	}
	// A new voter does not stand until it hears of its promotion, and its log may be the only one that can win.
	sender, _ := r.state.Descriptor.On(in.From.Node())
	if in.Kind == lease.Refuse && sender.Role == directory.Incoming {
		r.tellCommitted(in.From, r.state.Applied)
	}
}

// releaseByDirectory looks for a later leader than the one that the replica is bound to, which may have been removed
// without releasing it.
func (r *replica) releaseByDirectory() {
	if e, _ := r.shard.cfg.Directory.Find(r.state.Descriptor.Span.Start); e != nil && e.ID == r.state.Descriptor.ID {
		r.voter.Release(e.Term - 1)
	}
}

// onVoteAnswer has Raft count a vote.
func (r *replica) onVoteAnswer(m *wire.Message) {
	r.raft.Step(&m.Message)
	if r.lead == nil {
		var fx lease.Effects
		r.voter.OnVoteAnswer(r.situation(), m.Sender(), m.Term, !m.Reject, &fx)
		r.carryOut(&fx)
	}
}

func (r *replica) onRelease(m *wire.Message) {
	if r.voter.Release(m.Term) {
		r.tickIn(0)
	}
}

// onTimeoutNow takes the leader's word to campaign now, which it gives only once its lease is over.
func (r *replica) onTimeoutNow(m *wire.Message) {
	// The transferee may have become a voter a moment ago, and Raft lets it campaign only once it has applied that.
	r.raft.LearnCommit(m.Term, m.Index)
	r.raft.Process()
	if r.gone {
		return
	}
	r.onRelease(m)
	if m.Term < r.term() || r.lead != nil || !r.voter.MayTakeOver(r.situation()) {
		return
	}
	r.raft.Step(&m.Message)
	if r.term() > m.Term {
		var fx lease.Effects
		r.voter.TookOver(r.situation(), &fx)
		r.carryOut(&fx)
	}
}

// tellCommitted is for an election that may be stuck because another replica has not heard that a change of members
// has committed. A candidate may ask a learner for its vote, as it does not know that the joint configuration is over.
// Or a new voter may take itself for a learner, as it does not know that the joint configuration has begun.
func (r *replica) tellCommitted(to directory.ReplicaID, upTo uint64) {
	m := r.message(wire.Committed, to)
	m.Index = min(r.state.Applied, upTo)
	var err error
	if m.LogTerm, err = r.log.Term(m.Index); err == nil {
		r.send(m)
	} else if r.state.Descriptor.Has(to) {
		r.offerSnapshot(to)
	}
}

// successors returns the followers that should stand for election if this leader is lost. One that is behind is left
// out: it could not win, and the others would wait for it.
func (l *leader) successors() (named lease.Successors) {
	count := 0
	for _, id := range l.shape.Successors() {
		if id != l.r.id && count < len(named) && l.keepsUp(id) {
			named[count] = id.Node()
			count++
		}
	}
	return named
}
