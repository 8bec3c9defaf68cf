package repair

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/wire"
)

// A consistency check finds a replica whose rows are wrong although every file's checksum is right: a bug, or bad
// memory.
//
// The leader picks a timestamp that is closed and below every record. What is visible there can never change, so
// each replica sums it in its own time, beside the shard, and the log is not involved. One that differs from a
// majority is wiped, and a snapshot fills it again. A node takes its leases in turn, so no range has a timer.
const (
	// consistencyCheckLag gives the followers time to hear that the timestamp is closed, and to apply the last
	// outcomes.
	consistencyCheckLag = time.Second
	// consistencyCheckRest is how many times longer a node rests than its own sum took. With its active peers'
	// consistency checks, it spends about a fortieth of a core.
	consistencyCheckRest = 200
	// maxSumming bounds the sums that a node works out at once. A consistency check does without one that is refused.
	maxSumming = 4
)

// audits is a node's pace.
type audits struct {
	summing, own atomic.Int32
	restUntil    atomic.Int64 // on the host's clock
}

// auditor is a shard's consistency checks: one at a time, which takes answers until the next begins.
type auditor struct {
	queue []base.RangeID
	soon  []base.RangeID // these go first
	nonce uint64
	of    *directory.Descriptor
	sums  map[directory.ReplicaID]uint64
}

// CheckConsistencyInTurn starts a check now and then, until ctx is done.
func (n *Node) CheckConsistencyInTurn(ctx context.Context) {
	h := n.cfg.Host
	for turn := 0; n.cfg.Limits.Audits > 0 && host.Sleep(ctx, h, n.cfg.Limits.Audits) == nil; {
		if n.audits.own.Load() == 0 && int64(h.Now()) >= n.audits.restUntil.Load() {
			s := n.shards[turn%len(n.shards)]
			s.Loop.Post(s.checkNextRange)
			turn++
		}
	}
}

// maxSoon is an hour's checks of one shard. Further ranges wait for their usual turns.
const maxSoon = 256

// CheckSoon has a range checked out of turn.
func (s *Shard) CheckSoon(id base.RangeID) {
	if a := &s.auditor; len(a.soon) < maxSoon && !slices.Contains(a.soon, id) {
		a.soon = append(a.soon, id)
	}
}

func (s *Shard) checkNextRange() {
	a := &s.auditor
	a.queue = slices.Insert(a.queue, 0, a.soon...)
	a.soon = nil
	if len(a.queue) == 0 {
		for _, r := range s.inOrder(Replica.Leads) {
			a.queue = append(a.queue, rangeOf(r))
		}
		if len(a.queue) == 0 {
			return
		}
		// or a node that often restarts would never reach the last
		first := s.Config.Host.Random() % uint64(len(a.queue))
		a.queue = slices.Concat(a.queue[first:], a.queue[:first])
	}
	r := s.owner.Replica(a.queue[0])
	a.queue = a.queue[1:]
	if r == nil {
		return
	}
	at, ok := r.Settled()
	if !ok {
		return
	}
	a.nonce = s.Config.Host.Random() | 1
	a.of = r.State().Descriptor
	a.sums = map[directory.ReplicaID]uint64{}
	for _, member := range r.State().Descriptor.Replicas {
		m := r.Message(wire.Auditing, member.ID)
		m.Nonce, m.Index, m.LogTerm = a.nonce, r.State().Descriptor.Generation, uint64(at.Add(-consistencyCheckLag))
		if member.ID == r.ID() {
			s.sum(r, m)
		} else if s.Peers.Live(member.ID.Node()) {
			s.send(m)
		}
	}
}

// OnAuditing takes a leader's request for the sum of the replica's rows.
func (s *Shard) OnAuditing(r Replica, m *wire.Message) {
	at := base.Timestamp(m.LogTerm)
	for _, record := range r.State().Records.All() {
		if record.Time() <= at {
			return
		}
	}
	if !r.Leads() && m.Index == r.State().Descriptor.Generation && at <= r.ClosedAt() {
		s.sum(r, m)
	}
}

// sum answers a consistency check, unless something changes the rows meanwhile.
func (s *Shard) sum(r Replica, m *wire.Message) {
	d, pace, own := r.State().Descriptor, &s.node.audits, m.Sender() == r.ID()
	at := base.Timestamp(m.LogTerm)
	answer := m.Answer(wire.Audited)
	steady := func() bool {
		return !r.Gone() && !r.Wiped() && r.State().Descriptor == d && s.receiver.Of(d.ID) == nil &&
			at > s.Storage.GC.Threshold()
	}
	if !steady() || !own && pace.summing.Load() >= maxSumming {
		return
	}
	s.Rows.Commit()
	pace.summing.Add(1)
	if own {
		pace.own.Add(1)
	}
	s.Config.Host.Go(func() {
		start := s.Config.Host.Now()
		sum, err := s.Config.Rows.Checksum(d.Span, at)
		assert.NoError(err, "summing a range")
		pace.summing.Add(-1)
		if own {
			now := s.Config.Host.Now()
			pace.restUntil.Store(int64(now + consistencyCheckRest*(now-start)))
			pace.own.Add(-1)
		}
		s.Loop.Post(func() {
			answer.Index = sum
			if steady() {
				s.audited[rangeOf(r)] = answer.Nonce
				s.send(answer)
			}
		})
	})
}

// OnAudited takes a sum, and tells the replicas that differ from a majority.
func (s *Shard) OnAudited(r Replica, m *wire.Message) {
	a := &s.auditor
	if m.Nonce != a.nonce || a.of.ID != rangeOf(r) {
		return
	}
	a.sums[m.Sender()] = m.Index
	s.Count.Checksums.Add(1)
	sums := slices.Compact(slices.Sorted(maps.Values(a.sums)))
	i := slices.IndexFunc(sums, func(sum uint64) bool {
		return a.of.HasMajority(func(id directory.ReplicaID) bool {
			theirs, ok := a.sums[id]
			return ok && theirs == sum
		})
	})
	if len(sums) > 1 && i < 0 && len(a.sums) == len(a.of.Replicas) {
		s.Count.Undecided.Add(1)
		s.Config.Logger.Error("THE REPLICAS OF A RANGE HAVE DIFFERENT ROWS, and no majority agrees, so none can be rebuilt", "range", a.of.ID, "checksums", a.sums)
	}
	for _, member := range a.of.Replicas {
		if sum, ok := a.sums[member.ID]; ok && i >= 0 && sum != sums[i] {
			verdict := r.Message(wire.Diverged, member.ID)
			verdict.Nonce = a.nonce
			s.send(verdict)
			if len(a.queue) == 0 || a.queue[0] != a.of.ID { // in case that is lost
				a.queue = slices.Insert(a.queue, 0, a.of.ID)
			}
		}
	}
}

// OnDiverged takes word that the replica's rows are wrong.
func (s *Shard) OnDiverged(r Replica, m *wire.Message) {
	if m.Nonce != s.audited[rangeOf(r)] || r.Wiped() {
		return
	}
	s.Count.Diverged.Add(1)
	s.Config.Logger.Error("THIS NODE'S ROWS OF A RANGE DIFFER FROM THE MAJORITY'S. It has stopped serving them and will be rebuilt; "+
		"it may have given wrong answers. Check this machine's memory and disk, and report this", "range", rangeOf(r), "leaseholder", r.Leads())
	if r.Leads() {
		r.Raft().StepDown()
	}
	r.DropRows()
}
