package exec

import (
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Parent is a foreign key as its child table sees it. A child holds its parent's key with a lock that
// additions and other children share, so a hot parent does not make them take turns.
type Parent struct {
	Key          *catalog.ForeignKey
	Child, Table *catalog.Table
	Index        *catalog.Index
	// For each column of Index: where the child has it, and how it becomes the parent's type.
	Columns []int
	Casts   []types.Cast
	Types   []*types.Type
	Own     bool // Child is a partition of Table
	// Parts has a Parent for each partition of Table. PartKey says where Index has each column of the partition key.
	Parts   []*Parent
	PartKey []int
}

// Child is a foreign key as its parent table sees it.
type Child struct {
	catalog.Reference
	Parent  *catalog.Table // the key's, or one of its partitions
	Index   *catalog.Index
	Columns []int // where the parent has each of Key.ParentColumns
	// OnDelete and OnUpdate plan the action, on first use because cascades can go round in a circle. The
	// plan's input is the old and then the new values of Columns. For NO ACTION and RESTRICT, it returns the
	// old values that some child still has.
	OnDelete, OnUpdate Planner
	// Remaining plans NO ACTION, whatever the key's own actions are.
	Remaining Planner
}

// Planner returns a plan, which it may first have to make at the cost of the session whose Env it is given.
type Planner func(*types.Env) (*Plan, error)

// DeferredCheck is a constraint's or a trigger's work that waits for the end of the statement, or of the transaction.
type DeferredCheck struct {
	trigger *Trigger       // it must fire, for the two rows in values; or else
	index   *catalog.Index // key must be unique in this index of table; or else
	parent  *Parent        // the child row at key needs its parent; or else
	child   *Child         // key, in the parent's index, has gone, and its children must be seen to
	key     base.Key
	table   *catalog.Table
	update  bool
	atOnce  bool          // it is for the end of the statement, whatever its constraint says
	moved   bool          // the child row has only moved to another key, and refers to what it did before
	turn    int           // of a trigger for each statement: see statementTrigger.queued
	values  []types.Value // old, then new
}

// MayRunCode is false for the check of a unique key, which only reads its index.
func (o DeferredCheck) MayRunCode() bool { return o.trigger != nil || o.index == nil }

// Timing is what decides when a constraint is checked.
type Timing struct {
	ID                   catalog.ID // of the foreign key, the index or the trigger
	Table                catalog.ID // that it is on, since partitions share their parent's triggers
	Deferrable, Deferred bool
}

// Timing returns that of the constraint that the obligation comes from.
func (o DeferredCheck) Timing() Timing {
	switch {
	case o.trigger != nil:
		return Timing{o.trigger.Def.ID, o.trigger.Table.ID, o.trigger.Def.Deferrable, o.trigger.Def.Deferred}
	case o.index != nil:
		return Timing{o.index.ID, o.table.ID, true, o.index.Deferred}
	case o.parent != nil:
		return Timing{o.parent.Key.ID, o.parent.Child.ID, o.parent.Key.Deferrable, o.parent.Key.Deferred}
	}
	return Timing{o.child.Key.ID, o.child.Child.ID, o.child.Key.Deferrable, o.child.Key.Deferred}
}

// Table returns the one whose write has given rise to the obligation.
func (o DeferredCheck) Table() catalog.ID {
	switch {
	case o.trigger != nil:
		return o.trigger.Table.ID
	case o.index != nil:
		return o.table.ID
	case o.parent != nil:
		return o.parent.Child.ID
	}
	return o.child.Parent.ID
}

// Recompiled returns the obligation with its foreign key or its trigger compiled anew, and with its key where a load, a
// REINDEX or a change of groups has moved that. It returns false if a function returns nil, to say that this has gone.
func (o DeferredCheck) Recompiled(
	in *catalog.Snapshot, parent func(*Parent) *Parent, child func(*Child) *Child, trigger func(*Trigger) *Trigger,
) (DeferredCheck, bool) {
	switch was := o; {
	case o.index != nil:
		table := catalog.Get[*catalog.Table](in, o.table.ID)
		if table != nil && table.Index(o.index.ID) != nil { // it may have another name
			o.table, o.index = table, table.Index(o.index.ID)
			o.key = was.index.MovedKey(o.key, o.index)
		}
	case o.trigger != nil:
		o.trigger = trigger(o.trigger)
		return o, o.trigger != nil
	case o.parent != nil:
		o.parent = parent(o.parent)
		if o.parent != nil {
			o.key = was.parent.Child.Primary.MovedKey(o.key, o.parent.Child.Primary)
		}
		return o, o.parent != nil
	case o.child != nil:
		o.child = child(o.child)
		if o.child != nil {
			o.key = was.child.Index.MovedKey(o.key, o.child.Index)
		}
		return o, o.child != nil
	}
	return o, true
}

// TimingsNamed returns those of a table's constraints with a name. The tree is the table and then its partitions, whose
// copies of those constraints are included under their own names.
func TimingsNamed(tree []*catalog.Table, name string) (found []Timing) {
	var ids []catalog.ID
	for i, t := range tree {
		add := func(id, model catalog.ID, own string, deferrable bool) {
			if i == 0 && own == name || slices.Contains(ids, model) {
				ids = append(ids, id)
				found = append(found, Timing{ID: id, Table: t.ID, Deferrable: deferrable})
			}
		}
		for _, key := range t.ForeignKeys {
			add(key.ID, key.Model, key.Name, key.Deferrable)
		}
		for _, index := range t.AllIndexes() {
			if index.ConstraintID != 0 {
				add(index.ID, index.Model, index.Name, index.Deferrable)
			}
		}
		for _, trigger := range tree[0].Triggers { // these are not copied
			if trigger.Constraint {
				add(trigger.ID, trigger.ID, trigger.Name, trigger.Deferrable)
			}
		}
	}
	return found
}

func (o DeferredCheck) action() catalog.Action {
	switch {
	case o.child == nil:
		return catalog.NoAction
	case o.update:
		return o.child.Key.OnUpdate
	}
	return o.child.Key.OnDelete
}

// keyFor returns the key that a child row refers to, or none if a NULL exempts it.
func (p *Parent) keyFor(c *Context, values []types.Value) (base.Key, error) {
	if p.Parts != nil {
		if part, err := p.partFor(c, values); err != nil {
			return "", err
		} else if part != nil { // or else the key is in the partitioned table itself, which has no rows
			return part.keyFor(c, values)
		}
	}
	nulls := 0
	c.scratch = append(c.scratch[:0], p.Index.Prefix()...)
	for i, at := range p.Columns {
		v, err := p.Casts[i].Apply(c.Env, values[at])
		if err != nil {
			return "", err
		} else if v.IsNull() {
			nulls++
		}
		c.scratch = p.Index.AppendColumn(c.scratch, i, p.Types[i], v)
	}
	if nulls == 0 {
		if err := p.Index.Enforceable(); err != nil {
			return "", err
		}
		return base.Key(c.scratch), nil
	} else if p.Key.MatchFull && nulls < len(p.Columns) {
		return "", p.violation(c, "MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	return "", nil
}

// partFor returns the partition that would hold a child row's parent, or nil.
func (p *Parent) partFor(c *Context, values []types.Value) (_ *Parent, err error) {
	key := make([]types.Value, len(p.PartKey))
	for i, at := range p.PartKey {
		if key[i], err = p.Casts[at].Apply(c.Env, values[p.Columns[at]]); err != nil {
			return nil, err
		}
	}
	if i := p.Table.Partitioning.Find(key); i >= 0 {
		return p.Parts[i], nil
	}
	return nil, nil
}

func (p *Parent) violation(c *Context, detail string, args ...any) error {
	if p.Key.Adding {
		return catalog.ErrUnfinished
	}
	err := sqlerr.New(sqlerr.ForeignKeyViolation, "insert or update on table %q violates foreign key constraint %q", p.Child.Name, p.Key.Name)
	err.Table = p.Child.Name
	err.Constraint = p.Key.Name
	c.reveal(err, p.Child)
	return err.WithDetail(detail, args...)
}

// excuses reports whether a row that keeps its parent may move to another key unchecked. An old row may break a key that is
// NOT VALID. One that the transaction has written may have a check to come, which would look for it under its old key.
func (p *Parent) excuses(c *Context, oldKey base.Key) bool {
	if !p.Key.NotValid || p.Key.Adding || p.Key.Deferrable && c.Session.HasDeferred() {
		return false
	}
	return !c.Session.Txn().WrittenSince(0, oldKey)
}

// require asks that the parent of a row exist. For moved, see DeferredCheck.
func (p *Parent) require(c *Context, values []types.Value, rowKey base.Key, moved bool) error {
	if c.Session.AsReplica() {
		return nil
	}
	key, err := p.keyFor(c, values)
	halfNull := err != nil && sqlerr.From(err).Code == sqlerr.ForeignKeyViolation // the row may yet change
	if key == "" && !halfNull {
		return err
	}
	if halfNull || p.Table == p.Child || p.Own || c.writes.find(key) != nil || slices.Contains(c.plan.Cascades, p.Key.Parent) {
		// Asking now would assume that a row exists which this statement has removed, or may yet remove.
		c.writes.deferredChecks = append(c.writes.deferredChecks, DeferredCheck{parent: p, key: rowKey, moved: moved})
		return c.Grow(96)
	}
	q := question{parent: p, rowKey: rowKey, moved: moved, place: len(c.writes.deferredChecks)}
	c.ask(kv.Op{Kind: kv.Delta, Key: key, Delta: exists}, q)
	return nil
}

// noteOrphans records the referenced keys that a row gives up. Its new values are nil if it is deleted.
func (t *Target) noteOrphans(c *Context, old, now []types.Value) error {
	for _, child := range t.Children {
		hasNull := slices.ContainsFunc(child.Columns, func(i int) bool { return old[i].IsNull() })
		if hasNull || now != nil && child.keeps(c, old, now) || c.Session.AsReplica() {
			continue
		}
		o := DeferredCheck{child: child, update: now != nil, values: make([]types.Value, 2*len(child.Columns))}
		for i, at := range child.Columns {
			o.values[i] = old[at]
			if now != nil {
				o.values[len(child.Columns)+i] = now[at]
			}
		}
		c.scratch = append(c.scratch[:0], child.Index.Prefix()...)
		for position, part := range child.Index.Keys {
			at := t.Table.Ordinal(part.Column)
			c.scratch = child.Index.AppendColumn(c.scratch, position, t.Table.Columns[at].Type, old[at])
		}
		o.key = base.Key(c.scratch)
		c.writes.deferredChecks = append(c.writes.deferredChecks, o)
		if err := c.Grow(96 + SizeOf(o.values)); err != nil {
			return err
		}
	}
	return nil
}

// keeps reports whether a parent row's key is just as it was. An equal one is not enough: 1.0 becoming 1.00 cascades.
func (ch *Child) keeps(c *Context, old, now []types.Value) bool {
	return sameIn(ch.Columns, old, now) && !slices.ContainsFunc(ch.Columns, func(i int) bool {
		t := ch.Parent.Columns[i].Type
		return !t.KeyIsExact() && t.Format(c.Env, old[i]) != t.Format(c.Env, now[i])
	})
}

// rounds reports whether a child's column may fail to hold its parent's key exactly, without an error.
func (ch *Child) rounds() bool {
	for i, id := range ch.Key.Columns {
		own := ch.Child.Column(id).Type
		parents := ch.Parent.Columns[ch.Columns[i]].Type
		if !(own.IsInteger() && parents.IsInteger()) && (!own.Is(parents) || own.Mod != parents.Mod) {
			return true
		}
	}
	return false
}

// Settle meets obligations that were deferred.
func (c *Context) Settle(obligations []DeferredCheck) error {
	defer c.finish()
	c.writes.deferredChecks = slices.Clone(obligations)
	return c.settle(true)
}

// settle meets the statement's obligations in the order in which they arose, and then those that they have given rise
// to, as PostgreSQL does.
func (c *Context) settle(final bool) error {
	var moved []DeferredCheck // their parents may have moved or gone too, so they wait for every cascade
	for len(c.writes.deferredChecks) > 0 || moved != nil {
		var due []DeferredCheck
		for _, o := range c.writes.deferredChecks {
			switch {
			case !final && !o.atOnce && o.action() == catalog.NoAction && c.Session.Defer(o):
			case o.moved:
				moved = append(moved, o)
			default:
				due = append(due, o)
			}
		}
		c.writes.deferredChecks = nil
		if due == nil {
			due, moved = moved, nil
		}
		for len(due) > 0 {
			n := unordered(due)
			if err := c.meet(due[:n]); err != nil {
				return err
			}
			due = due[n:]
		}
	}
	return nil
}

// unordered returns how many of the first obligations may be met in any order. A trigger may look at anything, and a
// cascade may delete or change a child row before that has been checked.
func unordered(due []DeferredCheck) int {
	if due[0].trigger != nil {
		return 1
	}
	var checked, cascaded []catalog.ID // parent tables
	for i, o := range due {
		switch {
		case o.trigger != nil:
			return i
		case o.parent != nil:
			if slices.Contains(cascaded, o.parent.Key.Parent) {
				return i
			}
			checked = appendNew(checked, o.parent.Key.Parent)
		case o.action() != catalog.NoAction && o.action() != catalog.Restrict:
			if slices.Contains(checked, o.child.Key.Parent) {
				return i
			}
			cascaded = appendNew(cascaded, o.child.Key.Parent)
		}
	}
	return len(due)
}

func appendNew[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// meet fires one trigger, or meets some obligations of constraints. Those of one constraint go together, so that a
// cascade costs a few trips for each level and not for each row.
func (c *Context) meet(obligations []DeferredCheck) error {
	if obligations[0].trigger != nil {
		return c.fireQueued(obligations[0])
	}
	type kind struct {
		parent *Parent
		child  *Child
		index  *catalog.Index
		update bool
	}
	var kinds []kind
	groups := map[kind][]DeferredCheck{}
	for _, o := range obligations {
		k := kind{o.parent, o.child, o.index, o.update}
		if groups[k] == nil {
			kinds = append(kinds, k)
		}
		groups[k] = append(groups[k], o)
	}
	for _, k := range kinds {
		var err error
		if k.parent != nil {
			err = k.parent.recheck(c, groups[k])
		} else if k.index != nil {
			err = c.checkUnique(k.index, groups[k])
		} else {
			err = k.child.act(c, groups[k])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func getAll(c *Context, obligations []DeferredCheck) ([]kv.Op, error) {
	ops := make([]kv.Op, len(obligations))
	for i, o := range obligations {
		ops[i] = kv.Op{Kind: kv.Get, Key: o.key}
	}
	return ops, c.do(ops)
}

// recheck checks child rows as they now are.
func (p *Parent) recheck(c *Context, obligations []DeferredCheck) error {
	for chunk := range slices.Chunk(obligations, maxAsked) {
		children, err := getAll(c, chunk)
		if err != nil {
			return err
		}
		var ops []kv.Op
		var rows [][]types.Value
		for _, child := range children {
			if child.Row == nil {
				continue
			}
			values, err := p.Child.Values(child.Key, child.Row)
			if err != nil {
				return err
			}
			if key, err := p.keyFor(c, values); err != nil {
				return err
			} else if key != "" {
				ops = append(ops, kv.Op{Kind: kv.Delta, Key: key, Delta: exists})
				rows = append(rows, values)
			}
		}
		if err := c.do(ops); err != nil {
			return err
		}
		if i := slices.IndexFunc(ops, func(op kv.Op) bool { return !op.Done }); i >= 0 {
			return p.missing(c, rows[i])
		}
	}
	return nil
}

// missing returns the error for a child row that has no parent.
func (p *Parent) missing(c *Context, child []types.Value) error {
	var values []types.Value
	for _, id := range p.Key.Columns {
		values = append(values, child[p.Child.Ordinal(id)])
	}
	key := DescribeKey(c.Env, p.Child, p.Key.Columns, values)
	return p.violation(c, "Key %s is not present in table %q.", key, p.Table.Name)
}

// DescribeKey returns "(a, b)=(1, 2)".
func DescribeKey(env *types.Env, table *catalog.Table, columns []row.Column, values []types.Value) string {
	var names, texts []string
	for i, id := range columns {
		column := table.Column(id)
		names = append(names, column.Name)
		texts = append(texts, column.Type.Format(env, values[i]))
	}
	return "(" + strings.Join(names, ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}

// act runs the foreign key's action for parents that have gone.
func (ch *Child) act(c *Context, obligations []DeferredCheck) error {
	action := obligations[0].action()
	planner := ch.OnDelete
	if obligations[0].update {
		planner = ch.OnUpdate
	}
	run := func() error { return ch.runAction(c, action, planner, obligations) }
	if action == catalog.NoAction || action == catalog.Restrict {
		return run()
	}
	need := access.Need{Object: ch.Child, Privileges: access.Select | access.Update}
	if action == catalog.Cascade && !obligations[0].update {
		need.Privileges = access.Select | access.Delete
	}
	// As in PostgreSQL, the child's BEFORE triggers, defaults and checks run as its owner. Its AFTER triggers are only
	// queued here, and so run as whoever has made the statement.
	if err := c.Session.Cascade(need, run); err != nil {
		return err
	}
	// A default may be the very key that has gone, and a new key may be rounded to it. Such children have not changed,
	// so nothing has checked them.
	if action != catalog.SetDefault && !(action == catalog.Cascade && obligations[0].update && ch.rounds()) {
		return nil
	}
	return ch.runAction(c, catalog.NoAction, ch.Remaining, obligations)
}

func (ch *Child) runAction(c *Context, action catalog.Action, planner Planner, obligations []DeferredCheck) error {
	var replaced []kv.Op
	plan, err := planner(c.Env)
	if err == nil && action == catalog.NoAction {
		replaced, err = getAll(c, obligations)
	}
	if err != nil {
		return err
	}
	var input []types.Value
	for i, o := range obligations {
		if replaced == nil || replaced[i].Row == nil {
			input = append(input, o.values...)
		}
	}
	if input == nil {
		return nil
	}
	c.manyActions = len(obligations) > 1
	defer func() { c.manyActions = false }()
	err = c.run(plan, input, func() error {
		if !plan.ReturnsRows {
			return nil
		} else if ch.Key.Adding {
			return catalog.ErrUnfinished
		}
		var values []types.Value
		for _, column := range plan.Columns {
			values = append(values, c.slots[column.Slot])
		}
		var columns []row.Column
		for _, i := range ch.Columns {
			columns = append(columns, ch.Parent.Columns[i].ID)
		}
		err := sqlerr.New(sqlerr.ForeignKeyViolation, "update or delete on table %q violates foreign key constraint %q on table %q", ch.Parent.Name, ch.Key.Name, ch.Child.Name)
		err.Table = ch.Child.Name
		err.Constraint = ch.Key.Name
		c.reveal(err, ch.Parent)
		return err.WithDetail("Key %s is still referenced from table %q.", DescribeKey(c.Env, ch.Parent, columns, values), ch.Child.Name)
	})
	return err
}
