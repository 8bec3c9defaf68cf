package types

import "slices"

// FollowsCatalog reports whether a schema change can alter the type: whether it holds an enum, a composite or a row.
func (t *Type) FollowsCatalog() bool {
	if t.Kind != KindList {
		return t.Category == CategoryEnum
	}
	return t.RowOf != 0 || t.Composite != 0 || t.Elem != nil && t.Elem.FollowsCatalog() ||
		slices.ContainsFunc(t.Fields, func(f Field) bool { return f.Type.FollowsCatalog() })
}

// IsLaidOutAs reports whether each value of the type is also one of another, with no conversion and no check.
func (t *Type) IsLaidOutAs(other *Type) bool {
	alike := func(a, b Field) bool { return a.Domain == b.Domain && a.Type.IsLaidOutAs(b.Type) }
	return t == other || t.Is(other) && t.Mod == other.Mod && (t.Elem == nil || t.Elem.IsLaidOutAs(other.Elem)) &&
		slices.EqualFunc(t.Fields, other.Fields, alike)
}

// PositionOf returns where a row has the column that is a field of the same table's row in another catalog, or -1.
func (t *Type) PositionOf(field Field) int {
	return slices.IndexFunc(t.Fields, func(own Field) bool {
		if own.Column == 0 || field.Column == 0 {
			return own.Name == field.Name
		}
		return own.Column == field.Column
	})
}

// Holds reports whether a value can be one of the type, as far as its kind and its size show.
func (t *Type) Holds(v Value) bool {
	return v.kind == KindNull || v.kind == t.Kind && (v.kind < KindString || t.holdsContent(v))
}

func (t *Type) holdsContent(v Value) bool {
	if v.kind != KindList {
		return !t.Is(UUID) || v.n == int64(UUID.Size)
	} else if t.Elem == nil && len(v.List()) != len(t.Fields) {
		return false
	}
	for i, part := range v.List() {
		of := t.Elem
		if of == nil {
			of = t.Fields[i].Type
		}
		if !of.Holds(part) {
			return false
		}
	}
	return true
}
