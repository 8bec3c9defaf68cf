package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/directory"
	"regionfast/internal/raftlog"
)

// pollAfter is how long a replica in doubt gives a leader to vouch for it, and then a poll to finish.
const pollAfter = time.Second

// doubt is the state of a replica whose disk may be an older copy. It may have forgotten a vote or an
// entry that it acknowledged, so it does neither until one of two things has shown it the most that it
// can have forgotten:
//
//   - a leader commits a new entry without it, which nothing older can then overrule; or
//   - it asks every other voter how far it has got, twice, with no restart in between.
//
// Either gives it a term, in which it will not vote, and a floor: it will elect no log that ends below that.
type doubt struct {
	confessAt, pollAt time.Duration

	nonce   uint64
	round   int
	newest  *directory.Descriptor // whose voters are polled
	runs    map[directory.ReplicaID]uint32
	waiting []directory.ReplicaID
	term    uint64
	best    position
}

// confess answers a leader.
func (r *replica) confess(m *message) {
	if d, now := r.doubt, r.shard.now; now >= d.confessAt {
		d.confessAt, d.pollAt = now+200*time.Millisecond, now+2*pollAfter
		r.send(m.answer(doubting))
	}
}

func (r *replica) onVouch(m *message) {
	if r.doubt != nil && m.Nonce == uint64(r.shard.cfg.Self.Run) {
		r.trust(m.Term, position{m.Term, m.Index})
	}
}

func (r *replica) trust(term uint64, floor position) {
	hard := r.log.State()
	if term > hard.Term || hard.Vote == 0 {
		hard.Term, hard.Vote = max(term, hard.Term), uint64(r.id)
	}
	if floor.compare(floorOf(hard)) > 0 {
		hard.FloorTerm, hard.FloorIndex = floor.term, floor.index
	}
	hard.Trusted = r.shard.store.doubt
	r.log.SetState(hard)
	r.doubt = nil
	r.shard.count.inDoubt.Add(-1)
	r.startRaft()
	r.visitIn(nextInLine)
}

func floorOf(hard raftlog.State) position { return position{hard.FloorTerm, hard.FloorIndex} }

func (r *replica) meetsFloor(last position) bool { return last.compare(floorOf(r.log.State())) >= 0 }

func (r *replica) tendDoubt() {
	d, s := r.doubt, r.shard
	if d.pollAt == 0 {
		d.pollAt = s.now + pollAfter
	}
	if s.now >= d.pollAt {
		if !r.forced() && slices.ContainsFunc(r.Descriptor.Replicas, func(other directory.Replica) bool {
			return other.Role != directory.Learner && !s.live(other.ID.Node())
		}) {
			return // no poll can finish until a node comes back
		}
		*d = doubt{pollAt: s.now + 2*pollAfter, newest: r.Descriptor, runs: map[directory.ReplicaID]uint32{}, best: r.lastEntry()}
		r.startPoll(1)
	}
	r.visitIn(d.pollAt - s.now)
}

func (r *replica) forced() bool { return int64(r.shard.now) < r.shard.store.forcedUntil.Load() }

func (r *replica) startPoll(round int) {
	d := r.doubt
	d.nonce, d.round, d.waiting = r.shard.cfg.Host.Random(), round, nil
	for _, other := range d.newest.Replicas {
		if other.ID != r.id && other.Role != directory.Learner && (!r.forced() || r.shard.live(other.ID.Node())) {
			m := r.message(poll, other.ID)
			m.Nonce, d.waiting = d.nonce, append(d.waiting, other.ID)
			r.send(m)
		}
	}
	if len(d.waiting) == 0 {
		r.trust(d.term, d.best)
	}
}

// onPoll answers for a replica, which need not have been started: its log may still hold votes and entries.
func (s *shard) onPoll(r *replica, m *message) {
	log := s.cfg.Log.Group(m.Range)
	hard := log.State()
	if hard.Replica > m.To || hard.Replica == m.To && hard.Destroyed {
		return // the range has moved on, to voters that the asker does not know
	}
	last := floorOf(hard)
	if term, err := log.Term(log.LastIndex()); err == nil && last.compare(position{term, log.LastIndex()}) < 0 {
		last = position{term, log.LastIndex()}
	}
	answer := m.answer(polled)
	answer.Term, answer.LogTerm, answer.Index = hard.Term, last.term, last.index
	if r != nil {
		answer.Descriptor = r.Descriptor
	}
	s.send(m.from().Node(), answer)
}

func (r *replica) onPolled(from base.Process, m *message) {
	d := r.doubt
	if d == nil || m.Nonce != d.nonce || !slices.Contains(d.waiting, m.from()) || d.round == 2 && d.runs[m.from()] != from.Run {
		return
	}
	d.runs[m.from()], d.term = from.Run, max(d.term, m.Term)
	if theirs := (position{m.LogTerm, m.Index}); theirs.compare(d.best) > 0 {
		d.best = theirs
	}
	d.waiting = slices.DeleteFunc(d.waiting, func(id directory.ReplicaID) bool { return id == m.from() })
	switch {
	case m.Descriptor != nil && m.Descriptor.Generation > d.newest.Generation:
		d.newest = m.Descriptor
		r.startPoll(1)
	case len(d.waiting) > 0:
	case d.round == 1:
		r.startPoll(2)
	default:
		r.trust(d.term, d.best)
	}
}
