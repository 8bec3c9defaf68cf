package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// query binds any form of SELECT. A column that is a bare literal or parameter keeps its unknown type,
// for the caller to resolve.
func (b *builder) query(s *pg.SelectStmt, outer *scope) *query {
	b.descendIntoRelation()
	defer b.ascend()
	b.refuse(s.IntoClause != nil, "SELECT INTO")
	return b.with(s.WithClause, outer, func(in *scope) *query {
		switch {
		case s.Op > pg.SetOperation_SETOP_NONE:
			return b.ordered(s, b.combine(s, b.query(s.Larg, in.inner()), b.query(s.Rarg, in.inner())), in)
		case s.ValuesLists != nil:
			return b.ordered(s, b.values(s.ValuesLists, in), in)
		}
		return b.plainSelect(s, in)
	})
}

// resolve gives a type to a column that has none.
func (b *builder) resolve(c *column, t *types.Type) {
	if c.untyped != nil {
		c.typ = t.Base()
		if c.typ == types.Interval && (*c.untyped).Op == exec.Const { // whose modifier says what a bare number means
			c.typ = t
		}
		*c.untyped = b.implicit(*c.untyped, c.typ, "")
		c.untyped = nil
	}
}

// typed makes text of the columns that have no type.
func (b *builder) typed(q *query) *query {
	for _, c := range q.outputs {
		b.resolve(c, types.Text)
	}
	return q
}

func (b *builder) values(lists []*pg.Node, outer *scope) *query {
	s := b.site(outer.inner(), "VALUES")
	values := &exec.Values{Slots: b.newSlots(len(s.spelledOut(lists[0].GetList().Items)))}
	for _, list := range lists {
		values.Rows = append(values.Rows, s.exprs(s.spelledOut(list.GetList().Items)))
		if len(values.Rows[len(values.Rows)-1]) != len(values.Slots) {
			b.fail(nowhere, sqlerr.SyntaxError, "VALUES lists must all be the same length")
		}
	}
	q := &query{root: values, command: "SELECT"}
	for i, at := range values.Slots {
		down := make([]*expr, len(values.Rows))
		for j, exprs := range values.Rows {
			down[j] = exprs[i]
		}
		domain := commonDomain(down...)
		down, t := b.unify("VALUES", down...)
		for j, exprs := range values.Rows {
			exprs[i] = down[j]
		}
		q.outputs = append(q.outputs, &column{name: "column" + itoa(i+1), typ: t, domain: domain, slot: at})
		q.outputs[i].collation = commonCollation(down...).Implicit()
	}
	return q
}

