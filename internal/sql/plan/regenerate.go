package plan

import (
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// Regenerate plans the computing of a table's Outdated columns in some rows: see exec.Regenerate. As in any change of
// the schema, no trigger fires.
func Regenerate(in catalog.Scope, table *catalog.Table, rows []kv.Pair) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.use(table)
		width := len(table.Columns)
		t := b.unlinkedTarget(table, b.newSlots(width))
		t.Builds = true
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *exec.Index) bool { return x.Def.Stale && !x.Def.Building })
		t.Checks = slices.DeleteFunc(t.Checks, func(c exec.Check) bool { // old rows may break these
			return c.Def.NotValid && !c.Def.Adding && !c.Def.Doubted
		})
		for _, pending := range table.PendingElements {
			b.addPendingElement(t, pending)
		}
		n := &exec.Regenerate{Target: t, Rows: rows, Old: b.newSlots(width)}
		n.Set = make([]*expr, width)
		n.Kept = make([]int, width)
		for i, e := range t.Generated {
			if c := table.Columns[i]; b.regenerates(table, c, e) {
				n.Set[i] = constant(c.Type, types.Null)
			}
		}
		b.plan.Writes = "UPDATE"
		b.plan.Targets = []*catalog.Table{table}
		b.plan.Changes = b.plan.Targets
		b.plan.Root = n
		return b.plan
	})
}

// regenerates reports whether an Outdated column is to get new values from its expression. One that identifies a row
// keeps its own. So does one that calls a routine: if that has been replaced, the old values exist nowhere else.
func (b *builder) regenerates(table *catalog.Table, c *catalog.Column, e *expr) bool {
	if !c.Outdated || e == nil || slices.Contains(table.Primary.Uses, c.ID) {
		return false
	}
	for _, key := range table.ForeignKeys {
		if slices.Contains(key.Columns, c.ID) {
			return false
		}
	}
	for _, ref := range b.Scope.ReferencesToRows(table) {
		if slices.Contains(b.Scope.OwnIndex(table, ref.Key.ParentIndex).Uses, c.ID) {
			return false
		}
	}
	return !e.Contains(func(e *expr) bool { return e.Routine != nil })
}
