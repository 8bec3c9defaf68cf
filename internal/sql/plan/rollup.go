package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// With several grouping sets, each input row is repeated once for each set, with NULL in the keys that
// the set lacks, and the rows are then grouped once:
//
//	ROLLUP (a, b):  (a, b, x)  ->  (set 1, a, b, x), (set 2, a, NULL, x), (set 3, NULL, NULL, x)

// maxGroupingSets is PostgreSQL's limit.
const maxGroupingSets = 4096

// maxGroupingKeys is over twice what the largest CUBE has. Planning compares the keys with each other.
const maxGroupingKeys = 1 << 16

// groupingSets returns the sets of keys that a list stands for: every way to take one set from each item.
func (s *selection) groupingSets(list []*pg.Node) [][]*target {
	sets := [][]*target{nil}
	for _, n := range list {
		var longer [][]*target
		for _, more := range s.setsOf(n) {
			for _, set := range sets {
				s.spend(8 * (len(set) + len(more)))
				longer = append(longer, slices.Concat(set, more))
			}
			s.checkSetCount(longer)
		}
		sets = longer
	}
	return sets
}

func (s *selection) checkSetCount(sets [][]*target) {
	if len(sets) > maxGroupingSets {
		s.fail(nowhere, sqlerr.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSets)
	}
	keys := 0
	for _, set := range sets {
		keys += len(set)
	}
	if keys > maxGroupingKeys {
		s.tooComplex("The grouping sets may have %d keys between them.", maxGroupingKeys)
	}
}

func (s *selection) setsOf(n *pg.Node) (sets [][]*target) {
	set := n.GetGroupingSet()
	switch {
	case n.GetRowExpr().GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST:
		return s.groupingSets(n.GetRowExpr().Args)
	case set == nil:
		return [][]*target{{s.find(n, s.within("GROUP BY", allowSets), "equality")}}
	case set.Kind != pg.GroupingSetKind_GROUPING_SET_SETS:
		sets = [][]*target{nil}
	}
	for _, item := range set.Content {
		switch more := s.setsOf(item); set.Kind {
		case pg.GroupingSetKind_GROUPING_SET_SETS:
			sets = append(sets, more...)
		case pg.GroupingSetKind_GROUPING_SET_ROLLUP:
			sets = append(sets, slices.Concat(sets[len(sets)-1], more[0]))
		default:
			for _, without := range slices.Clone(sets) {
				sets = append(sets, slices.Concat(without, more[0]))
			}
		}
		s.checkSetCount(sets)
	}
	return sets
}

// grouping binds GROUPING(...), which becomes a look-up by set once the sets are known.
func (s site) grouping(n *pg.GroupingFunc) *expr {
	e := &expr{Op: exec.Element, Type: types.Int4, Args: s.within("GROUPING", 0).exprs(n.Args)}
	owner := s.scope.levelOf(reads(e.Args...))
	s.refuse(owner != nil && owner != s.level, "GROUPING of an outer query's columns")
	if s.allow&allowAggregates == 0 {
		s.fail(n.Location, sqlerr.GroupingError, "grouping operations are not allowed in %s", s.clause)
	}
	s.level.groupings = append(s.level.groupings, e)
	return e
}

