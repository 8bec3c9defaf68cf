package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// A poll does not wait for a node that has been removed. That is safe, even with two old disks beside it, if every
// commit is on a majority without that node. So before a removal, a roll call asks the leaseholders to show it:
//
//	"do your ranges rely on node 5?"  -->  node 5 is silent, so it has at most the log as it is now
//	                                  <--  the keys of those in which a majority without it has all that
//
// The directory's word on who keeps up will not do, as it is seconds old, and a commit takes less.
//
// A range that has no leaseholder can still show that the node has never been more than a learner in it. The entry that
// made it a voter would be in the log of one at least of any voters without whom there is no majority.
const (
	// A range that is busy answers the second round, since its last entries were still on their way in the first.
	rollCallRounds, rollCallRound = 6, 400 * time.Millisecond
	rollCallLook                  = 50 * time.Millisecond
	// runsPerAnswer keeps a message small, as each run has two keys.
	runsPerAnswer = 16
)

// rollCalls has the answers to this node's roll calls that are under way, by nonce.
type rollCalls struct {
	mu      sync.Mutex
	answers map[uint64]*rollAnswers
}

type rollAnswers struct {
	runs      storage.Holdings
	witnesses []witness
}

// witness is a voter that knows of no later members than a descriptor's.
type witness struct {
	id directory.ReplicaID
	of *directory.Descriptor
}

type rangeVersion struct {
	id         base.RangeID
	generation uint64
}

// RollCall returns how many of some spans may have a commit that only a minority would hold without some nodes.
// It takes two or three seconds, unless that is none. The forerunners had been removed before any of those joined.
func (st *Store) RollCall(ctx context.Context, without, forerunners []base.NodeID, spans []base.Span) (reliant int) {
	h := st.cfg.Host
	nonce := h.Random()
	calls := &st.rollCalls
	calls.begin(nonce)
	defer calls.end(nonce)
	body := codec.Append(nil, (*wire.NodeList)(&without))
	spans = slices.Clone(spans)
	var confirmed storage.Holdings
	witnesses := map[rangeVersion][]directory.ReplicaID{}
	for round := 0; round < rollCallRounds && len(spans) > 0; round++ {
		st.everyShard(func(s *shard) {
			for _, node := range s.peers.Cluster.IDs() {
				if s.peers.Live(node) {
					s.loop.Send(node, &wire.Message{Kind: wire.RollCall, Nonce: nonce, Body: body})
				}
			}
		})
		for end := h.Now() + rollCallRound; h.Now() < end && len(spans) > 0; {
			if host.Sleep(ctx, h, rollCallLook) != nil {
				return len(spans)
			}
			news := calls.take(nonce)
			for _, w := range news.witnesses {
				version := rangeVersion{w.of.ID, w.of.Generation}
				witnesses[version] = append(witnesses[version], w.id)
				if !w.of.HasMajority(func(id directory.ReplicaID) bool {
					return !slices.Contains(witnesses[version], id) && !slices.Contains(forerunners, id.Node())
				}) {
					news.runs = append(news.runs, storage.HeldSpan{Span: w.of.Span})
				}
			}
			if len(news.runs) > 0 {
				confirmed = append(confirmed, news.runs...).Joined()
				spans = slices.DeleteFunc(spans, confirmed.Cover)
			}
		}
	}
	return len(spans)
}

func (c *rollCalls) begin(nonce uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers == nil {
		c.answers = map[uint64]*rollAnswers{}
	}
	c.answers[nonce] = &rollAnswers{}
}

func (c *rollCalls) end(nonce uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.answers, nonce)
}

func (c *rollCalls) take(nonce uint64) *rollAnswers {
	c.mu.Lock()
	defer c.mu.Unlock()
	news := c.answers[nonce]
	c.answers[nonce] = &rollAnswers{}
	return news
}

func (c *rollCalls) onAnswer(m *wire.Message) {
	var runs storage.Holdings
	if m.Kind == wire.RollCalled && codec.Decode(m.Body, &runs) != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	answers, underWay := c.answers[m.Nonce]
	if !underWay {
		return
	}
	answers.runs = append(answers.runs, runs...)
	if m.Descriptor != nil {
		answers.witnesses = append(answers.witnesses, witness{m.Sender(), m.Descriptor})
	}
}

func (s *shard) onRollCall(from base.NodeID, m *wire.Message) {
	var without wire.NodeList
	now, hasTime := s.cfg.Clock.Now()
	if codec.Decode(m.Body, &without) != nil || !hasTime {
		return
	}
	var confirmed storage.Holdings
	for _, r := range s.inOrder(func(r *replica) bool { return r.lead != nil }) {
		// Without the lease there may be a later leader, with commits that this one has not heard of.
		if l := r.lead; l.txns.Started() && l.covers(now.Latest) && !l.reliesOn(without) {
			confirmed = append(confirmed, storage.HeldSpan{Span: l.state.Descriptor.Span})
		}
	}
	for runs := range slices.Chunk(confirmed.Joined(), runsPerAnswer) {
		s.loop.Send(from, &wire.Message{Kind: wire.RollCalled, Nonce: m.Nonce, Body: codec.Append(nil, &runs)})
	}
	for _, r := range s.inOrder(func(r *replica) bool { return r.sawOnlyLearn(without) }) {
		answer := r.message(wire.LearnersSeen, wire.AnyReplica(from))
		answer.Range = m.Range
		answer.Nonce = m.Nonce
		answer.Descriptor = r.state.Descriptor
		s.loop.Send(from, answer)
	}
}

// sawOnlyLearn reports whether some nodes are learners, and no entry that this replica has ever stored says otherwise.
func (r *replica) sawOnlyLearn(nodes []base.NodeID) bool {
	d := r.state.Descriptor
	for _, node := range nodes {
		if member, ok := d.On(node); !ok || member.Role != directory.Learner {
			return false
		}
	}
	// One that has been cleared after a reboot may yet lack entries that it once had.
	complete := r.recovery == nil && r.log.Last().Compare(minElectableLog(r.log.State())) >= 0
	return complete && r.newestMembers() == d
}

// reliesOn reports whether some nodes may have helped to commit an entry that a majority without them lacks.
func (l *leader) reliesOn(nodes []base.NodeID) bool {
	var most uint64 // that any of them may have
	for _, member := range l.state.Descriptor.Replicas {
		if member.Role == directory.Learner || !slices.Contains(nodes, member.ID.Node()) {
			continue
		}
		if l.shard.peers.Live(member.ID.Node()) {
			return true
		}
		f := l.follower(member.ID)
		if f.hasAtMost == 0 {
			f.hasAtMost = l.r.raft.LastProposed()
		}
		most = max(most, f.hasAtMost)
	}
	return most != 0 && !l.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		if id == l.r.id {
			return l.r.raft.Commit() >= most // its own log is durable up to there
		}
		return !slices.Contains(nodes, id.Node()) && !l.shard.peers.Removed(id.Node()) && l.follower(id).Match() >= most
	})
}
