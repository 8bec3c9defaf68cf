package participant

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// findCeiling says from which key on a span is vacant. It waits for nothing, since it can always name a higher one.
func (p *Participant) findCeiling(q *Request) {
	var vacant base.Span
	if len(q.SpanItems) == 1 && !p.table.Ingesting(q.Footprint, base.MaxTimestamp) {
		vacant = p.table.VacantEnd(q.SpanItems[0].Span, q.Time)
	}
	if vacant.Empty() {
		p.answer(q, rpc.Reply{})
		return
	}
	read := rpc.Footprint{SpanItems: []rpc.SpanItem{{Span: vacant}}}
	if observer := p.server.Observer; observer != nil {
		observer.Reads(read, q.Time)
	}
	p.answer(q, rpc.Reply{Rest: vacant, Time: p.server.node.GCThreshold()}) // a deletion from before then may be gone
}
