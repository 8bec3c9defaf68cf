package kv

import (
	"context"

	"regionfast/internal/base"
)

// Validation is the part of a FullTxn that makes sure of its reads, for a caller that shows results before the commit.
type Validation interface {
	// Validate makes sure that everything the transaction has been told so far held at one timestamp: its snapshot
	// reads, the rows that it has locked, whether its changes were made, and that its idempotency key is unused.
	// Otherwise it fails with ErrConflict or ErrKeyUsed. The caller must validate before it shows a client a result or
	// an error, unless Commit has succeeded. It checks assumptions only in a transaction that speculates.
	Validate(ctx context.Context) error
	// Validated reports whether Validate would succeed without a trip, as it does unless others write the same rows.
	Validated() bool
	// WillPrepare reports whether Commit has anything to do, and so will take a timestamp and ask the Guard.
	WillPrepare() bool

	// KeepReads says that what has been read so far is used beyond the running statement, by a cursor or by the
	// client. If the statement starts again, those reads are not undone, and must still hold.
	KeepReads()
	// RelyOn counts some keys as read at the snapshot, which must have been taken. The caller reads them in other
	// transactions, at any later times. It makes no trip.
	RelyOn(KeySet)

	// FixSnapshot keeps the snapshot, which must have been taken, where it is. Whatever would move it up fails with
	// ErrConflict instead. False lets it move again.
	FixSnapshot(fixed bool)
	// DefersSnapshot reports whether all reads will be at or above a timestamp with no call of Snapshot, which would wait
	// for the clock's witnesses. A run that peeks and then writes leaves those to its commit.
	DefersSnapshot(atLeast base.Timestamp) bool
}
