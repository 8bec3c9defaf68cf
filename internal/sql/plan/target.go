package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func tableByID(s catalog.Scope, id catalog.ID) *catalog.Table {
	return catalog.Get[*catalog.Table](s.Snapshot, id)
}

// tableExpr binds an expression of a table's definition. With no slots, it can name no column.
func (b *builder) tableExpr(table *catalog.Table, slots []slot, sql string) *expr {
	return b.definedExpr(table, slots, b.parseExpr(sql), "this expression")
}

func (b *builder) parseExpr(sql string) *pg.Node {
	return b.parse("SELECT " + sql).GetSelectStmt().TargetList[0].GetResTarget().Val
}

func (b *builder) definedExpr(table *catalog.Table, slots []slot, n *pg.Node, clause string) *expr {
	defer b.inDefinition(table)()
	s := site{builder: b, scope: new(scope), clause: clause, allow: noSubqueries | noColumns}
	if slots != nil {
		s.scope = b.scopeOf(s.scope, b.tableRelation(table, slots))
		s.allow = noSubqueries
	}
	return s.expr(n)
}

// inDefinition has names looked up as a table's definition does, until leave is called.
func (b *builder) inDefinition(table *catalog.Table) (leave func()) {
	const maxDepth = 32 // a parameter's default may call its own function, and a domain's check cast to that domain
	b.definitionDepth++
	if b.definitionDepth > maxDepth {
		b.fail(nowhere, sqlerr.StatementTooComplex, "defaults or constraints refer to each other more than %d deep", maxDepth)
	}
	outer := b.Scope
	text := b.Text
	b.Scope = TableScope(outer, table)
	b.Text = ""
	b.env.Names = b.Scope
	return func() {
		b.Scope, b.Text, b.env.Names, b.definitionDepth = outer, text, outer, b.definitionDepth-1
	}
}

// index compiles an index over a row in the given slots.
func (b *builder) index(table *catalog.Table, slots []slot, def *catalog.Index) *exec.Index {
	before := len(b.castChecks)
	index := b.compileIndex(table, slots, def)
	checks := b.castChecks[before:]
	if def.Recorded || len(checks) == 0 {
		return index
	}
	for _, check := range checks {
		if callsRoutine(check.Expr) {
			index.CallingChecks = append(index.CallingChecks, check)
		}
	}
	b.omitsCastChecks = true
	defer func() { b.omitsCastChecks = false }()
	index.Unchecked = b.compileIndex(table, slots, def)
	return index
}

func (b *builder) compileIndex(table *catalog.Table, slots []slot, def *catalog.Index) *exec.Index {
	defer b.withoutNeeds()() // to read an index needs no privilege on its functions; for writes, see needToStore
	index := &exec.Index{Def: def}
	if exprversion.HasChanged() && def.HasExpression() {
		index.Rules = new(b.Scope.RulesOf(def))
	}
	for _, key := range def.Keys {
		if i := table.Ordinal(key.Column); i >= 0 {
			index.Keys = append(index.Keys, slotExpr(slots[i], table.Columns[i].Type))
			index.Names = append(index.Names, catalog.Quote(table.Columns[i].Name))
		} else {
			index.Keys = append(index.Keys, b.known(b.tableExpr(table, slots, key.Expr)))
			index.Names = append(index.Names, key.Expr)
		}
	}
	if def.Where != "" {
		index.Where = b.argument(b.tableExpr(table, slots, def.Where), types.Bool, "WHERE")
	}
	index.Records = def.Recorded || callsRoutine(index.Where) || slices.ContainsFunc(index.Keys, callsRoutine)
	return index
}

// target compiles what writing a table involves.
func (b *builder) target(table *catalog.Table) *exec.Target {
	return b.targetOver(table, b.newSlots(len(table.Columns)))
}