// ordered adds ORDER BY and LIMIT to VALUES or a set operation.
func (b *builder) ordered(s *pg.SelectStmt, q *query, outer *scope) *query {
	b.refuse(s.LockingClause != nil, "FOR UPDATE with "+cmp.Or(q.noLocks, "VALUES"))
	sel := &selection{site: b.site(&scope{outer: outer, columns: q.outputs}, "ORDER BY")}
	for _, c := range q.outputs {
		sel.targets = append(sel.targets, &target{name: c.name, expr: c.ref()})
	}
	sel.shown = len(sel.targets)
	var keys []exec.SortKey
	for _, key := range sel.sortKeys(s.SortClause) {
		if key.target.hidden && s.ValuesLists == nil {
			b.fail(nowhere, sqlerr.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
		}
		keys = append(keys, exec.SortKey{Expr: key.target.expr, Order: key.order})
	}
	if keys != nil {
		q.root = &exec.Sort{Input: q.root, Keys: keys}
	}
	q.root = b.limit(s, q.root, keys, outer)
	return q
}

func (b *builder) limit(s *pg.SelectStmt, input node, keys []exec.SortKey, outer *scope) node {
	if s.LimitCount == nil && s.LimitOffset == nil {
		return input
	}
	count := func(n *pg.Node, clause string) *expr {
		if n == nil {
			return nil
		}
		return b.argument(b.site(outer, clause).expr(n), types.Int8, clause)
	}
	limit := &exec.Limit{Input: input, Count: count(s.LimitCount, "LIMIT"), Offset: count(s.LimitOffset, "OFFSET")}
	if s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES {
		for _, key := range keys {
			b.refuse(key.Expr.Op != exec.Column, "WITH TIES on an expression over VALUES")
			limit.Ties = append(limit.Ties, key.Expr.Slot)
		}
	}
	return limit
}

// target is an expression that a SELECT computes for each row.
type target struct {
	name      string
	expr      *expr
	syntax    *pg.Node
	source    *column         // if it is a plain column
	varies    bool            // it calls something volatile, if only inside an aggregate
	hidden    bool            // it is only for sorting or grouping
	column    *column         // once it has a slot
	collation types.Collation // of expr as it was bound, which grouping may replace
}

// selection is one SELECT while it is being bound.
type selection struct {
	site
	targets []*target
	shown   int
	given   slotSet // the input's slots that targets have taken
}

type sortKey struct {
	target *target
	order  types.Order
}

func (b *builder) plainSelect(s *pg.SelectStmt, outer *scope) *query {
	in := outer.inner()
	root := cmp.Or[node](b.from(s.FromClause, in), exec.OneEmptyRow)
	level := &level{own: makes(root), windowDefs: s.WindowClause}
	sel := &selection{site: site{builder: b, scope: in, level: level, allow: allowAggregates | allowWindows | allowSets}}
	in.level = level
	b.checkWindowNames(s.WindowClause)
	sel.targetList(s.TargetList)
	if s.WhereClause != nil {
		level.closed = true
		root = &exec.Filter{Input: root, Condition: b.site(in, "WHERE").condition(s.WhereClause, "WHERE")}
		level.closed = false
	}
	var having *expr
	if s.HavingClause != nil {
		having = sel.within("HAVING", allowAggregates).condition(s.HavingClause, "HAVING")
	}
	keys := sel.sortKeys(s.SortClause)
	distinct := sel.distinct(s.DistinctClause, keys)

	if level.aggregates != nil && slices.ContainsFunc(in.relations, func(r *relation) bool { return r.working }) {
		b.fail(nowhere, sqlerr.InvalidRecursion,
			"aggregate functions are not allowed in a recursive query's recursive term")
	}
	q := &query{command: "SELECT"}
	if s.GroupClause != nil || having != nil || level.aggregates != nil || level.groupings != nil {
		root = sel.group(s.GroupClause, s.GroupDistinct, having, root)
		q.noLocks = "aggregate functions"
	}
	for _, w := range level.windows {
		w.Input = root
		root = w
		q.noLocks = "window functions"
	}

	// What is not needed to sort or to tell rows apart is computed last, for the rows that are left.
	early := slices.Clone(distinct)
	for _, key := range keys {
		early = append(early, key.target)
	}
	// With ORDER BY that goes for set-returning functions too, as in PostgreSQL, so DISTINCT ON keeps all their rows.
	expandLast := keys != nil && (distinct != nil || level.expandsWithEffect()) && !level.expandsInto(early)
	if !expandLast {
		root = level.expand(root)
	}
	if level.expansions != nil {
		q.noLocks = "set-returning functions in the target list"
	}
	if s.DistinctClause != nil {
		q.noLocks = "DISTINCT clause"
	}
	root = sel.project(root, early)
	var sortBy []exec.SortKey
	for _, key := range keys {
		sortBy = append(sortBy, exec.SortKey{Expr: key.target.column.ref(), Order: key.order})
	}
	if sortBy != nil {
		root = &exec.Sort{Input: root, Keys: sortBy}
		sel.reuseVolatileKeys(early)
	}
	if s.DistinctClause != nil {
		d := &exec.Distinct{Input: root}
		for _, t := range distinct {
			d.Keys = append(d.Keys, t.column.slot)
		}
		root = d
	}
	if expandLast {
		root = level.expand(root)
	}
	root = b.lock(s.LockingClause, root, in, q)
	if s.LimitOffset != nil { // PostgreSQL computes the rows that it skips too
		root = sel.project(root, slices.DeleteFunc(slices.Clone(sel.targets), func(t *target) bool { return !t.varies }))
	}
	q.root = sel.project(b.limit(s, root, sortBy, outer), sel.targets[:sel.shown])
	for _, t := range sel.targets[:sel.shown] {
		q.outputs = append(q.outputs, t.column)
	}
	for _, r := range in.relations {
		q.scans = append(q.scans, r.scans...)
		q.noLocks = cmp.Or(q.noLocks, r.noLocks)
	}
	return q
}

// targetList binds the list of a SELECT or a RETURNING.
func (s *selection) targetList(list []*pg.Node) {
	for _, n := range list {
		res := n.GetResTarget()
		ref := res.Val.GetColumnRef()
		parts := res.Val.GetAIndirection().GetIndirection()
		switch {
		case isStar(ref):
			s.spellStarOf(n, ref)
			s.noteColumns(s.star(ref)...)
			for _, c := range s.star(ref) {
				if c.slot != 0 || c.computed != nil {
					s.targets = append(s.targets, &target{name: c.name, expr: c.ref(), source: c})
				}
			}
		case len(parts) > 0 && parts[len(parts)-1].GetAStar() != nil:
			record := s.indirection(res.Val.GetAIndirection().Arg, parts[:len(parts)-1])
			s.refuse(record.Type.Fields == nil, "expanding a value that is not a known record")
			if r := s.namedRelation(res.Val.GetAIndirection().Arg); r != nil && len(parts) == 1 {
				s.spellStar(n, r.columns, r)
			}
			for i, field := range record.Type.Fields {
				s.check(nowhere, field.CheckName())
				s.noteColumns(&column{typ: field.Type})
				s.targets = append(s.targets, &target{name: field.Name, expr: fieldOf(record, i)})
			}
		default:
			effects := s.effects
			item := s.site
			item.whole = res.Val.GetFuncCall()
			t := &target{expr: item.expr(res.Val), syntax: res.Val}
			name, _ := s.subqueryNames.columnName(res.Val)
			t.name = cmp.Or(res.Name, name)
			t.varies = s.effects != effects
			if res.Name == "" {
				s.keepName(res.Val, func(name string) { res.Name = name })
			}
			if ref != nil {
				t.source = s.findColumn(ref)
			}
			s.targets = append(s.targets, t)
		}
		if len(s.targets) > maxEntries {
			s.fail(nowhere, sqlerr.TooManyColumns, "target lists can have at most %d entries", maxEntries)
		}
	}
	for _, t := range s.targets {
		t.collation = collationOf(t.expr)
	}
	s.shown = len(s.targets)
}

// project gives slots to the targets that have none yet. A column of the input keeps its own, but only once:
// grouping sets tell their keys apart by slot.
func (s *selection) project(input node, targets []*target) node {
	made := makes(input)
	p := &exec.Project{Input: input, Exprs: make([]*expr, 0, len(targets))}
	for _, t := range targets {
		switch {
		case t.column != nil:
			continue
		case t.expr.Op == exec.Column && made.has(t.expr.Slot) && !s.given.has(t.expr.Slot):
			s.given.add(t.expr.Slot)
			t.column = &column{typ: t.expr.Type, domain: t.expr.Domain, slot: t.expr.Slot}
		default:
			t.column = s.projected(p, t.expr)
			if t.expr.Type == types.Unknown {
				t.column.untyped = &p.Exprs[len(p.Exprs)-1]
			}
		}
		t.column.name = t.name
		t.column.collation = t.collation
		if t.source != nil {
			t.column.table = t.source.table
			t.column.id = t.source.id
		}
	}
	if len(p.Exprs) == 0 {
		return input
	}
	return p
}

// find returns the target that a term of ORDER BY, GROUP BY or DISTINCT ON stands for: by its name, by
// its position, or by being the same expression. If there is none, it adds a hidden one.
func (s *selection) find(n *pg.Node, in site, operator string) (found *target) {
	defer func() {
		if found != nil {
			found.expr = s.comparable(found.expr, operator)
		}
	}()
	if ref := n.GetColumnRef(); ref != nil && len(ref.Fields) == 1 && !isStar(ref) {
		name := Strings(ref.Fields)[0]
		shadowed := in.clause == "GROUP BY" && s.named(s.scope.columns, name, ref.Location) != nil
		for _, t := range s.targets[:s.shown] {
			if t.name == name && !shadowed {
				if found != nil && !equal(found.expr, t.expr) {
					s.fail(ref.Location, sqlerr.AmbiguousColumn, "%s %q is ambiguous", in.clause, name)
				}
				found = cmp.Or(found, t)
			}
		}
		if found != nil {
			return found
		}
	}
	if c := n.GetAConst(); c != nil {
		if c.GetIval() == nil {
			s.fail(c.Location, sqlerr.SyntaxError, "non-integer constant in %s", in.clause)
		} else if i := int(c.GetIval().Ival); i < 1 || i > s.shown {
			s.fail(c.Location, sqlerr.InvalidColumnReference, "%s position %d is not in select list", in.clause, i)
		}
		return s.targets[c.GetIval().Ival-1]
	}
	if i := slices.IndexFunc(s.targets, func(t *target) bool { return t.varies && parse.Same(t.syntax, n) }); i >= 0 {
		return s.targets[i] // binding it again would add its aggregates again
	}
	e := in.expr(n)
	if i := slices.IndexFunc(s.targets, func(t *target) bool {
		sameType := t.expr.Type.Is(e.Type) && t.expr.Type.Mod == e.Type.Mod
		if in.clause == "GROUP BY" && !sameType { // see refuseTwinKeys
			return false
		}
		return equal(t.expr, e) || t.syntax != nil && hasSubquery(e) && hasSubquery(t.expr) && parse.Same(t.syntax, n)
	}); i >= 0 {
		return s.targets[i]
	}
	s.targets = append(s.targets, &target{expr: e, syntax: n, hidden: true})
	return s.targets[len(s.targets)-1]
}

// comparable returns e, as text if it has no type, and fails if its type cannot be sorted or grouped.
func (b *builder) comparable(e *expr, operator string) *expr {
	e = b.known(e)
	if !e.Type.Comparable() {
		b.fail(nowhere, sqlerr.UndefinedFunction, "could not identify an %s operator for type %s", operator, e.Type.Plain())
	}
	return e
}

// Order returns the order that ASC, DESC and NULLS FIRST or LAST ask for.
func Order(direction pg.SortByDir, nulls pg.SortByNulls) types.Order {
	descending := direction == pg.SortByDir_SORTBY_DESC
	return types.Order{Descending: descending, NullsFirst: nulls == pg.SortByNulls_SORTBY_NULLS_FIRST || descending && nulls != pg.SortByNulls_SORTBY_NULLS_LAST}
}

func (b *builder) order(by *pg.SortBy) types.Order {
	direction := by.SortbyDir
	if direction == pg.SortByDir_SORTBY_USING {
		name := Strings(by.UseOp)[len(by.UseOp)-1]
		b.refuse(name != "<" && name != ">", "ORDER BY ... USING "+name)
		if name == ">" {
			direction = pg.SortByDir_SORTBY_DESC
		}
	}
	return Order(direction, by.SortbyNulls)
}

// reuseVolatileKeys has the targets that are computed after the sort take a volatile key's value wherever they repeat
// its expression, as PostgreSQL's do. So SELECT nextval('s'), nextval('s') ORDER BY 1 makes one call.
func (s *selection) reuseVolatileKeys(keys []*target) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key *target) bool { return !volatile(key.expr) })
	if len(keys) == 0 {
		return
	}
	var reuse func(e *expr) *expr
	reuse = func(e *expr) *expr {
		if !volatile(e) {
			return e
		}
		if i := slices.IndexFunc(keys, func(key *target) bool { return equal(key.expr, e) }); i >= 0 {
			return relabel(keys[i].column.ref(), e.Type)
		}
		copied := *e
		copied.Args = make([]*expr, len(e.Args))
		for i, arg := range e.Args {
			copied.Args[i] = reuse(arg)
		}
		return &copied
	}
	for _, t := range s.targets {
		if t.column == nil && volatile(t.expr) {
			s.plan.ReusesParam = true // two literals may be equal where the parameters that stand for them are not
			t.expr = inDomain(reuse(t.expr), t.expr.Domain)
		}
	}
}

