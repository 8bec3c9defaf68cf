package plan

import (
	"cmp"
	"slices"

	"regionfast/internal/kv"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/types"
)

// demand is what the operators above want of a tree.
type demand struct {
	filters []*expr        // must be applied
	need    slotSet        // are read
	order   []exec.SortKey // would spare a sort
	wanted  *expr          // so many rows will probably do, if they come in that order
	exact   bool           // ... will surely do
}

var oneRow = constant(types.Int8, types.NewInt(1))

func (b *builder) optimized(n node, need slotSet) node {
	n, _ = b.optimize(n, demand{need: need})
	return n
}

func (b *builder) optimizeSubquery(sub *exec.Subquery) {
	if b.finished[sub] {
		return
	}
	d := demand{need: setOf(sub.Outputs...)}
	b.finished[sub] = true
	if sub.Kind == exec.Exists {
		if p, ok := sub.Plan.(*exec.Project); ok { // whose calls are not to be made
			sub.Plan = p.Input
		}
		d.wanted = oneRow
	}
	sub.Plan, _ = b.optimize(sub.Plan, d)
}

// filtered applies conditions above a node, those with subqueries late, and the volatile ones last.
func filtered(n node, filters []*expr) node {
	if len(filters) == 0 {
		return n
	}
	return &exec.Filter{Input: n, Condition: cheapFirst(filters)}
}

func cheapFirst(filters []*expr) *expr {
	last, filters := divide(filters, volatile)
	costly, cheap := divide(filters, hasSubquery)
	return connect(exec.And, slices.Concat(cheap, costly, last)...)
}

// pass splits a demand on a node into what its input can take over and the filters that must stay above.
func (d demand) pass(n node, can func(*expr) bool) (below demand, above []*expr) {
	below = d
	below.filters, above = divide(d.filters, func(e *expr) bool { return !volatile(e) && can(e) })
	below.need = d.need.union(reads(above...)).union(ownReads(n.Parts()))
	below.exact = d.exact && above == nil
	return below, above
}

// anyOrder drops what only makes sense for the rows as they come out.
func (d demand) anyOrder() demand { return demand{filters: d.filters, need: d.need} }

func none(*expr) bool { return false }

// only returns a test for conditions that read nothing from a tree but the given slots.
func only(n node, allowed slotSet) func(*expr) bool {
	others := makes(n).minus(allowed)
	return func(e *expr) bool { return !reads(e).meets(others) }
}

// plainSlots returns the slots of those expressions that are columns, and whose equal values are identical.
func plainSlots(exprs []*expr) (s slotSet) {
	for _, e := range exprs {
		if e.Op == exec.Column && e.Type.KeyIsExact() {
			s.add(e.Slot)
		}
	}
	return s
}

