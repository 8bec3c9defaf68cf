package plan

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
)

// This file chooses between looking up a join's right rows, and reading that table once. A statement that writes keeps to
// look-ups, so as not to conflict over rows that it does not need.

const (
	// Looking up one key, or one span, costs about as much as reading so many rows in passing, on many cores.
	rowsPerKey, rowsPerSpan = 8, 128
	// A larger right side is not hashed. The lower bound is for a plan whose joins cannot spill.
	maxHashedRows, maxUnspilledRows = 20_000_000, 200_000
)

// breakEven returns from how many look-ups on a table is better read once, or 0 if that is not known to happen.
func (b *builder) breakEven(scan *exec.Scan, lookup path, own []*expr) float64 {
	if b.plan.Writes != "" {
		return 0
	}
	rows := b.tableRows(scan.Table)
	if rows > 0 && !divided(scan) {
		rows = b.sizedPath(scan, demand{filters: own}).rows
	}
	if rows == 0 || rows > maxHashedRows || rows > maxUnspilledRows && (b.plan.Calls || b.plan.Effects) {
		return 0
	}
	cost := rowsPerSpan
	if lookup.point {
		cost = rowsPerKey
	}
	enough := exec.BatchRows + rows/float64(cost)
	if divided(scan) {
		enough /= float64(max(len(b.Scope.Partitions(scan.Table)), 1))
	}
	return max(min(rows, enough), minRows)
}

// dwarfs reports whether so many look-ups are known to cost more than reading a table once.
func (b *builder) dwarfs(lookups float64, right *leaf, lookup path, own []*expr) bool {
	if lookups < minRows {
		return false
	}
	enough := b.breakEven(b.scanToLookUp(right.root), lookup, own)
	return enough > 0 && lookups >= enough
}

// fallback returns the hash join to which look-ups give way, if their left side may turn out to have many rows.
func (b *builder) fallback(j *exec.Join, right *leaf, lookup path, on []*expr, need slotSet) *exec.Fallback {
	if !j.InBulk {
		return nil
	}
	left := makes(j.Left)
	across, own := divide(on, func(e *expr) bool { return reads(e).meets(left) })
	hash := &exec.Join{Kind: j.Kind}
	hash.LeftKeys, hash.RightKeys, across = hashKeys(across, left, right.makes)
	scan := new(*right.root.(*exec.Scan))
	after := b.breakEven(scan, lookup, own)
	if hash.LeftKeys == nil || after == 0 {
		return nil
	}
	hash.On = cheapFirst(across)
	hash.Ways = waysOf(across, left, right.makes)
	need = need.union(reads(on...))
	scan.Last = b.newCache()
	b.scans = append(b.scans, scan)
	hash.Right, _ = b.optimize(scan, demand{filters: own, need: need})
	hash.LeftCarry, hash.RightCarry = left.within(need).list(), makes(hash.Right).within(need).list()
	return &exec.Fallback{Join: hash, After: int(after)}
}

// readsInBulk reports whether an optimized tree starts from a scan that no equality on a key narrows.
func readsInBulk(n node) bool {
	if scan, ok := n.(*exec.Scan); ok {
		byKey := slices.ContainsFunc(scan.Ranges, func(r exec.KeyRange) bool { return r.Equal != nil })
		return !byKey && scan.Search == nil
	}
	inputs := n.Parts().Inputs
	return len(inputs) > 0 && readsInBulk(inputs[0])
}

// tableRows returns how many rows a table and its partitions are known to have, or 0.
func (b *builder) tableRows(table *catalog.Table) (rows float64) {
	if known := b.estimates(table); known != nil {
		return max(known.Rows, 1)
	} else if table.Partitioning != nil {
		for _, part := range b.Scope.Partitions(table) {
			rows += b.tableRows(part)
		}
	}
	return rows
}

// knownRows estimates the rows of an optimized tree that reads whole tables, and returns 0 for any other. A condition
// counts only if it is a bound, as on the period of a report, since any other may leave next to nothing.
func (b *builder) knownRows(n node) (rows float64) {
	switch n := n.(type) {
	case *exec.Scan:
		isNoBound := func(e *expr) bool {
			name, _, _, ok := comparison(e)
			return !ok || name == "=" || name == "<>"
		}
		if n.Point || n.Ranges != nil || n.Search != nil || slices.ContainsFunc(conjuncts(n.Filter), isNoBound) {
			return 0
		} else if n.Filter != nil {
			return b.tableRows(n.Table) * conditionShare
		}
		return b.tableRows(n.Table)
	case *exec.Partitions:
		for _, scan := range n.Scans {
			rows += b.knownRows(scan)
		}
		return rows
	case *exec.Project:
		return b.knownRows(n.Input)
	case *exec.Prefetch:
		return b.knownRows(n.Input)
	case *exec.Join:
		return b.knownRows(n.Left)
	}
	return 0
}
