package participant

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// vouchWithin is how long a Vouch waits for outcomes before it is answered with no voucher. It may name keys that will
// never be read, so it must not wait for ever for a transaction that may itself be waiting for the reader.
const vouchWithin = 700 * time.Millisecond

// vouch answers once the log has the outcome of every record that could write the request's spans at or below its
// timestamp. The caller has seen to it that no more such records can come.
func (p *Participant) vouch(q *Request) {
	if !p.awaitsOutcome(q, q.Time) {
		p.server.Vouch(q, p.state)
	} else if q.Flags&rpc.NoWait != 0 || p.server.node.Now()-q.Arrived > vouchWithin {
		probe.Hit("a leaseholder declines to vouch")
		p.answer(q, rpc.Reply{})
	} else {
		p.leader.ProposeDeferred()
		p.Park(q)
	}
}

func (p *Participant) awaitsOutcome(q *Request, at base.Timestamp) bool {
	if p.table.ReservedAgainst(q.Owner, q.Footprint, at) {
		return true
	}
	for _, a := range p.attempts.All() {
		if a.prepared != nil && a.prepared.Time <= at && mayWrite(a.prepared.Footprint, q.SpanItems) {
			return true
		}
	}
	return false
}

// mayWrite reports whether a record may change a row of some spans.
func mayWrite(record rpc.Footprint, spans []rpc.SpanItem) bool {
	return slices.ContainsFunc(spans, func(asked rpc.SpanItem) bool {
		for block := range record.Blocks {
			if block.Span.Overlaps(asked.Span) {
				return true
			}
		}
		within := record.Items[record.From(asked.Span.Start):record.From(asked.Span.End)]
		return slices.ContainsFunc(within, func(it rpc.Item) bool { return it.Writes() })
	})
}

// Vouch answers a request of that kind. The caller knows that the state has every write that it asks about.
func (s *Server) Vouch(q *Request, applied *state.State) {
	s.Answer(q, rpc.Reply{Voucher: voucherOf(applied)})
}

func voucherOf(applied *state.State) *rpc.Voucher {
	d := applied.Descriptor
	return &rpc.Voucher{Range: d.ID, Generation: d.Generation, Term: applied.AppliedTerm, Index: applied.Applied}
}