// optimize returns a tree that meets a demand, and whether its rows come in the order asked for.
func (b *builder) optimize(n node, d demand) (_ node, ordered bool) {
	b.descend(0)
	defer b.ascend()
	b.checkRoom(b.nesting * (b.plan.Slots/4 + 8*len(d.filters))) // each level keeps its demand
	if h := b.hashed(n, d); h != nil {
		return h, false
	}
	switch n := n.(type) {
	case *exec.Scan:
		if divided(n) {
			return b.optimizePartitions(n, d)
		}
		return n, b.access(n, d)
	case *exec.VirtualScan:
		n.Cheap = n.Table.CheapRows != nil && !d.need.union(reads(d.filters...)).has(n.Slots[len(n.Slots)-1])
	case *exec.Join:
		return b.optimizeJoin(n, d)
	case *exec.Filter:
		return b.optimizeFilter(n, d)
	case *exec.Project:
		return b.optimizeProject(n, d)
	case *exec.Sort:
		return b.optimizeSort(n, d), false
	case *exec.Limit:
		return b.optimizeLimit(n, d), false
	case *exec.LockRows:
		return b.optimizeLock(n, d), false
	case *exec.Aggregate:
		if h := b.regrouped(n, d); h != nil {
			return h, false
		}
		return b.optimizeAggregate(n, d), false
	case *exec.SetOp:
		return b.optimizeSetOp(n, d), false
	case *exec.Update:
		b.optimizeUpdate(n, d.need)
		n.Input = b.writeLast(n.Input, n.Target)
	case *exec.Delete:
		b.optimizeSource(&n.Source, d.need.union(ownReads(n.Parts())))
		n.Input = b.writeLast(n.Input, n.Target)
	case *exec.Instead:
		n.Input = b.readFirst(b.optimized(n.Input, d.need.union(ownReads(n.Parts()))), func() bool { return true })
	case *exec.Merge:
		need := ownReads(n.Parts())
		n.Input = b.writeLast(b.forSubqueries(b.optimized(n.Input, need), n.Parts().Exprs, need, nil), n.Target)
	case *exec.Insert:
		n.Input = b.writeLast(b.optimized(n.Input, ownReads(n.Parts())), n.Target)
		if n.Conflict != nil && n.Conflict.Update != nil && n.Target.Router == nil {
			commuteUpsert(n, d.need)
		}
	case *exec.Recursive:
		n.Seed.Node, n.Step.Node = b.optimized(n.Seed.Node, setOf(n.Seed.Slots...)), b.optimized(n.Step.Node, setOf(n.Step.Slots...))
	case *exec.With:
		n.CTEs = slices.DeleteFunc(n.CTEs, func(c *exec.CTE) bool { return b.ctes[c].inlined() })
		for _, c := range n.CTEs {
			c.Node = b.optimized(c.Node, setOf(c.Slots...))
		}
		n.Body, ordered = b.optimize(n.Body, d)
		if len(n.CTEs) == 0 {
			return n.Body, ordered
		}
		return n, ordered
	case *exec.CTEScan:
		if c := b.ctes[n.CTE]; c.inlined() {
			p := &exec.Project{Input: c.Node, Slots: n.Slots}
			for _, column := range c.columns {
				p.Exprs = append(p.Exprs, column.ref())
			}
			return b.optimize(p, d)
		}
	case *exec.Barrier:
		below, above := d.pass(n, leakproofOver(n.Input))
		n.Input, ordered = b.optimize(n.Input, below)
		return filtered(n, above), ordered
	case *exec.Distinct:
		below, above := d.pass(n, only(n, setOf(n.Keys...)))
		n.Input, _ = b.optimize(n.Input, below.anyOrder())
		if len(n.Keys) > 0 && (d.wanted == nil || d.order != nil) {
			n.Grouped = &exec.Aggregate{Input: n.Input, Carry: makes(n.Input).within(below.need).list()}
			for _, key := range n.Keys {
				n.Grouped.Keys = append(n.Grouped.Keys, slotExpr(key, types.Unknown))
			}
		}
		return filtered(n, above), false
	case *exec.Expand:
		below, above := d.pass(n, only(n, makes(n.Input)))
		n.Input, _ = b.optimize(n.Input, below.anyOrder())
		n.Input = b.readFirst(n.Input, func() bool { return mayWrite(n.Parts().Exprs...) })
		n.Input = b.forSubqueries(n.Input, n.Parts().Exprs, below.need, nil)
		return filtered(n, above), false
	case *exec.Window:
		b.computeBelow(n)
		below, above := d.pass(n, only(n, plainSlots(n.Parts().Exprs[:len(n.Partition)])))
		n.Input, _ = b.optimize(n.Input, below.anyOrder())
		n.Input = b.forSubqueries(n.Input, n.Parts().Exprs, below.need, nil)
		n.Carry = makes(n.Input).within(below.need).list()
		return filtered(n, above), false
	}
	return filtered(n, d.filters), false
}

func (b *builder) optimizeFilter(f *exec.Filter, d demand) (node, bool) {
	var stay []*expr
	input := f.Input
	above := d.filters // which come after its own, since those may guard what they compute
	d.filters = nil
	for conditions := conjuncts(f.Condition); len(conditions) > 0; {
		b.checkRoom(0)
		e := conditions[0]
		conditions = conditions[1:]
		if join, outer := b.semiJoin(input, e); join != nil {
			input = join
			conditions = slices.Concat(outer, conditions)
		} else if volatile(e) || correlated(input, e) != nil {
			stay = append(stay, e)
		} else {
			d.filters = append(d.filters, e)
		}
	}
	if stay != nil || input != f.Input || slices.ContainsFunc(d.filters, hasSubquery) { // those are tested late
		var risky []*expr
		risky, above = divide(above, mayFail)
		stay = append(stay, risky...)
	}
	d.filters = append(d.filters, above...)
	d.need = d.need.union(reads(stay...))
	d.exact = false
	input, ordered := b.optimize(input, d)
	return filtered(b.forSubqueries(input, stay, d.need, d.wantedIf(ordered)), stay), ordered
}

