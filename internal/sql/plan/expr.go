package plan

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// site is a place in a statement where expressions stand.
type site struct {
	*builder
	scope   *scope
	clause  string // for messages
	allow   permission
	level   *level
	defined *pg.FuncCall // that has a column definition list
	whole   *pg.FuncCall // that is all of an item of the select list
}

type permission uint8

const (
	allowAggregates permission = 1 << iota
	allowWindows
	allowSets
	noSubqueries
	noColumns
)

func (b *builder) site(in *scope, clause string) site {
	return site{builder: b, scope: in, clause: clause}
}

// within returns a site in the same place that allows no more than this.
func (s site) within(clause string, allow permission) site {
	s.clause = clause
	s.allow = s.allow & (allow | noSubqueries | noColumns)
	return s
}

var itoa = strconv.Itoa

func (s site) exprs(list []*pg.Node) []*expr {
	exprs := make([]*expr, len(list))
	for i, n := range list {
		exprs[i] = s.expr(n)
	}
	return exprs
}

func (s site) condition(n *pg.Node, construct string) *expr {
	return s.argument(s.expr(n), types.Bool, construct)
}

func (s site) exprByKind(n *pg.Node) *expr {
	switch n := n.Node.(type) {
	case *pg.Node_AConst:
		return s.literal(n.AConst)
	case *pg.Node_ParamRef:
		return s.param(n.ParamRef)
	case *pg.Node_ColumnRef:
		return s.columnRef(n.ColumnRef)
	case *pg.Node_AExpr:
		return s.operation(n.AExpr)
	case *pg.Node_BoolExpr:
		return s.logical(n.BoolExpr)
	case *pg.Node_FuncCall:
		return s.function(n.FuncCall, false)
	case *pg.Node_SqlvalueFunction:
		return s.valueFunction(n.SqlvalueFunction)
	case *pg.Node_TypeCast:
		return s.typeCast(n.TypeCast)
	case *pg.Node_SubLink:
		return s.subLink(n.SubLink)
	case *pg.Node_CaseExpr:
		return s.caseExpr(n.CaseExpr)
	case *pg.Node_NullTest:
		return s.nullTest(n.NullTest)
	case *pg.Node_BooleanTest:
		return s.booleanTest(n.BooleanTest)
	case *pg.Node_AArrayExpr:
		return s.array(n.AArrayExpr, nil)
	case *pg.Node_AIndirection:
		return s.indirection(n.AIndirection.Arg, n.AIndirection.Indirection)
	case *pg.Node_RowExpr:
		return s.record(s.rowItems(n.RowExpr))
	case *pg.Node_CoalesceExpr:
		args, t := s.unify("COALESCE", s.within("COALESCE", allowAggregates|allowWindows).exprs(n.CoalesceExpr.Args)...)
		return &expr{Op: exec.Coalesce, Type: t, Domain: commonDomain(args...), Args: args}
	case *pg.Node_MinMaxExpr:
		op := exec.Greatest
		name := "GREATEST"
		if n.MinMaxExpr.Op == pg.MinMaxOp_IS_LEAST {
			op = exec.Least
			name = "LEAST"
		}
		args, t := s.unify(name, s.exprs(n.MinMaxExpr.Args)...)
		return s.comparable(&expr{Op: op, Type: t, Domain: commonDomain(args...), Args: args}, "ordering")
	case *pg.Node_GroupingFunc:
		return s.grouping(n.GroupingFunc)
	case *pg.Node_CollateClause:
		s.check(n.CollateClause.Location, CheckCollation(n.CollateClause.Collname))
		operand := s.expr(n.CollateClause.Arg)
		return s.passLiteral(operand, collated(operand, NamedCollation(n.CollateClause)))
	case *pg.Node_SetToDefault:
		s.fail(n.SetToDefault.Location, sqlerr.SyntaxError, "DEFAULT is not allowed in this context")
	}
	s.refuse(true, Describe(n))
	return nil
}

