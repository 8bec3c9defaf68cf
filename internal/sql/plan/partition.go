package plan

import (
	"slices"
	"sync"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/partition"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// A statement is bound, and its joins are ordered, as if a partitioned table were an ordinary one. Only when its scan's
// conditions are known does that scan become one for each partition.

// partitionKey compiles a table's partition key over a row in the given slots, as if it were an index.
func (b *builder) partitionKey(table *catalog.Table, slots []slot) *exec.Index {
	b.use(table)
	return b.index(table, slots, &catalog.Index{Keys: table.Partitioning.Keys})
}

// divided reports whether a scan is of a partitioned table, and not of ONLY that table.
func divided(scan *exec.Scan) bool { return scan.Table.Partitioning != nil && !scan.Only }

// optimizePartitions is access for a partitioned table.
func (b *builder) optimizePartitions(whole *exec.Scan, d demand) (_ node, ordered bool) {
	d.filters = b.sharable(whole, d.filters)
	var above []*expr
	above, d.filters = divide(d.filters, func(e *expr) bool { return e.Op == exec.Query })
	d.need = d.need.union(reads(above...))

	p := &exec.Partitions{Whole: whole}
	allOrdered := true
	var expand func(table *catalog.Table, prunings []exec.Pruning)
	expand = func(table *catalog.Table, prunings []exec.Pruning) {
		b.use(table)
		b.checkRoom(0)
		if table.Partitioning == nil {
			scan := *whole
			scan.Table = table
			scan.IsPartition = true
			scan.Last = b.newCache()
			if !table.Doubted { // or else it may have rows outside its bounds
				scan.Prunings = prunings
			}
			b.spend(len(whole.Slots) * slotBytes)
			b.scans = append(b.scans, &scan)
			allOrdered = b.access(&scan, d) && allOrdered
			p.Scans = append(p.Scans, &scan)
			return
		}
		keys := b.prunable(table, whole, d.filters)
		for i, part := range b.Scope.Partitions(table) {
			own := slices.Clip(prunings)
			if keys != nil {
				own = append(own, exec.Pruning{Keys: keys, Scheme: &table.Partitioning.Scheme, Part: i})
			}
			expand(part, own)
		}
	}
	expand(whole.Table, nil)
	b.scans = slices.DeleteFunc(b.scans, func(s *exec.Scan) bool { return s == whole })
	if allOrdered && above == nil {
		b.inOrderEach = append(b.inOrderEach, p)
	}
	return filtered(p, above), false
}

// sharable rewrites "key IN (SELECT ...)", if an index serves it, as "key = ANY (ARRAY(SELECT ...))". That form
// suits both the partitions that find their rows by it and those that test each row.
func (b *builder) sharable(whole *exec.Scan, filters []*expr) []*expr {
	used := b.bestPath(whole, demand{filters: filters}).used
	filters = slices.Clone(filters)
	for i, e := range filters {
		if e.Op == exec.Query && slices.Contains(used, e) {
			sub := e.Sub
			element := slotExpr(b.newSlot(), sub.Build.Type)
			array := valuesOf(sub, sub.Build.Type.Array())
			test := b.operator("=", sub.Probe, element, nowhere)
			filters[i] = &expr{Op: exec.Any, Type: types.Bool, Slot: element.Slot, Args: []*expr{array, test}}
			_, _, filters[i].Hashes = equality(test)
		}
	}
	return filters
}

// prunable returns what conditions say of a table's partition key, or nil if that rules out no partition.
func (b *builder) prunable(table *catalog.Table, whole *exec.Scan, filters []*expr) *exec.Scan {
	key := b.partitionKey(table, whole.Slots)
	ranges := matchIndex(key, makes(whole), filters).ranges
	partial := func(r exec.KeyRange) bool { return len(r.Equal) < len(key.Keys) }
	if ranges == nil || table.Partitioning.Strategy == partition.Hash && slices.ContainsFunc(ranges, partial) {
		return nil
	}
	// Another node may have put a row into the next partition.
	if slices.ContainsFunc(table.Partitioning.Keys, func(k catalog.IndexKey) bool { return b.Scope.Unnoted().DependsOnMachine(k.Expr) }) {
		return nil
	}
	// The spans of neighbouring keys would be merged, but points are not, and each key has a hash of its own.
	return &exec.Scan{Index: key.Def, Ranges: ranges, Point: table.Partitioning.Strategy == partition.Hash}
}

// route gives a partitioned table's target those of its partitions.
func (b *builder) route(t *exec.Target) {
	t.Router = &exec.Router{Key: b.partitionKey(t.Table, t.Row)}
	for _, part := range b.Scope.Partitions(t.Table) {
		b.use(part)
		b.checkRoom(0)
		t.Router.Parts = append(t.Router.Parts, b.targetOver(part, t.Row))
	}
}

// withinBounds returns the condition that a row in some slots belongs in a partition. It is nil for any other table.
func (b *builder) withinBounds(table *catalog.Table, slots []slot) *expr {
	var conditions []*expr
	for _, parent := range b.Scope.Ancestors(table) {
		scheme := &parent.Partitioning.Scheme
		position := scheme.Position(table.ID)
		belongs := &builtin.Func{Name: "within_bounds", Result: types.Bool, CalledOnNull: true}
		belongs.Eval = func(_ *types.Env, key []types.Value) (types.Value, error) {
			return types.NewBool(scheme.Find(key) == position), nil
		}
		conditions = append(conditions, &expr{Op: exec.Call, Type: types.Bool, Func: belongs, Args: b.partitionKey(parent, slots).Keys})
		table = parent
	}
	return connect(exec.And, conditions...)
}

// Misplaced plans a query that returns a row if a partition has any that is outside its bounds.
func Misplaced(in catalog.Scope, table *catalog.Table) (*exec.Plan, error) {
	return build(Options{Scope: in}, func(b *builder) *exec.Plan {
		b.use(table)
		scan := b.newScan(table, "")
		outside := &exec.Filter{Input: scan, Condition: not(b.withinBounds(table, scan.Slots))}
		return b.finish(&query{root: &exec.Limit{Input: outside, Count: oneRow}})
	})
}

// passArbiters gives each partition of a target its copies of the arbiters, or with everyUnique all its unique indexes.
func (b *builder) passArbiters(t *exec.Target, everyUnique bool) {
	if t.Router == nil {
		return
	}
	for _, part := range t.Router.Parts {
		if everyUnique {
			part.Arbiters = b.arbiters(nil, part, lens{}, nil)
		} else {
			part.Arbiters = nil
			for _, x := range b.arbiters(nil, part, lens{}, nil) {
				if i := slices.IndexFunc(t.Arbiters, func(model *exec.Index) bool { return model.Def.ID == x.Def.Model }); i >= 0 {
					x.IsInferred = t.Arbiters[i].IsInferred
					part.Arbiters = append(part.Arbiters, x)
				}
			}
			if len(part.Arbiters) < len(t.Arbiters) {
				b.fail(nowhere, sqlerr.InvalidColumnReference, "partition %q lacks the index that ON CONFLICT needs", part.Table.Name)
			}
		}
		b.passArbiters(part, everyUnique)
	}
}

// oidOfScan returns relation.tableOID for the rows that a scan reads.
func (b *builder) oidOfScan(scan *exec.Scan) func() slot {
	oid := b.newSlot()
	scan.OID = oid
	return func() slot { return oid }
}

// oidOfTarget returns relation.tableOID for the rows that are written to a partitioned table. For another it is nil,
// since an update that commutes does not go through its target.
func (b *builder) oidOfTarget(t *exec.Target) func() slot {
	if t.Router == nil {
		return nil
	}
	return sync.OnceValue(func() slot {
		t.OID = b.newSlot()
		for _, leaf := range t.Leaves() {
			leaf.OID = t.OID
		}
		return t.OID
	})
}
