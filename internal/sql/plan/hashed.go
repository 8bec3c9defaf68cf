package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// This file keeps a correlated subquery, or a join with no equality, from looking at every pair of rows.

// hashed optimizes a tree that would give the same rows for each row of an outer query, but for conditions that no index
// serves. It returns nil for any other.
func (b *builder) hashed(n node, d demand) node {
	if len(d.filters) == 0 || b.callsRoutine || !b.takesNoFilterFurther(n) {
		return nil
	}
	own := makes(n)
	outer := reads(d.filters...).minus(own)
	if outer.empty() || b.locked.meets(own) {
		return nil
	}
	correlated, local := divide(d.filters, func(e *expr) bool { return reads(e).meets(outer) || volatile(e) })
	probes, keys, rest := hashKeys(slices.DeleteFunc(slices.Clone(correlated), isOpaque), outer, own)
	ways := waysOf(rest, outer, own)
	if keys == nil && ways == nil || slices.ContainsFunc(correlated, hasSubquery) || !free(n).empty() {
		return nil
	}
	if _, isScan := n.(*exec.Scan); !isScan && !b.harmless(n) {
		return nil
	}
	d.need = d.need.union(reads(correlated...))
	h := &exec.Hashed{Keys: keys, Probes: probes, Ways: ways}
	if !b.looksUp(n, d, outer) {
		correlated, local = withGuarded(d.filters, correlated)
		d.need = d.need.union(reads(correlated...))
		h.Cache = b.newCache()
	} else {
		n = b.lookUpFirst(h, n, d, local)
	}
	if n == nil {
		return nil
	}
	h.Input, _ = b.optimize(n, demand{filters: local, need: d.need})
	h.Carry = makes(h.Input).within(d.need).list()
	return filtered(h, correlated)
}

// withGuarded divides conditions into those that must run above a hash table, and the rest. One that can fail stays
// above if it comes after one that is there, since that may be its guard.
func withGuarded(all, correlated []*expr) (above, below []*expr) {
	for _, e := range all {
		if slices.Contains(correlated, e) || above != nil && e.Contains(mayLeak) {
			above = append(above, e)
		} else {
			below = append(below, e)
		}
	}
	return above, below
}

// lookUpFirst gives a Hashed its LookUp, if there may be so many runs that reading the table once is cheaper. It then
// returns another scan of that table, and otherwise nil.
func (b *builder) lookUpFirst(h *exec.Hashed, n node, d demand, local []*expr) node {
	scan, ok := n.(*exec.Scan)
	if !ok || !b.runsOften || h.Keys == nil || b.plan.Hides || slices.ContainsFunc(d.filters, isOpaque) {
		return nil
	}
	if d.order != nil {
		if b.bestPath(scan, d).ordered { // a look-up then needs no sort, and may stop early
			return nil
		}
		d = d.anyOrder()
	}
	b.limitLookUps(h, scan, d, local)
	if h.LookUps == 0 {
		return nil
	}
	whole := b.anotherScan(scan)
	h.Cache = b.newCache()
	scan.Hashed = h.Cache
	b.runsOften = false
	h.LookUp, _ = b.optimize(scan, d)
	b.runsOften = true
	return whole
}

// limitLookUps says when a Hashed is to read its table. It leaves LookUps at 0 if that is not known to pay.
func (b *builder) limitLookUps(h *exec.Hashed, scan *exec.Scan, d demand, local []*expr) {
	const rowsPerFetch = 64 // as in rowsPerKey, but for a row that the session fetches itself
	h.LookUps = int(b.breakEven(scan, b.bestPath(scan, d), local))
	if h.LookUps > 0 {
		h.LookUpRows = exec.BatchRows + int(b.tableRows(scan.Table))/rowsPerFetch
	}
}

// takesNoFilterFurther reports whether a tree is where conditions on an outer row are best applied, if no index serves them.
func (b *builder) takesNoFilterFurther(n node) bool {
	switch n := n.(type) {
	case *exec.Scan, *exec.Join, *exec.Limit:
		return true
	case *exec.Values:
		return len(n.Rows) > listRows
	case *exec.CTEScan: // a lazy one may have no end
		return n.CTE.Node != nil && !n.CTE.Lazy && !b.ctes[n.CTE].inlined()
	}
	return false
}

