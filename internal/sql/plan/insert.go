package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// insertColumns returns the positions of the columns that an INSERT or a COPY names, or of all.
func (b *builder) insertColumns(table *catalog.Table, list []*pg.Node) (ordinals []int) {
	for _, n := range list {
		res := n.GetResTarget()
		if res == nil {
			res = &pg.ResTarget{Name: n.GetString_().Sval, Location: nowhere}
		}
		b.refuse(res.Indirection != nil, "inserting into a part of a column")
		i := b.ordinal(table, res)
		if slices.Contains(ordinals, i) {
			b.fail(res.Location, sqlerr.DuplicateColumn, "column %q specified more than once", res.Name)
		}
		ordinals = append(ordinals, i)
	}
	for i := 0; list == nil && i < len(table.Columns); i++ {
		ordinals = append(ordinals, i)
	}
	return ordinals
}

// insertSource gives an INSERT its input, and the value of each column.
func (b *builder) insertSource(n *exec.Insert, s *pg.InsertStmt, l lens, outer *scope) {
	s = b.withWholeColumns(s, l)
	table := b.withViewDefaults(l)
	n.Input = exec.OneEmptyRow
	n.Columns = make([]*expr, len(table.Columns))
	ordinals := b.insertColumns(table, b.inTableTerms(l, s.Cols, 0))
	count := func(given int) {
		if s.Cols == nil {
			ordinals = b.insertColumns(table, b.inTableTerms(l, nil, given))
		}
		ordinals = b.givenColumns(ordinals, given, s.Cols != nil)
	}
	switch source := s.SelectStmt.GetSelectStmt(); {
	case source == nil:
	case source.ValuesLists != nil && source.SortClause == nil && source.LimitCount == nil && source.LimitOffset == nil && source.WithClause == nil && source.LockingClause == nil:
		count(len(b.site(outer, "VALUES").spelledOut(source.ValuesLists[0].GetList().Items)))
		b.insertValues(n, table, source.ValuesLists, ordinals, s.Override, outer)
	default:
		q := b.query(source, outer.inner())
		count(len(q.outputs))
		for i, output := range q.outputs {
			c := table.Columns[ordinals[i]]
			if output.untyped != nil {
				b.inferDomain(*output.untyped, c.DeclaredType())
			}
			b.resolve(output, c.Type)
			n.Columns[ordinals[i]] = b.assigned(output.ref(), c, s.Override, nowhere)
		}
		n.Input = q.root
	}
	b.fillDefaults(table, n.Columns, s.Override)
}

func (b *builder) insert(s *pg.InsertStmt, outer *scope) *query {
	if n := b.instead(s.Relation, catalog.OnInsert); n != nil {
		return b.insertInstead(n, s, outer)
	}
	l := b.written(s.Relation, "INSERT")
	isRead := b.watchReads()
	n := &exec.Insert{Target: b.target(l.table)}
	b.insertSource(n, s, l, outer)
	earlier := len(b.plan.Triggers)
	b.writes(n.Target, catalog.OnInsert, nil)
	returned := b.shown(l, n.Target.Row, s.Relation)
	returned.tableOID = b.oidOfTarget(n.Target)
	if s.OnConflictClause != nil {
		n.Conflict = b.onConflict(s.OnConflictClause, n.Target, l, s.Relation, outer)
		inFiringOrder(b.plan.Triggers[earlier:])
		n.Conflict.Updated = b.newSlot()
		returned.xmax = &column{name: "xmax", typ: types.Oid, slot: n.Conflict.Updated, used: returned.used}
	}
	q := b.returning("INSERT", n, s.ReturningList, b.scopeOf(outer, returned))
	g := b.guardOfWritten(l)
	if g != nil {
		g.checkNew(n.Target, catalog.OnInsert, isRead())
	}
	l.noteBarriers(n.Target)
	b.checkOptions(l, n.Target, catalog.OnInsert)
	if on := n.Conflict; on != nil && on.Update != nil {
		if g != nil {
			g.checkNew(n.Target, catalog.OnUpdate, isRead())
		}
		b.guardConflict(on, l, g)
		if b.checkOptions(l, n.Target, catalog.OnUpdate) {
			b.barred = append(b.barred, on.Update.Scan)
		}
	}
	return q
}

