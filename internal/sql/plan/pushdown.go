package plan

import (
	"slices"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// A range knows no SQL, but it can compare a stored column with a value, and count, add and keep the least
// or the greatest: see row.Pushdown. This file finds the parts of a query that are as simple as that.

var outcomes = map[string]row.Outcomes{
	"=": row.Equal, "<>": row.Less | row.Greater, "<": row.Less, "<=": row.Less | row.Equal, ">": row.Greater, ">=": row.Greater | row.Equal,
}

// fieldColumn returns the column that an expression is, if a range would find it among a row's fields.
func fieldColumn(scan *exec.Scan, e *expr) *catalog.Column {
	e = bare(e)
	if e.Op != exec.Column || scan.Index != scan.Table.Primary {
		return nil
	}
	if i := slices.Index(scan.Slots, e.Slot); i >= 0 && !scan.Table.Columns[i].InKey() && scan.Table.Columns[i].Missing == nil {
		return scan.Table.Columns[i]
	}
	return nil
}

// ordering says how a range can compare values of a type, if it can. For an enum it can only tell equal ones.
func ordering(t *types.Type) (_ row.Ordering, ok bool) {
	switch {
	case exact(t):
		return row.AsNumbers, true
	case t.Kind == types.KindInt:
		return row.AsVarints, true
	}
	return row.AsBytes, t.Kind == types.KindString && t.Comparable()
}

// clauses returns the conditions of a scan's filter that the ranges can apply.
func clauses(scan *exec.Scan) (all [][]exec.Condition) {
	unusable := func(c exec.Condition) bool { // a look-up by key seldom needs its clauses, so they must cost little
		return c.Column == nil || scan.Point && c.Operand.Contains(func(e *expr) bool { return e.Routine != nil })
	}
	for _, e := range conjuncts(scan.Filter) {
		var clause []exec.Condition
		for _, branch := range terms(exec.Or, e) {
			clause = append(clause, condition(scan, branch))
		}
		if !slices.ContainsFunc(clause, unusable) {
			all = append(all, clause)
		}
	}
	return all
}

// condition returns one with no Column if the ranges cannot apply it.
func condition(scan *exec.Scan, e *expr) (c exec.Condition) {
	negated := e.Op == exec.Not
	if negated {
		e = e.Args[0]
	}
	name, left, right, ok := comparison(e)
	switch {
	case e.Op == exec.IsNull && negated:
		return exec.Condition{Column: fieldColumn(scan, e.Args[0]), Accept: row.NotNull}
	case e.Op == exec.IsNull:
		return exec.Condition{Column: fieldColumn(scan, e.Args[0]), Accept: row.IsNull}
	case e.Op == exec.Column:
		name = "="
		left = e
		right = constant(types.Bool, types.NewBool(true))
		ok = true
	case e.Op == exec.Any && !negated:
		name, left, right, ok = comparison(e.Args[1])
		ok = ok && right.Op == exec.Column && right.Slot == e.Slot
		right = e.Args[0]
		c.Many = true
	case ok && reads(right).meets(makes(scan)):
		name, left, right = flipped[name], right, left
	}
	if !ok || reads(right).meets(makes(scan)) || volatile(right) || hasSubquery(right) {
		return c
	}
	if c.Order, ok = ordering(left.Type); !ok || left.Type.Category == types.CategoryEnum && name != "=" && name != "<>" {
		return c
	}
	c.Column = fieldColumn(scan, left)
	c.Operand = right
	c.Accept = outcomes[name]
	if negated {
		c.Accept ^= row.NotNull
	}
	if c.Column != nil && !alike(c.Column.Type, left.Type) { // a cast that changes only how it is stored
		c.Column = nil
	}
	return c
}

var folds = map[string]row.AggregateKind{"count": row.Count, "sum": row.Sum, "avg": row.Sum, "min": row.Least, "max": row.Greatest}

// counting returns what the ranges are to do of an aggregate, if they can do it all.
func counting(a *exec.Aggregate) *row.Pushdown {
	scan, ok := a.Input.(*exec.Scan)
	if !ok || a.Set != 0 || scan.Point || len(scan.Clauses) != len(conjuncts(scan.Filter)) {
		return nil
	}
	pushdown := &row.Pushdown{Tallies: tallies(a, scan)}
	if pushdown.Group, ok = grouping(a, scan); !ok || pushdown.Tallies == nil {
		return nil
	}
	return pushdown
}

// grouping is for keys that are plain columns, and that do not name a single row.
func grouping(a *exec.Aggregate, scan *exec.Scan) (g row.Grouping, _ bool) {
	table := scan.Table
	grouped := reads(a.Keys...)
	if grouped.has(scan.OID) || grouped.has(scan.Key) { // a range sends no such thing with a group
		return g, false
	}
	if a.Keys == nil {
		return g, true
	} else if scan.Index != table.Primary || slices.ContainsFunc(a.Keys, func(e *expr) bool { return bare(e).Op != exec.Column }) {
		return g, false
	}
	for i, c := range table.Columns {
		if scan.Slots[i] != 0 && grouped.has(scan.Slots[i]) && !c.InKey() {
			g.Columns = append(g.Columns, c.ID)
			if c.Missing != nil {
				g.Columns = append(g.Columns, c.NullMarker())
			}
		}
	}
	slices.Sort(g.Columns)
	named, legible := 0, true // legible: a range can tell where each column so far ends
	var key []row.KeyColumn
	for _, part := range table.Primary.Keys {
		i := table.Ordinal(part.Column)
		shape, known := table.Columns[i].Type.KeyShape()
		column := row.KeyColumn{Shape: shape, Grouped: scan.Slots[i] != 0 && grouped.has(scan.Slots[i])}
		key = append(key, column)
		legible = legible && known
		if !column.Grouped {
			continue
		}
		named++
		if table.Columns[i].InKey() && !legible {
			return g, false
		} else if table.Columns[i].InKey() {
			g.Prefix = len(table.Primary.Prefix())
			g.Key = key
			g.Tag = len(table.Primary.TableFilter().Tag)
		}
	}
	return g, named == 0 || named < len(table.Primary.Keys)
}

// tallies returns one for each call, or nil.
func tallies(a *exec.Aggregate, scan *exec.Scan) (all []row.PartialAggregate) {
	if a.Calls == nil {
		return []row.PartialAggregate{{Kind: row.CountRows}} // only the groups are wanted
	}
	for _, call := range a.Calls {
		fold, ok := folds[call.Func.Name]
		if !ok || call.Fold != nil || call.Distinct || call.Filter != nil || call.Order != nil {
			return nil
		}
		if fold == row.Count && (len(call.Args) == 0 || neverNull(scan, call.Args[0])) {
			all = append(all, row.PartialAggregate{Kind: row.CountRows})
			continue
		}
		c := fieldColumn(scan, call.Args[0])
		if c == nil {
			return nil
		}
		order, ok := ordering(c.Type)
		ok = ok && alike(c.Type, call.Args[0].Type) && c.Type.Category != types.CategoryEnum
		if fold != row.Count && !ok || fold == row.Sum && order != row.AsNumbers {
			return nil
		}
		all = append(all, row.PartialAggregate{Kind: fold, Column: c.ID, Order: order})
	}
	return all
}

func neverNull(scan *exec.Scan, e *expr) bool {
	i := slices.Index(scan.Slots, e.Slot)
	return e.Op == exec.Const && !e.Value.IsNull() || e.Op == exec.Column && i >= 0 && scan.Table.NeverNull(i)
}
