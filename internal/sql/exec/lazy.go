package exec

import (
	"iter"

	"regionfast/internal/sql/sqlerr"
)

// A WITH query that has effects, or may have no end, must run only as far as it is read. Its readers may take turns, so
// it runs as a coroutine. That is safe because no other operator uses its slots.

// lazyRows is such a query, with the rows that it has given so far.
type lazyRows struct {
	buffer
	next func() (struct{}, bool)
	stop func()
	err  error

	// These are the coroutine's own values of the Context's fields, or while it runs those of its reader.
	rehearsal *rehearsal
	aside     *candidates
}

func (l *lazyRows) swap(c *Context) {
	c.rehearsal, l.rehearsal = l.rehearsal, c.rehearsal
	c.aside, l.aside = l.aside, c.aside
}

func (t *CTE) lazyRows(c *Context) *lazyRows {
	if l, ok := c.caches[t.Cache].(*lazyRows); ok {
		return l
	}
	l := new(lazyRows)
	l.next, l.stop = iter.Pull(func(yield func(struct{}) bool) {
		l.err = runUntil(c, t.Node, func() (enough bool, _ error) {
			if err := l.add(c, t.Slots); err != nil {
				return false, err
			}
			return !yield(struct{}{}), nil
		})
	})
	c.caches[t.Cache] = l
	return l
}

// reach runs the query until it has given row i, and reports whether there is one.
func (l *lazyRows) reach(c *Context, i int) bool {
	if i < l.rows {
		return true
	}
	l.swap(c)
	defer l.swap(c)
	_, more := l.next()
	return more
}

func (s *CTEScan) runLazily(c *Context, emit func() error) error {
	l := s.CTE.lazyRows(c)
	for i := 0; l.reach(c, i); i++ {
		if err := c.tick(); err != nil {
			return err
		}
		l.load(c, s.Slots, i)
		if err := emit(); err != nil {
			return err
		}
	}
	return l.err
}

// dropLazy ends the query in a cache, if there is one.
func (c *Context) dropLazy(cache int) {
	if l, ok := c.caches[cache].(*lazyRows); ok {
		c.caches[cache] = nil
		l.swap(c)
		l.stop()
		l.swap(c)
		l.free(c)
	}
}

// ErrOverran returns the error for a reader that leaves a query early, if that has run to its end and written as it
// went. PostgreSQL would have written only for the rows that were read.
func ErrOverran() error {
	return sqlerr.Unsupported("leaving unread some rows of a query that calls a function which writes").
		WithHint("Call the function in the body of a loop, or give the query a LIMIT.")
}

// NoteOverrun is called by a routine whose results are the rows of such a query, as it returns.
func (c *Context) NoteOverrun() { c.overran = true }
