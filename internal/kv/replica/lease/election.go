package lease

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
)

const (
	// successorDelay is how long a replica leaves to each one before it in line: the 200 ms by which promises end apart,
	// and a request's way to it with room to spare. If both stand all the same, that costs half a round.
	successorDelay = 600 * time.Millisecond
	// backFor is how long a voter waits for the next step of the candidate that it backs: a round trip and a sync,
	// through full queues. It doubles for each candidate that takes longer, up to maxDoublings times.
	backFor      = 2 * time.Second
	maxDoublings = 2
	// newLeaderGrace is how long a leader has to earn a follower's support, or to reach a replica that is new.
	newLeaderGrace = 1200 * time.Millisecond
	// returningPoll is how often a replica on a node that has been away looks whether it should still wait.
	returningPoll = 1500 * time.Millisecond
	// stallPoll is the same for a stalled node, which may recover without anything having noticed the stall.
	stallPoll = 400 * time.Millisecond
	// lastPlace is the place in line of a replica that should stand only if no other can win.
	lastPlace = uint8(len(Successors{}) + 1)
)

// election is a replica's state from losing one leader until it is bound to the next.
type election struct {
	held    request // waits until the replica is free, or backs nobody; its Kind is zero if there is none
	backing backing
	// passedOver is the candidates that were backed and did not go on. They may be unable to hear, so they still get
	// pre-votes, but nobody waits for them again.
	passedOver []directory.ReplicaID
	lapses     int // how many backings have run out

	firstCampaignAt time.Duration // when the first in line should stand; zero until the replica may pre-vote
	early           bool          // the replica has taken part while still bound, and has had no Tick as a free one
	nominated       bool          // it stands at once, whatever its place
	queued          bool          // it waits in its shard's Queue
	wanted          bool          // a request waits for the range
	campaign        *campaign     // nil unless it stands
	attempts        int           // how often it has asked for votes, or would have but for MinElectableLog
}

// request is a PreVote or a Vote, and when it came.
type request struct {
	Message
	at time.Duration
}

// backing is the one candidate that a voter helps. Meanwhile it does not stand, and grants no worse one a pre-vote.
type backing struct {
	bid   bid  // its id is zero if there is no such candidate
	final bool // the candidate has had a real vote, so not even a better one gets a pre-vote
	until time.Duration
}

func (b *backing) excludes(other bid) bool {
	return b.bid.id != 0 && b.bid.id != other.id && (b.final || b.bid.beats(other))
}

// bid is what candidates are ordered by. Each sends its own, so all replicas order any two alike.
type bid struct {
	log   raftlog.Position
	place uint8
	id    directory.ReplicaID
}

func bidOf(m *Message) bid { return bid{m.Log, m.Place, m.From} }

func (b bid) beats(other bid) bool {
	return cmp.Or(b.log.Compare(other.log), cmp.Compare(other.place, b.place), cmp.Compare(other.id, b.id)) > 0
}

func (v *Voter) openElection() *election {
	if v.election == nil {
		v.election = new(election)
	}
	return v.election
}

// Attempts returns how often the replica has asked for votes since it last had a leader.
func (v *Voter) Attempts() int {
	if v.election == nil {
		return 0
	}
	return v.election.attempts
}

// AwaitLeader is for a replica that has just started from a split or a snapshot, and probably has a leader.
func (v *Voter) AwaitLeader(now time.Duration) {
	v.election = &election{firstCampaignAt: now + newLeaderGrace}
}

// StandAtOnce has the replica stand as soon as it is free, whatever its place in line.
func (v *Voter) StandAtOnce() { v.openElection().nominated = true }

// Back notes that the replica has given a candidate its real vote.
func (v *Voter) Back(s *Situation, candidate directory.ReplicaID) {
	v.openElection().back(s, backing{bid: bid{id: candidate}, final: true})
}

func (e *election) back(s *Situation, b backing) {
	e.campaign = nil
	e.nominated = false
	e.backing = b
	e.backing.until = s.Now + e.stepTimeout(s)
}

// stepTimeout returns how long one step of an election may take.
func (e *election) stepTimeout(s *Situation) time.Duration {
	return backFor<<min(e.lapses, maxDoublings) + 2*s.Slowness
}

