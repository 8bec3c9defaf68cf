package lease

import (
	"slices"
	"time"

	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
)

const (
	// resendEvery spaces the resends of an unanswered request. A candidate that gets no answer is probably cut off from
	// a leader that the others still have, so it doubles every third time, up to maxDoublings times.
	resendEvery = 600 * time.Millisecond
	// maxVoteResends is how often a Vote is sent again before the candidate goes back to asking for pre-votes. Raft
	// does not answer a request of an earlier term, so only a pre-vote can find out that the term is lost.
	maxVoteResends = 4
)

// campaign is a replica's state while it stands for election.
type campaign struct {
	bid      bid
	term     uint64 // that its requests bear
	voting   bool   // it has had its pre-votes, and Raft is a candidate in term
	transfer bool   // the last leader told it to stand
	answers  []answer
	resendAt time.Duration
	resends  int
}

// answer is a voter's last answer in the present round of a campaign.
type answer struct {
	bid     bid // the voter's own. Only its id is known unless it has refused a pre-vote
	granted bool
	term    uint64 // the voter's, if it has granted a pre-vote
	at      time.Duration
}

func (c *campaign) answerOf(id directory.ReplicaID) *answer {
	for i := range c.answers {
		if c.answers[i].bid.id == id {
			return &c.answers[i]
		}
	}
	return nil
}

func (c *campaign) note(a answer) {
	if old := c.answerOf(a.bid.id); old != nil {
		*old = a
	} else {
		c.answers = append(c.answers, a)
	}
}

// current reports whether Raft's term is still the one that the campaign's requests assume.
func (c *campaign) current(s *Situation) bool {
	if c.voting {
		return c.term == s.Term
	}
	return c.term == s.Term+1
}

// canStillWin reports whether the live voters that have not refused are a quorum.
func (c *campaign) canStillWin(s *Situation) bool {
	return s.Members.HasMajority(func(id directory.ReplicaID) bool {
		a := c.answerOf(id)
		return s.live(id) && (a == nil || a.granted)
	})
}

func (e *election) resendAfter(s *Situation) time.Duration {
	wait := resendEvery<<min(e.attempts/3, maxDoublings) + 2*s.Slowness
	return wait + s.Nodes.Jitter(wait)
}

// stand begins a campaign with its pre-vote round.
func (v *Voter) stand(s *Situation, place uint8, fx *Effects) {
	assert.That(v.mayPreVote(s), "range %d has a candidate whose leader is not lost", s.Members.ID)
	e := v.election
	e.nominated = false
	e.queued = false
	fx.Stood = true
	e.campaign = &campaign{bid: bid{s.Log, place, s.Self}, term: s.Term + 1}
	v.ask(s, fx)
	v.countPreVotes(s, fx)
}

// TookOver notes that Raft has begun to ask for votes in the replica's term, on the last leader's word.
func (v *Voter) TookOver(s *Situation, fx *Effects) {
	v.election = &election{campaign: &campaign{transfer: true}}
	v.election.startVoting(s, s.Term, fx)
}

// ask sends the present round's request to the voters that have not answered it.
func (v *Voter) ask(s *Situation, fx *Effects) {
	e := v.election
	c := v.election.campaign
	request := Message{Kind: PreVote, Term: c.term, Log: c.bid.log, Place: c.bid.place, Resent: e.attempts > 0}
	if c.voting {
		request = Message{Kind: Vote, Term: c.term, Log: s.Log, Transfer: c.transfer, Resent: true}
	}
	for _, member := range s.Members.Replicas {
		if s.canAsk(member) && c.answerOf(member.ID) == nil {
			fx.send(s, member.ID, request)
		}
	}
	c.resendAt = s.Now + e.resendAfter(s)
	e.attempts++
	fx.tickAt(c.resendAt)
}

func (v *Voter) tickCampaign(s *Situation, fx *Effects) {
	e := v.election
	c := v.election.campaign
	switch {
	case !canStand(s) || !c.canStillWin(s):
		v.withdraw(s, c.nominee(s), fx)
	case !c.current(s) || !c.voting && c.bid.log != s.Log:
		v.withdraw(s, 0, fx)
	case !c.voting && c.hasPreVotes(s) && v.free(s, false): // they came while it was bound
		v.countPreVotes(s, fx)
	case s.Now < c.resendAt:
		fx.tickAt(c.resendAt)
	case c.voting && c.resends == maxVoteResends:
		v.withdraw(s, 0, fx)
	default:
		c.resends++
		e.forgetOldPreVotes(s)
		v.ask(s, fx)
	}
}

