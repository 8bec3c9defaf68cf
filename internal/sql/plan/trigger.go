package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// writes notes that the statement does something to a target, and compiles the triggers that this fires. For an
// UPDATE, set has the new value of each column or nil.
func (b *builder) writes(t *exec.Target, event catalog.Event, set []*expr) {
	b.addTriggers(&b.plan.Triggers, t, t.Table, false, event, set)
	if !slices.Contains(b.plan.Named, t.Table) {
		b.plan.Named = append(b.plan.Named, t.Table)
	}
	if event == catalog.OnInsert {
		b.needToRoute(t)
	}
	for _, leaf := range t.Leaves() {
		b.plan.Targets = append(b.plan.Targets, leaf.Table)
		if event != catalog.OnInsert {
			b.plan.Changes = append(b.plan.Changes, leaf.Table)
		}
		b.needToStore(leaf, event, set)
		b.audit(leaf.Table, event)
		events := []catalog.Event{event}
		if event == catalog.OnUpdate && leaf != t { // the row may move to another partition
			events = append(events, catalog.OnDelete, catalog.OnInsert)
		}
		for _, owner := range append(b.Scope.Ancestors(leaf.Table), leaf.Table) {
			for _, event := range events {
				b.addTriggers(&leaf.Triggers, leaf, owner, true, event, set)
			}
		}
		b.noteCascades(leaf, event, set)
		for _, whole := range b.plan.Triggers {
			collects := func(o *exec.Trigger) bool { return o.CollectsFor == whole }
			if whole.Table == t.Table && whole.Event == event && whole.Def.HasTransitions() &&
				!slices.ContainsFunc(leaf.Triggers, collects) {
				b.refuse(leaf != t && t.Router != nil && b.plan.Writes == "MERGE", "MERGE into partitions with REFERENCING")
				leaf.Triggers = append(leaf.Triggers, &exec.Trigger{Def: whole.Def, Event: event, CollectsFor: whole})
			}
		}
		slices.SortStableFunc(leaf.Triggers, func(a, b *exec.Trigger) int { return strings.Compare(a.Def.Name, b.Def.Name) })
	}
	if !slices.Contains(b.writers, t) {
		b.writers = append(b.writers, t)
	}
}

// firesBefore reports whether a write to a target may fire a BEFORE trigger for a row.
func firesBefore(t *exec.Target) bool {
	return slices.ContainsFunc(t.Leaves(), func(leaf *exec.Target) bool {
		return slices.ContainsFunc(leaf.Triggers, func(t *exec.Trigger) bool { return t.Def.Before })
	})
}

// reentrant returns the plan's Reentrant.
func (b *builder) reentrant() (tables []*catalog.Table) {
	counts := map[*catalog.Table]int{}
	for _, t := range b.writers {
		fires := firesBefore(t)
		for _, leaf := range t.Leaves() {
			counts[leaf.Table]++
			if fires {
				tables = append(tables, leaf.Table)
			}
		}
	}
	return slices.DeleteFunc(tables, func(t *catalog.Table) bool { return counts[t] > 1 })
}

// inFiringOrder sorts the triggers for each statement of a MERGE or an upsert, as PostgreSQL fires them.
func inFiringOrder(triggers []*exec.Trigger) {
	rank := func(t *exec.Trigger) int {
		n := 1 + slices.Index([]catalog.Event{catalog.OnInsert, catalog.OnUpdate, catalog.OnDelete}, t.Event)
		if t.Def.Before {
			return n
		}
		return -n
	}
	slices.SortStableFunc(triggers, func(a, b *exec.Trigger) int { return rank(a) - rank(b) })
}

// noteCascades adds to the plan's Cascades.
func (b *builder) noteCascades(t *exec.Target, event catalog.Event, set []*expr) {
	acts := func(action catalog.Action) bool { return action != catalog.NoAction && action != catalog.Restrict }
	hasBefore := slices.ContainsFunc(t.Triggers, func(t *exec.Trigger) bool { return t.Def.Before })
	mayChange := func(i int) bool { return hasBefore || set[i] != nil || t.Table.Columns[i].Generated != "" }
	for _, child := range t.Children {
		if event == catalog.OnDelete && acts(child.Key.OnDelete) ||
			event == catalog.OnUpdate && acts(child.Key.OnUpdate) && slices.ContainsFunc(child.Columns, mayChange) {
			b.plan.Cascades = append(b.plan.Cascades, child.Key.Parent, child.Child.ID)
			for _, whole := range b.Scope.Ancestors(child.Child) {
				b.plan.Cascades = append(b.plan.Cascades, whole.ID)
			}
		}
	}
}

var eventCommands = map[catalog.Event]string{
	catalog.OnInsert: "INSERT", catalog.OnUpdate: "UPDATE", catalog.OnDelete: "DELETE",
}

// audit notes a write that the audit log must show. A deletion from the log itself always is one.
func (b *builder) audit(leaf *catalog.Table, event catalog.Event) {
	for _, t := range append(b.Scope.Ancestors(leaf), leaf) {
		if t != catalog.AuditLog && !(t.Audited && b.Scope.Switched(catalog.AuditSwitch)) {
			continue
		}
		schema := catalog.Get[*catalog.Schema](b.Scope.Snapshot, t.Parent)
		write := exec.AuditedWrite{Command: event.Commands()[0], Table: schema.Name + "." + t.Name, Temporary: schema.IsTemporary()}
		if !slices.Contains(b.plan.Audited, write) {
			b.plan.Audited = append(b.plan.Audited, write)
		}
	}
}