func (s site) literal(c *pg.A_Const) *expr {
	switch v := c.Val.(type) {
	case *pg.A_Const_Ival:
		return constant(types.Int4, types.NewInt(int64(v.Ival.Ival)))
	case *pg.A_Const_Fval:
		value, t, err := types.NumberLiteral(v.Fval.Fval)
		s.check(c.Location, err)
		return constant(t, value)
	case *pg.A_Const_Boolval:
		return constant(types.Bool, types.NewBool(v.Boolval.Boolval))
	case *pg.A_Const_Sval:
		e := constant(types.Unknown, types.NewString(v.Sval.Sval))
		if s.speller != nil {
			s.speller.literals[e] = v.Sval
		}
		return e
	case *pg.A_Const_Bsval:
		value, err := types.Bit.Parse(nil, v.Bsval.Bsval)
		s.check(c.Location, err)
		return constant(types.Bit, value)
	}
	return constant(types.Unknown, types.Null)
}

func (s site) param(p *pg.ParamRef) *expr {
	n := int(p.Number)
	if n < 1 || n > math.MaxUint16 || n > len(s.Params) && !s.MoreParams {
		s.fail(p.Location, sqlerr.UndefinedParameter, "there is no parameter $%d", n)
	}
	for len(s.Params) < n {
		s.Params = append(s.Params, nil)
	}
	if s.Params[n-1] == nil {
		s.Params[n-1] = types.Unknown
	}
	e := s.paramAt(n - 1)
	if first, ok := s.firstReturned[e.Slot]; ok && first == nil {
		s.firstReturned[e.Slot] = e
		delete(s.paramsReadAs, e.Slot)
	}
	return e
}

func (b *builder) paramAt(i int) *expr {
	e := &expr{Op: exec.Param, Slot: slot(i), Type: b.Params[i]}
	if i < len(b.Domains) {
		e.Domain = b.Domains[i]
		e.Collation = domainCollation(b.Scope, e.Domain)
	}
	if i < len(b.Collations) {
		e.Collation = cmp.Or(b.Collations[i], e.Collation)
	}
	return e
}

func (s site) logical(n *pg.BoolExpr) *expr {
	op := exec.And
	name := "AND"
	if n.Boolop == pg.BoolExprType_OR_EXPR {
		op = exec.Or
		name = "OR"
	} else if n.Boolop == pg.BoolExprType_NOT_EXPR {
		op = exec.Not
		name = "NOT"
	}
	e := boolean(op)
	for _, arg := range n.Args {
		e.Args = append(e.Args, s.condition(arg, name))
	}
	return e
}

// reuse lets body mention e several times. Only a small, pure expression is simply repeated.
func (b *builder) reuse(e *expr, body func(*expr) *expr) *expr {
	size := 0
	if !e.Contains(func(*expr) bool { size++; return size > 8 }) && !hasSubquery(e) && !volatile(e) {
		return body(e)
	}
	held := standIn(b.newSlot(), e)
	result := body(held)
	return &expr{Op: exec.Let, Slot: held.Slot, Type: result.Type, Domain: result.Domain, Args: []*expr{e, result}}
}

// reuseAll is reuse for a list, of which done have been seen to.
func (b *builder) reuseAll(list, done []*expr, body func([]*expr) *expr) *expr {
	if len(list) == 0 {
		return body(done)
	}
	return b.reuse(list[0], func(e *expr) *expr { return b.reuseAll(list[1:], append(done, e), body) })
}

func (s site) caseExpr(n *pg.CaseExpr) *expr {
	s = s.within("CASE", allowAggregates|allowWindows)
	build := func(subject *expr) *expr {
		var conditions []*expr
		results := []*expr{constant(types.Unknown, types.Null)}
		for _, arg := range n.Args {
			when := arg.GetCaseWhen()
			condition := s.expr(when.Expr)
			if subject != nil {
				condition = s.operator("=", subject, condition, when.Location)
			}
			conditions = append(conditions, s.argument(condition, types.Bool, "CASE/WHEN"))
			results = append(results, s.expr(when.Result))
		}
		if n.Defresult != nil {
			results[0] = s.expr(n.Defresult)
		}
		results, t := s.unify("CASE", results...)
		e := &expr{Op: exec.Case, Type: t, Domain: commonDomain(results...)}
		for i, condition := range conditions {
			e.Args = append(e.Args, condition, results[i+1])
		}
		e.Args = append(e.Args, results[0])
		return e
	}
	if n.Arg == nil {
		return build(nil)
	}
	return s.reuse(s.known(s.expr(n.Arg)), build)
}

