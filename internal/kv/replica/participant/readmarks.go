package participant

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// A gateway beside the leaseholder stamps its requests some 30 ms ahead of the true time. If a distant gateway's record
// had to go above all of those, that gateway would wait 30 ms longer for its timestamp to be past. So what may be ahead
// of the true time binds no more than it must:
//
//	a read of a few keys or spans      binds the records that name those keys (readMarks)
//	an undecided record                binds none: it keeps its rivals out, and the others may commit in any order
//	a commit, which is past            binds the whole range (lease.Holder.Floor), as does everything else

// readMarks remembers how late each key of a shard has been read, in a fixed amount of memory. It errs only by
// answering too late a timestamp. The zero value knows of no read.
type readMarks struct {
	// A key has two slots in one cache line. A read raises both, so the lower is still high enough.
	keys [512][8]base.Timestamp

	spans     [64]spanMark   // the latest that were read, as a ring
	next      int            // the place of the next one
	forgotten base.Timestamp // the highest of those that have left the ring
}

type spanMark struct {
	at   base.Timestamp
	span base.Span
}

// slots has no random seed, so that a simulation repeats. Keys that are made to collide cost a commit 30 ms at most.
func (m *readMarks) slots(key base.Key) (first, second *base.Timestamp) {
	hash := xxhash.Sum64String(string(key))
	line := &m.keys[(hash>>6)%uint64(len(m.keys))]
	return &line[hash%8], &line[(hash>>3)%8]
}

// note takes in a read.
func (m *readMarks) note(read rpc.Footprint, at base.Timestamp) {
	for i := range read.Items {
		first, second := m.slots(read.Items[i].Key)
		*first = max(*first, at)
		*second = max(*second, at)
	}
	for i := range read.SpanItems {
		m.forgotten = max(m.forgotten, m.spans[m.next].at)
		m.spans[m.next] = spanMark{at, read.SpanItems[i].Span}
		m.next = (m.next + 1) % len(m.spans)
	}
}

// above returns a timestamp that is at least lowest, and above every read of the items' keys.
func (m *readMarks) above(items []rpc.Item, lowest base.Timestamp) base.Timestamp {
	lowest = max(lowest, m.forgotten+1)
	for i := range items {
		first, second := m.slots(items[i].Key)
		lowest = max(lowest, min(*first, *second)+1)
	}
	for i := range m.spans {
		mark := &m.spans[i]
		if mark.at >= lowest && slices.ContainsFunc(items, func(it rpc.Item) bool { return mark.span.Contains(it.Key) }) {
			lowest = mark.at + 1
		}
	}
	return lowest
}

// fewSpans is the most that a read has whose spans are remembered one by one.
const fewSpans = 4

// serveReadOf is ServeRead for a request that sees only the keys and spans that it names.
func (p *Participant) serveReadOf(q *Request) {
	if q.markedIn == p.table && q.markedAt == q.Time { // it has waited
		return
	}
	q.markedIn = p.table
	q.markedAt = q.Time
	q.decided = locks.Progress{}
	if q.Time <= p.lease.Floor() || len(q.Items) > fewItems || len(q.SpanItems) > fewSpans {
		p.ServeRead(q.Time)
		return
	}
	p.server.marks.note(q.Footprint, q.Time)
	p.newestMark = max(p.newestMark, q.Time)
	p.lease.ServeKeys(q.Time)
	p.reportServed(q.Time)
}

// timestampFor returns the lowest timestamp at which a record may be prepared.
func (p *Participant) timestampFor(record *state.PreparedTxn) base.Timestamp {
	lowest := max(record.Txn.Time, p.leader.NextClosed()+1)
	aboveAll := max(lowest, p.lease.MaxUsed()+1)
	if aboveAll == lowest || len(record.Items) > fewItems || len(record.SpanItems) > 0 {
		return aboveAll
	}
	lowest = max(lowest, p.lease.Floor()+1, p.server.node.GCThreshold()+1)
	if p.newestMark >= lowest {
		lowest = min(p.server.marks.above(record.Items, lowest), p.newestMark+1)
	}
	return min(lowest, aboveAll)
}
