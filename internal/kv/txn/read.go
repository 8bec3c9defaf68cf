package txn

import (
	"context"
	"fmt"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

// maxStaleness caps what a client may ask for. A cold start moves time on by more than this, so that an
// outage can never hide inside the bound.
const maxStaleness = 5 * time.Second

// view is the timestamps at which a transaction sees the database.
type view struct {
	snapshot base.Timestamp
	newest   base.Timestamp // of the rows read under locks
	seen     validity       // of all that it has been told: see validate.go
	lockedAt base.Moment    // of its latest lock, or zero: see afterlock.go
	vouchers *vouchers      // of this snapshot or an earlier one, or nil: see vouch.go

	foresight *foresight // of the running statement, or nil
	renewal   renewal    // see afterlock.go

	guessed bool // the snapshot was taken without witnesses, and nothing has been read at it: see speculates
	stale   bool // the snapshot is old enough for a follower to answer
	fixed   bool // the snapshot must not move
}

// now returns a time whose Latest is above all that was acknowledged before the transaction began, even if this machine
// has been stopped with its clock. Every read and lock takes its first timestamp from here.
func (t *Txn) now(ctx context.Context) (base.Interval, error) {
	if !t.c.cfg.Clock.Witnessed(t.options.Began) {
		defer t.countWaitSince(t.c.cfg.Host.Now())
	}
	return t.c.committer.WitnessedNow(ctx, t.options.Began)
}

// Snapshot returns the timestamp of reads.
func (t *Txn) Snapshot(ctx context.Context, atLeast base.Timestamp) (base.Timestamp, error) {
	if err := t.takeSnapshot(ctx, atLeast); err != nil {
		return 0, err
	} else if !t.inStatement { // the caller may not be about to read
		return t.view.snapshot, nil
	}
	return t.snapshotForRead(ctx)
}

// snapshotForRead returns the timestamp of a read that is about to be made.
func (t *Txn) snapshotForRead(ctx context.Context) (base.Timestamp, error) {
	if err := t.takeSnapshot(ctx, 0); err != nil {
		return 0, err
	} else if err := t.renewSnapshot(ctx); err != nil {
		return 0, err
	}
	return t.view.snapshot, nil
}

// takeSnapshot takes the snapshot if there is none, and moves it up to a timestamp and to the rows that locks have shown.
func (t *Txn) takeSnapshot(ctx context.Context, atLeast base.Timestamp) error {
	if t.view.snapshot == 0 && !t.leavesDoubtsToCommit() && !t.mode.Assumes() {
		if err := t.witnessBindingLocks(ctx); err != nil {
			return err
		}
	}
	if t.view.snapshot == 0 || t.view.guessed {
		passesLocks := t.c.cfg.Clock.Witnessed(t.view.renewal.grantedAt)
		now, err := t.now(ctx)
		if err != nil {
			return err
		}
		// The cluster's time may run a little slow, and Latest is ahead of it.
		age := min(t.options.MaxStaleness, maxStaleness)*99/100 - now.Latest.Sub(now.Earliest)
		age = min(age, now.Latest.Sub(t.c.cfg.Clock.SteadySince()))
		t.view.snapshot = now.Latest.Add(-max(age, 0))
		t.view.snapshot = max(t.view.snapshot, t.options.NotBefore)
		t.view.stale = age > 0
		t.view.guessed = false
		if passesLocks {
			t.view.renewal.notePassed(t.view.snapshot)
		}
	}
	t.view.seen.from = max(t.view.seen.from, atLeast) // so Validate checks again what was locked before then
	if t.view.snapshot < max(atLeast, t.view.newest) {
		return t.advance(ctx)
	}
	return nil
}

// Observed returns the snapshot, and how far the transaction has seen.
func (t *Txn) Observed() (snapshot, latest base.Timestamp) {
	return t.view.snapshot, max(t.view.snapshot, t.view.newest, t.view.seen.from)
}

// FixSnapshot keeps the snapshot where it is, or lets it move again.
func (t *Txn) FixSnapshot(fixed bool) { t.view.fixed = fixed }

var errSnapshotFixed = fmt.Errorf("%w: a row has changed since the snapshot that was exported", kv.ErrConflict)

// advance moves the snapshot up to the present, if all that has been read still holds there.
func (t *Txn) advance(ctx context.Context) error { return t.advanceWith(ctx, nil) }

// advanceWith is advance, if what some entries have been told holds at the new snapshot too.
func (t *Txn) advanceWith(ctx context.Context, reported []*buffer.Entry) error {
	if t.view.fixed {
		return errSnapshotFixed
	}
	passesLocks := t.c.cfg.Clock.Witnessed(t.view.renewal.grantedAt)
	now, err := t.now(ctx)
	if err != nil {
		return err
	}
	at := max(now.Latest, t.view.seen.from, t.view.renewal.floor)
	if err := t.recheck(ctx, at, t.readsToRecheck(), reported); err != nil {
		return err
	}
	t.view.snapshot = max(t.view.snapshot, at)
	t.view.stale = false
	if passesLocks {
		t.view.renewal.notePassed(t.view.snapshot)
	}
	return nil
}

// readCall returns the call for a read, without its footprint.
func (t *Txn) readCall(ctx context.Context, kind rpc.Kind) (*route.Call, error) {
	if t.hasPeeked {
		return t.peekCall(kind), nil
	}
	at, err := t.snapshotForRead(ctx)
	call := route.NewCall(kind)
	call.Time = at
	if t.view.stale {
		call.Flags = rpc.Stale
	}
	if v := t.vouchers(); v != nil {
		call.Vouchers = v
	} else {
		t.useReadLeases(call)
	}
	return call, err
}

// needsMoreThanGet reports whether an operation may need a lock or a turn.
func (t *Txn) needsMoreThanGet(op *kv.Op) bool {
	return op.Kind != kv.Get || op.OnlyVacant || t.takesTurn(op) || t.buf.Entry(op.Key).Delta != nil
}

// getAll is fetch for operations that need no more.
func (t *Txn) getAll(ctx context.Context, ops []*kv.Op) error {
	entries := make([]*buffer.Entry, 0, 4) // on the stack
	for _, op := range ops {
		if e := t.buf.Entry(op.Key); !e.NeedsNoGet() {
			entries = append(entries, e)
		}
	}
	return t.get(ctx, entries)
}

// get reads entries at the snapshot.
func (t *Txn) get(ctx context.Context, entries []*buffer.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	call, err := t.readCall(ctx, rpc.Get)
	if err != nil {
		return err
	}
	call.Footprint = buffer.Keys(entries, call.Room(len(entries)))
	if t.vouchers() != nil && len(call.Items) >= fewestDirectGets {
		batches := t.sweeper().getDirectly(ctx, call.Items)
		call.Items = nil
		for _, batch := range batches {
			if batch.rows == nil {
				call.Items = append(call.Items, batch.items...)
			} else if err := t.takeRows(batch.items, batch.rows); err != nil {
				return err
			}
		}
		if call.Empty() {
			return t.account()
		}
	}
	return t.getOrForeseen(ctx, call, func(share rpc.Footprint, reply *rpc.Reply) error {
		return t.takeRows(share.Items, reply.Rows)
	})
}

// takeRows takes in the rows that the first of some items have at the snapshot.
func (t *Txn) takeRows(items []rpc.Item, rows []rpc.Row) error {
	for i, got := range rows {
		if e := t.buf.Entry(items[i].Key); !e.Agrees(got.Row) {
			return t.disagreement()
		} else if !e.Read {
			t.noteGot(e, got)
		}
	}
	return nil
}

// noteGot takes in a row as it is at the snapshot.
func (t *Txn) noteGot(e *buffer.Entry, got rpc.Row) {
	t.buf.NoteRow(e, got)
	t.noteSnapshotRead(got)
}

// disagreement is the error for a row that is not as was assumed or reported.
func (t *Txn) disagreement() error {
	if t.mode.Assumes() {
		return kv.ErrWrongAssumption
	}
	return refusal.ErrUnmet
}