// targetOver is target for a row in the given slots.
func (b *builder) targetOver(table *catalog.Table, slots []slot) *exec.Target {
	b.Scope.NoteWriter(table.ID)
	defer b.withoutNeeds()() // see needToStore
	t := b.unlinkedTarget(table, slots)
	if table.Partitioning != nil {
		b.route(t)
	}
	if table.PartitionOf != 0 {
		t.Checks = append(t.Checks, exec.Check{Def: new(catalog.Check), Expr: b.withinBounds(table, slots)})
	}
	for _, key := range table.ForeignKeys {
		t.Parents = append(t.Parents, b.parent(table, key))
	}
	for _, ref := range b.Scope.ReferencesToRows(table) {
		if ref.Key.Model == 0 { // or else its partitioned table acts for it
			t.Children = append(t.Children, b.child(table, ref))
		}
	}
	for _, trial := range table.PendingElements {
		b.addPendingElement(t, trial)
	}
	return t
}

func (b *builder) child(parent *catalog.Table, ref catalog.Reference) *exec.Child {
	if ref.Key.Adding { // what it deleted or changed could not be put back if it came to nothing
		key := *ref.Key
		key.OnDelete, key.OnUpdate, ref.Key = catalog.NoAction, catalog.NoAction, &key
	}
	child := &exec.Child{Reference: ref, Parent: parent, Index: b.Scope.OwnIndex(parent, ref.Key.ParentIndex)}
	named := parent // whose partitions have the same columns in the same order
	if ref.Key.Parent != parent.ID {
		named = tableByID(b.Scope, ref.Key.Parent)
	}
	for _, id := range ref.Key.ParentColumns {
		child.Columns = append(child.Columns, named.Ordinal(id))
	}
	child.OnDelete = actionPlanner(b.Scope, child, ref.Key.OnDelete, false)
	child.OnUpdate = actionPlanner(b.Scope, child, ref.Key.OnUpdate, true)
	child.Remaining = actionPlanner(b.Scope, child, catalog.NoAction, false)
	return child
}

// Recompiled returns deferred checks as they are after a schema change that has left their own tables alone. It may
// have changed the tables at the other ends of their foreign keys.
func Recompiled(in catalog.Scope, checks []exec.DeferredCheck) ([]exec.DeferredCheck, error) {
	return build(Options{Scope: in}, func(b *builder) (kept []exec.DeferredCheck) {
		parent := memoized(func(p *exec.Parent) *exec.Parent {
			if ref := b.referenceNow(p.Child, p.Key); ref.Key != nil {
				return b.parent(ref.Child, ref.Key)
			}
			return nil
		})
		child := memoized(func(c *exec.Child) *exec.Child {
			if ref := b.referenceNow(c.Child, c.Key); ref.Key != nil {
				return b.child(tableByID(b.Scope, c.Parent.ID), ref)
			}
			return nil
		})
		trigger := memoized(b.triggerNow)
		for _, check := range checks {
			if check, ok := check.Recompiled(b.Scope.Snapshot, parent, child, trigger); ok {
				kept = append(kept, check)
			}
		}
		return kept
	})
}

// triggerNow returns a trigger whose condition has been tested, as the catalog has it now, which may be not at all.
func (b *builder) triggerNow(t *exec.Trigger) *exec.Trigger {
	table := tableByID(b.Scope, t.Table.ID)
	if table == nil {
		return nil
	}
	for _, owner := range append(b.Scope.Ancestors(table), table) {
		for _, def := range owner.Triggers {
			if def.ID == t.Def.ID {
				routine := catalog.Get[*catalog.Routine](b.Scope.Snapshot, def.Routine)
				return &exec.Trigger{Def: def, Table: table, Event: t.Event, Routine: routine}
			}
		}
	}
	return nil
}

