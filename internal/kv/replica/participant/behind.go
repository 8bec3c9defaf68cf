package participant

import (
	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/rpc"
)

// An exact commit has one timestamp, or none: see kv/txn/exact.go. If each of its ranges refused it for being late, a
// node that stalled for 100 ms would have all its transfers run twice, and so stall again. But the rules by which a
// record lies above the present only save work. One that is late is looked at key by key:
//
//	key a   read at 40, written at 45                   a record at 50 may have a,
//	key b                               written at 60   but not b

// mayLieBehind reports whether an exact record can have its timestamp, although the range has moved on from that.
func (p *Participant) mayLieBehind(q *Request) bool {
	switch at := q.Time; {
	case len(q.Items) > fewItems || len(q.SpanItems) > 0 || at < q.Txn.Time:
	case at <= p.lease.ReadFloor() || at <= p.server.node.GCThreshold():
	case at <= p.newestMark && p.server.marks.above(q.Items, at) > at:
	case p.table.WrittenFrom(q.Items, at):
	case p.leader.Reopen(at):
		probe.Hit("an exact record lies behind its range")
		return true
	}
	return false
}

// serveCommit has later records go above a commit. Where that has only read, it leaves no version to say so.
func (p *Participant) serveCommit(record rpc.Footprint, at base.Timestamp) {
	onlyWrites := len(record.SpanItems) == 0
	for i := 0; i < len(record.Items) && onlyWrites; i++ {
		onlyWrites = record.Items[i].Writes()
	}
	if onlyWrites {
		p.lease.ServeWrites(at)
	} else {
		p.lease.Serve(at)
	}
}