// mayFail reports whether a condition computes with a column in a way that some values do not allow.
func mayFail(e *expr) bool {
	return !hasSubquery(e) && e.Contains(func(e *expr) bool {
		divides := e.Op == exec.Call && (e.Func.Name == "/" || e.Func.Name == "%") && e.Args[1].Op != exec.Const
		parses := e.Op == exec.Convert && e.Cast.Convert != nil && e.Args[0].Type.Category == types.CategoryString &&
			e.Type.Category != types.CategoryString
		return (divides || parses) && !reads(e).empty()
	})
}

// semiJoin turns [NOT] EXISTS over one table into a join, so that it costs no trip for each row. Those within an
// EXISTS that do not read its table are returned apart, since they are the same for all its rows.
func (b *builder) semiJoin(input node, e *expr) (join *exec.Join, outer []*expr) {
	kind := exec.Semi
	if e.Op == exec.Not {
		kind = exec.Anti
		e = e.Args[0]
	}
	if e.Op != exec.Query || e.Sub.Kind != exec.Exists || e.Sub.Volatile || b.finished[e.Sub] || !setOf(e.Sub.Free...).meets(makes(input)) {
		return nil, nil
	}
	body := e.Sub.Plan
	if p, ok := body.(*exec.Project); ok {
		body = p.Input
	}
	if l, ok := body.(*exec.Limit); ok && l.Offset == nil && l.Count.Op == exec.Const && l.Count.Value.Int() > 0 {
		body = l.Input
	}
	filter, ok := body.(*exec.Filter)
	if !ok {
		return nil, nil
	}
	switch filter.Input.(type) {
	case *exec.Scan, *exec.VirtualScan, *exec.CTEScan:
	default:
		if scan, _ := unwrapped(filter.Input, reads(filter.Condition)); scan == nil {
			return nil, nil
		}
	}
	b.finished[e.Sub] = true
	inner := makes(filter.Input)
	outer, on := divide(conjuncts(filter.Condition), func(e *expr) bool {
		return kind == exec.Semi && isExists(e) && !reads(e).meets(inner)
	})
	return &exec.Join{Kind: kind, Left: input, Right: filter.Input, On: connect(exec.And, on...)}, outer
}

func isExists(e *expr) bool {
	if e.Op == exec.Not {
		e = e.Args[0]
	}
	return e.Op == exec.Query && e.Sub.Kind == exec.Exists
}

func (b *builder) optimizeProject(p *exec.Project, d demand) (node, bool) {
	// What is cheap and pure can be computed again below, in a filter or a sort key.
	var slots, opaque []slot
	var exprs []*expr
	more := map[slot]int{} // how many nodes an expression has, beyond the one that its slot is
	for i, e := range p.Exprs {
		if size := countNodes(e); volatile(e) || hasSubquery(e) || size > 32 {
			opaque = append(opaque, p.Slots[i])
		} else {
			slots = append(slots, p.Slots[i])
			exprs = append(exprs, e)
			more[p.Slots[i]] = size - 1
		}
	}
	movable := func(e *expr) bool {
		b.checkRoom(0)
		read := reads(e)
		return !read.meets(setOf(opaque...)) && !(hasSubquery(e) && read.meets(setOf(slots...))) &&
			addedBy(e, more) <= maxAdded
	}
	below := d
	var above []*expr
	below.filters, above = divide(d.filters, movable)
	for i, e := range below.filters {
		if !hasSubquery(e) {
			below.filters[i] = b.substituted(e, slots, exprs)
		}
	}
	below.order = nil
	below.exact = d.exact && above == nil
	for _, key := range d.order {
		if !movable(key.Expr) || slices.ContainsFunc(p.Exprs, hasEffect) { // a sort above takes all the rows
			below.order = nil
			below.wanted = nil
			break
		}
		below.order = append(below.order, exec.SortKey{Expr: b.substituted(key.Expr, slots, exprs), Order: key.Order})
	}
	need := d.need.union(reads(above...))
	kept := new(exec.Project)
	for i, e := range p.Exprs {
		if need.has(p.Slots[i]) || volatile(e) {
			kept.Exprs = append(kept.Exprs, e)
			kept.Slots = append(kept.Slots, p.Slots[i])
		}
	}
	below.need = need.union(reads(kept.Exprs...))
	input, ordered := b.optimize(p.Input, below)
	if kept.Exprs != nil {
		input = b.readFirst(input, func() bool { return mayWrite(kept.Exprs...) })
		kept.Input = b.forSubqueries(input, kept.Exprs, below.need, below.wantedIf(ordered))
		input = kept
	}
	return filtered(input, above), ordered && below.order != nil
}

