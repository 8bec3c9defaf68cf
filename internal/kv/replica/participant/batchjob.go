package participant

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/rpc"
)

// This file serves what kv.BatchJobs asks for. Package locks says what a fence and a reservation are.

// A live gateway may keep a reservation for reservedFor, but only for awaitedFor once a read, a feed or a backup has had
// to wait for it. Those give up after 10 s.
const reservedFor, awaitedFor = time.Minute, 6 * time.Second

// fence puts one up, and answers as to a Vouch once the writers that were there first have ended.
func (p *Participant) fence(q *Request) {
	p.watchLocks()
	isUp := p.table.Fence(q.Owner, q.SpanItems)
	if p.table.Exempt(q.Owner, q.Exempt) {
		p.Wake()
	}
	holders := p.table.HoldersIn(q.SpanItems, q.Owner)
	isLate := p.server.node.Now()-q.Arrived > vouchWithin
	isUnknown := func(holder base.TxnID) bool { return !slices.Contains(q.Exempt, holder) }
	switch {
	case isUp && holders != nil && (isLate || slices.ContainsFunc(holders, isUnknown)):
		probe.Hit("a fence meets locks")
		p.answer(q, rpc.Reply{Holders: holders})
	case isUp && holders == nil && !p.awaitsOutcome(q, base.MaxTimestamp):
		if p.table.Unchanged(q.Footprint) {
			p.vouch(q)
		} else {
			p.answer(q, rpc.Reply{Time: p.newestCommit})
		}
	case isLate:
		p.answer(q, rpc.Reply{Status: rpc.Busy})
	default:
		p.leader.ProposeDeferred()
		p.Park(q)
	}
}

// isBackdated reports whether a prepare may have the timestamp that it asks for, by its owner's reservation. That counts
// only until its end is proposed. So in the log the record comes first, and no replica is ever without one of the two.
func (p *Participant) isBackdated(q *Request) bool {
	var spans []rpc.SpanItem
	for _, r := range p.table.Reservations() {
		if r.Owner == q.Owner && r.Time <= q.Time && !p.attempts.Get(r.Txn).resolving {
			spans = slices.Concat(spans, r.SpanItems)
		}
	}
	return spans != nil && q.LiesIn(spans)
}

// isOverdue reports whether a record has waited too long for its gateway.
func (p *Participant) isOverdue(record *locks.Prepared, earliest base.Timestamp) bool {
	age := earliest.Sub(max(record.Time, record.Txn.Time))
	if !record.Reserves() {
		return age > abandonedAfter
	}
	isAwaited := record.AwaitedSince != 0
	return age > reservedFor || isAwaited && (record.Yields || p.server.node.Now()-record.AwaitedSince > awaitedFor)
}

// AwaitReservations notes that something waits for those at or below a timestamp.
func (p *Participant) AwaitReservations(through base.Timestamp) {
	for _, r := range p.table.Reservations() {
		if r.Time <= through && r.AwaitedSince == 0 {
			r.AwaitedSince = p.server.node.Now()
		}
		p.leader.TickIn(waitersTick)
	}
}

// awaitsReservation reports whether a read or a Lock must wait for another transaction's to end.
func (p *Participant) awaitsReservation(q *Request) bool {
	at := q.Time
	if q.Kind == rpc.Lock { // which shows the newest row
		at = base.MaxTimestamp
	}
	if len(p.table.Reservations()) == 0 || !p.table.ReservedAgainst(q.Owner, q.Footprint, at) {
		return false
	}
	p.AwaitReservations(at)
	return true
}