// withWholeColumns rewrites INSERT (c.x, c.y) VALUES (1, 2) as INSERT (c) VALUES (<the parts>). The value of such a
// column is a list of assignments, which site.value binds.
func (b *builder) withWholeColumns(s *pg.InsertStmt, l lens) *pg.InsertStmt {
	if !slices.ContainsFunc(s.Cols, func(n *pg.Node) bool { return n.GetResTarget().Indirection != nil }) {
		return s
	}
	lists := s.SelectStmt.GetSelectStmt().GetValuesLists()
	b.refuse(lists == nil || l.views != nil, "inserting into a part of a column from a query or through a view")
	whole := proto.CloneOf(s)
	whole.Cols = nil
	rows := whole.SelectStmt.GetSelectStmt().ValuesLists
	for _, row := range rows {
		b.givenColumns(make([]int, len(s.Cols)), len(row.GetList().Items), true)
		row.GetList().Items = nil
	}
	positions := map[string]int{} // of the columns that are given in parts
	for i, n := range s.Cols {
		res := n.GetResTarget()
		at, seen := positions[res.Name]
		if !seen || res.Indirection == nil {
			at = len(whole.Cols)
			whole.Cols = append(whole.Cols, pg.MakeResTargetNodeWithName(res.Name, res.Location))
		}
		for r, row := range rows {
			items := &row.GetList().Items
			value := lists[r].GetList().Items[i]
			if res.Indirection == nil {
				*items = append(*items, value)
				continue
			}
			if !seen {
				*items = append(*items, pg.MakeListNode(nil))
			}
			part := &pg.Node{Node: &pg.Node_ResTarget{ResTarget: &pg.ResTarget{Indirection: res.Indirection, Val: value}}}
			(*items)[at].GetList().Items = append((*items)[at].GetList().Items, part)
			positions[res.Name] = at
		}
	}
	return whole
}

// givenColumns returns those of an INSERT's columns for which it has values.
func (b *builder) givenColumns(ordinals []int, given int, named bool) []int {
	if given > len(ordinals) {
		b.fail(nowhere, sqlerr.SyntaxError, "INSERT has more expressions than target columns")
	} else if given < len(ordinals) && named {
		b.fail(nowhere, sqlerr.SyntaxError, "INSERT has more target columns than expressions")
	}
	return ordinals[:given]
}

func (b *builder) fillDefaults(table *catalog.Table, values []*expr, override pg.OverridingKind) {
	for i, c := range table.Columns {
		if values[i] == nil || c.Identity != 0 && override == pg.OverridingKind_OVERRIDING_USER_VALUE {
			values[i] = b.defaultOf(table, c)
		}
	}
}

func (b *builder) insertValues(
	n *exec.Insert, table *catalog.Table, lists []*pg.Node, ordinals []int, override pg.OverridingKind, outer *scope,
) {
	s := b.site(outer.inner(), "VALUES")
	if len(lists) == 1 {
		s.level = new(level)
		s.allow = allowSets
	}
	values := &exec.Values{Rows: make([][]*expr, len(lists))}
	for i, list := range lists {
		items := s.spelledOut(list.GetList().Items)
		if len(items) != len(ordinals) {
			b.fail(nowhere, sqlerr.SyntaxError, "VALUES lists must all be the same length")
		}
		for j, item := range items {
			c := table.Columns[ordinals[j]]
			if item.GetSetToDefault() != nil && c.Identity != 0 && override == pg.OverridingKind_OVERRIDING_USER_VALUE {
				values.Rows[i] = append(values.Rows[i], constant(c.Type, types.Null)) // fillDefaults draws its value
			} else {
				values.Rows[i] = append(values.Rows[i], s.value(item, table, c, override))
			}
		}
	}
	given := values.Rows[0]
	if len(lists) == 1 {
		for _, expand := range s.level.expansions {
			expand.Input, n.Input = n.Input, expand
		}
	} else {
		n.Input, values.Slots, given = values, b.newSlots(len(ordinals)), nil
		for j, at := range values.Slots {
			given = append(given, slotExpr(at, table.Columns[ordinals[j]].Type))
		}
	}
	for j, e := range given {
		n.Columns[ordinals[j]] = e
	}
}

