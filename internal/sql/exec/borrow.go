package exec

import (
	"sync"

	"regionfast/internal/kv"
	"regionfast/internal/sql/types"
)

// runLists is the lists that a Context needs only while it runs, all empty. A node's sessions share a few of them.
// One that was used a moment ago is still in the processor's cache, as a session's own would not be, and a routine's
// Context need not grow new lists for each call.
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

// Release lets others use the Context's memory. A routine calls it after its last statement, and any other Context
// does so by itself after each. The Context may run again.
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