// fieldTests are IS NULL and IS NOT NULL for records of which only each value knows how many fields it has.
var fieldTests = map[pg.NullTestType]*builtin.Func{
	pg.NullTestType_IS_NULL:     fieldTest("all_fields_null", true),
	pg.NullTestType_IS_NOT_NULL: fieldTest("no_field_null", false),
}

func fieldTest(name string, null bool) *builtin.Func {
	f := &builtin.Func{Name: name, Result: types.Bool, CalledOnNull: true}
	f.Eval = func(_ *types.Env, args []types.Value) (types.Value, error) {
		if args[0].IsNull() {
			return types.NewBool(null), nil
		}
		differs := func(field types.Value) bool { return field.IsNull() != null }
		return types.NewBool(!slices.ContainsFunc(args[0].List(), differs)), nil
	}
	return f
}

func (s site) nullTest(n *pg.NullTest) *expr {
	test := func(e *expr) *expr {
		if n.Nulltesttype == pg.NullTestType_IS_NOT_NULL {
			return not(boolean(exec.IsNull, e))
		}
		return boolean(exec.IsNull, e)
	}
	arg := s.expr(n.Arg)
	if arg.Op == exec.List && arg.Type.Elem == nil && len(arg.Args) == 0 { // all its fields are NULL, and none is
		return constant(types.Bool, types.NewBool(true))
	}
	isNamed := arg.Type.RowOf != 0 || arg.Type.Composite != 0
	if arg.Type.Is(types.Record) && arg.Op != exec.List && (!isNamed || len(arg.Type.Fields) == 0) {
		return &expr{Op: exec.Call, Type: types.Bool, Func: fieldTests[n.Nulltesttype], Args: []*expr{arg}}
	} else if len(arg.Type.Fields) == 0 {
		return test(arg)
	}
	return s.reuse(arg, func(record *expr) *expr {
		all := boolean(exec.And)
		for i := range record.Type.Fields {
			all.Args = append(all.Args, test(fieldOf(record, i)))
		}
		return all
	})
}

func (s site) booleanTest(n *pg.BooleanTest) *expr {
	e := s.condition(n.Arg, "IS")
	switch n.Booltesttype {
	case pg.BoolTestType_IS_TRUE:
		return boolean(exec.IsTrue, e)
	case pg.BoolTestType_IS_NOT_TRUE:
		return not(boolean(exec.IsTrue, e))
	case pg.BoolTestType_IS_FALSE:
		return boolean(exec.IsTrue, not(e))
	case pg.BoolTestType_IS_NOT_FALSE:
		return not(boolean(exec.IsTrue, not(e)))
	case pg.BoolTestType_IS_UNKNOWN:
		return boolean(exec.IsNull, e)
	}
	return not(boolean(exec.IsNull, e))
}

// array binds ARRAY[...], whose type may be given by a cast around it.
func (s site) array(n *pg.A_ArrayExpr, t *types.Type) *expr {
	var elements []*expr
	for _, element := range n.Elements {
		s.refuse(element.GetAArrayExpr() != nil, "a multidimensional array")
		if t != nil && t.Elem.Fields != nil {
			row, _ := s.castTo(element, t.Elem, n.Location)
			elements = append(elements, row)
		} else {
			elements = append(elements, s.expr(element))
		}
	}
	s.refuse(slices.ContainsFunc(elements, func(e *expr) bool { return e.Type.Elem != nil }), "a multidimensional array")
	if t != nil {
		for i, e := range elements {
			elements[i] = s.explicit(e, t.Elem, n.Location)
		}
		if t.Elem != types.Record || len(elements) == 0 { // or else the elements say what their fields are
			return s.fold(&expr{Op: exec.List, Type: t, Args: elements})
		}
	}
	if len(elements) == 0 {
		s.fail(n.Location, sqlerr.IndeterminateDatatype, "cannot determine type of empty array")
	}
	elements, t = s.unify("ARRAY", elements...)
	array := s.fold(&expr{Op: exec.List, Type: s.arrayOf(t), Args: elements})
	if domain := commonDomain(elements...); domain != 0 {
		s.noteArrayOf(elements...)
		s.elementDomains[array] = domain
	}
	return array
}