// onRequest takes a PreVote or a Vote, which may have been held.
func (v *Voter) onRequest(s *Situation, r request, fx *Effects) {
	e := v.openElection()
	if !v.free(s, r.Transfer) && (r.Kind == Vote || !v.mayPreVote(s)) {
		e.hold(s, r)
		if !v.Bound(s.Nodes) {
			fx.tickAt(s.Now + clockPoll)
		}
		return
	}
	e.early = e.early || v.Bound(s.Nodes)
	e.expireBacking(s)
	if r.Kind == PreVote {
		v.onPreVote(s, r, fx)
	} else if r.Log.Compare(s.MinElectableLog) >= 0 {
		assert.That(!v.Bound(s.Nodes), "range %d admits a request for a vote while it is bound", s.Members.ID)
		fx.Admit = r.Message
		if s.canElect(r.Log) && (r.Term > s.Term || r.Term == s.Term && !s.HasVoted) {
			v.Back(s, r.From)
		}
	}
	if e.backing.bid.id != 0 {
		fx.tickAt(e.backing.until)
	} else if e.firstCampaignAt == 0 {
		fx.tickAt(s.Now) // the request itself may have freed the replica
	}
}

// hold keeps a request for later, unless a fresh one that matters more is waiting.
func (e *election) hold(s *Situation, r request) {
	old := &e.held
	switch {
	case old.Kind == 0 || old.From == r.From || s.Now-old.at >= holdFor:
	case old.Kind == Vote && (r.Kind == PreVote || r.Term < old.Term):
		return
	case old.Kind == PreVote && r.Kind == PreVote && bidOf(&old.Message).beats(bidOf(&r.Message)):
		return
	}
	e.held = r
}

// takeHeld looks again at the request that is waiting.
func (v *Voter) takeHeld(s *Situation, fx *Effects) {
	e := v.election
	r := e.held
	e.held = request{}
	if r.Kind != 0 && s.Now-r.at < holdFor {
		v.onRequest(s, r, fx)
	}
}

func (v *Voter) onPreVote(s *Situation, r request, fx *Effects) {
	e := v.election
	c := v.election.campaign
	if !s.canElect(r.Log) {
		fx.send(s, r.From, Message{Kind: Refuse, Term: r.Term, Log: s.Log, Place: v.place(s)})
		return
	}
	theirs := bidOf(&r.Message)
	if e.backing.excludes(theirs) || c != nil && (c.voting || c.bid.beats(theirs)) {
		e.hold(s, r)
		return
	}
	fx.send(s, r.From, Message{Kind: Grant, Term: r.Term, VoterTerm: s.Term})
	// A resent request does not renew the backing, or a candidate that cannot hear would be backed for ever.
	if e.backing.bid.id != r.From && !slices.Contains(e.passedOver, r.From) {
		v.withdraw(s, 0, fx)
		e.back(s, backing{bid: theirs})
	}
}

func (v *Voter) onWithdraw(s *Situation, m *Message, fx *Effects) {
	e := v.election
	if e == nil {
		return
	}
	if e.held.From == m.From {
		e.held = request{}
	}
	if e.backing.bid.id == m.From {
		e.backing = backing{}
		e.firstCampaignAt = s.Now + successorDelay // a better candidate's request is probably on its way
	}
	if m.Nominee == s.Self && e.backing.bid.id == 0 && e.campaign == nil {
		e.nominated = true
	}
	v.Tick(s, fx)
}

// expireBacking stops waiting for a candidate that has died, or has taken too long.
func (e *election) expireBacking(s *Situation) {
	b := e.backing
	if b.bid.id == 0 || s.Now < b.until && s.live(b.bid.id) {
		return
	}
	if !slices.Contains(e.passedOver, b.bid.id) {
		e.passedOver = append(e.passedOver, b.bid.id)
	}
	e.lapses++
	e.backing = backing{}
	e.firstCampaignAt = s.Now
}

// callOffEarlyElection is for a replica whose leader has been heard from again in time.
func (v *Voter) callOffEarlyElection(s *Situation, fx *Effects) {
	if v.election != nil && v.election.early {
		v.withdraw(s, 0, fx)
		v.election = nil
	}
}

