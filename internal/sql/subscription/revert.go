package subscription

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/sql/catalog"
)

// This file undoes the parts of a transaction that an earlier worker has left unfinished:
//
//	Since --- parts --- Until --- the tables open --- others' commits, and undoing ones --- release
//
// Nobody else has written the withheld tables up to Until. So a key whose newest version is of that time gets back the row
// that it had at Since. Anybody may do that, at any time. Whoever needs a key does it first (see shield.go), and so the
// tables open at once, however long the worker takes over the rest.

// keysAtOnce and bytesAtOnce bound a commit that deletes or reverts rows, so that it fits on any node.
const keysAtOnce, bytesAtOnce = 10_000, 2 << 20

// revert must come before anything else that the worker writes. It may be interrupted, and done again.
func (w *worker) revert(ctx context.Context) error {
	current, err := w.Catalog.Reload(ctx)
	if err == nil && slices.ContainsFunc(withheldBy(w.meta.ID, current.Snapshot), (*catalog.Table).IsTakingParts) {
		err = w.giveUp(ctx)
	}
	if err != nil {
		return err
	}
	var at position
	tables := withheldBy(w.meta.ID, w.scope().Snapshot)
	err = w.update(ctx, func(txn kv.Txn) error {
		if len(tables) == 0 && retention.HeardOf(w.Cluster) != (retention.Heard{}) { // a recovery may have lost its release
			retention.Release(txn, catalog.HoldOnParts(w.meta.ID))
		}
		return read(ctx, txn, slot{w.keys.position(), &at})
	})
	if err != nil || len(tables) == 0 && at.Partial == 0 {
		return err
	}
	w.log.Warn("a large transaction was interrupted, and its parts are being undone", "finished_at", at.Partial)
	for _, x := range withheldIndexes(w.DB, w.Cluster, tables) {
		if err := w.revertIndex(ctx, x); err != nil {
			return err
		}
	}
	w.large = largeTries{commit: at.Partial, tooLarge: triesAtWhole}
	at.Partial, at.Changes = 0, 0
	err = w.release(ctx, at, func(t *catalog.Table) {
		if was := t.Withholding.Sequence; was != nil { // the old generation's position is still stored
			t.Sequence.Generation = was.Generation
			t.Sequence.First = was.First
			t.Sequence.Doubted = t.Sequence.Doubted || was.Doubted
		} else if t.Kind == catalog.Sequence { // 5e2a1ea6 has restarted it, and it must move past the rows that are back
			t.Sequence.Doubted = true
		}
	})
	if err != nil {
		return err
	}
	return sleep.For(ctx, retryAfter) // for those who have waited, and may want to mend a row
}

// giveUp opens the withheld tables. Every part is below a snapshot that shows this worker's epoch.
func (w *worker) giveUp(ctx context.Context) error {
	return w.editCatalog(ctx, func(txn kv.Txn, in *catalog.Snapshot) (*catalog.Snapshot, error) {
		now, err := txn.Snapshot(ctx, 0)
		for _, t := range withheldBy(w.meta.ID, in) {
			if t.IsTakingParts() {
				undoing := &catalog.Undoing{Since: t.WithheldSince(), Until: now}
				t = t.Clone()
				t.Withholding.Undoing = undoing
				in = in.With(t)
			}
		}
		return in, err
	})
}

// revertIndex leaves an index as it is if an unsafe recovery has come between, and its history is gone. The recovery has
// stopped the subscription for good, and has the table's indexes rebuilt.
func (w *worker) revertIndex(ctx context.Context, x withheldIndex) (err error) {
	const leastBytes = 16 << 10 // a hundred narrow rows
	bytes := bytesAtOnce
	for spans := []base.Span{x.Span()}; len(spans) > 0 && err == nil; {
		err = persist(ctx, func() (err error) {
			spans, err = x.revertSome(ctx, spans, bytes)
			if errors.Is(err, kv.ErrConflict) { // somebody has been quicker with a key, which is less likely with fewer
				bytes = max(bytes/4, leastBytes)
				return ctx.Err()
			}
			bytes = min(2*bytes, bytesAtOnce)
			return err
		})
	}
	if errors.Is(err, kv.ErrTooOld) && x.table.Withholding.Since != 0 {
		w.log.Error("after an unsafe recovery, a table keeps a part of a large transaction", "table", x.table.Name)
		return nil
	}
	return err
}

