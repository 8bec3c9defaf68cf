package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A transaction is told things that are true at different times. Reads are of its snapshot, a lock shows the newest
// row and may be lost afterwards, and a change is granted or declined by the newest row. Commit checks them all at
// one timestamp. But a client also acts on the results and errors of a transaction that never commits, so those too
// must be of one state of the database. (Guerraoui and Kapalka call that opacity.)
//
// Each answer comes with the timestamps at which it is known to hold:
//
//	read at the snapshot    written [==========] snapshot
//	locked row                    written [==========] asked
//	declined change                                        written [=====] asked
//
// While all the intervals overlap, which they do unless others write the same rows, there is nothing to check.
// Otherwise the answers that end too early are checked again, at the highest of the starts.

// validity is the timestamps at which some answers are known to hold, both ends included.
type validity struct {
	from  base.Timestamp
	until base.Timestamp // zero if there is no answer yet
}

// narrow takes in another answer.
func (v *validity) narrow(other validity) {
	v.from = max(v.from, other.from)
	v.until = min(cmp.Or(v.until, other.until), other.until)
}

// noteReport takes in a leaseholder's answer to a change.
func (t *Txn) noteReport(e *buffer.Entry, holds validity) {
	t.noteUnshownReport(e, holds)
	t.noteTold()
}

// noteUnshownReport is noteReport for an answer that only lets the transaction go on, and shows its client no row.
func (t *Txn) noteUnshownReport(e *buffer.Entry, holds validity) {
	e.ReportedAt = holds.until
	t.view.seen.narrow(holds)
	t.presumed.noteShown(holds.from) // its client learns at least that the row is there
}

// noteSnapshotRead takes in a row that was read at the snapshot. Where such reads end is not in t.view.seen, since
// it moves with the snapshot.
func (t *Txn) noteSnapshotRead(got rpc.Row) {
	if got.Row == nil {
		t.noteShownFrom(t.view.snapshot) // its deletion may have been garbage collected
	}
	t.noteShownFrom(got.Written)
}

func (t *Txn) noteShownFrom(from base.Timestamp) {
	t.view.seen.from = max(t.view.seen.from, from)
	t.presumed.noteShown(from)
	t.noteTold()
}

// noteTold sets kv.Unwitnessed.Told.
func (t *Txn) noteTold() {
	if u := t.options.Unwitnessed; u != nil {
		u.Told = true
	}
}

// validUntil returns the lowest end of all answers' intervals, or zero if there is no answer yet.
func (t *Txn) validUntil() base.Timestamp {
	if t.buf.Reads() == 0 {
		return t.view.seen.until
	}
	return min(cmp.Or(t.view.seen.until, t.view.snapshot), t.view.snapshot)
}

// consistentAt returns a timestamp at which all answers so far hold, or zero if none is known.
func (t *Txn) consistentAt() base.Timestamp {
	if !t.isConsistent() {
		return 0
	}
	return t.validUntil()
}

// Validated is as in kv.Validation.
func (t *Txn) Validated() bool { return t.isConsistent() && !t.view.renewal.doubts.any() }

// isConsistent reports whether all answers so far are known to hold at one timestamp.
func (t *Txn) isConsistent() bool {
	if t.hasPeeked {
		return false
	} else if t.presumed.isDue || t.presumed.failure != nil {
		return false
	}
	until := t.validUntil()
	return until == 0 || t.view.seen.from <= until
}

// Validate is as in kv.Validation.
func (t *Txn) Validate(ctx context.Context) error {
	t.countPresumptions(ctx)
	if err := t.makeConsistent(ctx); err != nil {
		return err
	}
	err := t.settleDoubts(ctx)
	if t.inStatement && t.restartMends(err) { // a routine has asked
		return errRestart
	} else if errors.Is(err, kv.ErrConflict) {
		err = t.explain(ctx, err)
	}
	return err
}

// makeConsistent makes sure that all answers so far hold at one timestamp.
func (t *Txn) makeConsistent(ctx context.Context) error {
	if t.isConsistent() {
		return nil
	} else if t.presumed.failure != nil {
		return t.presumed.failure
	} else if t.isMember() {
		return &kv.LostSpeculation{} // only its group's commit can tell
	} else if t.hasPeeked && t.claims.unwitnessed && t.claims.exact != 0 {
		return &kv.LostSpeculation{} // only a commit can tell whether its ids are in order
	} else if t.hasPeeked {
		return t.validatePeeks(ctx)
	}
	at := t.view.seen.from
	var reads rpc.Footprint
	if t.view.snapshot < at && t.view.fixed {
		return errSnapshotFixed
	} else if t.view.snapshot < at {
		reads = t.readsToRecheck()
	}
	var expired []*buffer.Entry
	t.buf.Scan(func(_ base.Key, e *buffer.Entry) bool {
		lockExpired := e.LockedAt != 0 && !e.Read && e.LockedAt < at
		reportExpired := e.Reported() && e.ReportedAt != 0 && e.ReportedAt < at
		if lockExpired || reportExpired {
			expired = append(expired, e)
		}
		return true
	})
	err := t.recheck(ctx, at, reads, expired)
	if errors.Is(err, kv.ErrConflict) {
		return t.explain(ctx, err)
	} else if err != nil {
		return err
	}
	for _, e := range expired {
		if e.Known() {
			e.LockedAt = at
		} else {
			e.ReportedAt = at
		}
	}
	if t.view.snapshot != 0 && t.view.snapshot < at {
		t.view.snapshot = at
		t.view.stale = false
	}
	t.view.seen.until = max(t.view.seen.until, at)
	return nil
}

// recheck asks the leaseholders whether some reads, and what some entries were told under locks, hold at a timestamp.
func (t *Txn) recheck(ctx context.Context, at base.Timestamp, reads rpc.Footprint, entries []*buffer.Entry) error {
	request := recheckRequest(at, reads, entries)
	if request.Empty() {
		return nil
	}
	call := newCall(request)
	t.useReadLeases(call)
	return t.call(ctx, call, func(rpc.Footprint, *rpc.Reply) error { return nil })
}

func recheckRequest(at base.Timestamp, part rpc.Footprint, entries []*buffer.Entry) rpc.Request {
	for _, e := range entries {
		it := rpc.Item{Key: e.Key, ReadAt: e.LockedAt, Absent: e.Absent}
		if e.Reported() && e.Exists {
			it.Mode = rpc.Delta
			it.Delta = &row.Delta{Tests: e.Tests}
		}
		part.Items = append(part.Items, it)
	}
	slices.SortFunc(part.Items, func(a, b rpc.Item) int { return cmp.Compare(a.Key, b.Key) })
	return rpc.Request{Kind: rpc.Recheck, Time: at, Footprint: part}
}

// readsToRecheck returns what has been read at the snapshot.
func (t *Txn) readsToRecheck() rpc.Footprint { return t.buf.ReadsAt(t.view.snapshot, t.buf.Reads()) }
