package exec

import (
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// Barrier passes on the rows of a security_barrier view, or those that policies allow. It is in the plan only to keep
// the optimizer from moving a reader's conditions below it.
type Barrier struct {
	Input Node
	Err   error // if not nil, the input may not be read
}

// Parts implements Node.
func (b *Barrier) Parts() Parts { return Parts{Inputs: []Node{b.Input}} }

// Run implements Node.
func (b *Barrier) Run(c *Context, emit func() error) error {
	if b.Err != nil {
		return b.Err
	}
	return c.metered(b.Input).Run(c, emit)
}

// CallsForPolicy reports whether a routine is one that a policy of the running plan calls.
func (c *Context) CallsForPolicy(r *catalog.Routine) bool {
	return c.plan != nil && hasRoutine(c.plan.PolicyCalls, r)
}

// CallsForView reports whether a routine is among the ViewCalls of the running plan.
func (c *Context) CallsForView(r *catalog.Routine) bool {
	return c.plan != nil && hasRoutine(c.plan.ViewCalls, r)
}

// hasRoutine goes by IDs, since a call may have a copy of its routine for its arguments' types or collation.
func hasRoutine(list []*catalog.Routine, r *catalog.Routine) bool {
	return slices.ContainsFunc(list, func(other *catalog.Routine) bool { return other.ID == r.ID })
}

// A new row may have the key of one that is hidden. To lock that key would hold up the hidden row's owner until
// the transaction ends, even after an error, since a savepoint keeps locks. So there a key is read first.

// claimKeys is do for ops that lock the keys of new rows. Of those that are guarded, it only reads any that has a row.
// An optimistic run takes no lock before its commit, and so needs no care.
func (c *Context) claimKeys(ops []kv.Op, guarded func(i int) bool) error {
	var reads []kv.Op
	for i, op := range ops {
		if guarded(i) && !c.Session.Optimistic() {
			reads = append(reads, kv.Op{Kind: kv.Get, Key: op.Key})
		}
	}
	if reads == nil {
		return c.do(ops)
	} else if err := c.do(reads); err != nil {
		return err
	}
	var rest []kv.Op
	var positions []int
	for i, op := range ops {
		if guarded(i) {
			ops[i] = reads[0]
			reads = reads[1:]
		}
		if !guarded(i) || ops[i].Row == nil {
			op.OnlyVacant = guarded(i)
			rest = append(rest, op)
			positions = append(positions, i)
		}
	}
	err := c.do(rest)
	for j, op := range rest {
		ops[positions[j]] = op
	}
	return err
}

// refuseHidden fails DO UPDATE, before it has locked anything, if a proposed row meets one that is hidden.
func (n *Insert) refuseHidden(c *Context, p *proposals) error {
	on := n.Conflict
	if on.Visible == nil || len(p.ops) == 0 || c.Session.Optimistic() {
		return nil
	}
	found := make([]kv.Op, len(p.ops))
	for i, op := range p.ops {
		found[i] = kv.Op{Kind: kv.Get, Key: op.Key}
	}
	if err := c.do(found); err != nil {
		return err
	}
	var rows []kv.Op
	var tables []*catalog.Table
	proposal := 0
	for i, op := range found {
		for i >= p.ends[proposal] {
			proposal++
		}
		p.ops[i].OnlyVacant = op.Row == nil
		if op.Row == nil || c.writes.touched(op.Key) {
			continue
		}
		if table := p.indirect[i]; table != nil {
			op.Key = table.RowKeyOf(op.Key, op.Row)
		}
		rows = append(rows, kv.Op{Kind: kv.Get, Key: op.Key})
		tables = append(tables, p.targets[proposal].Table)
	}
	if err := c.do(rows); err != nil {
		return err
	}
	for i, op := range rows {
		if op.Row == nil {
			continue
		} else if err := tables[i].Decode(op.Key, op.Row, on.Existing, c.slots); err != nil {
			return err
		} else if _, err := on.Visible.Holds(c); err != nil {
			return err
		}
	}
	return nil
}
