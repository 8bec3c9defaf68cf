package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// level collects what one SELECT's expressions need operators for. In an expression, each such call
// is only the slot of its result.
type level struct {
	own        slotSet // filled by its FROM clause
	closed     bool    // what is being bound comes before the grouping, and may not call aggregates
	aggregates []*exec.AggregateCall
	groupings  []*expr
	windowDefs []*pg.Node
	windows    []*exec.Window
	expansions []*exec.Expand // each reads the one before, for nested calls
}

// expand puts the set-returning calls of the select list above a node.
func (l *level) expand(input node) node {
	for _, expand := range l.expansions {
		expand.Input = input
		input = expand
	}
	return input
}

// expandsInto reports whether any of some targets reads the result of a set-returning call.
func (l *level) expandsInto(targets []*target) bool {
	return slices.ContainsFunc(l.expansions, func(expand *exec.Expand) bool {
		made := setOf(expand.Parts().Makes...)
		return slices.ContainsFunc(targets, func(t *target) bool { return reads(t.expr).meets(made) })
	})
}

func (l *level) expandsWithEffect() bool {
	return slices.ContainsFunc(l.expansions, func(expand *exec.Expand) bool {
		return slices.ContainsFunc(expand.Parts().Exprs, hasEffect)
	})
}

func sameKeys(a, b []exec.SortKey) bool {
	return slices.EqualFunc(a, b, func(x, y exec.SortKey) bool { return x.Order == y.Order && equal(x.Expr, y.Expr) })
}

// result adds a call to a list that has none which must give the same, and returns its result.
func (b *builder) result(list *[]*exec.AggregateCall, call *exec.AggregateCall) *expr {
	same := func(x, y *expr) bool { // a user's aggregate may heed the collation, and the very type
		isOwnKind := collationOf(x) == collationOf(y) && sameType(x.Type, y.Type) && x.Domain == y.Domain
		return likeness{}.sameArgument(x, y) && (call.Fold == nil || isOwnKind)
	}
	varies := slices.ContainsFunc(call.Exprs(), volatile)
	i := slices.IndexFunc(*list, func(o *exec.AggregateCall) bool {
		return !varies && o.Func.Name == call.Func.Name && o.Fold.Aggregate() == call.Fold.Aggregate() &&
			o.Distinct == call.Distinct && equal(o.Filter, call.Filter) && slices.EqualFunc(o.Args, call.Args, same) &&
			sameKeys(o.Order, call.Order) && o.Func.Result.Is(call.Func.Result)
	})
	if i < 0 {
		call.Slot, i = b.newSlot(), len(*list)
		*list = append(*list, call)
	}
	return &expr{Op: exec.Column, Slot: (*list)[i].Slot, Type: call.Func.Result, Name: call.Func.Name + "(...)",
		Collation: commonCollation(call.Args...)}
}

func (s site) sortBy(list []*pg.Node) (keys []exec.SortKey) {
	for _, n := range list {
		by := n.GetSortBy()
		keys = append(keys, exec.SortKey{Expr: s.comparable(s.expr(by.Node), "ordering"), Order: s.order(by)})
	}
	return keys
}

