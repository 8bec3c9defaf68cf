package txn

import (
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/buffer"
)

// A statement that follows a lock sees all that the lock's earlier holders have committed, or it fails with ErrConflict.
// Those holders may have left no version of the locked row, so nothing else would move the snapshot.
//
// Every answer from the snapshot or from the buffer passes noteRowUsed or noteSpansUsed. If it is from before such a lock
// it is in doubt, and the transaction is not Validated until a leaseholder has said that it still holds. That is the rule.
// The rest only spares errors:
//
//   - Before a read, the snapshot moves past the locks, so that nothing is in doubt.
//   - A move checks all the reads so far, so a transaction with many locks and many reads stays where it is. So does a
//     sharer whose row has been added to. A statement whose answers turn out not to hold then starts again.
//   - A row that has been looked up by its key is in doubt only in the columns that were used: see keyshare.go.

const (
	// The snapshot moves for the sake of locks maxRenewals times, and beyond that only while there are fewReads to check.
	maxRenewals, fewReads = 16, 256
	// maxDoubts bounds the answers in doubt that are listed. With more, all the transaction's reads are checked.
	maxDoubts = 4096
)

// renewal is how a transaction's reads stand to its locks. A lock is first taken, then due, and then below the floor.
type renewal struct {
	taken     bool           // the running statement has taken a lock, which does not bind that statement
	due       bool           // an earlier one has, and floor has yet to be raised for it
	exclusive bool           // not all the locks since the snapshot last moved are shared
	floor     base.Timestamp // above the commits of the earlier holders of all other locks
	triedAt   base.Timestamp // a floor to which the snapshot is not going to move
	moves     int
	doubts    doubts
	grantedAt base.Moment // of the latest lock that binds reads, or zero
	pinned    pin         // of that lock, if it is a row's key lock
}

// doubts is the answers that are from before a lock, and have been used after it.
type doubts struct {
	rows    []usedRow
	spans   []rpc.SpanItem
	tooMany bool
}

// usedRow is a row that has been given to a user, who may be nil.
type usedRow struct {
	entry *buffer.Entry
	user  kv.RowUser
}

func (d *doubts) any() bool { return len(d.rows)+len(d.spans) > 0 || d.tooMany }

func (d *doubts) hasRoomFor(count int) bool {
	d.tooMany = d.tooMany || len(d.rows)+len(d.spans)+count > maxDoubts
	return !d.tooMany
}

// NoteLock is as in kv.RowLocks.
func (t *Txn) NoteLock() {
	t.noteGrant()
	t.noteLock(true)
}

// noteGrant follows every answer to a request for locks.
func (t *Txn) noteGrant() { t.view.lockedAt = t.c.cfg.Clock.Moment() }

// noteLock follows a lock that PostgreSQL would have taken too. A client that has chosen its snapshot keeps it.
func (t *Txn) noteLock(exclusive bool) {
	r := &t.view.renewal
	if t.options.At != 0 || t.options.MaxStaleness != 0 {
		return
	}
	r.taken, r.grantedAt, r.pinned = true, t.view.lockedAt, pin{}
	r.exclusive = r.exclusive || exclusive
	if !t.inStatement {
		r.divideStatements()
	}
}

// divideStatements has the locks so far bind all that follows.
func (r *renewal) divideStatements() {
	r.due = r.due || r.taken
	r.taken = false
}

// followsLocks reports whether the rule applies. A speculative run has its commit check its locks and its rows together, and
// a batch job's reservation keeps others' writes above its snapshot.
func (t *Txn) followsLocks() bool { return !t.view.fixed && !t.hasPeeked && !t.isReserved() }

// precedesLock reports whether an answer that holds up to a timestamp may lack what a lock's last holder has committed.
func (t *Txn) precedesLock(until base.Timestamp) bool {
	r := &t.view.renewal
	return (r.due || until < r.floor) && t.followsLocks()
}

// noteRowUsed follows an operation that the buffer has answered. A row that the transaction has locked or put is current.
func (t *Txn) noteRowUsed(e *buffer.Entry, user kv.RowUser) {
	if e.LockedAt != 0 || e.Shared || e.Put || t.isPinned(e) {
		return
	}
	until := e.ReportedAt
	if e.Read {
		until = t.view.snapshot
	}
	if d := &t.view.renewal.doubts; until != 0 && t.precedesLock(until) && d.hasRoomFor(1) {
		d.rows = append(d.rows, usedRow{e, user})
	}
}

// noteSpansUsed follows a scan.
func (t *Txn) noteSpansUsed(spans []base.Span, only row.TableFilter) {
	d := &t.view.renewal.doubts
	if !t.precedesLock(t.view.snapshot) || !d.hasRoomFor(len(spans)) {
		return
	}
	for _, span := range spans {
		d.spans = append(d.spans, rpc.SpanItem{Span: span, Only: only})
	}
}

