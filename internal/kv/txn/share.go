package txn

import (
	"context"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/txn/buffer"
	"regionfast/internal/kv/txn/refusal"
)

// In PostgreSQL, writers may take a row FOR SHARE and then draw an id, and a reader that takes it FOR UPDATE waits for
// them all. No id below those that it then sees can commit later. The sharers keep no order among themselves, so place
// keys will not do, and the reader leaves no version. Only the lock itself can give that order.
//
// It is the lock that additions share, with nothing to add. Like any lock it may be lost, so a transaction that has
// drawn under it has its prepare check that it never was: see rpc.Item.Retains.
//
// A writer that locks the same row exclusively may have no real lock, as it speculates or has lost it. It must not
// commit behind a sharer that has drawn later. So the row's place key is written between each sharer's draw and its
// commit, which refuses that writer. The sharers would take turns if their own commits wrote it. A transaction apart
// does, and one such write serves all the sharers that have drawn by then.

const (
	// maxMarkTries bounds the writes of some place keys. One that fails has nearly always met another's, which will do.
	maxMarkTries = 12
	// maxMarks is how many place keys one transaction writes for a sharer: 50 kB.
	maxMarks = 4096
)

// shares is the rows that a transaction has read FOR SHARE.
type shares struct {
	sinceDraw []*buffer.Entry
	unheld    bool // there have been more since holdShares

	drawnUnder []*buffer.Entry
	draws      []draw // the latest from each sequence; its claims count drawnUnder
}

// Share is as in kv.RowLocks.
func (t *Txn) Share(
	ctx context.Context, keys []base.Key, policy kv.WaitPolicy, user kv.RowUser,
) (skipped map[base.Key]bool, err error) {
	if err := t.account(); err != nil {
		return nil, err
	}
	if !t.hasPeeked || policy != kv.Wait {
		if err := t.forgoSpeculation(); err != nil {
			return nil, err
		}
	}
	var entries, scanned []*buffer.Entry
	changes := map[*buffer.Entry]*pendingDelta{}
	for _, key := range keys {
		switch e := t.buf.Entry(key); {
		case e.Shared || e.LockedAt != 0 || e.Put || e.Delta != nil || changes[e] != nil:
		case t.hasPeeked:
			if _, isKeyLock := base.RowOfKeyLock(e.Key); isKeyLock { // which orders no draw
				e.Shared = true
			} else {
				t.shares.add(e)
			}
			if !e.Peeked && e.Key >= kv.FirstTableKey {
				scanned = append(scanned, e)
			}
			if t.isMember() {
				t.member.NoteShared(e.Key)
			}
		default:
			entries = append(entries, e)
			changes[e] = &pendingDelta{delta: &row.Delta{}, shares: true}
		}
	}
	if scanned != nil { // so that the commit names each row, and its leaseholder looks at the lock
		if err := t.peek(ctx, scanned); err != nil {
			return nil, err
		}
	}
	sharesNewRow := slices.ContainsFunc(keys, func(key base.Key) bool { return t.isPresumedUnlocked(t.buf.Entry(key)) })
	if sharesNewRow || entries != nil {
		if err := t.lockPresumed(ctx, sharesNewRow); err != nil {
			return nil, err
		}
	}
	t.locks.refusedBy = nil
	t.locks.endedHolders = 0
	skipped = map[base.Key]bool{}
	var written, gateWritten base.Timestamp
	var kept []*buffer.Entry
	isOnlyLock := !t.view.renewal.taken && !t.precedesLock(t.view.snapshot)
	for len(entries) > 0 {
		refused, err := t.hold(ctx, entries, changes, policy)
		if err == nil && policy != kv.Wait {
			err = t.outwaitChanges(ctx, entries, changes)
		}
		if err != nil {
			return nil, err
		}
		var again []*buffer.Entry
		for _, e := range entries {
			if from := changes[e].holds.from; e.Key < kv.FirstTableKey {
				gateWritten = max(gateWritten, from)
			} else {
				written = max(written, from)
			}
			rowKey, isKeyLock := base.RowOfKeyLock(e.Key)
			switch {
			case changes[e].granted && isKeyLock: // which orders no draw
				e.Shared = true
				kept = append(kept, t.buf.Entry(rowKey))
			case changes[e].granted:
				t.shares.add(e)
			case !refused[e]: // it has been deleted
			case policy == kv.SkipLocked:
				skipped[e.Key] = true
			case t.holderHasEnded(ctx, e):
				again = append(again, e)
			default:
				return nil, kv.ErrLocked
			}
		}
		entries = again
	}
	kept = slices.DeleteFunc(kept, func(e *buffer.Entry) bool { return e.Put || e.LockedAt != 0 })
	changed, err := t.latestChange(ctx, kept, isOnlyLock)
	if err != nil {
		return nil, err
	}
	err = t.catchUpWithShares(ctx, max(written, changed), gateWritten)
	if errors.Is(err, kv.ErrConflict) && !errors.Is(err, errRestart) && user != nil && written <= t.view.snapshot {
		err = t.confirmUsedColumns(ctx, kept, user)
	}
	return skipped, err
}

