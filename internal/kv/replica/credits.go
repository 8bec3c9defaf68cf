package replica

import (
	"slices"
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

// takeTypical returns the mean wait that three quarters of the shards keep within. A hot range fills one shard, and the
// gateways hold that range back. To shrink the node's grant for it would hold back all the others too.
func (st *Store) takeTypical(of func(*shard) *meanWait) time.Duration {
	var means [len(st.shards)]time.Duration
	for i, s := range st.shards {
		means[i] = time.Duration(of(s).total.Swap(0) / max(of(s).count.Swap(0), 1))
	}
	slices.Sort(means[:])
	return means[len(means)*3/4-1]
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

// TakeRequestWaits returns how long clients' requests have waited in the typical shard since the last call: in its
// inbox, and in one of the queues of replication.
func (st *Store) TakeRequestWaits() (inbox, replication time.Duration) {
	inbox = st.takeTypical(func(s *shard) *meanWait { return &s.waits.inbox })
	replication = st.takeTypical(func(s *shard) *meanWait { return &s.waits.replication })
	return inbox, replication / admission.QueuesOfACommit
}
