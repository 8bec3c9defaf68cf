package kv

import (
	"context"

	"regionfast/internal/base"
)

// DrawOrder is the part of a FullTxn that has transactions commit in the order of the values that they draw from a
// sequence, or read from a clock, while they hold the same row.
type DrawOrder interface {
	// Newest returns a timestamp at or above the commit of every row that the transaction has been shown, even by a
	// nearby replica. For a member of a group, that leaves out the rows which other members have written.
	Newest(ctx context.Context) (base.Timestamp, error)
	// HoldRows comes before Newest and a draw. The transaction's changes so far cease to commute, so that it takes turns
	// with the others that draw under the same rows, and is not refused for them.
	HoldRows(ctx context.Context) error
	// Drew says that the transaction has taken a place in a sequence's order, behind all that have committed, or will, up to a
	// timestamp. It commits above that, and only if no later one has written a row that it has been shown so far, even
	// with the same contents, or has drawn from the sequence under a row that both had locked or changed by then. A
	// group's earlier members count as behind it if it has seen their writes. Commit succeeds only once the timestamp is
	// past, even if nothing is written.
	Drew(sequence base.Key, behind base.Timestamp)
	// ReadClock comes just before the transaction reads a wall clock. It is HoldRows and Drew, for a sequence whose order
	// is that in which clocks are read.
	ReadClock(ctx context.Context) error

	// ExactFrom takes the place of HoldRows and Newest, for a sequence whose values follow the cluster's time. If the
	// transaction has only added to its rows, and can commit at a timestamp of the caller's choice, it returns the
	// earliest. Those additions then go on commuting. Otherwise it returns zero.
	ExactFrom(ctx context.Context) (base.Timestamp, error)
	// DrewInTick is Drew for such a sequence. Once one tick is exact, all later ones must be the same, and HoldRows fails
	// with ErrInexact. So may Commit, or with ErrMissed or ErrLongQueue.
	DrewInTick(sequence base.Key, tick Tick)

	// WillLock has a Lock that the statement puts off count for Drew from now on.
	WillLock(key base.Key)
	// LeavePlaces comes before some exclusive locks are given up without a commit. No transaction that has drawn under one of
	// them by now can then commit. It fails with ErrConflict if one has been lost, and its key written. It skips the keys that a
	// speculative run has not really locked, since that run's commit does the same. Even with no keys, it waits until the values that it has
	// drawn no longer lie ahead.
	//
	// If the transaction goes on with its locks, all those that it has drawn under take the place of the keys, and it fails
	// if it has lost one. So a mark that it has just taken holds, however the transaction ends.
	LeavePlaces(ctx context.Context, keys []base.Key, goesOn bool) error
}
