package replica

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
	// consistencyCheckLag gives the followers time to hear that the timestamp is closed, and to apply the last outcomes.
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
	nonce uint64
	of    *directory.Descriptor
	sums  map[directory.ReplicaID]uint64
}

func (st *Store) checkConsistencyInTurn(ctx context.Context) {
	h := st.cfg.Host
	for turn := 0; st.cfg.Limits.Audits > 0 && host.Sleep(ctx, h, st.cfg.Limits.Audits) == nil; {
		if st.audits.own.Load() == 0 && int64(h.Now()) >= st.audits.restUntil.Load() {
			s := st.shards[turn%len(st.shards)]
			s.loop.Post(s.checkNextRange)
			turn++
		}
	}
}

func (s *shard) checkNextRange() {
	a := &s.auditor
	if len(a.queue) == 0 {
		for id, r := range s.replicas {
			if r.lead != nil {
				a.queue = append(a.queue, id)
			}
		}
		slices.Sort(a.queue)
		if len(a.queue) == 0 {
			return
		}
		first := s.cfg.Host.Random() % uint64(len(a.queue)) // or a node that often restarts would never reach the last
		a.queue = slices.Concat(a.queue[first:], a.queue[:first])
	}
	r := s.replicas[a.queue[0]]
	a.queue = a.queue[1:]
	if r == nil || r.lead == nil || !r.lead.open() || len(r.lead.followers) == 0 || !r.lead.covers(s.closing.closed) {
		return
	}
	at := min(s.closing.closed, r.lead.txns.OldestRecord()-1)
	a.nonce = s.cfg.Host.Random() | 1
	a.of = r.state.Descriptor
	a.sums = map[directory.ReplicaID]uint64{}
	for _, member := range r.state.Descriptor.Replicas {
		m := r.message(wire.Auditing, member.ID)
		m.Nonce, m.Index, m.LogTerm = a.nonce, r.state.Descriptor.Generation, uint64(at.Add(-consistencyCheckLag))
		if member.ID == r.id {
			r.sum(m)
		} else if s.peers.Live(member.ID.Node()) {
			r.send(m)
		}
	}
}

func (r *replica) onAuditing(m *wire.Message) {
	at := base.Timestamp(m.LogTerm)
	for _, record := range r.state.Records.All() {
		if record.Time <= at {
			return
		}
	}
	if r.lead == nil && m.Index == r.state.Descriptor.Generation && at <= r.closedAt() {
		r.sum(m)
	}
}

// sum answers a consistency check, unless something changes the rows meanwhile.
func (r *replica) sum(m *wire.Message) {
	s, d, pace, own := r.shard, r.state.Descriptor, &r.shard.store.audits, m.Sender() == r.id
	at := base.Timestamp(m.LogTerm)
	answer := m.Answer(wire.Audited)
	steady := func() bool {
		return !r.gone && !r.wiped() && r.state.Descriptor == d && s.receiver.Of(d.ID) == nil && at > s.store.storage.GC.Threshold()
	}
	if !steady() || !own && pace.summing.Load() >= maxSumming {
		return
	}
	s.rows.Commit()
	pace.summing.Add(1)
	if own {
		pace.own.Add(1)
	}
	s.cfg.Host.Go(func() {
		start := s.cfg.Host.Now()
		sum, err := s.cfg.Rows.Checksum(d.Span, at)
		assert.NoError(err, "summing a range")
		pace.summing.Add(-1)
		if own {
			now := s.cfg.Host.Now()
			pace.restUntil.Store(int64(now + consistencyCheckRest*(now-start)))
			pace.own.Add(-1)
		}
		s.loop.Post(func() {
			answer.Index = sum
			if steady() {
				r.audited = answer.Nonce
				r.send(answer)
			}
		})
	})
}

func (r *replica) onAudited(m *wire.Message) {
	s := r.shard
	a := &r.shard.auditor
	if m.Nonce != a.nonce || a.of.ID != r.state.Descriptor.ID {
		return
	}
	a.sums[m.Sender()] = m.Index
	s.count.audited.Add(1)
	sums := slices.Compact(slices.Sorted(maps.Values(a.sums)))
	i := slices.IndexFunc(sums, func(sum uint64) bool {
		return a.of.HasMajority(func(id directory.ReplicaID) bool { theirs, ok := a.sums[id]; return ok && theirs == sum })
	})
	if len(sums) > 1 && i < 0 && len(a.sums) == len(a.of.Replicas) {
		s.count.undecided.Add(1)
		s.cfg.Logger.Error("THE REPLICAS OF A RANGE HAVE DIFFERENT ROWS, and no majority agrees, so none can be rebuilt", "range", a.of.ID, "checksums", a.sums)
	}
	for _, member := range a.of.Replicas {
		if sum, ok := a.sums[member.ID]; ok && i >= 0 && sum != sums[i] {
			verdict := r.message(wire.Diverged, member.ID)
			verdict.Nonce = a.nonce
			r.send(verdict)
			if len(a.queue) == 0 || a.queue[0] != a.of.ID { // in case that is lost
				a.queue = slices.Insert(a.queue, 0, a.of.ID)
			}
		}
	}
}

func (r *replica) onDiverged(m *wire.Message) {
	if m.Nonce != r.audited || r.wiped() {
		return
	}
	r.shard.count.diverged.Add(1)
	r.shard.cfg.Logger.Error("THIS NODE'S ROWS OF A RANGE DIFFER FROM THE MAJORITY'S. It has stopped serving them and will be rebuilt; "+
		"it may have given wrong answers. Check this machine's memory and disk, and report this", "range", r.state.Descriptor.ID, "leaseholder", r.lead != nil)
	if r.lead != nil {
		r.raft.StepDown()
	}
	r.wipe(keepNothing)
}
