package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// A statement on a view that has INSTEAD OF triggers writes nothing itself. It is a query of the view's rows, or of
// those to be inserted, that fires the triggers for each.

// instead returns the start of such a statement, or nil if a name is not that of such a view.
func (b *builder) instead(name *pg.RangeVar, event catalog.Event) *exec.Instead {
	view, _ := b.table(name)
	if !view.HasInsteadOf(event) {
		return nil
	}
	b.need(view, writePrivileges[eventCommands[event]])
	b.effects++
	b.plan.Writes = eventCommands[event]
	none := constant(view.RowType(), types.Null)
	return &exec.Instead{View: view, Old: none, New: none, Row: b.newSlots(len(view.Columns))}
}

// finishInstead adds the triggers and RETURNING. For an UPDATE, set has the new value of each column or nil.
func (b *builder) finishInstead(
	n *exec.Instead, event catalog.Event, set []*expr, name *pg.RangeVar, list []*pg.Node, outer, others *scope,
) *query {
	target := &exec.Target{Table: n.View}
	b.addTriggers(&b.plan.Triggers, target, n.View, false, event, set)
	b.addTriggers(&n.Triggers, target, n.View, true, event, set)
	in := b.scopeOf(outer, b.shown(lens{table: n.View}, n.Row, name))
	b.add(in, others.relations, others.columns)
	return b.returning(eventCommands[event], n, list, in)
}

func (b *builder) insertInstead(n *exec.Instead, s *pg.InsertStmt, outer *scope) *query {
	b.refuse(s.OnConflictClause != nil, "ON CONFLICT on a view that has INSTEAD OF triggers")
	rows := &exec.Insert{Target: &exec.Target{Table: n.View}}
	b.insertSource(rows, s, lens{table: n.View}, outer)
	n.Input = rows.Input
	n.New = &expr{Op: exec.List, Type: n.View.RowType(), Args: rows.Columns}
	for i, c := range n.View.Columns {
		n.New.Args[i] = b.constrained(rows.Columns[i], c.DeclaredType())
	}
	return b.finishInstead(n, catalog.OnInsert, nil, s.Relation, s.ReturningList, outer, new(scope))
}

// insteadSource is source for such a view. It returns the slots of the view's rows too.
func (b *builder) insteadSource(
	n *exec.Instead, name *pg.RangeVar, from []*pg.Node, where *pg.Node, outer *scope,
) (old []slot, in, others *scope) {
	root, r := b.viewRelation(n.View)
	n.Old = &expr{Op: exec.List, Type: n.View.RowType()}
	for _, c := range r.columns {
		old = append(old, c.slot)
		n.Old.Args = append(n.Old.Args, c.ref())
	}
	others = outer.inner()
	if from != nil {
		root = &exec.Join{Left: root, Right: b.from(from, others)}
	}
	in = b.scopeOf(outer, b.watch(lens{table: n.View}, b.alias(r, name.Alias)))
	b.add(in, others.relations, others.columns)
	n.Input = root
	if where != nil {
		n.Input = &exec.Filter{Input: root, Condition: b.site(in, "WHERE").condition(where, "WHERE")}
	}
	return old, in, others
}

func (b *builder) updateInstead(n *exec.Instead, s *pg.UpdateStmt, outer *scope) *query {
	old, in, others := b.insteadSource(n, s.Relation, s.FromClause, s.WhereClause, outer)
	beforeSet := slices.Clone(b.Params)
	set := b.site(in, "UPDATE").assignments(s.TargetList, n.View, old)
	n.New = &expr{Op: exec.List, Type: n.View.RowType(), Args: slices.Clone(set)}
	for i, was := range n.Old.Args {
		n.New.Args[i] = was
		if set[i] != nil {
			n.New.Args[i] = b.constrained(set[i], n.View.Columns[i].DeclaredType())
		}
	}
	return b.returningFirst(beforeSet, func() *query {
		return b.finishInstead(n, catalog.OnUpdate, set, s.Relation, s.ReturningList, outer, others)
	})
}

func (b *builder) deleteInstead(n *exec.Instead, s *pg.DeleteStmt, outer *scope) *query {
	_, _, others := b.insteadSource(n, s.Relation, s.UsingClause, s.WhereClause, outer)
	return b.finishInstead(n, catalog.OnDelete, nil, s.Relation, s.ReturningList, outer, others)
}
