package kv

import (
	"fmt"

	"regionfast/internal/base"
)

// Queueing keeps a client's transaction out of the queues for locks that are too long. All runs of the transaction
// share one. Only a queue that moves can be too long: behind one idle holder a transaction waits for ever, as in
// PostgreSQL.
type Queueing struct {
	// CanShip, if not nil, reports whether the caller would ship the transaction to the executor of hot rows. If so, a
	// long queue ends the run with ErrLongQueue.
	CanShip func() bool
	// MayRejoin, if not nil, reports whether the caller would ship the transaction, even if that has been sent back before.
	// If so, a queue that moves, and still keeps it for seconds, ends the run with ErrStranded.
	MayRejoin func() bool
	// OneShot says that the transaction never waits for its client. While it takes locks, it is no idle holder.
	OneShot bool
	// Polled says that the client is rolling this run back, and keeps a mark that it has taken under its locks.
	Polled bool
	// CountsOnLocks says that the client has locked rows in earlier statements, and may have acted on that.
	CountsOnLocks bool
	// LockedRows, if not nil, stands in for the transaction's Catalog while a commit that writes nothing confirms those locks.
	LockedRows Catalog
	// Deadline is what those queues are judged by. A run that would not get its lock in time ends with ErrCrowded.
	Deadline Deadline
	// Unbounded is set once a run has turned out to be a schema change, or to use hundreds of rows. Such a transaction
	// may well take long, and has too much to lose to be refused.
	Unbounded bool
	// LostRows are rows that a one-shot transaction has read, and that had changed by the time that it locked them. Its
	// later runs lock them before they read, or they could lose for ever on a row that groups keep changing.
	LostRows []base.Key
}

// Bound returns the transaction's deadline, or nil if it has none.
func (q *Queueing) Bound() *Deadline {
	if q == nil || q.Unbounded {
		return nil
	}
	return &q.Deadline
}

// Reset readies it for the client's next transaction.
func (q *Queueing) Reset() {
	*q = Queueing{CanShip: q.CanShip, MayRejoin: q.MayRejoin, Deadline: Deadline{Now: q.Deadline.Now}}
}

// ErrLongQueue ends a run that had better be shipped than queue for a lock. It never reaches a client.
var ErrLongQueue = fmt.Errorf("%w: many transactions wait for one of its rows", ErrConflict)

// ErrStranded is the ErrLongQueue of a run that has queued for seconds, when it could have been in a group.
var ErrStranded = fmt.Errorf("%w, and it has been among them for seconds", ErrLongQueue)
