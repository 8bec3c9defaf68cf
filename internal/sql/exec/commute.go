package exec

import (
	"slices"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Commute is an UPDATE in a form that need not see its row, so that many can be pending on one row:
//
//	SET balance = balance - $1 WHERE id = $2 AND status = 'open'      with CHECK (balance >= 0)
//	=> if status = 'open' and balance >= $1, add -$1 to balance
//
// A row.Change may test for more than SQL would, never for less. Whenever it declines, or cannot be
// built from the values at hand, the Update evaluates the statement in the ordinary way.
type Commute struct {
	Pinned            *Pinned // may be nil
	KeyFilter         *Expr   // the conditions that read only the primary key and what is pinned
	ReadsKey          bool    // some expression reads the primary key's columns
	Guards            []Guard
	Adds              []Add
	Sets              []int   // the columns that are simply set
	Checks            []Check // those that must be tried again, and name nothing that needs the row
	Doubted           []Check // those that the row may fail as it is stored
	Returning         bool    // something reads the key, Sets or what is pinned from Target.Row
	DeferredReturning bool    // RETURNING has other columns too, so the session must be CanDeferReturning

	habit kv.Habit
}

// Sum is a column with terms, perhaps none, that do not depend on the row.
type Sum struct {
	Column *catalog.Column
	Terms  []Term
}

// Term is one addition or subtraction, or else a CASE that chooses some.
type Term struct {
	Value *Expr
	Minus bool
	Type  *types.Type // in which the arithmetic is done; never narrower than the column's

	Branches []Branch // in place of the fields above; the first whose When holds is taken
}

// Branch is a branch of a CASE.
type Branch struct {
	When  *Expr // nil for ELSE
	Terms []Term
}

// Guard is a comparison of a Sum with something that does not depend on the row.
type Guard struct {
	Sum
	Comparison row.Comparison
	Operand    *Expr // nil for NULL
	Unless     *Expr // if not nil and true, the guard does not apply
}

// Add is the assignment of a Sum to its column, with the bounds that CHECKs put on that column.
type Add struct {
	Sum
	Bounds []Guard
}

// number is an exact number, in an int64 if big is nil.
type number struct {
	small int64
	big   *apd.Decimal
}

// maxDigits keeps sums far from the limits of numeric.
const maxDigits = 1000

// evalNumber returns false for an error, a NULL, a NaN or an infinity.
func evalNumber(c *Context, e *Expr) (number, bool) {
	v, err := e.Eval(c)
	if err != nil || v.Kind() != types.KindNumeric {
		return number{small: v.Int()}, err == nil && v.Kind() == types.KindInt
	}
	d := v.Numeric()
	return number{big: d}, d.Form == apd.Finite && d.NumDigits() < maxDigits && d.Exponent > -maxDigits
}

func (n number) decimal() *apd.Decimal {
	if n.big != nil {
		return n.big
	}
	return apd.New(n.small, 0)
}

// decimalIn is decimal, but uses room in place of new memory.
func (n number) decimalIn(room *apd.Decimal) *apd.Decimal {
	if n.big != nil {
		return n.big
	}
	return room.SetInt64(n.small)
}

func (n number) sign() int {
	switch {
	case n.big != nil:
		return n.big.Sign()
	case n.small < 0:
		return -1
	}
	return int(min(n.small, 1))
}

func (n number) minus(o number) number {
	if d := n.small - o.small; n.big == nil && o.big == nil && (d < n.small) == (o.small > 0) {
		return number{small: d}
	}
	d := new(apd.Decimal)
	var x, y apd.Decimal
	apd.BaseContext.Sub(d, n.decimalIn(&x), o.decimalIn(&y)) // exact, and cannot fail within maxDigits
	d.Negative = d.Negative && !d.IsZero()
	return number{big: d}
}

func (n number) field(column row.Column) row.Field {
	if n.big != nil {
		return row.DecimalField(column, n.big)
	}
	return row.Field{Column: column, Kind: row.Integer, Int: n.small}
}

// pendingChange is a row.Change with room for what a transfer needs, so that it is one allocation.
type pendingChange struct {
	row.Delta
	tests [3]row.Test
	adds  [1]row.Add
}

// test demands that the column, with delta added, compare so with a bound.
func (p *pendingChange) test(column *catalog.Column, delta number, comparison row.Comparison, bound number) {
	p.Tests = append(p.Tests, row.Test{Comparison: comparison, Operand: bound.minus(delta).field(column.ID)})
}

// limit demands that the sum stay within a type. The column is within it, so one side is enough.
func (p *pendingChange) limit(column *catalog.Column, delta number, t *types.Type) {
	var lowest, highest number
	above := row.AtLeast
	below := row.AtMost
	if t.IsInteger() {
		lowest.small, highest.small = t.IntRange()
	} else if precision, scale, ok := NumericMod(t); ok {
		lowest.big = new(apd.Decimal).SetFinite(-1, precision-scale)
		highest.big = new(apd.Decimal).SetFinite(1, precision-scale)
		above = row.Above
		below = row.Below
	} else {
		return
	}
	if sign := delta.sign(); sign < 0 {
		p.test(column, delta, above, lowest)
	} else if sign > 0 {
		p.test(column, delta, below, highest)
	}
}

// NumericMod returns the precision and scale of a numeric type, if it has them.
func NumericMod(t *types.Type) (precision, scale int32, ok bool) {
	return (t.Mod - 4) >> 16, ((t.Mod-4)&0x7ff ^ 1024) - 1024, t.Mod >= 4
}

// sum adds the terms to delta, and demands that no step on the way overflow.
func (p *pendingChange) sum(c *Context, s Sum, delta number) (number, bool) {
	for i := range s.Terms {
		term := &s.Terms[i]
		if term.Branches != nil {
			taken, ok := choose(c, term.Branches)
			if ok {
				delta, ok = p.sum(c, Sum{s.Column, taken}, delta)
			}
			if !ok {
				return delta, false
			}
			continue
		}
		n, ok := evalNumber(c, term.Value)
		if !ok {
			return delta, false
		}
		switch {
		case term.Minus:
			delta = delta.minus(n)
		case delta == number{}:
			delta = n
		default:
			delta = delta.minus(number{}.minus(n))
		}
		p.limit(s.Column, delta, term.Type)
	}
	return delta, true
}

// choose returns the terms of the branch that is taken, or false for an error.
func choose(c *Context, branches []Branch) ([]Term, bool) {
	for _, branch := range branches {
		if taken, err := branch.When.Holds(c); taken || err != nil {
			return branch.Terms, err == nil
		}
	}
	return nil, false
}

// op returns the operation for one row: a Change if one can be built, and otherwise a Lock.
func (m *Commute) op(c *Context, u *Update, key base.Key, pinned []byte) kv.Op {
	op := kv.Op{Kind: kv.Lock, Key: key}
	if m.DeferredReturning && (c.outer != nil || !c.Session.CanDeferReturning()) { // a routine needs its rows now
		return op
	}
	op.Delta = m.change(c, u, key, pinned)
	if op.Delta != nil {
		op.Kind = kv.Delta
		op.Habit = &m.habit
		if m.DeferredReturning {
			op.After = new([]byte)
		}
	}
	return op
}

// change returns the Change for one row, or nil if the values at hand do not allow one. Pinned is
// what the row's pinned fields are thought to be, if there are any.
func (m *Commute) change(c *Context, u *Update, key base.Key, pinned []byte) *row.Delta {
	table := u.Target.Table
	if m.Pinned != nil {
		if pinned == nil || table.Decode(key, pinned, u.Scan.Slots, c.slots) != nil || table.Decode(key, pinned, u.Target.Row, c.slots) != nil {
			return nil
		}
	} else if m.ReadsKey && (table.DecodeKey(key, u.Scan.Slots, c.slots) != nil || table.DecodeKey(key, u.Target.Row, c.slots) != nil) {
		return nil
	}
	if ok, err := m.KeyFilter.Passes(c); !ok || err != nil {
		return nil
	}
	p := new(pendingChange)
	p.Tests = p.tests[:0]
	p.Adds = p.adds[:0]
	if m.Pinned != nil {
		for _, column := range m.Pinned.Columns {
			p.Tests = append(p.Tests, row.Test{Comparison: row.Same, Operand: row.Find(pinned, column)})
		}
	}
	for i := range m.Guards {
		if !p.guard(c, &m.Guards[i], number{}) {
			return nil
		}
	}
	deltas := make([]number, 0, 4)
	for i := range m.Adds {
		delta, ok := p.add(c, &m.Adds[i])
		if !ok {
			return nil
		}
		deltas = append(deltas, delta)
	}
	for i, delta := range deltas { // any overflow comes before a CHECK
		if !p.bound(c, &m.Adds[i], delta) {
			return nil
		}
	}
	p.Sets = slices.Grow(p.Sets, len(m.Sets))
	for _, i := range m.Sets {
		column := table.Columns[i]
		v, err := u.Set[i].Eval(c)
		if err != nil || v.IsNull() && (column.NotNull || column.Missing != nil) {
			return nil
		}
		c.slots[u.Target.Row[i]] = v
		p.Sets = append(p.Sets, fieldOf(column, v))
	}
	for _, check := range m.Checks {
		if v, err := check.Expr.Eval(c); err != nil || !v.IsNull() && !v.Bool() {
			return nil
		}
	}
	return &p.Delta
}

// declinedForLack reports whether a change has failed a test that SQL may pass, because the stored row lacks the column.
// The row may be older than the column and its default, and a NULL passes a CHECK. Commit checks only the tests up to
// that one, so nothing may be concluded from the rest of the row without locking it.
func (u *Update) declinedForLack(op *kv.Op) bool {
	if op.Kind != kv.Delta {
		return false
	}
	failed := op.Delta.FirstFailure(op.Row)
	if failed < 0 {
		return false
	}
	id := op.Delta.Tests[failed].Operand.Column
	hasDefault := func(c *catalog.Column) bool { return c.ID == id && c.Missing != nil }
	testsIt := func(k Check) bool { return k.Domain != nil || slices.Contains(k.Def.Uses, id) }
	return row.Find(op.Row, id).Kind == row.Null &&
		(slices.ContainsFunc(u.Target.Table.Columns, hasDefault) || slices.ContainsFunc(u.Commute.Doubted, testsIt))
}

// needsLock reports whether an error that SQL has found in the row of a declined change rests on more than Commit
// checks, which is the tests up to the first that failed. The error may be that of a later test that fails too. And SQL
// tries its CHECKs by name, while their tests go by column, after those of the CHECKs that are doubted.
func (u *Update) needsLock(op *kv.Op, err error) bool {
	if op.Kind != kv.Delta || !ownFault(err) {
		return false
	}
	failed := op.Delta.FirstFailure(op.Row)
	if failed < 0 {
		return false
	}
	tests := op.Delta.Tests[failed:]
	mayDecide := func(test row.Test) bool { return test.Operand.Column != tests[0].Operand.Column || !test.Holds(op.Row) }
	return slices.ContainsFunc(tests[1:], mayDecide) || u.Commute.Doubted != nil
}

func fieldOf(column *catalog.Column, v types.Value) row.Field {
	if v.IsNull() {
		return row.Field{Column: column.ID}
	}
	return column.Type.Field(column.ID, v)
}

// guard demands that a guard hold once delta has been added to its column.
func (p *pendingChange) guard(c *Context, g *Guard, delta number) bool {
	if g.Unless != nil {
		if exempt, err := g.Unless.Holds(c); exempt || err != nil {
			return err == nil
		}
	}
	if g.Comparison >= row.Same {
		v := types.Null
		if g.Operand != nil {
			var err error
			if v, err = g.Operand.Eval(c); err != nil || v.IsNull() {
				return false
			}
		}
		p.Tests = append(p.Tests, row.Test{Comparison: g.Comparison, Operand: fieldOf(g.Column, v)})
		return true
	}
	delta, ok := p.sum(c, g.Sum, delta)
	bound, alsoOK := evalNumber(c, g.Operand)
	if !ok || !alsoOK {
		return false
	}
	p.test(g.Column, delta, g.Comparison, bound)
	return true
}

// add makes an addition within the limits of its types, and returns its amount.
func (p *pendingChange) add(c *Context, a *Add) (number, bool) {
	delta, ok := p.sum(c, a.Sum, number{})
	if ok {
		delta, ok = fitted(delta, a.Column.Type)
	}
	if !ok {
		return delta, false
	}
	if last := &a.Terms[len(a.Terms)-1]; last.Branches != nil || a.Column.Type != last.Type {
		p.limit(a.Column, delta, a.Column.Type)
	}
	p.Adds = append(p.Adds, delta.field(a.Column.ID))
	return delta, true
}

// bound demands that a column pass its CHECKs once delta has been added to it.
func (p *pendingChange) bound(c *Context, a *Add, delta number) bool {
	for i := range a.Bounds {
		b := &a.Bounds[i]
		// The row passes these CHECKs as it is, so only those that the delta moves towards can fail.
		if lower := b.Comparison == row.AtLeast || b.Comparison == row.Above; lower != (delta.sign() < 0) && b.Terms == nil {
			continue
		}
		if !p.guard(c, b, delta) {
			return false
		}
	}
	return true
}

// fitted returns a delta as its column stores numbers, or false if the sum would have to be rounded.
func fitted(delta number, t *types.Type) (number, bool) {
	if t.IsInteger() {
		if delta.big == nil {
			return delta, true
		}
		n, err := delta.big.Int64()
		return number{small: n}, err == nil
	}
	_, scale, ok := NumericMod(t)
	if d := delta.decimal(); !ok || scale >= 0 && d.Exponent >= -scale {
		return number{big: d}, true
	}
	d := new(apd.Decimal)
	condition, err := apd.BaseContext.WithPrecision(2*maxDigits).Quantize(d, delta.decimal(), -scale)
	return number{big: d}, err == nil && !condition.Inexact() && scale >= 0
}
