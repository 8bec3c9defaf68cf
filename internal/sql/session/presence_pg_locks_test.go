package session

import "testing"

const tableLocks = `SELECT string_agg(concat_ws(' ', relation::regclass, mode, pid IS NULL), ', ' ORDER BY mode)
	FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'relation' AND granted`

func TestPgLocksListsLockedTablesUntilTheyAreReleased(t *testing.T) {
	holder, _ := open(t, "CREATE TABLE t (id int)", "CREATE TABLE u (id int)")
	viewer := connect(t, holder.engine)
	holder.must("BEGIN", "LOCK t IN SHARE UPDATE EXCLUSIVE MODE", "SAVEPOINT s", "LOCK u")
	viewer.expect(tableLocks, "u AccessExclusiveLock f, t ShareUpdateExclusiveLock f; SELECT 1")
	holder.must("ROLLBACK TO s")
	viewer.expect(tableLocks, "t ShareUpdateExclusiveLock f; SELECT 1")
	holder.must("COMMIT")
	viewer.expect(tableLocks, "NULL; SELECT 1")
}

func TestPgLocksShowsThatAnIndexIsBeingBuilt(t *testing.T) {
	viewer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)")
	builder, hook := meddled(t, db)
	shown := false
	hook.meddle = func() {
		viewer.engine.reloadCatalog()
		shown = shown || viewer.ask(tableLocks) == "t ShareUpdateExclusiveLock t; SELECT 1"
	}
	builder.must("CREATE INDEX CONCURRENTLY ON t (v)")
	if !shown {
		t.Error("pg_locks never showed the build")
	}
	viewer.engine.reloadCatalog()
	viewer.expect(tableLocks, "NULL; SELECT 1")
}
