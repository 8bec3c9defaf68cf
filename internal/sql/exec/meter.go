package exec

import "time"

// Meters count the runs, the rows and the time of a plan's operators, for EXPLAIN ANALYZE.
type Meters struct {
	Plan   *Plan
	Counts map[Node]*Count
	// BehindBarriers says that the user may see the counts of operators that handle hidden rows.
	BehindBarriers bool
	Timed          bool // the clock is read for each row
}

// Count is what one operator has done. A rehearsal (see dryrun.go) counts as a run.
type Count struct {
	Runs, Rows int64
	// Startup is the time up to the first row of each run, and Total that up to its end. Both have the time of the
	// operator's inputs in them, and not that of its reader. Among workers they are the mean.
	Startup, Total time.Duration
	Workers        int // that have shared it, or 0
}

func (m *Meters) of(n Node) *Count {
	if m.Counts[n] == nil {
		m.Counts[n] = new(Count)
	}
	return m.Counts[n]
}

// addWorker takes in the counts of one of a sweep's workers, which all together make one run.
func (m *Meters) addWorker(worker *Meters, workers int) {
	for n, own := range worker.Counts {
		count := m.of(n)
		count.Runs = max(count.Runs, 1)
		count.Rows += own.Rows
		count.Startup += own.Startup / time.Duration(own.Runs) / time.Duration(workers)
		count.Total += own.Total / time.Duration(workers)
		count.Workers = workers
	}
}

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
	return c.measured(m.Node, emit, func(emit func() error) error { return m.Node.Run(c, emit) })
}

// measured calls run, and counts that as a run of a node if the Context has Meters.
func (c *Context) measured(n Node, emit func() error, run func(emit func() error) error) error {
	if c.Meters == nil {
		return run(emit)
	}
	count := c.Meters.of(n)
	count.Runs++
	if !c.Meters.Timed {
		return run(func() error {
			count.Rows++
			return emit()
		})
	}
	began := time.Now()
	var resumed time.Duration // since began, which is cheaper to read than the time of day
	started := false
	pause := func() {
		spent := time.Since(began) - resumed
		count.Total += spent
		if !started {
			count.Startup += spent
			started = true
		}
	}
	defer pause()
	return run(func() error {
		pause()
		count.Rows++
		err := emit()
		resumed = time.Since(began)
		return err
	})
}
