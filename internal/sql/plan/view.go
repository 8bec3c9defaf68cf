package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
)

// A view that only picks rows and columns of one table can be written. The statement is then one on that table:
// the view's select list says what its names mean, and its WHERE is added to the statement's.

// lens is how a statement sees the table that it writes: as it is, or through views.
type lens struct {
	table *catalog.Table
	views []viewLayer // from the table outwards
}

// viewLayer is a view that can be written.
type viewLayer struct {
	view   *catalog.Table
	query  *pg.SelectStmt
	from   *pg.RangeVar
	source *catalog.ViewSource
}

// inView runs bind as a part of a view's query.
func (b *builder) inView(view *catalog.Table, bind func()) {
	if b.viewDepth > 100 {
		b.fail(nowhere, sqlerr.InvalidObjectDefinition, "infinite recursion detected in rules for relation %q", view.Name)
	}
	outerView := b.view
	outerScope := b.Scope
	text := b.Text
	b.view, b.Scope, b.Text = view.View, ViewScope(b.Scope, view.View), ""
	outerOwner := b.viewOwner
	b.viewOwner = ownerActingFor(view)
	b.viewDepth++
	bind()
	b.viewDepth--
	b.viewOwner = outerOwner
	b.view = outerView
	b.Scope = outerScope
	b.Text = text
}

// lensOf returns the lens of a table that a statement names, or that is below a view which it names.
func (b *builder) lensOf(table *catalog.Table, isBelow bool) (l lens) {
	if table.Kind != catalog.View {
		return lens{table: table}
	}
	b.inView(table, func() {
		s := b.parse(table.View.Query).GetSelectStmt()
		// What rules out FOR UPDATE rules this out too.
		simple := len(s.FromClause) == 1 && s.FromClause[0].GetRangeVar() != nil && s.WithClause == nil && s.LimitCount == nil && s.LimitOffset == nil
		if !simple || b.trial(s) != "" {
			b.refuse(isBelow && table.Triggers != nil, "writing through a view to one that has triggers")
			b.fail(nowhere, sqlerr.ObjectNotInPrerequisiteState, "cannot write through view %q, which does more than pick rows and columns of one table", table.Name)
		}
		layer := viewLayer{view: table, query: s, from: s.FromClause[0].GetRangeVar()}
		var below *catalog.Table
		below, layer.source = b.table(layer.from)
		l = b.lensOf(below, true)
		l.views = append(l.views, layer)
	})
	return l
}

// trial binds a view's query apart from the statement, and returns what would keep its rows from being locked.
func (b *builder) trial(s *pg.SelectStmt) string {
	noLocks, err := build(b.Options, func(other *builder) string {
		other.view = b.view
		other.viewDepth = b.viewDepth
		other.nesting = b.nesting
		return other.query(s, &scope{nested: true}).noLocks
	})
	b.check(nowhere, err)
	return noLocks
}

// through returns the relation that the statement sees over a row of the table, and if asked the views'
// conditions on that row.
func (b *builder) through(l lens, slots []slot, withConditions bool) (r *relation, conditions []viewCondition) {
	r = b.tableRelation(l.table, slots)
	for _, layer := range l.views {
		b.inView(layer.view, func() {
			defer b.noteWrittenView(layer.view, len(b.scans))
			r.keepFields()
			r.name, r.schema, r.columns = layer.from.Relname, cmp.Or(layer.from.Schemaname, r.schema), asViewKnows(r.columns, layer.source.Columns)
			sel := &selection{site: b.site(b.scopeOf(new(scope), b.alias(r, layer.from.Alias)), "a view")}
			sel.targetList(layer.query.TargetList)
			if withConditions && layer.query.WhereClause != nil {
				conditions = append(conditions, viewCondition{expr: sel.condition(layer.query.WhereClause, "WHERE"), view: layer.view})
			}
			if layer.view.View.Barrier && conditions != nil {
				conditions[len(conditions)-1].barrier = true
			}
			r = b.tableRelation(layer.view, make([]slot, len(layer.view.Columns)))
			for i, c := range r.columns {
				if e := b.known(sel.targets[i].expr); e.Op == exec.Column {
					c.slot = e.Slot
				} else {
					c.slot = b.newSlot()
					c.computed = b.rebinder(layer, sel, i)
				}
			}
		})
	}
	return r, conditions
}

// rebinder returns column.computed for one target of a view's select list, which it binds anew for each use.
func (b *builder) rebinder(layer viewLayer, sel *selection, position int) func() *expr {
	return func() (e *expr) {
		defer b.noteWrittenView(layer.view, len(b.scans))
		b.inView(layer.view, func() {
			switch t := sel.targets[position]; {
			case t.syntax != nil:
				e = sel.expr(t.syntax)
			case t.source != nil:
				e = t.source.ref()
			default: // it is a part of (record).*
				again := &selection{site: sel.site}
				again.targetList(layer.query.TargetList)
				e = again.targets[position].expr
			}
			e = b.known(e)
		})
		return e
	}
}

