package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// timingInstead is a value of CreateTrigStmt.Timing, for which AFTER is zero.
const timingInstead = 1 << 6

func (d *change) createTrigger(s *pg.CreateTrigStmt) {
	refuse(s.Constrrel != nil, "a trigger with FROM")
	found := d.excusing(anyObject)
	t := d.findTriggered(namesOf(s.Relation), false)
	found()
	for _, part := range d.Scope().Tree(t) {
		if part == t || s.Row {
			d.mustHold(part, access.Trigger)
		}
	}
	r := must(FindRoutine(d.Scope(), pg.ObjectType_OBJECT_FUNCTION, &pg.ObjectWithArgs{Objname: s.Funcname}))
	d.mustHold(r, access.Execute)
	trigger := &catalog.Trigger{ID: d.newID(), Name: s.Trigname, Routine: r.ID, Args: plan.Strings(s.Args), Events: catalog.Event(s.Events),
		Before: s.Timing != 0, Instead: s.Timing == timingInstead, Row: s.Row,
		Columns:    columnIDs(t, plan.Strings(s.Columns), ""),
		Constraint: s.Isconstraint, Deferrable: s.Deferrable, Deferred: s.Initdeferred}
	refuse(s.Row && trigger.Events&catalog.OnTruncate != 0, "TRUNCATE FOR EACH ROW")
	if len(slices.Compact(sorted(trigger.Columns))) < len(trigger.Columns) {
		fail(sqlerr.DuplicateColumn, "a column of trigger %q is specified more than once", s.Trigname)
	}
	switch isView := t.Kind == catalog.View; {
	case trigger.Instead != (isView && s.Row), isView && trigger.Events&catalog.OnTruncate != 0:
		fail(sqlerr.WrongObjectType, "only a view has INSTEAD OF triggers, and those are its only triggers for each row")
	case trigger.Instead:
		refuse(s.WhenClause != nil || s.Columns != nil, "an INSTEAD OF trigger with WHEN or a list of columns")
	}
	for _, n := range s.TransitionRels {
		nameTransition(t, trigger, n.GetTriggerTransition())
	}
	if r.Result != types.Trigger.OID {
		fail(sqlerr.InvalidObjectDefinition, "function %s must return type trigger", r.Name)
	}
	if s.WhenClause != nil {
		d.setWhen(t, trigger, d.settled(t, s.WhenClause, nil))
	}
	if old := triggerNamed(t, s.Trigname); old != nil && !s.Replace {
		fail(sqlerr.DuplicateObject, "trigger %q for relation %q already exists", s.Trigname, t.Name)
	} else if old != nil {
		d.dropTrigger(t.ID, old.ID)
	}
	if s.Replace && s.Row {
		for _, part := range d.Scope().Tree(t)[1:] {
			if own := triggerNamed(part, s.Trigname); own != nil {
				d.dropTrigger(part.ID, own.ID)
			}
		}
	}
	d.editTriggers(t.ID, func(t *catalog.Table) { t.Triggers = append(t.Triggers, trigger) })
	d.checkTriggerNames(t.ID)
}

// inheritedTrigger returns the trigger of a name that a partition has from one of the tables above it, or nil.
func (d *change) inheritedTrigger(t *catalog.Table, name string) *catalog.Trigger {
	for _, ancestor := range d.Scope().Ancestors(t) {
		if trigger := triggerNamed(ancestor, name); trigger != nil && trigger.Row {
			return trigger
		}
	}
	return nil
}

// checkTriggerNames fails if a table, or one of its partitions, has a trigger of its own and inherits one of that name.
func (d *change) checkTriggerNames(table catalog.ID) {
	for _, part := range d.Scope().Tree(d.table(table)) {
		for _, own := range part.Triggers {
			if d.inheritedTrigger(part, own.Name) != nil {
				fail(sqlerr.DuplicateObject, "trigger %q for relation %q already exists", own.Name, part.Name)
			}
		}
	}
}

// findTriggered is find for what can have triggers: a table or a view.
func (d *change) findTriggered(names []string, missingOK bool) *catalog.Table {
	if t, _ := d.relation(names, missingOK); t == nil || t.Kind == catalog.View {
		return t
	}
	return d.find(names, catalog.Stored, missingOK)
}

