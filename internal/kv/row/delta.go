package row

import (
	"slices"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base/codec"
)

// Delta is a write that does not need to see its row: "if the row exists and passes these tests,
// add to these columns and set those". Many transactions can have changes pending on one row, as
// long as every test holds whichever of them commit.
//
// The zero Change only requires that the row exists, which is what a foreign key needs.
type Delta struct {
	// Tests are on the row as it is before the change, in the order in which SQL would apply
	// them: first the WHERE clause, then the type's limits and the CHECKs. So "balance - 5 >= 0" is
	// the test "balance >= 5".
	Tests []Test
	// Adds name each column at most once. The tests must keep an Integer within int64.
	Adds []Add
	// Sets ride along. They name no column that Adds do; one of kind Null clears its column.
	Sets []Field
}

// Add adds its value, an Integer or a Decimal, to its column. An Integer column takes only an Integer.
type Add = Field

// Comparison is how a Test compares a column with its operand.
type Comparison uint8

// The comparisons. The first four are of numbers; the last two are of stored bytes.
const (
	AtLeast Comparison = iota
	Below
	Above
	AtMost
	Same
	Different
)

// Test compares the column that Operand names with Operand's value.
type Test struct {
	Comparison Comparison
	Operand    Field
}

// Numeric reports whether the test compares numbers.
func (t Test) Numeric() bool { return t.Comparison < Same }

// Negated returns the test that holds exactly when t does not.
func (t Test) Negated() Test { return Test{t.Comparison ^ 1, t.Operand} }

// HoldsFor reports whether a numeric test holds when its column has the given value.
func (t Test) HoldsFor(value *apd.Decimal) bool {
	var operand apd.Decimal
	t.Operand.Number(&operand)
	switch order := value.Cmp(&operand); t.Comparison {
	case AtLeast:
		return order >= 0
	case Above:
		return order > 0
	case AtMost:
		return order <= 0
	default:
		return order < 0
	}
}

// Holds reports whether the test holds for a row.
func (t Test) Holds(row []byte) bool {
	f := Find(row, t.Operand.Column)
	if !t.Numeric() {
		return f.Same(t.Operand) == (t.Comparison == Same)
	}
	var value apd.Decimal
	return f.Number(&value) && t.HoldsFor(&value)
}

// Writes reports whether the change alters the row.
func (c *Delta) Writes() bool { return len(c.Adds)+len(c.Sets) > 0 }

// Suits reports whether the row has a number wherever the change needs one. A NULL or a NaN does
// not suit, and is left to SQL.
func (c *Delta) Suits(row []byte) bool {
	for _, add := range c.Adds {
		if kind := Find(row, add.Column).Kind; kind != Decimal && (kind != Integer || add.Kind != Integer) {
			return false
		}
	}
	for _, t := range c.Tests {
		if kind := Find(row, t.Operand.Column).Kind; t.Numeric() && kind != Integer && kind != Decimal {
			return false
		}
	}
	return true
}

// FirstFailure returns the index of the first test that the row fails, or -1.
func (c *Delta) FirstFailure(row []byte) int {
	return slices.IndexFunc(c.Tests, func(t Test) bool { return !t.Holds(row) })
}

// Fits reports whether the row exists, suits the change and passes its tests.
func (c *Delta) Fits(row []byte) bool { return row != nil && c.Suits(row) && c.FirstFailure(row) < 0 }

// Apply returns the row after the change, which must suit it. It does not run the tests.
func (c *Delta) Apply(row []byte) []byte {
	for _, add := range c.Adds {
		if old := Find(row, add.Column); old.Kind == Integer {
			old.Int += add.Int
			row = With(row, old)
		} else {
			row = With(row, combine(old, add, 1))
		}
	}
	for _, set := range c.Sets {
		row = With(row, set)
	}
	return row
}

