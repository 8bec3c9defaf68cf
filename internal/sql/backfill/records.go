package backfill

import (
	"bytes"
	"context"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retry"
	"regionfast/internal/sql/catalog"
)

// This file makes the entry records of an index that an earlier release has built, from the entries that it has. That
// calls no routine. Meanwhile queries use the index, and inserts write records of their own. Writes that would remove an
// entry wait, so each entry that has no record stays as it is. The work may be repeated, and by two nodes at once.

// recordedAtOnce is how many entries or rows share a transaction.
const recordedAtOnce = 2048

// RecordEntries gives every row a record, and reports whether the entries agree with the rows. They do not if that
// release has left an entry behind or has lost one, and the index must then be mended.
func RecordEntries(ctx context.Context, db kv.DB, t *catalog.Table, index *catalog.Index) (sound bool, _ error) {
	r := recorder{ctx: ctx, db: db, table: t, index: index, sound: true}
	if err := r.eachPage(index, r.recordEntries); err != nil {
		return false, err
	}
	err := r.eachPage(t.Primary, r.recordRowsLeftOut)
	return r.sound, err
}

type recorder struct {
	ctx   context.Context
	db    kv.DB
	table *catalog.Table
	index *catalog.Index
	sound bool
}

// eachPage visits an index's entries or rows with two transactions. One has read the page, and nothing relies on what it
// reads, so that busy rows hold nothing up. The other is committed.
func (r *recorder) eachPage(of *catalog.Index, visit func(view, txn kv.Txn, page []kv.Pair) error) error {
	for rest := of.EntrySpan(); !rest.Empty(); {
		var after base.Span
		err := retry.ThroughFailover(r.ctx, func() error {
			view := r.db.Begin(kv.Options{})
			defer view.Rollback()
			page, next, err := of.Scan(r.ctx, view, rest, recordedAtOnce)
			if err != nil {
				return err
			}
			after = next
			return kv.Update(r.ctx, r.db, func(txn kv.Txn) error { return visit(view, txn, page) })
		})
		if err != nil {
			return err
		}
		rest = after
	}
	return nil
}

// recordEntries adds some entries to their rows' records.
func (r *recorder) recordEntries(view, txn kv.Txn, entries []kv.Pair) error {
	var rows, stored []kv.Op
	for _, e := range entries {
		rowKey := r.table.RowKeyOf(e.Key, e.Row)
		rows = append(rows, r.table.Primary.Get(rowKey))
		stored = append(stored, kv.Op{Key: e.Key}, kv.Op{Key: r.table.RecordKey(r.index, rowKey)})
	}
	if err := view.Do(r.ctx, rows); err != nil {
		return err
	}
	if err := txn.Do(r.ctx, stored); err != nil {
		return err
	}
	records := map[base.Key]*catalog.EntryRecord{}
	var changed []base.Key
	for i, e := range entries {
		entry, old := stored[2*i], stored[2*i+1]
		r.sound = r.sound && rows[i].Row != nil
		if rows[i].Row == nil || !bytes.Equal(entry.Row, e.Row) { // another node has finished, and a writer has removed it
			continue
		}
		if records[old.Key] == nil {
			record, err := r.recordOf(kv.Pair{Key: rows[i].Key, Row: rows[i].Row}, old.Row)
			if err != nil {
				return err
			}
			records[old.Key] = record
			changed = append(changed, old.Key)
		}
		records[old.Key].Add(r.index, e.Key, e.Row)
	}
	for _, key := range changed {
		record := records[key]
		slices.Sort(record.Indexed) // no indexed values are a prefix of others, so this is the order of the keys
		record.Indexed = slices.Compact(record.Indexed)
		txn.Put(key, record.Row())
	}
	return nil
}

// recordOf returns a row's stored record, or a new one with no entry if that is nil.
func (r *recorder) recordOf(row kv.Pair, stored []byte) (*catalog.EntryRecord, error) {
	if stored != nil {
		return catalog.ParseEntryRecord(stored), nil
	}
	values, err := r.table.Values(row.Key, row.Row)
	if err != nil {
		return nil, err
	}
	return &catalog.EntryRecord{Inputs: r.table.InputDigest(r.index, values)}, nil
}

// recordRowsLeftOut gives those of some rows that have no entry a record which says so.
func (r *recorder) recordRowsLeftOut(_, txn kv.Txn, rows []kv.Pair) error {
	stored := make([]kv.Op, len(rows))
	for i, row := range rows {
		stored[i].Key = r.table.RecordKey(r.index, row.Key)
	}
	if err := txn.Do(r.ctx, stored); err != nil {
		return err
	}
	mayLeaveOut := r.index.Where != "" || r.index.Inverted
	for i, row := range rows {
		record, err := r.recordOf(row, stored[i].Row)
		switch {
		case err != nil:
			return err
		case record.IsAmbiguous(r.index), stored[i].Row == nil && !mayLeaveOut:
			r.sound = false
		case stored[i].Row == nil:
			txn.Put(stored[i].Key, record.Row())
		}
	}
	return nil
}
