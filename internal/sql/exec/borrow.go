package exec

import (
	"sync"

	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// runLists is the lists that a Context needs only while it runs, all empty. A session's Context keeps its own. A
// routine's lasts for one call, so it borrows them.
type runLists struct {
	slots, stack []types.Value
	caches       []any
	scratch      []byte
	writes       []write
	ops          []kv.Op
	questions    []question
	batch        *directBatch
}

var spareLists = sync.Pool{New: func() any { return new(runLists) }}

// borrow takes a runLists, unless the Context has one. It comes between statements.
func (c *Context) borrow() {
	if c.borrowed != nil {
		return
	}
	w := spareLists.Get().(*runLists)
	c.borrowed = w
	c.slots = w.slots
	c.stack = w.stack
	c.caches = w.caches
	c.scratch = w.scratch
	c.writes.list = w.writes
	c.writes.ops = w.ops
	c.writes.questions = w.questions
	c.spareBatch = w.batch
}

// Release lets others use the lists of an Inner Context, after its last statement. It may run again all the same.
func (c *Context) Release() {
	w := c.borrowed
	if w == nil {
		return
	}
	*w = runLists{c.slots, c.stack, c.caches, c.scratch, c.writes.list, c.writes.ops, c.writes.questions, c.spareBatch}
	c.borrowed = nil
	c.slots = nil
	c.stack = nil
	c.caches = nil
	c.scratch = nil
	c.writes = writeSet{}
	c.spareBatch = nil
	spareLists.Put(w)
}
