package types

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/sqlerr"
)

// This file lets records of unlike fields share one type, as the branches of a UNION or a CASE do. In PostgreSQL each
// record knows its own fields. Here a value knows only its Kind, which does not tell a date from an integer.

// CanShow reports whether the values of another type are still shown rightly under t. For records, and arrays of them,
// that depends on the fields: see FieldType.
func (t *Type) CanShow(other *Type) bool {
	if t.Elem != nil && other.Elem != nil {
		return t.Elem.Kind == other.Elem.Kind && t.Elem.CanShow(other.Elem)
	} else if !t.Is(other) {
		return t.isPlain() && other.isPlain()
	}
	for i, field := range other.Fields {
		if !t.CanShowField(i, field) {
			return false
		}
	}
	return true
}

// CanShowField is CanShow for one field of a record. JSON shows its name too, and refuses a field with OtherNames.
func (t *Type) CanShowField(i int, other Field) bool {
	switch {
	case i >= len(t.Fields):
	case !t.Fields[i].OtherNames && (other.OtherNames || t.Fields[i].Name != other.Name):
		return false
	case t.Fields[i].Type.Kind == other.Type.Kind:
		return t.Fields[i].Type.CanShow(other.Type)
	}
	return other.Type.isPlain()
}

// CheckName returns an error if a field cannot be found by its name, because that is another's in some records.
func (f Field) CheckName() error {
	if f.OtherNames {
		return sqlerr.Unsupported("naming a field of mixed records whose fields have unlike names")
	}
	return nil
}

// Provisional returns the type under which a recursive query reads its own column, of which only the first rows' type t
// is known yet. Once settle has been given the type of all rows, records are shown by that. It may well hold the
// provisional type, so nothing follows that link but FieldType, which the depth of a value bounds.
func (t *Type) Provisional() (provisional *Type, settle func(all *Type)) {
	record := cmp.Or(t.Elem, t)
	if !record.Is(Record) || record.Composite != 0 || record.RowOf != 0 {
		return t, func(*Type) {}
	}
	standIn := NewRecord(record.Fields)
	settle = func(all *Type) { standIn.settled = cmp.Or(all.Elem, all) }
	if t.Elem != nil {
		return standIn.array, settle
	}
	return standIn, settle
}

// isPlain reports whether a value's Kind is enough to show it.
func (t *Type) isPlain() bool {
	return t.IsInteger() || slices.ContainsFunc([]*Type{Float8, Numeric, Text, Varchar, Name, Bpchar, Interval, JSONB}, t.Is)
}

// showingBoth returns a type that can show the values of both, if there is one. It is t unless that shows less.
func (t *Type) showingBoth(other *Type) *Type {
	switch {
	case t.Composite != 0 || t.RowOf != 0:
	case t.Is(Record.array) && other.Is(t):
		return t.Elem.showingBoth(other.Elem).array
	case t.Is(Record) && other.Is(t):
		return t.withFieldsFor(other)
	case t.isPlain() && !other.isPlain(), t.IsInteger() && other.IsInteger() && other.Size > t.Size:
		return other
	}
	return t
}

func (t *Type) withFieldsFor(other *Type) *Type {
	if t.Fields == nil {
		return other
	}
	fields := slices.Clone(t.Fields)
	for i, field := range other.Fields {
		if i == len(fields) {
			fields = append(fields, field)
		} else if both := fields[i].Type.showingBoth(field.Type); both != fields[i].Type {
			fields[i].Type = both
			fields[i].Domain = 0
		}
		fields[i].OtherNames = fields[i].OtherNames || field.OtherNames || fields[i].Name != field.Name
	}
	if slices.Equal(fields, t.Fields) {
		return t
	}
	return NewRecord(fields)
}
