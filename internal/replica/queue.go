package replica

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/rpc"
)

// Locks are not granted in order of arrival. A transaction that holds one row would then wait behind everyone who
// wants its next, keep its own row idle meanwhile, and deadlock with each of them in turn: see journal/lock-queues.md.

// headStart is how much older a transaction counts if it holds locks. It is finite so that the others do not starve.
const headStart = 5 * time.Second

func (q *request) seniority() base.Timestamp {
	if q.Flags&rpc.Holding != 0 {
		return q.Owner.Time.Add(-headStart)
	}
	return q.Owner.Time
}

// orderQueues sorts the waits for locks, and leaves other requests in their places.
func orderQueues(parked []*request) {
	var waits []*request
	for _, q := range parked {
		if q.Kind == rpc.Lock {
			waits = append(waits, q)
		}
	}
	slices.SortStableFunc(waits, func(a, b *request) int { return cmp.Compare(a.seniority(), b.seniority()) })
	for i, q := range parked {
		if q.Kind == rpc.Lock {
			parked[i], waits = waits[0], waits[1:]
		}
	}
}

// tellWhoBlocks lets a deadlock be found as it forms, and not at the leader's next visit.
func (l *leader) tellWhoBlocks(q *request) {
	if holders := l.table.Holders(q.blockedOn, q.Owner); len(holders) == 1 && holders[0] != q.blockedBy {
		q.blockedBy = holders[0]
		l.shard.answer(q, rpc.Reply{Status: rpc.Waiting, Holders: holders})
	}
}
