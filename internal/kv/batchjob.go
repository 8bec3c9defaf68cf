package kv

import "context"

// BatchJobs is the part of a Txn that lets it read much of a busy table, and write, and still commit. Each method
// reports whether it has had its effect. Without that the transaction can go on.
type BatchJobs interface {
	// Fence waits briefly for the writers of some keys to end, and keeps others out until the transaction does. Like a
	// lock, it may have the statement start again at a later snapshot, and it may be lost. The commit checks all reads
	// as usual, so the transaction needs no lock to write a key there that it has read.
	Fence(ctx context.Context, sets []KeySet) (bool, error)
	// Reserve comes before any read or write. The transaction then commits at its snapshot, so nothing that it reads
	// can be out of date. It may lock and write only in the sets, or else it fails with ErrConflict. Meanwhile all
	// others wait who read or write there.
	Reserve(ctx context.Context, sets []KeySet) (bool, error)
}