// referenceNow returns a foreign key as the catalog has it now, which may be not at all.
func (b *builder) referenceNow(child *catalog.Table, key *catalog.ForeignKey) (ref catalog.Reference) {
	ref.Child = tableByID(b.Scope, child.ID)
	if ref.Child == nil {
		return ref
	}
	for _, now := range ref.Child.ForeignKeys {
		if now.ID == key.ID {
			ref.Key = now
		}
	}
	return ref
}

func memoized[T comparable](f func(T) T) func(T) T {
	known := map[T]T{}
	return func(arg T) T {
		if _, ok := known[arg]; !ok {
			known[arg] = f(arg)
		}
		return known[arg]
	}
}

// actionPlanner returns a function that plans a referential action on first use. All sessions share it, so it keeps
// neither a session's Env nor an error, which may be only that session's cancellation or lack of memory.
func actionPlanner(scope catalog.Scope, child *exec.Child, action catalog.Action, update bool) exec.Planner {
	scope.Env = nil
	var planned atomic.Pointer[exec.Plan]
	return func(env *types.Env) (*exec.Plan, error) {
		if plan := planned.Load(); plan != nil {
			return plan, nil
		}
		in := scope
		in.Env = env
		plan, err := referentialAction(in, child, action, update)
		if err != nil {
			return nil, err
		}
		planned.CompareAndSwap(nil, plan)
		return planned.Load(), nil
	}
}

// unlinkedTarget is targetOver without the foreign keys and the partitions.
func (b *builder) unlinkedTarget(table *catalog.Table, slots []slot) *exec.Target {
	t := &exec.Target{Table: table, Row: slots}
	t.Primary = b.index(table, t.Row, table.Primary)
	for _, def := range table.Indexes {
		t.Indexes = append(t.Indexes, b.index(table, t.Row, def))
	}
	for i, c := range table.Columns {
		if c.Generated != "" {
			t.Generated = append(t.Generated, make([]*expr, i+1-len(t.Generated))...)
			t.Generated[i] = b.assign(b.tableExpr(table, t.Row, c.Generated), c.Type, c.Name, nowhere)
		}
	}
	for i, e := range t.Generated {
		var positions []int
		for _, at := range reads(e).list() {
			positions = append(positions, slices.Index(t.Row, at))
		}
		// A row must not take its old value along to a key that Regenerate has passed.
		if regenerates(table.Columns[i], e) {
			t.Outdated = append(t.Outdated, exec.OutdatedColumn{
				Position: i, Reads: slices.Clone(positions), IsUnique: isInUniqueKey(table, table.Columns[i].ID),
			})
			for _, id := range table.Primary.Uses {
				positions = append(positions, table.Ordinal(id))
			}
		}
		t.GeneratedFrom = append(t.GeneratedFrom, positions)
	}
	for _, def := range table.Checks {
		t.Checks = append(t.Checks, exec.Check{Def: def, Expr: b.argument(b.tableExpr(table, t.Row, def.Expr), types.Bool, "CHECK")})
	}
	slices.SortFunc(t.Checks, func(a, b exec.Check) int { return cmp.Compare(a.Def.Name, b.Def.Name) })
	for i, c := range slices.Backward(table.Columns) {
		checks := b.domainChecks(c.DeclaredType(), t.Row[i])
		for j := range checks {
			checks[j].Column = i
		}
		t.Checks = slices.Concat(checks, t.Checks)
		if c.Generated == "" {
			t.Given = slices.Concat(checks, t.Given)
		}
	}
	return t
}

func (b *builder) parent(child *catalog.Table, key *catalog.ForeignKey) *exec.Parent {
	table := tableByID(b.Scope, key.Parent)
	b.use(table)
	p := &exec.Parent{Key: key, Child: child, Table: table, Index: table.Index(key.ParentIndex)}
	for _, part := range p.Index.Keys {
		at := child.Ordinal(key.Columns[slices.Index(key.ParentColumns, part.Column)])
		to := table.Column(part.Column).Type.Base()
		cast, _ := KeyCast(child.Columns[at].Type, to)
		p.Columns = append(p.Columns, at)
		p.Casts = append(p.Casts, cast)
		p.Types = append(p.Types, to)
	}
	p.Own = slices.Contains(b.Scope.Ancestors(child), table)
	b.divideParent(p)
	return p
}

