package kv

import (
	"fmt"
	"time"
)

// Queueing keeps a client's transaction out of the queues for locks that are too long. All runs of the transaction
// share one. Only a queue that moves can be too long: behind one idle holder a transaction waits for ever, as in
// PostgreSQL.
type Queueing struct {
	// CanShip, if not nil, reports whether the caller would ship the transaction to the executor of hot rows. If so, a
	// long queue ends the run with ErrLongQueue.
	CanShip func() bool
	// Spent is the time that the runs so far have spent in queues that moved. If that and the wait which is still
	// foreseen come to over MaxQueueing, the run ends with ErrCrowded.
	Spent time.Duration
}

// MaxQueueing leaves a client that waits for 45 s time for a failover, and for the rest of its transaction.
const MaxQueueing = 25 * time.Second

// ErrLongQueue ends a run that had better be shipped than queue for a lock. It never reaches a client.
var ErrLongQueue = fmt.Errorf("%w: many transactions wait for one of its rows", ErrConflict)
