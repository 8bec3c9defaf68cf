package plan

import (
	"cmp"
	"slices"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Row security. A table's policies become conditions behind a barrier, as those of a security_barrier view are, and
// checks on the rows that are written. Which of them apply depends on the user, so such a plan is for one role only.

// guard is a table whose policies apply to a role.
type guard struct {
	*builder
	table     *catalog.Table
	role      *catalog.Role
	viewOwner catalog.ID // whose privileges the policies' subqueries need, or 0 for the user's
}

// guardedScan is a read to which the policies for UPDATE apply too, if it turns out to lock its rows.
type guardedScan struct {
	guard  *guard
	scan   *exec.Scan
	filter *exec.Filter
}

// guardOf returns nil if no policy applies to a table, when a view's owner or else the user reaches it.
func (b *builder) guardOf(table *catalog.Table, viewOwner catalog.ID) *guard {
	id := cmp.Or(viewOwner, b.Scope.UserID)
	if !table.RowSecurity || b.Scope.UserID == 0 {
		return nil
	}
	if viewOwner == 0 {
		b.plan.ForRole = id
	}
	role := catalog.Get[*catalog.Role](b.Scope.Snapshot, id)
	if !access.Restricted(b.Scope.Snapshot, role, table) {
		return nil
	}
	b.plan.Restricted = table
	return &guard{builder: b, table: table, role: role, viewOwner: viewOwner}
}

// guardOfWritten is guardOf for the table that a statement writes.
func (b *builder) guardOfWritten(l lens) *guard {
	if l.views != nil {
		return b.guardOf(l.table, ownerActingFor(l.views[0].view))
	}
	return b.guardOf(l.table, b.viewOwner)
}

// CheckPolicy returns an error unless a policy's conditions can be conditions on one row.
func CheckPolicy(in catalog.Scope, policy *catalog.Table) error {
	_, err := build(Options{Scope: in}, func(b *builder) []*expr {
		g := &guard{builder: b, table: tableByID(in, policy.Policy.Table)}
		row := b.newSlots(len(g.table.Columns))
		return []*expr{g.condition(policy, false, row), g.condition(policy, true, row)}
	})
	return err
}

// condition binds a policy's USING over a row, or for a new row its WITH CHECK if it has one. It may return nil.
func (g *guard) condition(policy *catalog.Table, isNew bool, row []slot) (e *expr) {
	target := 0
	if isNew && policy.Policy.Check {
		target = 1
	} else if !policy.Policy.Using {
		return nil
	}
	if slices.Contains(g.inPolicies, policy) {
		g.fail(nowhere, sqlerr.InvalidObjectDefinition,
			"infinite recursion detected in policy for relation %q", g.table.Name)
	}
	g.inPolicies = append(g.inPolicies, policy)
	g.inView(policy, func() {
		g.builder.viewOwner = g.viewOwner
		query := g.parse(policy.View.Query).GetSelectStmt()
		from := query.FromClause[0].GetRangeVar()
		r := g.tableRelation(g.table, row)
		r.name = from.Relname
		r.schema = from.Schemaname
		r.columns = asViewKnows(r.columns, policy.View.SourceAt(from.Location).Columns)
		in := g.site(g.scopeOf(&scope{nested: true}, r), "policy expressions")
		e = in.condition(query.TargetList[target].GetResTarget().Val, "POLICY")
	})
	g.inPolicies = g.inPolicies[:len(g.inPolicies)-1]
	return e
}

// allows returns the condition that a row passes the policies for a command, and for SELECT too if the row is read:
// for each command, one of the permissive policies and all of the restrictive ones.
func (g *guard) allows(row []slot, isNew bool, command catalog.PolicyCommand, read bool) *expr {
	var permissive, all []*expr
	for _, policy := range access.PoliciesFor(g.Scope.Snapshot, g.role, g.table.ID, command) {
		switch e := g.condition(policy, isNew, row); {
		case e == nil:
		case policy.Policy.Restrictive:
			all = append(all, e)
		default:
			permissive = append(permissive, e)
		}
	}
	all = append(all, cmp.Or(connect(exec.Or, permissive...), constant(types.Bool, types.NewBool(false))))
	if read {
		all = append(all, g.allows(row, false, catalog.ForSelect, false))
	}
	return connect(exec.And, all...)
}

func (g *guard) insistOn(condition *expr) *expr {
	return insist(condition, sqlerr.InsufficientPrivilege,
		"new row violates row-level security policy for table %q", g.table.Name)
}

// insist returns an expression that is true if a condition is, and otherwise fails with an error about a relation.
func insist(condition *expr, code sqlerr.Code, format, name string) *expr {
	f := &builtin.Func{Name: "insist", Result: types.Bool, CalledOnNull: true, Volatility: builtin.Volatile}
	f.Eval = func(_ *types.Env, args []types.Value) (types.Value, error) {
		if args[0].IsNull() || !args[0].Bool() {
			return types.Null, sqlerr.New(code, format, name)
		}
		return args[0], nil
	}
	return &expr{Op: exec.Call, Type: types.Bool, Func: f, Args: []*expr{condition}}
}

// checkNew has a target check the rows that an insert or an update makes.
func (g *guard) checkNew(t *exec.Target, event catalog.Event, read bool) {
	command := catalog.ForInsert
	if event == catalog.OnUpdate {
		command = catalog.ForUpdate
	}
	check := g.insistOn(g.allows(t.Row, true, command, read))
	for _, leaf := range t.Leaves() {
		if leaf.Policies == nil {
			leaf.Policies = map[catalog.Event]*expr{}
		}
		leaf.Policies[event] = check
		leaf.HidesRows = true
	}
}

// guardConflict keeps DO UPDATE from a row that is hidden from it, by a policy or by a view that it goes through. It
// does not skip such a row: it fails, before any expression of the statement's has seen it. A row that the policies let
// it read and not change fails it only if its WHERE holds. g may be nil.
func (b *builder) guardConflict(on *exec.OnConflict, l lens, g *guard) {
	var steps []*expr // each is evaluated only if those before it hold
	if g != nil {
		on.Visible = g.insistOn(g.allows(on.Existing, false, catalog.ForSelect, false))
		steps = append(steps, on.Visible)
	}
	_, conditions := b.through(l, on.Existing, true)
	for _, c := range conditions {
		steps = append(steps, insist(c.expr, sqlerr.ObjectNotInPrerequisiteState,
			"ON CONFLICT DO UPDATE has met a row that is not in view %q", c.view.Name))
	}
	if steps == nil {
		return
	}
	if on.Where != nil {
		steps = append(steps, on.Where)
	}
	if g != nil {
		steps = append(steps, g.insistOn(g.allows(on.Existing, false, catalog.ForUpdate, false)))
	}
	on.Where = steps[len(steps)-1]
	for _, step := range slices.Backward(steps[:len(steps)-1]) {
		on.Where = boolean(exec.Case, step, on.Where, constant(types.Bool, types.NewBool(false)))
	}
	on.Update.Scan.Filter = on.Where
	b.barred = append(b.barred, on.Update.Scan)
}

// visibleRows returns the rows of a scan that the policies let the reader see.
func (b *builder) visibleRows(scan *exec.Scan, rows node) node {
	g := b.guardOf(scan.Table, b.viewOwner)
	if g == nil {
		return rows
	}
	filter := &exec.Filter{Input: rows, Condition: g.allows(scan.Slots, false, catalog.ForSelect, false)}
	b.guarded = append(b.guarded, guardedScan{g, scan, filter})
	return b.barrier(filter)
}

// guardLocks adds the policies for UPDATE to the reads that lock. Binding those may add more reads to the list.
func (b *builder) guardLocks() {
	for i := 0; i < len(b.guarded); i++ {
		if s := b.guarded[i]; b.locked.has(s.scan.Key) {
			mayUpdate := s.guard.allows(s.scan.Slots, false, catalog.ForUpdate, false)
			s.filter.Condition = connect(exec.And, s.filter.Condition, mayUpdate)
		}
	}
}

// restrict gives an UPDATE or a DELETE its conditions, behind those of the policies. It returns the guard, or nil.
func (b *builder) restrict(s *exec.Source, l lens, where []viewCondition, c catalog.PolicyCommand, read bool) *guard {
	g := b.guardOfWritten(l)
	if g != nil {
		where = slices.Insert(where, 0, viewCondition{expr: g.allows(s.Scan.Slots, false, c, read), barrier: true})
	}
	s.Input = b.restricted(s, where)
	return g
}

// watchReads returns a function that reports whether anything bound from now on has read the table that is written.
func (b *builder) watchReads() func() bool {
	first := len(b.watched)
	return func() bool { return slices.ContainsFunc(b.watched[first:], func(w *watched) bool { return w.read }) }
}