// addTriggers adds a table's triggers for each row, or else for each statement, that a write to a target fires. The
// table is the target's own, or one of which that is a partition.
func (b *builder) addTriggers(
	list *[]*exec.Trigger, t *exec.Target, owner *catalog.Table, forRows bool, event catalog.Event, set []*expr,
) {
	for _, def := range owner.Triggers {
		if def.Row != forRows || def.Disabled || def.Events&event == 0 ||
			event == catalog.OnUpdate && !b.setsAny(t, owner, set, def.Columns) {
			continue
		}
		at := slices.IndexFunc(*list, func(o *exec.Trigger) bool { return o.Def == def && o.Event == event })
		if at < 0 {
			trigger := &exec.Trigger{Def: def, Table: t.Table, Event: event, Old: b.newSlot(), New: b.newSlot()}
			trigger.Routine = catalog.Get[*catalog.Routine](b.Scope.Snapshot, def.Routine)
			if def.When != "" {
				trigger.When = b.when(owner, trigger, b.parseExpr(def.When))
			}
			at = len(*list)
			*list = append(*list, trigger)
			b.plan.Calls = true
			b.noteStatementTime(trigger.Routine)
		}
		if !forRows && !def.Before {
			b.afterWrite = append(b.afterWrite, (*list)[at])
		}
	}
}

// takeTriggers returns the AFTER triggers for each statement of the write that has just been bound in or after a WITH.
func (b *builder) takeTriggers() []*exec.Trigger {
	triggers := b.afterWrite
	b.afterWrite = nil
	for _, t := range triggers {
		t.InWith = true
	}
	inFiringOrder(triggers)
	return triggers
}

// Transitions names the rows of a table that a statement has written, as they were and as they are.
type Transitions struct {
	Old, New string // either may be empty
	Of       *catalog.Table
}

// transitionTable returns the transition table that a name stands for, or nil.
func (b *builder) transitionTable(name *pg.RangeVar) *catalog.Table {
	named := b.Transitions
	if name.Schemaname != "" || b.viewDepth > 0 || name.Relname != named.Old && name.Relname != named.New {
		return nil
	}
	isNew := name.Relname == named.New
	rows := func(env *types.Env, emit func([]types.Value) error) error {
		written := env.OldRows
		if isNew {
			written = env.NewRows
		}
		for _, row := range written {
			if err := emit(row.List()); err != nil {
				return err
			}
		}
		return nil
	}
	meta := catalog.Meta{Name: name.Relname, Parent: named.Of.Parent}
	return &catalog.Table{Meta: meta, Kind: catalog.Virtual, Columns: named.Of.Columns, Rows: rows}
}

// setsAny reports whether an UPDATE sets one of some columns, or what one is generated from. None stands for all.
// As in PostgreSQL, every generated column counts as set in a table with a BEFORE UPDATE trigger for each row.
func (b *builder) setsAny(t *exec.Target, owner *catalog.Table, set []*expr, columns []row.Column) bool {
	isGenerated := func(c *catalog.Column) bool { return c.Generated != "" && slices.Contains(columns, c.ID) }
	rewrites := func(def *catalog.Trigger) bool { return def.Row && def.Before && def.Events&catalog.OnUpdate != 0 }
	if slices.ContainsFunc(owner.Columns, isGenerated) {
		for _, table := range append(b.Scope.Ancestors(t.Table), t.Table) {
			if slices.ContainsFunc(table.Triggers, rewrites) {
				return true
			}
		}
	}
	for i, e := range set {
		if e != nil && slices.ContainsFunc(columns, func(id row.Column) bool {
			at := owner.Ordinal(id)
			return at == i || at < len(t.Generated) && reads(t.Generated[at]).has(t.Row[i])
		}) {
			return true
		}
	}
	return columns == nil
}

// transition returns the scope of a trigger's WHEN.
func (b *builder) transition(table *catalog.Table, t *exec.Trigger) *scope {
	in := new(scope)
	if table.RowType() == nil { // it only stands for a routine's schema
		return in
	}
	b.addVariable(in, "", "old", slotExpr(t.Old, table.RowType()))
	b.addVariable(in, "", "new", slotExpr(t.New, table.RowType()))
	return in
}

func (b *builder) when(table *catalog.Table, t *exec.Trigger, n *pg.Node) *expr {
	defer b.inDefinition(table)()
	return site{builder: b, scope: b.transition(table, t), clause: "trigger WHEN conditions", allow: noSubqueries}.condition(n, "WHEN")
}

// DefineWhen checks a trigger's condition, and says which of the two rows it reads.
func DefineWhen(in catalog.Scope, table *catalog.Table, n *pg.Node) (old, now bool, err error) {
	_, err = build(Options{Scope: in}, func(b *builder) bool {
		t := &exec.Trigger{Old: b.newSlot(), New: b.newSlot()}
		read := reads(b.when(table, t, n))
		old, now = read.has(t.Old), read.has(t.New)
		return true
	})
	return old, now, err
}

// Truncation plans the firing of a table's TRUNCATE triggers: those that come before it, or else the others.
func Truncation(in catalog.Scope, table *catalog.Table, before bool) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.writes(&exec.Target{Table: table}, catalog.OnTruncate, nil)
		b.plan.Triggers = slices.DeleteFunc(b.plan.Triggers, func(t *exec.Trigger) bool { return t.Def.Before != before })
		if before {
			b.plan.Audited = nil // the other plan makes the entry
		}
		return b.finish(&query{root: exec.OneEmptyRow, silent: true})
	})
}
