package session

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/ordering"
	"regionfast/internal/sql/parse"
	"regionfast/internal/sql/plan"
)

// This file has readers and schema changes wait for LOCK TABLE: see package ordering.

// readsThePast reports whether the transaction waits for no lock, as it does not read the present rows.
func (s *Session) readsThePast() bool {
	return s.asOf() != 0 || (s.txn.stale || s.txn.readOnly) && s.allowedStaleness() > 0
}

// enterTables takes a plan through the turnstiles of the tables that it reads. A lock on one partition keeps out no reader
// of its parent.
func (s *Session) enterTables(p *exec.Plan) error {
	if s.readsThePast() {
		return nil
	}
	for _, table := range p.Uses {
		isParent := func(other *catalog.Table) bool { return other.ID == table.PartitionOf }
		if catalog.IsSystem(table) || table.PartitionOf != 0 && slices.ContainsFunc(p.Uses, isParent) {
			continue
		}
		use := ordering.Reads
		if slices.Contains(p.Named, table) {
			use = ordering.Writes
		} else if slices.Contains(p.Locked, table) {
			use = ordering.LocksRows
		} else if !readsRowsOf(p, table) {
			continue
		}
		if err := s.locks.Enter(table, use, kv.Wait); err != nil {
			return err
		}
	}
	return nil
}

// readsRowsOf is false if a plan relies only on a table's definition, as on that of a partition's parent.
func readsRowsOf(p *exec.Plan, table *catalog.Table) bool {
	scans := func(s *exec.Scan) bool {
		return s.Table.ID == table.ID || s.IsPartition && s.Table.PartitionOf == table.ID
	}
	names := func(need access.Need) bool { return need.Object == table }
	return slices.ContainsFunc(p.Sources, scans) || slices.ContainsFunc(p.Needs, names)
}

// awaitLockers comes before a schema change. One that has the turn already waits for no client.
func (s *Session) awaitLockers(n *pg.Node) error {
	if s.pin.Locked() || s.internal {
		return nil
	}
	scope := s.Scope()
	scope.Snapshot = scope.Unnoted() // a locker may well change the table
	var tables []*catalog.Table
	for _, name := range namesChangedBy(n) {
		schema, name, _ := plan.SplitName(scope, name) // the statement itself will report a bad one
		if table, _ := scope.FindRelation(schema, name); table != nil {
			tables = append(tables, scope.Tree(table)...)
		}
	}
	return s.locks.AwaitLockers(tables, n.GetIndexStmt() != nil)
}

// namesChangedBy returns the names of the relations for whose LOCK TABLE a statement waits.
func namesChangedBy(n *pg.Node) (names [][]string) {
	switch n.Node.(type) {
	case *pg.Node_AlterTableStmt, *pg.Node_TruncateStmt, *pg.Node_RenameStmt, *pg.Node_AlterObjectSchemaStmt,
		*pg.Node_IndexStmt, *pg.Node_CreateTrigStmt:
		parse.Each(n, func(r *pg.RangeVar) { names = append(names, []string{r.Catalogname, r.Schemaname, r.Relname}) })
	}
	drop := n.GetDropStmt()
	for _, object := range drop.GetObjects() {
		name := object.GetList().GetItems()
		switch drop.RemoveType {
		case pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX:
			names = append(names, plan.Strings(name))
		case pg.ObjectType_OBJECT_TRIGGER:
			names = append(names, plan.Strings(name[:len(name)-1]))
		}
	}
	return names
}

// Muster answers for this node's sessions.
func (e *Engine) Muster(ctx context.Context, m ordering.Muster) []string {
	var sessions []*ordering.Locks
	for _, s := range e.sessionList.all() {
		sessions = append(sessions, &s.locks)
	}
	return e.ordering.Answer(ctx, m, sessions)
}

func (h lockHolders) Muster(ctx context.Context, m ordering.Muster) []string {
	names := h.e.Muster(ctx, m)
	if peers := h.e.config.Peers; peers != nil {
		names = append(names, peers.Muster(ctx, m)...)
	}
	return names
}
