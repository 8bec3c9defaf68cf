package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
)

// viewDefinition returns a query that means now, under this search path, what the view's meant when
// it was made.
func (s scope) viewDefinition(view *catalog.Table) string {
	statements, err := parse.Statements(view.View.Query)
	if err != nil {
		return view.View.Query + ";"
	}
	query := statements[0].Node
	r := plan.Respelling{From: s.Scope, To: s.Scope, ToShow: true, ExpandStars: true}
	r.From.Path = view.View.Path
	r.View(view.View, query)
	dropNeedlessSchemas(view.View, query)
	hidden := map[string]bool{} // by a query of WITH
	parse.Each(query, func(with *pg.CommonTableExpr) { hidden[with.Ctename] = true })
	parse.Each(query, func(mention *pg.RangeVar) {
		if source := view.View.SourceAt(mention.Location); source != nil { // or else it names a query of WITH
			t := s.table(source.Table)
			mention.Alias = s.aliasFor(view.View, source, mention.Alias, mention.Relname)
			if mention.Alias == nil && t.Name != mention.Relname {
				mention.Alias = &pg.Alias{Aliasname: mention.Relname}
			}
			mention.Schemaname = choose(s.visible(t) && !hidden[t.Name], "", s.schemaName(t.Parent))
			mention.Relname = t.Name
		}
	})
	parse.Each(query, func(f *pg.RangeFunction) {
		if source := view.View.SourceAt(plan.FunctionLocation(f)); source != nil {
			f.Alias = s.aliasFor(view.View, source, f.Alias, plan.ColumnName(f.Functions[0].GetList().Items[0]))
		}
	})
	named := nameColumns(query.GetSelectStmt(), view.Columns)
	text, err := parse.Text(query)
	if err != nil {
		return " " + view.View.Query + ";"
	}
	if !named && len(view.Columns) > 0 {
		var names []string
		for _, c := range view.Columns {
			names = append(names, quote(c.Name))
		}
		text = "SELECT * FROM (" + text + ") " + quote(view.Name) + "(" + strings.Join(names, ", ") + ")"
	}
	return " " + text + ";"
}

// dropNeedlessSchemas makes t.c of public.t.c, if the query calls nothing else t. The table may then be given an alias.
func dropNeedlessSchemas(view *catalog.ViewDef, query *pg.Node) {
	tables := map[string]catalog.ID{} // 0 for a name that is not, or not only, one table's
	note := func(name string, id catalog.ID) {
		if other, ok := tables[name]; ok && other != id {
			id = 0
		}
		tables[name] = id
	}
	parse.Each(query, func(alias *pg.Alias) { note(alias.Aliasname, 0) })
	parse.Each(query, func(f *pg.RangeFunction) { note(plan.ColumnName(f.Functions[0].GetList().Items[0]), 0) })
	parse.Each(query, func(mention *pg.RangeVar) {
		if source := view.SourceAt(mention.Location); source == nil {
			note(mention.Relname, 0)
		} else if mention.Alias == nil {
			note(mention.Relname, source.Table)
		}
	})
	parse.Each(query, func(ref *pg.ColumnRef) {
		if n := len(ref.Fields); n > 2 && tables[plan.Strings(ref.Fields)[n-2]] != 0 {
			ref.Fields = ref.Fields[n-2:]
		}
	})
}

// aliasFor returns the alias under which a relation's present columns look as the view knows them. That is the given
// one, which may be nil, if nothing has changed. A column that has been added gets a name that the query cannot mean.
func (s scope) aliasFor(view *catalog.ViewDef, source *catalog.ViewSource, given *pg.Alias, name string) *pg.Alias {
	aliases := plan.Strings(given.GetColnames())
	var wanted, unchanged []string
	for i, c := range s.table(source.Table).Columns {
		known := slices.IndexFunc(source.Columns, func(k catalog.ViewColumn) bool { return k.ID == c.ID })
		switch {
		case known < 0:
			wanted = append(wanted, unusedName(view, c.Name, source.Location))
		case known < len(aliases):
			wanted = append(wanted, aliases[known])
		default:
			wanted = append(wanted, source.Columns[known].Name)
		}
		unchanged = append(unchanged, c.Name)
		if i < len(aliases) {
			unchanged[i] = aliases[i]
		}
	}
	if len(aliases) > len(source.Columns) { // the last is that of WITH ORDINALITY
		wanted = append(wanted, aliases[len(source.Columns)])
	}
	if slices.Equal(wanted, unchanged) && len(aliases) <= len(wanted) {
		return given
	}
	alias := &pg.Alias{Aliasname: cmp.Or(given.GetAliasname(), name)}
	for _, column := range wanted {
		alias.Colnames = append(alias.Colnames, pg.MakeStrNode(column))
	}
	return alias
}

