package ddl

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/sqlerr"
)

// newTemporary returns the name of the temporary table that a statement makes, or nil.
func newTemporary(n *pg.Node) (name *pg.RangeVar, ifNotExists bool) {
	create, as := n.GetCreateStmt(), n.GetCreateTableAsStmt()
	name = cmp.Or(create.GetRelation(), as.GetInto().GetRel())
	if name.GetRelpersistence() != "t" || name.Schemaname != "" {
		return nil, false
	}
	return name, create.GetIfNotExists() || as.GetIfNotExists()
}

// OnlyAddsTemporary reports whether a statement makes a temporary table, and changes no other table. The statements that
// are under way can then go on as they were planned.
func OnlyAddsTemporary(n *pg.Node) bool {
	name, _ := newTemporary(n)
	only := name != nil && n.GetCreateStmt().GetPartbound() == nil
	parse.Each(n, func(c *pg.Constraint) { only = only && c.Contype != pg.ConstrType_CONSTR_FOREIGN })
	return only
}

// SkippedTemporary returns the notice for a statement that would make a temporary table if that did not exist, or else
// nil. A routine may say so in every transaction, which must not take the turn to change the catalog for it.
func SkippedTemporary(in catalog.Scope, n *pg.Node) *sqlerr.Error {
	name, ifNotExists := newTemporary(n)
	if !ifNotExists || in.Temp == "" {
		return nil
	}
	schema := in.Schema(in.DatabaseID, in.Temp)
	if schema == nil {
		return nil
	} else if t, _ := in.Relation(schema.ID, name.Relname); t == nil {
		return nil
	}
	return sqlerr.New(sqlerr.DuplicateTable, "relation %q already exists, skipping", name.Relname)
}
