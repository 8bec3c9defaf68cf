package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A definition is kept as text, so an object that comes or goes could change what it means: after CREATE FUNCTION
// f(int), an index on f(id) would no longer call f(bigint), whose results it holds. So the definition is respelled,
// here as f(id::bigint). If no spelling would do, the statement is refused.

// keepMeanings fails if a name in some definition no longer stands for what it did.
func (d *change) keepMeanings(before catalog.Scope, n *pg.Node) {
	now := d.Scope()
	names := d.changedNames(before)
	if names == nil {
		return
	}
	suspect := mentionsAny(names)
	if n.GetCreateFunctionStmt() != nil || n.GetDefineStmt() != nil || addsType(n) {
		d.followNewNames(before, suspect)
		now = d.Scope()
	}
	d.keepDefaults(before)
	if isDrop(n) { // a type takes columns with it
		d.keepBodyMeanings(before, true, anyBody)
	} else {
		d.keepBodyMeanings(before, false, suspect)
	}
	for _, t := range d.tables() {
		old := catalog.Get[*catalog.Table](before.Snapshot, t.ID)
		if old == nil || sameMeaning(before, now, old, t, suspect, plan.KeepsBindings) {
			continue
		} else if isDrop(n) {
			fail(sqlerr.DependentObjectsStillExist, "cannot drop this because the definition of %q depends on it", t.Name)
		}
		check(sqlerr.Unsupported("giving another meaning to a name in the definition of %q", t.Name).
			WithHint("Choose another name, or drop that definition first and make it again afterwards."))
	}
}

func isDrop(n *pg.Node) bool { return n.GetDropStmt() != nil || n.GetDropOwnedStmt() != nil }

// changedNames returns the names that the statement has added or taken away, in the form of namesOnlyIn.
func (d *change) changedNames(before catalog.Scope) []string {
	now := d.Scope().Snapshot
	names := slices.Concat(namesOnlyIn(before.Snapshot, now), namesOnlyIn(now, before.Snapshot))
	for _, e := range d.droppedExtensions {
		names = append(names, e.Functions...)
	}
	return names
}

// mentionsAny returns a quick test that no text fails which has one of some names.
func mentionsAny(names []string) func(text string) bool {
	return func(text string) bool {
		text = strings.ToLower(text)
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(text, name) })
	}
}

// addsType reports whether a statement makes a type, or a relation whose rows have one.
func addsType(n *pg.Node) bool {
	return n.GetCreateEnumStmt() != nil || n.GetCompositeTypeStmt() != nil || n.GetCreateDomainStmt() != nil ||
		n.GetCreateStmt() != nil || n.GetViewStmt() != nil || n.GetCreateSchemaStmt() != nil || tableAs(n) != nil
}

// followNewNames respells the definitions in which a new routine or type would take over a name. It leaves alone those
// that the statement has itself written.
func (d *change) followNewNames(before catalog.Scope, suspect func(string) bool) {
	for _, t := range d.tables() {
		old := catalog.Get[*catalog.Table](before.Snapshot, t.ID)
		if old == t && !sameMeaning(before, d.Scope(), old, t, suspect, slices.Equal) {
			d.respellTable(before, t)
		}
	}
	d.respellDefaults(before, suspect)
	d.respellBodies(before, suspect)
}

// namesOnlyIn returns the names that one catalog has and another does not, in lower case as far as their first quote.
// A routine's counts if it has other parameters, since one with more defaults fits more calls.
func namesOnlyIn(one, other *catalog.Snapshot) (names []string) {
	for _, o := range catalog.All[catalog.Object](one) {
		meta := o.Header()
		twin := catalog.Get[catalog.Object](other, meta.ID)
		isThere := twin != nil && twin.Header().Name == meta.Name && twin.Header().Parent == meta.Parent
		if !isThere || !sameParams(o, twin) {
			name, _, _ := strings.Cut(strings.ToLower(meta.Name), `"`)
			names = append(names, name)
		}
	}
	return names
}

func sameParams(o, twin catalog.Object) bool {
	r, isRoutine := o.(*catalog.Routine)
	return !isRoutine || slices.EqualFunc(r.Params, twin.(*catalog.Routine).Params, func(a, b catalog.Param) bool {
		return a.Name == b.Name && a.Mode == b.Mode && (a.Default == "") == (b.Default == "")
	})
}

func sameMeaning(
	before, now catalog.Scope, old, t *catalog.Table, suspect func(string) bool, same func(was, is []plan.Binding) bool,
) bool {
	if t.View != nil && suspect(t.View.Query) {
		was, failed := plan.ViewBindings(before, old.View, parseOne(old.View.Query))
		is, err := plan.ViewBindings(now, t.View, parseOne(t.View.Query))
		if failed == nil && (err != nil || !same(was, is)) {
			return false
		}
	}
	olds := old.Expressions()
	news := t.Expressions()
	for i, e := range news {
		if len(olds) != len(news) { // some were added or dropped, so none was respelled
			i = slices.IndexFunc(olds, func(o catalog.Expression) bool { return *o.Text == *e.Text })
		}
		if i < 0 || !suspect(*e.Text) {
			continue
		}
		was, failed := plan.Bindings(before, old, parseExpr(*olds[i].Text), olds[i].As)
		is, err := plan.Bindings(now, t, parseExpr(*e.Text), e.As)
		if failed == nil && (err != nil || !same(was, is)) {
			return false
		}
	}
	return true
}

// keepViews follows a change to a table's columns or constraints. A view can rest on those without naming the table:
// it may group by a primary key, or take apart a value of the table's row type. If such a view no longer makes sense,
// or has or reads other columns than before, the change fails. A drop with CASCADE drops the view instead. The same
// goes for a body with BEGIN ATOMIC or RETURN.
func (d *change) keepViews(before catalog.Scope, dropping bool) {
	for _, view := range d.tables() {
		if view.View == nil || d.table(view.ID) == nil {
			continue
		}
		now, err := plan.ViewShape(d.Scope(), view)
		was, failedBefore := plan.ViewShape(before, view)
		if failedBefore != nil || err == nil && slices.Equal(was, now) {
			continue
		}
		refuse(!dropping, "changing the columns of a row type that view "+view.Name+" takes apart")
		d.dependent("this part of the table", view, describe(view))
		d.dropRelation(view.ID)
	}
	d.keepBodyMeanings(before, dropping, anyBody)
}

// refuseStoredLabels refuses to rename a label of an enum whose text has decided what is stored, or where. PostgreSQL
// does not let such a definition be made.
func (d *change) refuseStoredLabels(enum catalog.ID) {
	for _, t := range d.tables() {
		refuseUse := func(text string, as *types.Type) {
			if text != "" {
				spelled := must(plan.Define(d.Scope(), t, parseExpr(text), "a definition", as)).Spelled
				refuse(slices.Contains(spelled, enum),
					"renaming a label that an index, a generated column or the partition key of "+t.Name+" uses as text")
			}
		}
		for _, c := range t.Columns {
			refuseUse(c.Generated, c.Type)
		}
		for _, index := range t.Indexes {
			refuseUse(index.Where, nil)
			for _, key := range index.Keys {
				refuseUse(key.Expr, nil)
			}
		}
		if t.Partitioning != nil {
			for _, key := range t.Partitioning.Keys {
				refuseUse(key.Expr, nil)
			}
		}
	}
}
