package replica

import (
	"sync/atomic"
	"time"

	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/replica/participant"
)

// This file is the shards' part in back-pressure: they measure how long requests wait, and tell the gateways how many
// calls they may have under way here. Package admission decides that number.

// requestWaits is what a shard has measured since TakeRequestWaits.
type requestWaits struct{ inbox, replication meanWait }

// meanWait sums waits, which one task adds and another takes.
type meanWait struct {
	total atomic.Int64 // nanoseconds
	count atomic.Int64
}

func (m *meanWait) add(wait time.Duration) {
	m.total.Add(int64(wait))
	m.count.Add(1)
}

func (st *Store) takeMean(of func(*shard) *meanWait) time.Duration {
	var total, count int64
	for _, s := range st.shards {
		total += of(s).total.Swap(0)
		count += of(s).count.Swap(0)
	}
	return time.Duration(total / max(count, 1))
}

// noteLoad takes a request that has waited in the inbox.
func (s *shard) noteLoad(q *participant.Request, waited time.Duration) {
	if q.CreditsInUse == 0 || s.cfg.Grantor == nil {
		return
	}
	s.cfg.Grantor.NoteUse(q.CreditsInUse)
	s.waits.inbox.add(waited)
}

// noteReplicated takes a prepare that was proposed at a time and is now applied. Whatever it took beyond the bare round
// trip to a quorum, it spent in queues: on the links, at the disks and in the followers' shards.
func (l *leader) noteReplicated(proposedAt time.Duration) {
	s := l.shard
	s.waits.replication.add(max(s.loop.Now-proposedAt-l.tripToQuorum(), 0))
}

// TakeRequestWaits returns how long clients' requests have waited on average since the last call: in an inbox, and in
// one of the queues of replication. Unlike ShardWait, the first shows a single overloaded shard, in proportion to that
// shard's share of the node's requests.
func (st *Store) TakeRequestWaits() (inbox, replication time.Duration) {
	inbox = st.takeMean(func(s *shard) *meanWait { return &s.waits.inbox })
	replication = st.takeMean(func(s *shard) *meanWait { return &s.waits.replication })
	return inbox, replication / admission.QueuesOfACommit
}
