package kv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// Query is what Txn.Read is asked for.
type Query struct {
	Spans   []base.Span     // in ascending order, apart, and none empty
	Only    row.TableFilter // the other keys of the spans are neither returned nor relied on
	Limit   int             // on the rows returned; 0 is as many as fit in a few megabytes
	Reverse bool
	// SkipDeleting lets the ranges leave out the rows whose deletion is committing, and not wait for its outcome. It is for
	// SKIP LOCKED, in a transaction that writes nothing.
	SkipDeleting bool
	// Pushdown, if not nil, lets the ranges drop or count rows. They need not, so the caller must treat every
	// row that it gets as if there were no pushdown. With tallies, the order and the limit mean nothing.
	Pushdown *row.Pushdown
}

// Bounds returns the smallest span that holds all of a query's, of which there must be one.
func (q Query) Bounds() base.Span {
	return base.Span{Start: q.Spans[0].Start, End: q.Spans[len(q.Spans)-1].End}
}

// IndexedRows is the rows that some entries of a secondary index name.
type IndexedRows struct {
	// Entries is the query of the index. A span with no end is one key.
	Entries Query
	Table   interface {
		RowKeyOf(entry base.Key, value []byte) base.Key
	}
	Locks bool // they will be locked, and not read
}

// Page is some of the answer to a Query. It may have no rows, and yet a Rest.
type Page struct {
	Rows   []Pair
	Groups []row.Group // the same group may come more than once
	Rest   []base.Span // what is still to be read

	Examined int // how many rows the ranges have looked at for it, if that is known
}

// ScanBy is Txn.Scan for whoever has a Txn.Read.
func ScanBy(ctx context.Context, read func(context.Context, Query) (Page, error), span base.Span, limit int, reverse bool) (_ []Pair, rest base.Span, _ error) {
	if span.Empty() {
		return nil, rest, nil
	}
	page, err := read(ctx, Query{Spans: []base.Span{span}, Limit: limit, Reverse: reverse})
	if len(page.Rest) > 0 {
		rest = page.Rest[0]
	}
	return page.Rows, rest, err
}

// ScanTable is a forward Txn.Scan for the rows that the filter picks.
func ScanTable(
	ctx context.Context, txn Txn, span base.Span, only row.TableFilter, limit int,
) ([]Pair, base.Span, error) {
	read := func(ctx context.Context, q Query) (Page, error) {
		q.Only = only
		return txn.Read(ctx, q)
	}
	return ScanBy(ctx, read, span, limit, false)
}