func (b *builder) optimizeSort(s *exec.Sort, d demand) node {
	if d.order != nil {
		d.wanted = nil
		d.exact = false
	}
	below := d
	below.order, below.need, below.exact = s.Keys, d.need.union(ownReads(s.Parts())), false
	input, ordered := b.optimize(s.Input, below)
	if ordered {
		return input
	}
	s.Input, s.Carry = input, makes(input).within(d.need).list()
	if p, ok := input.(*exec.Partitions); ok && slices.Contains(b.inOrderEach, p) {
		s.Ordered = p
	}
	if d.exact {
		s.Top = d.wanted
		if s.Ordered != nil {
			s.Ordered.Each = d.wanted
		}
	}
	return s
}

func (b *builder) optimizeLimit(l *exec.Limit, d demand) node {
	below, above := d.pass(l, none)
	below = below.anyOrder()
	// The count is evaluated again below, so it must be simple.
	simple := func(e *expr) bool { return e == nil || reads(e).empty() && !volatile(e) && !hasSubquery(e) }
	if l.Count != nil && simple(l.Count) && simple(l.Offset) {
		below.wanted = l.Count
		below.exact = l.Ties == nil
		if l.Offset != nil {
			plus, err := builtin.Operator("+", types.Int8, types.Int8)
			b.check(nowhere, err)
			below.wanted = b.call(plus, []*expr{l.Count, l.Offset}, nowhere)
		}
	}
	l.Input, _ = b.optimize(l.Input, below)
	return filtered(l, above)
}

// optimizeLock has a look-up by key lock its rows as it reads them, which saves a trip. With NOWAIT it does not,
// as it would fail for a key whose row it does not select. Nor does it if it would wait for such a row, for want of a
// filter that the leaseholder can apply.
func (b *builder) optimizeLock(l *exec.LockRows, d demand) node {
	below, above := d.pass(l, func(*expr) bool { return true })
	below.exact = false
	if d.order != nil {
		below = below.anyOrder()
	}
	l.Input, _ = b.optimize(l.Input, below)
	source := l.Input
	sort, _ := source.(*exec.Sort)
	if sort != nil {
		source = sort.Input
	}
	scan, ok := source.(*exec.Scan)
	ok = ok && scan.Point && (l.Wait != kv.Wait || len(clauses(scan)) == len(conjuncts(scan.Filter)))
	if ok && !l.Shares && l.Wait != kv.NoWait && (d.wanted == nil || atMostOne(scan)) {
		scan.Lock = true
		scan.ForClause = true
		scan.LocksKeys = l.OfKeys
		scan.Wait = l.Wait
		return filtered(l.Input, above)
	}
	l.Carry = makes(l.Input).within(below.need).list()
	l.Wanted = below.wanted
	if l.Wait == kv.SkipLocked {
		b.peekAtCandidates(l)
	}
	return filtered(l, above)
}