// catchUpWithShares takes the times at which the rows and the gates that have just been shared were last written. The
// statement has read those rows at the snapshot, and must not return them as they were before. It returns no gate.
func (t *Txn) catchUpWithShares(ctx context.Context, rows, gates base.Timestamp) error {
	v := &t.view
	if v.snapshot == 0 || max(rows, gates) <= v.snapshot {
		return nil
	}
	isOutdated := rows > v.snapshot
	if t.inStatement && !v.fixed {
		err := t.restartIfEarlierReadsHold(ctx, max(rows, gates))
		if err != kv.ErrConflict || isOutdated {
			return err
		}
	} else if isOutdated {
		return t.advance(ctx)
	}
	return nil
}

// outwaitChanges follows a request that has not waited. That is granted although a change may be committing, since a hot row
// always has one. The lock keeps later changes out, so it is now soon known what the row is to stay as.
func (t *Txn) outwaitChanges(ctx context.Context, asked []*buffer.Entry, changes map[*buffer.Entry]*pendingDelta) error {
	rows := slices.DeleteFunc(slices.Clone(asked), func(e *buffer.Entry) bool {
		_, isKeyLock := base.RowOfKeyLock(e.Key)
		return !changes[e].granted || isKeyLock || e.Key < kv.FirstTableKey
	})
	_, err := t.hold(ctx, rows, changes, kv.Wait)
	return err
}

// latestChange follows the sharing of some rows' keys. It returns when the last of those rows was deleted or written, since
// whoever had a key's lock before leaves no other trace.
//
// Those locks keep no payment out, so a statement that shares many hot rows in turn could start again at each. Once it has
// done so a few times, a row that is still there counts only after a wait.
func (t *Txn) latestChange(ctx context.Context, rows []*buffer.Entry, isOnlyLock bool) (changed base.Timestamp, _ error) {
	const fewRestarts = 3
	anyCounts := t.locks.justWaited || t.restarts < fewRestarts
	exist := map[*buffer.Entry]*pendingDelta{}
	for _, e := range rows {
		exist[e] = &pendingDelta{delta: &row.Delta{}, dates: true}
	}
	_, err := t.hold(ctx, rows, exist, kv.Wait)
	for _, e := range rows {
		if p := exist[e]; anyCounts || !p.granted {
			changed = max(changed, p.holds.from)
		}
	}
	if err == nil && isOnlyLock && len(rows) == 1 {
		t.view.renewal.pinned = pin{rows[0], exist[rows[0]].holds.from}
	}
	return changed, err
}

// MayLockRows is as in kv.RowLocks.
func (t *Txn) MayLockRows(keys kv.KeySet) bool { return t.buf.MayLockRows(keys) }

// Unshare is as in kv.RowLocks.
func (t *Txn) Unshare(key base.Key) {
	if e := t.buf.Entry(key); e.Shared {
		e.Shared, e.Retained, e.MustRetain = false, false, false
		t.shares.sinceDraw = slices.DeleteFunc(t.shares.sinceDraw, func(other *buffer.Entry) bool { return other == e })
		t.giveBack(key)
	}
}

// LockedBy is as in kv.RowLocks.
func (t *Txn) LockedBy(ctx context.Context, keys []base.Key) (map[base.Key]base.TxnID, error) {
	_, err := t.Share(ctx, keys, kv.SkipLocked, nil)
	return t.locks.refusedBy, err
}

// restartIfEarlierReadsHold has the statement read the newest rows, or else returns kv.ErrConflict.
func (t *Txn) restartIfEarlierReadsHold(ctx context.Context, at base.Timestamp) error {
	earlier := t.buf.ReadsAt(t.view.snapshot, t.buf.KeptReads())
	if err := t.recheck(ctx, at, earlier, nil); err != nil {
		return err
	}
	return &restartAt{at, t.buf.KeptReads()}
}

// restartAt is an errRestart for which the first so many reads have been found to hold at a later timestamp.
type restartAt struct {
	at    base.Timestamp
	reads int
}

func (*restartAt) Error() string { return errRestart.Error() }
func (*restartAt) Unwrap() error { return errRestart }

