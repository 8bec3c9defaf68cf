package exec

import (
	"bytes"
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file writes the entries of an index that calls a routine: see catalog.EntryRecord. A row's old entries are those
// that its record names. To read the records of many rows in one trip, a statement queues its changes to such indexes,
// and stages them in order when it has the records.

// entryChange is what the write of one row does to one such index.
type entryChange struct {
	target   *Target
	index    *Index
	from, to base.Key             // the row's keys; an insert has no from, and a deletion no to
	row      []byte               // as it is to be stored
	record   *catalog.EntryRecord // the new one, if there is any
	computed *catalog.EntryRecord // the old one, for a row that may have none yet
	carries  bool                 // only the row's key changes, so the old record is the new one
	input    int                  // as in Context.InputRow
}

// changeRecorded changes the entries of the row in t.Row, which takes the place of old. An empty key deletes the row.
func (t *Target) changeRecorded(c *Context, index *Index, old oldRow, key base.Key, stored []byte) (err error) {
	change := entryChange{target: t, index: index, from: old.key, to: key, row: stored, input: c.InputRow}
	keepsInputs := key != "" && t.keepsValues(c, old, index.Def.Uses...)
	if keepsInputs && key == old.key {
		return nil
	}
	if old.key != "" && !index.Def.Recorded && !index.Def.Building {
		if change.computed, err = t.missingRecord(c, index, old); err != nil {
			return err
		}
	}
	switch {
	case key == "" || index.Def.Clearing:
	case keepsInputs && !index.Def.Building: // a build may not have come to the old key, and may have passed the new one
		change.carries = true
	default:
		if change.record, err = t.newRecord(c, index, key); err != nil {
			return err
		}
	}
	if old.key == "" && len(c.writes.entryChanges) == 0 {
		return change.stage(c, nil)
	}
	c.writes.entryChanges = append(c.writes.entryChanges, change)
	return c.Grow(change.record.Size() + change.computed.Size())
}

// missingRecord is for an old row of an index whose records the nodes have yet to make. A write waits for those, unless
// only its own transaction has made the index call routines, by adding checks to a domain. The nodes will not begin
// before that has committed, and the record can be computed without a call.
func (t *Target) missingRecord(c *Context, index *Index, old oldRow) (*catalog.EntryRecord, error) {
	if index.Unchecked == nil || index.Unchecked.Records {
		return nil, catalog.ErrClosed
	}
	outermost := c
	for outermost.outer != nil {
		outermost = outermost.outer
	}
	if outermost.Mender == nil || slices.ContainsFunc(index.CallingChecks, outermost.Mender.HasCommitted) {
		return nil, catalog.ErrClosed
	}
	defer t.restoreRow(c, t.replaceRow(c, old))
	return t.computeRecord(c, index.Unchecked, old.key)
}

// keepsValues reports whether the row in t.Row has an old row's very values in some columns.
func (t *Target) keepsValues(c *Context, old oldRow, columns ...row.Column) bool {
	return old.key != "" && !slices.ContainsFunc(columns, func(id row.Column) bool {
		i := t.Table.Ordinal(id)
		return i >= 0 && !identical(t.Table.Columns[i], old.values[i], t.values(c)[i]) // a migration's column is not there yet
	})
}

// identical reports whether a column would store two values alike. Equal ones may not be, such as 1.0 and 1.00.
func identical(c *catalog.Column, a, b types.Value) bool {
	if a.IsNull() || b.IsNull() {
		return a.IsNull() == b.IsNull()
	}
	return bytes.Equal(row.Append(nil, c.Type.Field(c.ID, a)), row.Append(nil, c.Type.Field(c.ID, b)))
}

// recordsOf returns the stored record that each of some neighbouring rows has in an index, or nil for one that has none.
// Records are in the order of their rows, so that takes one scan.
func (c *Context) recordsOf(t *catalog.Table, index *catalog.Index, rows []kv.Pair) ([][]byte, error) {
	records := make([][]byte, len(rows))
	if len(rows) == 0 {
		return records, nil
	}
	span := base.Span{Start: t.RecordKey(index, rows[0].Key), End: t.RecordKey(index, rows[len(rows)-1].Key).Next()}
	stored, err := kv.ScanAll(c.ctx(), c.Session.Txn(), span)
	for _, record := range stored {
		byKey := func(r kv.Pair, key base.Key) int { return cmp.Compare(r.Key, key) }
		if i, found := slices.BinarySearchFunc(rows, t.RowKeyOfRecord(index, record.Key), byKey); found {
			records[i] = record.Row
		}
	}
	return records, err
}

// fittingRecord parses a stored record, which may be nil. It returns nil unless that is of the values in t.Row.
func (t *Target) fittingRecord(c *Context, index *Index, stored []byte) *catalog.EntryRecord {
	record := catalog.ParseEntryRecord(stored)
	if record == nil || record.IsAmbiguous(index.Def) || record.Inputs != t.Table.InputDigest(index.Def, t.values(c)) {
		return nil
	}
	return record
}

// carriedRecords is the records that the rows of a Given bring along for one index.
type carriedRecords struct {
	to      catalog.ID
	current []byte // of the row that is being written
	rest    [][]byte
}

func (r *carriedRecords) advance() { r.current, r.rest = r.rest[0], r.rest[1:] }

// newRecord returns the record for the row in t.Row: the one that it has brought along, or else a computed one.
func (t *Target) newRecord(c *Context, index *Index, rowKey base.Key) (*catalog.EntryRecord, error) {
	for _, carried := range c.carried {
		if carried.to != index.Def.ID {
			continue
		} else if record := t.fittingRecord(c, index, carried.current); record != nil {
			return record, nil
		}
	}
	return t.computeRecord(c, index, rowKey)
}

// computeRecord calls an index's routines for the row in t.Row.
func (t *Target) computeRecord(c *Context, index *Index, rowKey base.Key) (*catalog.EntryRecord, error) {
	e, err := t.entry(c, index, rowKey)
	if err != nil {
		return nil, err
	}
	record := &catalog.EntryRecord{Inputs: t.Table.InputDigest(index.Def, t.values(c))}
	if e.key != "" {
		record.Add(index.Def, e.key.Clone(), e.value)
	}
	for _, term := range e.terms {
		record.Add(index.Def, term, e.value)
	}
	return record, nil
}

// recordedEntry returns the entry that a record, which may be nil, gives a row.
func (t *Target) recordedEntry(index *Index, record *catalog.EntryRecord, rowKey base.Key) entry {
	if record == nil {
		return entry{}
	}
	keys, value := record.Entries(t.Table, index.Def, rowKey)
	if index.Def.Inverted {
		return entry{terms: keys, value: value}
	} else if len(keys) == 1 { // an index with an ambiguous record is Stale, and gets new entries anyway
		return entry{key: keys[0], value: value, unique: record.Unique}
	}
	return entry{}
}

// stageEntryChanges makes the trip for the queued changes' old records. The rows must have been locked, so that two
// writers of one row cannot hold a lock each.
func (c *Context) stageEntryChanges() error {
	changes := c.writes.entryChanges
	c.writes.entryChanges = nil
	var ops []kv.Op
	for _, change := range changes {
		if change.from != "" {
			ops = append(ops, kv.Op{Kind: kv.Lock, Key: change.target.Table.RecordKey(change.index.Def, change.from)})
		}
	}
	if err := c.do(ops); err != nil {
		return err
	}
	input := c.InputRow
	for _, change := range changes {
		var old []byte
		if change.from != "" {
			old = ops[0].Row
			if earlier := c.writes.pending(ops[0].Key); earlier != nil {
				old = earlier.value
			}
			ops = ops[1:]
		}
		c.InputRow = change.input
		if err := change.stage(c, cmp.Or(catalog.ParseEntryRecord(old), change.computed)); err != nil {
			return err
		}
	}
	c.InputRow = input
	return nil
}

// stage stages the change, given the row's old record.
func (e *entryChange) stage(c *Context, old *catalog.EntryRecord) error {
	t, def := e.target, e.index.Def
	if e.carries {
		e.record = old
	}
	was, now := t.recordedEntry(e.index, old, e.from), t.recordedEntry(e.index, e.record, e.to)
	if err := t.replaceEntry(c, e.index, was, now, e.to, e.row); err != nil {
		return err
	}
	if e.from != "" { // even if there is no record yet: this is what stops a build from making it
		if err := c.stage(t.Table.RecordKey(def, e.from), nil, put); err != nil {
			return err
		}
	}
	if e.record == nil {
		return nil
	}
	return c.stage(t.Table.RecordKey(def, e.to), e.record.Row(), put)
}

// settleArbiters stages the queued changes, if an upsert's look for a conflict may depend on them.
func (t *Target) settleArbiters(c *Context) error {
	if len(c.writes.entryChanges) == 0 || !slices.ContainsFunc(t.Arbiters, func(x *Index) bool { return x.Records }) {
		return nil
	}
	return c.answer()
}

// loadRecorded gives the Sink a row's record, and the entries that it names.
func (t *Target) loadRecorded(c *Context, stream int, index *Index, record *catalog.EntryRecord, rowKey base.Key) {
	keys, value := record.Entries(t.Table, index.Def, rowKey)
	for _, key := range keys {
		c.Sink.Add(stream, key, value, c.InputRow)
	}
	c.Sink.Add(stream, t.Table.RecordKey(index.Def, rowKey), record.Row(), c.InputRow)
}
