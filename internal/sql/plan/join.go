package plan

import (
	"math"
	"slices"

	"regionfast/internal/sql/exec"
)

// leaf is an input of a group of inner joins.
type leaf struct {
	root        node
	makes, free slotSet
}

func leafOf(n node) *leaf { return &leaf{n, makes(n), free(n)} }

func (b *builder) optimizeJoin(j *exec.Join, d demand) (node, bool) {
	d.exact = false
	if j.Kind == exec.LeftOuter && slices.ContainsFunc(d.filters, rejectsNulls(makes(j.Right))) {
		j.Kind = exec.Inner
	}
	if hasView(j) {
		unwrapViews(j, d)
	}
	if j.Kind == exec.Inner {
		return b.optimizeInner(j, d)
	}
	if j.Kind >= exec.Semi && b.sinkSemiJoin(j, d) {
		return b.optimize(j.Left, d)
	}
	right := leafOf(j.Right)
	below, above := d.pass(j, func(e *expr) bool { return j.Kind != exec.FullOuter && !reads(e).meets(right.makes) })
	if j.Kind == exec.FullOuter {
		below = below.anyOrder()
	}
	on := conjuncts(j.On)
	below.need = below.need.union(right.free)
	left, ordered := b.optimizeLeft(j.Left, below)
	return filtered(b.joinTo(j.Kind, left, right, on, d.need.union(reads(above...)), below.wantedIf(ordered)), above), ordered
}

// sinkSemiJoin moves a semi-join or an anti-join below the inner joins on its left, if it reads only the leaf that they
// start with, and they multiply that leaf's rows. If it does, j.Left is then the whole tree.
func (b *builder) sinkSemiJoin(j *exec.Join, d demand) bool {
	// With a LIMIT the joins may stop early. A statement that writes should read no more rows than it needs.
	if d.wanted != nil || b.plan.Writes != "" {
		return false
	}
	inner, ok := j.Left.(*exec.Join)
	for ok && inner.Kind >= exec.Semi {
		inner, ok = inner.Left.(*exec.Join)
	}
	if !ok || inner.Kind != exec.Inner {
		return false
	}
	steps, _ := b.orderJoins(inner, d)
	first := steps[0]
	const worthwhileGrowth = 2
	others := makes(inner).minus(first.makes)
	if steps[len(steps)-1].rows < worthwhileGrowth*first.rows || reads(j.On).union(free(j.Right)).meets(others) {
		return false
	}
	sunk := *j
	sunk.Left = first.root
	replaceLeaf(inner, first.root, &sunk)
	return true
}

// replaceLeaf puts a tree in the place of one input of nested inner joins.
func replaceLeaf(j *exec.Join, old, replacement node) {
	for _, side := range []*node{&j.Left, &j.Right} {
		if *side == old {
			*side = replacement
		} else if below, ok := (*side).(*exec.Join); ok && below.Kind == exec.Inner {
			replaceLeaf(below, old, replacement)
		}
	}
}

// wantedIf returns the number of rows wanted, unless they are still to be sorted.
func (d demand) wantedIf(ordered bool) *expr {
	if d.order != nil && !ordered {
		return nil
	}
	return d.wanted
}

// optimizeLeft optimizes the input whose order a join keeps.
func (b *builder) optimizeLeft(n node, d demand) (node, bool) {
	own := makes(n)
	if slices.ContainsFunc(d.order, func(key exec.SortKey) bool { return !reads(key.Expr).minus(own).empty() }) {
		d = d.anyOrder()
	}
	return b.optimize(n, d)
}

// rejectsNulls returns a test for conditions that cannot hold when some slots are all NULL.
func rejectsNulls(slots slotSet) func(*expr) bool {
	return func(e *expr) bool {
		return e.Op == exec.Call && !e.Func.CalledOnNull && slices.ContainsFunc(e.Args, func(arg *expr) bool { return arg.Op == exec.Column && slots.has(arg.Slot) })
	}
}