// advanceAfter moves the snapshot up for a statement that starts again, and whose reads have been undone.
func (t *Txn) advanceAfter(ctx context.Context, restart error) error {
	checked, ok := errors.AsType[*restartAt](restart)
	if !ok || checked.reads != t.buf.Reads() || checked.at < max(t.view.snapshot, t.view.newest) {
		return t.advance(ctx)
	}
	t.view.snapshot = checked.at
	t.view.stale = false
	return nil
}

func (s *shares) isEmpty() bool { return len(s.sinceDraw) == 0 && len(s.drawnUnder) == 0 }

func (s *shares) add(e *buffer.Entry) {
	e.Shared = true
	s.sinceDraw = append(s.sinceDraw, e)
	s.unheld = true
}

// holdShares comes before a draw. A value that was reserved before a lock was granted may be below one that the row's
// last holder has seen.
func (t *Txn) holdShares(ctx context.Context) error {
	s := &t.shares
	if !s.unheld {
		return nil
	}
	// A row that it has claimed since has a place key instead.
	s.sinceDraw = slices.DeleteFunc(s.sinceDraw, func(e *buffer.Entry) bool { return e.Claim != 0 })
	if len(s.sinceDraw) > 0 && t.isMember() {
		if err := t.claimShares(ctx); err != nil {
			return err
		}
	} else if len(s.sinceDraw) > 0 {
		if err := t.forgoSpeculation(); err != nil {
			return err
		}
		if err := t.witnessLocks(ctx); err != nil {
			return err
		}
		now, err := t.c.now(ctx)
		if err != nil {
			return err
		}
		t.claims.above = now.Latest
	}
	s.unheld = false
	return nil
}

// claimShares has a member claim the rows that it has shared, which gives all the order of a shared lock and more. Members
// run one after another in any case. One that took real locks instead would keep the groups from its hot rows while it
// waited for the rest. It must not wait long for other sharers, so it is sent back if one outside keeps such a row.
func (t *Txn) claimShares(ctx context.Context) error {
	ops := make([]kv.Op, len(t.shares.sinceDraw))
	for i, e := range t.shares.sinceDraw {
		ops[i] = kv.Op{Kind: kv.Lock, Key: e.Key}
	}
	t.shares.sinceDraw = nil
	return t.Do(ctx, ops)
}

func (s *shares) noteDraw(sequence base.Key, behind base.Timestamp) {
	for _, e := range s.sinceDraw {
		e.MustRetain = true
	}
	s.drawnUnder = append(s.drawnUnder, s.sinceDraw...)
	s.sinceDraw = nil
	if len(s.drawnUnder) > 0 {
		s.draws = slices.DeleteFunc(s.draws, func(d draw) bool { return d.sequence == sequence })
		s.draws = append(s.draws, draw{sequence, behind, len(s.drawnUnder)})
	}
}

// markSharedPlaces comes after takePlaces. It has the place keys of the shared rows written, unless the commit will.
func (t *Txn) markSharedPlaces(ctx context.Context) error {
	for _, d := range t.shares.draws {
		var keys []base.Key
		for _, shared := range t.shares.drawnUnder[:d.claims] {
			key := placeKey(shared.Key)
			if own, ok := t.buf.Get(key); !ok || !own.Put {
				keys = append(keys, key)
			}
		}
		for some := range slices.Chunk(keys, maxMarks) {
			if err := t.c.markPlaces(ctx, some, d.behind); err != nil {
				return err
			}
		}
	}
	return nil
}

// markPlaces returns once each of some place keys has been written after a timestamp.
func (c *Coordinator) markPlaces(ctx context.Context, keys []base.Key, after base.Timestamp) error {
	for range maxMarkTries {
		marker := c.Begin(kv.Options{Optimistic: true}).(*Txn) // so that it waits for no lock
		marker.claims.behind = after
		for _, key := range keys {
			marker.Put(key, nil)
		}
		err := marker.Commit(ctx)
		if !errors.Is(err, kv.ErrWrongAssumption) && !errors.Is(err, kv.ErrConflict) &&
			!errors.Is(err, kv.ErrAmbiguous) {
			return err
		}
		keys, err = c.unwrittenSince(ctx, keys, after)
		if err != nil || len(keys) == 0 {
			return err
		}
	}
	return refusal.ErrBusy
}

// unwrittenSince returns those of some keys that have no version after a timestamp.
func (c *Coordinator) unwrittenSince(
	ctx context.Context, keys []base.Key, after base.Timestamp,
) (left []base.Key, err error) {
	ops := make([]kv.Op, len(keys))
	for i, key := range keys {
		ops[i] = kv.Op{Kind: kv.Get, Key: key}
	}
	reader := c.Begin(kv.Options{})
	defer reader.Rollback()
	err = reader.Do(ctx, ops)
	for i := range ops {
		if ops[i].Written <= after {
			left = append(left, ops[i].Key)
		}
	}
	return left, err
}