// divideParent gives a foreign key's parent its partitions, if it has any. A unique key includes their key's columns.
func (b *builder) divideParent(p *exec.Parent) {
	for _, table := range b.Scope.Partitions(p.Table) {
		b.use(table)
		b.checkRoom(0)
		part := *p
		part.Table = table
		part.Index = table.CopyOf(p.Index.ID)
		part.Parts = nil
		part.PartKey = nil
		b.divideParent(&part)
		p.Parts = append(p.Parts, &part)
	}
	if p.Parts == nil {
		return
	}
	for _, key := range p.Table.Partitioning.Keys {
		isIt := func(k catalog.IndexKey) bool { return k.Column == key.Column }
		p.PartKey = append(p.PartKey, slices.IndexFunc(p.Index.Keys, isIt))
	}
}

// KeyCast returns how a foreign key's value is made into its parent's, or false if it cannot be.
func KeyCast(child, parent *types.Type) (types.Cast, bool) {
	if alike(child, parent) {
		return types.Cast{}, true
	}
	cast, ok := types.FindCast(child, parent.Base(), types.Implicit)
	return cast, ok && !cast.Stable
}

// AsParentKey returns SQL for a child's column that equals the parent's key exactly when the child refers to it. A
// bare = may convert the other way: it compares text with character(n) as text, and numeric with real as double.
func AsParentKey(column string, child, parent *types.Type) string {
	if alike(child, parent) || parent.Category == types.CategoryDateTime {
		return column
	}
	return column + "::pg_catalog." + catalog.QuoteAlways(parent.Name)
}

// referentialAction plans what happens to children whose parents have gone or changed their keys. It
// is ordinary SQL over the plan's input, so it uses whatever index the child has.
func referentialAction(in catalog.Scope, child *exec.Child, action catalog.Action, update bool) (*exec.Plan, error) {
	var old, now []types.Field
	var olds, matches, sets []string
	for i, id := range child.Key.Columns {
		t := child.Parent.Columns[child.Columns[i]].Type
		name := catalog.QuoteAlways(child.Child.Column(id).Name)
		old, now = append(old, types.Field{Name: "old" + itoa(i), Type: t}), append(now, types.Field{Name: "new" + itoa(i), Type: t})
		value := map[catalog.Action]string{catalog.Cascade: "k.new" + itoa(i), catalog.SetNull: "NULL", catalog.SetDefault: "DEFAULT"}[action]
		olds = append(olds, "k.old"+itoa(i))
		matches = append(matches, AsParentKey("c."+name, child.Child.Column(id).Type, t)+" = k.old"+itoa(i))
		if update || child.Key.DeleteSets == nil || slices.Contains(child.Key.DeleteSets, id) {
			sets = append(sets, name+" = "+value)
		}
	}
	in = in.Unchecked()
	in.UserID = 0 // a foreign key holds for the rows that a policy hides too
	table := in.FullName(child.Child)
	where := strings.Join(matches, " AND ")
	sql := fmt.Sprintf("UPDATE %s c SET %s FROM k WHERE %s", table, strings.Join(sets, ", "), where)
	if action == catalog.NoAction || action == catalog.Restrict {
		sql = fmt.Sprintf("SELECT %s FROM k, %s c WHERE %s LIMIT 1", strings.Join(olds, ", "), table, where)
	} else if action == catalog.Cascade && !update {
		sql = fmt.Sprintf("DELETE FROM %s c USING k WHERE %s", table, where)
	}
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.isAction = true
		return b.finish(b.statement(b.parse(sql), &scope{ctes: []*cte{b.inputCTE("k", slices.Concat(old, now))}}))
	})
}
