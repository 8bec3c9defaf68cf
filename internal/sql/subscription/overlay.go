package subscription

import (
	"cmp"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// This file reads a table whose parts have been given up, at a snapshot that cannot move past their undoing. A key whose
// version there is a part has the row from before the first part, and any other key has its own.

// mayOverlay requires that the transaction has no write of its own to lay over the old rows in turn.
func (s *shield) mayOverlay(x withheldIndex) bool {
	return !x.table.IsTakingParts() && !s.Holds(x.Span()) && s.reader.BarSpeculation()
}

// partsAmong returns a Get for each of some keys whose version at the snapshot is a part.
func (s *shield) partsAmong(ctx context.Context, x withheldIndex, keys []base.Key) (all []kv.Op, _ error) {
	if !s.mayOverlay(x) { // the read has waited for a turn at its key
		return nil, errSnapshotStays
	}
	at, err := s.Snapshot(ctx, x.table.Withholding.Undoing.Until)
	if err != nil {
		return nil, err
	}
	for spans := x.pointsOf(keys); len(spans) > 0; {
		parts, rest, err := x.findParts(ctx, spans, at, bytesAtOnce)
		if err != nil {
			return nil, err
		}
		all = append(all, parts...)
		spans = rest
	}
	return all, nil
}

// overlayGets corrects what some operations have just read of an index.
func (s *shield) overlayGets(ctx context.Context, x withheldIndex, ops []kv.Op, keys []base.Key) error {
	parts, err := s.partsAmong(ctx, x, keys)
	if err != nil || parts == nil {
		return err
	}
	then := x.before()
	defer then.Rollback()
	if err := then.Do(ctx, parts); err != nil {
		return err
	}
	old := byKey(parts)
	for i := range ops {
		if get := old[ops[i].Key]; get != nil {
			ops[i].Row = slices.Clone(get.Row)
			ops[i].Written = get.Written
		}
	}
	return nil
}

func byKey(ops []kv.Op) map[base.Key]*kv.Op {
	found := make(map[base.Key]*kv.Op, len(ops))
	for i := range ops {
		found[ops[i].Key] = &ops[i]
	}
	return found
}

// overlayRead merges a page of the snapshot with one from before the parts, as far as both reach.
func (s *shield) overlayRead(ctx context.Context, x withheldIndex, q kv.Query) (kv.Page, error) {
	q.Pushdown = nil // it would count the parts
	q.SkipDeleting = false
	page, err := s.FullTxn.Read(ctx, q)
	if err != nil {
		return page, err
	}
	then := x.before()
	defer then.Rollback()
	old, err := then.Read(ctx, q)
	if err != nil {
		return old, err
	}
	reach := reachOf(q, page).Intersect(reachOf(q, old))
	var keys []base.Key
	for _, r := range old.Rows {
		if reach.Contains(r.Key) {
			keys = append(keys, r.Key)
		}
	}
	parts, err := s.partsAmong(ctx, x, keys)
	if err != nil {
		return kv.Page{}, err
	}

	var rows []kv.Pair
	undoing := x.table.Withholding.Undoing
	for _, r := range page.Rows {
		if reach.Contains(r.Key) && (r.Written <= undoing.Since || r.Written > undoing.Until) {
			rows = append(rows, r)
		}
	}
	replaced := byKey(parts)
	for _, r := range old.Rows {
		if replaced[r.Key] != nil {
			rows = append(rows, r)
		}
	}
	return pageOf(q, rows, reach), nil
}

// reachOf returns the keys for which a page has the whole answer to its query.
func reachOf(q kv.Query, page kv.Page) base.Span {
	reach := q.Bounds()
	if n := len(page.Rest); n > 0 && q.Reverse {
		reach.Start = page.Rest[n-1].End
	} else if n > 0 {
		reach.End = page.Rest[0].Start
	}
	return reach
}

// pageOf takes all of a query's rows within some reach, in any order.
func pageOf(q kv.Query, rows []kv.Pair, reach base.Span) kv.Page {
	slices.SortFunc(rows, func(a, b kv.Pair) int { return cmp.Compare(a.Key, b.Key) })
	if q.Reverse {
		slices.Reverse(rows)
	}
	if q.Limit > 0 && len(rows) > q.Limit {
		rows = rows[:q.Limit]
		reach = base.Point(rows[q.Limit-1].Key) // only its far end counts
	}
	rest := q.Bounds()
	if q.Reverse {
		rest.End = reach.Start
	} else {
		rest.Start = reach.End
	}
	return kv.Page{Rows: rows, Rest: rest.Clip(q.Spans)}
}
