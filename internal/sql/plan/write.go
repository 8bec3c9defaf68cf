package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// written resolves the table that a command writes.
func (b *builder) written(name *pg.RangeVar, command string) lens {
	named, _ := b.table(name)
	b.refuse(named.Kind == catalog.View && (command == "MERGE" || command == "COPY FROM"), command+" through a view")
	l := lens{table: named}
	if !catalog.IsSystem(named) {
		l = b.lensOf(named, false)
	}
	switch table := l.table; {
	case table.Parent == catalog.PgCatalog:
		b.refuse(true, "writing to the system catalog "+table.Name)
	case table == catalog.IdempotencyKeys && writePrivileges[command] == access.Insert && l.views == nil:
		// The privilege INSERT lets a role use one key in a transaction, and no more. This is for loading a dump.
		b.addNeeds(access.Need{Object: table, Superuser: true})
	case catalog.IsSystem(table) && (!catalog.IsSystemTable(table) || command != "DELETE"):
		b.fail(nowhere, sqlerr.InsufficientPrivilege, "permission denied for table %s", table.Name)
	case table.IsMaterialized():
		b.fail(nowhere, sqlerr.WrongObjectType, "cannot change materialized view %q", table.Name)
	case table.Kind == catalog.Sequence:
		b.fail(nowhere, sqlerr.WrongObjectType, "cannot change sequence %q", table.Name)
	}
	for _, layer := range l.views {
		for event, name := range eventCommands {
			b.refuse(name == command && layer.view.HasInsteadOf(event), "writing through a view to one that has triggers")
		}
	}
	if command == "MERGE" || command == "COPY FROM" {
		b.refuse(b.guardOfWritten(l) != nil, command+" with row-level security")
	}
	b.needThrough(l, writePrivileges[command])
	b.effects++
	b.plan.Writes = command
	return l
}

// shown returns a relation for a written table under its alias.
func (b *builder) shown(l lens, slots []slot, name *pg.RangeVar) *relation {
	r, _ := b.through(l, slots, false)
	return b.watch(l, b.alias(r, name.Alias))
}

// scopeOf returns a scope of some relations.
func (b *builder) scopeOf(outer *scope, relations ...*relation) *scope {
	in := outer.inner()
	for _, r := range relations {
		b.add(in, []*relation{r}, r.columns)
	}
	return in
}

func (b *builder) returning(command string, root node, list []*pg.Node, in *scope) *query {
	sel := &selection{site: b.site(in, "RETURNING")}
	sel.targetList(list)
	q := &query{root: sel.project(root, sel.targets), command: command, silent: list == nil}
	for _, t := range sel.targets {
		q.outputs = append(q.outputs, t.column)
	}
	return b.typed(q)
}

// ordinal returns the position of a column that a statement assigns to.
func (b *builder) ordinal(table *catalog.Table, res *pg.ResTarget) int {
	i := table.Named(res.Name)
	if i < 0 {
		b.fail(res.Location, sqlerr.UndefinedColumn, "column %q of relation %q does not exist", res.Name, table.Name)
	}
	return i
}

// defaultOf returns a column's default. For a generated column, that is a NULL to be replaced.
func (b *builder) defaultOf(table *catalog.Table, c *catalog.Column) *expr {
	switch {
	case c.Sequence != 0:
		b.use(tableByID(b.Scope, c.Sequence))
		return b.assign(b.builtinCall("nextval", constant(types.RegClass, types.NewInt(int64(c.Sequence)))), c.Type, c.Name, nowhere)
	case c.Default != "":
		return b.assign(b.tableExpr(table, nil, c.Default), c.Type, c.Name, nowhere)
	case c.Domain != 0 && c.Generated == "":
		domain := b.Scope.Domain(c.Domain)
		return b.defaultOf(domain, domain.Columns[0])
	}
	return constant(c.Type, types.Null)
}

// assigned converts a value for a column, if that may be given one.
func (b *builder) assigned(e *expr, c *catalog.Column, override pg.OverridingKind, location int32) *expr {
	overrides := override >= pg.OverridingKind_OVERRIDING_USER_VALUE || b.Scope.Replicates
	if c.Generated != "" || c.Identity == catalog.IdentityAlways && !overrides {
		b.fail(nowhere, sqlerr.GeneratedAlways, "cannot assign a non-DEFAULT value to column %q", c.Name)
	}
	b.noteWritten(c)
	b.inferDomain(e, c.DeclaredType())
	return b.assign(e, c.Type, c.Name, location)
}

