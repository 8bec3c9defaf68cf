package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// ViewQuery plans the query of a view, materialized or not.
func ViewQuery(in catalog.Scope, view *catalog.Table) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan { return b.finish(b.viewQuery(view)) })
}

// InsertInput plans the storing of the executor's input, which has a table's columns, or a NULL if there are none.
func InsertInput(in catalog.Scope, table *catalog.Table) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		var fields []types.Field
		for _, c := range table.Columns {
			fields = append(fields, types.Field{Name: c.Name, Type: c.Type})
		}
		if fields == nil {
			fields = []types.Field{{Type: types.Bool}}
		}
		input := b.cteItem(b.inputCTE(table.Name, fields), new(pg.RangeVar))
		n := &exec.Insert{Input: input.root, Target: b.unlinkedTarget(table, b.newSlots(len(table.Columns)))}
		n.Target.Checks = nil // as in Fill
		for i := range table.Columns {
			n.Columns = append(n.Columns, input.columns[i].ref())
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
