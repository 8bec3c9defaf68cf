package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// flipped gives the comparison that says the same with its operands swapped.
var flipped = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

// operator binds an operator. Left is nil for a prefix one.
func (b *builder) operator(name string, left, right *expr, location int32) *expr {
	args := []*expr{b.latest(right)}
	var leftType *types.Type
	if left != nil {
		args = []*expr{b.latest(left), args[0]}
		b.compareRowKeys(name, args)
		leftType = args[0].Type
	}
	f, err := builtin.Operator(name, leftType, args[len(args)-1].Type)
	b.check(location, err)
	if leftType != nil && flipped[name] != "" && !areComparable(leftType, args[1].Type) {
		f = byFirstFields(f, leftType.Fields, args[1].Type.Fields)
	}
	return b.call(f, args, location)
}

// byFirstFields returns a comparison of dissimilar records. It fails unless the fields that come first decide it.
func byFirstFields(compare *builtin.Func, left, right []types.Field) *builtin.Func {
	n := 0
	for n < min(len(left), len(right)) && areComparableFields(left[n], right[n]) {
		n++
	}
	f := *compare
	f.Name = "record " + f.Name // so that nothing takes it for a plain comparison
	f.Answers = nil
	f.Eval = func(env *types.Env, records []types.Value) (types.Value, error) {
		var firsts []types.Value
		for _, record := range records {
			firsts = append(firsts, types.NewList(record.List()[:min(n, len(record.List()))]))
		}
		if types.Compare(firsts[0], firsts[1]) == 0 {
			return types.Null, sqlerr.New(sqlerr.DatatypeMismatch, "cannot compare records of dissimilar columns")
		}
		return compare.Eval(env, firsts)
	}
	return &f
}

// areComparable is false for two records whose fields, pair by pair, are not held in the same way.
func areComparable(a, b *types.Type) bool {
	return a.Fields == nil || b.Fields == nil || slices.EqualFunc(a.Fields, b.Fields, areComparableFields)
}

func areComparableFields(a, b types.Field) bool {
	return (a.Type.Is(b.Type) || alike(a.Type, b.Type)) && areComparable(a.Type, b.Type)
}

// latest gives a parameter the type that has been inferred for it since it was bound.
func (b *builder) latest(e *expr) *expr {
	if e.Op == exec.Param && e.Type == types.Unknown && b.Params[e.Slot] != types.Unknown {
		b.plan.ReusesParam = true
		return relabel(e, b.Params[e.Slot])
	}
	return e
}

var diagnosticFunctions = []string{"pg_blocking_pids", "pg_cancel_backend", "pg_terminate_backend"}

func (b *builder) arguments(f *builtin.Func, args []*expr, location int32) []*expr {
	converted := make([]*expr, len(args))
	for i, arg := range args {
		if holdsRowKey(arg.Type) {
			b.refuse(!onlyMatches(f), rowKeyMisuse)
		}
		converted[i] = b.convert(arg, f.Args[i], types.Implicit, location)
		if converted[i] == nil {
			converted[i] = b.implicit(arg, f.Args[i], f.Name)
		}
	}
	if readsPresent(f) {
		b.readPresent()
		b.plan.ReadsSession = b.plan.ReadsSession || f.Result == nil || f.Result.Category != types.CategoryDateTime
	}
	b.plan.ReadsStatementTime = b.plan.ReadsStatementTime || f.Name == "statement_timestamp"
	if f.Volatility == builtin.Volatile {
		b.effects++
		b.plan.Volatile = true
		b.plan.Effects = b.plan.Effects || f.Eval == nil || !slices.Contains(withoutEffect, f.Name)
		b.plan.Diagnoses = b.plan.Diagnoses || slices.Contains(diagnosticFunctions, f.Name)
	}
	return converted
}

func (b *builder) call(f *builtin.Func, args []*expr, location int32) *expr {
	args = b.arguments(f, args, location)
	if f.KnowsLetters() && b.isUnderC(f, args) {
		f = f.UnderC()
	}
	return b.fold(&expr{Op: exec.Call, Func: f, Type: f.Result, Args: args})
}

