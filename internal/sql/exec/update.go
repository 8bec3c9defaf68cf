package exec

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Source is where an UPDATE or a DELETE finds the rows to change.
type Source struct {
	Input Node
	// Scan is the scan of the target, which reads all columns into consecutive slots. It is somewhere
	// in Input, unless the Update is Direct.
	Scan *Scan
}

func (s *Source) old(c *Context) oldRow {
	old := oldRow{key: base.Key(c.slots[s.Scan.Key].Str())}
	if slots := s.Scan.Slots; len(slots) > 0 {
		old.values = c.slots[slots[0]:][:len(slots)]
	}
	return old
}

// each visits every row once, however often a join gives it, and has it locked.
func (s *Source) each(c *Context, visit func(oldRow) error) error {
	return c.metered(s.Input).Run(c, func() error {
		old := s.old(c)
		if c.changedByStatement(old.key) {
			return nil
		}
		if !s.Scan.Lock && !c.isFenced(old.key) {
			c.ask(kv.Op{Kind: kv.Lock, Key: old.key}, question{})
		}
		return visit(old)
	})
}

// Delete deletes rows, and emits each.
type Delete struct {
	Source
	Target *Target
}

// Parts implements Node.
func (d *Delete) Parts() Parts {
	return Parts{Inputs: []Node{d.Input}, Reads: append(slices.Clip(d.Scan.Slots), d.Scan.Key)}
}

// Run implements Node.
func (d *Delete) Run(c *Context, emit func() error) error {
	return d.each(c, func(old oldRow) error {
		if err := d.Target.erase(c, old); err != nil {
			return unlessSkipped(err)
		}
		return emit()
	})
}

// Update changes rows, and emits each as it now is, in Target.Row.
type Update struct {
	Source
	Target *Target
	Set    []*Expr // for each column; nil leaves it alone

	// Direct says that each row of Input names unique keys, through Scan's Ranges. The Update then
	// goes straight to those rows, with Commute if that is set and otherwise with a lock.
	Direct  bool
	Carry   []Slot // of Input
	Commute *Commute
	WhyNot  string // why there is no Commute, for EXPLAIN
}

// Parts implements Node.
func (u *Update) Parts() Parts {
	p := Parts{Inputs: []Node{u.Input}, Exprs: u.Set, Reads: append(slices.Clip(u.Scan.Slots), u.Scan.Key),
		Makes: append(slices.Clip(u.Target.Row), u.Target.OID)}
	if u.Direct {
		p.Inputs = append(p.Inputs, u.Scan)
	}
	return p
}

// compute fills t.Row with the updated row, and checks it.
func (t *Target) compute(c *Context, old oldRow, set []*Expr) error {
	if err := t.assign(c, old, set); err != nil {
		return err
	}
	return t.complete(c, catalog.OnUpdate, old, set)
}

// assign fills t.Row with the updated row, as the BEFORE triggers leave it.
func (t *Target) assign(c *Context, old oldRow, set []*Expr) (err error) {
	values := t.values(c)
	for i, e := range set {
		values[i] = old.values[i]
		if e != nil {
			if values[i], err = e.Eval(c); err != nil {
				return err
			}
		}
	}
	if c.changedByStatement(old.key) {
		return errOvertaken
	}
	if t.Generated == nil || !slices.ContainsFunc(t.Triggers, (*Trigger).mayChangeUpdate) {
		t.forgetGenerated(c, func(i int) bool { return set[i] != nil })
		return t.before(c, catalog.OnUpdate, old)
	}
	t.forgetGenerated(c, nil)
	return t.before(c, catalog.OnUpdate, old)
}

// forgetGenerated makes NULL of the generated columns that read an assigned one, or with nil of all, so that they will
// be computed. As in PostgreSQL the others stay, though after a change of type their expressions may give other values.
func (t *Target) forgetGenerated(c *Context, assigned func(position int) bool) {
	for i, e := range t.Generated {
		if e != nil && (assigned == nil || slices.ContainsFunc(t.GeneratedFrom[i], assigned)) {
			t.values(c)[i] = types.Null
		}
	}
}

func (u *Update) update(c *Context, old oldRow, emit func() error) error {
	if err := u.Target.change(c, old, u.Set); err != nil {
		return unlessSkipped(err)
	}
	return emit()
}

