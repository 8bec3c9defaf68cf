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
		*pg.Node_AlterOwnerStmt, *pg.Node_DropRoleStmt, *pg.Node_RenameStmt, *pg.Node_AlterObjectSchemaStmt,
		*pg.Node_CreateStmt:
		return nil, true
	case *pg.Node_CreateSchemaStmt:
		return nil, s.CreateSchemaStmt.SchemaElts == nil
	case *pg.Node_CreateTrigStmt:
		if s.CreateTrigStmt.Replace {
			add(s.CreateTrigStmt.Relation)
		}
		return names, true
	case *pg.Node_AlterTableStmt:
		parse.Each(n, func(command *pg.AlterTableCmd) {
			if partition := command.Def.GetPartitionCmd(); partition != nil {
				add(partition.Name)
			} else if !leavesRowsAlone(command.Subtype) {
				add(s.AlterTableStmt.Relation)
			}
		})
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

// leavesRowsAlone reports whether a command of ALTER TABLE changes no row, key or constraint.
func leavesRowsAlone(command pg.AlterTableType) bool {
	switch command {
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_EnableTrigAll,
		pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigUser, pg.AlterTableType_AT_DisableTrigAll,
		pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity,
		pg.AlterTableType_AT_ForceRowSecurity, pg.AlterTableType_AT_NoForceRowSecurity,
		pg.AlterTableType_AT_ChangeOwner, pg.AlterTableType_AT_ReplicaIdentity, pg.AlterTableType_AT_ColumnDefault,
		pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetOptions,
		pg.AlterTableType_AT_ResetOptions, pg.AlterTableType_AT_SetLogged, pg.AlterTableType_AT_SetUnLogged,
		pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_DropCluster, pg.AlterTableType_AT_DropOids:
		return true
	}
	return false
}
