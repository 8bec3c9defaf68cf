package plan

import (
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// Regenerate plans the computing of some generated columns in some rows: see exec.Regenerate. As in any change of the
// schema, no trigger fires.
func Regenerate(in catalog.Scope, table *catalog.Table, columns []row.Column, rows []kv.Pair) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.use(table)
		width := len(table.Columns)
		t := b.unlinkedTarget(table, b.newSlots(width))
		t.Builds = true
		clear(t.GeneratedFrom) // no other column changes with the key
		b.guardForeignKeys(t)
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x *exec.Index) bool { return x.Def.Stale && !x.Def.Building })
		t.Checks = slices.DeleteFunc(t.Checks, func(c exec.Check) bool { // old rows may break these
			return c.Def.NotValid && !c.Def.Adding && !c.Def.Doubted
		})
		for _, pending := range table.PendingElements {
			b.addPendingElement(t, pending)
		}
		n := &exec.Regenerate{Target: t, Rows: rows, Old: b.newSlots(width)}
		n.Set = make([]*expr, width)
		for i, e := range t.Generated {
			if c := table.Columns[i]; regenerates(c, e) && slices.Contains(columns, c.ID) {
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

// regenerates reports whether a column is to get new values from its expression. One that calls a routine keeps its
// own: if that has been replaced, the old values exist nowhere else.
func regenerates(c *catalog.Column, e *expr) bool {
	return c.Outdated && e != nil && !e.Contains(func(e *expr) bool { return e.Routine != nil })
}

// guardForeignKeys has a target refuse a row that would lose its parent or its children. No action runs, since SET NULL
// would lose a link, and CASCADE would fire triggers and change what users have written.
func (b *builder) guardForeignKeys(t *exec.Target) {
	for _, key := range t.Table.ForeignKeys {
		parent := b.parent(t.Table, key)
		neverAwaitIndex(parent)
		t.Parents = append(t.Parents, parent)
	}
	for _, ref := range b.Scope.ReferencesToRows(t.Table) {
		if ref.Key.Model == 0 { // or else its partitioned table acts for it
			ref.Key = new(*ref.Key)
			ref.Key.OnUpdate = catalog.Restrict
			t.Children = append(t.Children, b.child(t.Table, ref))
		}
	}
}

// neverAwaitIndex has a row fail if its parent's index is Stale. In a circle of foreign keys, that waits for this row.
func neverAwaitIndex(p *exec.Parent) {
	if p.Index.Stale {
		p.Index = new(*p.Index)
		p.Index.Unmendable = true
	}
	for _, part := range p.Parts {
		neverAwaitIndex(part)
	}
}