// flatten collects the inputs and the conditions of nested inner joins.
func flatten(n node, leaves []*leaf, conditions []*expr) ([]*leaf, []*expr) {
	j, ok := n.(*exec.Join)
	if !ok || j.Kind != exec.Inner {
		return append(leaves, leafOf(n)), conditions
	}
	leaves, conditions = flatten(j.Left, leaves, conditions)
	leaves, conditions = flatten(j.Right, leaves, conditions)
	return leaves, append(conditions, conjuncts(j.On)...)
}

// step is a leaf with the conditions that can be applied once it has been joined.
type step struct {
	*leaf
	conditions []*expr
	rows       float64 // a guess at how many there are after this step
}

// orderJoins returns the cheapest order that it finds for nested inner joins, and the conditions to apply after them.
func (b *builder) orderJoins(j *exec.Join, d demand) (best []step, last []*expr) {
	leaves, conditions := flatten(j, nil, nil)
	b.checkJoined(len(leaves))
	b.checkRoom((len(conditions) + len(d.filters)) * b.plan.Slots / 8) // the set of slots that each one reads
	last, conditions = divide(append(conditions, d.filters...), func(e *expr) bool {
		b.checkRoom(0)
		return volatile(e) || correlated(j, e) != nil && !equatesLeaves(e, leaves) // above the join, its look-ups can share trips
	})
	lowest := math.Inf(1)
	for i, first := range leaves {
		const maxTried = 8 // each try is quadratic
		if best != nil && i >= maxTried {
			break
		}
		if steps, cost := b.joinOrder(first, leaves, conditions, d); steps != nil && (best == nil || cost < lowest) {
			best = steps
			lowest = cost
		}
	}
	return best, last
}

func (b *builder) optimizeInner(j *exec.Join, d demand) (node, bool) {
	best, last := b.orderJoins(j, d)
	// What each step must hand on is what the later ones read.
	needs := make([]slotSet, len(best))
	need := d.need.union(reads(last...))
	for i, s := range slices.Backward(best) {
		needs[i], need = need, need.union(reads(s.conditions...)).union(s.free)
	}
	root, ordered := b.optimizeLeft(best[0].root, demand{filters: best[0].conditions, need: needs[0], order: d.order, wanted: d.wanted})
	for i, s := range best[1:] {
		root = b.joinTo(exec.Inner, root, s.leaf, s.conditions, needs[i+1], d.wantedIf(ordered))
	}
	return filtered(b.forSubqueries(root, last, needs[len(needs)-1], d.wantedIf(ordered)), last), ordered
}

// equatesLeaves reports whether a condition is an equality whose sides read different leaves, and so one to join by.
func equatesLeaves(e *expr, leaves []*leaf) bool {
	l, r, ok := equality(e)
	left := reads(l)
	right := reads(r)
	reading := func(side slotSet) bool {
		return slices.ContainsFunc(leaves, func(x *leaf) bool { return side.meets(x.makes) })
	}
	return ok && reading(left) && reading(right) && !slices.ContainsFunc(leaves, func(x *leaf) bool { return left.meets(x.makes) && right.meets(x.makes) })
}

// joinOrder starts with one leaf, and takes the cheapest next each time. It returns nil if that leaf is
// lateral to another.
func (b *builder) joinOrder(first *leaf, leaves []*leaf, conditions []*expr, d demand) (steps []step, total float64) {
	var missing slotSet
	for _, l := range leaves {
		missing = missing.union(l.makes)
	}
	read := make(map[*expr]slotSet, len(conditions))
	for _, e := range conditions {
		read[e] = reads(e)
	}
	all := missing
	rows := 1.0
	for candidates := []*leaf{first}; len(candidates) > 0; candidates = leaves {
		var next step
		var nextCost float64
		for _, l := range candidates {
			b.checkRoom(0)
			if l.free.meets(missing) {
				continue
			}
			later := missing.minus(l.makes)
			ready, _ := divide(conditions, func(e *expr) bool { return !read[e].meets(later) })
			out, cost := b.joinCost(rows, all.minus(missing), l, ready)
			if scan, ok := l.root.(*exec.Scan); ok && steps == nil && d.wanted != nil && b.bestPath(scan, demand{filters: ready, order: d.order, wanted: d.wanted}).ordered {
				out = min(out, prefixRows)
				cost = min(cost, prefixRows+tripRows)
			}
			if next.leaf == nil || cost < nextCost {
				next = step{l, ready, out}
				nextCost = cost
			}
		}
		if next.leaf == nil {
			return nil, 0
		}
		steps = append(steps, next)
		rows = next.rows
		total = total + nextCost
		missing = missing.minus(next.makes)
		_, conditions = divide(conditions, func(e *expr) bool { return !read[e].meets(missing) })
		leaves = slices.DeleteFunc(slices.Clone(leaves), func(l *leaf) bool { return l == next.leaf })
	}
	return steps, total
}

