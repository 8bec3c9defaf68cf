package exec

import (
	"bytes"
	"slices"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// To change or delete a row here is to compute some things again for values that it already has: its old index entries,
// the new ones that stay the same, and its domains' checks round a trigger. PostgreSQL calls no routine for those, so a
// writer there needs no EXECUTE for them. This file lets the session tell such calls from the others.

// Runs reports whether the Context is running a plan, which may be nil.
func (c *Context) Runs(p *Plan) bool { return p != nil && c.plan == p }

// Recomputing returns the table for whose stored values an expression is being evaluated again, or nil.
func (c *Context) Recomputing() *catalog.Table { return c.recomputing }

// noteIfUnchanged sets c.recomputing if the row in t.Row has an old row's very values in some columns. The caller clears it.
func (t *Target) noteIfUnchanged(c *Context, old oldRow, columns ...row.Column) {
	if old.key == "" || !c.plan.UsesRoutine {
		return
	}
	differs := func(id row.Column) bool {
		i := t.Table.Ordinal(id)
		if i < 0 { // only a migration has it yet
			return false
		}
		was, now := old.values[i], t.values(c)[i]
		if was.IsNull() || now.IsNull() {
			return was.IsNull() != now.IsNull()
		}
		of := t.Table.Columns[i].Type
		return !bytes.Equal(row.Append(nil, of.Field(id, was)), row.Append(nil, of.Field(id, now)))
	}
	if !slices.ContainsFunc(columns, differs) {
		c.recomputing = t.Table
	}
}

// violates reports whether the row in t.Row, which takes the place of old, fails a check.
func (t *Target) violates(c *Context, check Check, old oldRow) (bool, error) {
	if check.Domain != nil {
		t.noteIfUnchanged(c, old, t.Table.Columns[check.Column].ID)
	}
	v, err := check.Expr.Eval(c)
	c.recomputing = nil
	return err == nil && !v.IsNull() && !v.Bool(), err
}
