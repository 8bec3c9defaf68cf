package backup

import (
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// A page that has reached manyRows is given room for usualPageBytes at once.
const manyRows, usualPageBytes = 256, 224 << 10

// readPage returns some rows from the start of a span, and the rest of that. It reads as a report does, from a replica's
// store and beside its shard. Only if that meets trouble does it ask a shard, for at most so many rows.
func readPage(ctx context.Context, txn kv.FullTxn, span base.Span, limit int) (page rowBlock, rest base.Span, _ error) {
	set := kv.KeySet{Span: span}
	if err := txn.Vouch(ctx, []base.Span{span}, 1, kv.Wait); err != nil {
		return page, span, err
	}
	sweeper, err := txn.Sweep(ctx, []kv.KeySet{set})
	if err != nil {
		return page, span, err
	}
	if sweeper != nil {
		rest, err = sweeper.ScanPage(ctx, set, func(key base.Key, value []byte) error {
			if page.rows == manyRows {
				page.data = slices.Grow(page.data, usualPageBytes)
				page.lengths = slices.Grow(page.lengths, usualPageBytes/7)
			}
			if value == nil {
				value = []byte{}
			}
			page.add(key, value)
			return nil
		})
		if rest != span || err != nil {
			return page, rest, err
		}
	}
	found, rest, err := txn.Scan(ctx, span, limit, false)
	for _, r := range found {
		page.add(r.Key, r.Row)
	}
	return page, rest, err
}

// cutEvenly cuts a span into at most so many parts of about the same size.
func cutEvenly(ctx context.Context, txn kv.FullTxn, span base.Span, parts int) (spans []base.Span) {
	txn.Survey(ctx, []base.Span{span})
	var pieces []base.Span
	for piece := range txn.Divide(span) {
		pieces = append(pieces, piece)
	}
	for some := range slices.Chunk(pieces, 1+len(pieces)/max(parts, 1)) {
		spans = append(spans, bounds(some))
	}
	return spans
}