func (b *builder) arrayOf(t *types.Type) *types.Type {
	array := t.Array()
	b.refuse(array == nil, "an array of "+t.Plain())
	return array
}

func (s site) rowItems(n *pg.RowExpr) (items []*expr) {
	defer s.ascendTo(s.nesting)
	for _, arg := range n.Args {
		before := len(items)
		if ref := arg.GetColumnRef(); isStar(ref) {
			s.spellStarOf(arg, ref)
			s.noteColumns(s.star(ref)...)
			s.spend(len(s.star(ref)) * exprBytes)
			items = append(items, wholeRow(s.star(ref)).Args...)
		} else {
			items = append(items, s.expr(arg))
		}
		if len(items) > maxEntries {
			s.fail(n.Location, sqlerr.TooManyColumns, "ROW expressions can have at most %d entries", maxEntries)
		}
		s.descendBy(len(items) - before) // see compareRows
	}
	return items
}

func (b *builder) record(items []*expr) *expr {
	fields := make([]types.Field, len(items))
	for i := range items {
		untyped := items[i].Op == exec.Param && b.Params[items[i].Slot] == types.Unknown
		items[i] = b.known(items[i])
		if untyped {
			b.takenForText[items[i]] = true
		}
		fields[i] = types.Field{Name: "f" + itoa(i+1), Type: items[i].Type, Domain: items[i].Domain}
		fields[i].Collation = collationOf(items[i]).Implicit()
	}
	return &expr{Op: exec.List, Type: types.NewRecord(fields), Args: items}
}

func fieldOf(record *expr, i int) *expr {
	field := record.Type.Fields[i]
	if record.Op == exec.List {
		return collated(inDomain(record.Args[i], field.Domain), cmp.Or(field.Collation, field.Type.Collation()))
	}
	position := constant(types.Int4, types.NewInt(int64(i+1)))
	return &expr{Op: exec.Element, Type: field.Type, Domain: field.Domain, Collation: field.Collation,
		Args: []*expr{record, position}}
}

// indirection binds subscripts and field names.
func (s site) indirection(arg *pg.Node, parts []*pg.Node) *expr {
	defer s.ascendTo(s.nesting)
	s.descendBy(len(parts))
	e := s.recordToTakeApart(arg)
	afterArray := false
	for _, part := range parts {
		s.refuse(afterArray && part.GetAIndices() != nil && !e.Type.Is(types.JSONB), "a second subscript of an array")
		afterArray = e.Type.Elem != nil
		if indices := part.GetAIndices(); indices != nil {
			e = s.subscript(e, indices)
			continue
		}
		s.refuse(part.GetAStar() != nil, "row expansion via \"*\" here")
		name := part.GetString_().Sval
		i := slices.IndexFunc(e.Type.Fields, func(f types.Field) bool { return f.Name == name })
		if e.Type.Fields == nil {
			s.fail(nowhere, sqlerr.WrongObjectType, "column notation .%s applied to type %s, which is not a composite type", name, e.Type.Plain())
		} else if i < 0 {
			s.fail(nowhere, sqlerr.UndefinedColumn, "could not identify column %q in record data type", name)
		}
		s.check(nowhere, e.Type.Fields[i].CheckName())
		e = fieldOf(e, i)
	}
	return e
}

