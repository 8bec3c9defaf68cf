package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// This file sees to it that what runs once for each row, as a subquery or the right side of a join does, costs no trip for each.

// rowsWorthTrying is how far a rehearsal runs a tree that may be read to its end.
const rowsWorthTrying = 1024

// prefetched puts a Prefetch above an input, for the scans in some trees whose keys come from its rows.
func (b *builder) prefetched(input node, trees []exec.Rehearsable, need slotSet, wanted *expr) node {
	if wanted != nil && b.plan.Effects && goesOnWithEffects(input) { // for rows that might never be wanted
		return input
	}
	p := &exec.Prefetch{Input: input, Wanted: wanted}
	given := makes(input)
	for _, tree := range trees {
		inside := makes(tree.Node)
		deep := false
		walkTree(tree.Node, func(n node) {
			deep = deep || correlatedAtAll(n.Parts().Exprs...)
			scan, ok := n.(*exec.Scan)
			if !ok {
				return
			}
			keys := scan.KeyExprs()
			if read := reads(keys...); scan.Cache != 0 || read.meets(inside) || correlatedAtAll(keys...) {
				deep = true
			} else if read.meets(given) && !slices.ContainsFunc(keys, volatile) && !scan.Lock && scan.Stored == 0 {
				scan.Cache = b.newCache()
				p.Scans = append(p.Scans, scan)
			}
		})
		if deep && b.harmless(tree.Node) {
			p.Deep = append(p.Deep, tree)
		}
	}
	if p.Scans == nil && p.Deep == nil {
		return input
	}
	p.Carry = given.within(need).list()
	return p
}

// goesOnWithEffects reports whether asking a tree for another row may have an effect.
func goesOnWithEffects(tree node) bool {
	switch n := tree.(type) {
	case *exec.Sort, *exec.Aggregate, *exec.Window:
		return false
	case *exec.CTEScan:
		return n.CTE.Lazy && goesOnWithEffects(n.CTE.Node)
	}
	parts := tree.Parts()
	return slices.ContainsFunc(parts.Exprs, hasEffect) || slices.ContainsFunc(parts.Inputs, goesOnWithEffects)
}

// harmless reports whether running a tree once more does nothing but read.
func (b *builder) harmless(tree node) (ok bool) {
	ok = !b.callsRoutine
	for _, c := range b.ctes {
		ok = ok && !c.effects
	}
	walkTree(tree, func(n node) {
		scan, _ := n.(*exec.Scan)
		_, locks := n.(*exec.LockRows)
		ok = ok && !locks && (scan == nil || !scan.Lock) && !slices.ContainsFunc(n.Parts().Exprs, func(e *expr) bool {
			return volatile(e) || e.Contains(func(e *expr) bool { return e.Op == exec.Query && e.Sub.Volatile })
		})
	})
	return ok
}

func correlatedAtAll(exprs ...*expr) bool {
	return slices.ContainsFunc(exprs, func(e *expr) bool {
		return e.Contains(func(e *expr) bool { return e.Op == exec.Query && e.Sub.Free != nil })
	})
}

// correlated returns the subqueries in some expressions that read a tree's rows.
func correlated(input node, exprs ...*expr) (subs []*exec.Subquery) {
	for _, e := range exprs {
		e.Walk(func(e *expr) bool {
			if e.Op == exec.Query && e.Sub.Free != nil && setOf(e.Sub.Free...).meets(makes(input)) {
				subs = append(subs, e.Sub)
			}
			return true
		})
	}
	return subs
}

// forSubqueries is prefetched for the subqueries of expressions that are evaluated on an input's rows.
func (b *builder) forSubqueries(input node, exprs []*expr, need slotSet, wanted *expr) node {
	var trees []exec.Rehearsable
	for _, sub := range correlated(input, exprs...) {
		outer := b.runsOften
		b.runsOften = wanted == nil && readsInBulk(input)
		b.optimizeSubquery(sub)
		b.runsOften = outer
		trees = append(trees, rehearsable(sub.Plan, sub.Kind == exec.Exists))
	}
	if trees == nil {
		return input
	}
	return b.prefetched(input, trees, need, wanted)
}

func rehearsable(tree node, oneRowWillDo bool) exec.Rehearsable {
	if oneRowWillDo {
		return exec.Rehearsable{Node: tree, Rows: 1}
	}
	return exec.Rehearsable{Node: tree, Rows: rowsWorthTrying}
}

// computeBelow has a window's input compute the arguments that have subqueries, since the window itself comes to them
// only once it has all its rows.
func (b *builder) computeBelow(w *exec.Window) {
	p := &exec.Project{Input: w.Input}
	move := func(e **expr) {
		if correlated(p.Input, *e) != nil {
			*e, w.Input = b.projected(p, *e).ref(), p
		}
	}
	for _, call := range w.Calls {
		if call.Filter == nil { // or else the argument may be one that must not be evaluated
			for i := range call.Args {
				move(&call.Args[i])
			}
		}
		move(&call.Filter)
	}
}
