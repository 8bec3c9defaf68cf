package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// The catalog keeps expressions as SQL text. This file goes between that and syntax trees.

func statementText(n *pg.Node) string { return must(parse.Text(n)) }

// exprText returns the text of an expression over one table, with no qualifiers but a trigger's.
func exprText(n *pg.Node) string {
	n = proto.CloneOf(n)
	parse.Each(n, func(ref *pg.ColumnRef) {
		if ref.Fields[len(ref.Fields)-1].GetString_() != nil {
			if qualifier := plan.Strings(ref.Fields)[0]; len(ref.Fields) != 2 || qualifier != "old" && qualifier != "new" {
				ref.Fields = ref.Fields[len(ref.Fields)-1:]
			}
		}
	})
	return must(parse.ExprText(n))
}

func parseExpr(sql string) *pg.Node {
	return parseOne("SELECT " + sql).GetSelectStmt().TargetList[0].GetResTarget().Val
}

// settled returns a copy of an expression that the user has written, spelled so that it will mean the same in a
// table's definition. One that makes no sense is left for plan.Define to explain.
func (d *change) settled(t *catalog.Table, n *pg.Node, as *types.Type) *pg.Node {
	from := d.Scope()
	to := plan.TableScope(d.Scope(), t)
	from.Path = slices.Concat(from.Path, to.Path)
	n = proto.CloneOf(n)
	plan.Respelling{From: from, To: to, Env: d.Env()}.Expr(t, n, as)
	return n
}

// resettled is settled for an expression that is in the table's definition already.
func (d *change) resettled(t *catalog.Table, e expression) *pg.Node {
	in := plan.TableScope(d.Scope(), t)
	n := parseExpr(*e.text)
	plan.Respelling{From: in, To: in, Env: d.Env()}.Expr(t, n, e.as)
	return n
}

// typedLiteral returns an expression that keeps its type wherever it is read: '007' would take that of its column.
func (d *change) typedLiteral(t *catalog.Table, text string, as *types.Type) string {
	if parseExpr(text).GetAConst().GetSval() == nil {
		return text
	}
	name := "pg_catalog." + catalog.QuoteAlways(as.Name)
	if types.ByOID(as.Declared()) == nil {
		name, _ = plan.TableScope(d.Scope(), t).NameOf(types.RegType, as.Declared())
	}
	return exprText(parseExpr(text + "::" + name))
}

// borrowed returns an expression of one table's definition, spelled for the definition of another.
func (d *change) borrowed(from *catalog.Table, text string, to *catalog.Table) *pg.Node {
	n := parseExpr(text)
	r := plan.Respelling{From: plan.TableScope(d.Scope(), from), To: plan.TableScope(d.Scope(), to)}
	check(r.Expr(from, n, nil))
	return n
}

// asWritten is the reverse of settled: it returns an expression of a table's definition as the user would write it.
func (d *change) asWritten(t *catalog.Table, text string) *pg.Node {
	n := parseExpr(text)
	check(plan.Respelling{From: plan.TableScope(d.Scope(), t), To: d.Scope()}.Expr(t, n, nil))
	return n
}

// expression is a place in a table's definition that holds an expression over its columns.
type expression struct {
	text *string
	as   *types.Type // of the column that it gives a value
	when bool        // it is a trigger's
}

func expressions(t *catalog.Table) (list []expression) {
	add := func(text *string, as *types.Type) {
		if *text != "" {
			list = append(list, expression{text: text, as: as})
		}
	}
	for _, c := range t.Columns {
		add(&c.Default, c.Type)
		add(&c.Generated, c.Type)
	}
	for _, c := range t.Checks {
		add(&c.Expr, nil)
	}
	for _, index := range t.Indexes {
		add(&index.Where, nil)
		for i := range index.Keys {
			add(&index.Keys[i].Expr, nil)
		}
	}
	if t.Partitioning != nil {
		for i := range t.Partitioning.Keys {
			add(&t.Partitioning.Keys[i].Expr, nil)
		}
	}
	for _, trigger := range t.Triggers {
		if trigger.When != "" {
			list = append(list, expression{text: &trigger.When, when: true})
		}
	}
	return list
}

// broken returns a relation whose expressions or query no longer make sense, and why. It finds what
// depends on a type or a sequence by a name in its text.
func (d *change) broken() (*catalog.Table, error) {
	for _, t := range d.tables() {
		if t.View != nil {
			if _, err := plan.ViewQuery(d.Scope(), t); err != nil {
				return t, err
			}
		}
		for _, e := range expressions(t) {
			var err error
			if e.when {
				_, _, err = plan.DefineWhen(d.Scope(), t, parseExpr(*e.text))
			} else {
				_, err = plan.Define(d.Scope(), t, parseExpr(*e.text), "a definition", nil)
			}
			if err != nil {
				return t, err
			}
		}
	}
	return nil, nil
}

// followRenames makes all definitions mean what they did before something was renamed or moved.
func (d *change) followRenames(before catalog.Scope) {
	for _, t := range d.tables() {
		old := catalog.Get[*catalog.Table](before.Snapshot, t.ID)
		if t.View != nil {
			d.respellView(before, old)
		}
		r := plan.Respelling{From: plan.TableScope(before, old), To: plan.TableScope(d.Scope(), t)}
		for i, e := range expressions(old) {
			n := parseExpr(*e.text)
			check(r.Expr(old, n, e.as))
			if !parse.Same(n, parseExpr(*e.text)) {
				d.edit(t.ID, func(t *catalog.Table) { *expressions(t)[i].text = exprText(n) })
			}
		}
	}
	d.respellDefaults(before)
	d.respellBodies(before)
	if t, err := d.broken(); t != nil {
		check(sqlerr.Unsupported("renaming what the definition of %q spells out", t.Name).WithDetail("It would fail with: %s", sqlerr.From(err).Message))
	}
}

func (d *change) respellView(before catalog.Scope, old *catalog.Table) {
	r := plan.Respelling{From: before, To: d.Scope()}
	query := parseOne(old.View.Query)
	r.From.Path, r.To.Path = old.View.Path, old.View.Path
	check(r.View(old.View, query))
	if parse.Same(query, parseOne(old.View.Query)) {
		return
	}
	locations := func(n *pg.Node) (list []int32) {
		parse.Each(n, func(name *pg.RangeVar) { list = append(list, name.Location) })
		parse.Each(n, func(f *pg.RangeFunction) { list = append(list, plan.FunctionLocation(f)) })
		return list
	}
	d.edit(old.ID, func(t *catalog.Table) {
		t.View.Query = statementText(query)
		was := locations(query)
		now := locations(parseOne(t.View.Query))
		for i, source := range t.View.Sources {
			t.View.Sources[i].Location = now[slices.Index(was, source.Location)]
		}
	})
}