// aggregate binds the rest of a call whose function and arguments are known.
func (s site) aggregate(n *pg.FuncCall, f *builtin.Func, fold *exec.Fold, args []*expr) *expr {
	inside := s.within("aggregate function calls", 0)
	call := &exec.AggregateCall{Func: f, Fold: fold, Args: args, Distinct: n.AggDistinct, Order: inside.sortBy(n.AggOrder)}
	if n.AggFilter != nil {
		call.Filter = s.within("FILTER", 0).condition(n.AggFilter, "FILTER")
	}
	if len(args) == 0 && !n.AggStar && f.Aggregate != nil {
		s.fail(n.Location, sqlerr.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", f.Name)
	}
	if n.Over != nil {
		s.refuse(call.Distinct || call.Order != nil, "DISTINCT or ORDER BY in a window function's arguments")
		s.refuse(call.Filter != nil && f.Aggregate == nil, "FILTER on a window function that is not an aggregate")
		if s.allow&allowWindows == 0 {
			s.fail(n.Location, sqlerr.WindowingError, "window functions are not allowed in %s", s.clause)
		}
		return s.result(&s.window(n.Over).Calls, call)
	}
	if f.Aggregate == nil {
		s.fail(n.Location, sqlerr.WrongObjectType, "window function %s requires an OVER clause", f.Name)
	}
	owner := s.scope.levelOf(reads(call.Exprs()...))
	if owner == nil || owner == s.level {
		owner = s.level
		if s.allow&allowAggregates == 0 {
			owner = nil
		}
		read := reads(call.Exprs()...)
		s.refuse(owner != nil && !read.empty() && !read.meets(owner.own), "an aggregate of the columns of an outer statement, here,")
	}
	if owner == nil || owner.closed {
		s.fail(n.Location, sqlerr.GroupingError, "aggregate functions are not allowed in %s", s.clause)
	}
	read := reads(call.Exprs()...)
	if slices.ContainsFunc(owner.aggregates, func(o *exec.AggregateCall) bool { return read.has(o.Slot) }) {
		s.fail(n.Location, sqlerr.GroupingError, "aggregate function calls cannot be nested")
	}
	if call.Distinct {
		for _, key := range call.Order {
			if !slices.ContainsFunc(args, func(arg *expr) bool { return equal(arg, key.Expr) }) {
				s.fail(n.Location, sqlerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
			}
		}
		for _, arg := range args {
			// PostgreSQL finds duplicates by sorting, and what keeps its input shows that.
			s.comparable(arg, "equality")
			if f.Grows {
				call.Order = append(call.Order, exec.SortKey{Expr: arg})
			}
		}
	}
	s.sortByArguments(call)
	return s.result(&owner.aggregates, call)
}

// sortByArguments has a call's sort keys read the values of its volatile arguments, and not compute them again.
func (b *builder) sortByArguments(call *exec.AggregateCall) {
	for i, arg := range call.Args {
		for j, key := range call.Order {
			if !volatile(arg) || !equal(arg, key.Expr) {
				continue
			}
			if call.Args[i] == arg {
				held := standIn(b.newSlot(), arg)
				call.Args[i] = &expr{Op: exec.Let, Slot: held.Slot, Type: arg.Type, Args: []*expr{arg, held}}
			}
			call.Order[j].Expr = slotExpr(call.Args[i].Slot, arg.Type)
		}
	}
}

// levelOf returns the SELECT that an aggregate belongs to: the innermost of those whose columns it reads.
func (s *scope) levelOf(read slotSet) *level {
	for ; s != nil; s = s.outer {
		if s.level != nil && read.meets(s.level.own) {
			return s.level
		}
		if slices.ContainsFunc(s.columns, func(c *column) bool { return read.has(c.slot) }) {
			break
		}
	}
	return nil
}

// group binds GROUP BY and HAVING, and checks that all that is computed afterwards has one value for a group.
func (s *selection) group(list []*pg.Node, distinct bool, having *expr, input node) node {
	g := &exec.Aggregate{Input: input, Calls: s.level.aggregates}
	var results slotSet
	for _, call := range g.Calls {
		results.add(call.Slot)
	}
	for _, w := range s.level.windows {
		results.add(w.Parts().Makes...)
	}
	s.level.closed = true
	sets := s.groupingSets(list)
	if distinct {
		sets = s.distinctSets(sets)
	}
	for _, t := range slices.Concat(sets...) {
		s.checkRoom(0)
		if includes(g.Keys, []*expr{t.expr}) {
			continue
		}
		if reads(t.expr).meets(results) {
			s.fail(nowhere, sqlerr.GroupingError, "aggregate functions are not allowed in GROUP BY")
		}
		g.Input = s.expandFirst(g.Input, reads(t.expr), sets)
		if volatile(t.expr) {
			p := &exec.Project{Input: g.Input}
			g.Input, t.expr = p, s.projected(p, t.expr).ref()
		}
		g.Keys = append(g.Keys, t.expr)
	}
	after := []*expr{having}
	for _, t := range s.targets {
		after = append(after, t.expr)
	}
	for _, w := range s.level.windows {
		after = append(after, w.Parts().Exprs...)
	}
	for _, expand := range s.level.expansions {
		after = append(after, expand.Parts().Exprs...)
	}
	root := node(g)
	s.checkGrouped(after, g.Keys)
	if len(sets) > 1 || s.level.groupings != nil {
		root = s.bySets(g, sets, after)
	}
	if having == nil {
		return root
	}
	return &exec.Filter{Input: root, Condition: having}
}

// expandFirst puts the set-returning calls below the grouping, if a key reads one of them.
func (s *selection) expandFirst(input node, key slotSet, sets [][]*target) node {
	var made, wanted slotSet
	for _, expand := range s.level.expansions {
		made = made.union(setOf(expand.Parts().Makes...))
		wanted = wanted.union(ownReads(expand.Parts()))
	}
	if !key.meets(made) {
		return input
	}
	for _, call := range s.level.aggregates {
		if wanted.has(call.Slot) {
			s.fail(nowhere, sqlerr.GroupingError, "aggregate functions are not allowed in GROUP BY")
		}
	}
	for _, t := range slices.Concat(sets...) {
		wanted = wanted.union(reads(t.expr))
	}
	s.refuse(!made.minus(wanted).empty(), "grouping by some set-returning functions and not by others")
	for _, expand := range s.level.expansions {
		expand.Input = input
		input = expand
	}
	s.level.expansions, s.level.own = nil, s.level.own.union(made)
	return input
}

func (s *selection) checkGrouped(exprs, keys []*expr) {
	var grouped slotSet
	for _, key := range keys {
		if key := bare(key); key.Op == exec.Column {
			grouped.add(key.Slot)
		}
	}
	byKey := map[slot]*catalog.Table{} // columns that have one value for a group only because of a primary key
	relations := slices.Clone(s.scope.relations)
	for _, r := range s.scope.relations {
		relations = append(relations, r.joined...)
	}
	for _, r := range relations {
		if r.table == nil || !r.table.HasPrimaryKey() {
			continue
		}
		matched := 0
		for _, c := range r.columns {
			if grouped.has(c.slot) && slices.Contains(r.table.Primary.Uses, c.id) {
				matched++
			}
		}
		if matched < len(r.table.Primary.Uses) {
			continue
		}
		for _, c := range slices.Concat(r.columns, r.fields) {
			if !grouped.has(c.slot) {
				byKey[c.slot] = r.table
			}
			grouped.add(c.slot)
		}
		for _, scan := range r.scans {
			grouped.add(scan.Key, scan.OID)
		}
	}
	noteKeys := func(slots ...slot) {
		for _, at := range slots {
			if table := byKey[at]; table != nil {
				s.noteBinding(BoundConstraint, table.Primary.ConstraintID)
			}
		}
	}
	loose := s.level.own.minus(grouped)
	for _, e := range exprs {
		e.Walk(func(e *expr) bool {
			s.checkRoom(0)
			switch {
			case slices.ContainsFunc(keys, func(key *expr) bool { return equal(key, e) }):
				return false
			case e.Op == exec.Column && loose.has(e.Slot):
				s.fail(nowhere, sqlerr.GroupingError, "column %q must appear in the GROUP BY clause or be used in an aggregate function", e.Name)
			case e.Op == exec.Query && setOf(e.Sub.Free...).meets(loose):
				s.fail(nowhere, sqlerr.GroupingError, "subquery uses ungrouped column from outer query")
			case e.Op == exec.Column:
				noteKeys(e.Slot)
			case e.Op == exec.Query:
				noteKeys(e.Sub.Free...)
			}
			return true
		})
	}
}

// The bits of WindowDef.FrameOptions. Each of an end is that of a start, doubled.
const (
	frameGiven     = 0x1
	frameRows      = 0x4
	frameGroups    = 0x8
	frameUnbounded = 0x20 | 0x80
	framePreceding = 0x800
	frameFollowing = 0x2000

	frameExcludeShift = 15
)

func (b *builder) checkWindowNames(defs []*pg.Node) {
	seen := map[string]bool{}
	for _, n := range defs {
		def := n.GetWindowDef()
		if seen[def.Name] {
			b.fail(def.Location, sqlerr.WindowingError, "window %q is already defined", def.Name)
		}
		seen[def.Name] = true
	}
}

// namedWindow returns a window with what it inherits, of which there are at most so many to come.
func (s site) namedWindow(def *pg.WindowDef, defs []*pg.Node) *pg.WindowDef {
	find := func(name string) *pg.WindowDef {
		i := slices.IndexFunc(defs, func(n *pg.Node) bool { return n.GetWindowDef().Name == name })
		if i < 0 {
			s.fail(def.Location, sqlerr.UndefinedObject, "window %q does not exist", name)
		}
		named := defs[i].GetWindowDef()
		s.descend(0)
		defer s.ascend()
		return s.namedWindow(&pg.WindowDef{Refname: named.Refname, PartitionClause: named.PartitionClause, OrderClause: named.OrderClause,
			FrameOptions: named.FrameOptions, StartOffset: named.StartOffset, EndOffset: named.EndOffset, Location: named.Location}, defs[:i])
	}
	if def.Name != "" {
		return find(def.Name)
	} else if def.Refname == "" {
		return def
	}
	parent := find(def.Refname)
	if def.PartitionClause != nil || def.OrderClause != nil && parent.OrderClause != nil || parent.FrameOptions&frameGiven != 0 {
		s.fail(def.Location, sqlerr.WindowingError, "cannot override the clauses of window %q", def.Refname)
	}
	return &pg.WindowDef{PartitionClause: parent.PartitionClause, OrderClause: slices.Concat(parent.OrderClause, def.OrderClause),
		FrameOptions: def.FrameOptions, StartOffset: def.StartOffset, EndOffset: def.EndOffset, Location: def.Location}
}

// window returns the operator for a window, which calls over the same window share.
func (s site) window(def *pg.WindowDef) *exec.Window {
	def = s.namedWindow(def, s.level.windowDefs)
	inside := s.within("window definitions", allowAggregates)
	w := &exec.Window{Order: inside.sortBy(def.OrderClause), Exclude: exec.Exclusion(def.FrameOptions >> frameExcludeShift & 7)}
	for _, n := range def.PartitionClause {
		w.Partition = append(w.Partition, exec.SortKey{Expr: s.comparable(inside.expr(n), "equality")})
	}
	if def.FrameOptions&frameRows != 0 {
		w.Unit = exec.RowsUnit
	} else if def.FrameOptions&frameGroups != 0 {
		w.Unit = exec.GroupsUnit
		if w.Order == nil {
			s.fail(def.Location, sqlerr.WindowingError, "GROUPS mode requires an ORDER BY clause")
		}
	}
	w.Start, w.End = s.frameBound(w, def.FrameOptions, def.StartOffset, ">="), s.frameBound(w, def.FrameOptions>>1, def.EndOffset, ">")
	same := func(a, b exec.FrameBound) bool {
		return a.Unbounded == b.Unbounded && a.Preceding == b.Preceding && equal(a.Offset, b.Offset)
	}
	for _, o := range s.level.windows {
		if sameKeys(o.Partition, w.Partition) && sameKeys(o.Order, w.Order) && o.Unit == w.Unit && o.Exclude == w.Exclude && same(o.Start, w.Start) && same(o.End, w.End) {
			return o
		}
	}
	// Windows with the same keys must see ties in the same order. So no other may sort the rows between them.
	at := slices.IndexFunc(s.level.windows, func(o *exec.Window) bool {
		return sameKeys(o.Partition, w.Partition) && sameKeys(o.Order, w.Order)
	})
	if at < 0 {
		at = len(s.level.windows)
	}
	s.level.windows = slices.Insert(s.level.windows, at, w)
	return w
}

func (s site) frameBound(w *exec.Window, options int32, offset *pg.Node, beyond string) exec.FrameBound {
	bound := exec.FrameBound{Unbounded: options&frameUnbounded != 0, Preceding: options&framePreceding != 0}
	if options&(framePreceding|frameFollowing) == 0 {
		return bound
	}
	bound.Offset = s.within("window frames", 0).expr(offset)
	if reads(bound.Offset).meets(s.level.own) {
		s.fail(nowhere, sqlerr.InvalidColumnReference, "argument of a window frame must not contain variables")
	}
	bound.Distance = s.newSlot()
	if w.Unit != exec.RangeUnit {
		bound.Offset = s.argument(bound.Offset, types.Int8, "ROWS")
		return bound
	}
	if len(w.Order) != 1 {
		s.fail(nowhere, sqlerr.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	key := w.Order[0].Expr
	move := "+"
	switch key.Type.Category {
	case types.CategoryDateTime, types.CategoryTimespan:
		bound.Offset = s.argument(bound.Offset, types.Interval, "RANGE")
		if key.Type.Is(types.Time) {
			key = s.implicit(key, types.Interval, "RANGE") // does not wrap round at midnight
			bound.Offset = s.withoutDays(bound.Offset)
		}
	case types.CategoryNumeric:
		if key.Type.IsInteger() {
			key = s.implicit(key, types.Numeric, "RANGE") // cannot overflow
		} else if key.Type.Is(types.Float4) {
			key = s.implicit(key, types.Float8, "RANGE")
		}
		bound.Offset = s.argument(bound.Offset, key.Type.Base(), "RANGE")
	default:
		s.refuse(true, "RANGE with an offset for type "+key.Type.Plain())
	}
	if bound.Preceding != w.Order[0].Order.Descending {
		move = "-"
	}
	if w.Order[0].Order.Descending {
		beyond = flipped[beyond]
	}
	bound.Other = s.newSlot()
	edge := s.operator(move, key, slotExpr(bound.Distance, bound.Offset.Type), nowhere)
	if key.Type.Category == types.CategoryNumeric {
		edge = s.endless(edge, key, beyond)
	}
	other := slotExpr(bound.Other, w.Order[0].Expr.Type)
	if other.Type.Is(types.Time) {
		other = s.implicit(other, types.Interval, "RANGE")
	}
	bound.Beyond = s.operator(beyond, other, edge, nowhere)
	return bound
}

// withoutDays returns the part of an interval that moves a time of day, which ignores days and months.
func (s site) withoutDays(interval *expr) *expr {
	return s.reuse(interval, func(interval *expr) *expr {
		days := s.builtinCall("date_trunc", constant(types.Text, types.NewString("day")), interval)
		return s.operator("-", interval, days, nowhere)
	})
}

// endless mends the edge of a frame where an infinite offset is taken from an infinite key. That is NaN, but
// PostgreSQL takes the frame to have no end on that side.
func (s site) endless(edge, key *expr, beyond string) *expr {
	number := func(text string) *expr {
		return s.implicit(constant(types.Unknown, types.NewString(text)), edge.Type, "RANGE")
	}
	infinity := number("Infinity")
	if beyond == ">=" || beyond == "<" {
		infinity = number("-Infinity")
	}
	undefined := boolean(exec.And,
		s.operator("=", edge, number("NaN"), nowhere), s.operator("<>", key, number("NaN"), nowhere))
	return &expr{Op: exec.Case, Type: edge.Type, Args: []*expr{undefined, infinity, edge}}
}

// expansion returns the slot of a set-returning call in a target list. As in PostgreSQL, equal calls are made once,
// but for volatile ones that are whole items.
func (s site) expansion(call *expr, n *pg.FuncCall) *expr {
	if s.allow&allowSets == 0 {
		s.fail(n.Location, sqlerr.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause)
	}
	depth := 0
	read := reads(call)
	for i, expand := range s.level.expansions {
		for _, earlier := range expand.Calls {
			if equal(earlier.Call, call) && (n != s.whole || !volatile(call)) {
				return standIn(earlier.Slots[0], call)
			} else if read.has(earlier.Slots[0]) {
				depth = i + 1
			}
		}
	}
	if depth == len(s.level.expansions) {
		s.level.expansions = append(s.level.expansions, &exec.Expand{Input: exec.OneEmptyRow, InList: true})
	}
	expand := s.level.expansions[depth]
	slots := s.newSlots(1)
	expand.Calls = append(expand.Calls, exec.SetCall{Call: call, Slots: slots})
	return standIn(slots[0], call)
}
