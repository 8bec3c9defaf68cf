package catalog

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/types"
)

// plainForms are the expressions over a table whose results no version has changed, such as deleted_at IS NULL,
// balance + overdraft >= 0 and lower(email). Writes wait while a unique index is rebuilt, so the common ones must be
// spared. A revision that changes one of these forms must take it out of here.
type plainForms struct {
	catalog *Snapshot
	table   *Table
	writer  exprversion.Version
}

var (
	plainOperators = []string{"=", "<>", "<", "<=", ">", ">=", "+", "-", "*"}
	// The text of a date or a float is read by rules that have changed, so those types are not here.
	plainTypes = []*types.Type{
		types.Bool, types.Int2, types.Int4, types.Int8, types.Numeric, types.Text, types.Varchar, types.UUID,
	}
)

func (p plainForms) include(text string) bool {
	statements, err := parse.Statements("SELECT " + text)
	if err != nil {
		return false
	}
	n := statements[0].Node.GetSelectStmt().TargetList[0].GetResTarget().Val
	isDay := castOf(n) == types.Date && p.isColumnOf(n.GetTypeCast().Arg, types.Timestamp)
	return isDay || p.isJSONB(n) || p.has(n)
}

// has reports whether an expression is a plain form whose type is plain, or an enum.
func (p plainForms) has(n *pg.Node) bool {
	if p.isText(n) {
		return true
	}
	switch e := n.GetNode().(type) {
	case *pg.Node_AConst:
		return true
	case *pg.Node_ColumnRef:
		c := p.column(n)
		return c != nil && (slices.ContainsFunc(plainTypes, c.Type.Is) || c.Type.Category == types.CategoryEnum)
	case *pg.Node_TypeCast: // as a dump writes its constants
		return slices.Contains(plainTypes, castOf(n)) && e.TypeCast.Arg.GetAConst() != nil
	case *pg.Node_NullTest:
		c := p.column(e.NullTest.Arg)
		return c != nil && c.Type.Fields == nil || p.has(e.NullTest.Arg)
	case *pg.Node_BooleanTest:
		return p.has(e.BooleanTest.Arg)
	case *pg.Node_BoolExpr:
		return each(e.BoolExpr.Args, p.has)
	case *pg.Node_CoalesceExpr:
		return each(e.CoalesceExpr.Args, p.has)
	case *pg.Node_MinMaxExpr:
		return each(e.MinMaxExpr.Args, p.has)
	case *pg.Node_FuncCall:
		return p.isCallOnText(e.FuncCall, "length", "char_length")
	case *pg.Node_AExpr:
		left, right := e.AExpr.Lexpr, e.AExpr.Rexpr
		if kind := e.AExpr.Kind; kind == pg.A_Expr_Kind_AEXPR_IN || kind == pg.A_Expr_Kind_AEXPR_BETWEEN {
			return right.GetList() != nil && p.has(left) && each(right.GetList().Items, p.has)
		}
		return slices.Contains(plainOperators, operatorOf(n)) && (left == nil || p.has(left)) && p.has(right)
	}
	return false
}

// isText reports whether an expression is a plain form that gives text. That has no collation of its own, since some
// versions ignored those.
func (p plainForms) isText(n *pg.Node) bool {
	switch e := n.GetNode().(type) {
	case *pg.Node_AConst:
		return e.AConst.GetSval() != nil
	case *pg.Node_ColumnRef:
		return (p.isColumnOf(n, types.Text) || p.isColumnOf(n, types.Varchar)) && p.column(n).Collated() != types.CCollation
	case *pg.Node_TypeCast:
		return castOf(n) == types.Text && p.isText(e.TypeCast.Arg)
	case *pg.Node_CoalesceExpr:
		return each(e.CoalesceExpr.Args, p.isText)
	case *pg.Node_FuncCall:
		if p.writer.Unicode != exprversion.Current.Unicode {
			return p.isCallOnText(e.FuncCall, "md5", "btrim")
		}
		return p.isCallOnText(e.FuncCall, "md5", "btrim", "lower", "upper")
	case *pg.Node_AExpr:
		return p.isMember(n, "->>") || operatorOf(n) == "||" && p.isText(e.AExpr.Lexpr) && p.isText(e.AExpr.Rexpr)
	}
	return false
}

func (p plainForms) isJSONB(n *pg.Node) bool {
	return p.isColumnOf(n, types.JSONB) || p.isMember(n, "->")
}

// isMember reports whether an expression takes a constant member from jsonb, by some operator.
func (p plainForms) isMember(n *pg.Node, operator string) bool {
	if operatorOf(n) != operator {
		return false
	}
	key := n.GetAExpr().Rexpr
	if castOf(key) == types.Text {
		key = key.GetTypeCast().Arg
	}
	return key.GetAConst() != nil && p.isJSONB(n.GetAExpr().Lexpr)
}

// isCallOnText reports whether a call gives one of some built-in functions one argument, which isText.
func (p plainForms) isCallOnText(call *pg.FuncCall, names ...string) bool {
	name := builtInName(call.Funcname)
	if !slices.Contains(names, name) || len(call.Args) != 1 || !p.isText(call.Args[0]) {
		return false
	}
	for _, object := range p.catalog.all() {
		if r, ok := object.(*Routine); ok && r.Name == name { // the call may be of that
			return false
		}
	}
	return true
}

func (p plainForms) isColumnOf(n *pg.Node, t *types.Type) bool {
	c := p.column(n)
	return c != nil && c.Type.Is(t)
}

// column returns the column that an expression is, or nil.
func (p plainForms) column(n *pg.Node) *Column {
	fields := n.GetColumnRef().GetFields()
	if len(fields) != 1 {
		return nil
	}
	if i := p.table.Named(fields[0].GetString_().GetSval()); i >= 0 {
		return p.table.Columns[i]
	}
	return nil
}

func each(list []*pg.Node, holds func(*pg.Node) bool) bool {
	return !slices.ContainsFunc(list, func(n *pg.Node) bool { return !holds(n) })
}

// castOf returns the built-in type, with no modifier, to which an expression casts, or nil.
func castOf(n *pg.Node) *types.Type {
	name := n.GetTypeCast().GetTypeName()
	if name == nil || name.ArrayBounds != nil || name.Typmods != nil {
		return nil
	}
	return types.ByName(builtInName(name.Names))
}

// operatorOf returns the operator that an expression applies, or nothing.
func operatorOf(n *pg.Node) string {
	if n.GetAExpr().GetKind() != pg.A_Expr_Kind_AEXPR_OP {
		return ""
	}
	return builtInName(n.GetAExpr().Name)
}

// builtInName returns a name that is bare or in pg_catalog, and nothing for any other.
func builtInName(parts []*pg.Node) string {
	if len(parts) > 2 || len(parts) == 2 && parts[0].GetString_().GetSval() != "pg_catalog" {
		return ""
	}
	return parts[len(parts)-1].GetString_().GetSval()
}