// leavesDoubtsToCommit reports whether the transaction's commit will check all its reads, and nobody is likely to be shown
// one before then.
func (t *Txn) leavesDoubtsToCommit() bool {
	q := t.options.Queueing
	return (q == nil || q.OneShot) && t.buf.HasWrites()
}

// renewSnapshot comes before a read at the snapshot, and moves that past the locks if it is worth while.
func (t *Txn) renewSnapshot(ctx context.Context) error {
	r := &t.view.renewal
	if !t.precedesLock(t.view.snapshot) || !r.due && r.triedAt == r.floor {
		return nil
	}
	isCostly := r.moves >= maxRenewals && t.buf.Reads() > fewReads
	if isCostly || t.options.Queueing == nil && t.leavesDoubtsToCommit() {
		return nil
	}
	r.moves++
	err := t.advancePastLocks(ctx)
	if err == kv.ErrConflict && !r.exclusive && !t.buf.HasWrites() { // additions pass a sharer
		r.triedAt = r.floor
		return nil
	}
	return err
}

// witnessLocks makes Latest pass the commits of the locks' earlier holders. This machine may have been stopped while
// it waited for them.
func (t *Txn) witnessLocks(ctx context.Context) error {
	return kv.Witness(ctx, t.c.cfg.Clock, max(t.view.lockedAt, base.LongAgo))
}

// witnessBindingLocks is witnessLocks for a read. That need not wait for the lock of a new key, or the check of a parent.
func (t *Txn) witnessBindingLocks(ctx context.Context) error {
	return kv.Witness(ctx, t.c.cfg.Clock, max(t.view.renewal.grantedAt, base.LongAgo))
}

// raiseFloor takes in the locks that are due.
func (t *Txn) raiseFloor(ctx context.Context) error {
	r := &t.view.renewal
	if !r.due {
		return nil
	} else if err := t.witnessBindingLocks(ctx); err != nil {
		return err
	}
	now, err := t.now(ctx)
	if err == nil {
		r.floor, r.due = max(r.floor, now.Latest), false
	}
	return err
}

func (t *Txn) advancePastLocks(ctx context.Context) error {
	if err := t.raiseFloor(ctx); err != nil {
		return err
	}
	return t.advance(ctx)
}

// notePassed follows the choice of a snapshot, after witnesses had vouched for the time of every lock.
func (r *renewal) notePassed(snapshot base.Timestamp) {
	if r.taken || r.due {
		r.floor = max(r.floor, snapshot)
	}
	r.taken, r.due, r.exclusive = false, false, false
}

// settleDoubts asks the leaseholders whether the answers that are in doubt still hold.
func (t *Txn) settleDoubts(ctx context.Context) error {
	r := &t.view.renewal
	if !r.doubts.any() {
		return nil
	} else if err := t.raiseFloor(ctx); err != nil {
		return err
	}
	reads, reported := t.doubtedAnswers()
	if err := t.recheck(ctx, r.floor, reads, reported); err != nil {
		return err
	}
	for _, e := range reported {
		e.ReportedAt = r.floor
	}
	r.doubts = doubts{}
	return nil
}

// doubtedAnswers returns the answers in doubt that are from below the floor. The snapshot may have moved since they were used.
func (t *Txn) doubtedAnswers() (reads rpc.Footprint, reported []*buffer.Entry) {
	r := &t.view.renewal
	seen := map[*buffer.Entry]bool{}
	sort := func(_ base.Key, e *buffer.Entry) bool {
		if e.Reported() && e.ReportedAt != 0 && e.ReportedAt < r.floor && !seen[e] {
			reported, seen[e] = append(reported, e), true
		}
		return true
	}
	if r.doubts.tooMany {
		t.buf.Scan(sort)
	}
	for _, used := range r.doubts.rows {
		sort(used.entry.Key, used.entry)
	}
	snapshot := t.view.snapshot
	if snapshot >= r.floor {
		return reads, reported
	} else if r.doubts.tooMany {
		return t.readsToRecheck(), reported
	}
	reads = t.stillServe(r.doubts.rows)
	reads.SpanItems = buffer.Joined(r.doubts.spans, snapshot)
	return reads, reported
}

// runAndSettle makes one run of a statement. If one of its answers is outdated, it has the statement start again.
func (t *Txn) runAndSettle(ctx context.Context, run func() error) error {
	if err := run(); err != nil || t.leavesDoubtsToCommit() {
		return err
	}
	err := t.settleDoubts(ctx)
	if t.restartMends(err) {
		return errRestart
	}
	return err
}

// restartMends takes an error of settleDoubts, and reports whether a snapshot above the locks may avoid it.
func (t *Txn) restartMends(err error) bool {
	return errors.Is(err, kv.ErrConflict) && t.view.snapshot < t.view.renewal.floor && t.view.snapshot != 0
}
