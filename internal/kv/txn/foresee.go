package txn

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// A look-up through a secondary index takes one trip for the entries, and another for their rows. But the replica in
// this region nearly always has the same entries. So the transaction peeks at those, and asks for their rows at once:
//
//	--peek at the index--> a replica near by    row 7
//	--get or lock row 7----------------> its leaseholder
//	--read the index-------------------> its leaseholder    row 7 again, which is at hand by now
//
// The peek only chooses what to ask for. An answer that the statement never needs is dropped, or its lock given back.

// maxForeseen bounds the spans of such a query, and the rows that are asked for.
const maxForeseen = 128

// foresight is the request for such rows.
type foresight struct {
	sideRequest
	locks bool
	asked rpc.Footprint
	rows  []rpc.Row // one for each item
}

// Foresee is as in kv.BulkReads.
func (t *Txn) Foresee(ctx context.Context, rows kv.IndexedRows) error {
	if t.job != nil || len(rows.Entries.Spans) > maxForeseen {
		return nil
	} else if speculative, err := t.speculates(ctx); speculative || err != nil {
		return err
	}
	first := rpc.Footprint{Items: []rpc.Item{{Key: rows.Entries.Spans[0].Start}}}
	index := t.c.cfg.Router.RangeOf(first.First())
	if index == nil || !t.c.cfg.Router.HasNearerReplica(index) || t.c.leases.Held().Of(first) != nil {
		return nil
	}
	t.dropForesight(ctx)
	snapshot, err := t.snapshotForRead(ctx)
	if err != nil || t.view.stale || t.vouchers() != nil { // such reads stay in this region in any case
		return err
	}
	request := rpc.Request{Kind: rpc.Get, Time: snapshot, Footprint: t.guessRows(ctx, rows)}
	if request.Empty() || rows.Locks && !t.readyEarlyLock(&request) {
		return nil
	}
	f := &foresight{locks: rows.Locks, asked: request.Footprint, rows: make([]rpc.Row, len(request.Items))}
	t.view.foresight = f
	f.start(t, request, func(share rpc.Footprint, reply *rpc.Reply) {
		copy(f.rows[f.asked.From(share.First()):], reply.Rows)
	})
	return nil
}

// guessRows returns the keys of the rows that a replica's entries name, and that the transaction knows nothing of.
func (t *Txn) guessRows(ctx context.Context, rows kv.IndexedRows) (keys rpc.Footprint) {
	q := rows.Entries
	call := newCall(rpc.Request{
		Kind: rpc.Scan, Flags: rpc.Stale | rpc.Peek, Time: t.view.snapshot.Add(-maxPeekLag),
		Limit: min(cmp.Or(q.Limit, maxForeseen), maxForeseen), Pushdown: q.Pushdown,
	})
	defer call.Free()
	call.Signal = t.taskSignal()
	if q.Reverse {
		call.Flags |= rpc.Reverse
	}
	for _, span := range q.Spans {
		span.End = max(span.End, span.Start.Next())
		call.SpanItems = append(call.SpanItems, rpc.SpanItem{Span: span, Only: q.Only})
	}
	take := func(_ rpc.Footprint, reply *rpc.Reply) error {
		for _, entry := range reply.Rows {
			key := rows.Table.RowKeyOf(entry.Key, entry.Row)
			if e, known := t.buf.Get(key); !known || !e.Matters() && !e.Asked {
				keys.Items = append(keys.Items, rpc.Item{Key: key})
			}
		}
		return nil
	}
	const fewRanges = 4
	bounds := call.Bounds()
	isNarrow := len(q.Spans) == 1 && t.c.cfg.Router.LimitSpan(bounds, fewRanges, false) == bounds || q.Spans[0].End == ""
	if !isNarrow || t.c.cfg.Router.Do(ctx, call, route.Handlers{Each: take}) != nil || len(keys.Items) > maxForeseen {
		return rpc.Footprint{}
	}
	slices.SortFunc(keys.Items, func(a, b rpc.Item) int { return cmp.Compare(a.Key, b.Key) })
	keys.Items = slices.CompactFunc(keys.Items, func(a, b rpc.Item) bool { return a.Key == b.Key })
	return keys
}

// readyEarlyLock turns a Get into a Lock, and reports whether that may be sent. It must be of one row and must not
// wait, so that it changes nothing in the order of the transaction's locks.
func (t *Txn) readyEarlyLock(request *rpc.Request) bool {
	now, ok := t.c.cfg.Clock.Now()
	if !ok || len(request.Items) > 1 || !t.isLocking() || !t.inStatement {
		return false
	}
	t.register(now.Latest)
	t.buf.Entry(request.First()).Asked = true
	request.Kind, request.Flags, request.Time, request.Owner = rpc.Lock, rpc.NoWait, now.Latest, t.owner
	request.Items[0].Mode = rpc.Write
	if holder := t.options.Holder; holder != nil {
		request.Party = holder.Party()
	}
	return true
}

// foreseen returns the answers to all of a Get or a Lock, with the timestamp at which they were asked for, or else nil.
func (t *Txn) foreseen(ctx context.Context, request *rpc.Request) (rows []rpc.Row, at base.Timestamp, _ error) {
	f := t.view.foresight
	if f == nil || f.locks != (request.Kind == rpc.Lock) || !f.locks && f.at != request.Time {
		return nil, 0, nil
	}
	isOther := func(it rpc.Item) bool {
		i := f.asked.From(it.Key)
		return i == len(f.rows) || f.asked.Items[i].Key != it.Key || f.asked.Items[i].Mode != it.Mode
	}
	if slices.ContainsFunc(request.Items, isOther) {
		return nil, 0, nil
	}
	if !f.await(ctx) || f.locks && !f.rows[0].Granted {
		return nil, 0, ctx.Err()
	}
	probe.Hit("a row has shared its index's trip")
	if f.locks {
		t.view.foresight = nil
	}
	for i := range request.Items {
		rows = append(rows, f.rows[f.asked.From(request.Items[i].Key)])
	}
	return rows, f.at, nil
}

// dropForesight forgets the rows that have been asked for, and gives back a lock that has been of no use.
func (t *Txn) dropForesight(ctx context.Context) {
	f := t.view.foresight
	t.view.foresight = nil
	if f != nil && f.locks && (!f.await(ctx) || f.rows[0].Granted) {
		t.withdraw(f.asked)
	}
}

// getOrForeseen is call for a Get at the snapshot.
func (t *Txn) getOrForeseen(ctx context.Context, call *route.Call, each func(rpc.Footprint, *rpc.Reply) error) error {
	rows, _, err := t.foreseen(ctx, &call.Request)
	if rows == nil && err == nil {
		return t.call(ctx, call, each)
	}
	defer call.Free()
	if err != nil {
		return err
	}
	return each(call.Footprint, &rpc.Reply{Rows: rows})
}
