package lease

import (
	"fmt"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

const (
	// holdFor is how long a request waits for the voter to be free. Promises end a little apart, and dropping the
	// request would cost its sender a resend. An older request says nothing of its sender's log now.
	holdFor = 1200 * time.Millisecond
	// releaseEvery spaces the resends of a Release.
	releaseEvery = 600 * time.Millisecond
	// A voter that waits for a timestamp to be past looks every clockPoll. On a node that is cut off none will be past
	// for long, and thousands of replicas are waiting, so there it looks every clockPollWithoutTime.
	clockPoll            = 20 * time.Millisecond
	clockPollWithoutTime = 800 * time.Millisecond
)

// Voter keeps one replica's promises, and takes its part in elections. The zero Voter has promised nothing.
type Voter struct {
	promise   Promise
	released  uint64         // no leader of this term or below has a lease
	maxServed base.Timestamp // the highest timestamp that this replica has served under a lease of its own

	successors     Successors // as last named by a leader
	successorsTerm uint64     // that leader's

	releasing *releasing // nil unless followers have yet to hear that its own lease is over
	election  *election  // nil while it follows a leader, and nobody asks for its vote
}

// Promise ties a range to its node's support for the leader's node. It holds as long as that support's epoch does.
type Promise struct {
	Leader directory.ReplicaID
	Term   uint64
	Epoch  uint64 // zero if the replica follows the leader without having promised anything
}

// Successors is the nodes whose replicas should stand for election, in order, if the leader is lost. Zeros pad it.
type Successors [4]base.NodeID

// releasing is the followers that have yet to acknowledge the end of a lease. Support belongs to the node and goes on
// being renewed, so without a Release they would stay bound for ever.
type releasing struct {
	term      uint64
	followers []directory.ReplicaID
	sendAt    time.Duration
}

// Promise returns the last leader that the replica followed, or was. The promise may have ended.
func (v *Voter) Promise() Promise { return v.promise }

// Released returns the highest term whose lease is known to be over.
func (v *Voter) Released() uint64 { return v.released }

// Releasing reports whether some follower has yet to hear that this replica's own lease is over.
func (v *Voter) Releasing() bool { return v.releasing != nil }

// Bound reports whether a leader's lease may rest on this replica's promise.
func (v *Voter) Bound(nodes Nodes) bool {
	p := &v.promise
	return p.Epoch != 0 && p.Term > v.released && nodes.SupportEpoch(p.Leader.Node()) == p.Epoch
}

// free reports whether every lease that the replica stood behind is over: another's, its own, and any that its node
// supported before a restart. A transfer proves the last of those by itself.
func (v *Voter) free(s *Situation, transfer bool) bool {
	return !v.Bound(s.Nodes) && s.isPast(v.maxServed) && (transfer || !s.Restarted)
}

// mayPreVote reports whether the replica takes part in the pre-vote round. That round binds nobody and raises no term,
// so it is held while the promise to a silent leader runs out, and only the real vote is left for afterwards.
func (v *Voter) mayPreVote(s *Situation) bool {
	lapsing := v.Bound(s.Nodes) && s.Nodes.SupportIsLapsing(v.promise.Leader.Node())
	return v.free(s, false) || lapsing && !s.Restarted && s.isPast(v.maxServed)
}

// Follow takes a message from the leader of the replica's term. The promise's epoch is that of this node's support for
// the incarnation that sent the message, or zero. Follow returns when to call Tick, or zero.
func (v *Voter) Follow(now time.Duration, p Promise) (tickAt time.Duration) {
	if p.Term <= v.released {
		return 0
	}
	newLeader := v.promise.Term != p.Term
	assert.That(newLeader || v.promise.Leader == p.Leader, "a replica is promised to two leaders of one term")
	v.promise = p
	if p.Epoch != 0 {
		v.election = nil
		return 0
	}
	if !newLeader {
		return 0
	}
	v.election = &election{backing: backing{bid: bid{id: p.Leader}, final: true, until: now + newLeaderGrace}}
	return v.election.backing.until
}

// NameSuccessors takes a leader's word on who should follow it.
func (v *Voter) NameSuccessors(term uint64, successors Successors) {
	if term >= v.successorsTerm && successors != (Successors{}) {
		v.successors = successors
		v.successorsTerm = term
	}
}

// Release takes proof that no leader of a term, or of an earlier one, has a lease. It reports whether that is news.
func (v *Voter) Release(term uint64) bool {
	if term <= v.released {
		return false
	}
	v.released = term
	if e := v.election; e != nil && v.promise.Term <= term && e.backing.bid.id == v.promise.Leader {
		e.backing = backing{}
	}
	return true
}

// ReleaseBy takes what a PreVote or a Vote proves about earlier leases.
func (v *Voter) ReleaseBy(m *Message) {
	if m.Transfer {
		v.released = max(v.released, m.Term-1)
	} else if v.promise.outlivedBy(m) {
		v.released = max(v.released, v.promise.Term) // the leader itself stands again, so it is free
	}
	// The candidate's log may show a later leader. The earlier one may have been removed without releasing anybody.
	v.released = max(v.released, max(m.Log.Term, 1)-1)
}

// outlivedBy reports whether a request comes from the promise's leader, and was sent after its term as leader. A higher
// term proves that only for a Vote. Raft remains a candidate while the replica asks for pre-votes again, so late votes
// can still elect the sender of a PreVote. Its log tells the two cases apart, as a leader begins with an entry.
func (p Promise) outlivedBy(m *Message) bool {
	return m.From == p.Leader && m.Term > p.Term && (m.Kind == Vote || m.Log.Term >= p.Term)
}

// Lead notes that the replica has won an election.
func (v *Voter) Lead() {
	v.election = nil
	v.releasing = nil
}

// StopLeading takes over from the replica's own lease. Once all that was served is past, the followers are released.
func (v *Voter) StopLeading(now time.Duration, lease Promise, h *Holder, followers []directory.ReplicaID) {
	v.maxServed = max(v.maxServed, h.MaxServed())
	v.released = max(v.released, lease.Term)
	v.promise = Promise{Leader: lease.Leader, Term: lease.Term}
	v.election = nil
	v.releasing = &releasing{term: lease.Term, followers: followers}
	if h.Transferred() {
		v.releasing.sendAt = now + releaseEvery // the transferee's request for votes says the same
	}
}

// OnReleased takes a follower's acknowledgement of a Release.
func (v *Voter) OnReleased(from directory.ReplicaID, term uint64) {
	r := v.releasing
	if r == nil || r.term != term {
		return
	}
	r.followers = slices.DeleteFunc(r.followers, func(id directory.ReplicaID) bool { return id == from })
	if len(r.followers) == 0 {
		v.releasing = nil
	}
}

// MayTakeOver reports whether the replica may obey a leader that transfers its lease, by asking Raft for votes.
func (v *Voter) MayTakeOver(s *Situation) bool { return s.canElect(s.Log) && s.isPast(v.maxServed) }

// Receive takes a message of any kind but Release. The replica must not be the leader.
func (v *Voter) Receive(s *Situation, m Message, fx *Effects) {
	switch m.Kind {
	case PreVote, Vote:
		v.ReleaseBy(&m)
		v.onRequest(s, request{m, s.Now}, fx)
	case Grant, Refuse:
		v.onPreVoteAnswer(s, &m, fx)
	case Withdraw:
		v.onWithdraw(s, &m, fx)
	}
}

// Tick does whatever is due. The replica must not be the leader.
func (v *Voter) Tick(s *Situation, fx *Effects) {
	v.sendReleases(s, fx)
	switch {
	case v.mayPreVote(s):
		v.tickElection(s, fx)
	case v.Bound(s.Nodes):
		v.callOffEarlyElection(s, fx) // the caller ticks when the support changes
	case s.Restarted && v.maxServed == 0:
		// The caller ticks when that changes.
	default:
		awaitTime(s, fx)
	}
}

func (v *Voter) sendReleases(s *Situation, fx *Effects) {
	r := v.releasing
	if r == nil {
		return
	}
	if !s.isPast(v.maxServed) {
		awaitTime(s, fx)
		return
	}
	if s.Now >= r.sendAt {
		r.sendAt = s.Now + releaseEvery
		for _, follower := range r.followers {
			if s.live(follower) {
				fx.send(s, follower, Message{Kind: Release, Term: r.term})
			}
		}
	}
	if slices.ContainsFunc(r.followers, s.live) {
		fx.tickAt(r.sendAt)
	}
}

func awaitTime(s *Situation, fx *Effects) {
	if s.Earliest != 0 {
		fx.tickAt(s.Now + clockPoll)
	} else {
		fx.tickAt(s.Now + clockPollWithoutTime)
	}
}

// String describes the voter for people.
func (v *Voter) String() string {
	text := fmt.Sprintf("follows n%d in term %d, released %d", v.promise.Leader.Node(), v.promise.Term, v.released)
	e := v.election
	if e == nil {
		return text
	}
	if e.backing.bid.id != 0 {
		text += fmt.Sprintf(", backs n%d", e.backing.bid.id.Node())
	}
	if e.campaign != nil {
		text += fmt.Sprintf(", stands for term %d", e.campaign.term)
	}
	return text + fmt.Sprintf(", asked %d times", e.attempts)
}