// looksUp reports whether a tree may find its rows through an index, by the values of an outer row.
func (b *builder) looksUp(n node, d demand, outer slotSet) bool {
	own := makes(n)
	d.filters, _ = divide(d.filters, func(e *expr) bool { return reads(e).minus(outer).minus(own).empty() })
	switch n := n.(type) {
	case *exec.Scan:
		return b.bestPath(n, d).readsFrom(outer) || divided(n) && b.prunesBy(n, d.filters, outer)
	case *exec.Project:
		for i, e := range d.filters {
			if !hasSubquery(e) {
				d.filters[i] = b.substituted(e, n.Slots, n.Exprs)
			}
		}
	case *exec.SetOp:
		return reads(d.filters...).meets(outer)
	case *exec.CTEScan:
		return reads(d.filters...).meets(outer) && !b.takesNoFilterFurther(n)
	}
	return slices.ContainsFunc(n.Parts().Inputs, func(input node) bool { return b.looksUp(input, d.anyOrder(), outer) })
}

func (b *builder) prunesBy(whole *exec.Scan, filters []*expr, outer slotSet) bool {
	keys := b.prunable(whole.Table, whole, filters)
	return keys != nil && ownReads(keys.Parts()).meets(outer)
}

// readsFrom reports whether a path's keys depend on some slots.
func (p path) readsFrom(slots slotSet) bool {
	return ownReads((&exec.Scan{Ranges: p.ranges}).Parts()).meets(slots)
}

// isOpaque reports whether a condition must be evaluated only where the statement has it.
func isOpaque(e *expr) bool {
	return volatile(e) || hasSubquery(e) || e.Contains(func(e *expr) bool { return e.Routine != nil })
}

// waysOf returns the ways in which an inner row can meet some conditions, or nil if they do not narrow those rows down.
func waysOf(conditions []*expr, outer, inner slotSet) []exec.Way {
	if slices.ContainsFunc(conditions, volatile) {
		return nil
	}
	for _, e := range conditions {
		var ways []exec.Way
		for _, branch := range terms(exec.Or, e) {
			ways = append(ways, wayOf(conjuncts(branch), outer, inner))
		}
		const mostWays = 8
		unbounded := func(w exec.Way) bool { return w.Bounds == nil }
		if e.Op == exec.Or && len(ways) <= mostWays && !slices.ContainsFunc(ways, unbounded) {
			return ways
		}
	}
	if way := wayOf(conditions, outer, inner); way.Bounds != nil {
		return []exec.Way{way}
	}
	return nil
}

func wayOf(conditions []*expr, outer, inner slotSet) (way exec.Way) {
	for len(conditions) > 0 {
		e := conditions[0]
		conditions = conditions[1:]
		if isOpaque(e) {
			continue
		} else if e.Op == exec.Let { // as for BETWEEN on an expression
			conditions = slices.Concat(conjuncts(substitute(e.Args[1], []slot{e.Slot}, e.Args[:1])), conditions)
			continue
		}
		name, key, value, ok := comparison(e)
		if ok && reads(value).meets(inner) {
			name, key, value = flipped[name], value, key
		}
		if ok && name != "<>" && reads(key).meets(inner) && !reads(key).meets(outer) && !reads(value).meets(inner) {
			addBound(&way, name, key, value)
		}
	}
	return way
}

// addBound adds a comparison to a way, if that has room for it.
func addBound(way *exec.Way, name string, key, value *expr) {
	bound := exec.Bound{Value: value, Lower: name[0] == '>', Inclusive: name != "<" && name != ">"}
	if len(way.Keys) == 0 || !equal(way.Keys[0], key) {
		if len(way.Keys) == 2 {
			return
		}
		bound.Key = len(way.Keys)
		way.Keys = append(way.Keys, key)
	}
	way.Bounds = append(way.Bounds, bound)
	if name == "=" && bound.Key == 0 {
		bound.Lower = true
		way.Bounds = append(way.Bounds, bound)
	}
}