// unusedName returns a name for a column that was added to a relation after a view was made over it. The column keeps
// its own unless the query might then refer to it, or join by it.
func unusedName(view *catalog.ViewDef, name string, location int32) string {
	used := func(name string) bool {
		return strings.Contains(view.Query, name) || slices.ContainsFunc(view.Sources, func(s catalog.ViewSource) bool {
			return slices.ContainsFunc(s.Columns, func(c catalog.ViewColumn) bool { return c.Name == name })
		})
	}
	if !used(name) && !strings.Contains(view.Query, "NATURAL") {
		return name
	}
	name = "added_" + itoa(location) + "_" + name
	for used(name) {
		name = "_" + name
	}
	return name
}

// nameColumns gives a query's columns the names that they have in a view. If that cannot be done in the select list,
// it changes nothing and returns false.
func nameColumns(query *pg.SelectStmt, columns []*catalog.Column) bool {
	// These clauses can refer to a column of the select list by its name.
	mentioned := map[string]bool{}
	for ; ; query = query.Larg {
		for _, n := range slices.Concat(query.SortClause, query.GroupClause, query.DistinctClause) {
			if n.GetNode() == nil { // a plain DISTINCT
				continue
			}
			parse.Each(n, func(ref *pg.ColumnRef) {
				if len(ref.Fields) == 1 {
					mentioned[plan.Strings(ref.Fields)[0]] = true
				}
			})
		}
		if query.Larg == nil {
			break
		}
	}
	if len(query.TargetList) != len(columns) {
		return false
	}
	for i, n := range query.TargetList {
		target := n.GetResTarget()
		name := cmp.Or(target.Name, plan.ColumnName(target.Val))
		parts := slices.Concat(target.Val.GetColumnRef().GetFields(), target.Val.GetAIndirection().GetIndirection())
		isStar := len(parts) > 0 && parts[len(parts)-1].GetAStar() != nil
		if isStar || name != columns[i].Name && (mentioned[name] || mentioned[columns[i].Name]) {
			return false
		}
	}
	for i, n := range query.TargetList {
		target := n.GetResTarget()
		if target.Val.GetColumnRef() == nil || target.Name != "" || plan.ColumnName(target.Val) != columns[i].Name {
			target.Name = columns[i].Name
		}
	}
	return true
}

// pgSeclabel shows the tables that are audited. pg_dump gives each label a statement of its own, which it can leave
// out. As a storage parameter, it would keep the table from being created in PostgreSQL.
func pgSeclabel(s scope, add func(fields)) {
	for _, t := range s.relations() {
		if t.Audited {
			add(fields{"classoid": classOfRelations, "objoid": t.ID, "objsubid": 0,
				"provider": catalog.LabelProvider, "label": catalog.AuditLabel})
		}
	}
}

func pgSeclabels(s scope, add func(fields)) {
	pgSeclabel(s, func(f fields) {
		t := catalog.Get[*catalog.Table](s.Snapshot, f["objoid"].(catalog.ID))
		f["objtype"] = "table"
		f["objnamespace"] = t.Parent
		f["objname"] = t.Name
		add(f)
	})
}

// relationOptions is pg_class.reloptions.
func relationOptions(t *catalog.Table) any {
	var options []string
	view := t.View
	if view != nil && view.Barrier {
		options = append(options, "security_barrier=true")
	}
	if view != nil && view.Invoker {
		options = append(options, "security_invoker=true")
	}
	if view != nil && view.CheckOption != "" {
		options = append(options, "check_option="+view.CheckOption)
	}
	return when(options != nil, options)
}