func (b *builder) optimizeAggregate(a *exec.Aggregate, d demand) node {
	can := none
	if a.Keys != nil && a.Set == 0 {
		can = only(a, plainSlots(a.Keys))
	}
	below, above := d.pass(a, can)
	below = below.anyOrder()
	// A lone min or max is the first row in some order, if an index has that order.
	if call := a.Calls; a.Keys == nil && len(call) == 1 && call[0].Filter == nil && call[0].Fold == nil &&
		(call[0].Func.Name == "min" || call[0].Func.Name == "max") {
		descending := call[0].Func.Name == "max"
		arg := call[0].Args[0]
		below.order = []exec.SortKey{{Expr: arg, Order: types.Order{Descending: descending}}}
		below.wanted = oneRow
	}
	input, ordered := b.optimize(a.Input, below)
	a.Input = b.forSubqueries(input, a.Parts().Exprs, below.need, nil)
	if ordered {
		a.Input = &exec.Limit{Input: input, Count: below.wanted}
	}
	a.Reads = makes(input).within(below.need).list()
	a.Carry, a.Counting = makes(input).within(d.need.union(reads(above...))).list(), counting(a)
	return filtered(a, above)
}

func (b *builder) optimizeSetOp(op *exec.SetOp, d demand) node {
	below, above := d.pass(op, func(e *expr) bool { return op.Kind == exec.Union && !hasSubquery(e) })
	for _, side := range []*exec.Side{&op.Left, &op.Right} {
		own := demand{need: setOf(side.Slots...)}
		columns := make([]*expr, len(side.Slots))
		for i, at := range side.Slots {
			columns[i] = slotExpr(at, types.Unknown)
		}
		for _, e := range below.filters {
			own.filters = append(own.filters, b.substituted(e, op.Slots, columns))
		}
		side.Node, _ = b.optimize(side.Node, own)
	}
	return filtered(op, above)
}

// optimizeSource has an UPDATE or a DELETE lock rows as it reads them, if it finds them by key. Behind a barrier it
// locks them afterwards, or a role could hold up the owner of a row that is hidden from it.
func (b *builder) optimizeSource(s *exec.Source, need slotSet) {
	s.Input = b.optimized(s.Input, need)
	s.Scan.Lock = s.Scan.Point && s.Scan.Barriers == 0
}

func (b *builder) optimizeUpdate(u *exec.Update, above slotSet) {
	need := above.union(ownReads(u.Parts()))
	if u.Scan.Barriers > 0 {
		u.WhyNot = "it writes through a security_barrier view"
		if u.Target.Policies != nil {
			u.WhyNot = "row security policies apply to it"
		}
		b.optimizeSource(&u.Source, need)
		u.Input = b.forSubqueries(u.Input, u.Set, need, nil)
		return
	}
	var conditions []*expr
	from := u.Input
	others := node(exec.OneEmptyRow)
	if filter, ok := from.(*exec.Filter); ok {
		from, conditions = filter.Input, conjuncts(filter.Condition)
	}
	if join, ok := from.(*exec.Join); ok {
		others = join.Right
	}
	target := makes(u.Scan)
	own, rest := divide(conditions, func(e *expr) bool {
		return reads(e).meets(target) || volatile(e) && !reads(e).meets(makes(others))
	})
	path := b.bestPath(u.Scan, demand{filters: own})
	if u.Target.Router != nil {
		u.WhyNot = "the table is partitioned"
		b.optimizeSource(&u.Source, need)
		u.Input = b.forSubqueries(u.Input, u.Set, need, nil)
		return
	}
	direct := path.point && path.index.Def == u.Scan.Table.Primary
	u.WhyNot = "it does not name its rows by primary key"
	if path.point && !direct && others == node(exec.OneEmptyRow) { // a unique index is worth a trip if the row is then not locked
		path.apply(u.Scan, demand{filters: own, need: need})
		u.Commute, u.WhyNot = commute(u, above)
		direct = u.Commute != nil && u.Commute.Adds != nil
	}
	if direct && path.index.Def == u.Scan.Table.Primary && (path.rows > 1 || others != node(exec.OneEmptyRow)) && correlated(u.Scan, u.Set...) != nil {
		direct = false
		u.WhyNot = "a subquery in SET reads the row"
	}
	if !direct {
		u.Commute = nil
		u.WhyNot = cmp.Or(u.WhyNot, "it adds nothing")
		b.optimizeSource(&u.Source, need)
		u.Input = b.forSubqueries(u.Input, u.Set, need, nil)
		return
	}
	path.apply(u.Scan, demand{filters: own, need: need})
	need = need.union(reads(own...))
	u.Direct, u.Input = true, b.optimized(filtered(others, rest), need)
	u.Carry = makes(u.Input).within(need).list()
	u.Commute, u.WhyNot = commute(u, above)
}
