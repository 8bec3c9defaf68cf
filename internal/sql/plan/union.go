package plan

import (
	"slices"

	"regionfast/internal/sql/exec"
)

// This file finds paths through several indexes at once, for an OR whose branches are on different columns. A lone
// LIKE is a union of one branch, because a union gives way to a full scan if a run's pattern has no fixed start.

// likeShare is the share of a table that such a pattern is guessed to find. With the second trip it costs just less than
// a full scan, so that any index which is sure to help is preferred.
const likeShare = 0.4

// matchUnions returns a path for each condition that has an index for every one of its branches.
func matchUnions(indexes []*exec.Index, own slotSet, conditions []*expr) (paths []path) {
	for _, e := range conditions {
		if p, ok := matchUnion(indexes, own, e, conditions); ok {
			paths = append(paths, p)
		}
	}
	return paths
}

func matchUnion(indexes []*exec.Index, own slotSet, e *expr, conditions []*expr) (_ path, ok bool) {
	if e.Op != exec.Or && (e.Op != exec.Call || e.Func.Name != "~~") {
		return path{}, false
	}
	search := new(exec.Search)
	union := path{index: indexes[0], search: search}
	for _, branch := range terms(exec.Or, e) {
		p := bestArm(indexes, own, slices.Concat(conjuncts(branch), conditions))
		if p.ranges == nil {
			return path{}, false
		}
		i := slices.IndexFunc(search.Arms, func(arm exec.Arm) bool { return arm.Index == p.index.Def })
		if i < 0 {
			i = len(search.Arms)
			search.Arms = append(search.Arms, exec.Arm{Index: p.index.Def, Point: true})
		}
		arm := &search.Arms[i]
		arm.Ranges = append(arm.Ranges, p.ranges...)
		arm.Point = arm.Point && p.point
		union.rows = min(union.rows+p.rows, tableRows*likeShare)
		ok = ok || i > 0 || p.like != nil // or else matchIndex has found the same
	}
	return union, ok
}

// bestArm returns the narrowest path for some conditions. It has no ranges if no index serves them.
func bestArm(indexes []*exec.Index, own slotSet, conditions []*expr) (best path) {
	for _, index := range indexes {
		if index.Def.Inverted || !implied(conjuncts(index.Where), conditions) {
			continue
		}
		p := matchRange(index, own, conditions, false)
		if p.like != nil {
			p.ranges = []exec.KeyRange{{Like: p.like}}
		}
		if p.ranges != nil && (best.ranges == nil || p.rows < best.rows) {
			best = p
		}
	}
	return best
}
