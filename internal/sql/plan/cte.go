package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// cte is a name that WITH has given to a query.
type cte struct {
	*exec.CTE
	columns []*column
	silent  bool
	readers int
	kept    bool // it must run exactly as written, and not as a part of its one reader
	effects bool // it writes, locks or calls what is volatile
	tooSoon bool // it is recursive, and its first term is being bound
	working bool // it is what a recursive term reads of its own query
	later   bool // it comes after the query that is being bound, under WITH RECURSIVE
}

func (c *cte) inlined() bool { return c.readers == 1 && !c.kept }

func (s *scope) cte(name *pg.RangeVar) *cte {
	for ; s != nil && name.Schemaname == ""; s = s.outer {
		for _, c := range slices.Backward(s.ctes) {
			if c.Name == name.Relname {
				return c
			}
		}
	}
	return nil
}

func (b *builder) newCTE(name string) *cte {
	c := &cte{CTE: &exec.CTE{Name: name, Cache: b.newCache()}}
	if b.ctes == nil {
		b.ctes = map[*exec.CTE]*cte{}
	}
	b.ctes[c.CTE] = c
	return c
}

// inputCTE returns a CTE whose rows are the plan's input.
func (b *builder) inputCTE(name string, fields []types.Field) *cte {
	c := b.newCTE(name)
	c.Cache = 0
	c.kept = true
	for _, field := range fields {
		c.columns = append(c.columns, &column{name: field.Name, typ: field.Type, collation: field.Collation})
	}
	return c
}

func (b *builder) cteItem(c *cte, name *pg.RangeVar) item {
	b.refuse(c.later, "a reference to a later query of WITH RECURSIVE")
	if c.tooSoon {
		b.fail(name.Location, sqlerr.InvalidRecursion, "recursive reference to query %q must not appear within its non-recursive term", c.Name)
	} else if c.silent {
		b.fail(name.Location, sqlerr.FeatureNotSupported, "WITH query %q does not have a RETURNING clause", c.Name)
	}
	c.readers++
	scan := &exec.CTEScan{CTE: c.CTE, Slots: b.newSlots(len(c.columns))}
	r := b.alias(&relation{name: c.Name, columns: c.columns, working: c.working}, name.Alias)
	for i, column := range r.columns {
		column.slot = scan.Slots[i]
	}
	return itemOf(scan, r)
}