func (s site) operatorName(nodes []*pg.Node) string {
	names := Strings(nodes)
	if len(names) > 1 && names[len(names)-2] != "pg_catalog" {
		s.fail(nowhere, sqlerr.UndefinedFunction, "operator does not exist: %s.%s", names[len(names)-2], names[len(names)-1])
	}
	return names[len(names)-1]
}

// operand binds a side of a comparison: the items of a row, or one expression.
func (s site) operand(n *pg.Node) (items []*expr, isRow bool) {
	if row := n.GetRowExpr(); row != nil {
		return s.rowItems(row), true
	}
	return []*expr{s.expr(n)}, false
}

func (s site) operation(n *pg.A_Expr) *expr {
	name := s.operatorName(n.Name)
	switch n.Kind {
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE, pg.A_Expr_Kind_AEXPR_SIMILAR:
		switch left, right := n.Lexpr.GetRowExpr(), n.Rexpr.GetRowExpr(); {
		case n.Lexpr == nil:
			return s.operator(name, nil, s.expr(n.Rexpr), n.Location)
		case left != nil && right != nil:
			return s.compareRows(name, s.rowItems(left), s.rowItems(right), n.Location)
		case left != nil && n.Rexpr.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK:
			return s.reuse(s.rowSubquery(n.Rexpr.GetSubLink()), func(record *expr) *expr {
				return s.compareRows(name, s.rowItems(left), fieldsOf(record), n.Location)
			})
		}
		return s.operator(name, s.expr(n.Lexpr), s.expr(n.Rexpr), n.Location)
	case pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL:
		return s.anyElement(name, s.expr(n.Lexpr), s.expr(n.Rexpr), n.Kind == pg.A_Expr_Kind_AEXPR_OP_ALL, n.Location)
	case pg.A_Expr_Kind_AEXPR_IN:
		if name == "<>" {
			return not(s.in(n))
		}
		return s.in(n)
	case pg.A_Expr_Kind_AEXPR_DISTINCT:
		return not(s.notDistinct(n))
	case pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return s.notDistinct(n)
	case pg.A_Expr_Kind_AEXPR_NULLIF:
		return s.reuse(s.expr(n.Lexpr), func(value *expr) *expr {
			right := s.expr(n.Rexpr)
			f, err := builtin.Operator("=", value.Type, right.Type)
			s.check(n.Location, err)
			// PostgreSQL has an operator for each pair of dates and times, and so does not convert the result.
			if !value.Type.Is(f.Args[0]) && (value.Type.Category != types.CategoryDateTime || value.Type.Is(types.Time)) {
				value = s.implicit(value, f.Args[0], "NULLIF")
			}
			same := s.call(f, []*expr{value, right}, n.Location)
			result := &expr{Op: exec.Case, Type: value.Type, Args: []*expr{same, constant(value.Type, types.Null), value}}
			return collated(result, commonCollation(value, right))
		})
	}
	return s.between(n)
}

func fieldsOf(record *expr) []*expr {
	fields := make([]*expr, len(record.Type.Fields))
	for i := range fields {
		fields[i] = fieldOf(record, i)
	}
	return fields
}

func (s site) between(n *pg.A_Expr) *expr {
	ends := n.Rexpr.GetList().Items
	if n.Lexpr.GetRowExpr() != nil && ends[0].GetRowExpr() != nil && ends[1].GetRowExpr() != nil {
		return s.rowBetween(n, ends)
	}
	e := s.repeated(n.Lexpr, s.expr(n.Lexpr), func(value func() *expr) *expr {
		within := func(low, high *expr) *expr {
			above := s.operator(">=", value(), low, n.Location)
			return boolean(exec.And, above, s.operator("<=", value(), high, n.Location))
		}
		low := s.expr(ends[0])
		high := s.expr(ends[1])
		if n.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN {
			return within(low, high)
		}
		return s.repeated(ends[0], low, func(low func() *expr) *expr {
			return s.repeated(ends[1], high, func(high func() *expr) *expr {
				return boolean(exec.Or, within(low(), high()), within(high(), low()))
			})
		})
	})
	if n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		return not(e)
	}
	return e
}

