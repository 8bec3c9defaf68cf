package plan

import (
	"math"
	"slices"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// path is a way to read a table through one index.
type path struct {
	index   *exec.Index
	ranges  []exec.KeyRange
	search  *exec.Search  // through an inverted index or a union, and then index is the primary key
	like    *exec.KeyTerm // on the first column, if there are no ranges. Only a run can tell whether it is of use.
	used    []*expr       // the conditions that ranges enforce exactly
	point   bool
	ordered bool
	reverse bool
	rows    float64 // a guess
}

// The sizes that are guessed for a table that has not been sampled.
const (
	tableRows  = 1e6
	rangeRows  = 1e4 // between bounds
	prefixRows = 100 // with an index's first column given
	listRows   = 10  // of an IN list, a VALUES, a CTE or a function
)

// access chooses how a scan reads its table, and reports whether that gives the order asked for.
func (b *builder) access(scan *exec.Scan, d demand) bool {
	p := b.bestPath(scan, d)
	whole := b.wholeInstead(scan, p, d)
	p.apply(scan, d)
	scan.Whole = whole
	return p.ordered
}

// wholeInstead returns exec.Scan.Whole. One plan serves all values, so only a run can tell that an index names most rows.
func (b *builder) wholeInstead(scan *exec.Scan, p path, d demand) *exec.Scan {
	if p.index.Def == scan.Table.Primary || p.index.Where != nil || p.point || p.search != nil {
		return nil
	} else if b.plan.Writes != "" || b.plan.Hides {
		return nil
	} else if d.order != nil && p.ordered || d.wanted != nil && d.order == nil || slices.ContainsFunc(d.filters, isOpaque) {
		return nil
	}
	// The index's conditions go first, as they may guard the others.
	used, others := divide(d.filters, func(e *expr) bool { return slices.Contains(p.used, e) })
	whole := new(*scan)
	path{index: b.indexesOf(scan)[0]}.apply(whole, demand{filters: append(used, others...), need: d.need})
	return whole
}

func (p path) apply(scan *exec.Scan, d demand) {
	scan.Index = p.index.Def
	scan.Ranges = p.ranges
	if p.like != nil && p.ordered {
		scan.Ranges = []exec.KeyRange{{Like: p.like}}
	}
	scan.Search = p.search
	scan.Point = p.point
	scan.Reverse = p.reverse
	scan.Filter = cheapFirst(slices.DeleteFunc(slices.Clone(d.filters), func(e *expr) bool { return slices.Contains(p.used, e) }))
	if p.ordered || d.order == nil {
		scan.Wanted = d.wanted
	}
	need := d.need.union(reads(scan.Filter))
	scan.Slots = slices.Clone(scan.Slots)
	for i, at := range scan.Slots {
		if !need.has(at) {
			scan.Slots[i] = 0
		}
	}
	if !need.has(scan.Key) {
		scan.Key = 0
	}
	if !need.has(scan.OID) {
		scan.OID = 0
	}
	scan.Clauses = clauses(scan)
}

// indexesOf returns the indexes that can be read, the primary first, compiled over the scan's slots.
func (b *builder) indexesOf(scan *exec.Scan) []*exec.Index {
	if b.indexes == nil {
		b.indexes = map[*exec.Scan][]*exec.Index{}
	}
	if b.indexes[scan] == nil {
		b.indexes[scan] = []*exec.Index{b.index(scan.Table, scan.Slots, scan.Table.Primary)}
		for _, def := range scan.Table.Indexes {
			if !def.Building && !def.Stale && !def.IsOfOtherMachine() && b.Scope.RulesOf(def) == b.Scope.Rules() {
				b.indexes[scan] = append(b.indexes[scan], b.index(scan.Table, scan.Slots, def))
			}
		}
	}
	return b.indexes[scan]
}

// bestPath returns the cheapest way to read a table. Its rows are only a guess if there was no choice: see sizedPath.
func (b *builder) bestPath(scan *exec.Scan, d demand) (best path) {
	paths := b.paths(scan, d)
	if i := slices.IndexFunc(paths, func(p path) bool { return p.point && p.rows == 1 }); i >= 0 {
		return paths[i]
	}
	lowest := math.Inf(1)
	for i, p := range paths {
		if len(paths) > 1 {
			b.estimate(scan.Table, &p)
		}
		cost := p.cost(d)
		if i > 0 {
			cost *= 2 // a second trip, for the rows
		}
		// Of two that seem alike, as in a new table, the narrower conflicts with fewer writers.
		if cost < lowest || cost == lowest && len(p.used) > len(best.used) {
			best = p
			lowest = cost
		}
	}
	return best
}

// sizedPath is bestPath for a caller that needs to know the rows.
func (b *builder) sizedPath(scan *exec.Scan, d demand) path {
	p := b.bestPath(scan, d)
	b.estimate(scan.Table, &p)
	return p
}

// paths returns the path through the primary key, and then those through the other indexes that are of some use.
func (b *builder) paths(scan *exec.Scan, d demand) (paths []path) {
	own := makes(scan)
	indexes := b.indexesOf(scan)
	// A scan that reads another table's row is run for each, and does better to keep all its own rows than to search.
	maySearch := reads(d.filters...).minus(own).empty()
	for i, index := range indexes {
		if !implied(conjuncts(index.Where), d.filters) {
			continue
		}
		var p path
		if !index.Def.Inverted {
			p = matchIndex(index, own, d.filters)
			p.findOrder(scan, d.order)
		} else if maySearch {
			p = path{index: indexes[0], search: matchInverted(index, d.filters), rows: searchRows}
		}
		if i == 0 || p.selects() || p.ordered || p.index == index && index.Where != nil {
			paths = append(paths, p)
		}
	}
	if p, ok := matchRowKey(scan, indexes[0], own, d.filters); ok {
		paths = append(paths, p)
	}
	if maySearch && !slices.ContainsFunc(paths, func(p path) bool { return p.point }) {
		paths = append(paths, matchUnions(indexes, own, d.filters)...)
	}
	return paths
}

// selects reports whether a path reads only a part of its index.
func (p path) selects() bool { return p.ranges != nil || p.search != nil }

// cost returns about how many rows a path reads.
func (p path) cost(d demand) float64 {
	cost := p.rows
	if p.index.Where != nil {
		cost /= listRows
	}
	if !p.ordered {
		return cost
	}
	if d.wanted != nil {
		// It stops at the last row that is wanted. But a condition that the index does not enforce may turn down nearly
		// every row, as status = 'pending' does, so it is not trusted to let the scan stop soon.
		unenforced := func(e *expr) bool {
			return !slices.Contains(p.used, e) && !includes(conjuncts(p.index.Where), []*expr{e})
		}
		if slices.ContainsFunc(d.filters, unenforced) {
			cost = min(cost, max(cost*conditionShare, 2*listRows))
		} else {
			cost = min(cost, 2)
		}
	}
	return cost * 0.9
}

// implied reports whether the conditions of a partial index surely hold.
func implied(wanted, given []*expr) bool { return likeness{}.implies(given, wanted) }

func (k likeness) implies(given, wanted []*expr) bool {
	return !slices.ContainsFunc(wanted, func(w *expr) bool {
		return !slices.ContainsFunc(given, func(g *expr) bool {
			if _, l, r, ok := comparison(g); ok && w.Op == exec.Not && w.Args[0].Op == exec.IsNull {
				return equal(l, w.Args[0].Args[0]) || equal(r, w.Args[0].Args[0])
			}
			return k.equal(w, g) || k.session != nil && k.isNarrower(g, w)
		})
	})
}

// matchIndex finds the keys of an index that conditions allow. If the conditions together say nothing
// of its first column, one that is an OR may, with a range for each of its branches.
func matchIndex(index *exec.Index, own slotSet, conditions []*expr) path {
	best := matchRange(index, own, conditions, true)
	for _, e := range conditions {
		if e.Op != exec.Or || best.point {
			continue
		}
		union := path{index: index, point: true, used: []*expr{e}}
		for _, branch := range terms(exec.Or, e) {
			p := matchRange(index, own, slices.Concat(conjuncts(branch), conditions), false)
			if slices.ContainsFunc(conjuncts(branch), func(part *expr) bool { return !slices.Contains(p.used, part) }) {
				union.used = nil
			}
			union.ranges = append(union.ranges, p.ranges...)
			union.point = union.point && p.point
			union.rows = max(union.rows, 2*p.rows)
			if union.rows > best.rows {
				break
			}
		}
		if union.rows <= best.rows {
			best = union
		}
	}
	return best
}

func matchRange(index *exec.Index, own slotSet, conditions []*expr, alone bool) path {
	p := path{index: index, rows: tableRows}
	var r exec.KeyRange
	lists := 1.0
	unique := index.Def.Unique
	for i, key := range index.Keys {
		var equalTo *exec.KeyTerm
		var by *expr
		var bounding []*expr
		for _, e := range conditions {
			term, isBound, ok := keyTerm(key, own, e)
			term.Type = key.Type
			term.Order = index.Def.Keys[i].Order
			if !ok || e.Op == exec.Query && !alone {
				continue
			} else if isBound {
				term.Tie = matchTie(index, i, own, term, conditions)
				r.Bounds = append(r.Bounds, term)
				bounding = append(bounding, e)
			} else if equalTo == nil || equalTo.Many && !term.Many {
				equalTo = &term
				by = e
			}
		}
		if equalTo == nil {
			p.used = append(p.used, bounding...)
			r.Like = matchLike(index, i, own, conditions)
			break
		}
		r.Equal = append(r.Equal, *equalTo)
		r.Bounds = nil
		p.used = append(p.used, by)
		unique = unique && equalTo.Value != nil
		if equalTo.Many {
			lists *= listRows
		}
	}
	switch {
	case r.Equal == nil && r.Bounds == nil:
		p.like = r.Like
		return p
	case unique && len(r.Equal) == len(index.Keys):
		p.point = true
		p.rows = min(lists, listRows)
	case r.Equal == nil:
		p.rows = rangeRows * 4 / float64(int(1)<<min(len(r.Bounds), 2))
	default:
		p.rows = prefixRows * min(lists, listRows) / float64(len(r.Equal)*2+min(len(r.Bounds), 1)-1)
	}
	p.ranges = []exec.KeyRange{r}
	return p
}

// matchTie returns what conditions say of the next column, for entries that are equal to a bound on one. It knows the
// form of compareRows: a >= x AND (a <> x OR b > y).
func matchTie(index *exec.Index, column int, own slotSet, bound exec.KeyTerm, conditions []*expr) *exec.KeyTerm {
	if !bound.Inclusive || column+1 == len(index.Keys) {
		return nil
	}
	next := index.Keys[column+1]
	for _, e := range conditions {
		if e.Op != exec.Or || len(e.Args) != 2 {
			continue
		}
		name, l, r, _ := comparison(e.Args[0])
		if name == "<>" && !equal(l, index.Keys[column]) {
			l, r = r, l
		}
		if name != "<>" || !equal(l, index.Keys[column]) || !equal(r, bound.Value) {
			continue
		}
		rest := conjuncts(e.Args[1])
		for _, part := range rest {
			tie, isBound, ok := keyTerm(next, own, part)
			tie.Type = next.Type
			tie.Order = index.Def.Keys[column+1].Order
			if ok && isBound && tie.AtStart() == bound.AtStart() {
				tie.Tie = matchTie(index, column+1, own, tie, rest)
				return &tie
			}
		}
	}
	return nil
}

// matchLike returns the term for a condition that a column is LIKE a pattern, or nil.
func matchLike(index *exec.Index, column int, own slotSet, conditions []*expr) *exec.KeyTerm {
	key := index.Keys[column]
	for _, e := range conditions {
		if e.Op != exec.Call || e.Routine != nil || e.Func.Name != "~~" || !equal(e.Args[0], key) {
			continue
		}
		pattern := e.Args[1]
		if alike(key.Type, types.Text) && alike(e.Args[0].Type, types.Text) && !reads(pattern).meets(own) && !volatile(pattern) {
			return &exec.KeyTerm{Value: pattern, Type: key.Type, Order: index.Def.Keys[column].Order}
		}
	}
	return nil
}

// keyTerm reads a condition as one on a key, whose table fills the slots own.
func keyTerm(key *expr, own slotSet, e *expr) (term exec.KeyTerm, isBound, ok bool) {
	isKey := func(e *expr) bool { return equal(e, key) && alike(e.Type, key.Type) }
	given := func(e *expr) bool { return !reads(e).meets(own) && !volatile(e) }
	switch {
	case e.Op == exec.IsNull:
		return term, false, isKey(e.Args[0])
	case e.Op == exec.Any:
		l, r, ok := equality(e.Args[1])
		return exec.KeyTerm{Value: e.Args[0], Many: true}, false, ok && isKey(l) && r.Op == exec.Column && r.Slot == e.Slot && given(e.Args[0])
	case e.Op == exec.Query:
		sub := e.Sub
		ok = sub.Kind == exec.AnyRow && sub.Probe != nil && len(sub.Free) == 0 && isKey(sub.Probe) && sub.Build.Op == exec.Column
		if !ok {
			return term, false, false
		}
		return exec.KeyTerm{Value: valuesOf(sub, key.Type), Many: true}, false, true
	}
	name, l, r, ok := comparison(e)
	if ok && !isKey(l) {
		name, l, r = flipped[name], r, l
	}
	if !ok || name == "<>" || !isKey(l) || !given(r) {
		return term, false, false
	}
	return exec.KeyTerm{Value: r, Lower: name[0] == '>', Inclusive: len(name) == 2}, name != "=", true
}

// valuesOf returns the array of the values that "IN (subquery)" compares with. The condition itself keeps its meaning,
// so the planner is free to try the array and then do without it.
func valuesOf(sub *exec.Subquery, t *types.Type) *expr {
	sub.KeepsValues = true
	return &expr{Op: exec.Query, Sub: sub, Type: t}
}

func atMostOne(scan *exec.Scan) bool {
	return scan.Point && len(scan.Ranges) == 1 && !slices.ContainsFunc(scan.Ranges[0].Equal, func(t exec.KeyTerm) bool { return t.Many })
}

// fixes reports whether all of a path's entries have one value in a column.
func (p *path) fixes(column int) bool {
	return p.ranges != nil && !slices.ContainsFunc(p.ranges, func(r exec.KeyRange) bool {
		return column >= len(r.Equal) || r.Equal[column].Many || r.Equal[column].Value != p.ranges[0].Equal[column].Value
	})
}

// findOrder sees whether reading the path forwards or backwards gives an order. The entries of a
// secondary index that are equal in its columns lie in the order of the primary key.
func (p *path) findOrder(scan *exec.Scan, order []exec.SortKey) {
	table := scan.Table
	var have []exec.SortKey
	var fixed []*expr
	for i, key := range p.index.Keys {
		if p.fixes(i) {
			fixed = append(fixed, key)
		} else {
			have = append(have, exec.SortKey{Expr: key, Order: p.index.Def.Keys[i].Order})
		}
	}
	for _, key := range table.Primary.Keys {
		if i := table.Ordinal(key.Column); p.index.Def != table.Primary {
			have = append(have, exec.SortKey{Expr: slotExpr(scan.Slots[i], table.Columns[i].Type), Order: key.Order})
		}
	}
	decided := false
	reverse := false
	for _, want := range order {
		if includes(fixed, []*expr{want.Expr}) {
			continue
		}
		for len(have) > 0 && includes(fixed, []*expr{have[0].Expr}) {
			have = have[1:]
		}
		if len(have) == 0 || !equal(have[0].Expr, want.Expr) || !alike(have[0].Expr.Type, want.Expr.Type) {
			return
		}
		backwards := have[0].Order.Descending != want.Order.Descending
		at := slices.Index(scan.Slots, have[0].Expr.Slot)
		neverNull := have[0].Expr.Op == exec.Column && table.NeverNull(at)
		if decided && backwards != reverse || !neverNull && (have[0].Order.NullsFirst != want.Order.NullsFirst) != backwards {
			return
		}
		decided = true
		reverse = backwards
		fixed = append(fixed, want.Expr)
		have = have[1:]
	}
	p.ordered = order != nil
	p.reverse = reverse
}
