package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/types"
)

// Nothing makes a routine that is declared IMMUTABLE give one result to every role and under all settings. So an index
// that calls a routine computes a row's entries only when their inputs are written, and stores an EntryRecord for the
// row. Whatever removes, moves or repairs those entries later reads the record, and calls nothing.
//
// The records follow the entries in the index's own keys. So they are loaded, backed up and dropped with the index, a
// copy of the index has records of its own, and building an index writes no row.

// recordMark begins a record's key, after the index's prefix. No indexed value begins with it.
const recordMark = "\xff"

// EntryRecord says which entries one row has in one index.
type EntryRecord struct {
	// Inputs is the row's InputDigest when the entries were computed. After an unsafe recovery the row may have another.
	Inputs int64
	Unique bool // as for Table.Entry
	// Indexed has the indexed values of each entry, encoded as in its key, and in the order of the keys. It is empty if a
	// partial index leaves the row out.
	Indexed []string
}

// The fields of a stored EntryRecord. Each of Indexed has a field of its own, from firstIndexedField on.
const (
	inputsField row.Column = iota
	uniqueField
	firstIndexedField
)

// Row returns the stored form of the record.
func (r *EntryRecord) Row() []byte {
	stored := row.Append(nil, row.Field{Column: inputsField, Kind: row.Integer, Int: r.Inputs})
	if r.Unique {
		stored = row.Append(stored, row.Field{Column: uniqueField, Kind: row.Integer})
	}
	for i, indexed := range r.Indexed {
		stored = row.Append(stored, row.Field{Column: firstIndexedField + row.Column(i), Kind: row.Opaque, Bytes: []byte(indexed)})
	}
	return stored
}

// Size returns roughly how much memory a record takes. It may be nil.
func (r *EntryRecord) Size() (bytes int) {
	for i := 0; r != nil && i < len(r.Indexed); i++ {
		bytes += 16 + len(r.Indexed[i])
	}
	return bytes
}

// ParseEntryRecord undoes Row. It returns nil for nil.
func ParseEntryRecord(stored []byte) *EntryRecord {
	if stored == nil {
		return nil
	}
	r := new(EntryRecord)
	for f := range row.Fields(stored) {
		switch f.Column {
		case inputsField:
			r.Inputs = f.Int
		case uniqueField:
			r.Unique = true
		default:
			r.Indexed = append(r.Indexed, string(f.Bytes))
		}
	}
	return r
}

// Entries returns the keys of the entries that a record gives a row, and the value that they all have.
func (r *EntryRecord) Entries(t *Table, x *Index, rowKey base.Key) (keys []base.Key, value []byte) {
	keys = make([]base.Key, len(r.Indexed))
	for i, indexed := range r.Indexed {
		keys[i], value = t.Entry(append([]byte(x.prefix), indexed...), r.Unique, rowKey)
	}
	return keys, value
}

// Add notes one of a row's entries, which must follow those that the record has.
func (r *EntryRecord) Add(x *Index, key base.Key, value []byte) {
	f := row.Find(value, 0)
	r.Unique = f.Kind == row.Opaque
	r.Indexed = append(r.Indexed, string(key[len(x.prefix):len(key)-int(f.Int)]))
}

// IsAmbiguous reports whether the record names more entries than a row can have. An earlier release has then left one behind.
func (r *EntryRecord) IsAmbiguous(x *Index) bool { return len(r.Indexed) > 1 && !x.Inverted }

// HasExpression reports whether the index is partial, or has a key that is no column. Only such an index can have records.
func (x *Index) HasExpression() bool {
	return x.Where != "" || slices.ContainsFunc(x.Keys, func(key IndexKey) bool { return key.Expr != "" })
}

// MayComputeOtherwise reports whether the index's records are from another version of expressions, or another kind of machine.
func (x *Index) MayComputeOtherwise() bool { return x.Outdated || x.IsOfOtherMachine() }

// EntrySpan returns the part of the index's Span that has its entries, or a primary key's rows.
func (x *Index) EntrySpan() base.Span {
	if !x.HasExpression() {
		return x.Span()
	}
	return base.Span{Start: x.prefix, End: x.prefix + recordMark}
}

// RecordSpan returns the part of a secondary index's Span that has its records.
func (x *Index) RecordSpan() base.Span { return base.Prefix(x.prefix + recordMark) }

// RecordKey returns the key of a row's EntryRecord in an index.
func (t *Table) RecordKey(x *Index, rowKey base.Key) base.Key {
	return x.prefix + recordMark + rowKey[len(t.Primary.prefix):]
}

// RowKeyOfRecord undoes RecordKey.
func (t *Table) RowKeyOfRecord(x *Index, record base.Key) base.Key {
	return t.Primary.prefix + record[len(x.prefix)+len(recordMark):]
}

// InputDigest returns a digest of the values that an index uses, of a row whose values are in the order of Columns.
func (t *Table) InputDigest(x *Index, values []types.Value) int64 {
	var inputs []byte
	for _, id := range x.Uses {
		if i := t.Ordinal(id); i < 0 {
			inputs = row.Append(inputs, t.pendingField(id))
		} else if !values[i].IsNull() {
			inputs = row.Append(inputs, t.Columns[i].Type.Field(id, values[i]))
		}
	}
	sum := sha256.Sum256(inputs)
	return int64(binary.BigEndian.Uint64(sum[:]))
}

// pendingField returns what every row will have in a column that a migration has yet to commit.
func (t *Table) pendingField(id row.Column) (f row.Field) {
	for _, pending := range t.PendingElements {
		for _, c := range pending.Columns {
			if c.ID == id && c.Missing != nil {
				f = *c.Missing
			}
		}
	}
	f.Column = id
	return f
}