// repeated is reuse for an operand that PostgreSQL writes out for each comparison: if it is volatile, each has its own.
func (s site) repeated(n *pg.Node, bound *expr, use func(next func() *expr) *expr) *expr {
	if !volatile(bound) {
		return s.reuse(bound, func(e *expr) *expr { return use(func() *expr { return e }) })
	}
	return use(func() *expr {
		e := bound
		bound = nil
		if e == nil {
			e = s.expr(n)
		}
		return e
	})
}

// rowBetween is between for rows that are spelled out. Unlike records, they do not take NULL for a value.
func (s site) rowBetween(n *pg.A_Expr, ends []*pg.Node) *expr {
	items := func(row *pg.Node) []*expr { return s.rowItems(row.GetRowExpr()) }
	within := func(low, high *pg.Node) *expr {
		above := s.compareRows(">=", items(n.Lexpr), items(low), n.Location)
		return boolean(exec.And, above, s.compareRows("<=", items(n.Lexpr), items(high), n.Location))
	}
	e := within(ends[0], ends[1])
	if n.Kind == pg.A_Expr_Kind_AEXPR_BETWEEN_SYM || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		e = boolean(exec.Or, e, within(ends[1], ends[0]))
	}
	if n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		return not(e)
	}
	return e
}

func (b *builder) sameLength(left, right []*expr, location int32) {
	if len(left) != len(right) {
		b.fail(location, sqlerr.SyntaxError, "unequal number of entries in row expressions")
	}
	b.refuse(len(left) == 0, "comparing rows of zero length")
}

// compareRows spells out a comparison of rows, in a way that an index can use.
func (b *builder) compareRows(name string, left, right []*expr, location int32) *expr {
	b.sameLength(left, right, location)
	if len(left) == 1 {
		return b.argument(b.operator(name, left[0], right[0], location), types.Bool, "a row comparison")
	}
	b.refuse(flipped[name] == "", "comparing rows with "+name)
	rest := b.compareRows(name, left[1:], right[1:], location)
	switch name {
	case "=":
		return boolean(exec.And, b.operator(name, left[0], right[0], location), rest)
	case "<>":
		return boolean(exec.Or, b.operator(name, left[0], right[0], location), rest)
	}
	return b.reuse(left[0], func(l *expr) *expr {
		return b.reuse(right[0], func(r *expr) *expr {
			compare := func(name string) *expr { return b.operator(name, l, r, location) }
			// Within the bound on the first pair, either that differs or the rest decides.
			return boolean(exec.And, compare(name[:1]+"="), boolean(exec.Or, compare("<>"), rest))
		})
	})
}

func (s site) notDistinct(n *pg.A_Expr) *expr {
	left, leftIsRow := s.operand(n.Lexpr)
	right, rightIsRow := s.operand(n.Rexpr)
	if leftIsRow && !rightIsRow {
		left = []*expr{s.record(left)}
	} else if rightIsRow && !leftIsRow {
		right = []*expr{s.record(right)}
	}
	s.sameLength(left, right, n.Location)
	var pairs []*expr
	for i := range left {
		pairs = append(pairs, s.reuse(left[i], func(l *expr) *expr {
			return s.reuse(right[i], func(r *expr) *expr {
				same := boolean(exec.IsTrue, s.operator("=", l, r, n.Location))
				return boolean(exec.Or, same, boolean(exec.And, boolean(exec.IsNull, l), boolean(exec.IsNull, r)))
			})
		}))
	}
	return connect(exec.And, pairs...)
}

