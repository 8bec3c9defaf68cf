package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
)

// A deferred check holds keys and values of the table that was written. So it must be made before a statement that may
// change that table, where PostgreSQL would mostly fail. Any other leaves it for the commit: see plan.Recompiled.

// Upsets returns a test for the deferred checks that must be made before a statement.
func Upsets(in catalog.Scope, n *pg.Node) func(exec.DeferredCheck) bool {
	names, known := altered(n)
	if !known {
		return func(exec.DeferredCheck) bool { return true }
	}
	var tables []catalog.ID
	cascades := n.GetTruncateStmt().GetBehavior() == pg.DropBehavior_DROP_CASCADE
	var add func(t *catalog.Table)
	add = func(t *catalog.Table) {
		for _, relative := range slices.Concat(in.Ancestors(t), in.Tree(t)) {
			if slices.Contains(tables, relative.ID) {
				continue
			}
			tables = append(tables, relative.ID)
			if cascades {
				for _, ref := range in.References(relative.ID) {
					add(ref.Child)
				}
			}
		}
	}
	for _, name := range names {
		schema, name, _ := plan.SplitName(in, name) // the statement itself will report a bad one
		if t, _ := in.FindRelation(schema, name); t != nil {
			add(t)
		}
	}
	parse.Each(n, func(*pg.PartitionCmd) { // it changes which rows a foreign key is about, for the other end too
		for _, id := range slices.Clone(tables) {
			for _, ref := range in.References(id) {
				add(ref.Child)
			}
			for _, key := range catalog.Get[*catalog.Table](in.Snapshot, id).ForeignKeys {
				add(catalog.Get[*catalog.Table](in.Snapshot, key.Parent))
			}
		}
	})
	return func(check exec.DeferredCheck) bool { return slices.Contains(tables, check.Table()) }
}

// altered returns the names of the relations that a statement changes in such a way, or false if it may change any.
func altered(n *pg.Node) (names [][]string, known bool) {
	add := func(r *pg.RangeVar) { names = append(names, []string{r.Catalogname, r.Schemaname, r.Relname}) }
	switch s := n.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_CreateTableAsStmt, *pg.Node_ViewStmt, *pg.Node_RefreshMatViewStmt,
		*pg.Node_IndexStmt, *pg.Node_CreateSeqStmt, *pg.Node_AlterSeqStmt, *pg.Node_CreateEnumStmt,
		*pg.Node_CompositeTypeStmt, *pg.Node_CreateDomainStmt, *pg.Node_CreateFunctionStmt, *pg.Node_AlterFunctionStmt,
		*pg.Node_DefineStmt, *pg.Node_CreateExtensionStmt, *pg.Node_CommentStmt, *pg.Node_CreatePolicyStmt,
		*pg.Node_AlterPolicyStmt, *pg.Node_GrantStmt, *pg.Node_GrantRoleStmt, *pg.Node_CreateRoleStmt,
		*pg.Node_AlterRoleStmt, *pg.Node_AlterDefaultPrivilegesStmt, *pg.Node_AlterEnumStmt, *pg.Node_AlterDomainStmt,
		*pg.Node_AlterOwnerStmt, *pg.Node_DropRoleStmt, *pg.Node_RenameStmt, *pg.Node_AlterObjectSchemaStmt:
		return nil, true
	case *pg.Node_CreateSchemaStmt:
		return nil, s.CreateSchemaStmt.SchemaElts == nil
	case *pg.Node_CreateTrigStmt:
		if s.CreateTrigStmt.Replace {
			add(s.CreateTrigStmt.Relation)
		}
		return names, true
	case *pg.Node_CreateStmt:
		for _, parent := range s.CreateStmt.InhRelations {
			add(parent.GetRangeVar())
		}
		return names, true
	case *pg.Node_AlterTableStmt:
		add(s.AlterTableStmt.Relation)
		parse.Each(n, func(partition *pg.PartitionCmd) { add(partition.Name) })
		return names, true
	case *pg.Node_TruncateStmt:
		parse.Each(n, add)
		return names, true
	case *pg.Node_DropStmt:
		switch s.DropStmt.RemoveType {
		case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_VIEW,
			pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_SEQUENCE:
			for _, object := range s.DropStmt.Objects {
				names = append(names, plan.Strings(object.GetList().Items))
			}
			return names, true // what goes with them is views, routines and foreign keys, and no other table's rows
		}
		return nil, s.DropStmt.Behavior != pg.DropBehavior_DROP_CASCADE
	}
	return nil, false
}
