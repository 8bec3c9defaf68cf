package exec

import (
	"slices"

	"regionfast/internal/sql/catalog"
)

// Barrier passes on the rows of a security_barrier view, or those that policies allow. It is in the plan only to keep
// the optimizer from moving a reader's conditions below it.
type Barrier struct {
	Input Node
	Err   error // if not nil, the input may not be read
}

// Parts implements Node.
func (b *Barrier) Parts() Parts { return Parts{Inputs: []Node{b.Input}} }

// Run implements Node.
func (b *Barrier) Run(c *Context, emit func() error) error {
	if b.Err != nil {
		return b.Err
	}
	return c.metered(b.Input).Run(c, emit)
}

// CallsForPolicy reports whether a routine is one that a policy of the running plan calls.
func (c *Context) CallsForPolicy(r *catalog.Routine) bool {
	return c.plan != nil && slices.Contains(c.plan.PolicyCalls, r)
}
