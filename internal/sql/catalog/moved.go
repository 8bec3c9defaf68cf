package catalog

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// An update of a primary key deletes one key and inserts another, and most feeds send it so. One that leaves some
// operations out must know that those two are one update. So the step before it writes a note at the new key, which the
// row then replaces. Only the commit's trail keeps the note: see kv.Trail.

// IsPartial reports whether some of inserts, updates and deletes are among the operations, and not all.
func (o Operations) IsPartial() bool {
	const rows = Insert | Update | Delete
	return o&rows != 0 && o&rows != rows
}

// NeedsMoveNotes reports whether a table is in a publication whose operations are partial.
func (s *Snapshot) NeedsMoveNotes(t *Table) bool {
	isPartial := func(p *Publication) bool { return p.Operations.IsPartial() }
	return slices.ContainsFunc(exposureOf(s, t.ID).publications, isPartial)
}

// MoveNote returns the note for a row that has had some key. Its one field is of column 0, which no table has.
func MoveNote(from base.Key) []byte {
	return row.Append(nil, row.Field{Kind: row.Opaque, Bytes: []byte(from)})
}

// MovedFrom returns the key in a MoveNote, and nothing for any other row.
func MovedFrom(stored []byte) base.Key { return base.Key(row.Find(stored, 0).Bytes) }
