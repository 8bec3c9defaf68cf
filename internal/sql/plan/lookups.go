package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
)

// A view can stand in for a policy: it reads with its owner's rights, and shows a role only the rows that some table of
// members allows. This file finds the tables that a view may consult in that way, for exec.Plan.ViewLookups.
//
// Any table of a view counts, unless its rows can be shown to decide only about themselves: see onlyFilters.

// noteReadView follows the binding of a view that is read, which began when there were so many scans.
func (b *builder) noteReadView(view *catalog.Table, before int) {
	scans := b.scans[before:]
	if len(scans) > 0 && onlyFilters(view, b.parse(view.View.Query).GetSelectStmt(), scans) {
		scans = scans[1:]
	}
	b.addViewLookups(view, scans)
}

// noteWrittenView follows the binding of some expressions of a view that is written through.
func (b *builder) noteWrittenView(view *catalog.Table, before int) {
	b.addViewLookups(view, b.scans[before:])
}

func (b *builder) addViewLookups(view *catalog.Table, scans []*exec.Scan) {
	if ownerActingFor(view) == 0 {
		return
	}
	for _, scan := range scans {
		if !slices.Contains(b.plan.ViewLookups, scan.Table) {
			b.plan.ViewLookups = append(b.plan.ViewLookups, b.Scope.Tree(scan.Table)...)
		}
	}
}

// ColumnsUsed returns the only columns of a table on which a plan's result depends, or nil if it cannot tell.
func ColumnsUsed(p *exec.Plan, table *catalog.Table) (used []row.Column) {
	if p.Writes != "" { // it reads rows apart from its scans
		return nil
	}
	for _, scan := range p.Sources {
		if scan.Table.ID != table.ID {
			continue
		} else if scan.Search != nil || scan.Key != 0 || scan.Stored != 0 {
			return nil
		} else if used == nil {
			used = []row.Column{}
		}
		for i, c := range scan.Table.Columns {
			// A condition that the index answers needs no slot.
			if scan.Slots[i] == 0 && !slices.Contains(scan.Index.Uses, c.ID) {
				continue
			} else if c.Missing != nil { // a row that lacks it differs from one in which it is NULL
				return nil
			}
			used = append(used, c.ID)
		}
	}
	return used
}

// onlyFilters reports whether a view shows nothing but rows of its first scan, as a policy does, or their totals. Those
// rows then decide only about themselves.
func onlyFilters(view *catalog.Table, s *pg.SelectStmt, scans []*exec.Scan) bool {
	if len(s.FromClause) != 1 || s.FromClause[0].GetRangeVar() == nil || s.WithClause != nil {
		return false
	} else if s.HavingClause != nil || s.LimitCount != nil || s.LimitOffset != nil || s.DistinctClause != nil {
		return false
	} else if slices.ContainsFunc(s.TargetList, mayShowOtherRows) {
		return false
	}
	source := view.View.SourceAt(s.FromClause[0].GetRangeVar().Location)
	return len(scans) == 1 || source != nil && source.Table == scans[0].Table.ID // a view beneath has noted its own
}

// mayShowOtherRows reports whether a column's value can be another row's, on a condition that this row meets.
func mayShowOtherRows(column *pg.Node) (may bool) {
	aggregates, chooses := false, false
	parse.Each(column, func(n *pg.Node) {
		if call := n.GetFuncCall(); call != nil {
			name := strings.TrimPrefix(strings.Join(Strings(call.Funcname), "."), "pg_catalog.")
			overloads := builtin.Overloads(name)
			may = may || overloads == nil || call.Over != nil
			aggregates = aggregates || len(overloads) > 0 && overloads[0].Aggregate != nil
			chooses = chooses || call.AggFilter != nil || name == "current_setting"
		}
		may = may || n.GetSubLink() != nil
		chooses = chooses || n.GetCaseExpr() != nil || n.GetSqlvalueFunction() != nil
	})
	return may || aggregates && chooses
}
