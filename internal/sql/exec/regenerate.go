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
		if c.writes.touched(op.Key) { // an earlier row wants this one's key
			return t.duplicate(c, t.Primary, op.Key, op.Row)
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

// compare reports whether a row must be written.
func (r *Regenerate) compare(c *Context, pair kv.Pair) (bool, error) {
	t := r.Target
	if err := t.Table.Decode(pair.Key, pair.Row, t.Row, c.slots); err != nil {
		return false, err
	}
	values := t.values(c)
	stored := t.Table.AppendRow(nil, values)
	for i, column := range t.Table.Columns {
		if r.Set[i] == nil {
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
		if !same || column.InKey() && (now.IsNull() || types.Compare(was, now) != 0) {
			return true, nil
		}
	}
	return false, nil
}
