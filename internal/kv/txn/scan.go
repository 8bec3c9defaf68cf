package txn

import (
	"cmp"
	"context"
	"math"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

const (
	// A scan asks at most maxFan ranges at once, each for up to a megabyte. Totals are small, so for them it asks more.
	firstFan, maxFan, totalsFan = 64, 512, 16384
	// spansPerFan turns that into a number of spans, most of which are short.
	spansPerFan, fewestSpans = 4, 16
)

// scanPace is what a transaction's scans have learned about how much to ask for at once.
type scanPace struct {
	examined   int                      // see kv.Page; of the page that is being read
	fan        int                      // how many ranges the next one asks
	manyGroups bool                     // a range has had more than fit in a small reply
	cuts       map[base.Span][]base.Key // see survey.go
}

// Scan reads a page of a span.
func (t *Txn) Scan(ctx context.Context, span base.Span, limit int, reverse bool) ([]kv.Pair, base.Span, error) {
	return kv.ScanBy(ctx, t.Read, span, limit, reverse)
}

// Read reads a page of some spans.
func (t *Txn) Read(ctx context.Context, q kv.Query) (page kv.Page, err error) {
	if err := t.account(); err != nil || len(q.Spans) == 0 {
		return page, err
	}
	changed := t.noteEntriesRead(&q)
	if speculative, err := t.speculates(ctx); err != nil {
		return page, err
	} else if speculative {
		return t.peekPage(ctx, q, changed)
	}
	if _, err := t.lock(ctx, changed, kv.Wait); err != nil {
		return page, err
	}
	t.scans.examined = 0
	defer func() { page.Examined = t.scans.examined }()
	if q.Pushdown.Counts() {
		if page, err = t.readTotals(ctx, q); err != nil {
			return page, err
		}
		return page, t.confirmHiddenLocks(ctx)
	}
	stored, covered, err := t.readRows(ctx, q)
	if err != nil {
		return page, err
	}
	page, covered = t.makePage(q, stored, covered)
	t.noteRead(covered.Clip(q.Spans), q.Only)
	return page, t.confirmHiddenLocks(ctx)
}

// noteEntriesRead marks the buffer's entries that a query covers, and returns those that have deltas. If any has been
// written, it takes the tallies off the query.
func (t *Txn) noteEntriesRead(q *kv.Query) (changed []*buffer.Entry) {
	for _, span := range q.Spans {
		t.buf.EachEntry(span, func(e *buffer.Entry) {
			if !q.Only.Holds(e.Key) {
				return
			}
			e.NoteRead()
			if e.Delta != nil {
				changed = append(changed, e)
			}
			if (e.Delta != nil || e.Put) && q.Pushdown.Counts() { // the range would count the row as it was
				q.Pushdown = &row.Pushdown{Clauses: q.Pushdown.Clauses}
			}
		})
	}
	return changed
}

// makePage takes the result of readRows. It also returns the part of covered that the page depends on.
func (t *Txn) makePage(q kv.Query, stored []kv.Pair, covered base.Span) (page kv.Page, _ base.Span) {
	page.Rows = t.buf.WithWrites(stored, covered.Clip(q.Spans), q.Only)
	if q.Reverse {
		slices.Reverse(page.Rows)
	}
	if q.Limit > 0 && len(page.Rows) >= q.Limit {
		page.Rows = page.Rows[:q.Limit]
		if q.Reverse {
			covered.Start = page.Rows[q.Limit-1].Key
		} else {
			covered.End = page.Rows[q.Limit-1].Key.Next()
		}
	}
	page.Rest = (base.Span{Start: covered.End, End: base.MaxKey}).Clip(q.Spans)
	if q.Reverse {
		page.Rest = base.Span{End: covered.Start}.Clip(q.Spans)
	}
	return page, covered
}

func (t *Txn) noteRead(spans []base.Span, only row.TableFilter) {
	// A scan does not say when the rows that it lacks were deleted.
	t.noteShownFrom(t.view.snapshot)
	t.buf.NoteSpans(spans, only)
	t.noteSpansUsed(spans, only)
}

// reach returns the span of keys, at one end of the spans, that one call is to cover.
func (t *Txn) reach(q kv.Query, fan, spans int) base.Span {
	all := q.Bounds()
	for i := range min(spans, len(q.Spans)) {
		if q.Reverse {
			i = len(q.Spans) - 1 - i
		}
		part := t.c.cfg.Router.LimitSpan(q.Spans[i], fan, q.Reverse)
		if q.Reverse {
			all.Start = part.Start
		} else {
			all.End = part.End
		}
		if part != q.Spans[i] {
			break
		}
	}
	return all
}

// ask sends a query for some of its keys, and passes each range's answer on. It may do that twice.
func (t *Txn) ask(ctx context.Context, q kv.Query, asked base.Span, each func(rpc.Footprint, *rpc.Reply)) error {
	var part rpc.Footprint
	for _, span := range asked.Clip(q.Spans) {
		part.SpanItems = append(part.SpanItems, rpc.SpanItem{Span: span, Only: q.Only})
	}
	call, err := t.readCall(ctx, rpc.Scan)
	if err != nil {
		return err
	}
	call.Footprint = part
	call.Limit = q.Limit
	call.Pushdown = q.Pushdown
	if q.Pushdown.Counts() { // totals are small, and the leaseholders of all regions share the work
		call.Vouchers = nil
		t.useReadLeases(call)
	}
	if q.Reverse {
		call.Flags |= rpc.Reverse
	}
	if q.SkipDeleting {
		call.Flags |= rpc.NoWait
	}
	return t.call(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		t.scans.examined += reply.Examined
		each(share, reply)
		return nil
	})
}