// joinCost guesses the rows that come of joining a leaf to so many, and the work.
func (b *builder) joinCost(rows float64, left slotSet, l *leaf, conditions []*expr) (out, cost float64) {
	across, own := divide(conditions, func(e *expr) bool { return reads(e).meets(left) })
	size, work := b.size(l.root, own)
	if left.empty() {
		return size, work
	}
	if p, ok := b.lookupPath(l, left, conditions, own); ok {
		scan := b.scanToLookUp(l.root)
		perKey := p.rows
		if !p.point && b.estimates(scan.Table) == nil {
			perKey = min(perKey, listRows)
		}
		cost = rows*perKey + lookupTrips(rows, p, p.index.Def == scan.Table.Primary)
		if len(conditions) > len(p.used) {
			perKey *= 0.5
		}
		return rows * perKey, cost
	}
	if keys, _, _ := hashKeys(across, left, l.makes); keys != nil {
		return min(rows, size) * 2, work + 3*size + rows
	}
	return rows * size, work + rows*size
}

// size guesses the rows of a tree under conditions, and how many it reads for them.
func (b *builder) size(n node, conditions []*expr) (rows, work float64) {
	switch n := n.(type) {
	case *exec.Scan:
		p := b.sizedPath(n, demand{filters: conditions})
		work = p.rows + lookupTrips(1, p, p.index.Def == n.Table.Primary && p.search == nil)
		if b.isAction && !p.selects() { // however small the child is, to read it all would conflict with all its writers
			work += 1e9
		} else if b.plan.Writes != "" && !p.selects() {
			work += conflictRows
		}
		if len(conditions) > len(p.used) {
			return max(p.rows*conditionShare, 1), work
		}
		return p.rows, work
	case *exec.Barrier:
		if b.scanToLookUp(n) != nil {
			conditions, _ = divide(conditions, leakproofOver(n.Input))
			return b.size(n.Input, conditions)
		}
	case *exec.Join:
		left := only(n, makes(n.Left))
		conditions, _ = divide(conditions, left)
		return b.size(n.Left, conditions)
	case *exec.Filter:
		return b.size(n.Input, slices.Concat(conditions, conjuncts(n.Condition)))
	case *exec.Project:
		return b.size(n.Input, conditions)
	case *exec.Values, *exec.CTEScan, *exec.Expand, *exec.Limit:
		return listRows, listRows
	}
	if conditions != nil {
		return listRows, prefixRows
	}
	return prefixRows, prefixRows
}

// scanToLookUp returns the scan of a leaf that could be read for each left row, or nil. A statement that writes looks
// behind row security for that, since to read the whole table would conflict with all its writers.
func (b *builder) scanToLookUp(n node) *exec.Scan {
	if barrier, ok := n.(*exec.Barrier); ok && b.plan.Writes != "" {
		if filter, ok := barrier.Input.(*exec.Filter); ok {
			n = filter.Input
		}
	}
	scan, _ := n.(*exec.Scan)
	return scan
}