// with binds a WITH clause, which may be nil, and the statement that it belongs to.
func (b *builder) with(clause *pg.WithClause, outer *scope, body func(*scope) *query) *query {
	if clause == nil {
		return body(outer)
	}
	in := &scope{outer: outer, nested: outer.nested}
	with := new(exec.With)
	for i, n := range clause.Ctes {
		def := n.GetCommonTableExpr()
		b.refuse(def.SearchClause != nil || def.CycleClause != nil, "SEARCH or CYCLE")
		if slices.ContainsFunc(in.ctes, func(c *cte) bool { return c.Name == def.Ctename }) {
			b.fail(def.Location, sqlerr.DuplicateAlias, "WITH query name %q specified more than once", def.Ctename)
		}
		c := b.newCTE(def.Ctename)
		effects := b.effects
		inner := in.inner()
		if clause.Recursive {
			inner.ctes = laterCTEs(clause.Ctes[i+1:])
		}
		var q *query
		if sel := def.Ctequery.GetSelectStmt(); sel == nil {
			c.Modifies = true
			if outer.nested {
				b.fail(def.Location, sqlerr.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level")
			}
			q = b.statement(def.Ctequery, inner)
			c.Triggers = b.takeTriggers()
		} else if clause.Recursive {
			q = b.recursive(def, sel, inner)
		} else {
			q = b.statement(def.Ctequery, inner)
		}
		c.Side, c.columns, c.silent = q.side(), b.cteColumns(def, q), q.silent
		c.effects = b.effects != effects
		c.kept = c.effects || def.Ctematerialized == pg.CTEMaterialize_CTEMaterializeAlways
		c.Lazy = !c.Modifies && needsToBeLazy(q.root)
		if !free(q.root).empty() {
			c.Marker = b.newSlot()
		}
		in.ctes = append(in.ctes, c)
		with.CTEs = append(with.CTEs, c.CTE)
	}
	q := body(in)
	with.Body = q.root
	if slices.ContainsFunc(with.CTEs, func(c *exec.CTE) bool { return c.Modifies }) {
		with.Triggers = b.takeTriggers()
	}
	q.root = with
	return q
}

// needsToBeLazy reports whether it would show if a query were run further than it is read.
func needsToBeLazy(root node) (lazy bool) {
	walkTree(root, func(n node) {
		_, recursive := n.(*exec.Recursive)
		scan, _ := n.(*exec.CTEScan)
		lazy = lazy || recursive || scan != nil && scan.CTE.Lazy || slices.ContainsFunc(n.Parts().Exprs, hasEffect)
	})
	return lazy
}

// laterCTEs returns stand-ins for queries that are not bound yet, so that their names do not find tables instead.
func laterCTEs(definitions []*pg.Node) []*cte {
	var later []*cte
	for _, n := range definitions {
		later = append(later, &cte{CTE: &exec.CTE{Name: n.GetCommonTableExpr().Ctename}, later: true})
	}
	return later
}

func (b *builder) cteColumns(def *pg.CommonTableExpr, q *query) []*column {
	if len(def.Aliascolnames) > len(q.outputs) {
		b.fail(def.Location, sqlerr.InvalidColumnReference, "WITH query %q has %d columns available but %d columns specified", def.Ctename, len(q.outputs), len(def.Aliascolnames))
	}
	return b.alias(&relation{columns: q.outputs}, &pg.Alias{Aliasname: def.Ctename, Colnames: def.Aliascolnames}).columns
}

// recursive binds a query under WITH RECURSIVE, which need not refer to itself.
func (b *builder) recursive(def *pg.CommonTableExpr, s *pg.SelectStmt, in *scope) *query {
	work := b.newCTE(def.Ctename)
	work.Marker = b.newSlot()
	work.kept = true
	work.working = true
	work.tooSoon = true
	in.ctes = append(in.ctes, work)
	if s.Op != pg.SetOperation_SETOP_UNION {
		return b.typed(b.query(s, in))
	}
	return b.with(s.WithClause, in, func(in *scope) *query {
		seed := b.typed(b.query(s.Larg, in))
		work.columns = b.cteColumns(def, seed)
		settle := make([]func(*types.Type), len(work.columns))
		for i, c := range work.columns {
			work.columns[i] = new(*c)
			work.columns[i].typ, settle[i] = c.typ.Provisional()
		}
		work.tooSoon = false
		step := b.query(s.Rarg, in)
		if work.readers == 0 {
			return b.ordered(s, b.combine(s, seed, step), in)
		}
		if work.readers > 1 {
			b.fail(def.Location, sqlerr.InvalidRecursion, "recursive reference to query %q must not appear more than once", def.Ctename)
		} else if !b.isLinear(step.root, work.CTE) {
			b.fail(def.Location, sqlerr.InvalidRecursion,
				"recursive reference to query %q must not appear within a subquery, an outer join or EXCEPT", def.Ctename)
		}
		b.refuse(s.SortClause != nil || s.LimitCount != nil || s.LimitOffset != nil || s.LockingClause != nil, "ORDER BY, LIMIT or FOR UPDATE in a recursive query")
		q := b.alignSides("UNION", seed, step)
		for i, c := range q.outputs {
			if was := work.columns[i].typ; !c.typ.Is(was) || c.typ.Mod != was.Mod {
				b.fail(def.Location, sqlerr.DatatypeMismatch, "recursive query %q column %d has type %s in non-recursive term but type %s overall", def.Ctename, i+1, was, c.typ)
			}
			settle[i](c.typ)
		}
		q.root = &exec.Recursive{Seed: seed.side(), Step: step.side(), Work: work.CTE, All: s.All, Slots: q.slots()}
		return q
	})
}

// isLinear reports whether a recursive term reads its own query in a place where more rows can only give more rows.
// Anywhere else, the result would depend on how many of them each step happens to see.
func (b *builder) isLinear(n node, work *exec.CTE) bool {
	b.checkRoom(0)
	inputs := n.Parts().Inputs
	switch n := n.(type) {
	case *exec.CTEScan:
		return n.CTE == work || n.CTE.Node != nil && n.CTE.Marker != 0 && b.isLinear(n.CTE.Node, work)
	case *exec.Join:
		if n.Kind == exec.FullOuter {
			return false
		} else if n.Kind == exec.LeftOuter {
			inputs = []node{n.Left}
		}
	case *exec.SetOp:
		if _, distinct := n.Left.Node.(*exec.Distinct); n.Kind != exec.Union && !distinct {
			return false
		} else if n.Kind == exec.Except {
			inputs = []node{n.Left.Node}
		}
	}
	return slices.ContainsFunc(inputs, func(input node) bool { return b.isLinear(input, work) })
}

// combine binds UNION, INTERSECT or EXCEPT.
func (b *builder) combine(s *pg.SelectStmt, left, right *query) *query {
	kind := exec.Union
	name := "UNION"
	if s.Op == pg.SetOperation_SETOP_INTERSECT {
		kind = exec.Intersect
		name = "INTERSECT"
	} else if s.Op == pg.SetOperation_SETOP_EXCEPT {
		kind = exec.Except
		name = "EXCEPT"
	}
	q := b.alignSides(name, left, right)
	op := &exec.SetOp{Kind: kind, Left: left.side(), Right: right.side(), Slots: q.slots()}
	q.root = op
	if kind != exec.Union || !s.All {
		for _, c := range q.outputs {
			b.comparable(c.ref(), "equality")
		}
	}
	if !s.All && kind == exec.Union {
		q.root = &exec.Distinct{Input: op, Keys: op.Slots}
	} else if !s.All {
		op.Left.Node = &exec.Distinct{Input: op.Left.Node, Keys: op.Left.Slots}
	}
	return q
}

// alignSides converts two queries' columns to common types, and returns a query with such columns and no root.
func (b *builder) alignSides(name string, left, right *query) *query {
	if len(left.outputs) != len(right.outputs) {
		b.fail(nowhere, sqlerr.SyntaxError, "each %s query must have the same number of columns", name)
	}
	q := &query{command: "SELECT", noLocks: "UNION/INTERSECT/EXCEPT"}
	for i, c := range left.outputs {
		q.outputs = append(q.outputs, &column{name: c.name, typ: b.common(name, c.typ, right.outputs[i].typ), slot: b.newSlot()})
		q.outputs[i].domain = commonDomain(c.ref(), right.outputs[i].ref())
		q.outputs[i].collation = max(c.collation, right.outputs[i].collation)
	}
	for _, side := range []*query{left, right} {
		project := &exec.Project{Input: side.root}
		for i, c := range side.outputs {
			to := q.outputs[i].typ
			b.resolve(c, to)
			if e := b.implicit(c.ref(), to, name); e.Op != exec.Column {
				side.outputs[i] = b.projected(project, e)
				side.root = project
			}
		}
	}
	return q
}
