package exec

import (
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/partition"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A partitioned table and its partitions have their columns in the same order. So the scans of all the partitions fill
// the same slots, and their targets share one Row.

// Partitions reads a partitioned table, one partition after another.
type Partitions struct {
	// Whole is the scan as the statement has it, which is not run.
	Whole *Scan
	Scans []*Scan
	// Each, if set, is how many rows of each partition will surely do.
	Each *Expr
}

// Parts implements Node.
func (p *Partitions) Parts() Parts {
	parts := Parts{Makes: p.Whole.Parts().Makes}
	for _, scan := range p.Scans {
		parts.Inputs = append(parts.Inputs, scan)
	}
	return parts
}

// Run implements Node.
func (p *Partitions) Run(c *Context, emit func() error) error {
	if c.worker != nil {
		return c.measured(c.worker.job.scan, emit, c.worker.scan)
	}
	if done, err := c.trySweep(p, emit); done {
		return err
	}
	each := int64(-1)
	if p.Each != nil {
		if v, err := p.Each.Eval(c); err == nil && !v.IsNull() {
			each = v.Int()
		}
	}
	for _, scan := range p.Scans {
		var rows int64
		err := runUntil(c, scan, func() (enough bool, err error) {
			rows++
			return rows == each, emit()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readsOnlyOne reports whether all the partitions but one, at most, are pruned in this run.
func (p *Partitions) readsOnlyOne(c *Context) (bool, error) {
	read := 0
	for i := 0; i < len(p.Scans) && read < 2; i++ {
		if pruned, err := p.Scans[i].pruned(c); err != nil {
			return false, err
		} else if !pruned {
			read++
		}
	}
	return read < 2, nil
}

// Pruning lets a scan of a partition read nothing, if the statement's conditions on a partition key rule it out. Their
// values may be parameters, or come from another table's row, so that is decided each time that the scan runs.
type Pruning struct {
	// Keys is a scan of an imaginary index on the partition key. Only its spans are used.
	Keys   *Scan
	Scheme *partition.Scheme
	Part   int
}

// pruned reports whether the scan can find nothing. An error in a value is left for the scan's own conditions to report.
func (s *Scan) pruned(c *Context) (bool, error) {
	for _, p := range s.Prunings {
		spans, err := p.Keys.spans(c, nil)
		if err != nil && !ownFault(err) {
			return false, err
		}
		if err == nil && !slices.ContainsFunc(spans, func(span base.Span) bool { return p.Scheme.MayHold(p.Part, span) }) {
			return true, nil
		}
	}
	return false, nil
}

// Router sends the rows of a partitioned table's Target to those of its partitions.
type Router struct {
	Key   *Index    // the partition key, over the target's Row
	Parts []*Target // as in the table's partition.Scheme
}

// partFor returns the target of the partition that holds the row in t.Row. An ordinary table is its own.
func (t *Target) partFor(c *Context) (*Target, error) {
	leaf, err := t.route(c)
	if err != nil || leaf == t {
		return leaf, err
	}
	return leaf, c.Session.EnterPartition(leaf.Table, t.Table)
}

// route is partFor, but waits for no LOCK TABLE.
func (t *Target) route(c *Context) (*Target, error) {
	if t.Router == nil {
		return t, nil
	}
	var room [2]types.Value
	values := room[:0]
	for _, e := range t.Router.Key.Keys {
		v, err := e.Eval(c)
		if err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	if i := t.Table.Partitioning.Find(values); i >= 0 {
		return t.Router.Parts[i].route(c)
	}
	var texts []string
	for i, v := range values {
		texts = append(texts, t.Router.Key.Keys[i].Type.Format(c.Env, v))
	}
	return nil, t.errorAt(c, sqlerr.CheckViolation, "", "no partition of relation %q found for row", t.Table.Name).
		WithDetail("Partition key of the failing row contains (%s) = (%s).",
			strings.Join(t.Router.Key.Names, ", "), strings.Join(texts, ", "))
}

// holderOf is partFor for a row that is stored. It overwrites t.Row.
func (t *Target) holderOf(c *Context, old oldRow) (*Target, error) {
	if t.Router == nil {
		return t, nil
	}
	copy(t.values(c), old.values)
	holder, err := t.route(c)
	if err != nil || !holder.holds(old.key) { // after an unsafe recovery, a row may be outside its partition's bounds
		leaves := t.Leaves()
		if i := slices.IndexFunc(leaves, func(leaf *Target) bool { return leaf.holds(old.key) }); i >= 0 {
			holder = leaves[i]
		} else if err != nil {
			return nil, err
		}
	}
	return holder, c.Session.EnterPartition(holder.Table, t.Table)
}

// holds reports whether a key is that of a row of the target's table.
func (t *Target) holds(key base.Key) bool {
	primary := t.Table.Primary
	return strings.HasPrefix(string(key), string(primary.Prefix())) && primary.TableFilter().Holds(key)
}

// change updates a row, and leaves it as it now is in t.Row.
func (t *Target) change(c *Context, old oldRow, set []*Expr) error {
	from, err := t.holderOf(c, old)
	if err != nil {
		return err
	}
	if err := from.assign(c, old, set); err != nil {
		return err
	}
	to, err := t.partFor(c)
	if err != nil {
		return err
	}
	replaced := old
	if to != from { // as in PostgreSQL, a move to another partition fires the triggers of a DELETE and of an INSERT
		if slices.ContainsFunc(from.Children, func(ch *Child) bool { return ch.Key.Parent != from.Table.ID }) {
			return sqlerr.Unsupported("moving a row to another partition of a table that a foreign key refers to")
		}
		if err := from.remove(c, old); err != nil {
			return err
		}
		if err := to.before(c, catalog.OnInsert, oldRow{}); err != nil {
			return err
		}
		to.forgetGenerated(c, nil)
		replaced = oldRow{}
		if to.Triggers != nil || from.Triggers != nil { // which may have changed any column
			set = nil
		}
	}
	if err := to.complete(c, catalog.OnUpdate, old, set); err != nil {
		return err
	}
	return to.write(c, replaced)
}

// erase deletes a row.
func (t *Target) erase(c *Context, old oldRow) error {
	holder, err := t.holderOf(c, old)
	if err != nil {
		return err
	}
	return holder.remove(c, old)
}

// Leaves returns the targets to which rows are written: those of the partitions that have none themselves, or else t.
func (t *Target) Leaves() (leaves []*Target) {
	if t.Router == nil {
		return []*Target{t}
	}
	for _, part := range t.Router.Parts {
		leaves = append(leaves, part.Leaves()...)
	}
	return leaves
}
