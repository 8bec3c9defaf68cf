package participant

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// Locks are not granted in order of arrival. A transaction that holds one row would then wait behind everyone who
// wants its next, keep its own row idle meanwhile, and deadlock with each of them in turn: see journal/lock-queues.md.

// headStart is how much older a transaction counts if it holds locks. It is finite so that the others do not starve.
const headStart = 5 * time.Second

func (q *Request) seniority() base.Timestamp {
	began := min(q.Owner.Time, cmp.Or(q.borrowed, q.Owner.Time))
	if q.Flags&rpc.Holding != 0 {
		return began.Add(-headStart)
	}
	return began
}

// hasten gives a transaction's waiting requests the age of an older one that waits for it.
func (p *Participant) hasten(request *Request) {
	for _, q := range p.parked {
		if q.Kind == rpc.Lock && q.Owner == request.Owner {
			q.borrowed = request.Time
		}
	}
}

// maxPassedOver is how many single lockers get a row while a recall waits for it. One turn of the groups serves all
// their members, so they do not wait out the whole queue. With every second or fourth turn, some in a crowd on
// several rows waited over 30 s: see journal/busy-accounts.md.
const maxPassedOver = 6

// isRecall reports whether a request is the executor's, and waits for a row.
func (q *Request) isRecall() bool {
	return q.Kind == rpc.Lock && q.blockedOn != nil && q.blockedOn.Joint
}

func (p *Participant) isGroupsTurn(q *Request) bool {
	return q.isRecall() && p.paces[q.blockedOn.Key].passedOver >= maxPassedOver
}

// recalledRows returns the rows for which some recall waits, or nil.
func recalledRows(parked []*Request) (rows map[base.Key]bool) {
	for _, q := range parked {
		if q.isRecall() {
			if rows == nil {
				rows = map[base.Key]bool{}
			}
			rows[q.blockedOn.Key] = true
		}
	}
	return rows
}

// orderQueues sorts the waits for locks, and leaves other requests in their places.
func (p *Participant) orderQueues(parked []*Request) {
	var waits []*Request
	for _, q := range parked {
		if q.Kind == rpc.Lock {
			waits = append(waits, q)
		}
	}
	rank := func(q *Request) int {
		if p.isGroupsTurn(q) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(waits, func(a, b *Request) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.seniority(), b.seniority()))
	})
	for i, q := range parked {
		if q.Kind == rpc.Lock {
			parked[i] = waits[0]
			waits = waits[1:]
		}
	}
}

// maxShownBytes bounds the row for rpc.ShowRow, which is sent again at each Tick.
const maxShownBytes = 4 << 10

// whoBlocks returns the reply that says whom a request waits for. It has no holders unless that is for a lock.
func (p *Participant) whoBlocks(q *Request) rpc.Reply {
	reply := rpc.Reply{Status: rpc.Waiting}
	if q.blockedOn != nil {
		reply.Key = q.blockedOn.Key
		reply.Holders, reply.Shared = p.table.Holders(q.blockedOn, q.Owner)
	}
	if q.Flags&rpc.ShowRow != 0 && len(reply.Holders) > 0 {
		if row, _ := p.table.Get(q.blockedOn.Key, base.MaxTimestamp); len(row) <= maxShownBytes {
			reply.Rows = []rpc.Row{{Key: q.blockedOn.Key, Row: row}}
		}
	}
	if q.blockedOn != nil && q.ahead > 0 {
		reply.Ahead = q.ahead
		reply.Foreseen = p.paces[reply.Key].timeFor(q.ahead)
	}
	return reply
}

func (p *Participant) lockedByOther(it *rpc.Item, owner base.TxnID) bool {
	holders, _ := p.table.Holders(it, owner)
	return len(holders) > 0
}

// block parks a Lock that must wait for an item. If its transaction has other locks, its gateway is told at once, so
// that a deadlock is found as it forms and not at the next Tick.
func (p *Participant) block(q *Request, it *rpc.Item) {
	q.blockedOn = it
	p.Park(q)
	if q.Flags&rpc.Holding == 0 && (q.Flags&rpc.ShowRow == 0 || q.blockedBy.Time != 0) {
		return
	}
	// Many sharers come and go all the time, so those are named only once.
	waiting := p.whoBlocks(q)
	first := q.blockedBy.Time == 0 && len(waiting.Holders) > 0
	if first || len(waiting.Holders) == 1 && waiting.Holders[0] != q.blockedBy {
		q.blockedBy = waiting.Holders[0]
		p.answer(q, waiting)
	}
}

// takeTurns serves a Lock whose items are reads: see locks.Table.TakeTurn.
func (p *Participant) takeTurns(q *Request) {
	for i := range q.Items {
		if !p.table.TakeTurn(q.Owner, &q.Items[i]) {
			p.block(q, &q.Items[i])
			return
		}
	}
	q.hasTurns = true
	q.Time = p.lease.MaxUsed() // which is above the commits of all that had the turn before
	p.Serve(q)
}

func (p *Participant) dropParkedLocks(owner base.TxnID) {
	p.parked = slices.DeleteFunc(p.parked, func(q *Request) bool {
		return (q.Kind == rpc.Lock || q.Kind == rpc.Fence) && q.Owner == owner
	})
}

func (p *Participant) unlock(q *Request) {
	p.dropParkedLocks(q.Owner)
	if !p.Started() {
		return
	}
	for i := range q.Items {
		if q.Items[i].Mode != rpc.Exists {
			p.table.Unlock(q.Owner, q.Items[i].Key)
		}
	}
	if len(q.SpanItems) > 0 {
		p.table.Unfence(q.Owner)
	}
	p.Wake()
}

// overtake ends a deadlock in which a transaction waits here for additions, or in a queue. Its request is served ahead of the
// queue, because an addition's own waiting request may name the same key, and would take its lock back. An urgent one
// is of a schema change, and takes exclusive locks too.
func (p *Participant) overtake(request *Request) {
	owner := request.Owner
	var waiting []*Request
	for _, q := range p.parked {
		if q.Owner == owner && q.blockedOn != nil {
			waiting = append(waiting, q)
		}
	}
	if len(waiting) == 0 {
		return
	}
	p.dropParkedLocks(owner)
	p.table.Requeue()
	urgent := request.Flags&rpc.Urgent != 0
	if urgent {
		for i := range request.Items {
			p.table.Revoke(request.Items[i].Key, owner)
		}
	}
	for _, q := range waiting {
		if !urgent {
			p.revokeSharers(q)
		}
		q.blockedOn = nil
		p.Serve(q)
	}
	p.Wake()
}

// revokeSharers clears a waiting request's way. It may want many rows, and one wait overtakes only a few times.
func (p *Participant) revokeSharers(q *Request) {
	for i := range q.Items {
		if it := &q.Items[i]; it.Mode == rpc.Write || it.Key == q.blockedOn.Key {
			p.table.RevokeShared(it, q.Owner)
		}
	}
}