// value binds what is assigned to a column, which may be DEFAULT.
func (s site) value(n *pg.Node, table *catalog.Table, c *catalog.Column, override pg.OverridingKind) *expr {
	if n.GetSetToDefault() != nil {
		return s.defaultOf(table, c)
	}
	location := int32(nowhere)
	if parts := n.GetList(); parts != nil { // see withWholeColumns
		whole := constant(c.Type, types.Null)
		defer s.ascendTo(s.nesting)
		for _, part := range parts.Items {
			s.descendBy(len(part.GetResTarget().Indirection))
			whole = s.setPart(whole, part.GetResTarget().Indirection, part.GetResTarget().Val, c.Name)
		}
		return s.assigned(whole, c, override, location)
	}
	if literal := n.GetAConst(); literal != nil {
		location = literal.Location
	}
	if n.GetRowExpr() != nil && c.Type.Fields != nil { // so that its parameters get the types of the fields
		return s.assigned(s.asRow(s.rowItems(n.GetRowExpr()), c.Type, types.Assignment, location), c, override, location)
	}
	return s.assigned(s.expr(n), c, override, location)
}

// assignments binds a SET list, as the new value of each column or nil.
func (s site) assignments(list []*pg.Node, table *catalog.Table, old []slot) []*expr {
	set := make([]*expr, len(table.Columns))
	var record *expr // of the subquery that several columns are being set from
	var fields []int // the positions of those columns, so far
	var held *expr   // what stands for record in their values
	defer s.ascendTo(s.nesting)
	for _, n := range list {
		res := n.GetResTarget()
		i := s.ordinal(table, res)
		if res.Indirection != nil {
			s.descendBy(len(res.Indirection))
			c := table.Columns[i]
			whole := cmp.Or(set[i], slotExpr(old[i], c.Type))
			set[i] = s.assigned(s.setPart(whole, res.Indirection, res.Val, c.Name), c, 0, nowhere)
			continue
		} else if set[i] != nil {
			s.fail(nowhere, sqlerr.SyntaxError, "multiple assignments to same column %q", res.Name)
		}
		multi := res.Val.GetMultiAssignRef()
		c := table.Columns[i]
		row := multi.GetSource().GetRowExpr()
		sub := multi.GetSource().GetSubLink()
		if sub != nil && multi.Colno == 1 {
			record = s.rowSubquery(sub)
			held = record
			fields = nil
			if volatile(record) {
				held = slotExpr(s.newSlot(), record.Type)
			}
		}
		switch {
		case multi == nil:
			set[i] = s.value(res.Val, table, c, 0)
		case row != nil && len(s.spelledOut(row.Args)) == int(multi.Ncolumns):
			set[i] = s.value(s.spelledOut(row.Args)[multi.Colno-1], table, c, 0)
		case sub != nil && len(record.Type.Fields) == int(multi.Ncolumns):
			set[i] = s.assigned(fieldOf(held, int(multi.Colno-1)), c, 0, res.Location)
			fields = append(fields, i)
			if held != record && multi.Colno == multi.Ncolumns { // the column that is evaluated first runs it for all
				at := slices.Min(fields)
				set[at] = &expr{Op: exec.Let, Slot: held.Slot, Type: set[at].Type, Args: []*expr{record, set[at]}}
			}
		default:
			s.refuse(slices.ContainsFunc(row.GetArgs(), expandsRecord), "row expansion via \"*\" here")
			s.refuse(row == nil && sub == nil, "a multiple-column UPDATE from anything but a sub-SELECT or ROW()")
			s.fail(res.Location, sqlerr.SyntaxError, "number of columns does not match number of values")
		}
	}
	return set
}

// expandsRecord reports whether an expression is (record).*.
func expandsRecord(n *pg.Node) bool {
	parts := n.GetAIndirection().GetIndirection()
	return len(parts) > 0 && parts[len(parts)-1].GetAStar() != nil
}

// setPart binds SET column[i].field = value, as the whole of a value with one part replaced.
func (s site) setPart(whole *expr, path []*pg.Node, value *pg.Node, column string) *expr {
	set := func(whole *expr) *expr { return s.replacePart(whole, path, value, column) }
	// The whole has the earlier assignments in it. If each assignment mentioned it twice, forty would never end.
	repeated := len(path) > 1
	if whole.Type.Elem == nil && whole.Type.Fields != nil {
		repeated = whole.Op != exec.List
	}
	if len(path) > 0 && (repeated || volatile(whole)) {
		return s.reuse(whole, set)
	}
	return set(whole)
}

