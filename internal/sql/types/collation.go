package types

import "cmp"

// Collation says which letters of a text have cases. Every collation here sorts by bytes.
//
// Where several meet in one expression, the highest applies. Columns store the first three, so their numbers must
// not change.
type Collation uint8

// The collations. The explicit ones are those of a COLLATE clause in an expression.
const (
	NoCollation      Collation = iota // nothing has been said, or the type is not text
	DefaultCollation                  // the database's
	CCollation                        // only the letters of ASCII have cases
	ExplicitDefault
	ExplicitC
)

// Implicit returns the collation of a column that holds an expression of this one.
func (c Collation) Implicit() Collation {
	switch c {
	case ExplicitDefault:
		return DefaultCollation
	case ExplicitC:
		return CCollation
	}
	return c
}

// Collation returns the collation that values of a type have if nothing else gives them one.
func (t *Type) Collation() Collation {
	switch element := cmp.Or(t.Elem, t); {
	case element.Is(Name):
		return CCollation
	case element.Category == CategoryString:
		return DefaultCollation
	}
	return NoCollation
}
