package routine

import (
	"sync"
	"sync/atomic"

	"regionfast/internal/sql/catalog"
)

// Cache bounds what a node keeps of its routines' bodies and plans. Any role can multiply those, since there are plans
// for each search path, and a body for each statement that calls a polymorphic routine. When they outgrow the limit,
// all are dropped, and those in use are made again. It is safe for concurrent use.
type Cache struct {
	Limit int

	mu    sync.Mutex
	bytes int
	kept  map[*atomic.Value]bool // each is some routine's Compiled
}

// add notes that a routine keeps so many bytes more. A nil Cache notes nothing.
func (c *Cache) add(r *catalog.Routine, bytes int) {
	if c == nil || r.ID == 0 { // a DO block keeps no plans, and the statement cache counts its body
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += bytes
	if c.kept == nil || c.bytes > c.Limit {
		c.forget()
		c.bytes = bytes
	}
	c.kept[r.Compiled] = true
}

// Forget drops all that is kept. Each plan keeps the catalog that it was made from, so this follows a change of that.
func (c *Cache) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget()
}

// forget is called with c.mu held.
func (c *Cache) forget() {
	for slot := range c.kept {
		slot.Store((*compiled)(nil))
	}
	c.kept = map[*atomic.Value]bool{}
	c.bytes = 0
}
