package participant

import (
	"time"

	"regionfast/internal/kv/rpc"
)

// A large record can take many seconds to cross a slow link, and the entries after it wait. Their gateways cannot tell
// that from a lost majority, and would give up with no outcome. So the leaseholder tells them to go on waiting, for as
// long as the record's own gateway allows it.

// slowRecord is the ExtraTime from which a record counts as large. A gateway waits ten times as long in any case.
const slowRecord = time.Second

// allowForSize follows the admission of a record.
func (p *Participant) allowForSize(q *Request, a *attempt) {
	now := p.server.node.Now()
	a.sparedUntil = now + q.Allowance
	if extra := q.ExtraTime(); extra >= slowRecord {
		a.slowUntil = now + extra
		p.leader.TickIn(waitersTick)
	}
}

// askForPatience tells the gateways of all waiting requests that those are not lost.
func (p *Participant) askForPatience() {
	for _, a := range p.attempts.All() {
		for _, q := range a.waiting {
			if q.Kind == rpc.Prepare {
				p.answer(q, rpc.Reply{Status: rpc.Waiting})
			}
		}
	}
	for _, q := range p.parked {
		q.Arrived = p.server.node.Now()
		p.answer(q, rpc.Reply{Status: rpc.Waiting})
	}
	p.leader.TickIn(waitersTick)
}
