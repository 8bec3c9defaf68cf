package run

import (
	"context"
	"errors"
	"time"

	"regionfast/internal/kv"
)

// Failure is how a run has ended, if it has not committed and its error has not been validated as the client's answer.
type Failure struct {
	Err   error
	Cause Cause

	Provisional bool // its answers, and so perhaps its error, are wrong unless it commits
	Speculated  bool // it took up the offer to speculate
	Keyed       bool // the transaction has an idempotency key

	Cost, Left time.Duration // see kv.Deadline's LoseRun and Left
	Unbounded  bool          // see kv.Queueing
}

// Lose tells a transaction's deadline that the run has failed, and notes how much time that leaves.
func (f *Failure) Lose(q *kv.Queueing) {
	f.Cost = q.Deadline.LoseRun()
	f.Left, f.Unbounded = q.Deadline.Left(), q.Unbounded
}

// Cause is a reason for a failure that only the layer above package kv can know.
type Cause uint8

const (
	// Plain says that the error tells all.
	Plain Cause = iota
	// Migration says that a schema change has closed a table to writers.
	Migration
	// Gates says that a table is being locked, and that the transaction had better wait than queue.
	Gates
	// WritesAfterAll says that the transaction was taken for one that only reads.
	WritesAfterAll
	// NeedsRows says that a statement cannot put off its results until the commit.
	NeedsRows
	// Overdue says that a speculative run has used up its time.
	Overdue
	// CannotGuess says that a statement has come to something that it cannot do on an assumption.
	CannotGuess
)

var settling = []error{
	kv.ErrAmbiguous, kv.ErrUnavailable, kv.ErrOverloaded, kv.ErrBacklogged, kv.ErrDiskFull, kv.ErrOutOfMemory,
	kv.ErrTooLarge, context.Canceled, context.DeadlineExceeded,
}

// Settled reports whether an error ends a transaction whatever it assumed.
func Settled(err error) bool {
	for _, cause := range settling {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// MayBeMisled reports whether outdated rows can cause an error that would otherwise end a transaction.
func MayBeMisled(err error) bool {
	return errors.Is(err, kv.ErrOutOfMemory) || errors.Is(err, kv.ErrTooLarge)
}

func (f *Failure) isConflict() bool {
	return errors.Is(f.Err, kv.ErrConflict) || errors.Is(f.Err, kv.ErrDeadlock)
}

// lostSpeculation returns nil if the run has failed in another way.
func (f *Failure) lostSpeculation() *kv.LostSpeculation {
	lost, _ := errors.AsType[*kv.LostSpeculation](f.Err)
	return lost
}

func (f *Failure) isMisguess() bool {
	if errors.Is(f.Err, kv.ErrMissed) || errors.Is(f.Err, kv.ErrInexact) || errors.Is(f.Err, kv.ErrScouted) {
		return false
	}
	return errors.Is(f.Err, kv.ErrWrongAssumption) && f.lostSpeculation() == nil || f.Cause == CannotGuess
}
