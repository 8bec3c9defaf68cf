package txn

import (
	"context"
	"errors"
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// This file confirms the reads of some tables at the present, and leaves the snapshot where it is. A leaseholder can only
// say that a row has been written since. If just some columns matter, the rows are then read at both times, and compared.

// A set with more rows or ranges than this is not compared, so any write to what has been read of it counts.
const mostComparedRows, mostComparedRanges = 10000, 64

var errTooManyToCompare = errors.New("too many rows to compare")

// ReadsHoldIn is as in kv.BatchJobs.
func (t *Txn) ReadsHoldIn(ctx context.Context, sets []kv.RowSet) bool {
	now, err := t.c.now(ctx)
	if err != nil {
		return false
	}
	reads, inPart := t.readsIn(sets...)
	if err := t.recheck(ctx, now.Latest, reads, inPart); !errors.Is(err, kv.ErrConflict) {
		return err == nil
	}
	return !slices.ContainsFunc(sets, func(set kv.RowSet) bool { return !t.columnsHold(ctx, now.Latest, set) })
}

// readsIn returns what has been read of some sets at the snapshot, and their entries that have been read in part.
func (t *Txn) readsIn(sets ...kv.RowSet) (within rpc.Footprint, inPart []*buffer.Entry) {
	reads := t.readsToRecheck()
	isWithin := func(key base.Key) bool {
		return slices.ContainsFunc(sets, func(set kv.RowSet) bool { return set.Span.Contains(key) && set.Only.Holds(key) })
	}
	for _, item := range reads.Items {
		if isWithin(item.Key) {
			within.Items = append(within.Items, item)
		}
	}
	for _, scan := range reads.SpanItems {
		if slices.ContainsFunc(sets, func(set kv.RowSet) bool { return set.Span.Overlaps(scan.Span) && !set.Only.IsApartFrom(scan.Only) }) {
			within.SpanItems = append(within.SpanItems, scan)
		}
	}
	return within, t.readInPart(isWithin)
}

// columnsHold reports whether what has been read of a set is known to hold at a timestamp, as far as it matters.
func (t *Txn) columnsHold(ctx context.Context, at base.Timestamp, set kv.RowSet) bool {
	reads, inPart := t.readsIn(set)
	if set.Columns == nil {
		return t.recheck(ctx, at, reads, inPart) == nil
	}
	// These may be from before the snapshot, so they are tested, and not compared with it.
	for i, e := range inPart {
		inPart[i] = new(*e)
		inPart[i].Tests = slices.DeleteFunc(slices.Clone(e.Tests), func(test row.Test) bool {
			return !slices.Contains(set.Columns, test.Operand.Column)
		})
	}
	if t.recheck(ctx, at, rpc.Footprint{}, inPart) != nil {
		return false
	} else if err := t.recheck(ctx, at, reads, nil); !errors.Is(err, kv.ErrConflict) {
		return err == nil
	}
	var spans []rpc.SpanItem
	for _, item := range reads.Items {
		spans = append(spans, rpc.SpanItem{Span: base.Point(item.Key), Only: set.Only})
	}
	for _, scan := range reads.SpanItems {
		if t.c.cfg.Router.LimitSpan(scan.Span, mostComparedRanges, false) != scan.Span {
			return false
		}
		spans = append(spans, rpc.SpanItem{Span: scan.Span, Only: set.Only})
	}
	then, err := t.columnsAt(ctx, t.view.snapshot, spans, set.Columns)
	if err != nil {
		return false
	}
	now, err := t.columnsAt(ctx, at, spans, set.Columns)
	return err == nil && maps.Equal(then, now)
}

// columnsAt returns the stored rows of some spans, each cut down to some columns. The transaction does not rely on them.
func (t *Txn) columnsAt(ctx context.Context, at base.Timestamp, spans []rpc.SpanItem, columns []row.Column) (map[base.Key]string, error) {
	call := route.NewCall(rpc.Scan)
	call.Time = at
	call.SpanItems = buffer.Joined(spans, 0)
	call.Limit = mostComparedRows + 1
	t.useReadLeases(call)
	rows := map[base.Key]string{}
	err := t.call(ctx, call, func(_ rpc.Footprint, reply *rpc.Reply) error {
		for _, stored := range reply.Rows {
			var kept []byte
			for f := range row.Fields(stored.Row) {
				if slices.Contains(columns, f.Column) {
					kept = row.Append(kept, f)
				}
			}
			rows[stored.Key] = string(kept)
		}
		if !reply.Rest.Empty() || len(rows) > mostComparedRows {
			return errTooManyToCompare
		}
		return nil
	})
	return rows, err
}
