package exec

import (
	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
	"slices"
)

// Condition is a row.Condition whose operand is known only when the statement runs.
type Condition struct {
	Column  *catalog.Column
	Operand *Expr // nil in a test for NULL
	Many    bool  // Operand is an array, of which any element will do
	Order   row.Ordering
	Accept  row.Outcomes
}

// maxConditions bounds a clause, which a range goes through one by one for every row.
const maxConditions = 32

// pushdown returns what the ranges are to do, or nil. They can count only if they can apply every clause.
func (s *Scan) pushdown(c *Context, counting *row.Pushdown) *row.Pushdown {
	if s.Clauses == nil || s.Point {
		return counting
	}
	return s.evalClauses(c, counting)
}

func (s *Scan) evalClauses(c *Context, counting *row.Pushdown) *row.Pushdown {
	pushdown := new(row.Pushdown)
	if counting != nil {
		*pushdown = *counting
	}
	for _, clause := range s.Clauses {
		if conditions, ok := evalClause(c, clause); ok {
			pushdown.Clauses = append(pushdown.Clauses, conditions)
		} else {
			pushdown.Tallies = nil
		}
	}
	return pushdown
}

// anyRow selects every key that has a row.
var anyRow = new(row.Pushdown)

// selects returns kv.Op.Selects for the locks of a scan. Whether one waits must tell nothing of a hidden row's columns.
func (s *Scan) selects(c *Context) *row.Pushdown {
	switch {
	case !s.Point || s.Wait != kv.Wait:
		return nil
	case s.Clauses == nil || s.Barriers > 0 || s.Table.RowSecurity:
		return anyRow
	}
	return s.evalClauses(c, nil)
}

// rejects returns kv.Op.Rejects, if the filter has conditions beyond the clauses, and needs nothing but the row. An error is
// for the statement to report, once it has the lock.
func (s *Scan) rejects(c *Context) func(base.Key, []byte) bool {
	f := s.Filter
	if f == nil || len(s.Clauses) >= f.conjuncts() || s.Barriers > 0 || s.Table.RowSecurity || !f.dependsOnlyOn(s.Slots) {
		return nil
	}
	return func(key base.Key, stored []byte) bool {
		defer copy(c.slots, slices.Clone(c.slots))
		if s.Table.Decode(key, stored, s.Slots, c.slots) != nil {
			return false
		}
		passes, err := f.Passes(c)
		return !passes && err == nil
	}
}

func (e *Expr) conjuncts() (count int) {
	if e.Op != And {
		return 1
	}
	for _, arg := range e.Args {
		count += arg.conjuncts()
	}
	return count
}

// dependsOnlyOn reports whether an expression is a pure function of some slots and of the statement's parameters.
func (e *Expr) dependsOnlyOn(slots []Slot) bool {
	switch e.Op {
	case Column:
		return slices.Contains(slots, e.Slot)
	case Call:
		if e.Routine != nil || e.Func.Volatility != builtin.Immutable {
			return false
		}
	case Let, Any:
		slots = append(slices.Clip(slots), e.Slot)
	case Const, Param, Convert, And, Or, Not, IsNull, IsTrue, Case, Coalesce, Greatest, Least, List, Element, Once:
	default:
		return false
	}
	return !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !arg.dependsOnlyOn(slots) })
}

// evalClause gives up at an error, which is the filter's to report if any row comes to it.
func evalClause(c *Context, clause []Condition) (conditions []row.Condition, ok bool) {
	for _, k := range clause {
		if k.Operand == nil {
			conditions = append(conditions, row.Condition{Operand: row.Field{Column: k.Column.ID}, Accept: k.Accept})
			continue
		}
		v, err := k.Operand.Eval(c)
		values := []types.Value{v}
		t := k.Operand.Type
		if k.Many && err == nil && !v.IsNull() {
			values = v.List()
			t = t.Elem
		}
		if err != nil || len(conditions)+len(values) > maxConditions {
			return nil, false
		}
		for _, v := range values {
			if !v.IsNull() {
				conditions = append(conditions, row.Condition{Operand: t.Field(k.Column.ID, v), Order: k.Order, Accept: k.Accept})
			}
		}
	}
	return conditions, true
}

// merge takes in what a range has counted.
func (a *AggregateCall) merge(c *Context, state accumulation, total *row.Total) error {
	if total.Count == 0 {
		return nil
	}
	if merger, ok := state.Accumulator.(builtin.Merger); ok {
		return merger.Merge(total.Count, total.Small, &total.Large)
	}
	v, err := a.Args[0].Type.FromField(total.Extreme)
	if err != nil {
		return err
	}
	return state.Add(c.Env, []types.Value{v})
}
