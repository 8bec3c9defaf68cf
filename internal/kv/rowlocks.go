package kv

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// RowUser is the part of a statement that rows are read for.
type RowUser interface {
	// UsedColumns returns all the stored columns that its answer depends on, or nil if that may be any.
	UsedColumns() []row.Column
}

// RowLocks is the part of a FullTxn for shared locks, and for giving locks up early. Txn.Do takes the exclusive ones.
type RowLocks interface {
	// Share locks rows that have been read, as FOR SHARE does: against Lock, but not against Share or a change that
	// commutes. If the transaction then draws, it commits only if it has kept those locks. So whoever has had one of the
	// rows to itself has seen every value that was drawn under it before. A speculative run cannot do both.
	// If it is not to wait, another's change counts as a lock. A key may be a row's base.KeyLock instead.
	// A row whose key is shared may have changed since the snapshot, if the user, who may be nil, cannot tell.
	Share(ctx context.Context, keys []base.Key, policy WaitPolicy, user RowUser) (skipped map[base.Key]bool, err error)
	// LockedBy is Share with SkipLocked, but returns the ID of a transaction that has the lock of each row that it skips.
	LockedBy(ctx context.Context, keys []base.Key) (map[base.Key]base.TxnID, error)
	// Retain follows Share or Lock. The transaction commits its writes only if it has kept the key's lock without a break,
	// and otherwise fails with ErrConflict. With Queueing.CountsOnLocks, so does one that writes nothing. It does nothing
	// for a key that is not really locked, as in a speculative run.
	Retain(key base.Key)
	// Unshare gives up a shared lock on which nothing rests any more, whether or not it has been retained or drawn under.
	Unshare(key base.Key)
	// Unlock gives up the lock of a key that the transaction has not written, and forgets what that lock showed.
	Unlock(key base.Key)

	// MayLockRows is false only if the transaction has the lock of no stored row among some keys.
	MayLockRows(KeySet) bool
	// NoteLock follows a lock that another transaction has taken for this one's client. As after its own locks, later
	// statements see all that had committed by then, or else the transaction fails with ErrConflict.
	NoteLock()
	// SetCourtesy holds for the transaction's waits for locks, until it is called again.
	SetCourtesy(Courtesy)
	// ID is zero until the transaction has asked for a lock, or tried to commit.
	ID() base.TxnID
}
