package kv

import (
	"context"
	"errors"
	"fmt"
)

// The ways in which a transaction fails, each with its SQLSTATE. They may be wrapped, with detail for
// the user. Only ErrAmbiguous leaves open whether it committed.
var (
	ErrAmbiguous     = errors.New("the transaction may or may not have committed")               // 40003
	ErrKeyUsed       = errors.New("an earlier transaction committed under this idempotency key") // 23505
	ErrConflict      = errors.New("could not serialize access due to concurrent update")         // 40001
	ErrDeadlock      = errors.New("deadlock detected")                                           // 40P01
	ErrLockTimeout   = errors.New("canceling statement due to lock timeout")                     // 55P03
	ErrLocked        = errors.New("could not obtain lock on row")                                // 55P03
	ErrUnavailable   = errors.New("the cluster cannot serve this request now")                   // 57P03
	ErrOverloaded    = errors.New("the node is overloaded")                                      // 53000
	ErrBacklogged    = errors.New("too many writes are waiting for an earlier transaction")      // 53000
	ErrDiskFull      = errors.New("the disk is full")                                            // 53100
	ErrOutOfMemory   = errors.New("out of memory")                                               // 53200
	ErrTooLarge      = errors.New("the transaction is too large")                                // 54000
	ErrTooOld        = errors.New("snapshot too old")                                            // 72000
	ErrUnknownRegion = errors.New("no node is in that region")                                   // 22023
	// ErrShorthanded is 57P03 to a client, which should go to another region and not come back to the same node.
	ErrShorthanded = fmt.Errorf("%w, and at least half of its region's nodes are down", ErrOverloaded)
	// ErrClientGone is the cause of a cancellation, when the reason is that the client has closed its connection.
	ErrClientGone = fmt.Errorf("%w: the client has gone", context.Canceled)
	// ErrReplan ends a Statement that nobody has had anything from, so its reads are undone too.
	ErrReplan = fmt.Errorf("%w: the schema has changed", ErrConflict)
	// ErrWrongAssumption never reaches a client: see Options.Optimistic.
	ErrWrongAssumption = errors.New("a guess was wrong")
)

// ErrLeaseholderFull is an ErrOutOfMemory that passes when other transactions end.
var ErrLeaseholderFull = fmt.Errorf("%w: the node that leads its rows has no room for more locks or large commits",
	ErrOutOfMemory)

// DuplicateError is the error of an earlier statement, whose key has turned out to be taken: see Op.MayPresume.
type DuplicateError struct {
	Err error // with which that statement would have failed
}

func (e *DuplicateError) Error() string { return fmt.Sprint("an earlier insert has failed: ", e.Err) }
func (e *DuplicateError) Unwrap() error { return e.Err }
