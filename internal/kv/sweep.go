package kv

import (
	"context"
	"iter"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// BulkReads is the part of a FullTxn that reports and other large reads use. None of it changes what a read returns.
type BulkReads interface {
	// Vouch takes at most one trip, after which reads of the spans at the present snapshot stay in this region if they
	// can. The spans are in order and apart, and only so many ranges of each are covered. With NoWait, it leaves out
	// the ranges in which it would have to wait for a commit.
	Vouch(ctx context.Context, spans []base.Span, ranges int, policy WaitPolicy) error
	// IsVouched reports whether Vouch has covered all of a span.
	IsVouched(span base.Span) bool
	// Survey lets Divide cut ranges that this node has no replica of. It may take a trip inside the region.
	Survey(ctx context.Context, spans []base.Span)
	// Divide cuts a span into pieces that each take some milliseconds to read, as far as that is known. It yields them in
	// order, and makes no trip.
	Divide(span base.Span) iter.Seq2[base.Span, PieceKind]
	// Sweep counts some keys as read at the snapshot, and returns the means for other goroutines to read them. It
	// returns nil if only Read can, as when the transaction has written some.
	Sweep(ctx context.Context, sets []KeySet) (Sweeper, error)
	// Foresee comes just before a query of a secondary index, whose rows the statement will then Get or Lock. It may
	// have those share the query's trip, and changes no result.
	Foresee(ctx context.Context, rows IndexedRows) error
}

// PieceKind is what Divide knows of a piece.
type PieceKind uint8

// The kinds.
const (
	PartOfRange    PieceKind = iota // this node has a replica, with more of the span than one piece takes
	SmallRange                      // this node has a replica, with no more of the span
	RangeElsewhere                  // this node has no replica, and does not know the size
	PartElsewhere                   // this node has no replica, and another has cut the range
	PieceKinds                      // how many there are
)

// Sweeper reads at one snapshot. It is safe for concurrent use, also beside its transaction.
type Sweeper interface {
	// Scan visits a set's rows in order. A key and a row are valid only during their visit. The filter has no tallies,
	// and need not be applied. If Scan meets any trouble, it returns the rest of the span, for Txn.Read to deal with.
	Scan(ctx context.Context, set KeySet, filter *row.Pushdown, visit func(base.Key, []byte) error) (base.Span, error)
	// ScanPage is Scan with no filter, but stops after about a millisecond's work. If it returns all of the span, it has
	// met trouble.
	ScanPage(ctx context.Context, set KeySet, visit func(base.Key, []byte) error) (base.Span, error)
	// Get runs those of some operations of that kind that it can, and marks them Done. Their keys must be in the sets.
	Get(ctx context.Context, ops []Op)
}
