package subscription

import (
	"context"
	"errors"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file undoes the parts of a transaction that an earlier worker has left unfinished. Nobody else has written the
// withheld tables, so each key that has changed gets back the row that it had when its table was withheld.

// keysAtOnce and bytesAtOnce bound a commit that deletes or reverts rows, so that it fits on any node.
const keysAtOnce, bytesAtOnce = 10_000, 2 << 20

// revert must come before anything else that the worker writes. It may be interrupted, and done again.
func (w *worker) revert(ctx context.Context) error {
	var at position
	err := w.update(ctx, func(txn kv.Txn) error { return read(ctx, txn, slot{w.keys.position(), &at}) })
	if err != nil {
		return err
	}
	current, err := w.Catalog.Reload(ctx)
	if err != nil {
		return err
	}
	tables := withheldBy(w.meta.ID, current.Snapshot)
	if len(tables) == 0 && at.Partial == 0 {
		return nil
	}
	w.log.Warn("a large transaction was interrupted, and its parts are being undone", "finished_at", at.Partial)
	for _, t := range tables {
		if err := w.revertTable(ctx, t, current.ReadAt); err != nil {
			return err
		}
	}
	w.large = largeTries{commit: at.Partial, tooLarge: triesAtWhole}
	at.Partial, at.Changes = 0, 0
	err = w.release(ctx, at, func(t *catalog.Table) {
		if t.Kind == catalog.Sequence { // it has been restarted, and must move past the rows that are back
			t.Sequence.Doubted = true
		}
	})
	if err != nil {
		return err
	}
	return sleep.For(ctx, retryAfter) // for those who have waited, and may want to mend a row
}

// revertTable leaves a table as it is if an unsafe recovery has come between, and its history is gone. The recovery has
// stopped the subscription for good, and has the table's indexes rebuilt.
func (w *worker) revertTable(ctx context.Context, t *catalog.Table, now base.Timestamp) error {
	for _, index := range indexesOf(t) {
		err := w.revertIndex(ctx, index, t.WithheldSince(), now)
		if errors.Is(err, kv.ErrTooOld) && t.Withholding.Since != 0 {
			w.log.Error("after an unsafe recovery, a table keeps a part of a large transaction", "table", t.Name)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) revertIndex(ctx context.Context, index *catalog.Index, to, now base.Timestamp) error {
	query := kv.ChangeQuery{
		Spans: []base.Span{index.Span()}, After: to, Through: now, Mode: kv.NewestChange, MaxBytes: bytesAtOnce,
	}
	for len(query.Spans) > 0 {
		var page kv.ChangePage
		err := persist(ctx, func() (err error) {
			page, err = w.Cluster.Changes(ctx, query)
			return err
		})
		if err != nil {
			return err
		}
		var changed []kv.Op
		for _, c := range page.Changes {
			if index.Member().Holds(c.Key) {
				changed = append(changed, index.Get(c.Key))
			}
		}
		if err := w.revertKeys(ctx, changed, to); err != nil {
			return err
		}
		query.Spans = page.Rest
	}
	return nil
}

// revertKeys sizes each commit by the last, since the old rows may be far larger than what has replaced them.
func (w *worker) revertKeys(ctx context.Context, gets []kv.Op, to base.Timestamp) error {
	const firstKeys = 64
	for count := firstKeys; len(gets) > 0; {
		some := gets[:min(count, len(gets))]
		bytes := 0
		err := w.update(ctx, func(txn kv.Txn) error {
			then := w.DB.Begin(kv.Options{At: to})
			defer then.Rollback()
			err := then.Do(ctx, some)
			bytes = 0
			for _, get := range some {
				txn.Put(get.Key, get.Row)
				bytes += len(get.Key) + len(get.Row)
			}
			return err
		})
		switch {
		case err == nil:
			count = max(min(bytesAtOnce*len(some)/bytes, keysAtOnce), 1)
			gets = gets[len(some):]
			clear(some)
		case tooLarge(err) && len(some) > 1:
			count = len(some) / 2
		default:
			return err
		}
	}
	return nil
}