// lookupPath returns how a table is read for each left row, if that beats reading it once.
func (b *builder) lookupPath(right *leaf, left slotSet, conditions, own []*expr) (path, bool) {
	scan := b.scanToLookUp(right.root)
	if scan == nil {
		return path{}, false
	} else if barrier, ok := right.root.(*exec.Barrier); ok {
		policies := conjuncts(barrier.Input.(*exec.Filter).Condition)
		conditions, _ = divide(conditions, leakproofOver(barrier.Input))
		own, _ = divide(own, leakproofOver(barrier.Input))
		conditions, own = slices.Concat(conditions, policies), slices.Concat(own, policies)
	}
	p := b.sizedPath(scan, demand{filters: conditions})
	keyed := len(p.ranges) > 0 && !slices.ContainsFunc(p.ranges, func(r exec.KeyRange) bool {
		return !slices.ContainsFunc(r.Equal, func(t exec.KeyTerm) bool { return reads(t.Value).meets(left) })
	})
	if !keyed {
		return p, false
	}
	alone := b.bestPath(scan, demand{filters: own})
	if !alone.selects() {
		return p, true // this needs no estimate
	}
	b.estimate(scan.Table, &alone)
	return p, p.rows < alone.rows
}

// hashKeys picks out the conditions that equate something of each side.
func hashKeys(conditions []*expr, left, right slotSet) (leftKeys, rightKeys, rest []*expr) {
	for _, e := range conditions {
		l, r, ok := equality(e)
		if ok && reads(l).meets(right) {
			l, r = r, l
		}
		if ok && !volatile(e) && !reads(l).meets(right) && !reads(r).meets(left) {
			leftKeys = append(leftKeys, l)
			rightKeys = append(rightKeys, r)
		} else {
			rest = append(rest, e)
		}
	}
	return leftKeys, rightKeys, rest
}

// joinTo joins an optimized tree with a leaf, choosing the method.
func (b *builder) joinTo(kind exec.JoinKind, left node, right *leaf, on []*expr, need slotSet, wanted *expr) node {
	j := &exec.Join{Kind: kind, Left: left}
	leftSlots := makes(left)
	stay, movable := divide(on, func(e *expr) bool { return kind == exec.FullOuter || volatile(e) })
	across, own := divide(movable, func(e *expr) bool { return reads(e).meets(leftSlots) })
	lookup, byKey := b.lookupPath(right, leftSlots, movable, own)
	if byKey && wanted == nil && b.dwarfs(b.knownRows(left), right, lookup, own) {
		keys, _, _ := hashKeys(across, leftSlots, right.makes)
		byKey = keys == nil
	} else if byKey && wanted == nil {
		isPlain := b.plan.Writes == "" && !b.plan.Hides && !b.callsRoutine && !slices.ContainsFunc(on, isOpaque)
		j.InBulk = isPlain && readsInBulk(left)
		j.Fallback = b.fallback(j, right, lookup, on, need)
	}
	if byKey || right.free.meets(leftSlots) {
		j.Again = true
		own = movable
	} else {
		j.LeftKeys, j.RightKeys, stay = hashKeys(append(stay, across...), leftSlots, right.makes)
		j.Ways = waysOf(stay, leftSlots, right.makes)
	}
	j.On = cheapFirst(stay)
	d := demand{filters: own, need: need.union(reads(j.On)).union(reads(j.RightKeys...))}
	if j.Again && kind >= exec.Semi {
		d.wanted = oneRow
	} else if j.Again {
		d.wanted = wanted
	}
	outer := b.runsOften
	if j.Again && !byKey { // it is lateral
		b.runsOften = outer || wanted == nil && readsInBulk(left)
	}
	j.Right, _ = b.optimize(right.root, d)
	b.runsOften = outer
	need = need.union(reads(on...))
	j.LeftCarry, j.RightCarry = leftSlots.within(need).list(), makes(j.Right).within(need).list()
	if j.Again {
		left = b.readFirst(left, func() bool { return treeMayWrite(j.Right) })
		j.Left = b.prefetched(left, []exec.Rehearsable{rehearsable(j.Right, kind >= exec.Semi)}, need.union(right.free), wanted)
	} else {
		j.Left, j.Right = b.forSubqueries(left, j.LeftKeys, need, wanted), b.forSubqueries(j.Right, j.RightKeys, need, nil)
	}
	return j
}
