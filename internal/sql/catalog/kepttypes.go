package catalog

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/types"
)

// A type holds a copy of its enum's labels, and of its table's columns. So whoever keeps a type across statements must
// ask for it again, and whoever keeps a value must carry that over too.

// Present returns what a type is in this catalog, for new values. One that is gone stays as it was.
func (s *Snapshot) Present(t *types.Type) *types.Type {
	if !t.FollowsCatalog() {
		return t
	} else if id := cmp.Or(t.RowOf, t.Declared()); id >= FirstUserID {
		return cmp.Or(s.Type(id), t)
	} else if t.Elem != nil {
		return s.Present(t.Elem).Array()
	}
	fields := slices.Clone(t.Fields)
	for i := range fields {
		fields[i].Type = s.Present(fields[i].Type)
	}
	return types.NewRow(t.RowOf, fields)
}

// A Carrier takes the values of a type from an earlier catalog to a later one.
type Carrier struct {
	// Type is that of the results. It is the Present one if it can be. A row of a table in which a column has changed
	// its type keeps that field as it was, and so becomes a mere record.
	Type *types.Type

	element *Carrier       // of an array whose elements change
	fields  []carriedField // of a row that changes
}

type carriedField struct {
	Carrier
	from  int         // its position in the earlier row, or -1 for a new column
	added types.Value // what a new column has in the rows that are older than it
}

// CarrierOf returns how values of a type from an earlier catalog are carried to this one.
func (s *Snapshot) CarrierOf(t *types.Type) Carrier {
	now := s.Present(t)
	switch {
	case now == t || now.Category != t.Category: // the ID of a type that was rolled back may be another's
		return Carrier{Type: t}
	case t.Elem != nil:
		element := s.CarrierOf(t.Elem)
		if element.KeepsValues() {
			return Carrier{Type: element.Type.Array()}
		}
		return Carrier{Type: element.Type.Array(), element: &element}
	case !t.Is(types.Record):
		return Carrier{Type: now}
	}
	c := Carrier{Type: now, fields: make([]carriedField, 0, len(now.Fields))}
	fields := slices.Clone(now.Fields)
	changes := len(fields) != len(t.Fields)
	for i := range fields {
		field := carriedField{from: i}
		if t.RowOf != 0 || t.Composite != 0 {
			field.from = t.PositionOf(fields[i])
		}
		if field.from >= 0 {
			was := t.Fields[field.from]
			field.Carrier = s.CarrierOf(was.Type)
			fields[i].Type = field.Type
			fields[i].Domain = was.Domain
		} else if table := Get[*Table](s, now.RowOf); table != nil && table.Columns[i].Missing != nil {
			field.added, _ = fields[i].Type.FromField(*table.Columns[i].Missing) // it was made from a value of that type
		}
		changes = changes || field.from != i || !field.KeepsValues()
		c.fields = append(c.fields, field)
	}
	if kept := types.NewRecord(fields); !kept.IsLaidOutAs(now) {
		c.Type = kept
	}
	if !changes {
		c.fields = nil
	}
	return c
}

// KeepsValues reports whether each value is carried as it is.
func (c Carrier) KeepsValues() bool { return c.element == nil && c.fields == nil }

// Carry returns a value as one of c.Type.
func (c Carrier) Carry(v types.Value) types.Value {
	if v.IsNull() || c.KeepsValues() {
		return v
	} else if c.element != nil {
		elements := make([]types.Value, len(v.List()))
		for i, element := range v.List() {
			elements[i] = c.element.Carry(element)
		}
		return types.NewList(elements).WithLowerBound(int32(v.LowerBound()))
	}
	fields := make([]types.Value, len(c.fields))
	for i, field := range c.fields {
		fields[i] = field.added
		if field.from >= 0 {
			fields[i] = field.Carry(v.Element(int64(field.from + 1)))
		}
	}
	return types.NewList(fields)
}