// replacePart is setPart for a whole that it may mention as often as it needs.
func (s site) replacePart(whole *expr, path []*pg.Node, value *pg.Node, column string) *expr {
	switch {
	case len(path) == 0:
		s.refuse(value.GetSetToDefault() != nil, "setting a part of a column to DEFAULT")
		e := s.expr(value)
		s.inferDomain(e, whole.Domain)
		return s.assign(e, whole.Type, column, nowhere)
	case whole.Type.Is(types.JSONB):
		return s.setMember(whole, true, path, s.assign(s.expr(value), whole.Type, column, nowhere))
	case path[0].GetAIndices() != nil:
		indices := path[0].GetAIndices()
		s.refuse(indices.IsSlice || whole.Type.Elem == nil, "assigning to a slice, or in an array of several dimensions,")
		return s.reuse(s.argument(s.expr(indices.Uidx), types.Int4, "array subscript"), func(subscript *expr) *expr {
			old := &expr{Op: exec.Element, Type: whole.Type.Elem, Args: []*expr{whole, subscript}}
			element := s.setPart(old, path[1:], value, column)
			return &expr{Op: exec.Replace, Type: whole.Type, Args: []*expr{whole, subscript, element}}
		})
	case whole.Type.Fields == nil:
		s.fail(nowhere, sqlerr.DatatypeMismatch, "cannot assign to a field of column %q, which is not composite", column)
	}
	name := path[0].GetString_().GetSval()
	i := slices.IndexFunc(whole.Type.Fields, func(f types.Field) bool { return f.Name == name })
	if i < 0 {
		s.fail(nowhere, sqlerr.UndefinedColumn, "type %s has no field %q", whole.Type.Plain(), name)
	}
	fields := slices.Clone(fieldsOf(whole))
	fields[i] = s.setPart(fields[i], path[1:], value, column)
	return &expr{Op: exec.List, Type: whole.Type, Args: fields}
}

// setMember binds SET column['a']['b'] = value.
func (s site) setMember(document *expr, isWhole bool, path []*pg.Node, value *expr) *expr {
	indices := path[0].GetAIndices()
	s.refuse(indices == nil || indices.IsSlice, "assigning to a field or a slice of jsonb")
	key := s.known(s.expr(indices.Uidx))
	s.member(document, key)               // which checks its type
	if isWhole && !key.Type.IsInteger() { // a NULL becomes an object, even if the text is a number
		empty := constant(types.JSONB, types.NewJSONB("{}"))
		document = &expr{Op: exec.Coalesce, Type: types.JSONB, Args: []*expr{document, empty}}
	}
	key = s.explicit(key, types.Text, nowhere)
	return s.reuse(key, func(key *expr) *expr {
		if len(path) > 1 {
			value = s.reuse(s.member(document, key), func(inner *expr) *expr {
				return s.setMember(inner, false, path[1:], value)
			})
		}
		return s.builtinCall("jsonb_set_member", document, key, value)
	})
}

// source binds the target, the other tables and the WHERE of an UPDATE or a DELETE. It returns the scope
// of them all, and that of the others alone. The conditions are left for restrict to apply.
func (b *builder) source(
	l lens, name *pg.RangeVar, from []*pg.Node, where *pg.Node, outer *scope,
) (s exec.Source, conditions []viewCondition, in, others *scope) {
	s.Scan, others = b.newScan(l.table, name.Alias.GetAliasname()), outer.inner()
	s.Scan.Only = !name.Inh
	if l.views != nil {
		s.Scan.Only = !l.views[0].from.Inh
	}
	s.Input = s.Scan
	if from != nil {
		s.Input = &exec.Join{Left: s.Scan, Right: b.from(from, others)}
	}
	r, conditions := b.through(l, s.Scan.Slots, true)
	if l.views == nil {
		r.rowKey = s.Scan.Key
	}
	if l.table.Partitioning != nil && l.views == nil {
		r.tableOID = b.oidOfScan(s.Scan)
	}
	in = b.scopeOf(outer, b.watch(l, b.alias(r, name.Alias)))
	b.add(in, others.relations, others.columns)
	if where != nil {
		conditions = append(conditions, viewCondition{expr: b.site(in, "WHERE").condition(where, "WHERE")})
	}
	return s, conditions, in, others
}

