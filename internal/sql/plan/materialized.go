package plan

import (
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// ViewQuery plans the query of a view, materialized or not.
func ViewQuery(in catalog.Scope, view *catalog.Table) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan { return b.finish(b.viewQuery(view)) })
}

// InsertRows plans the storing of rows that have a value of the right type for each column.
func InsertRows(in catalog.Scope, table *catalog.Table, rows [][]types.Value) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		input := &exec.Values{Slots: b.newSlots(len(table.Columns)), Rows: make([][]*expr, len(rows))}
		n := &exec.Insert{Input: input, Target: b.unlinkedTarget(table, b.newSlots(len(table.Columns)))}
		n.Target.Checks = nil // as in Fill
		for i, c := range table.Columns {
			n.Columns = append(n.Columns, slotExpr(input.Slots[i], c.Type))
			for j, row := range rows {
				input.Rows[j] = append(input.Rows[j], constant(c.Type, row[i]))
			}
		}
		return b.finish(&query{root: n, silent: true})
	})
}

// ifPopulated returns a scan, or for a materialized view without data something that fails. It fails only when it is
// run, because a dump defines views over such a one.
func ifPopulated(scan *exec.Scan) node {
	view := scan.Table
	if view.View == nil || !view.View.Unpopulated {
		return scan
	}
	err := sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "materialized view %q has not been populated", view.Name)
	return &exec.Barrier{Input: scan, Err: err.WithHint("Use the REFRESH MATERIALIZED VIEW command.")}
}
