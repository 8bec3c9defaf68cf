package kv

import (
	"iter"

	"regionfast/internal/base"
	"regionfast/internal/kv/sorted"
)

// WriteBuffer is the part of a FullTxn that adds to its buffered writes in bulk, lists them, and undoes them.
type WriteBuffer interface {
	// Savepoint marks the present state of the writes, and RollbackTo returns to it. Locks stay.
	Savepoint() Savepoint
	RollbackTo(Savepoint)
	// WrittenSince reports whether a key has a write that RollbackTo would undo.
	WrittenSince(Savepoint, base.Key) bool
	// Hide has reads see the writes as they were at a savepoint, until show is called. Meanwhile the caller must only
	// read. If show fails, which it does with ErrConflict, so must the statement.
	Hide(since Savepoint) (show func() error)

	// Writes yields the key of each write that RollbackTo(0) would undo, in order, with the savepoint just before it.
	Writes() iter.Seq2[Savepoint, base.Key]
	// Holds reports whether the transaction has written, or asked to lock, any key of the span.
	Holds(span base.Span) bool
	// NextStep begins another step of the commit, and returns its number: see Trail. The step that it ends is taken to
	// have closed with the writes of some keys, in the order given. No savepoint in use may be later than those writes.
	NextStep(closing ...base.Key) Step

	// Ingest is Put for many rows, at a small part of the cost. Only more of it and Commit may follow, since the
	// transaction does not see these rows, and RollbackTo does not undo them. It must use their keys in no other way.
	// Commit does not wait for those keys, and fails with an OccupiedError if they are not vacant. If Ingest fails, the
	// transaction must be rolled back.
	Ingest(rows sorted.Block, vacancy Vacancy) error
	// SetBarrier makes this transaction a schema change of the span: see Catalog.
	SetBarrier(span base.Span)
}
