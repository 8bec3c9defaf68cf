package session

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// PostgreSQL locks a cursor's row when it is fetched, and leaves out one that the transaction itself has changed or
// deleted since the cursor was opened. Here such a query runs to its end at once, so the cursor keeps the keys of its
// rows. Each fetch asks the transaction whether it has written those since.

// lockedRows is what a cursor with FOR UPDATE or FOR SHARE knows of the stored rows behind its own.
type lockedRows struct {
	session *Session
	keys    [][]types.Value // for each of the cursor's rows; NULL where an outer join found none
	opened  kv.Savepoint
}

// withLockedKeys returns a plan whose rows end with the keys that they lock.
func withLockedKeys(plan *exec.Plan) *exec.Plan {
	wider := *plan
	wider.Columns = slices.Clone(plan.Columns)
	for _, slot := range plan.LockedKeys {
		wider.Columns = append(wider.Columns, exec.Output{Type: types.Bytea, Slot: slot})
	}
	return &wider
}

// watchLockedRows takes the keys off the ends of rows that come from withLockedKeys.
func (c *cursor) watchLockedRows(s *Session, plan *exec.Plan) {
	if plan.LockedKeys == nil {
		return
	}
	c.locked = &lockedRows{session: s, opened: s.savepoint("").writes}
	for i, row := range c.rows {
		c.rows[i] = row[:len(plan.Columns)]
		c.locked.keys = append(c.locked.keys, row[len(plan.Columns):])
	}
}

// hasCursorOnRowsOf reports whether such a cursor keeps keys of a table, which a load would change.
func (ps *portals) hasCursorOnRowsOf(t *catalog.Table) bool {
	span := t.Primary.Span()
	isOfTable := func(key types.Value) bool { return !key.IsNull() && span.Contains(base.Key(key.Str())) }
	hasAny := func(keys []types.Value) bool { return slices.ContainsFunc(keys, isOfTable) }
	for _, p := range ps.s.txn.portals {
		if p.cursor != nil && p.cursor.locked != nil && slices.ContainsFunc(p.cursor.locked.keys, hasAny) {
			return true
		}
	}
	return false
}

func (l *lockedRows) changed(key types.Value) bool {
	return !key.IsNull() && l.session.Txn().WrittenSince(l.opened, base.Key(key.Str()))
}

// skipChanged removes changed rows from those that have not been fetched, until row n is one that has not changed.
func (c *cursor) skipChanged(n int64) {
	l := c.locked
	if l == nil {
		return
	}
	kept := int(c.position)
	next := int(c.position)
	defer func() {
		if kept < next {
			c.rows = slices.Delete(c.rows, kept, next)
			l.keys = slices.Delete(l.keys, kept, next)
		}
	}()
	for ; int64(kept) < n && next < len(c.rows); next++ {
		if !slices.ContainsFunc(l.keys[next], l.changed) {
			c.rows[kept] = c.rows[next]
			l.keys[kept] = l.keys[next]
			kept++
		}
	}
}