// in binds x IN (a, b, ...). As in PostgreSQL, the items that read no column of this query are made into an array of
// their common type, if there are several. Each of the others is compared by itself.
func (s site) in(n *pg.A_Expr) *expr {
	list := n.Rexpr.GetList().Items
	var choices []*expr
	left, isRow := s.operand(n.Lexpr)
	if isRow {
		return s.reuseAll(left, nil, func(left []*expr) *expr {
			for _, item := range list {
				if right, isRow := s.operand(item); isRow {
					choices = append(choices, s.compareRows("=", left, right, n.Location))
				} else {
					s.spend(len(left) * exprBytes)
					choices = append(choices, s.operator("=", s.record(slices.Clone(left)), right[0], n.Location))
				}
			}
			return connect(exec.Or, choices...)
		})
	}
	items := s.exprs(list)
	fixed, varying := divide(items, func(e *expr) bool { return s.scope.areOuter(reads(e)) })
	var array *expr
	t, err := types.Common("IN", typesOf(slices.Concat(left, fixed))...)
	if err == nil && len(fixed) > 1 && t.Array() != nil && t.Fields == nil {
		for i, item := range fixed {
			fixed[i] = s.implicit(item, t.Base(), "IN")
		}
		array = s.fold(&expr{Op: exec.List, Type: t.Base().Array(), Args: fixed})
		items = varying
	}
	if items == nil {
		return s.anyElement("=", left[0], array, false, n.Location)
	}
	return s.repeated(n.Lexpr, left[0], func(value func() *expr) *expr {
		if array != nil {
			choices = append(choices, s.anyElement("=", value(), array, false, n.Location))
		}
		for _, item := range items {
			choices = append(choices, s.operator("=", value(), item, n.Location))
		}
		return connect(exec.Or, choices...)
	})
}

// anyElement binds x op ANY (array), or ALL, which holds when no element fails.
func (b *builder) anyElement(name string, left, array *expr, all bool, location int32) *expr {
	array = b.latest(array)
	if array.Type == types.Unknown {
		b.refuse(left.Type == types.RowKey, rowKeyMisuse)
		f, err := builtin.Operator(name, left.Type, types.Unknown)
		b.check(location, err)
		array = b.implicit(array, b.arrayOf(f.Args[1]), "ANY")
	} else if array.Type.Elem == nil {
		b.fail(location, sqlerr.WrongObjectType, "op ANY/ALL (array) requires array on right side")
	}
	e := b.reuse(left, func(value *expr) *expr {
		element := slotExpr(b.newSlot(), array.Type.Elem)
		element.Collation = collationOf(array)
		test := b.argument(b.operator(name, value, element, location), types.Bool, "ANY/ALL")
		if all {
			test = not(test)
		}
		probes, _ := equalPairs(test)
		hashes := len(probes) == 1
		return &expr{Op: exec.Any, Hashes: hashes, Slot: element.Slot, Type: types.Bool, Args: []*expr{array, test}}
	})
	if all {
		return not(e)
	}
	return e
}

// subquery binds a query inside an expression.
func (s site) subquery(n *pg.SubLink, kind exec.SubqueryKind) (*exec.Subquery, *query) {
	if s.allow&noSubqueries != 0 {
		s.fail(n.Location, sqlerr.FeatureNotSupported, "cannot use subquery in %s", s.clause)
	}
	effects := s.effects
	q := s.typed(s.query(n.Subselect.GetSelectStmt(), s.scope.inner()))
	sub := &exec.Subquery{Kind: kind, Plan: q.root, Free: free(q.root).list(), Cache: s.newCache(), Volatile: s.effects != effects}
	if kind != exec.Exists {
		sub.Outputs = q.slots()
	}
	s.subqueries = append(s.subqueries, sub)
	return sub, q
}

func (s site) rowSubquery(n *pg.SubLink) *expr {
	sub, q := s.subquery(n, exec.OneRow)
	return &expr{Op: exec.Query, Sub: sub, Type: wholeRow(q.outputs).Type}
}

