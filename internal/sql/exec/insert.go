package exec

import (
	"slices"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// Insert writes a row for each of its input's, and emits those that it wrote, in Target.Row.
type Insert struct {
	Input    Node
	Target   *Target
	Columns  []*Expr // the value of each column
	Conflict *OnConflict
}

// OnConflict is DO NOTHING, or DO UPDATE if it has Set.
type OnConflict struct {
	Existing, Excluded []Slot  // each consecutive
	Set                []*Expr // for each column; nil leaves it alone
	Where              *Expr
	Visible            *Expr // under policies, the start of Where: it fails if Existing is hidden from the user
	Updated            Slot  // is 0 for a row that was inserted, and 1 for one that was updated

	// Update is DO UPDATE as an update of its own. If it has a Commute, the only arbiter is the primary key.
	Update *Update
	// newness is above zero while more than about a quarter of the rows have been new. To take a new row for an
	// old one costs two trips more than a lock does.
	newness atomic.Int32
}

func (on *OnConflict) noteRow(isNew bool) {
	if n := on.newness.Load(); isNew {
		on.newness.Store(min(n+3, 16))
	} else if n > -16 {
		on.newness.Store(n - 1)
	}
}

// Parts implements Node.
func (n *Insert) Parts() Parts {
	p := Parts{Inputs: []Node{n.Input}, Exprs: n.Columns, Makes: append(slices.Clip(n.Target.Row), n.Target.OID)}
	if key := n.Target.MovesFrom.Key; key != nil {
		p.Exprs = append(slices.Clip(p.Exprs), key)
	}
	if on := n.Conflict; on != nil {
		p.Exprs, p.Makes = slices.Concat(p.Exprs, on.Set, []*Expr{on.Where}), slices.Concat(p.Makes, on.Existing, on.Excluded, []Slot{on.Updated})
	}
	return p
}

// Run implements Node.
func (n *Insert) Run(c *Context, emit func() error) error {
	if n.Conflict != nil {
		return n.upsert(c, emit)
	}
	if values := c.plainValues(n.Input); values != nil {
		return values.Run(c, func() error { return n.insertRow(c, emit) })
	}
	return c.metered(n.Input).Run(c, func() error { return n.insertRow(c, emit) })
}

func (n *Insert) insertRow(c *Context, emit func() error) error {
	t, err := n.propose(c)
	if err != nil {
		return unlessSkipped(err)
	}
	if err := t.insert(c); err != nil {
		return err
	}
	return emit()
}

// propose puts the next row in Target.Row, and returns the target that is to have it: for a partitioned table, a partition's.
func (n *Insert) propose(c *Context) (*Target, error) {
	if err := c.assign(n.Target.Row, n.Columns); err != nil {
		return nil, err
	}
	t, err := n.Target.partFor(c)
	if err != nil {
		return nil, err
	}
	if err := t.before(c, catalog.OnInsert, oldRow{}); err != nil {
		return nil, err
	}
	c.setStaging(true) // an upsert stages its rows only later
	return t, t.complete(c, catalog.OnInsert, oldRow{}, nil)
}

// proposals is rows that wait to learn whether they conflict.
type proposals struct {
	buffer
	ops      []kv.Op
	indirect []*catalog.Table // for each op, its table if its key is a secondary index's, and otherwise nil
	targets  []*Target        // of each row
	ends     []int            // of each row's ops
	returns  []types.Value    // Target.Row for each row, as its Commute left it
	named    map[base.Key]bool
}

// NoArbiter returns the error for an ON CONFLICT that no index fits.
func NoArbiter() error {
	return sqlerr.New(sqlerr.InvalidColumnReference,
		"there is no unique or exclusion constraint matching the ON CONFLICT specification")
}

// arbitrates reports whether one of a target's Arbiters is that under the session's settings.
func (c *Context) arbitrates(x *Index) bool { return x.IsInferred == nil || x.IsInferred(c.Env) }

func (n *Insert) upsert(c *Context, emit func() error) error {
	if all := n.Target.Arbiters; len(all) > 0 && !slices.ContainsFunc(all, c.arbitrates) {
		return NoArbiter()
	}
	kind := kv.Absent
	if n.Conflict.Set != nil || c.Session.Speculative() { // a look at the row beats the assumption that there is none
		kind = kv.Lock
	}
	var p proposals
	err := c.metered(n.Input).Run(c, func() error {
		t, err := n.propose(c)
		if err != nil {
			return unlessSkipped(err)
		}
		p.targets = append(p.targets, t)
		for _, index := range t.Arbiters {
			if !c.arbitrates(index) {
				continue
			}
			if err := index.Def.Enforceable(); err != nil {
				return err
			}
			if index.Def.Deferrable { // unless an earlier arbiter finds a conflict, insertUnopposed fails
				break
			}
			var key base.Key
			indirect := t.Table
			if index == t.Primary {
				key = t.rowKey(c, "")
				indirect = nil
			} else if e, err := t.entry(c, index, t.Table.Primary.Prefix()); err != nil {
				return err
			} else if e.unique {
				key = e.key
			}
			if key != "" {
				p.ops = append(p.ops, kv.Op{Kind: kind, Key: key})
				p.indirect = append(p.indirect, indirect)
			}
		}
		p.ends = append(p.ends, len(p.ops))
		if err := p.add(c, t.Row); err != nil {
			return err
		}
		if err := n.commute(c, &p); err != nil {
			return err
		}
		if p.rows < BatchRows && !c.plan.Calls { // a routine must see the rows before its own
			return nil
		}
		return n.decide(c, &p, emit)
	})
	if err != nil {
		return err
	}
	return n.decide(c, &p, emit)
}

// commute makes the last proposal's lock into a Change, if it can be one.
func (n *Insert) commute(c *Context, p *proposals) error {
	on := n.Conflict
	if on.Update == nil || on.Update.Commute == nil {
		return nil
	} else if p.named == nil {
		p.named = map[base.Key]bool{}
	}
	op := &p.ops[len(p.ops)-1]
	if !p.named[op.Key] && !c.writes.touched(op.Key) && on.newness.Load() <= 0 {
		copy(c.slots[on.Excluded[0]:], n.Target.values(c))
		*op = on.Update.Commute.op(c, on.Update, op.Key, on.Update.Commute.Pinned.recall(op.Key))
		op.OrLock = true
		op.LockIfDeclined = on.Where != nil
	}
	p.named[op.Key] = true
	p.returns = append(p.returns, n.Target.values(c)...)
	return p.charge(c, op.Delta.Size()) // each delta has its own copy of the values that it sets
}

// decide finds the conflicts of the proposed rows, and then inserts, updates or skips each.
func (n *Insert) decide(c *Context, p *proposals, emit func() error) error {
	if err := n.refuseHidden(c, p); err != nil {
		return err
	}
	guarded := n.Conflict.Set == nil && p.rows > 0 && p.targets[0].HidesRows
	c.withdrawChanges(p.ops)
	if err := c.claimKeys(p.ops, func(int) bool { return guarded }); err != nil {
		return err
	}
	if err := c.stageChanges(p.ops); err != nil {
		return err
	}
	holders, err := n.lockHolders(c, p)
	if err != nil {
		return err
	}
	start := 0
	for i, end := range p.ends {
		t := p.targets[i]
		if p.returns != nil {
			op := &p.ops[i]
			done := op.Kind == kv.Delta && op.Done
			n.Conflict.noteRow(!done && op.Row == nil)
			if done {
				copy(t.values(c), p.returns[i*len(t.Row):])
				c.slots[n.Conflict.Updated] = types.NewInt(1)
				start = end
				if err := c.emitChanged(op, emit); err != nil {
					return err
				}
				continue
			} else if op.Row == nil { // as the Lock that it stands for would have
				c.Session.Txn().WillLock(op.Key)
			}
		}
		if err := t.settleArbiters(c); err != nil {
			return err
		}
		p.load(c, t.Row, i)
		conflict := -1
		for j := start; j < end && conflict < 0; j++ {
			if earlier := c.writes.pending(p.ops[j].Key); earlier != nil && earlier.exists() || earlier == nil && p.ops[j].Row != nil {
				conflict = j
			} else if c.writes.find(p.ops[j].Key) == nil {
				err = c.stage(p.ops[j].Key, nil, vacant)
			}
		}
		written := conflict < 0
		c.slots[n.Conflict.Updated] = types.NewInt(1)
		if written {
			c.slots[n.Conflict.Updated] = types.NewInt(0)
		}
		start = end
		switch {
		case err != nil:
		case written:
			err = t.insertUnopposed(c)
		case n.Conflict.Set != nil:
			written, err = n.update(c, t, p.ops[conflict].Key, holders[conflict])
		}
		if written && err == nil {
			err = emit()
		}
		if err != nil {
			return err
		}
	}
	p.free(c)
	p.ops = p.ops[:0]
	p.indirect = p.indirect[:0]
	p.targets = p.targets[:0]
	p.ends = p.ends[:0]
	p.returns = nil
	p.named = nil
	return nil
}

// insertUnopposed inserts a row for which no arbiter has found a conflict. One that is deferrable cannot tell.
func (t *Target) insertUnopposed(c *Context) error {
	for _, index := range t.Arbiters {
		if index.Def.Deferrable {
			return t.errorAt(c, sqlerr.ObjectNotInPrerequisiteState, index.Def.Name,
				"ON CONFLICT does not support deferrable unique constraints as arbiters")
		}
	}
	return t.insert(c)
}

// lockHolders returns, for DO UPDATE, the locked row that holds each arbiter's key.
func (n *Insert) lockHolders(c *Context, p *proposals) ([]kv.Op, error) {
	if n.Conflict.Set == nil {
		return nil, nil
	}
	holders := slices.Clone(p.ops)
	var locks []kv.Op
	var at []int
	for i, op := range p.ops {
		if table := p.indirect[i]; op.Row != nil && table != nil {
			locks = append(locks, kv.Op{Kind: kv.Lock, Key: table.RowKeyOf(op.Key, op.Row)})
			at = append(at, i)
		}
	}
	err := c.do(locks)
	for i, lock := range locks {
		holders[at[i]] = lock
	}
	return holders, err
}

func (n *Insert) update(c *Context, t *Target, arbiter base.Key, holder kv.Op) (bool, error) {
	on := n.Conflict
	if c.writes.touched(arbiter) || c.writes.touched(holder.Key) || c.changedByTrigger(holder.Key) {
		return false, sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
			WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
	}
	copy(c.slots[on.Excluded[0]:], t.values(c))
	old := oldRow{holder.Key, c.slots[on.Existing[0]:][:len(on.Existing)]}
	misled := false // then the Change was declined for a reason that says nothing of the statement
	if m := on.Update.Commute; m != nil && m.Pinned != nil {
		m.Pinned.learn(holder.Key, holder.Row)
		misled = holder.Kind == kv.Delta && m.Pinned.misled(holder.Delta, holder.Row)
	}
	if holder.Kind == kv.Delta {
		// Only an error can do without the lock. As in PostgreSQL, a row that WHERE leaves alone is locked all the same.
		if !misled && !on.Update.declinedForLack(&holder) {
			if _, err := on.evaluate(c, t, holder, old); err != nil && !on.Update.needsLock(&holder, err) {
				return false, err
			}
		}
		locks := []kv.Op{{Kind: kv.Lock, Key: holder.Key}}
		if err := c.do(locks); err != nil {
			return false, err
		} else if locks[0].Row == nil {
			return false, kv.ErrConflict
		}
		holder = locks[0]
	}
	if ok, err := on.evaluate(c, t, holder, old); err != nil {
		return false, err
	} else if !ok { // the lock is all that it leaves
		c.retain(holder.Key)
		return false, nil
	}
	return true, t.write(c, old)
}

// evaluate computes the updated row, and reports whether there is to be one.
func (on *OnConflict) evaluate(c *Context, t *Target, holder kv.Op, old oldRow) (bool, error) {
	if err := t.Table.Decode(holder.Key, holder.Row, on.Existing, c.slots); err != nil {
		return false, err
	} else if ok, err := on.Where.Passes(c); !ok || err != nil {
		return false, err
	}
	err := t.compute(c, old, on.Set)
	return err == nil, unlessSkipped(err)
}
