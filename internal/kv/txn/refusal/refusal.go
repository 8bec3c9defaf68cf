// Package refusal turns a leaseholder's "no" into an error.
//
// Reads, locks and prepares are refused with the same statuses. Most of those reach the client as an error of package
// kv. The ones that are named here are those that a transaction can answer by itself: it queues for a busy row, waits
// for a schema change, or runs again on the rows that the refusal has shown.
package refusal

import (
	"fmt"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// These are kinds of kv.ErrConflict, for the statuses of the same names.
var (
	ErrBusy     = fmt.Errorf("%w: other transactions kept using the same rows", kv.ErrConflict)
	ErrChanging = fmt.Errorf("%w: the schema kept changing", kv.ErrConflict)
	ErrLate     = fmt.Errorf("%w: the commit kept taking longer than the lease on the schema allows", kv.ErrConflict)
	ErrUnmet    = fmt.Errorf("%w: a row is no longer as it was", kv.ErrConflict)

	ErrUnattested = fmt.Errorf("%w: a witness of the clock did not take part in the commit", kv.ErrConflict)
)

// SchemaChanged is the error for a request that was planned before a schema change.
type SchemaChanged struct{ At base.Timestamp }

func (SchemaChanged) Error() string { return "the schema has changed" }

// Digests is the refusal of a request in which some digests did not hold.
type Digests struct{ Conflicts []rpc.Conflict }

func (*Digests) Error() string { return "a speculative read did not hold" }

// Of returns the error for a reply whose status is a refusal.
func Of(reply *rpc.Reply) error {
	if len(reply.Conflicts) > 0 {
		return &Digests{reply.Conflicts}
	}
	switch reply.Status {
	case rpc.Busy:
		return ErrBusy
	case rpc.Changing:
		return ErrChanging
	case rpc.Unmet:
		return ErrUnmet
	case rpc.SchemaChanged:
		return SchemaChanged{reply.Time}
	case rpc.Late:
		return ErrLate
	case rpc.Unattested:
		return ErrUnattested
	case rpc.TooOld:
		return kv.ErrTooOld
	case rpc.Overloaded:
		return kv.ErrOverloaded
	case rpc.DiskFull:
		return kv.ErrDiskFull
	case rpc.TooLarge:
		return fmt.Errorf("%w: an update writes each row whole, and these do not fit in a log entry", kv.ErrTooLarge)
	case rpc.OutOfMemory:
		return kv.ErrLeaseholderFull
	case rpc.Backlogged:
		return kv.ErrBacklogged
	}
	return kv.ErrConflict
}
