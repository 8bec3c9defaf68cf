package exec

// Meters count the runs and the rows of a plan's operators, for EXPLAIN ANALYZE.
type Meters struct {
	Plan   *Plan
	Counts map[Node]*Count
	// BehindBarriers says that the user may see the counts of operators that handle hidden rows.
	BehindBarriers bool
}

// Count is what one operator has done. A rehearsal (see dryrun.go) counts as a run.
type Count struct{ Runs, Rows int64 }

// metered returns what to run in place of a node. That is the node itself, unless the Context has Meters.
func (c *Context) metered(n Node) Node {
	if c.Meters == nil {
		return n
	}
	return meter{n}
}

// plainValues returns a node if it is a Values that needs no meter, and otherwise nil. A closure that is passed to that
// directly, and not through the interface, is not allocated.
func (c *Context) plainValues(n Node) *Values {
	values, _ := n.(*Values)
	if c.Meters != nil {
		return nil
	}
	return values
}

type meter struct{ Node }

// Run implements Node.
func (m meter) Run(c *Context, emit func() error) error {
	if m.Node == c.Meters.Plan.Root { // a statement may start again, and only its last run counts
		c.Meters.Counts = map[Node]*Count{}
	}
	count := c.Meters.Counts[m.Node]
	if count == nil {
		count = new(Count)
		c.Meters.Counts[m.Node] = count
	}
	count.Runs++
	return m.Node.Run(c, func() error {
		count.Rows++
		return emit()
	})
}
