package participant

import (
	"bytes"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// A long scan whose rows are all in the store leaves the shard after its first slice. A task of its own then reads them
// several times faster, and as bulk work, so that a report uses the cores of every node that has its rows.

// suitsTask reports whether a request is a scan that a task could go on with.
func (q *Request) suitsTask() bool {
	isWhole := q.Limit == 0 || q.Pushdown.Counts()
	return q.Kind == rpc.Scan && isWhole && len(q.SpanItems) == 1 && !q.staysOnShard &&
		q.Flags&(rpc.Reverse|rpc.NoWait|rpc.Peek) == 0
}

// vouchForOwnScan gives a long scan a voucher, once the store has all that it must see.
func (p *Participant) vouchForOwnScan(q *Request) {
	if q.gathered != nil && q.suitsTask() && !p.awaitsOutcome(q, q.Time) {
		q.Voucher = voucherOf(p.state)
	}
}

// Sift takes in a scan's next row, which is valid only during the call. It reports whether the reply has room for more.
func (q *Request) Sift(key base.Key, row []byte, written base.Timestamp) (hasRoom bool) {
	g := q.gathered
	g.reply.Examined++
	if q.Pushdown.KeepsRows() {
		row = bytes.Clone(row)
	}
	if q.Pushdown.Sift(string(key), row, &g.groups) {
		g.reply.Rows = append(g.reply.Rows, rpc.Row{Key: key.Clone(), Row: bytes.Clone(row), Written: written})
		g.bytes += len(key) + len(row)
	}
	return !q.isFull()
}

// Advance notes that Sift has had all the rows below a key. It returns the reply if that is due, and otherwise nil.
func (q *Request) Advance(to base.Key, now time.Duration) *rpc.Reply {
	rest := &q.SpanItems[0].Span
	rest.Start = to
	if rest.Empty() {
		return q.gathered.finish(base.Span{})
	} else if q.isFull() || q.overdue(now) {
		return q.gathered.finish(*rest)
	}
	return nil
}

// KeepOnShard is for a scan that a task could not finish.
func (q *Request) KeepOnShard() { q.staysOnShard = true }