// inTableTerms returns a list of columns to be assigned, each under the name that it has in the table. No list
// stands for the first so many.
func (b *builder) inTableTerms(l lens, list []*pg.Node, count int) (renamed []*pg.Node) {
	if l.views == nil {
		return list
	}
	slots := b.newSlots(len(l.table.Columns))
	r, _ := b.through(l, slots, false)
	if list == nil {
		for _, c := range r.columns[:min(count, len(r.columns))] {
			list = append(list, pg.MakeResTargetNodeWithName(c.name, nowhere))
		}
	}
	for _, n := range list {
		res := n.GetResTarget()
		c := b.named(r.columns, res.Name, res.Location)
		if c == nil {
			b.fail(res.Location, sqlerr.UndefinedColumn, "column %q of relation %q does not exist", res.Name, r.name)
		}
		i := slices.Index(slots, c.slot)
		b.refuse(i < 0, "writing a column that a view computes")
		res = &pg.ResTarget{Name: l.table.Columns[i].Name, Indirection: res.Indirection, Val: res.Val, Location: res.Location}
		if res.Indirection == nil {
			res.Val = b.withViewDefault(res.Val, l.table.Columns[i])
		}
		renamed = append(renamed, &pg.Node{Node: &pg.Node_ResTarget{ResTarget: res}})
	}
	return renamed
}

// withViewDefault returns what SET assigns to a view's column. DEFAULT is the view's default there, and not the table's:
// that of the column's domain, or else NULL. A generated column stays generated.
func (b *builder) withViewDefault(value *pg.Node, c *catalog.Column) *pg.Node {
	if multi := value.GetMultiAssignRef(); multi.GetSource().GetRowExpr() != nil {
		value = proto.CloneOf(value)
		if items := value.GetMultiAssignRef().Source.GetRowExpr().Args; len(items) == int(multi.Ncolumns) {
			items[multi.Colno-1] = b.withViewDefault(items[multi.Colno-1], c)
		}
		return value
	}
	if value.GetSetToDefault() == nil || c.Generated != "" || c.Default == "" && c.Sequence == 0 {
		return value
	}
	b.refuse(c.Domain != 0, "SET DEFAULT through a view, for a column that has both a default and a domain,")
	return &pg.Node{Node: &pg.Node_AConst{AConst: &pg.A_Const{Isnull: true, Location: nowhere}}}
}

// withViewDefaults returns a table as an INSERT through a lens sees its defaults. A view's column has the default of
// its domain, which comes before that of the table's column.
func (b *builder) withViewDefaults(l lens) *catalog.Table {
	if l.views == nil {
		return l.table
	}
	slots := b.newSlots(len(l.table.Columns))
	shown, _ := b.through(lens{l.table, l.views[:1]}, slots, false)
	table := *l.table
	table.Columns = slices.Clone(table.Columns)
	for _, c := range shown.columns {
		i := slices.Index(slots, c.slot)
		if i >= 0 && b.hasDefault(table.Columns[i].Domain) {
			table.Columns[i] = new(*table.Columns[i])
			table.Columns[i].Default = ""
			table.Columns[i].Sequence = 0
		}
	}
	return &table
}

// hasDefault reports whether a domain, which may be 0, has a default.
func (b *builder) hasDefault(domain catalog.ID) bool {
	if domain == 0 {
		return false
	}
	c := b.Scope.Domain(domain).Columns[0]
	return c.Default != "NULL" && (c.Default != "" || c.Sequence != 0 || b.hasDefault(c.Domain))
}

// noteBarriers tells a target if it is written through a security_barrier view.
func (l lens) noteBarriers(t *exec.Target) {
	if slices.ContainsFunc(l.views, func(v viewLayer) bool { return v.view.View.Barrier }) {
		for _, leaf := range t.Leaves() {
			leaf.HidesRows = true
		}
	}
}

// checkOptions has a target check its rows against the views that ask for that, and reports whether any does.
func (b *builder) checkOptions(l lens, t *exec.Target, event catalog.Event) bool {
	var checked []*catalog.Table
	cascades := false
	for _, layer := range slices.Backward(l.views) {
		option := layer.view.View.CheckOption
		if option != "" || cascades {
			checked = append(checked, layer.view)
		}
		cascades = cascades || option == catalog.CheckCascaded
	}
	if checked == nil {
		return false
	}
	var all []*expr
	_, conditions := b.through(l, t.Row, true)
	for _, c := range conditions {
		if slices.Contains(checked, c.view) {
			all = append(all, insist(c.expr, "44000", "new row violates check option for view %q", c.view.Name))
		}
	}
	check := connect(exec.And, all...)
	for _, leaf := range t.Leaves() {
		if leaf.CheckOptions == nil {
			leaf.CheckOptions = map[catalog.Event]*expr{}
		}
		leaf.CheckOptions[event] = check
	}
	return true
}

// WritableColumns says for each column of a view whether it can be written. It is nil if the view cannot be.
func WritableColumns(in catalog.Scope, view *catalog.Table) []bool {
	writable, _ := build(Options{Scope: in}, func(b *builder) (writable []bool) {
		l := b.lensOf(view, false)
		if l.table.Kind != catalog.Stored || l.table.IsMaterialized() {
			return nil
		}
		slots := b.newSlots(len(l.table.Columns))
		r, _ := b.through(l, slots, false)
		for _, c := range r.columns {
			writable = append(writable, slices.Contains(slots, c.slot))
		}
		return writable
	})
	return writable
}