// bySets makes an Aggregate group by each of the sets, and the expressions above it read its keys.
func (s *selection) bySets(g *exec.Aggregate, sets [][]*target, above []*expr) node {
	s.refuseTwinKeys(sets)
	s.computeOnce(g)
	g.Set = s.newSlot()
	current := slotExpr(g.Set, types.Int4)
	has := func(set []*target, key *expr) bool {
		s.checkRoom(0)
		return slices.ContainsFunc(set, func(t *target) bool { return equal(t.expr, key) })
	}
	bySet := func(t *types.Type, value func(set []*target) types.Value) *expr {
		var values []types.Value
		for _, set := range sets {
			s.spend(types.Null.Size())
			values = append(values, value(set))
		}
		return &expr{Op: exec.Element, Type: t, Args: []*expr{constant(t.Array(), types.NewList(values)), current}}
	}
	for _, e := range s.level.groupings {
		if !includes(g.Keys, e.Args) {
			s.fail(nowhere, sqlerr.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
		}
		*e = *bySet(types.Int4, func(set []*target) types.Value {
			mask := int64(0)
			for _, arg := range e.Args {
				mask <<= 1
				if !has(set, arg) {
					mask++
				}
			}
			return types.NewInt(mask)
		})
	}
	numbers := &exec.Values{Slots: []slot{g.Set}}
	for i, set := range sets {
		number := types.NewInt(int64(i + 1))
		numbers.Rows = append(numbers.Rows, []*expr{constant(types.Int4, number)})
		if len(set) == 0 {
			g.Totals = append(g.Totals, number)
		}
	}
	p := &exec.Project{Input: &exec.Join{Kind: exec.LeftOuter, Left: g.Input, Right: numbers}} // so the input is the side that streams
	var originals []*expr
	for i, key := range g.Keys {
		kept := bySet(types.Bool, func(set []*target) types.Value { return types.NewBool(has(set, key)) })
		originals = append(originals, new(*key)) // a copy, since the key is also above
		g.Keys[i] = s.projected(p, &expr{Op: exec.Case, Type: key.Type, Args: []*expr{kept, originals[i], constant(key.Type, types.Null)}}).ref()
	}
	keyTargets := map[*expr]bool{}
	for _, t := range slices.Concat(sets...) {
		keyTargets[t.expr] = true
	}
	for _, e := range above {
		e.Walk(func(e *expr) bool {
			s.checkRoom(0)
			if op := bare(e).Op; !keyTargets[e] && (op == exec.Const || op == exec.Param || op == exec.Once) {
				return false // a value is not a key just because it is equal to one
			}
			i := slices.IndexFunc(originals, func(key *expr) bool { return equal(key, e) })
			if i >= 0 {
				*e = *relabel(g.Keys[i], e.Type)
			}
			return i < 0
		})
	}
	// A subquery reads a key from the column's own slot, so the key is put back there.
	back := &exec.Project{Input: g}
	read := reads(above...).within(s.level.own)
	for i, key := range originals {
		key = bare(key)
		if key.Op == exec.Column && read.has(key.Slot) {
			back.Exprs = append(back.Exprs, g.Keys[i])
			back.Slots = append(back.Slots, key.Slot)
		}
	}
	s.refuse(!read.minus(setOf(back.Slots...)).empty(), "reading a column other than as a whole key, with grouping sets")
	g.Input = p
	g.Keys = append(g.Keys, current)
	return back
}

// computeOnce has what is volatile in the aggregates' arguments computed before the rows are repeated.
func (s *selection) computeOnce(g *exec.Aggregate) {
	below := func(e *expr) *expr {
		p := &exec.Project{Input: g.Input}
		g.Input = p
		return s.projected(p, e).ref()
	}
	for _, call := range g.Calls {
		if !slices.ContainsFunc(call.Exprs(), volatile) {
			continue
		}
		if call.Filter != nil {
			call.Filter = below(call.Filter)
		}
		ifPassed := func(e *expr) *expr {
			if call.Filter != nil {
				e = &expr{Op: exec.Case, Type: e.Type, Args: []*expr{call.Filter, e, constant(e.Type, types.Null)}}
			}
			return below(e)
		}
		for i, arg := range call.Args {
			call.Args[i] = ifPassed(arg)
			for j, key := range call.Order {
				if arg.Op == exec.Let && key.Expr.Op == exec.Column && key.Expr.Slot == arg.Slot { // see sortByArguments
					call.Order[j].Expr = call.Args[i]
				}
			}
		}
		for j, key := range call.Order {
			call.Order[j].Expr = ifPassed(key.Expr)
		}
	}
}

// refuseTwinKeys refuses two columns of the select list that are the same expression, if grouping sets name both.
// PostgreSQL makes each NULL by itself, whereas here a key is known by its expression.
func (s *selection) refuseTwinKeys(sets [][]*target) {
	var keys []*target
	for _, t := range slices.Concat(sets...) {
		s.checkRoom(0)
		if !slices.Contains(keys, t) {
			twin := slices.ContainsFunc(keys, func(key *target) bool { return equal(key.expr, t.expr) })
			s.refuse(twin, "grouping sets that have one expression under two names")
			keys = append(keys, t)
		}
	}
}

// distinctSets drops the sets that have the same keys as an earlier one.
func (s *selection) distinctSets(sets [][]*target) (kept [][]*target) {
	var seen [][]*expr
	for _, set := range sets {
		var keys []*expr
		for _, t := range set {
			keys = append(keys, t.expr)
		}
		same := func(other []*expr) bool {
			s.checkRoom(0)
			return includes(other, keys) && includes(keys, other)
		}
		if !slices.ContainsFunc(seen, same) {
			seen = append(seen, keys)
			kept = append(kept, set)
		}
	}
	return kept
}
