package exec

import (
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Trigger is a trigger, compiled for one of its events.
type Trigger struct {
	Def      *catalog.Trigger
	Table    *catalog.Table
	Routine  *catalog.Routine
	Event    catalog.Event
	When     *Expr
	Old, New Slot // where When finds the two rows
	// CollectsFor, if not nil, is a trigger for each statement that has transition tables. This one is then never
	// fired. It only keeps each row for that one.
	CollectsFor *Trigger
	// InWith says that this is an AFTER trigger for each statement, and that With queues it as soon as its write ends.
	InWith bool
}

// statementTrigger is the state of a trigger FOR EACH STATEMENT. A statement shares that with its cascades, so that the
// trigger fires once for them all.
type statementTrigger struct {
	old, now []types.Value // the rows that have been written since it last fired
	queued   int           // how often it has come due; only its latest place in the queue counts
}

type triggerEvent struct {
	trigger catalog.ID
	event   catalog.Event
}

func (c *Context) stateOf(t *Trigger) *statementTrigger {
	key := triggerEvent{t.Def.ID, t.Event}
	if c.triggers == nil {
		c.triggers = map[triggerEvent]*statementTrigger{}
	}
	if c.triggers[key] == nil {
		c.triggers[key] = new(statementTrigger)
	}
	return c.triggers[key]
}

func (c *Context) collect(t *Trigger, old, now types.Value) error {
	state := c.stateOf(t)
	state.old = append(state.old, old)
	state.now = append(state.now, now)
	return c.Grow(old.Size() + now.Size())
}

func (t *Trigger) applies(c *Context, old, now types.Value) (bool, error) {
	if c.Session.AsReplica() {
		return false, nil
	}
	c.slots[t.Old] = old
	c.slots[t.New] = now
	return t.When.Passes(c)
}

func (t *Trigger) fire(c *Context, old, now types.Value) (types.Value, error) {
	c.firing = true
	defer func() { c.firing = false }()
	if env := c.Env; t.Def.HasTransitions() {
		outerOld, outerNew := env.OldRows, env.NewRows
		defer func() { env.OldRows, env.NewRows = outerOld, outerNew }()
		env.OldRows, env.NewRows = old.List(), now.List()
		old, now = types.Null, types.Null
	}
	return c.Session.Fire(c, t, old, now)
}

// queue has an AFTER trigger fire at the end of the statement, or of the transaction.
func (t *Trigger) queue(c *Context, old, now types.Value) error {
	if t.CollectsFor != nil {
		return c.collect(t.CollectsFor, old, now)
	}
	if ok, err := t.applies(c, old, now); !ok || err != nil {
		return err
	}
	o := DeferredCheck{trigger: t, values: []types.Value{old, now}}
	if !t.Def.Row {
		state := c.stateOf(t)
		state.queued++
		o.turn = state.queued
	}
	c.writes.deferredChecks = append(c.writes.deferredChecks, o)
	return c.Grow(96 + SizeOf(o.values))
}

// fireQueued fires an AFTER trigger whose time has come.
func (c *Context) fireQueued(o DeferredCheck) error {
	old, now := o.values[0], o.values[1]
	if !o.trigger.Def.Row {
		state := c.stateOf(o.trigger)
		if o.turn != state.queued {
			return nil
		}
		if state.old != nil {
			old, now = types.NewList(state.old), types.NewList(state.now)
			state.old, state.now = nil, nil
		}
	}
	_, err := o.trigger.fire(c, old, now)
	return err
}

// statementTriggers fires the plan's triggers FOR EACH STATEMENT that come before it, or queues the others.
func (c *Context) statementTriggers(p *Plan, before bool) (err error) {
	for _, t := range p.Triggers {
		var ok bool
		if !before && !t.Def.Before && !t.InWith {
			err = t.queue(c, types.Null, types.Null)
		} else if before && t.Def.Before && c.stateOf(t).queued == 0 {
			c.stateOf(t).queued++
			if ok, err = t.applies(c, types.Null, types.Null); ok {
				_, err = t.fire(c, types.Null, types.Null)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Context) queueAll(statementTriggers []*Trigger) error {
	for _, t := range statementTriggers {
		if err := t.queue(c, types.Null, types.Null); err != nil {
			return err
		}
	}
	return nil
}

// errSkipped says that a BEFORE trigger has returned NULL, so that the row is left alone and not counted.
var errSkipped = errors.New("a trigger has skipped the row")

// errOvertaken says that a subquery in SET has run a WITH query, which has written the row first. The row is then
// skipped too, since its old values and index entries are no more.
var errOvertaken = errors.New("the statement has written the row meanwhile")

func unlessSkipped(err error) error {
	if err == errSkipped || err == errOvertaken {
		return nil
	}
	return err
}

// rows returns OLD and NEW, which is the row in t.Row.
func (t *Target) rows(c *Context, event catalog.Event, was oldRow) (old, now types.Value) {
	if event != catalog.OnInsert {
		old = types.NewList(slices.Clone(was.values))
	}
	if event != catalog.OnDelete {
		now = types.NewList(slices.Clone(t.values(c)))
	}
	return old, now
}

// before fires the BEFORE triggers for a row, which may change it in t.Row.
func (t *Target) before(c *Context, event catalog.Event, was oldRow) error {
	if err := c.checkFirstChange(was, "updated"); err != nil { // PostgreSQL's word here, also for a DELETE
		return err
	}
	for _, trigger := range t.Triggers {
		if trigger.Event != event || !trigger.Def.Before {
			continue
		}
		if err := t.checkGiven(c, event, was); err != nil {
			return err
		}
		old, now := t.rows(c, event, was)
		if ok, err := trigger.applies(c, old, now); err != nil {
			return err
		} else if !ok {
			continue
		}
		result, err := trigger.fire(c, old, now)
		if err != nil {
			return err
		} else if result.IsNull() {
			return errSkipped
		} else if event != catalog.OnDelete {
			copy(t.values(c), result.List())
		}
		if event == catalog.OnUpdate {
			t.forgetGenerated(c, nil) // whatever the trigger has put there
		}
	}
	return nil
}

func (t *Target) checkGiven(c *Context, event catalog.Event, was oldRow) error {
	for i := 0; i < len(t.Given) && event != catalog.OnDelete; i++ {
		if t.keepsValueOf(c, was, t.Given[i]) {
			continue
		}
		if violated, err := t.Given[i].violated(c); err != nil {
			return err
		} else if violated {
			return t.Given[i].OutsideDomain()
		}
	}
	return nil
}

// foreignKeyTriggers is how the names begin of the triggers by which PostgreSQL enforces foreign keys.
const foreignKeyTriggers = "RI_ConstraintTrigger"

// after queues the AFTER triggers and the foreign keys' work for a row that has been staged, in order of name.
func (t *Target) after(c *Context, event catalog.Event, was oldRow, key base.Key) error {
	early := 0
	for early < len(t.Triggers) && t.Triggers[early].Def.Name <= foreignKeyTriggers {
		early++
	}
	if err := t.queueTriggers(c, t.Triggers[:early], event, was); err != nil {
		return err
	}
	if err := t.noteForeignKeys(c, event, was, key); err != nil {
		return err
	}
	if err := t.queueTriggers(c, t.Triggers[early:], event, was); err != nil {
		return err
	}
	return c.rowDone()
}

func (t *Target) queueTriggers(c *Context, triggers []*Trigger, event catalog.Event, was oldRow) error {
	for _, trigger := range triggers {
		if trigger.Event == event && !trigger.Def.Before {
			old, now := t.rows(c, event, was)
			if err := trigger.queue(c, old, now); err != nil {
				return err
			}
		}
	}
	return nil
}

// Instead fires a view's INSTEAD OF triggers for each row of its input, and emits those that no trigger skips.
type Instead struct {
	Input    Node
	View     *catalog.Table
	Triggers []*Trigger
	Old, New *Expr  // records; either may be NULL
	Row      []Slot // for what is returned: the new row as the triggers leave it, or else the old one
}

// Parts implements Node.
func (n *Instead) Parts() Parts {
	return Parts{Inputs: []Node{n.Input}, Exprs: []*Expr{n.Old, n.New}, Makes: n.Row}
}

// Run implements Node.
func (n *Instead) Run(c *Context, emit func() error) error {
	if c.Session.AsReplica() {
		return sqlerr.Unsupported("writing a view that has INSTEAD OF triggers, as a replica,")
	}
	return c.metered(n.Input).Run(c, func() error {
		old, err := n.Old.Eval(c)
		if err != nil {
			return err
		}
		now, err := n.New.Eval(c)
		if err != nil {
			return err
		}
		for _, t := range n.Triggers {
			result, err := t.fire(c, old, now)
			if err != nil || result.IsNull() {
				return err
			}
			if t.Event != catalog.OnDelete {
				now = result
			}
		}
		if now.IsNull() {
			now = old
		}
		for i, v := range now.List() {
			c.slots[n.Row[i]] = v
		}
		return emit()
	})
}