// tickElection is the Tick of a replica that may pre-vote.
func (v *Voter) tickElection(s *Situation, fx *Effects) {
	e := v.openElection()
	bound := v.Bound(s.Nodes)
	// The turns of the later successors count from the lapse, or they would stand just as the first asks for its votes.
	if e.firstCampaignAt == 0 || e.early && !bound {
		e.firstCampaignAt = max(e.firstCampaignAt, s.Now)
	}
	e.early = bound
	e.expireBacking(s)
	v.takeHeld(s, fx)
	if e.campaign != nil {
		v.tickCampaign(s, fx)
	}
	switch {
	case e.campaign != nil || fx.StartVote != 0:
	case e.backing.bid.id != 0:
		fx.tickAt(e.backing.until)
	case fx.Admit.Kind != 0:
		fx.tickAt(s.Now) // Raft's term is about to change
	case !canStand(s):
		e.firstCampaignAt = 0
		e.attempts = 0
		if s.NodeStalled {
			fx.tickAt(s.Now + stallPoll)
		}
	default:
		v.awaitTurn(s, fx)
	}
}

func canStand(s *Situation) bool {
	self, _ := s.Members.On(s.Self.Node())
	return self.Role != directory.Learner && !s.NodeStalled && s.Members.HasMajority(s.live)
}

// awaitTurn stands for election if the replica's turn has come.
func (v *Voter) awaitTurn(s *Situation, fx *Effects) {
	e := v.election
	place := uint8(0)
	if !e.nominated {
		place = v.place(s)
		if turn := e.firstCampaignAt + time.Duration(place)*successorDelay; s.Now < turn {
			fx.tickAt(turn)
			return
		}
	}
	switch {
	case s.Returning:
		e.firstCampaignAt = s.Now + returningPoll + s.Nodes.Jitter(returningPoll)
		e.nominated = false
		fx.tickAt(e.firstCampaignAt)
	case !s.canElect(s.Log):
		fx.BelowMinElectable = e.attempts >= 3
		e.attempts++
		e.nominated = false
		wait := e.resendAfter(s)
		e.firstCampaignAt = s.Now + wait - time.Duration(v.place(s))*successorDelay // it has had its turn in line
		fx.tickAt(s.Now + wait)
	case s.Crowded && !e.nominated:
		fx.Joins = !e.queued
		fx.Line = wantedLine
		if !e.wanted {
			fx.Line += 1 + Line(min(place, lastPlace))
		}
		e.queued = true
	default:
		v.stand(s, place, fx)
	}
}

// LeaveQueue takes the replica's turn, and reports whether it was still waiting for that.
func (v *Voter) LeaveQueue() bool {
	if v.election == nil || !v.election.queued {
		return false
	}
	v.election.queued = false
	return true
}

// Hurry notes that a request waits for the election, and reports whether to call Tick. The successors all hear that at
// once, so those in a Queue keep their distances from now.
func (v *Voter) Hurry(now time.Duration) bool {
	e := v.election
	if e == nil || e.wanted {
		return false
	}
	e.wanted = true
	if !v.LeaveQueue() {
		return false
	}
	e.firstCampaignAt = now
	return true
}

// Stands reports whether the replica is a candidate.
func (v *Voter) Stands() bool { return v.election != nil && v.election.campaign != nil }

// place returns how many replicas should stand before this one.
func (v *Voter) place(s *Situation) uint8 {
	if s.CannotApply {
		return lastPlace
	}
	if v.successorsTerm != 0 && v.successorsTerm >= v.promise.Term && s.Nodes.Fit(s.Self.Node()) {
		return v.placeAmongSuccessors(s)
	}
	place := uint8(0)
	for _, id := range s.Nodes.DefaultSuccessors(s.Members, v.promise.Leader.Node()) {
		if id == s.Self {
			break
		}
		if s.live(id) && !slices.Contains(v.election.passedOver, id) {
			place++
		}
	}
	return place
}

// placeAmongSuccessors puts a replica that the leader did not name after all those that it did.
func (v *Voter) placeAmongSuccessors(s *Situation) (place uint8) {
	for _, node := range v.successors {
		if node == s.Self.Node() {
			break
		}
		member, isMember := s.Members.On(node)
		if isMember && s.Nodes.Live(node) && s.Nodes.Fit(node) && !slices.Contains(v.election.passedOver, member.ID) {
			place++
		}
	}
	return place
}
