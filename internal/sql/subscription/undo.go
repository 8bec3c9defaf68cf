package subscription

import (
	"cmp"
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// This file empties a table whose copy was interrupted, if all of its rows are the copy's. Their number does not prove
// that, as a user may have changed or replaced some. So the copy also adds up the timestamps at which its rows commit.

// stampSum is that sum for one lane. The last commit's timestamp is not in it yet, but is that of the sum's own row.
type stampSum struct {
	Earlier  uint64
	LastRows int64
}

func readStamps(ctx context.Context, txn kv.Txn, span base.Span) (total uint64, _ error) {
	rows, err := kv.ScanAll(ctx, txn, span)
	for i := 0; i < len(rows) && err == nil; i++ {
		var sum stampSum
		err = decode(rows[i].Row, &sum)
		total += sum.Earlier + uint64(sum.LastRows)*uint64(rows[i].Written)
	}
	return total, err
}

// addStamps is called in a transaction that copies so many rows.
func addStamps(ctx context.Context, txn kv.Txn, key base.Key, rows int64) error {
	earlier, err := readStamps(ctx, txn, base.Point(key))
	put(txn, key, stampSum{earlier, rows})
	return err
}

// undoCopy empties a table of what an interrupted copy has left. It refuses if the table has other rows too.
func (w *worker) undoCopy(ctx context.Context, session Session, t *tableCopy) error {
	prefix := base.Key(w.keys.copyOf(t.id))
	copied, err := kv.View(w.DB, func(txn kv.Txn) (int64, error) { return copiedRows(ctx, txn, prefix) })
	if err != nil || copied == 0 {
		return err
	}
	if _, err := w.localTable(t); err != nil {
		return err
	}
	truncate := Statement{SQL: "TRUNCATE " + t.quoted(), Table: t.id, IgnoresReferences: true}
	truncate.Check = func(txn kv.Txn, parts []*catalog.Table) error { return w.checkUntouched(ctx, txn, t, parts) }
	err = session.Commit(ctx, []Statement{truncate}, func(txn kv.Txn) error {
		return cmp.Or(erase(ctx, txn, prefix), w.checkEpoch(ctx, txn))
	})
	if err == nil {
		w.log.Info("the copy of a table was interrupted, and starts again", "table", t.tableName, "rows", copied)
	}
	return err
}

// checkUntouched fails unless the parts of a table are empty, or as its copy has left them.
func (w *worker) checkUntouched(ctx context.Context, txn kv.Txn, t *tableCopy, parts []*catalog.Table) error {
	want, err := readStamps(ctx, txn, base.Prefix(w.keys.copyOf(t.id).allStamps()))
	if err != nil {
		return err
	}
	var sum uint64
	empty := true
	for _, part := range parts {
		if part.Partitioning != nil {
			continue
		}
		for rest := part.Primary.Span(); !rest.Empty(); {
			rows, after, err := part.Primary.Scan(ctx, txn, rest, 0)
			if err != nil {
				return err
			}
			for _, row := range rows {
				sum += uint64(row.Written)
				empty = false
			}
			rest = after
		}
	}
	if !empty && sum != want {
		return notNow("the copy of table %q was interrupted, and others have written the table: "+
			"empty it, and the copy starts again", t.tableName)
	}
	return nil
}

// wasEmptied reports whether a table has no rows, although its copy has committed some.
func (w *worker) wasEmptied(ctx context.Context, txn kv.Txn, t *tableCopy) (bool, error) {
	table, err := w.localTable(t)
	if err != nil {
		return false, err
	}
	for _, part := range w.scope().Tree(table) {
		for rest := part.Primary.Span(); !rest.Empty(); {
			rows, after, err := part.Primary.Scan(ctx, txn, rest, 1)
			if err != nil || len(rows) > 0 {
				return false, err
			}
			rest = after
		}
	}
	copied, err := copiedRows(ctx, txn, w.keys.copyOf(t.id).lanes())
	return copied > 0, err
}
