package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regionfast/internal/base"
)

// Groups runs contended one-shot transactions on one node, the executor. There they run one after another, each on
// the uncommitted writes of those before it, and commit in groups. So a hot row pays one WAN round for a whole group.
// It is safe for concurrent use.
type Groups interface {
	// Serve names the function that runs a shipped transaction on this node, and returns its reply. It is called once.
	// The function's context ends if the gateway cancels the transaction, or dies.
	Serve(run func(ctx context.Context, request []byte, member GroupMember) (reply []byte))
	// Ship has the executor run a transaction, at most once, and returns the reply. If ctx ends, Ship still waits a
	// little for the reply. After ErrAmbiguous the transaction may yet commit. After any other error it has not run.
	// It first waits for a credit with the client's ticket, unless that is nil.
	Ship(ctx context.Context, request []byte, ticket Ticket) (reply []byte, err error)
	// Hot reports whether this node knows a key to be contended.
	Hot(base.Key) bool
}

// Holdup is what the executor says of a transaction that has found it short of room. A wait for a lock, for a group's
// commit or for any trip is no part of it, since fewer shipments would not make those any shorter.
type Holdup struct {
	// Row is the row that too many others wanted. It is empty if the executor was short, and no row of the
	// transaction stands out.
	Row base.Key
	// Queued is how long the transaction waited for its turn at a row, for room in a batch, and for a core. A
	// gateway is told only of a wait that is too long, or beside a refusal.
	Queued time.Duration
	// Refused says that it was turned away: from a long queue, or because too many wait for the row's lock already.
	Refused bool
}

// GroupMember is a shipped transaction at the executor, through all its runs. Each run is a Txn with
// Options.Optimistic and a Speculation that names the member. A run reads every row that it relies on, so its errors
// rest on no assumption. Its Commit joins a group, and waits for that group's outcome even if it is cancelled.
//
// A run that fails with ErrRunAgain is followed by Next and another run. After any other kind of ErrWrongAssumption,
// the transaction cannot be a member, and its gateway may run it in the ordinary way.
type GroupMember interface {
	// Next waits until another run is likely to join a group.
	Next(ctx context.Context) error
	// Confirm follows a run that has ended in ROLLBACK, or in an error for the client. It returns nil once a group has
	// committed in which the run would have read the same. The run's writes take no effect.
	Confirm(ctx context.Context) error
	// Rehearse makes the present run a rehearsal, because it has done something that a member cannot. The run goes on
	// to its end, where Commit or Confirm fails with a *LostSpeculation. So a transaction that never ends is never sent
	// back to lock a hot row. A run that grows too large becomes a rehearsal by itself.
	Rehearse()
	// Stall says that the present run waits for a trip, as for a sequence's values, until it calls resume.
	Stall() (resume func())
	// CountMemory has count told how many bytes of rows the member keeps for its later runs. An error ends the run that
	// has read them.
	CountMemory(count func(bytes int) error)
	// HoldsTurn reports whether other members may be waiting for the present run, which therefore must not rest.
	HoldsTurn() bool
	// Contended reports whether the transaction has met others, and could not have commuted with them at its gateway.
	Contended() bool
}

var (
	// ErrRunAgain ends a member's run that has not committed, and never will.
	ErrRunAgain = fmt.Errorf("%w: another transaction got there first", ErrWrongAssumption)
	// ErrCommutes ends a member that had better be an exact commit at its gateway: see Exactness.MayReturn.
	ErrCommutes = fmt.Errorf("%w: the transaction needs no group", ErrWrongAssumption)
	// ErrNoExecutor means that a transaction was not shipped.
	ErrNoExecutor = errors.New("no node can run contended transactions now")
)

// ErrCrowded refuses a transaction that the executor has no room for, or whose turn for a row would come too late.
var ErrCrowded = fmt.Errorf("%w: too many transactions wait for hot rows", ErrOverloaded)
