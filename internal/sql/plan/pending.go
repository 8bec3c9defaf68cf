package plan

import (
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// addPendingElement has the writers of a table do what a migration asks: see catalog.PendingElement.
func (b *builder) addPendingElement(t *exec.Target, trial *catalog.PendingElement) {
	table := t.Table
	seen := &catalog.Table{Meta: table.Meta, Columns: trial.Columns}
	slots := b.newSlots(len(trial.Columns))
	values := make([]*expr, len(slots))
	for i, c := range trial.Columns {
		if at := table.Ordinal(c.ID); at >= 0 {
			values[i] = slotExpr(t.Row[at], c.Type)
		} else {
			values[i] = constant(c.Type, types.Null)
			if c.Missing != nil {
				missing, err := c.Type.FromField(*c.Missing)
				b.check(nowhere, err)
				values[i] = constant(c.Type, missing)
			}
		}
	}
	switch {
	case trial.Closed:
		b.plan.Closed = true
	case trial.Index != nil:
		index := b.index(seen, slots, trial.Index)
		for i, key := range index.Keys {
			index.Keys[i] = substitute(key, slots, values)
		}
		t.Indexes = append(t.Indexes, index)
		if index.Where != nil {
			index.Where = substitute(index.Where, slots, values)
		}
	case trial.Check != nil:
		check := b.argument(b.tableExpr(seen, slots, trial.Check.Expr), types.Bool, "CHECK")
		t.Checks = append(t.Checks, exec.Check{Def: trial.Check, Expr: substitute(check, slots, values)})
	case trial.Child == 0:
		t.Parents = append(t.Parents, b.parent(table, trial.ForeignKey))
	default:
		t.Children = append(t.Children, b.child(table, catalog.Reference{Child: tableByID(b.Scope, trial.Child), Key: trial.ForeignKey}))
	}
}

// Writable reports whether writes to a table can be planned. With a pending element they may not be, if that names a
// type or a label that only its migration has.
func Writable(in catalog.Scope, table catalog.ID) bool {
	_, err := build(Options{Scope: in}, func(b *builder) *exec.Target { return b.target(tableByID(in, table)) })
	return err == nil
}
