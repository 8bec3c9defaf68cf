package catalog

import (
	"context"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// The lease vouches for the catalog at a timestamp. If this machine has been stopped with its clock, its timestamps are
// old ones. So a pin reads the clock only after the moment of its client's request has been witnessed.
//
// One kind of run need not wait for that: one whose answers count only if it commits. Its commit has a witnessed
// timestamp, and BeginAttempt holds the catalog up to there.

// Client is the session that a pin works for.
type Client interface {
	// LockTimeout returns how long the transaction waits for another, or zero for no limit.
	LockTimeout() time.Duration
	// BeginWait says that the statement waits for a newer catalog until the context ends. The channel tells of a deadlock.
	BeginWait(context.Context) <-chan error
	// Asked returns a moment after the client asked for the running statement.
	Asked() base.Moment
	// CountsOnCommit reports whether the client gets none of the run's answers until an attempt to commit has
	// succeeded, or ConfirmWithoutCommit has.
	CountsOnCommit() bool
	// Warmer returns a function that fetches the session's memory, which is cold after a wait for witnesses.
	Warmer() func()
	// KeepsSnapshot reports whether the transaction has only read, at a snapshot, and whether it is better off staying
	// there even if it could move past a schema change.
	KeepsSnapshot() (may, prefers bool)
	// ReadsHold is that of such a transaction's kv.BatchJobs.
	ReadsHold(context.Context) bool
}

func (p *Pin) asked() base.Moment {
	if p.Client == nil {
		return p.store.lease.Moment()
	}
	return p.Client.Asked()
}

// momentToWitness is asked, for a check that a commit makes again.
func (p *Pin) momentToWitness() base.Moment {
	if p.Client != nil && p.Client.CountsOnCommit() {
		p.unwitnessed = true
		return base.LongAgo
	}
	return p.asked()
}

// ConfirmWithoutCommit makes the checks that a run has left to a commit which it will not make. It fails as Confirm does.
func (p *Pin) ConfirmWithoutCommit(ctx context.Context, txn kv.Txn) error {
	if !p.unwitnessed {
		return nil
	}
	if err := p.store.lease.Witness(ctx, p.asked()); err != nil {
		return err
	}
	if snapshot, _ := observed(txn); snapshot != 0 { // a speculative run's may have been a guess
		if _, err := txn.Snapshot(ctx, 0); err != nil {
			return err
		}
	}
	if err := p.moveToPresent(ctx); err != nil {
		return err
	}
	return p.Confirm(ctx, txn)
}

// freshness says how recent a pin's timestamp is. Its zero value is for one from before the client's latest request.
type freshness struct {
	isUnused  bool  // no statement has begun to run since
	skipsLeft uint8 // see MaySkipPresent
}

// maxSkips has a long routine still notice that it has lost a right, and not only when it commits.
const maxSkips = 32

// Age says that the client may have had news since the pin took its timestamp.
func (p *Pin) Age() { p.freshness = freshness{} }

// MaySkipPresent reports whether a statement whose reads have just been confirmed has no need of Present, which reads
// the clock and takes the lease's lock. That is so if the pin's timestamp was taken for this very statement. It is also
// so for the later statements of a request that counts on its commit, since that checks their reads again.
func (p *Pin) MaySkipPresent() bool {
	f := &p.freshness
	if f.skipsLeft == 0 || !p.sure || p.unsure != nil || p.excused {
		return false
	} else if p.Client != nil && p.Client.CountsOnCommit() {
		f.skipsLeft--
		return p.unwitnessed // so ConfirmWithoutCommit will check them if no commit does
	}
	return f.isUnused && !p.unwitnessed
}