// withheldIndex is an index of a withheld table, which may be the primary one.
type withheldIndex struct {
	*catalog.Index
	table   *catalog.Table
	db      kv.DB
	cluster kv.Cluster
}

func withheldIndexes(db kv.DB, cluster kv.Cluster, tables []*catalog.Table) (indexes []withheldIndex) {
	for _, t := range tables {
		for _, index := range indexesOf(t) {
			indexes = append(indexes, withheldIndex{index, t, db, cluster})
		}
	}
	return indexes
}

// findParts returns a Get for each key that is still to be reverted at a timestamp, in the beginning of some spans.
func (x withheldIndex) findParts(
	ctx context.Context, spans []base.Span, at base.Timestamp, bytes int,
) (gets []kv.Op, rest []base.Span, _ error) {
	parts := x.table.Withholding.Undoing
	page, err := x.cluster.Changes(ctx, kv.ChangeQuery{
		Spans: spans, After: parts.Since, Through: at, Mode: kv.NewestChange, MaxBytes: bytes,
	})
	for _, c := range page.Changes {
		if c.Version.Time <= parts.Until && x.TableFilter().Holds(c.Key) {
			gets = append(gets, x.Get(c.Key))
		}
	}
	return gets, page.Rest, err
}

// revertSome reverts the beginning of some spans, and returns the rest. That is all of them if it fails.
func (x withheldIndex) revertSome(ctx context.Context, spans []base.Span, bytes int) ([]base.Span, error) {
	now, err := kv.Now(ctx, x.db)
	if err != nil {
		return spans, err
	}
	gets, rest, err := x.findParts(ctx, spans, now, bytes)
	if err == nil {
		err = x.revertKeys(ctx, gets, now)
	}
	if err != nil {
		return spans, err
	}
	return rest, nil
}

// revertKeys sizes each commit by the last, since the old rows may be far larger than what has replaced them.
func (x withheldIndex) revertKeys(ctx context.Context, gets []kv.Op, foundAt base.Timestamp) error {
	const firstKeys = 64
	for count := firstKeys; len(gets) > 0; {
		some := gets[:min(count, len(gets))]
		switch bytes, err := x.commitOldRows(ctx, some, foundAt); {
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

// commitOldRows fails with kv.ErrConflict if a key has been written since it was found.
func (x withheldIndex) commitOldRows(ctx context.Context, gets []kv.Op, foundAt base.Timestamp) (bytes int, _ error) {
	then := x.before()
	defer then.Rollback()
	if err := then.Do(ctx, gets); err != nil {
		return 0, err
	}
	txn := x.db.Begin(kv.Options{At: foundAt})
	defer txn.Rollback()
	if _, err := txn.Snapshot(ctx, 0); err != nil {
		return 0, err
	}
	for _, get := range gets {
		txn.RelyOn(kv.KeySet{Span: base.Point(get.Key), Only: x.TableFilter()})
		txn.Put(get.Key, get.Row)
		bytes += len(get.Key) + len(get.Row)
	}
	hideFromFeeds(txn)
	return bytes, txn.Commit(ctx)
}

func hideFromFeeds(txn kv.Txn) { txn.Put(catalog.UndoMarks.Start+base.Key(rand.Text()), nil) }

// before returns a transaction that reads the table as it was before the first part.
func (x withheldIndex) before() kv.Txn {
	return x.db.Begin(kv.Options{At: x.table.WithheldSince()})
}
