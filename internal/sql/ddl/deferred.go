package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
)

// A deferred check holds keys and values of the table that was written. So it must be made before a statement that
// alters, truncates or drops that table, where PostgreSQL would mostly fail. Any other change leaves it for the commit,
// even one that moves the table's keys: see plan.Recompiled.

// Upsets returns a test for the deferred checks that must be made before a user's statement.
func Upsets(in catalog.Scope, user *catalog.Role, n *pg.Node) func(exec.DeferredCheck) bool {
	if mayAlterAny(n) {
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
	for _, name := range altered(n) {
		schema, name, _ := plan.SplitName(in, name) // the statement itself will report a bad one
		if t, _ := in.FindRelation(schema, name); t != nil {
			add(t)
		}
	}
	for _, spec := range n.GetDropOwnedStmt().GetRoles() {
		owner, err := access.FindRole(in, user, spec.GetRoleSpec())
		for _, t := range catalog.All[*catalog.Table](in.Unnoted()) {
			if err == nil && t.OwnerID() == owner.ID {
				add(t)
			}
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

// mayAlterAny reports whether a statement drops something with CASCADE that any column may depend on.
func mayAlterAny(n *pg.Node) bool {
	const cascade = pg.DropBehavior_DROP_CASCADE
	drop := n.GetDropStmt()
	return drop.GetBehavior() == cascade && !dropsRelations(drop) || n.GetDropOwnedStmt().GetBehavior() == cascade
}

// dropsRelations reports whether all that can go with a DROP is views, routines and foreign keys, and no other table's rows.
func dropsRelations(drop *pg.DropStmt) bool {
	switch drop.RemoveType {
	case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_VIEW,
		pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_SEQUENCE:
		return true
	}
	return false
}

// altered returns the names of the relations that a statement alters, truncates or drops.
func altered(n *pg.Node) (names [][]string) {
	add := func(r *pg.RangeVar) { names = append(names, []string{r.Catalogname, r.Schemaname, r.Relname}) }
	switch s := n.Node.(type) {
	case *pg.Node_CreateTrigStmt:
		if s.CreateTrigStmt.Replace {
			add(s.CreateTrigStmt.Relation)
		}
	case *pg.Node_AlterTableStmt:
		parse.Each(n, func(command *pg.AlterTableCmd) {
			if partition := command.Def.GetPartitionCmd(); partition != nil {
				add(partition.Name)
			} else if !leavesRowsAlone(command.Subtype) {
				add(s.AlterTableStmt.Relation)
			}
		})
	case *pg.Node_TruncateStmt:
		parse.Each(n, add)
	case *pg.Node_DropStmt:
		for i := 0; dropsRelations(s.DropStmt) && i < len(s.DropStmt.Objects); i++ {
			names = append(names, plan.Strings(s.DropStmt.Objects[i].GetList().Items))
		}
	}
	return names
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