// Run implements Node.
func (u *Update) Run(c *Context, emit func() error) error {
	if !u.Direct {
		return u.each(c, func(old oldRow) error { return u.update(c, old, emit) })
	}
	b := c.takeDirectBatch()
	defer c.keepDirectBatch(b)
	var err error
	if values := c.plainValues(u.Input); values != nil {
		err = values.Run(c, func() error { return u.gather(c, b, emit) })
	} else {
		err = c.metered(u.Input).Run(c, func() error { return u.gather(c, b, emit) })
	}
	if err != nil {
		return err
	}
	return u.fire(c, b, emit)
}

// gather takes in a row of the input, and makes the trip once the batch is full.
func (u *Update) gather(c *Context, b *directBatch, emit func() error) error {
	if err := u.aim(c, b); err != nil || len(b.ops) < BatchRows {
		return err
	}
	return u.fire(c, b, emit)
}

// takeDirectBatch returns an empty batch. One update may run inside another, so each has its own until it ends.
func (c *Context) takeDirectBatch() *directBatch {
	b := c.spareBatch
	c.spareBatch = nil
	if b == nil {
		b = new(directBatch)
	}
	b.ops = b.room.ops[:0]
	b.inputs = b.room.inputs[:0]
	return b
}

func (c *Context) keepDirectBatch(b *directBatch) {
	*b = directBatch{}
	c.spareBatch = b
}

// maxChangeBytes is more than a transaction can commit. Each change has its own copy of the values that it sets, and
// one input row may name any number of keys, so the transaction would hear of them too late to stop the statement.
const maxChangeBytes = 256 << 20

// directBatch is the keys that a Direct update is about to go to.
type directBatch struct {
	buffer      // rows of the input
	ops         []kv.Op
	inputs      []int             // the row that each op comes from
	returns     []types.Value     // Target.Row for each op, if the Commute has Returning
	aimed       map[base.Key]bool // the keys of ops, once there are several
	changeBytes int               // of the changes in all ops so far
	room        struct {
		ops    [1]kv.Op
		inputs [1]int
		spans  [1]base.Span
	}
}

// aim adds the keys that the input's row names.
func (u *Update) aim(c *Context, b *directBatch) error {
	spans, err := u.Scan.spans(c, b.room.spans[:0])
	if err == nil && u.Scan.Index != u.Scan.Table.Primary {
		spans, err = u.Scan.rowKeys(c, spans)
	}
	if err == nil {
		err = b.charge(c, spanBytes(spans...))
	}
	if err != nil {
		return err
	}
	selects, rejects := u.Scan.selects(c), u.Scan.rejects(c)
	for _, span := range spans {
		if c.changedByStatement(span.Start) {
			continue
		}
		op := kv.Op{Kind: kv.Lock, Key: span.Start}
		// A row that is named twice must be updated only once, so the second time only reads it.
		if m := u.Commute; m != nil && (len(m.Adds) > 0 || c.Session.Optimistic()) && !b.repeats(op.Key) {
			op = m.op(c, u, op.Key, m.Pinned.recall(op.Key))
		}
		op.Selects, op.Rejects = selects, rejects
		if err := b.countChange(c, op.Delta.Size()); err != nil {
			return err
		}
		b.ops = append(b.ops, op)
		b.inputs = append(b.inputs, b.rows)
		if u.Commute != nil && u.Commute.Returning {
			b.returns = append(b.returns, u.Target.values(c)...)
		}
	}
	return b.add(c, u.Carry)
}

// countChange charges the statement for one op's copy of the values that it sets, until the batch is freed.
func (b *directBatch) countChange(c *Context, bytes int) error {
	b.changeBytes += bytes
	if b.changeBytes > maxChangeBytes {
		return kv.ErrTooLarge
	}
	return b.charge(c, bytes)
}

func (b *directBatch) repeats(key base.Key) bool {
	if len(b.ops) == 0 {
		return false
	}
	if b.aimed == nil {
		b.aimed = map[base.Key]bool{b.ops[0].Key: true}
	}
	seen := b.aimed[key]
	b.aimed[key] = true
	return seen
}