// nameTransition applies one part of REFERENCING.
func nameTransition(t *catalog.Table, trigger *catalog.Trigger, part *pg.TriggerTransition) {
	name := &trigger.OldTable
	lacking := catalog.OnInsert
	if part.IsNew {
		name = &trigger.NewTable
		lacking = catalog.OnDelete
	}
	refuse(!part.IsTable || trigger.Row, "REFERENCING for a row")
	refuse(len(trigger.Events.Commands()) > 1 || trigger.Events == catalog.OnTruncate || trigger.Columns != nil,
		"REFERENCING for several events, for TRUNCATE or for some columns")
	refuse(t.Partitioning != nil && trigger.Events == catalog.OnUpdate, "REFERENCING for updates of a partitioned table")
	if t.Kind == catalog.View || trigger.Before || trigger.Events == lacking || *name != "" {
		fail(sqlerr.InvalidObjectDefinition, "this trigger cannot have the transition table %q", part.Name)
	}
	*name = part.Name
	if trigger.OldTable == trigger.NewTable {
		fail(sqlerr.InvalidObjectDefinition, "OLD TABLE name and NEW TABLE name cannot be the same")
	}
}

func (d *change) setWhen(t *catalog.Table, trigger *catalog.Trigger, n *pg.Node) {
	old, now, err := plan.DefineWhen(d.Scope(), t, n)
	check(err)
	if (old || now) && !trigger.Row || old && trigger.Events&catalog.OnInsert != 0 || now && trigger.Events&catalog.OnDelete != 0 {
		fail(sqlerr.InvalidObjectDefinition, "the trigger's WHEN condition refers to a row that one of its events does not have")
	}
	parse.Each(n, func(ref *pg.ColumnRef) {
		names := plan.Strings(ref.Fields)
		read := t.Columns
		if i := t.Named(names[len(names)-1]); i >= 0 {
			trigger.Uses = append(trigger.Uses, t.Columns[i].ID)
			read = read[i : i+1]
		}
		isGenerated := func(c *catalog.Column) bool { return c.Generated != "" }
		if trigger.Before && names[0] == "new" && slices.ContainsFunc(read, isGenerated) {
			fail(sqlerr.InvalidObjectDefinition, "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
		}
	})
	trigger.When = exprText(n)
}

func triggerNamed(t *catalog.Table, name string) *catalog.Trigger {
	return first(t.Triggers, func(x *catalog.Trigger) bool { return x.Name == name })
}

func triggerOf(t *catalog.Table, name string) *catalog.Trigger {
	trigger := triggerNamed(t, name)
	if trigger == nil {
		fail(sqlerr.UndefinedObject, "trigger %q for table %q does not exist", name, t.Name)
	}
	return trigger
}

// editTriggers is edit for a change to the triggers, which it keeps in order.
func (d *change) editTriggers(table catalog.ID, modify func(*catalog.Table)) {
	d.edit(table, func(t *catalog.Table) {
		modify(t)
		slices.SortFunc(t.Triggers, func(a, b *catalog.Trigger) int { return strings.Compare(a.Name, b.Name) })
	})
}

func (d *change) dropTrigger(table, id catalog.ID) {
	d.editTriggers(table, func(t *catalog.Table) {
		t.Triggers = slices.DeleteFunc(t.Triggers, func(x *catalog.Trigger) bool { return x.ID == id })
	})
}

// enableTriggers is ENABLE or DISABLE TRIGGER, for one that is named or else for all.
func (d *change) enableTriggers(t *catalog.Table, name string, enabled bool) {
	for _, ancestor := range d.Scope().Ancestors(t) {
		inherited := first(ancestor.Triggers, func(x *catalog.Trigger) bool { return x.Row && (name == "" || x.Name == name) })
		refuse(inherited != nil, "enabling or disabling a partitioned table's trigger for one partition")
	}
	if name != "" {
		triggerOf(t, name)
	}
	d.editTriggers(t.ID, func(t *catalog.Table) {
		for _, trigger := range t.Triggers {
			if name == "" || trigger.Name == name {
				trigger.Disabled = !enabled
			}
		}
	})
}

// triggersUsing returns the triggers that name a column.
func triggersUsing(t *catalog.Table, c *catalog.Column) []*catalog.Trigger {
	return slices.DeleteFunc(slices.Clone(t.Triggers), func(x *catalog.Trigger) bool {
		return !slices.Contains(x.Columns, c.ID) && !slices.Contains(x.Uses, c.ID)
	})
}
