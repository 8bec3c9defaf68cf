package exec

import (
	"errors"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// A routine's statements run in the middle of the statement that called it, each in a Context of its own. In
// PostgreSQL they see the rows that the outer one has written so far, and the outer one never sees theirs. A
// transaction here has only one version of each row, so:
//
//   - The outer statement's staged writes are handed to the transaction early, if an inner one uses their table.
//   - The planner has the outer statement read its rows before it calls anything that may write.
//   - A routine that is not volatile reads with all that the outer statement has caused to be written out of sight.
//     A volatile one that it calls sees that again.
//   - A trigger may write the table that the outer statement is changing: see twice.go.
//   - Where that is not enough, because it has yet to read a table that has been written meanwhile, or is itself
//     updating a table that a function writes, the statement fails with 0A000.

// maxNesting bounds the calls within calls.
const maxNesting = 200

// usualNesting is enough for a function that calls another, whose statement fires a trigger.
const usualNesting = 3

// A call that is deeper than freeNesting has no free memory at all, and counts callBytes for its stack.
const freeNesting, callBytes = 8, 8 << 10

// nesting is a Context's place among those that are running.
type nesting struct {
	plan     *Plan // while its operators run
	firing   bool  // a trigger is running
	outer    *Context
	depth    int
	height   int              // of the running plan and those around it: see MaxHeight
	volatile bool             // its routine may write, and sees what the outer statement has written
	dirty    []*catalog.Table // what has been written behind the plan's back
	clean    kv.Savepoint     // the transaction's writes before the first of those
	hiding   bool             // the writes since then are out of sight

	reentered bool              // a trigger has written one of the plan's Changes
	displaced map[base.Key]bool // see noteDisplaced
	// manyActions says that the plan is a foreign key's action for several parents. In PostgreSQL each has a statement of
	// its own, which sees what the triggers of the earlier ones have written.
	manyActions bool
}

// Inner returns a Context for the statements of a routine that this one calls.
func (c *Context) Inner(volatile bool) (*Context, error) {
	if c.depth == maxNesting {
		return nil, ErrTooDeep().WithDetail("Functions may call each other %d deep.", maxNesting)
	}
	inner := &Context{Env: c.Env, Session: c.Session, Freer: c.Freer, nesting: nesting{outer: c, depth: c.depth + 1, volatile: volatile}}
	inner.share.Small = inner.depth > usualNesting // or the free memory of each level would add up
	inner.share.Whole = inner.depth > freeNesting
	return inner, nil
}

// Running reports whether the Context is in the middle of a plan.
func (c *Context) Running() bool { return c.plan != nil }

// OnlyInProcedures reports whether every statement around the Context is a CALL or a DO, which reads no table.
func (c *Context) OnlyInProcedures() bool {
	for c = c.outer; c != nil; c = c.outer {
		if c.plan == nil || c.plan.Command != "CALL" && c.plan.Command != "DO" || c.plan.Stored() {
			return false
		}
	}
	return true
}

// MayWrite fails unless every routine around the Context is volatile.
func (c *Context) MayWrite(command string) error {
	for ; c.outer != nil; c = c.outer {
		if !c.volatile {
			return sqlerr.New(sqlerr.FeatureNotSupported, "%s is not allowed in a non-volatile function", command)
		}
	}
	return nil
}

// admit readies the statements around this Context for a plan to run in it.
func (c *Context) admit(p *Plan) error {
	var seer *Context // the innermost volatile one, which sees the writes of all around it
	for ; c.outer != nil; c = c.outer {
		o := c.outer
		if seer == nil && c.volatile {
			seer = c
		}
		if o.plan == nil || seer == nil {
			continue
		} else if !c.volatile {
			if err := o.showThrough(seer, p); err != nil {
				return err
			}
			continue
		}
		if o.ReadAhead != nil {
			o.ReadAhead.noteReads(p)
		}
		for _, table := range p.Targets {
			if !slices.Contains(o.plan.Changes, table) {
				continue
			} else if !o.firing || o.manyActions || !slices.Contains(o.plan.Reentrant, table) {
				return sqlerr.Unsupported("writing %q from a function, while the statement that called it is changing rows of that table,", table.Name).
					WithHint("Use an AFTER trigger, or a FOR loop.")
			}
			o.reentered = true
		}
		o.soil(p.Targets)
		if slices.ContainsFunc(o.plan.Targets, func(t *catalog.Table) bool { return slices.Contains(p.Uses, t) }) {
			if err := o.handOver(); err != nil {
				return &OuterError{err, o}
			}
		}
	}
	return nil
}

// showThrough lets a plan see the statement's writes, when its volatile routine has been called by one that is not. The
// plans in between must not see them, and a transaction cannot show both versions at once.
func (c *Context) showThrough(seer *Context, p *Plan) error {
	written := c.dirty
	if len(c.writes.list) > c.writes.handed {
		written = slices.Concat(written, c.plan.Targets)
	}
	usedBy := func(p *Plan) bool {
		return p != nil && slices.ContainsFunc(written, func(t *catalog.Table) bool { return slices.Contains(p.Uses, t) })
	}
	if !usedBy(p) {
		return nil
	}
	for between := seer.outer; between != c; between = between.outer {
		if !between.volatile && usedBy(between.plan) {
			return sqlerr.Unsupported("reading a statement's writes in a volatile function, while a STABLE one that calls it is reading those tables,").
				WithHint("Declare the function STABLE if it only reads.")
		}
	}
	if err := c.handOver(); err != nil {
		return &OuterError{err, c}
	}
	return nil
}

// OuterError is the error of a statement that came to light while a routine that it had called was running. No handler
// within that routine may catch it, but one around the statement may.
type OuterError struct {
	cause error
	owner *Context
}

func (e *OuterError) Error() string { return e.cause.Error() }

func (e *OuterError) Unwrap() error { return e.cause }

// reclaim returns an OuterError as it was, if it has come back to its own statement, and any other error as it is.
func (c *Context) reclaim(err error) error {
	if e, ok := errors.AsType[*OuterError](err); ok && e.owner == c {
		return e.cause
	}
	return err
}

// hideLaterWrites lets a plan of a routine that is not volatile see the tables as its calling statement does, until
// show is called. It returns nil if there is nothing to hide.
func (c *Context) hideLaterWrites(p *Plan) (show func() error) {
	o := c
	for o.outer != nil && !o.volatile {
		o = o.outer
	}
	used := func(t *catalog.Table) bool { return slices.Contains(p.Uses, t) }
	if o == c || o.hiding || !slices.ContainsFunc(o.dirty, used) {
		return nil
	}
	o.hiding = true
	showWrites := c.Session.Txn().Hide(o.clean)
	return func() error {
		o.hiding = false
		return showWrites()
	}
}

func (c *Context) soil(tables []*catalog.Table) {
	if c.dirty == nil && tables != nil {
		c.clean = c.Session.Txn().Savepoint()
	}
	if c.dirty == nil && len(tables) > 0 {
		c.dirty = slices.Clip(tables) // which is shared, and only ever appended to
	}
	for _, t := range tables {
		if !slices.Contains(c.dirty, t) {
			c.dirty = append(c.dirty, t)
		}
	}
}

// unsoiled fails if reading a table now could show the statement rows that were written after it began.
func (c *Context) unsoiled(t *catalog.Table) error {
	if !slices.Contains(c.dirty, t) {
		return nil
	}
	return sqlerr.Unsupported("reading %q in a statement, after a function that it called has written that table or read the statement's own writes,", t.Name).
		WithHint("Declare the function STABLE if it only reads. Otherwise call it from a FOR loop.")
}

func (c *Context) whileUnsoiled(t *catalog.Table, emit func() error) func() error {
	return func() error {
		if err := emit(); err != nil {
			return err
		}
		return c.unsoiled(t)
	}
}

// handOver gives the transaction what has been staged so far.
func (c *Context) handOver() error {
	w := &c.writes
	if err := c.answer(); err != nil || len(w.list) == w.handed {
		return err
	}
	c.soil(c.plan.Targets)
	c.putStaged(nil) // a statement that calls a routine makes no additions
	w.handed = len(w.list)
	return nil
}

// Mark returns a function for when the transaction has been rolled back to this moment. The statements around the
// Context then take back what they have handed over since.
func (c *Context) Mark() (undo func()) {
	var handed []int
	for o := c.outer; o != nil; o = o.outer {
		handed = append(handed, o.writes.handed)
	}
	return func() {
		for i, o := 0, c.outer; o != nil; i, o = i+1, o.outer {
			o.writes.handed = handed[i]
			if o.dirty != nil {
				o.clean = min(o.clean, c.Session.Txn().Savepoint())
			}
		}
	}
}

// Busy reports whether a statement around the Context is using a stored table, which rules out schema changes.
func (c *Context) Busy() bool {
	for c = c.outer; c != nil; c = c.outer {
		if c.firing || c.plan != nil && c.plan.Stored() {
			return true
		}
	}
	return false
}

// Covers reports whether the running plan lists a need, and has been permitted: as a cursor's, or as a given one.
func (c *Context) Covers(permitted *Plan, need access.Need) bool {
	return c.plan != nil && (c.plan == permitted || c.plan == c.OfCursor) && slices.Contains(c.plan.Needs, need)
}
