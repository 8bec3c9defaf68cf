package exec

import (
	"bytes"
	"slices"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// To change or delete a row here is to compute some things again for values that it already has: its old index entries,
// the new ones that stay the same, and its domains' checks round a trigger. PostgreSQL calls no routine for those, so a
// writer there needs no EXECUTE for them. This file lets the session tell such calls from the others.

// Covers reports whether the running plan lists a need, and has been permitted: as a cursor's, or as a given one.
func (c *Context) Covers(permitted *Plan, need access.Need) bool {
	return c.plan != nil && (c.plan == permitted || c.plan == c.OfCursor) && slices.Contains(c.plan.Needs, need)
}

// Recomputing returns the table for whose stored values an expression is being evaluated again, or nil.
func (c *Context) Recomputing() *catalog.Table { return c.recomputing }

// noteIfUnchanged sets c.recomputing if the row in t.Row has an old row's very values in some columns. The caller clears it.
func (t *Target) noteIfUnchanged(c *Context, old oldRow, columns ...row.Column) {
	if old.key == "" || !c.plan.UsesRoutine {
		return
	}
	differs := func(id row.Column) bool {
		i := t.Table.Ordinal(id)
		return i >= 0 && !identical(t.Table.Columns[i], old.values[i], t.values(c)[i]) // a migration's column is not there yet
	}
	if !slices.ContainsFunc(columns, differs) {
		c.recomputing = t.Table
	}
}

// identical reports whether a column would store two values alike. Equal ones may not be, such as 1.0 and 1.00.
func identical(c *catalog.Column, a, b types.Value) bool {
	if a.IsNull() || b.IsNull() {
		return a.IsNull() == b.IsNull()
	}
	return bytes.Equal(row.Append(nil, c.Type.Field(c.ID, a)), row.Append(nil, c.Type.Field(c.ID, b)))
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