func appendPairs(pairs []kv.Pair, rows []rpc.Row) []kv.Pair {
	pairs = slices.Grow(pairs, len(rows))
	for _, r := range rows {
		pairs = append(pairs, kv.Pair{Key: r.Key, Row: r.Row, Written: r.Written})
	}
	return pairs
}

// readRows returns the stored rows, in ascending order, of a span at one end of the spans.
func (t *Txn) readRows(ctx context.Context, q kv.Query) (rows []kv.Pair, covered base.Span, err error) {
	if t.vouchers() != nil {
		if _, err := t.snapshotForRead(ctx); err != nil { // which may move up, and leave the vouchers behind
			return nil, covered, err
		}
		if rows, covered, ok := t.readDirectly(ctx, q); ok {
			return rows, covered, nil
		}
	}
	fan := cmp.Or(t.scans.fan, firstFan)
	spans := max(fan*spansPerFan, fewestSpans)
	if q.Limit > 0 && q.SkipDeleting { // a queue's tail may be far from its head, and be waiting for inserts
		fan = cmp.Or(t.scans.fan, 1)
	} else if q.Limit > 0 {
		fan = cmp.Or(t.scans.fan, 2)
	}
	asked := t.reach(q, fan, spans)
	covered = asked
	bytes := 0
	room := t.c.cfg.Sizes.Page() / 2
	err = t.ask(ctx, q, asked, func(_ rpc.Footprint, reply *rpc.Reply) {
		rows = appendPairs(rows, reply.Rows)
		for i := range reply.Rows {
			bytes += len(reply.Rows[i].Key) + len(reply.Rows[i].Row)
		}
		if reply.Rest.Empty() {
		} else if q.Reverse {
			covered.Start = max(covered.Start, reply.Rest.End)
		} else {
			covered.End = min(covered.End, reply.Rest.Start)
		}
		if bytes > 2*room { // hundreds of ranges may each send a page
			rows, covered, bytes = trimmed(within(rows, covered), covered, room, q.Reverse)
		}
	})
	// What came from beyond a full page is wasted, so ask fewer ranges next time.
	if covered != asked && q.Limit == 0 {
		t.scans.fan = max(fan/8, 1)
	} else if covered == asked && asked != q.Bounds() {
		t.scans.fan = min(fan*4, maxFan)
	}
	return within(rows, covered), covered, err
}

// within returns the rows that are in a span, in ascending order, and each once.
func within(rows []kv.Pair, span base.Span) []kv.Pair {
	rows = slices.DeleteFunc(rows, func(p kv.Pair) bool { return !span.Contains(p.Key) })
	slices.SortFunc(rows, func(a, b kv.Pair) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(rows, func(a, b kv.Pair) bool { return a.Key == b.Key })
}

// trimmed ends a span where the rows that a scan comes to first fill some room. It keeps one at least.
func trimmed(rows []kv.Pair, span base.Span, room int, reverse bool) (_ []kv.Pair, _ base.Span, bytes int) {
	for kept := range rows {
		next := kept
		if reverse {
			next = len(rows) - 1 - kept
		}
		if bytes >= room && reverse {
			span.Start = rows[next].Key.Next()
			return slices.Delete(rows, 0, next+1), span, bytes
		} else if bytes >= room {
			span.End = rows[next].Key
			return slices.Delete(rows, next, len(rows)), span, bytes
		}
		bytes += len(rows[next].Key) + len(rows[next].Row)
	}
	return rows, span, bytes
}

// readTotals keeps every range's answer, whether or not the ranges before it have finished.
func (t *Txn) readTotals(ctx context.Context, q kv.Query) (page kv.Page, err error) {
	type piece struct {
		base.Span
		reply *rpc.Reply
	}
	var pieces []piece
	q.Limit = 0
	q.Reverse = false
	asked := t.reach(q, totalsFan, maxFan*spansPerFan)
	// Many groups come in whole pages, from as many ranges as rows do.
	if grouped := q.Pushdown.Group.Any(); grouped && t.scans.manyGroups {
		q.Limit, asked = math.MaxInt32, t.reach(q, firstFan, firstFan)
	} else if grouped {
		asked = t.reach(q, totalsFan/4, maxFan)
	}
	err = t.ask(ctx, q, asked, func(share rpc.Footprint, reply *rpc.Reply) {
		pieces = append(pieces, piece{share.Bounds(), new(*reply)})
		if !reply.Rest.Empty() {
			pieces[len(pieces)-1].End = reply.Rest.Start
		}
	})
	if err != nil {
		return page, err
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.Start, b.Start) })
	var done base.Key
	for _, p := range pieces {
		if p.Start < done {
			continue // it was asked twice, and must count once
		}
		page.Rest = append(page.Rest, base.Span{Start: done, End: p.Start}.Clip(q.Spans)...)
		page.Rows = appendPairs(page.Rows, p.reply.Rows)
		page.Groups = append(page.Groups, p.reply.Groups...)
		done = p.End
		t.scans.manyGroups = t.scans.manyGroups || len(p.reply.Groups) > 1 && !p.reply.Rest.Empty()
		t.noteRead(p.Clip(q.Spans), q.Only)
	}
	page.Rest = append(page.Rest, base.Span{Start: done, End: base.MaxKey}.Clip(q.Spans)...)
	return page, nil
}
