package pgcatalog

import (
	"cmp"
	"fmt"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv/row"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
	"regionfast/internal/sql/types"
)

// This file turns definitions back into SQL, in the layout that PostgreSQL uses, because clients take
// that text apart with regular expressions. Expressions inside it mean the same as PostgreSQL's, but lack
// the casts that it adds.

func itoa(n any) string { return fmt.Sprint(n) }

var quote, quoteLiteral = builtin.QuoteIdentifier, builtin.QuoteLiteral

func (s scope) fullName(t *catalog.Table) string {
	return quote(s.schemaName(t.Parent)) + "." + quote(t.Name)
}

func (s scope) visible(t *catalog.Table) bool {
	if t.IsType() {
		return s.FindType("", t.Name) == catalog.Object(t)
	}
	found, _ := s.FindRelation("", t.Name)
	return found == t
}

// shortName leaves out a schema that the search path implies.
func (s scope) shortName(t *catalog.Table) string {
	return choose(s.visible(t), quote(t.Name), s.fullName(t))
}

func columnList(t *catalog.Table, columns []row.Column) string {
	names := make([]string, len(columns))
	for i, id := range columns {
		names[i] = quote(t.Column(id).Name)
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// expression returns nil for text that is not an expression. Through pg_get_expr it can be anybody's.
func expression(text string) *pg_query.Node {
	const maxFootprint = 4 << 20 // nothing counts this memory, and no real definition comes near
	if parse.Footprint(text) > maxFootprint {
		return nil
	}
	statements, err := parse.Statements("SELECT " + text)
	if err != nil || len(statements[0].Node.GetSelectStmt().GetTargetList()) == 0 {
		return nil
	}
	return statements[0].Node.GetSelectStmt().TargetList[0].GetResTarget().Val
}

// spelled returns an expression of a table's definition as it must be written under this search path.
func (s scope) spelled(t *catalog.Table, text string) string { return s.spelledAs(t, text, nil) }

// spelledAs is spelled for an expression that is assigned to a type, which says what a bare literal names.
func (s scope) spelledAs(t *catalog.Table, text string, as *types.Type) string {
	n := expression(text)
	respelling := plan.Respelling{From: plan.TableScope(s.Scope, t), To: s.Scope, ToShow: true}
	if n == nil || respelling.Expr(t, n, as) != nil || parse.Same(n, expression(text)) {
		return text
	}
	respelled, _ := parse.ExprText(n)
	return cmp.Or(respelled, text)
}

func (s scope) defaultExpression(t *catalog.Table, c *catalog.Column) string {
	if c.Sequence != 0 {
		return "nextval(" + quoteLiteral(s.shortName(s.table(c.Sequence))) + "::regclass)"
	}
	text := s.spelledAs(t, cmp.Or(c.Generated, c.Default), c.Type)
	e := expression(text)
	literal := e.GetAConst()
	if cast := e.GetTypeCast(); cast != nil && c.Type.Category == types.CategoryEnum {
		literal = cast.Arg.GetAConst() // the type's name must be qualified anew
	}
	switch {
	case e.GetAConst().GetIsnull():
		return "NULL::" + s.typeName(c.TypeOID, -1, true)
	case literal.GetSval() != nil && c.Type.Base() == types.Interval: // the column's unit says what a bare number means
		v, _ := c.Type.Parse(nil, literal.GetSval().Sval)
		return quoteLiteral(c.Type.Format(nil, v)) + "::" + c.Type.String()
	case literal.GetSval() != nil && !c.Type.IsInteger():
		return quoteLiteral(literal.GetSval().Sval) + "::" + s.typeName(c.TypeOID, -1, true)
	case literal.GetSval() != nil:
		return strings.TrimSpace(literal.GetSval().Sval)
	case e.GetSqlvalueFunction() != nil:
		return strings.ToUpper(text)
	}
	return withBrackets(text)
}

// domainDefault returns the text of a domain's default, which may be that of its base, or nil.
func (s scope) domainDefault(domain *catalog.Table) any {
	switch c := domain.Columns[0]; {
	case c.NoDefault:
		return nil
	case hasDefault(c):
		return s.defaultExpression(domain, c)
	case c.Domain != 0:
		return s.domainDefault(s.table(c.Domain))
	}
	return nil
}

// withBrackets puts each operation of an expression in brackets, for the forms that are not "pretty".
func withBrackets(text string) string {
	if n := expression(text); n != nil {
		if bracketed, err := parse.BracketedText(n); err == nil {
			return bracketed
		}
	}
	return text
}

// withoutBrackets drops the brackets that an expression does not need, for the "pretty" forms.
func withoutBrackets(text string) string {
	if n := expression(text); n != nil && text != "" && text[0] == '(' {
		if plain, err := parse.ExprText(n); err == nil {
			return plain
		}
	}
	return text
}

func (s scope) indexKey(t *catalog.Table, key catalog.IndexKey, pretty bool) string {
	if key.Expr == "" {
		return quote(t.Column(key.Column).Name)
	}
	text := s.spelled(t, key.Expr)
	if !pretty {
		text = withBrackets(text)
	}
	e := expression(key.Expr)
	isNullIf := e.GetAExpr().GetKind() == pg_query.A_Expr_Kind_AEXPR_NULLIF
	if e.GetFuncCall() != nil || e.GetCoalesceExpr() != nil || e.GetMinMaxExpr() != nil || isNullIf {
		return text
	}
	return "(" + text + ")"
}

func includeClause(t *catalog.Table, x *catalog.Index) string {
	return choose(len(x.Include) > 0, " INCLUDE "+columnList(t, x.Include), "")
}

func (s scope) indexDefinition(t *catalog.Table, x *catalog.Index, pretty bool) string {
	var keys []string
	for _, key := range x.Keys {
		text := s.indexKey(t, key, pretty) + choose(key.PathOps, " jsonb_path_ops", "") + choose(key.Order.Descending, " DESC", "")
		if key.Order.NullsFirst != key.Order.Descending {
			text += choose(key.Order.NullsFirst, " NULLS FIRST", " NULLS LAST")
		}
		keys = append(keys, text)
	}
	text := fmt.Sprintf("CREATE %sINDEX %s ON %s USING %s (%s)", choose(x.Unique || x.Deferrable, "UNIQUE ", ""), quote(x.Name),
		choose(t.Partitioning != nil, "ONLY ", "")+choose(pretty, s.shortName(t), s.fullName(t)), x.Method(), strings.Join(keys, ", "))
	text += includeClause(t, x) + choose(x.NullsNotDistinct, " NULLS NOT DISTINCT", "")
	if where := s.spelled(t, x.Where); where != "" {
		text += " WHERE " + choose(pretty, where, withBrackets(where))
	}
	return text
}

var actionNames = map[catalog.Action]string{
	catalog.NoAction: "NO ACTION", catalog.Restrict: "RESTRICT", catalog.Cascade: "CASCADE", catalog.SetNull: "SET NULL", catalog.SetDefault: "SET DEFAULT",
}

func (s scope) constraintDefinition(c constraint, pretty bool) string {
	switch {
	case c.index != nil:
		return choose(c.kind == "p", "PRIMARY KEY ", "UNIQUE ") + choose(c.index.NullsNotDistinct, "NULLS NOT DISTINCT ", "") +
			columnList(c.table, c.columns) + includeClause(c.table, c.index) + choose(c.index.Deferrable, " DEFERRABLE", "") + choose(c.index.Deferred, " INITIALLY DEFERRED", "")
	case c.check != nil:
		text := s.spelled(c.table, c.check.Expr)
		if !pretty {
			text = withBrackets(text)
		}
		if c.table.Kind == catalog.Domain {
			tokens, _ := parse.Tokens(text)
			for _, t := range tokens {
				if t.Token == pg_query.Token_VALUE_P {
					text = text[:t.Start] + "VALUE" + text[t.End:]
				}
			}
		}
		return "CHECK (" + text + ")" + choose(c.check.NotValid, " NOT VALID", "")
	}
	k, parent := c.foreign, s.table(c.foreign.Parent)
	return "FOREIGN KEY " + columnList(c.table, k.Columns) + " REFERENCES " + s.shortName(parent) + columnList(parent, k.ParentColumns) +
		choose(k.MatchFull, " MATCH FULL", "") +
		choose(k.OnUpdate != catalog.NoAction, " ON UPDATE "+actionNames[k.OnUpdate], "") +
		choose(k.OnDelete != catalog.NoAction, " ON DELETE "+actionNames[k.OnDelete], "") +
		choose(k.DeleteSets != nil, " "+columnList(c.table, k.DeleteSets), "") +
		choose(k.Deferrable, " DEFERRABLE", "") + choose(k.Deferred, " INITIALLY DEFERRED", "") + choose(k.NotValid, " NOT VALID", "")
}