func (b *builder) onConflict(
	clause *pg.OnConflictClause, t *exec.Target, l lens, name *pg.RangeVar, outer *scope,
) *exec.OnConflict {
	on := new(exec.OnConflict)
	t.Arbiters = b.arbiters(clause.Infer, t, l, name)
	b.passArbiters(t, clause.Infer == nil)
	for _, leaf := range t.Leaves() {
		b.plan.Changes = append(b.plan.Changes, leaf.Table)
	}
	if clause.Action != pg.OnConflictAction_ONCONFLICT_UPDATE {
		return on
	} else if clause.Infer == nil {
		b.fail(clause.Location, sqlerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	b.refuse(slices.ContainsFunc(l.views, func(v viewLayer) bool { return v.view.View.Barrier }),
		"ON CONFLICT DO UPDATE through a security_barrier view")
	b.refuse(cmp.Or(name.Alias.GetAliasname(), name.Relname) == "excluded", "an upsert into a table called excluded")
	b.needThrough(l, access.Update)
	on.Existing, on.Excluded = b.newSlots(len(t.Row)), b.newSlots(len(t.Row))
	excluded, _ := b.through(l, on.Excluded, false)
	in := b.scopeOf(outer, b.shown(l, on.Existing, name), b.alias(excluded, &pg.Alias{Aliasname: "excluded"}))
	on.Set = b.site(in, "UPDATE").assignments(b.inTableTerms(l, clause.TargetList, 0), t.Table, on.Existing)
	b.writes(t, catalog.OnUpdate, on.Set)
	if clause.WhereClause != nil {
		on.Where = b.site(in, "WHERE").condition(clause.WhereClause, "WHERE")
	}
	on.Update = &exec.Update{Target: t, Set: on.Set, Source: exec.Source{Scan: &exec.Scan{Table: t.Table, Slots: on.Existing, Filter: on.Where}}}
	if t.Router != nil {
		on.Update.WhyNot = "the table is partitioned"
	}
	b.updates = append(b.updates, on.Update)
	return on
}

// arbiters returns the unique indexes that ON CONFLICT watches.
func (b *builder) arbiters(infer *pg.InferClause, t *exec.Target, l lens, name *pg.RangeVar) []*exec.Index {
	all := slices.DeleteFunc(append([]*exec.Index{t.Primary}, t.Indexes...), func(x *exec.Index) bool { return !x.Def.Unique && !x.Def.Deferrable || x.Def.Building })
	if infer == nil {
		return all
	}
	if infer.Conname != "" {
		all = slices.DeleteFunc(all, func(x *exec.Index) bool { return x.Def.Name != infer.Conname || x.Def.ConstraintID == 0 })
		if len(all) == 0 {
			b.fail(nowhere, sqlerr.UndefinedObject, "constraint %q for table %q does not exist", infer.Conname, t.Table.Name)
		}
		b.watched = append(b.watched, &watched{lens: l, read: true}) // as if it named the constraint's columns
		return all
	}
	s := b.site(b.scopeOf(new(scope), b.shown(l, t.Row, name)), "index expressions")
	var keys, where []*expr
	for _, n := range infer.IndexElems {
		elem := n.GetIndexElem()
		b.check(nowhere, CheckCollation(elem.Collation))
		keys = append(keys, s.expr(cmp.Or(elem.Expr, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(elem.Name)}, infer.Location))))
	}
	if infer.WhereClause != nil {
		where = conjuncts(s.condition(infer.WhereClause, "WHERE"))
	}
	all = slices.DeleteFunc(all, func(x *exec.Index) bool { return !includes(keys, x.Keys) || !includes(x.Keys, keys) })
	mayFollow := slices.ContainsFunc(all, func(x *exec.Index) bool { return reads(x.Where).meets(reads(where...)) })
	all = slices.DeleteFunc(all, func(x *exec.Index) bool {
		return !likeness{anyMoment: true}.implies(where, conjuncts(x.Where))
	})
	for _, x := range all {
		if wanted := conjuncts(x.Where); !implied(wanted, where) {
			x.IsInferred = func(env *types.Env) bool {
				// This one has no account of memory.
				session := &types.Env{Zone: env.Zone, Rules: env.Rules, Styles: env.Styles, TxnTime: env.TxnTime}
				return likeness{session: session}.implies(where, wanted)
			}
		}
	}
	b.refuse(len(all) == 0 && mayFollow, "ON CONFLICT ... WHERE with a condition that does not repeat its index's")
	if len(all) == 0 {
		b.check(nowhere, exec.NoArbiter())
	}
	return all
}

// includes reports whether each of some expressions is in a list.
func includes(list, some []*expr) bool {
	return !slices.ContainsFunc(some, func(e *expr) bool { return !slices.ContainsFunc(list, func(o *expr) bool { return equal(e, o) }) })
}
