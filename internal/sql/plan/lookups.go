package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
)

// A view can stand in for a policy: it reads with its owner's rights, and shows a role only the rows that some table of
// members allows. This file finds the tables that a view may consult in that way, for exec.Plan.ViewLookups.
//
// A view can guard rows if it is a security barrier, if its answer can depend on who asks or when, or if any of its
// expressions has a subquery. Any other, such as a plain join, shows all its readers the same.

// asksWho reports whether a built-in function is one by which a view can tell its readers apart.
func asksWho(f *builtin.Func) bool {
	return f.Name == "current_user" || f.Name == "session_user" || f.Name == "current_setting"
}

// tally is how many things of some kinds a builder has bound.
type tally struct{ scans, routines, presentReads, askings int }

func (b *builder) tally() tally { return tally{len(b.scans), b.routines, b.presentReads, b.askings} }

// noteReadView follows the binding of a view that is read.
func (b *builder) noteReadView(view *catalog.Table, before tally) {
	scans := b.scans[before.scans:]
	before.scans = len(b.scans)
	if len(scans) < 2 { // whose rows can decide only about themselves
		return
	}
	query := b.parse(view.View.Query)
	if onlyFilters(view, query.GetSelectStmt(), scans[0]) {
		b.addViewLookups(view, scans[1:])
	} else if view.View.Barrier || b.tally() != before || hasSubLink(query) {
		b.addViewLookups(view, scans)
	}
}

// noteWrittenView follows the binding of some expressions of a view that is written through.
func (b *builder) noteWrittenView(view *catalog.Table, before tally) {
	b.addViewLookups(view, b.scans[before.scans:])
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

// onlyFilters reports whether a view shows nothing but rows of its first scan, as a policy does. Those rows then decide
// only about themselves.
func onlyFilters(view *catalog.Table, s *pg.SelectStmt, first *exec.Scan) bool {
	if len(s.FromClause) != 1 || s.FromClause[0].GetRangeVar() == nil || s.WithClause != nil {
		return false
	}
	source := view.View.SourceAt(s.FromClause[0].GetRangeVar().Location)
	return source != nil && source.Table == first.Table.ID && !slices.ContainsFunc(s.TargetList, hasSubLink)
}

func hasSubLink(n *pg.Node) (has bool) {
	parse.Each(n, func(*pg.SubLink) { has = true })
	return has
}
