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
	spelled, err := d.settle(t, n, as)
	ofNames := []sqlerr.Code{
		sqlerr.UndefinedFunction, sqlerr.AmbiguousFunction, sqlerr.UndefinedObject, sqlerr.InsufficientPrivilege,
	}
	if err != nil && slices.Contains(ofNames, sqlerr.From(err).Code) { // plan.Define would look in other schemas
		check(err)
	}
	return spelled
}

// settle is settled, but returns the error of an expression that makes no sense in the table's definition either.
func (d *change) settle(t *catalog.Table, n *pg.Node, as *types.Type) (*pg.Node, error) {
	in := plan.TableScope(d.Scope(), t)
	spelled := proto.CloneOf(n)
	var meant plan.Meaning
	err := plan.Respelling{From: d.Scope(), To: in, Env: d.Env(), Meaning: &meant}.Expr(t, spelled, as)
	kept, keptErr := plan.Bindings(in, t, proto.CloneOf(spelled), as)
	if err == nil && (keptErr != nil || !plan.KeepsBindings(meant.Bindings, kept)) {
		check(sqlerr.Unsupported("a name that would have another meaning in the definition of %q", t.Name))
	} else if keptErr == nil { // or else it would find in the table's schema what the statement cannot see
		check(err)
	}
	return spelled, err
}

// resettled is settled for an expression that is in the definition of a table whose columns have had other types. As
// in PostgreSQL, its calls are chosen anew, but only among the functions that it named or that the statement can see.
func (d *change) resettled(old, t *catalog.Table, e catalog.Expression) *pg.Node {
	in := plan.TableScope(d.Scope(), t)
	n := parseExpr(*e.Text)
	if (plan.Respelling{From: in, To: d.Scope()}).Expr(old, n, nil) == nil {
		n, _ = d.settle(t, n, e.As) // checkRetyped explains an error
		return n
	}
	n = parseExpr(*e.Text) // it names a column that the statement has added
	plan.Respelling{From: in, To: in, Env: d.Env()}.Expr(t, n, e.As)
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

// broken returns a relation whose definition the statement has kept from being planned, and the error. One that was
// broken before does not count, or else its owner could keep everybody from dropping or renaming anything.
func (d *change) broken(before catalog.Scope) (*catalog.Table, error) {
	for _, t := range d.tables() {
		err := planDefinition(d.Scope(), t)
		if err == nil {
			continue
		}
		if old := catalog.Get[*catalog.Table](before.Snapshot, t.ID); old == nil || planDefinition(before, old) == nil {
			return t, err
		}
	}
	return nil, nil
}

// planDefinition returns the error, if any, of planning a relation's query and expressions.
func planDefinition(in catalog.Scope, t *catalog.Table) (err error) {
	if t.View != nil {
		_, err = plan.ViewQuery(in, t)
	}
	for _, e := range t.Expressions() {
		switch {
		case err != nil:
		case e.When:
			_, _, err = plan.DefineWhen(in, t, parseExpr(*e.Text))
		default:
			_, err = plan.Define(in, t, parseExpr(*e.Text), "a definition", nil)
		}
	}
	return err
}

// followRenames makes all definitions mean what they did before something was renamed or moved.
func (d *change) followRenames(before catalog.Scope) {
	for _, t := range d.tables() {
		d.respellTable(before, t)
	}
	d.respellDefaults(before, anyBody)
	d.respellBodies(before, anyBody)
	if t, err := d.broken(before); t != nil {
		check(sqlerr.Unsupported("renaming what the definition of %q spells out", t.Name).WithDetail("It would fail with: %s", sqlerr.From(err).Message))
	}
}

// respellTable makes a relation's definition, to which the statement has added nothing, mean what it did before.
func (d *change) respellTable(before catalog.Scope, t *catalog.Table) {
	old := catalog.Get[*catalog.Table](before.Snapshot, t.ID)
	if t.View != nil {
		d.respellView(before, old)
	}
	r := plan.Respelling{From: plan.TableScope(before, old), To: plan.TableScope(d.Scope(), t)}
	for i, e := range old.Expressions() {
		var n *pg.Node
		respelled := unlessBroken(r, func(r plan.Respelling) error {
			n = parseExpr(*e.Text)
			return r.Expr(old, n, e.As)
		})
		if respelled && !parse.Same(n, parseExpr(*e.Text)) {
			d.edit(t.ID, func(t *catalog.Table) { *t.Expressions()[i].Text = exprText(n) })
		}
	}
}

// unlessBroken respells a definition. It reports false for one that meant nothing even before the statement.
func unlessBroken(r plan.Respelling, respell func(plan.Respelling) error) bool {
	err := respell(r)
	if err != nil && respell(plan.Respelling{From: r.From, To: r.From}) == nil {
		check(err)
	}
	return err == nil
}

func (d *change) respellView(before catalog.Scope, old *catalog.Table) {
	r := plan.Respelling{From: plan.ViewScope(before, old.View), To: plan.ViewScope(d.Scope(), old.View)}
	var query *pg.Node
	respelled := unlessBroken(r, func(r plan.Respelling) error {
		query = parseOne(old.View.Query)
		return r.View(old.View, query)
	})
	if !respelled || parse.Same(query, parseOne(old.View.Query)) {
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
