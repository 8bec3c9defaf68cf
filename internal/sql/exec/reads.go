package exec

import (
	"slices"

	"regionfast/internal/sql/catalog"
)

// Read is some rows of one table that a statement has looked at, and that its transaction's commit will check.
type Read struct {
	Table   *catalog.Table
	Rows    int
	Keyed   bool // they were found by the values of an index's first columns
	Point   bool // by those of all its columns
	Whole   bool // the scan has no bound and no limit
	Changed bool // the statement updates or deletes rows of the table
}

// sweptRows stands for the rows of a sweep, which are many, and which nobody counts.
const sweptRows = 1 << 16

// noteRead tells the session of so many rows.
func (s *Scan) noteRead(c *Context, rows int) {
	if s.Lock || s.Stored != 0 || c.plan == nil || c.worker != nil {
		return
	}
	unbounded := s.isUnbounded(c)
	err := c.Session.NoteRead(Read{
		Table: s.Table, Rows: rows, Point: s.Point,
		Keyed:   !unbounded && (s.Search != nil || len(s.Ranges[0].Equal) > 0),
		Whole:   unbounded && s.Wanted == nil,
		Changed: slices.Contains(c.plan.Changes, s.Table),
	})
	if c.spoiled == nil {
		c.spoiled = err
	}
}

// isUnbounded reports whether this run of the scan has no keys to go by. A pattern gives none unless it has a fixed start.
func (s *Scan) isUnbounded(c *Context) bool {
	if s.Search != nil {
		return slices.ContainsFunc(s.Search.Arms, func(arm Arm) bool { return anyIsWhole(c, arm.Ranges) })
	}
	return len(s.Ranges) == 0 || anyIsWhole(c, s.Ranges)
}

// OnlyCall returns the routine that a plan calls, if it calls no other, and ends as soon as that has returned one row.
func (p *Plan) OnlyCall() *catalog.Routine {
	var calls []*Expr
	for n := p.Root; n != Node(OneEmptyRow); n = n.Parts().Inputs[0] {
		switch n.(type) {
		case *Project, *Expand:
		default:
			return nil
		}
		for _, e := range n.Parts().Exprs {
			if e.Contains(func(e *Expr) bool { return e.Op != Column && e.Op != Const && e.Op != Element }) {
				calls = append(calls, e)
			}
		}
	}
	if len(calls) != 1 || calls[0].ReturnsSet() {
		return nil
	} else if calls[0].Contains(func(e *Expr) bool { return e.Op == Query || e.Routine != nil && e != calls[0] }) {
		return nil
	}
	return calls[0].Routine
}