// fire makes the trip, and finishes each row.
func (u *Update) fire(c *Context, b *directBatch, emit func() error) error {
	c.withdrawChanges(b.ops)
	if err := c.do(b.ops); err != nil {
		return err
	}
	if err := c.readOriginals(b.ops); err != nil {
		return err
	}
	if err := c.stageChanges(b.ops); err != nil {
		return err
	}
	for i := range b.ops {
		b.load(c, u.Carry, b.inputs[i])
		var err error
		if op := &b.ops[i]; op.Kind != kv.Delta || !op.Done {
			err = u.finish(c, op, emit)
		} else {
			if u.Commute.Returning {
				copy(u.Target.values(c), b.returns[i*len(u.Target.Row):])
			}
			err = c.emitChanged(op, emit)
		}
		if err != nil {
			return err
		}
	}
	if b.rows > 0 {
		b.load(c, u.Carry, b.rows-1)
	}
	b.free(c)
	b.ops = b.ops[:0]
	b.inputs = b.inputs[:0]
	b.returns = b.returns[:0]
	b.aimed = nil
	return nil
}

// withdrawChanges makes locks of the changes to rows that the statement has written since they were built. A subquery
// may have run a WITH query meanwhile.
func (c *Context) withdrawChanges(ops []kv.Op) {
	for i, op := range ops {
		if op.Kind == kv.Delta && c.writes.touched(op.Key) {
			ops[i] = kv.Op{Kind: kv.Lock, Key: op.Key}
		}
	}
}

// stageChanges notes the changes that are done, before any row's RETURNING can run a WITH query.
func (c *Context) stageChanges(ops []kv.Op) error {
	for i := 1; i < len(ops); i++ { // the first is staged as it is emitted
		if ops[i].Kind == kv.Delta && ops[i].Done {
			if err := c.stage(ops[i].Key, nil, changed); err != nil {
				return err
			}
		}
	}
	return nil
}

// finish updates a row in the ordinary way. For a Change that was declined, that gives PostgreSQL's
// error or no row; if it comes to a write after all, the row must first be locked.
func (u *Update) finish(c *Context, op *kv.Op, emit func() error) error {
	if op.Row == nil || c.changedByStatement(op.Key) {
		return nil
	}
	if m := u.Commute; m != nil && m.Pinned != nil {
		if pinned := m.Pinned.learn(op.Key, op.Row); op.Kind == kv.Delta && m.Pinned.misled(op.Delta, op.Row) {
			return u.again(c, m.op(c, u, op.Key, pinned), emit)
		}
	}
	if u.declinedForLack(op) {
		return u.again(c, kv.Op{Kind: kv.Lock, Key: op.Key, Selects: op.Selects, Rejects: op.Rejects}, emit)
	}
	if ok, err := u.Scan.load(c, op.Key, op.Row); !ok {
		return err
	}
	if op.Kind == kv.Lock {
		return u.update(c, u.old(c), emit)
	}
	if err := u.Target.compute(c, u.old(c), u.Set); err != nil && !u.needsLock(op, err) {
		return unlessSkipped(err)
	}
	return u.again(c, kv.Op{Kind: kv.Lock, Key: op.Key}, emit)
}

// again goes to a row once more, with another change or a lock.
func (u *Update) again(c *Context, next kv.Op, emit func() error) error {
	ops := []kv.Op{next}
	if err := c.do(ops); err != nil {
		return err
	}
	switch op := &ops[0]; {
	case op.Kind == kv.Lock:
	case op.Done:
		return c.emitChanged(op, emit)
	case op.Row != nil && u.Commute.Pinned.misled(op.Delta, op.Row):
		return u.again(c, kv.Op{Kind: kv.Lock, Key: op.Key}, emit)
	}
	return u.finish(c, &ops[0], emit)
}

// rowKeys turns keys of a unique index into those of their rows. It does not read the rows, which may be busy.
func (s *Scan) rowKeys(c *Context, entries []base.Span) (rows []base.Span, _ error) {
	if _, err := c.Session.Txn().Snapshot(c.ctx(), s.Table.Written); err != nil {
		return nil, err
	}
	ops := make([]kv.Op, len(entries))
	for i, entry := range entries {
		ops[i] = s.Index.Get(entry.Start)
	}
	err := c.do(ops)
	for _, op := range ops {
		if op.Row != nil {
			rows = append(rows, base.Span{Start: s.Table.RowKeyOf(op.Key, op.Row)})
		}
	}
	return rows, err
}
