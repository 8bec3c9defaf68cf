package repair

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
func (n *Node) RollCall(ctx context.Context, without, forerunners []base.NodeID, spans []base.Span) (reliant int) {
	h := n.cfg.Host
	nonce := h.Random()
	calls := &n.rollCalls
	calls.begin(nonce)
	defer calls.end(nonce)
	body := codec.Append(nil, (*wire.NodeList)(&without))
	spans = slices.Clone(spans)
	var confirmed storage.Holdings
	witnesses := map[rangeVersion][]directory.ReplicaID{}
	for round := 0; round < rollCallRounds && len(spans) > 0; round++ {
		n.everyShard(func(s *Shard) {
			for _, node := range s.Peers.Cluster.IDs() {
				if s.Peers.Live(node) {
					s.Loop.Send(node, &wire.Message{Kind: wire.RollCall, Nonce: nonce, Body: body})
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

// OnRollCalled takes an answer to one of this node's roll calls.
func (n *Node) OnRollCalled(m *wire.Message) {
	c := &n.rollCalls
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

// OnRollCall says which of the shard's ranges do not rely on some nodes.
func (s *Shard) OnRollCall(from base.NodeID, m *wire.Message) {
	var without wire.NodeList
	now, hasTime := s.Config.Clock.Now()
	if codec.Decode(m.Body, &without) != nil || !hasTime {
		return
	}
	var confirmed storage.Holdings
	for _, r := range s.inOrder(Replica.Leads) {
		if r.DoesWithout(without, now.Latest) {
			confirmed = append(confirmed, storage.HeldSpan{Span: r.State().Descriptor.Span})
		}
	}
	for runs := range slices.Chunk(confirmed.Joined(), runsPerAnswer) {
		s.Loop.Send(from, &wire.Message{Kind: wire.RollCalled, Nonce: m.Nonce, Body: codec.Append(nil, &runs)})
	}
	for _, r := range s.inOrder(func(r Replica) bool { return s.sawOnlyLearn(r, without) }) {
		answer := r.Message(wire.LearnersSeen, wire.AnyReplica(from))
		answer.Range = m.Range
		answer.Nonce = m.Nonce
		answer.Descriptor = r.State().Descriptor
		s.Loop.Send(from, answer)
	}
}

// sawOnlyLearn reports whether some nodes are learners, and no entry that this replica has ever stored says otherwise.
func (s *Shard) sawOnlyLearn(r Replica, nodes []base.NodeID) bool {
	d := r.State().Descriptor
	for _, node := range nodes {
		if member, ok := d.On(node); !ok || member.Role != directory.Learner {
			return false
		}
	}
	// One that has been cleared after a reboot may yet lack entries that it once had.
	complete := s.recoveryOf(r) == nil && r.Log().Last().Compare(MinElectableLog(r.Log().State())) >= 0
	return complete && s.newestMembers(r) == d
}