func (s site) subscript(e *expr, indices *pg.A_Indices) *expr {
	if e.Type.Is(types.JSONB) && !indices.IsSlice {
		return s.member(e, s.expr(indices.Uidx))
	} else if e.Type == types.Name && !indices.IsSlice { // its characters count from zero
		one := constant(types.Int4, types.NewInt(1))
		position := s.operator("+", s.argument(s.expr(indices.Uidx), types.Int4, "array subscript"), one, nowhere)
		return s.explicit(s.builtinCall("substr", e, position, one), types.QChar, nowhere)
	} else if e.Type.Elem == nil {
		s.fail(nowhere, sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", e.Type.Plain())
	}
	index := func(n *pg.Node, otherwise int64) *expr {
		if n == nil {
			return constant(types.Int4, types.NewInt(otherwise))
		}
		return s.argument(s.expr(n), types.Int4, "array subscript")
	}
	if indices.IsSlice {
		return &expr{Op: exec.Slice, Type: s.arrayOf(e.Type.Elem), Args: []*expr{e, index(indices.Lidx, math.MinInt32), index(indices.Uidx, math.MaxInt32)}}
	}
	element := &expr{Op: exec.Element, Type: e.Type.Elem, Args: []*expr{e, index(indices.Uidx, 0)}}
	element.Domain = s.elementDomains[e]
	return element
}

// member binds a subscript of jsonb. Unlike the operator ->, it lets the document decide whether the subscript is a
// key or a position, and finds nothing in a scalar.
func (b *builder) member(document, subscript *expr) *expr {
	subscript = b.known(subscript)
	if !subscript.Type.Is(types.Int4) && !subscript.Type.Is(types.Int2) && !types.Converts(subscript.Type, types.Text) {
		b.fail(nowhere, sqlerr.DatatypeMismatch, "subscript type %s is not supported", subscript.Type.Plain())
	}
	return b.builtinCall("jsonb_extract_path", document, b.explicit(subscript, types.Text, nowhere))
}

// subqueryNames has the name of the column of each scalar subquery that has been bound. Its syntax may only say *.
type subqueryNames map[*pg.SubLink]string

// columnName returns the name that PostgreSQL gives to an expression in a target list, and how strong a
// claim that has against the name of a type that it is cast to.
func (known subqueryNames) columnName(n *pg.Node) (name string, strength int) {
	last := func(nodes []*pg.Node) string {
		for _, n := range slices.Backward(nodes) {
			if s := n.GetString_(); s != nil {
				return s.Sval
			}
		}
		return ""
	}
	orElse := func(inner *pg.Node, fallback string) (string, int) {
		if name, strength := known.columnName(inner); strength > 1 {
			return name, strength
		}
		return fallback, 1
	}
	switch n := n.GetNode().(type) {
	case *pg.Node_ColumnRef:
		name = last(n.ColumnRef.Fields)
	case *pg.Node_AIndirection:
		name = last(n.AIndirection.Indirection)
		if name == "" {
			return known.columnName(n.AIndirection.Arg)
		}
	case *pg.Node_FuncCall:
		name = last(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		return orElse(n.TypeCast.Arg, last(n.TypeCast.TypeName.Names))
	case *pg.Node_CaseExpr:
		return orElse(n.CaseExpr.Defresult, "case")
	case *pg.Node_CollateClause:
		return known.columnName(n.CollateClause.Arg)
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	case *pg.Node_SubLink:
		name = cmp.Or(known[n.SubLink], subLinkName(n.SubLink))
	case *pg.Node_AArrayExpr:
		name = "array"
	case *pg.Node_GroupingFunc:
		name = "grouping"
	case *pg.Node_RowExpr:
		name = "row"
	case *pg.Node_CoalesceExpr:
		name = "coalesce"
	case *pg.Node_MinMaxExpr:
		name = "greatest"
		if n.MinMaxExpr.Op == pg.MinMaxOp_IS_LEAST {
			name = "least"
		}
	case *pg.Node_SqlvalueFunction:
		name = valueFunctionName(n.SqlvalueFunction)
	}
	if name == "" {
		return "?column?", 0
	}
	return name, 2
}

// ColumnName returns the name that an expression has in a target list, or "?column?".
func ColumnName(n *pg.Node) string {
	name, _ := subqueryNames(nil).columnName(n)
	return name
}