// Then returns the one change that does c and then next, or false if there is none.
func (c *Delta) Then(next *Delta) (*Delta, bool) {
	both := &Delta{Tests: condensed(c.Tests), Adds: slices.Clone(c.Adds), Sets: slices.Clone(c.Sets)}
	for _, t := range next.Tests {
		added := indexOf(c.Adds, t.Operand.Column)
		if indexOf(c.Sets, t.Operand.Column) >= 0 || added >= 0 && !t.Numeric() {
			return nil, false
		}
		if added >= 0 {
			t.Operand = combine(t.Operand, c.Adds[added], -1)
		}
		both.Tests = append(both.Tests, t)
	}
	for _, add := range next.Adds {
		switch i := indexOf(c.Adds, add.Column); {
		case indexOf(c.Sets, add.Column) >= 0:
			return nil, false
		case i < 0:
			both.Adds = append(both.Adds, add)
		default:
			both.Adds[i] = combine(c.Adds[i], add, 1)
			if both.Adds[i].Kind != add.Kind {
				return nil, false
			}
		}
	}
	for _, set := range next.Sets {
		switch i := indexOf(c.Sets, set.Column); {
		case indexOf(c.Adds, set.Column) >= 0:
			return nil, false
		case i < 0:
			both.Sets = append(both.Sets, set)
		default:
			both.Sets[i] = set
		}
	}
	return both, true
}

// condensed returns a copy of some tests that the same rows pass. If they are many, it leaves out those that others
// imply, or else a transaction's changes of one row would take room by the square of their number.
func condensed(tests []Test) (kept []Test) {
	// A transfer has few for one row, and pays nothing. Tests that imply no others are not worth comparing in pairs.
	const few, hopeless = 8, 128
	if len(tests) <= few || len(tests) > hopeless {
		return slices.Clone(tests)
	}
	for _, t := range tests {
		if !slices.ContainsFunc(kept, func(other Test) bool { return other.implies(t) }) {
			kept = append(slices.DeleteFunc(kept, t.implies), t)
		}
	}
	return kept
}

// implies reports whether t makes the same comparison as another test, and is at least as strict.
func (t Test) implies(other Test) bool {
	if t.Comparison != other.Comparison || t.Operand.Column != other.Operand.Column {
		return false
	}
	var bound apd.Decimal
	return t.Operand.Same(other.Operand) || t.Numeric() && t.Operand.Number(&bound) && other.HoldsFor(&bound)
}

func indexOf(fields []Field, column Column) int {
	return slices.IndexFunc(fields, func(f Field) bool { return f.Column == column })
}

// combine returns exactly a+b, or a-b if sign is negative. Two Integers give an Integer if that can hold it.
func combine(a, b Field, sign int) Field {
	var x, y apd.Decimal
	a.Number(&x)
	b.Number(&y)
	y.Negative = y.Negative != (sign < 0)
	apd.BaseContext.Add(&x, &x, &y) // fails only past apd's exponents, which SQL's numbers stay well within
	if a.Kind == Integer && b.Kind == Integer {
		if n, err := x.Int64(); err == nil {
			return Field{Column: a.Column, Kind: Integer, Int: n}
		}
	}
	x.Negative = x.Negative && !x.IsZero()
	return DecimalField(a.Column, &x)
}

// Code is the change's form in messages and in the log.
func (c *Delta) Code(coder *codec.Coder) {
	codec.Slice(coder, &c.Tests, (*Test).code)
	codec.Slice(coder, &c.Adds, (*Field).Code)
	codec.Slice(coder, &c.Sets, (*Field).Code)
}

// ReadDelta reads what Code has written. A change such as a debit takes one allocation.
func ReadDelta(coder *codec.Coder) *Delta {
	read := new(struct {
		Delta
		tests [2]Test
		adds  [1]Add
	})
	read.Tests = readInto(coder, read.tests[:0], (*Test).code)
	read.Adds = readInto(coder, read.adds[:0], (*Field).Code)
	codec.Slice(coder, &read.Sets, (*Field).Code)
	return &read.Delta
}

// readInto reads a list, into room if it fits. An empty list is nil.
func readInto[T any](coder *codec.Coder, room []T, code func(*T, *codec.Coder)) []T {
	codec.Refill(coder, &room, code)
	if len(room) == 0 {
		return nil
	}
	return slices.Clip(room)
}

func (t *Test) code(coder *codec.Coder) {
	codec.Uint(coder, &t.Comparison)
	t.Operand.Code(coder)
}

// SkipDelta reads past a change without building it, and returns what its Writes would.
func SkipDelta(coder *codec.Coder) (writes bool) {
	var scratch Test
	for range coder.Count() {
		scratch.code(coder)
	}
	for range 2 { // Adds and Sets
		for range coder.Count() {
			scratch.Operand.Code(coder)
			writes = true
		}
	}
	return writes
}