func (s site) subLink(n *pg.SubLink) *expr {
	switch n.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		sub, _ := s.subquery(n, exec.Exists)
		return &expr{Op: exec.Query, Sub: sub, Type: types.Bool}
	case pg.SubLinkType_ANY_SUBLINK:
		return s.anyRow(n)
	case pg.SubLinkType_ALL_SUBLINK:
		return not(s.anyRow(n))
	}
	sub, q := s.subquery(n, exec.OneValue)
	if len(q.outputs) != 1 {
		s.fail(n.Location, sqlerr.SyntaxError, "subquery must return only one column")
	}
	e := &expr{Op: exec.Query, Sub: sub, Type: q.outputs[0].typ, Domain: q.outputs[0].domain}
	e.Collation = q.outputs[0].collation.Implicit()
	if n.SubLinkType == pg.SubLinkType_ARRAY_SUBLINK {
		s.noteArrayOf(e)
		sub.Kind, e.Type = exec.AllRows, s.arrayOf(e.Type)
		e.Domain = 0
	} else {
		s.subqueryNames[n] = q.outputs[0].name
	}
	return e
}

// anyRow binds IN or ANY over a subquery. For ALL, it asks whether any row fails.
func (s site) anyRow(n *pg.SubLink) *expr {
	name := "="
	if n.OperName != nil {
		name = s.operatorName(n.OperName)
	}
	sub, q := s.subquery(n, exec.AnyRow)
	left, _ := s.operand(n.Testexpr)
	if len(q.outputs) > len(left) {
		s.fail(n.Location, sqlerr.SyntaxError, "subquery has too many columns")
	} else if len(q.outputs) < len(left) {
		s.fail(n.Location, sqlerr.SyntaxError, "subquery has too few columns")
	}
	return s.reuseAll(left, nil, func(left []*expr) *expr {
		test := s.compareRows(name, left, wholeRow(q.outputs).Args, n.Location)
		if n.SubLinkType == pg.SubLinkType_ALL_SUBLINK {
			test = not(test)
		} else if l, r, ok := equality(test); ok {
			sub.Probe = l
			sub.Build = r
		}
		if sub.Probe == nil {
			sub.Probes, sub.Builds = equalPairs(test)
		}
		return &expr{Op: exec.Query, Sub: sub, Type: types.Bool, Args: []*expr{test}}
	})
}

// equalPairs takes apart a test that holds just if some values are equal to others, and is NULL just as those equalities
// together are. It returns nil for any other.
func equalPairs(test *expr) (left, right []*expr) {
	parts, wanted := conjuncts(test), "="
	if test.Op == exec.Not {
		parts, wanted = terms(exec.Or, test.Args[0]), "<>"
	}
	for _, part := range parts {
		name, l, r, ok := comparison(part)
		if !ok || name != wanted || part.Routine != nil {
			return nil, nil
		}
		left, right = append(left, l), append(right, r)
	}
	return left, right
}

func subLinkName(n *pg.SubLink) string {
	switch n.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case pg.SubLinkType_EXPR_SUBLINK:
		s := n.Subselect.GetSelectStmt()
		for s.Larg != nil {
			s = s.Larg
		}
		if len(s.TargetList) == 0 {
			return "column1"
		} else if res := s.TargetList[0].GetResTarget(); res.Name != "" {
			return res.Name
		} else {
			return ColumnName(res.Val)
		}
	}
	return ""
}

// alike reports whether values of two types compare, and encode as keys, as those of one type do.
func alike(a, b *types.Type) bool {
	isText := func(t *types.Type) bool { return t.Category == types.CategoryString && t.Kind == types.KindString }
	return a.Is(b) && a.Fields == nil && a.Comparable() || a.IsInteger() && b.IsInteger() || isText(a) && isText(b)
}

// comparison takes apart a comparison of two alike values.
func comparison(e *expr) (name string, left, right *expr, ok bool) {
	if e.Op != exec.Call || len(e.Args) != 2 || flipped[e.Func.Name] == "" || !alike(e.Args[0].Type, e.Args[1].Type) {
		return "", nil, nil, false
	}
	return e.Func.Name, e.Args[0], e.Args[1], true
}

func equality(e *expr) (left, right *expr, ok bool) {
	name, left, right, ok := comparison(e)
	return left, right, ok && name == "="
}
