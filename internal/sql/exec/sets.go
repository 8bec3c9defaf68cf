package exec

import (
	"slices"
)

// SetKind says how a SetOp combines its sides.
type SetKind uint8

// The set operations.
const (
	Union SetKind = iota
	Intersect
	Except
)

// Side is an input, and the slots in which it leaves its columns.
type Side struct {
	Node  Node
	Slots []Slot
}

// run runs the side with its columns copied to out.
func (s Side) run(c *Context, out []Slot, emit func() error) error {
	return c.metered(s.Node).Run(c, func() error {
		for i, slot := range s.Slots {
			c.slots[out[i]] = c.slots[slot]
		}
		return emit()
	})
}

// SetOp is UNION ALL, INTERSECT ALL or EXCEPT ALL. The planner adds a Distinct for the other forms.
type SetOp struct {
	Kind        SetKind
	Left, Right Side
	Slots       []Slot
}

// Parts implements Node.
func (s *SetOp) Parts() Parts {
	return Parts{Inputs: []Node{s.Left.Node, s.Right.Node}, Reads: slices.Concat(s.Left.Slots, s.Right.Slots), Makes: s.Slots}
}

// Run implements Node.
func (s *SetOp) Run(c *Context, emit func() error) error {
	if s.Kind == Union {
		if err := s.Left.run(c, s.Slots, emit); err != nil {
			return err
		}
		return s.Right.run(c, s.Slots, emit)
	}
	var right keySet
	var counts []int
	defer right.free(c)
	err := c.metered(s.Right.Node).Run(c, func() error {
		if err := right.encodeSlots(c, s.Right.Slots); err != nil {
			return err
		}
		n, added, err := right.add(c)
		if added {
			counts = append(counts, 0)
		}
		counts[n]++
		return err
	})
	if err != nil {
		return err
	}
	return s.Left.run(c, s.Slots, func() error {
		if err := right.encodeSlots(c, s.Slots); err != nil {
			return err
		}
		n, matched := right.find()
		matched = matched && counts[n] > 0
		if matched {
			counts[n]--
		}
		if matched != (s.Kind == Intersect) {
			return nil
		}
		return emit()
	})
}

// CTE is a query whose rows are kept for those that read it. One with no Node is filled from outside:
// by a Recursive, or, in cache 0, by the input of Context.Run.
type CTE struct {
	Side
	Name  string
	Cache int
	// Marker, if not 0, is a slot that readers pretend to read. It says that the rows can differ from one
	// time to the next, so that a subquery which reads them is not taken for a constant.
	Marker   Slot
	Modifies bool
	Triggers []*Trigger // see Trigger.InWith
	Lazy     bool       // it is run only as far as it is read: see lazy.go
}

func (t *CTE) rows(c *Context) (*buffer, error) {
	if rows, ok := c.caches[t.Cache].(*buffer); ok || t.Node == nil {
		return rows, nil
	}
	rows := new(buffer)
	c.caches[t.Cache] = rows
	err := c.metered(t.Node).Run(c, func() error { return rows.add(c, t.Slots) })
	if err == nil {
		err = c.queueAll(t.Triggers)
	}
	if t.Modifies {
		c.spoil(err)
	}
	if err != nil { // as in a rehearsal, after which it runs again
		rows.free(c)
		c.caches[t.Cache] = nil
	}
	return rows, err
}

// With gives CTEs to a query. Those that modify a table run even if nothing reads them.
type With struct {
	CTEs     []*CTE
	Body     Node
	Triggers []*Trigger // of Body: see Trigger.InWith
}

// Parts implements Node.
func (w *With) Parts() Parts {
	p := Parts{Inputs: []Node{w.Body}}
	for _, cte := range w.CTEs {
		p.Inputs = append(p.Inputs, cte.Node)
		p.Reads = append(p.Reads, cte.Slots...)
		p.Makes = append(p.Makes, cte.Marker)
	}
	return p
}

// Run implements Node.
func (w *With) Run(c *Context, emit func() error) error {
	for _, cte := range w.CTEs {
		if rows, ok := c.caches[cte.Cache].(*buffer); ok && cte.Marker != 0 {
			rows.free(c)
			c.caches[cte.Cache] = nil
		}
	}
	defer func() {
		for _, cte := range w.CTEs {
			if cte.Lazy && cte.Marker != 0 {
				c.dropLazy(cte.Cache)
			}
		}
	}()
	if err := c.metered(w.Body).Run(c, emit); err != nil {
		return err
	}
	if err := c.queueAll(w.Triggers); err != nil {
		return err
	}
	for _, cte := range slices.Backward(w.CTEs) {
		if cte.Modifies {
			if _, err := cte.rows(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// CTEScan reads a CTE.
type CTEScan struct {
	CTE   *CTE
	Slots []Slot
}

// Parts implements Node.
func (s *CTEScan) Parts() Parts { return Parts{Reads: []Slot{s.CTE.Marker}, Makes: s.Slots} }

// Run implements Node.
func (s *CTEScan) Run(c *Context, emit func() error) error {
	if s.CTE.Lazy {
		return s.runLazily(c, emit)
	}
	rows, err := s.CTE.rows(c)
	if err != nil || rows == nil {
		return err
	} else if s.CTE.Node != nil || c.plan == nil || c.plan.Command != "COPY" {
		return rows.replay(c, s.Slots, emit)
	}
	c.InputRow = 0
	err = rows.replay(c, s.Slots, func() error {
		c.InputRow++
		return emit()
	})
	if err == nil {
		c.InputRow = 0
	}
	return err
}

// Recursive is the UNION of a recursive CTE: Step is run on the rows of the last round, which it reads
// from Work, until it gives none.
type Recursive struct {
	Seed, Step Side
	Work       *CTE
	All        bool
	Slots      []Slot
}

// Parts implements Node.
func (r *Recursive) Parts() Parts {
	return Parts{Inputs: []Node{r.Seed.Node, r.Step.Node}, Reads: slices.Concat(r.Seed.Slots, r.Step.Slots),
		Makes: append(slices.Clip(r.Slots), r.Work.Marker)}
}

// Run implements Node.
func (r *Recursive) Run(c *Context, emit func() error) error {
	var seen keySet
	last := new(buffer)
	next := new(buffer)
	defer func() { seen.free(c); last.free(c); next.free(c) }()
	for side := r.Seed; ; side = r.Step {
		err := side.run(c, r.Slots, func() error {
			if !r.All {
				if err := seen.encodeSlots(c, r.Slots); err != nil {
					return err
				}
				if _, added, err := seen.add(c); !added || err != nil {
					return err
				}
			}
			if err := next.add(c, r.Slots); err != nil {
				return err
			}
			return emit()
		})
		if err != nil || next.rows == 0 {
			return err
		}
		last.free(c)
		last, next = next, last
		c.caches[r.Work.Cache] = last
	}
}
