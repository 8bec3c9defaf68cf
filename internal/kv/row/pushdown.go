package row

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base/codec"
)

// Pushdown is the part of a query that a range can do itself, so that rows need not cross the network:
//
//	SELECT count(*), sum(balance) WHERE balance > 0 AND state IN ('open', 'frozen')
//	=> clauses [balance > 0] [state = 'open', state = 'frozen'], tallies [rows] [sum of balance]
//
// A row that it cannot judge, such as one with a NaN, is passed on whole for SQL to deal with.
type Pushdown struct {
	// A row is dropped unless each clause has a condition that holds.
	Clauses [][]Condition
	// If there are Tallies, a row that is not dropped is counted into them instead of being passed on.
	Tallies []PartialAggregate
	// Rows are counted together if they are stored alike in these.
	Group Grouping
}

// Ordering says how the fields of a column compare.
type Ordering uint8

// The orderings.
const (
	AsNumbers Ordering = iota // Integer and Decimal
	AsVarints                 // Opaque, holding one signed varint
	AsBytes                   // Opaque
)

// Outcomes is a set of the ways in which a field can compare with an operand.
type Outcomes uint8

// The outcomes.
const (
	Less Outcomes = 1 << iota
	Equal
	Greater
	IsNull
	NotNull = Less | Equal | Greater
)

// Condition compares the column that Operand names with Operand's value. If that is of kind Null, every
// value is Greater.
type Condition struct {
	Operand Field
	Order   Ordering
	Accept  Outcomes
}

// AggregateKind is what a Tally works out.
type AggregateKind uint8

// The folds. All but CountRows skip a NULL.
const (
	CountRows AggregateKind = iota
	Count
	Sum
	Least
	Greatest
)

// PartialAggregate asks for one aggregate of one column.
type PartialAggregate struct {
	Kind   AggregateKind
	Column Column
	Order  Ordering
}

// Total is a Tally's result for some rows.
type Total struct {
	Count int64
	// A sum is Small + Large. Integers stay in Small until it would overflow.
	Small   int64
	Large   apd.Decimal
	Extreme Field
}

func (f Field) isNumber() bool { return f.Kind == Integer || f.Kind == Decimal }

// compare orders two fields, which must be numbers if o is AsNumbers.
func (o Ordering) compare(a, b Field) int {
	switch {
	case o == AsBytes:
		return bytes.Compare(a.Bytes, b.Bytes)
	case o == AsVarints:
		a.Int, _ = binary.Varint(a.Bytes)
		b.Int, _ = binary.Varint(b.Bytes)
	case a.Kind == Decimal || b.Kind == Decimal:
		var x, y apd.Decimal
		a.Number(&x)
		b.Number(&y)
		return x.Cmp(&y)
	}
	return cmp.Compare(a.Int, b.Int)
}

// outcome returns none if it cannot tell.
func (c *Condition) outcome(row []byte) Outcomes {
	switch f := Find(row, c.Operand.Column); {
	case f.Kind == Null:
		return IsNull
	case c.Operand.Kind == Null:
		return Greater
	case c.Order == AsNumbers && !(f.isNumber() && c.Operand.isNumber()):
		return 0
	default:
		return Less << (1 + c.Order.compare(f, c.Operand))
	}
}

// maxTallied is the widest field that is counted into a total. Groups.Bytes takes every total to be small, and
// thousands of groups, each with a large maximum, would not fit in a reply.
const maxTallied = 256

// Sift reports whether a row is to be passed on. If it is counted instead, the groups may come to point into it.
// A nil pushdown passes everything.
func (s *Pushdown) Sift(key string, row []byte, groups *Groups) (pass bool) {
	if s == nil {
		return true
	}
	for _, clause := range s.Clauses {
		holds := false
		unsure := false
		for i := 0; i < len(clause) && !holds; i++ {
			outcome := clause[i].outcome(row)
			holds = outcome&clause[i].Accept != 0
			unsure = unsure || outcome == 0
		}
		if !holds {
			return unsure
		}
	}
	for _, tally := range s.Tallies {
		if tally.Kind < Sum {
			continue
		}
		f := Find(row, tally.Column)
		if tally.Order == AsNumbers && f.Kind == Opaque || f.Width() > maxTallied {
			return true
		}
	}
	if len(s.Tallies) == 0 {
		return true
	}
	totals := groups.of(s, key, row)
	for i, tally := range s.Tallies {
		totals[i].add(tally, row)
	}
	return false
}

// Steps returns how many conditions and tallies Sift may go through for one row. The pushdown may be nil.
func (s *Pushdown) Steps() int {
	if s == nil {
		return 0
	}
	steps := len(s.Tallies)
	for _, clause := range s.Clauses {
		steps += len(clause)
	}
	return steps
}

// KeepsRows reports whether the groups that Sift counts into may come to point into a row.
func (s *Pushdown) KeepsRows() bool {
	isExtreme := func(tally PartialAggregate) bool { return tally.Kind > Sum }
	return s.Counts() && slices.ContainsFunc(s.Tallies, isExtreme)
}

// Counts reports whether there is a pushdown, and it has tallies.
func (s *Pushdown) Counts() bool { return s != nil && len(s.Tallies) > 0 }

func (t *Total) add(tally PartialAggregate, row []byte) {
	var f Field
	if tally.Kind != CountRows {
		f = Find(row, tally.Column)
		if f.Kind == Null {
			return
		}
	}
	t.Count++
	switch tally.Kind {
	case Sum:
		if sum := t.Small + f.Int; f.Kind == Integer && (sum > t.Small) == (f.Int > 0) {
			t.Small = sum
			return
		}
		var n apd.Decimal
		f.Number(&n)
		apd.BaseContext.Add(&t.Large, &t.Large, &n) // exact, as in combine
	case Least:
		if t.Count == 1 || tally.Order.compare(f, t.Extreme) <= 0 {
			t.Extreme = f
		}
	case Greatest:
		if t.Count == 1 || tally.Order.compare(f, t.Extreme) >= 0 {
			t.Extreme = f
		}
	}
}

// Code is the pushdown's form in messages.
func (s *Pushdown) Code(c *codec.Coder) {
	codec.Slice(c, &s.Clauses, func(clause *[]Condition, c *codec.Coder) {
		codec.Slice(c, clause, func(condition *Condition, c *codec.Coder) {
			condition.Operand.Code(c)
			codec.Uint(c, &condition.Order)
			codec.Uint(c, &condition.Accept)
		})
	})
	codec.Slice(c, &s.Tallies, func(t *PartialAggregate, c *codec.Coder) {
		codec.Uint(c, &t.Kind)
		codec.Uint(c, &t.Column)
		codec.Uint(c, &t.Order)
	})
	s.Group.Code(c)
}

// Code is the total's form in messages.
func (t *Total) Code(c *codec.Coder) {
	codec.Uint(c, &t.Count)
	codec.Uint(c, &t.Small)
	large := DecimalField(0, &t.Large)
	large.Code(c)
	if c.Reading() {
		large.Number(&t.Large)
	}
	t.Extreme.Code(c)
}
