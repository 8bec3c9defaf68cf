package kv

import (
	"context"

	"regionfast/internal/kv/row"
)

// RowSet is some keys, and the part of their rows that matters.
type RowSet struct {
	KeySet
	// Columns, if not nil, are all that matter, beside which of the keys have rows. They may be none.
	Columns []row.Column
}

// BatchJobs is the part of a FullTxn that lets it read much of a busy table, and write, and still commit. Fence and
// Reserve report whether they have had their effect. Without that the transaction can go on.
type BatchJobs interface {
	// Fence waits briefly for the writers of some keys to end, and keeps others out until the transaction does. Like a
	// lock, it may have the statement start again at a later snapshot, and it may be lost. The commit checks all reads
	// as usual, so the transaction needs no lock to write a key there that it has read.
	Fence(ctx context.Context, sets []KeySet) (bool, error)
	// FenceLifter returns a function that takes the fences so far down. Any goroutine may call that, at any time.
	FenceLifter() func()
	// Restart returns the error with which the running Statement starts again at a later snapshot, or nil outside one.
	Restart() error
	// ReadsHold reports whether what earlier statements have read is known to hold at the present. It changes nothing, so
	// Catalog.Refresh may call it.
	ReadsHold(ctx context.Context) bool
	// TryAdvance moves the snapshot to the present if all reads hold there, and reports whether it has.
	TryAdvance(ctx context.Context) bool
	// ReadsHoldIn is ReadsHold for all that it has read of some sets of keys. It comes between statements. It may
	// overlook a change to the columns that do not matter.
	ReadsHoldIn(ctx context.Context, sets []RowSet) bool
	// ForgetReads validates a transaction that has written nothing, and has read all that it will. It then counts as at
	// its snapshot, so the commit checks none of those reads. Only writes that no client can read may follow.
	ForgetReads(ctx context.Context) error
	// Reserve comes before any read or write. The transaction then commits at its snapshot, so nothing that it reads
	// can be out of date. It may lock and write only in the sets, or else it fails with ErrConflict. Meanwhile all
	// others wait who read or write there. A reservation that yields ends as soon as one does.
	Reserve(ctx context.Context, sets []KeySet, yields bool) (bool, error)
}
