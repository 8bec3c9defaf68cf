package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// A join can look rows up only in a table. This file lets it do so through a view, or a subquery in FROM, that only picks
// some of one table's rows and columns. The view's conditions become the join's.

// unwrapViews does that for a join, and for the inner joins that it is ordered with.
func unwrapViews(j *exec.Join, d demand) {
	used := d.need.union(reads(d.filters...))
	for _, key := range d.order {
		used = used.union(reads(key.Expr))
	}
	walkParts(j, func(p exec.Parts) { used.add(ownReads(p).list()...) })
	unwrapSides(j, used)
}

func unwrapSides(j *exec.Join, used slotSet) {
	sides := []*node{&j.Right, &j.Left}
	if j.Kind != exec.Inner {
		sides = sides[:1]
	}
	for _, side := range sides {
		if below, ok := (*side).(*exec.Join); ok && below.Kind == exec.Inner && j.Kind == exec.Inner {
			unwrapSides(below, used)
		} else if scan, conditions := unwrapped(*side, used); scan != nil && node(scan) != *side {
			*side = scan
			j.On = connect(exec.And, append(conditions, conjuncts(j.On)...)...) // first, as they may guard the others
		}
	}
}

// unwrapped returns the table of such a view with its conditions, the innermost first. It returns nil for any other tree,
// and for one that computes a slot that is used.
func unwrapped(n node, used slotSet) (_ *exec.Scan, conditions []*expr) {
	for {
		switch view := n.(type) {
		case *exec.Scan:
			return view, conditions
		case *exec.Project:
			if used.meets(setOf(view.Slots...)) || slices.ContainsFunc(view.Exprs, isOpaque) {
				return nil, nil
			}
			n = view.Input
		case *exec.Filter:
			if isOpaque(view.Condition) {
				return nil, nil
			}
			conditions = append(conjuncts(view.Condition), conditions...)
			used = used.union(reads(view.Condition))
			n = view.Input
		default:
			return nil, nil
		}
	}
}

// hasView reports whether unwrapViews may have anything to do.
func hasView(j *exec.Join) bool {
	return j.Kind != exec.FullOuter && slices.ContainsFunc(j.Parts().Inputs, func(side node) bool {
		if below, ok := side.(*exec.Join); ok {
			return j.Kind == exec.Inner && below.Kind == exec.Inner && hasView(below)
		}
		scan, _ := unwrapped(side, nil)
		return scan != nil && node(scan) != side
	})
}
