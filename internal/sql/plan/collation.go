package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// All collations sort by bytes, so one matters only to the functions that know letters, such as lower. Each call of
// those is bound to its form for the collation of its arguments, which is derived as in PostgreSQL's parse_collate.c.
// After binding, nothing needs to know.

// CheckCollation accepts the names of the collations that sort by bytes.
func CheckCollation(names []*pg.Node) error {
	if len(names) == 0 {
		return nil
	}
	if name := Strings(names)[len(names)-1]; !slices.Contains([]string{"C", "POSIX", "default", "ucs_basic"}, name) {
		return sqlerr.Unsupported("the collation %q", name)
	}
	return nil
}

// NamedCollation returns what a COLLATE clause asks for, given that CheckCollation has accepted it.
func NamedCollation(clause *pg.CollateClause) types.Collation {
	if names := Strings(clause.Collname); names[len(names)-1] == "default" {
		return types.ExplicitDefault
	}
	return types.ExplicitC
}

// TypeCollation returns the collation that a type's name brings with it, as table.column%TYPE does.
func TypeCollation(o Options, name *pg.TypeName) (types.Collation, error) {
	if !namesColumn(name) {
		return types.NoCollation, nil
	}
	return build(o, func(b *builder) types.Collation { return b.modelColumn(name).Collated() })
}

// collationOf derives the collation of an expression.
func collationOf(e *expr) types.Collation {
	switch {
	case e.Type.Collation() == types.NoCollation && e.Type != types.Unknown:
		return types.NoCollation
	case e.Collation != types.NoCollation:
		return e.Collation
	}
	inputs := e.Args
	switch e.Op {
	case exec.Let:
		inputs = e.Args[1:]
	case exec.Element, exec.Slice:
		inputs = e.Args[:1]
	}
	return cmp.Or(commonCollation(inputs...), e.Type.Collation())
}

func commonCollation(exprs ...*expr) (common types.Collation) {
	for _, e := range exprs {
		common = max(common, collationOf(e))
	}
	return common
}

// collated returns e with a collation. For NoCollation, it keeps its own.
func collated(e *expr, c types.Collation) *expr {
	if c == types.NoCollation || c == e.Collation {
		return e
	}
	copied := *e
	copied.Collation = c
	return &copied
}

// standIn returns a slot that holds the value of e.
func standIn(at slot, e *expr) *expr {
	held := slotExpr(at, e.Type)
	held.Collation = collationOf(e)
	return held
}

// DomainCollations returns Options.Collations for parameters that have been declared with some types.
func DomainCollations(in catalog.Scope, declared []types.OID) []types.Collation {
	collations := make([]types.Collation, len(declared))
	for i, oid := range declared {
		collations[i] = domainCollation(in, oid)
	}
	return collations
}

// domainCollation returns the collation that a domain forces on its values, if it is a domain and does.
func domainCollation(in catalog.Scope, oid types.OID) types.Collation {
	if in.IfDomain(oid) == 0 {
		return types.NoCollation
	}
	if value := in.Domain(oid).Columns[0]; value.Collated() == types.CCollation {
		return types.CCollation
	}
	return types.NoCollation
}

// castCollation returns the collation that a cast forces on a value. One to the value's own domain changes nothing.
func (b *builder) castCollation(value *expr, to types.OID) types.Collation {
	domain := b.Scope.IfDomain(to)
	if value.Domain != 0 && value.Domain == domain {
		return collationOf(value)
	}
	forced := domainCollation(b.Scope, to)
	isDoubtful := b.mayHaveLost(value, domain) && b.arrayed[domain] < forced && collationOf(value).Implicit() < forced
	b.refuse(isDoubtful, "a cast to a domain, beside an array of its values that have another collation,")
	return forced
}

// beforeCollating returns a ROW(...) that is taken apart where it stands. PostgreSQL fixes the types of its fields
// before it derives collations, so a field that is computed has none. Where PostgreSQL then needs one it fails, and we
// take the default.
func (s site) beforeCollating(record *expr, row *pg.RowExpr) *expr {
	fields := slices.Clone(record.Type.Fields)
	i := 0
	for _, arg := range row.Args {
		if ref := arg.GetColumnRef(); isStar(ref) {
			i += len(s.star(ref))
			continue
		}
		if fields[i].Collation == types.CCollation && !s.hasOwnCollation(arg) {
			fields[i].Collation = types.DefaultCollation
		}
		i++
	}
	return &expr{Op: exec.List, Type: types.NewRecord(fields), Args: record.Args}
}

// hasOwnCollation reports whether PostgreSQL knows an expression's collation as soon as it has read it.
func (b *builder) hasOwnCollation(n *pg.Node) bool {
	switch n := n.Node.(type) {
	case *pg.Node_ColumnRef, *pg.Node_ParamRef, *pg.Node_CollateClause, *pg.Node_SubLink, *pg.Node_AConst:
		return true
	case *pg.Node_AIndirection:
		parts := n.AIndirection.Indirection
		return parts[len(parts)-1].GetAIndices() == nil
	case *pg.Node_TypeCast:
		return n.TypeCast.Arg.GetCollateClause() != nil || b.idleCasts[n.TypeCast] && b.hasOwnCollation(n.TypeCast.Arg)
	}
	return false
}

// isUnderC reports whether only the letters of ASCII have cases in a call.
func (b *builder) isUnderC(f *builtin.Func, args []*expr) bool {
	isSimilar := f.Name == "substring" && len(args) == 3 // which PostgreSQL defines with BEGIN ATOMIC
	if commonCollation(args...).Implicit() == types.CCollation && !isSimilar {
		return true
	}
	database := catalog.Get[*catalog.Database](b.Scope.Snapshot, b.Scope.DatabaseID)
	return database != nil && database.UnderC
}

// forArguments returns a routine whose parameters and variables have the collation of a call's arguments. A body with
// BEGIN ATOMIC keeps the collations that it had when it was made.
func (b *builder) forArguments(r *catalog.Routine, args []*expr) *catalog.Routine {
	if r.Atomic || commonCollation(args...).Implicit() != types.CCollation {
		return r
	}
	instance := *r
	instance.Generic = generic(r)
	instance.UnderC = true
	return &instance
}
