package locks

import (
	"slices"

	"github.com/cockroachdb/apd/v3"

	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// escrow is the sums over a row's pending changes, by which a new one is judged without visiting them.
//
//	 lowest = row + sure + down            highest = row + sure + up
//	   |------------------|------------------------------|
//	every debit commits   nothing more does   every credit commits
//
// A change is let in if its tests hold all along that line, and if theirs still do on the longer line.
type escrow []column

type column struct {
	id       row.Column
	sure     apd.Decimal // committed and not yet folded
	down, up apd.Decimal // held or undecided
	// What the pending changes need of the lowest and of the highest value. These only tighten as
	// changes come and go, and are worked out afresh before they turn one away.
	floor, ceiling bound

	adds, sets       int // pending or not yet folded
	tests, sameTests int // pending
}

type bound struct {
	set, strict bool
	value       apd.Decimal
}

// admits reports whether a value is on the right side of the bound: above for side 1, below for -1.
func (b *bound) admits(value *apd.Decimal, side int) bool {
	order := value.Cmp(&b.value) * side
	return !b.set || order > 0 || order == 0 && !b.strict
}

func (e *escrow) column(id row.Column) *column {
	for i := range *e {
		if (*e)[i].id == id {
			return &(*e)[i]
		}
	}
	*e = append(*e, column{id: id})
	return &(*e)[len(*e)-1]
}

func (e escrow) isEmpty() bool {
	return !slices.ContainsFunc(e, func(col column) bool { return col.adds != 0 || col.sets != 0 || col.tests != 0 })
}

// accumulate adds a field's value to a sum, or takes it off. With no precision set, apd is exact.
func accumulate(sum, value *apd.Decimal, sign int) {
	negative := value.Negative != (sign < 0)
	if sum.IsZero() {
		sum.Exponent = value.Exponent
	}
	switch {
	case value.IsZero():
	case sum.Exponent != value.Exponent && sign > 0:
		apd.BaseContext.Add(sum, sum, value)
	case sum.Exponent != value.Exponent:
		apd.BaseContext.Sub(sum, sum, value)
	// Integers, and amounts of one scale, need none of apd's scaling and rounding.
	case sum.Negative == negative:
		sum.Coeff.Add(&sum.Coeff, &value.Coeff)
	case sum.Coeff.Cmp(&value.Coeff) >= 0:
		sum.Coeff.Sub(&sum.Coeff, &value.Coeff)
	default:
		sum.Coeff.Sub(&value.Coeff, &sum.Coeff)
		sum.Negative = negative
	}
}

func (e *escrow) add(c *row.Delta) {
	e.count(c, 1)
	e.tighten(c)
}

func (e *escrow) remove(c *row.Delta) { e.count(c, -1) }

func (e *escrow) count(c *row.Delta, sign int) {
	for _, add := range c.Adds {
		var delta apd.Decimal
		add.Number(&delta)
		col := e.column(add.Column)
		col.adds += sign
		if delta.Negative {
			accumulate(&col.down, &delta, sign)
		} else {
			accumulate(&col.up, &delta, sign)
		}
	}
	for _, set := range c.Sets {
		e.column(set.Column).sets += sign
	}
	for _, test := range c.Tests {
		col := e.column(test.Operand.Column)
		col.tests += sign
		if !test.Numeric() {
			col.sameTests += sign
		}
	}
}

func (e *escrow) commit(c *row.Delta)      { e.settle(c, 1) }
func (e *escrow) materialize(c *row.Delta) { e.settle(c, -1) }

func (e *escrow) settle(c *row.Delta, sign int) {
	for _, add := range c.Adds {
		var delta apd.Decimal
		add.Number(&delta)
		col := e.column(add.Column)
		col.adds += sign
		accumulate(&col.sure, &delta, sign)
	}
	for _, set := range c.Sets {
		e.column(set.Column).sets += sign
	}
}

// tighten notes what a pending change needs. Its tests are of the row without its own delta, which the
// sums include, so the delta is added to the operand.
func (e *escrow) tighten(c *row.Delta) {
	for _, test := range c.Tests {
		if !test.Numeric() {
			continue
		}
		col := e.column(test.Operand.Column)
		b := &col.floor
		side := 1
		if test.Comparison == row.AtMost || test.Comparison == row.Below {
			b = &col.ceiling
			side = -1
		}
		var need, delta apd.Decimal
		test.Operand.Number(&need)
		for _, add := range c.Adds {
			if add.Column == col.id && add.Number(&delta) && delta.Sign() == -side {
				accumulate(&need, &delta, 1)
			}
		}
		if b.admits(&need, side) {
			b.set = true
			b.strict = test.Comparison == row.Above || test.Comparison == row.Below
			b.value.Set(&need)
		}
	}
}

// reach sets the lowest and highest values that the column may come to.
func (col *column) reach(stored []byte, lowest, highest *apd.Decimal) {
	row.Find(stored, col.id).Number(lowest)
	accumulate(lowest, &col.sure, 1)
	highest.Set(lowest)
	accumulate(lowest, &col.down, 1)
	accumulate(highest, &col.up, 1)
}

type assessment uint8

const (
	passes  assessment = iota // whichever pending changes commit, and harms none of them
	fails                     // the same test first, whichever commit
	depends                   // on which commit
)

// assess judges a change that would replace the claim own, which may be nil. No other kind of write is
// pending on the key state.
func (t *Table) assess(s *keyState, own *claim, c *row.Delta) assessment {
	if own != nil && own.Mode == rpc.Delta {
		s.escrow.remove(own.Delta)
		defer s.escrow.add(own.Delta)
	}
	t.load(s)
	if s.row == nil {
		return fails
	}
	if s.escrow.entangles(c) {
		return depends
	}
	if !c.Suits(s.row) {
		return fails
	}
	var lowest, highest apd.Decimal
	for _, test := range c.Tests {
		var low, high bool
		if test.Numeric() {
			s.escrow.column(test.Operand.Column).reach(s.row, &lowest, &highest)
			low = test.HoldsFor(&lowest)
			high = test.HoldsFor(&highest)
		} else {
			low = test.Holds(s.row)
			high = low
		}
		if low != high {
			return depends
		} else if !low {
			return fails
		}
	}
	if queued := t.queued[s.key]; own == nil && queued != 0 && queued&direction(c) != 0 {
		return depends
	}
	if !s.escrow.hasRoom(s.row, c) {
		s.recomputeBounds(own)
		if !s.escrow.hasRoom(s.row, c) {
			return depends
		}
	}
	return passes
}

// cannotSpoil reports whether a change's numeric tests hold for a row with any of the pending changes added to it.
func (e *escrow) cannotSpoil(stored []byte, c *row.Delta) bool {
	var lowest, highest apd.Decimal
	for _, test := range c.Tests {
		if !test.Numeric() {
			continue
		}
		col := e.column(test.Operand.Column)
		row.Find(stored, col.id).Number(&lowest)
		highest.Set(&lowest)
		accumulate(&lowest, &col.down, 1)
		accumulate(&highest, &col.up, 1)
		if !test.HoldsFor(&lowest) || !test.HoldsFor(&highest) {
			return false
		}
	}
	return true
}

// entangles reports whether the change and a pending one use a column in ways that do not commute.
func (e *escrow) entangles(c *row.Delta) bool {
	for _, test := range c.Tests {
		if col := e.column(test.Operand.Column); col.sets > 0 || !test.Numeric() && col.adds > 0 {
			return true
		}
	}
	for _, add := range c.Adds {
		if col := e.column(add.Column); col.sets > 0 || col.sameTests > 0 {
			return true
		}
	}
	for _, set := range c.Sets {
		if col := e.column(set.Column); col.tests > 0 || col.adds > 0 {
			return true
		}
	}
	return false
}

// hasRoom reports whether the pending changes' tests hold with this one among them.
func (e *escrow) hasRoom(stored []byte, c *row.Delta) bool {
	var lowest, highest, delta apd.Decimal
	for _, add := range c.Adds {
		col := e.column(add.Column)
		col.reach(stored, &lowest, &highest)
		add.Number(&delta)
		accumulate(&lowest, &delta, 1)
		accumulate(&highest, &delta, 1)
		if delta.Sign() < 0 && !col.floor.admits(&lowest, 1) || delta.Sign() > 0 && !col.ceiling.admits(&highest, -1) {
			return false
		}
	}
	return true
}

func (s *keyState) recomputeBounds(except *claim) {
	for i := range s.escrow {
		s.escrow[i].floor.set, s.escrow[i].ceiling.set = false, false
	}
	tighten := func(c *claim) {
		if c != except && c.Mode == rpc.Delta {
			s.escrow.tighten(c.Delta)
		}
	}
	for _, c := range s.held {
		tighten(c)
	}
	for _, c := range s.undecided.All() {
		tighten(c)
	}
}
