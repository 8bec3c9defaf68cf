package exec

import (
	"bytes"

	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// Regenerate is the root of a plan that computes generated columns again, in some rows that were read beforehand. It
// locks and writes only those whose values change, and emits nothing.
type Regenerate struct {
	Target *Target
	Rows   []kv.Pair
	Old    []Slot // for a row as it is stored
	// Set has a NULL for each column that is to be computed again, and nil for the others.
	Set []*Expr
	// Kept is where Run counts, for each column that is Outdated and not in Set, the rows whose values differ.
	Kept []int
}

// Parts implements Node.
func (r *Regenerate) Parts() Parts { return Parts{} }

// Run implements Node.
func (r *Regenerate) Run(c *Context, _ func() error) error {
	t := r.Target
	var ops []kv.Op
	for _, pair := range r.Rows {
		changes, err := r.compare(c, pair)
		if err != nil {
			return err
		} else if changes {
			ops = append(ops, kv.Op{Kind: kv.Lock, Key: pair.Key})
		}
	}
	if ops == nil {
		return nil
	} else if err := c.do(ops); err != nil {
		return err
	}
	for _, op := range ops {
		if op.Row == nil { // it has been deleted since
			continue
		}
		if err := t.Table.Decode(op.Key, op.Row, r.Old, c.slots); err != nil {
			return err
		}
		if err := t.change(c, oldRow{op.Key, c.slots[r.Old[0]:][:len(r.Old)]}, r.Set); err != nil {
			return err
		}
	}
	return nil
}

// compare reports whether a row must be written, and counts the values that stay as they are though they differ.
func (r *Regenerate) compare(c *Context, pair kv.Pair) (changes bool, _ error) {
	t := r.Target
	if err := t.Table.Decode(pair.Key, pair.Row, t.Row, c.slots); err != nil {
		return false, err
	}
	values := t.values(c)
	stored := t.Table.AppendRow(nil, values)
	for i, column := range t.Table.Columns {
		if !column.Outdated || column.Generated == "" {
			continue
		}
		was := values[i]
		now, err := t.Generated[i].Eval(c)
		if err != nil {
			return false, err
		}
		values[i] = now
		same := bytes.Equal(stored, t.Table.AppendRow(c.scratch[:0], values))
		values[i] = was
		switch {
		case same && (!column.InKey() || !now.IsNull() && types.Compare(was, now) == 0):
		case r.Set[i] != nil:
			changes = true
		default:
			r.Kept[i]++
		}
	}
	return changes, nil
}
