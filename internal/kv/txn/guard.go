package txn

import (
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/txn/refusal"
)

const (
	// maxChangedTries bounds the attempts of a commit that is refused while its window names a span that must be
	// unchanged. The refusal does not say whether that span was the cause or one of the transaction's own reads.
	maxChangedTries = 3
	// maxLateTries bounds those that miss the end of their windows. A guard gives each more time than the last.
	maxLateTries = 6
	// A late attempt has its window extended. But one beyond these sizes may only be slow. It keeps its window, so
	// that its guard can tell that it needs a longer one.
	maxExtendedKeys, maxExtendedBytes = 4096, 1 << 20
)

// guardedAttempt is attempt, within the window that the transaction's kv.Guard gives it.
func (t *Txn) guardedAttempt(ctx context.Context) error {
	guard := t.options.Guard
	for tries := 1; ; tries++ {
		t.attempts.window = kv.Window{}
		call, err := t.admitPrepares(ctx) // first, as a schema change waits for whoever has a window
		if err != nil {
			return err
		}
		if guard == nil {
			return t.attempt(ctx, call)
		}
		if t.attempts.window, err = guard.BeginAttempt(ctx); err != nil {
			call.ReturnCredits()
			return err
		}
		unpacks := t.job != nil && !t.job.rowByRow && t.buf.HasOrder(t.attempts.window.Traced)
		if unpacks { // the rows of a block have no trails
			t.job.rowByRow = true
		}
		// The window may give it one more span to check, or other keys to write.
		if !t.attempts.window.Unchanged.Empty() || t.attempts.window.Rewritten || unpacks {
			call.Footprint = t.footprint(call)
			call.ForgetRanges()
			t.attempts.leased = nil
		}
		t.buf.AddTrails(call.Items, t.attempts.window.Traced)
		err = t.attempt(ctx, call)
		guard.EndAttempt(t.attempts.committedAt, t.attempts.committedAt != 0 || !errors.Is(err, kv.ErrAmbiguous))

		mayMove := t.claims.exact == 0 && !t.isReserved() && t.attempts.leased == nil
		late := err == refusal.ErrLate && tries < maxLateTries && mayMove
		changed := err == kv.ErrConflict && !t.attempts.window.Unchanged.Empty() && tries < maxChangedTries
		if !late && !changed {
			return err
		}
	}
}

// windowExtender is a transaction as the kv.Extender of its attempts.
type windowExtender Txn

func (w *windowExtender) Extend() base.Timestamp {
	t := (*Txn)(w)
	return t.withinLeases(t.extendWindow())
}

// extendWindow returns the timestamp below which the running attempt may commit by now.
func (t *Txn) extendWindow() base.Timestamp {
	if t.attempts.window.Extender == nil || t.buf.Len() > maxExtendedKeys || t.buf.Bytes > maxExtendedBytes {
		return t.attempts.window.Before
	}
	return t.attempts.window.Extender.Extend()
}

// windowReads returns what the window needs unchanged, as reads of the transaction.
func (t *Txn) windowReads() []rpc.SpanItem {
	if t.attempts.window.Unchanged.Empty() {
		return nil
	}
	reads := []rpc.SpanItem{{Span: t.attempts.window.Unchanged, ReadAt: t.attempts.window.UnchangedSince}}
	for _, key := range t.attempts.window.UnchangedKeys {
		reads = append(reads, rpc.SpanItem{Span: base.Point(key), ReadAt: t.attempts.window.KeysSince})
	}
	return reads
}
