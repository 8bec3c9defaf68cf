package kv

import (
	"fmt"

	"regionfast/internal/base"
)

// Exactness lets an optimistic run commit at a timestamp that it has chosen beforehand: see DrawOrder.ExactFrom.
type Exactness struct {
	Allowed bool
	Misses  int  // earlier runs of the transaction that have failed with ErrMissed
	Queues  bool // one of them has failed with ErrRowInUse
	// Returned says that the executor has sent the transaction back with ErrCommutes. What its gateway remembers of hot
	// rows and long queues then does not count.
	Returned bool
	// MayReturn lets a member's run end with that error.
	MayReturn bool
}

// Tick says when a value that follows the cluster's time was drawn: see DrawOrder.DrewInTick.
type Tick struct {
	// Behind is as in DrawOrder.Drew.
	Behind base.Timestamp
	// Exact, if not zero, is above Behind, and is the only timestamp at which the transaction may commit. Of two values
	// that have one, the higher has the higher. Any other value that is higher has a Behind at or above it.
	Exact base.Timestamp
}

// These end a run that has chosen its timestamp, and never reach a client.
var (
	// ErrMissed says that another run may do better, with another timestamp.
	ErrMissed = fmt.Errorf("%w: the transaction could not commit at the time of its ids", ErrWrongAssumption)
	// ErrRowInUse is an ErrMissed after which the next run is to wait for its rows, before it chooses its timestamp.
	ErrRowInUse = fmt.Errorf("%w, as a row was in use", ErrMissed)
	// ErrDelayed is an ErrMissed of a run that was ready in time, but has waited for a leaseholder or for credits.
	ErrDelayed = fmt.Errorf("%w, as it had to wait", ErrMissed)
	// ErrInexact says that the next run must not choose one.
	ErrInexact = fmt.Errorf("%w: the transaction needs locks to keep its ids in order", ErrWrongAssumption)
	// ErrUnscheduled is an ErrInexact for want of values that follow the time, which a sequence may soon have.
	ErrUnscheduled = fmt.Errorf("%w, for now", ErrInexact)
)