func (b *builder) update(s *pg.UpdateStmt, outer *scope) *query {
	if n := b.instead(s.Relation, catalog.OnUpdate); n != nil {
		return b.updateInstead(n, s, outer)
	}
	l := b.written(s.Relation, "UPDATE")
	isRead := b.watchReads()
	source, conditions, in, others := b.source(l, s.Relation, s.FromClause, s.WhereClause, outer)
	u := &exec.Update{Source: source, Target: b.target(l.table)}
	returned := b.shown(l, u.Target.Row, s.Relation)
	returned.tableOID = b.oidOfTarget(u.Target)
	after := b.scopeOf(outer, returned)
	b.add(after, others.relations, others.columns)
	beforeSet := slices.Clone(b.Params)
	u.Set = b.site(in, "UPDATE").assignments(b.inTableTerms(l, s.TargetList, 0), l.table, u.Scan.Slots)
	b.updates = append(b.updates, u)
	b.writes(u.Target, catalog.OnUpdate, u.Set)
	q := b.returningFirst(beforeSet, func() *query { return b.returning("UPDATE", u, s.ReturningList, after) })
	if g := b.restrict(&u.Source, l, conditions, catalog.ForUpdate, isRead()); g != nil {
		g.checkNew(u.Target, catalog.OnUpdate, isRead())
	}
	l.noteBarriers(u.Target)
	if b.checkOptions(l, u.Target, catalog.OnUpdate) {
		b.barred = append(b.barred, u.Scan)
	}
	return q
}

func (b *builder) delete(s *pg.DeleteStmt, outer *scope) *query {
	if n := b.instead(s.Relation, catalog.OnDelete); n != nil {
		return b.deleteInstead(n, s, outer)
	}
	l := b.written(s.Relation, "DELETE")
	isRead := b.watchReads()
	source, conditions, in, _ := b.source(l, s.Relation, s.UsingClause, s.WhereClause, outer)
	d := &exec.Delete{Source: source, Target: b.target(l.table)}
	b.writes(d.Target, catalog.OnDelete, nil)
	q := b.returning("DELETE", d, s.ReturningList, in)
	b.restrict(&d.Source, l, conditions, catalog.ForDelete, isRead())
	return q
}

// CopyFrom plans COPY FROM as an INSERT of the plan's input, whose columns it returns too.
func CopyFrom(o Options, s *pg.CopyStmt) (p *exec.Plan, fields []types.Field, err error) {
	p, err = build(o, func(b *builder) *exec.Plan {
		table := b.written(s.Relation, "COPY FROM").table
		n := &exec.Insert{Target: b.target(table), Columns: make([]*expr, len(table.Columns))}
		for _, i := range b.insertColumns(table, s.Attlist) {
			if c := table.Columns[i]; c.Generated == "" {
				fields = append(fields, types.Field{Name: c.Name, Type: c.Type})
			} else if s.Attlist != nil {
				b.fail(nowhere, sqlerr.InvalidColumnReference, "column %q is a generated column", c.Name)
			}
		}
		given := fields
		if given == nil { // the input has a NULL for each row, so that they can be counted
			given = []types.Field{{Type: types.Bool}}
		}
		input := b.cteItem(b.inputCTE(table.Name, given), new(pg.RangeVar))
		n.Input = input.root
		if s.WhereClause != nil {
			in := b.site(b.scopeOf(new(scope), input.relations...), "COPY FROM WHERE conditions")
			in.allow = noSubqueries
			parse.Each(s.WhereClause, func(ref *pg.ColumnRef) {
				name := Strings(ref.Fields)[len(ref.Fields)-1]
				b.refuse(table.Named(name) >= 0 && b.named(input.columns, name, nowhere) == nil,
					"a WHERE of COPY on a column that is not copied")
			})
			n.Input = &exec.Filter{Input: n.Input, Condition: in.condition(s.WhereClause, "WHERE")}
		}
		for i, c := range table.Columns {
			if given := b.named(input.columns, c.Name, nowhere); given != nil {
				n.Columns[i] = given.ref()
			} else {
				n.Columns[i] = b.defaultOf(table, c)
			}
		}
		b.writes(n.Target, catalog.OnInsert, nil)
		return b.finish(&query{root: n, command: "COPY", silent: true})
	})
	return p, fields, err
}