func (s *selection) sortKeys(list []*pg.Node) (keys []sortKey) {
	for _, n := range list {
		by := n.GetSortBy()
		keys = append(keys, sortKey{s.find(by.Node, s.within("ORDER BY", s.allow), "ordering"), s.order(by)})
	}
	return keys
}

// distinct returns the targets that DISTINCT or DISTINCT ON tells rows apart by.
func (s *selection) distinct(list []*pg.Node, keys []sortKey) (targets []*target) {
	if len(list) == 1 && list[0].GetNode() == nil {
		if slices.ContainsFunc(keys, func(key sortKey) bool { return key.target.hidden }) {
			s.fail(nowhere, sqlerr.InvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list")
		}
		for _, t := range s.targets {
			t.expr = s.comparable(t.expr, "equality")
		}
		return s.targets[:s.shown]
	}
	for _, n := range list {
		if t := s.find(n, s.within("DISTINCT ON", s.allow), "equality"); !slices.Contains(targets, t) {
			targets = append(targets, t)
		}
	}
	for _, key := range keys[:min(len(keys), len(targets))] {
		if !slices.Contains(targets, key.target) {
			s.fail(nowhere, sqlerr.InvalidColumnReference, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions")
		}
	}
	return targets
}

// lock binds FOR UPDATE and its kin. With SKIP LOCKED, FOR KEY SHARE is FOR SHARE.
func (b *builder) lock(clauses []*pg.Node, input node, in *scope, q *query) node {
	for _, n := range clauses {
		clause := n.GetLockingClause()
		relations := in.relations
		b.refuse(q.noLocks != "", "FOR UPDATE with "+q.noLocks)
		if clause.LockedRels != nil {
			relations = nil
		}
		for _, rel := range clause.LockedRels {
			name := rel.GetRangeVar()
			i := slices.IndexFunc(in.relations, func(r *relation) bool { return r.name == name.Relname })
			if i < 0 {
				b.fail(name.Location, sqlerr.UndefinedTable, "relation %q in FOR UPDATE clause not found in FROM clause", name.Relname)
			}
			b.spellLocked(name, in.relations[i])
			relations = append(relations, in.relations[i])
		}
		lock := &exec.LockRows{Input: input}
		for _, r := range relations {
			b.refuse(r.noLocks != "", "FOR UPDATE with "+r.noLocks)
			for _, scan := range r.scans {
				lock.Keys = append(lock.Keys, scan.Key)
				lock.Tables = append(lock.Tables, scan.Table)
				b.addNeeds(b.lockNeeds[scan]...)
			}
		}
		q.lockedKeys = append(q.lockedKeys, lock.Keys...)
		b.plan.Locked = append(b.plan.Locked, lock.Tables...)
		b.locked.add(lock.Keys...)
		if clause.WaitPolicy == pg.LockWaitPolicy_LockWaitError {
			lock.Wait = kv.NoWait
		} else if clause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip {
			lock.Wait = kv.SkipLocked
		}
		b.effects++
		b.plan.Writes = cmp.Or(b.plan.Writes, exec.ForUpdate)
		lock.Shares = clause.Strength <= pg.LockClauseStrength_LCS_FORSHARE
		lock.OfKeys = clause.Strength == pg.LockClauseStrength_LCS_FORUPDATE ||
			clause.Strength == pg.LockClauseStrength_LCS_FORKEYSHARE && lock.Wait != kv.SkipLocked
		if lock.Keys != nil {
			input = lock
		}
	}
	return input
}