// forgetOldPreVotes drops the answers of voters that have stopped waiting since, and may have a leader again.
func (e *election) forgetOldPreVotes(s *Situation) {
	if c := e.campaign; !c.voting {
		c.answers = slices.DeleteFunc(c.answers, func(a answer) bool { return s.Now-a.at > e.stepTimeout(s) })
	}
}

func (v *Voter) onPreVoteAnswer(s *Situation, m *Message, fx *Effects) {
	if v.election == nil || v.election.campaign == nil {
		if m.Kind == Grant {
			fx.send(s, m.From, Message{Kind: Withdraw}) // or the voter would wait for it
		}
		return
	}
	c := v.election.campaign
	if c.voting || m.Term != c.term || !c.current(s) || !v.mayPreVote(s) {
		return
	}
	c.note(answer{bid: bidOf(m), granted: m.Kind == Grant, term: m.VoterTerm, at: s.Now})
	v.countPreVotes(s, fx)
}

func (c *campaign) hasPreVotes(s *Situation) bool {
	return s.Members.HasMajority(func(id directory.ReplicaID) bool {
		a := c.answerOf(id)
		return id == s.Self || a != nil && a.granted
	})
}

// countPreVotes withdraws as soon as the answers decide that, or goes on to the real vote once the replica is free.
func (v *Voter) countPreVotes(s *Situation, fx *Effects) {
	c := v.election.campaign
	if fx.Admit.Kind != 0 { // a rival's request has waited for the same lapse, and may raise the term
		fx.tickAt(s.Now)
	} else if c.hasPreVotes(s) && v.free(s, false) {
		fx.StartVote = c.term
		for _, a := range c.answers {
			fx.StartVote = max(fx.StartVote, a.term+1)
		}
		v.election.startVoting(s, fx.StartVote, fx)
	} else if !c.canStillWin(s) {
		v.withdraw(s, c.nominee(s), fx)
		fx.tickAt(s.Now)
	}
}

// startVoting begins the second round. Raft itself sends the first requests.
func (e *election) startVoting(s *Situation, term uint64, fx *Effects) {
	c := e.campaign
	c.voting = true
	c.term = term
	c.answers = c.answers[:0]
	c.resends = 0
	c.resendAt = s.Now + e.resendAfter(s)
	fx.tickAt(c.resendAt)
}

// OnVoteAnswer notes an answer to a Vote, which Raft has counted without winning.
func (v *Voter) OnVoteAnswer(s *Situation, from directory.ReplicaID, term uint64, granted bool, fx *Effects) {
	if v.election == nil {
		return
	}
	c := v.election.campaign
	if c == nil || !c.voting || c.term != term {
		return
	}
	c.note(answer{bid: bid{id: from}, granted: granted, at: s.Now})
	if !granted {
		fx.tickAt(s.Now)
	}
}

// nominee returns who should stand in place of a candidate whose log is too short, or zero. It is the first in line
// among the voters that are known to be able to win, or failing that the one with the best log.
func (c *campaign) nominee(s *Situation) directory.ReplicaID {
	var best, first *bid
	for i := range c.answers {
		b := &c.answers[i].bid
		if c.answers[i].granted || b.log.Compare(s.Log) <= 0 {
			continue
		}
		if best == nil || b.beats(*best) {
			best = b
		}
		wouldVote := func(id directory.ReplicaID) bool {
			a := c.answerOf(id)
			return id == s.Self || a != nil && a.bid.log.Compare(b.log) <= 0
		}
		if s.Members.HasMajority(wouldVote) && (first == nil || b.place < first.place) {
			first = b
		}
	}
	switch {
	case first != nil:
		return first.id
	case best != nil:
		return best.id
	}
	return 0
}

// withdraw ends the replica's campaign, if it has one, and frees the voters that back it.
func (v *Voter) withdraw(s *Situation, nominee directory.ReplicaID, fx *Effects) {
	e := v.election
	if e.campaign == nil {
		return
	}
	e.campaign = nil
	e.firstCampaignAt = s.Now + e.resendAfter(s)
	for _, member := range s.Members.Replicas {
		if s.canAsk(member) {
			fx.send(s, member.ID, Message{Kind: Withdraw, Nominee: nominee})
		}
	}
}
