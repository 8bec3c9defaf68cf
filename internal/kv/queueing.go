package kv

import (
	"fmt"
	"time"

	"regionfast/internal/base"
)

// Queueing keeps a client's transaction out of the queues for locks that are too long. All runs of the transaction
// share one. Only a queue that moves can be too long: behind one idle holder a transaction waits for ever, as in
// PostgreSQL.
type Queueing struct {
	// CanShip, if not nil, reports whether the caller would ship the transaction to the executor of hot rows. If so, a
	// long queue ends the run with ErrLongQueue.
	CanShip func() bool
	// OneShot says that the transaction never waits for its client. While it takes locks, it is no idle holder.
	OneShot bool
	// Polled says that the client is rolling this run back, and keeps a mark that it has taken under its locks.
	Polled bool
	// CountsOnLocks says that the client has locked rows in earlier statements, and may have acted on that.
	CountsOnLocks bool
	// LockedRows, if not nil, stands in for the transaction's Catalog while a commit that writes nothing confirms those locks.
	LockedRows Catalog
	// Spent is the time that has gone into queues that moved, and into runs that were lost. If that and the wait which is
	// still foreseen come to over MaxQueueing, the run ends with ErrCrowded.
	Spent time.Duration
	// Unbounded is set once a run has turned out to be a schema change, or to use hundreds of rows. Such a transaction
	// may well take long, and has too much to lose to be refused.
	Unbounded bool
	// LostRows are rows that a one-shot transaction has read, and that had changed by the time that it locked them. Its
	// later runs lock them before they read, or they could lose for ever on a row that groups keep changing.
	LostRows []base.Key

	unanswered time.Duration // see NoteSilence
}

const (
	// A wait for an answer that is longer than minOutage has met an outage. The first freeOutage of those, which is what
	// one failover may take, cost a transaction none of its time to queue. The others leave it at least leftToQueue.
	minOutage, freeOutage, leftToQueue = 2500 * time.Millisecond, 10 * time.Second, 5 * time.Second
)

// NoteSilence takes the length of a wait in which the transaction has heard nothing, not even who is in its way.
func (q *Queueing) NoteSilence(length time.Duration) {
	if q == nil || length <= minOutage {
		return
	}
	q.unanswered += length
	if counted := min(length, q.unanswered-freeOutage, MaxQueueing-leftToQueue-q.Spent); counted > 0 {
		q.Spent += counted
	}
}

// Reset readies it for the client's next transaction.
func (q *Queueing) Reset() { *q = Queueing{CanShip: q.CanShip} }

// MaxQueueing is under half of the 45 s that a patient client waits. The rest is left for an outage.
const MaxQueueing = 20 * time.Second

// ErrLongQueue ends a run that had better be shipped than queue for a lock. It never reaches a client.
var ErrLongQueue = fmt.Errorf("%w: many transactions wait for one of its rows", ErrConflict)
