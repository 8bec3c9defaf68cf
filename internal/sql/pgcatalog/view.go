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
	parse.Each(query, dropUnusedWindows)
	mentions := plan.Mentions{Qualifiers: s.qualifiers(view, query), Counted: map[int32]bool{}}
	r := plan.Respelling{From: plan.ViewScope(s.Scope, view.View), To: s.Scope, ToShow: true, ExpandStars: true}
	r.Mentions = mentions
	r.View(view.View, query)
	s.showSources(view.View, query, mentions)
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

// dropUnusedWindows drops the definitions of windows that are never bound, and so would not be respelled.
func dropUnusedWindows(query *pg.SelectStmt) {
	used := map[string]bool{}
	for _, n := range slices.Concat(query.TargetList, query.SortClause, query.DistinctClause) {
		parse.Each(n, func(over *pg.WindowDef) { used[cmp.Or(over.Name, over.Refname)] = true })
	}
	for i, n := range slices.Backward(query.WindowClause) { // each may refer to an earlier one
		if window := n.GetWindowDef(); used[window.Name] {
			used[window.Refname] = true
		} else {
			query.WindowClause = slices.Delete(query.WindowClause, i, i+1)
		}
	}
}

// qualifiers returns the names by which columns are to refer to each table that has no alias. They have no schema, so
// that the table can be given one. A table that only its schema tells from something else gets a new name.
func (s scope) qualifiers(view *catalog.Table, query *pg.Node) map[int32][]string {
	var unaliased []*pg.RangeVar
	tables := map[string]catalog.ID{} // under each name, the first
	contested := map[string]bool{}    // a schema may be needed
	others := map[string]bool{}       // the names of all but such tables
	parse.Each(query, func(alias *pg.Alias) { others[alias.Aliasname] = true })
	parse.Each(query, func(f *pg.RangeFunction) { others[plan.ColumnName(f.Functions[0].GetList().Items[0])] = true })
	parse.Each(query, func(with *pg.CommonTableExpr) { others[with.Ctename] = true })
	parse.Each(query, func(mention *pg.RangeVar) {
		if source := view.View.SourceAt(mention.Location); source != nil && mention.Alias == nil {
			unaliased = append(unaliased, mention)
			tables[mention.Relname] = cmp.Or(tables[mention.Relname], source.Table)
			contested[mention.Relname] = contested[mention.Relname] || tables[mention.Relname] != source.Table
		}
	})
	parse.Each(query, func(ref *pg.ColumnRef) {
		if n := len(ref.Fields); n > 2 && others[plan.Strings(ref.Fields)[n-2]] {
			contested[plan.Strings(ref.Fields)[n-2]] = true
		}
	})
	qualifiers := map[int32][]string{}
	for i, mention := range unaliased {
		isOfPolicy := view.Policy != nil && mention == query.GetSelectStmt().FromClause[0].GetRangeVar()
		switch t := s.table(view.View.SourceAt(mention.Location).Table); {
		case !contested[mention.Relname]:
			qualifiers[mention.Location] = []string{mention.Relname}
		case isOfPolicy: // whose text has no place for an alias
			qualifiers[mention.Location] = []string{s.schemaName(t.Parent), mention.Relname}
		default:
			qualifiers[mention.Location] = []string{s.unusedAlias(view.View, mention.Relname, i+1)}
		}
	}
	return qualifiers
}

// unusedAlias returns a name that nothing in a view's query has. No two numbers give the same.
func (s scope) unusedAlias(view *catalog.ViewDef, table string, number int) string {
	const maxStem = 40 // bytes, which leaves room in a name for the rest
	stem := strings.ToValidUTF8(table[:min(len(table), maxStem)], "")
	for ; ; stem += "_" {
		name := stem + "_" + itoa(number)
		isColumn := slices.ContainsFunc(view.Sources, func(source catalog.ViewSource) bool {
			return s.table(source.Table).Named(name) >= 0 ||
				slices.ContainsFunc(source.Columns, func(c catalog.ViewColumn) bool { return c.Name == name })
		})
		if !isColumn && !strings.Contains(view.Query, name) {
			return name
		}
	}
}

// showSources gives each relation in a view's query its present name, and has it look as the view knows it.
func (s scope) showSources(view *catalog.ViewDef, query *pg.Node, mentions plan.Mentions) {
	hidden := map[string]bool{} // by a query of WITH
	parse.Each(query, func(with *pg.CommonTableExpr) { hidden[with.Ctename] = true })
	var items []*pg.Node
	parse.Each(query, func(n *pg.Node) {
		if n.GetRangeVar() != nil || n.GetRangeFunction() != nil {
			items = append(items, n)
		}
	})
	for _, item := range items {
		var source *catalog.ViewSource
		var alias **pg.Alias
		var name string
		mention, function := item.GetRangeVar(), item.GetRangeFunction()
		if function != nil {
			source, alias = view.SourceAt(plan.FunctionLocation(function)), &function.Alias
			name = plan.ColumnName(function.Functions[0].GetList().Items[0])
		} else {
			source, alias, name = view.SourceAt(mention.Location), &mention.Alias, mention.Relname
		}
		if source == nil { // such as a query of WITH
			continue
		}
		if t := s.table(source.Table); mention != nil {
			if qualifier := mentions.Qualifiers[source.Location]; qualifier != nil {
				name = qualifier[len(qualifier)-1]
			}
			if mention.Alias == nil && t.Name != name {
				mention.Alias = &pg.Alias{Aliasname: name}
			}
			schema, isVisible := s.schemaName(t.Parent), s.visible(t)
			if t.Parent == catalog.PgCatalog && t.Name == catalog.StatementsExtension { // as PostgreSQL must be told
				schema = s.ExtensionSchema(t.Name).Name
				isVisible = isVisible && slices.Contains(s.Path, schema)
			}
			mention.Schemaname = choose(isVisible && !hidden[t.Name], "", schema)
			mention.Relname = t.Name
		}
		if mentions.Counted[source.Location] && !s.hasSameColumns(source) {
			given := cmp.Or(*alias, &pg.Alias{Aliasname: name})
			*alias = nil
			s.narrow(item, source, given)
		} else {
			*alias = s.aliasFor(view, source, *alias, name)
		}
	}
}

func (s scope) hasSameColumns(source *catalog.ViewSource) bool {
	same := func(c *catalog.Column, known catalog.ViewColumn) bool { return c.ID == known.ID }
	return slices.EqualFunc(s.table(source.Table).Columns, source.Columns, same)
}

// narrow makes an item of FROM into a subquery with just the columns that a view knows. NULL stands for a dropped one.
func (s scope) narrow(item *pg.Node, source *catalog.ViewSource, alias *pg.Alias) {
	query := &pg.SelectStmt{FromClause: []*pg.Node{{Node: item.Node}}}
	query.Op = pg.SetOperation_SETOP_NONE
	query.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	show := func(value *pg.Node, name string) {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithNameAndVal(name, value, -1))
	}
	columnNamed := func(name string) *pg.Node { return pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name)}, -1) }
	for _, known := range source.Columns {
		if c := s.table(source.Table).Column(known.ID); c != nil {
			show(columnNamed(c.Name), choose(c.Name == known.Name, "", known.Name))
		} else {
			show(expression("NULL::text"), known.Name)
		}
	}
	if item.GetRangeFunction().GetOrdinality() {
		show(columnNamed("ordinality"), "")
	}
	subquery := &pg.RangeSubselect{Lateral: item.GetRangeFunction() != nil, Alias: alias}
	subquery.Subquery = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}
	item.Node = &pg.Node_RangeSubselect{RangeSubselect: subquery}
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
