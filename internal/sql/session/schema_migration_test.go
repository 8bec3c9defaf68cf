package session

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
)

const busyTables = `CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p SELECT generate_series(1, 9);
	CREATE TABLE t (id int PRIMARY KEY, v int, p int, n int DEFAULT 0); INSERT INTO t SELECT i, i, 1 FROM generate_series(1, 50) i`

func TestAMigrationBuildsAndChecksWhileOthersWrite(t *testing.T) {
	writer, db := open(t, busyTables)
	migrator, hook := meddled(t, db)
	id := 100
	hook.meddle = func() {
		id++
		writer.must("UPDATE t SET n = n + 1, v = v + 1000 WHERE id = 1")
		writer.expect(strings.ReplaceAll("INSERT INTO p VALUES (#); INSERT INTO t (id, v, p) VALUES (#, #, #)", "#", strconv.Itoa(id)), "INSERT 0 1; INSERT 0 1")
	}
	migrator.must("BEGIN", "ALTER TABLE t ADD kind text NOT NULL DEFAULT 'x' CHECK (kind <> ''), ADD ref int UNIQUE, ADD other int", "ALTER TABLE t ALTER v TYPE bigint",
		"CREATE UNIQUE INDEX by_kind ON t (kind, v)", "ALTER TABLE t ADD CHECK (n >= 0), ALTER v SET NOT NULL, ADD FOREIGN KEY (p) REFERENCES p ON DELETE CASCADE",
		"ALTER TABLE t ADD FOREIGN KEY (other) REFERENCES p", "UPDATE t SET kind = 'y', ref = 1 WHERE id = 2")
	hook.meddle = nil
	if got := cost(db, func() { writer.must("UPDATE t SET n = n + 1 WHERE id = 1") }); got.Locks > 0 {
		t.Errorf("an addition no longer commutes: %+v", got)
	}
	if got := madeOf(writer); got != nothingMade {
		t.Errorf("others can see %s", got)
	}
	// None of these may get in, and none may be blamed on what is not yet there.
	for _, sql := range []string{"UPDATE t SET v = 3 WHERE id = 4", "UPDATE t SET n = n - 1 WHERE id = 4", "UPDATE t SET v = NULL WHERE id = 4",
		"UPDATE t SET p = 77 WHERE id = 4", "DELETE FROM p WHERE id = 1"} {
		writer.must("BEGIN", "SAVEPOINT not_whole")
		writer.expect(sql, "ERROR 40001")
		writer.must("ROLLBACK")
	}
	migrator.must("COMMIT")
	checkIndexes(writer, db, "t")
	writer.expect("UPDATE t SET v = 3 WHERE id = 4", "ERROR 23505 by_kind")
	writer.expect("SELECT id FROM t WHERE kind = 'y' AND v = 2", "2; SELECT 1")
}

func TestAMigrationThatDoesNotCommitLeavesNothing(t *testing.T) {
	const migration = `ALTER TABLE t ADD c int DEFAULT 1; CREATE UNIQUE INDEX ON t (v, c); ALTER TABLE t ADD CHECK (v > 0), ADD FOREIGN KEY (p) REFERENCES p;
		UPDATE t SET c = 2`
	whole := madeOf(func() conn { c, _ := open(t, busyTables, migration); return c }())
	for step, died := 1, true; died; step++ {
		survivor, db := open(t, busyTables)
		doomed, hook := meddled(t, db)
		died = dieAt(doomed, hook, step, migration)
		survivor.engine.endPendingElements()
		checkIndexes(survivor, db, "t")
		checkIndexes(survivor, db, "p")
		switch got := madeOf(survivor); got {
		case whole:
			survivor.expect("SELECT sum(c) FROM t", "100; SELECT 1")
		case nothingMade:
			survivor.must("INSERT INTO t VALUES (98, -1, 77, 0), (99, -1, 77, 0)", "DELETE FROM t WHERE id > 97", migration)
			checkIndexes(survivor, db, "t")
		default:
			t.Fatalf("a death at step %d left %s", step, got)
		}
	}
}

func TestAMigrationWhoseTrialsWereRemovedCannotCommit(t *testing.T) {
	other, db := open(t, busyTables)
	migrator := connect(t, newEngine(t, db, db))
	migrator.must("BEGIN", "ALTER TABLE t ADD CHECK (v > 0)")
	if other.engine.endPendingElements(); committed(t, db, "t").PendingElements == nil {
		t.Fatal("they were taken from a migration that had its turn")
	}
	db.LoseLocks()
	other.engine.endPendingElements()
	other.must("UPDATE t SET v = -1 WHERE id = 1")
	migrator.expect("COMMIT", "ERROR 40001")
}

func TestAnIndexAfterASavepointGetsKeysOfItsOwn(t *testing.T) {
	writer, db := open(t, busyTables)
	migrator := connect(t, newEngine(t, db, db))
	migrator.must("BEGIN", "SAVEPOINT s", "CREATE INDEX ON t (v)", "ROLLBACK TO s", "SAVEPOINT s")
	migrator.expect("CREATE UNIQUE INDEX ON t (p)", "ERROR 23505 t_p_idx")
	migrator.must("ROLLBACK TO s", "CREATE INDEX ON t (n)")
	writer.must("UPDATE t SET v = 0, n = 5 WHERE id = 7")
	migrator.must("COMMIT")
	checkIndexes(writer, db, "t")
}

func TestWritersWaitForAMigrationThatReadsOrRewritesTheirTable(t *testing.T) {
	for _, migration := range []string{
		"ALTER TABLE t ADD c int; UPDATE t SET c = v; ALTER TABLE t ALTER c SET NOT NULL, ALTER c SET DEFAULT 0",
		"ALTER TABLE t ALTER v TYPE text", "ALTER TABLE t ADD c serial UNIQUE", "INSERT INTO t VALUES (99); CREATE INDEX ON t (v)",
		"CREATE TYPE e AS ENUM ('a'); ALTER TABLE t ADD c e DEFAULT 'a'; CREATE INDEX ON t (c)",
		"CREATE TABLE u (id int REFERENCES t); INSERT INTO u SELECT id FROM t",
	} {
		for _, begin := range []string{"SELECT 1", "BEGIN; SAVEPOINT not_whole"} {
			writer, db := open(t, busyTables, begin)
			migrator := connect(t, writer.engine)
			migrator.must("BEGIN", migration)
			if !committed(t, db, "t").Closed() {
				t.Fatalf("%s: the table is open", migration)
			}
			answer := make(chan string)
			go func() { answer <- writer.ask("UPDATE t SET n = n + 1 WHERE id = 1") }()
			for _, running := writer.presence.look(); !running; _, running = writer.presence.look() {
				runtime.Gosched()
			}
			if migrator.must("COMMIT"); <-answer != "UPDATE 1" {
				t.Errorf("%s: the writer failed", migration)
			}
			writer.must("COMMIT")
			checkIndexes(writer, db, "t")
		}
	}
}

func TestAWriterThatHoldsALockDoesNotWaitForAMigration(t *testing.T) {
	writer, _ := open(t, busyTables, "BEGIN", "DELETE FROM p WHERE id = 9")
	migrator := connect(t, writer.engine)
	migrator.must("BEGIN", "ALTER TABLE t ALTER v TYPE text")
	writer.expect("UPDATE t SET n = n + 1 WHERE id = 1", "ERROR 40001")
	writer.must("ROLLBACK", "SET lock_timeout = 1")
	writer.expect("UPDATE t SET n = n + 1 WHERE id = 1", "ERROR 55P03")
}

func TestAMigrationChecksAndBuildsWithItsOwnFunctionsAndRows(t *testing.T) {
	c, db := open(t, "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (7); CREATE TABLE most (n int); INSERT INTO most VALUES (10)",
		"CREATE FUNCTION allowed(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT $1 < n FROM most'",
		"CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION f(bigint) RETURNS int IMMUTABLE RETURN 2")
	c.expect("UPDATE most SET n = 5; ALTER TABLE t ADD CHECK (allowed(n))", "UPDATE 1; ERROR 23514 t_n_check")
	c.must("BEGIN", "DROP FUNCTION f(int)", "CREATE INDEX ON t (f(n))")
	if !committed(t, db, "t").Closed() {
		t.Error("other writers would index their rows with the function that was dropped")
	}
	c.must("COMMIT")
	checkIndexes(c, db, "t")
}

// Each migration adds an index or a CHECK whose text would mean something else in the catalog that others have.
func TestWritersNeverReadAMigrationsExpressionInAnotherWay(t *testing.T) {
	const setup = `CREATE TYPE e AS ENUM ('a', 'b'); CREATE DOMAIN d AS numeric;
		CREATE TABLE t (id int PRIMARY KEY, v int, w int, s e, n text COLLATE "C"); INSERT INTO t VALUES (1, 1, 1, 'a', 'x');
		CREATE FUNCTION w_of(r t) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN r.w; END';
		CREATE SCHEMA one; CREATE SCHEMA two; CREATE TABLE one.u (id int PRIMARY KEY); INSERT INTO one.u VALUES (1);
		CREATE FUNCTION one.g(int) RETURNS bool IMMUTABLE RETURN true; CREATE FUNCTION two.g(int) RETURNS bool IMMUTABLE RETURN $1 < 2`
	const shifted = "ALTER TYPE e RENAME VALUE 'a' TO 'z'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; "
	for _, test := range []struct {
		migration, broken string
		open              bool
	}{
		{migration: "CREATE INDEX ON t (upper(n))", open: true},
		{migration: "ALTER TABLE t ADD CHECK (upper(n) <> 'é')", broken: "t WHERE upper(n) = 'é'", open: true},
		{migration: shifted + "CREATE UNIQUE INDEX ON t (v) WHERE s = 'a'"},
		{migration: shifted + "CREATE INDEX ON t (s)", open: true},
		{migration: "ALTER TYPE e ADD VALUE 'c'; CREATE INDEX ON t (v) WHERE s = 'b'", open: true},
		{migration: "ALTER TYPE e RENAME VALUE 'b' TO 'z'; ALTER TABLE t ADD CHECK (s::text <> 'z')", broken: "t WHERE s::text = 'z'"},
		{migration: "ALTER DOMAIN d RENAME TO old; CREATE DOMAIN d AS numeric(5, -1); CREATE INDEX ON t ((v::d))"},
		{migration: "ALTER TABLE t RENAME w TO old; ALTER TABLE t RENAME v TO w; CREATE INDEX ON t (w_of(t))"},
		{migration: "ALTER TABLE one.u SET SCHEMA two; ALTER TABLE two.u ADD CHECK (two.g(id))", broken: "two.u WHERE id > 1"},
	} {
		t.Run(test.migration, func(t *testing.T) {
			writer, db := open(t, setup, "SET lock_timeout = 1")
			migrator := connect(t, writer.engine)
			migrator.must("BEGIN", test.migration)
			if test.open && committed(t, db, "t").Closed() {
				t.Error("the table is closed")
			}
			writer.ask("INSERT INTO t VALUES (2, 7, 8, 'b', 'é')")
			writer.ask("INSERT INTO one.u VALUES (2)")
			migrator.must("COMMIT")
			checkIndexes(writer, db, "t")
			if test.broken != "" {
				writer.expect("SELECT count(*) FROM "+test.broken, "0; SELECT 1")
			}
		})
	}
}

// An expression also depends on what its casts and routines name: row types, views and the CHECKs of domains.
func TestWritersNeverReachWhatAMigrationHasChanged(t *testing.T) {
	const setup = `CREATE TABLE u (a int, b int); CREATE TABLE other (b int, a int);
		CREATE TABLE t (id int PRIMARY KEY, v int, u int); INSERT INTO t VALUES (1, 1, 1);
		CREATE FUNCTION a_of(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE x U; BEGIN x := ROW(0, $1); RETURN x.a; END';
		CREATE FUNCTION outer_a(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT a_of($1)';
		CREATE FUNCTION made(int) RETURNS u IMMUTABLE LANGUAGE sql AS 'SELECT 0, $1';
		CREATE FUNCTION own(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'DECLARE x t; BEGIN x.id := 0; x.v := $1; RETURN length(x::text); END';
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; CREATE DOMAIN d AS int CHECK (twice(VALUE) > 0);
		CREATE FUNCTION "q""x"(int) RETURNS int IMMUTABLE RETURN $1;
		CREATE TABLE fine (x numeric(5, 1));
		CREATE VIEW one AS SELECT 1 AS k; CREATE FUNCTION viewed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT k + $1 FROM one'`
	const swapped = "ALTER TABLE u RENAME a TO z; ALTER TABLE u RENAME b TO a; ALTER TABLE u RENAME z TO b; "
	for _, test := range []struct {
		migration string
		open      bool
	}{
		{migration: swapped + "CREATE INDEX ON t (((ROW(0, v)::u).a))"},
		{migration: swapped + "CREATE INDEX ON t (outer_a(v))"},
		{migration: swapped + "CREATE INDEX ON t (((made(v)).a))"},
		{migration: "ALTER TABLE u RENAME TO old; ALTER TABLE other RENAME TO u; CREATE INDEX ON t (a_of(v))"},
		{migration: "ALTER TABLE t ADD n int; CREATE INDEX ON t (own(v))"},
		{migration: "ALTER TABLE fine ALTER x TYPE numeric(5, -1); CREATE INDEX ON t (((ROW(v)::fine).x))"},
		{migration: "CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 5 - $1; CREATE INDEX ON t ((v::d))"},
		{migration: `CREATE OR REPLACE FUNCTION "q""x"(int) RETURNS int IMMUTABLE RETURN -$1; CREATE INDEX ON t ("q""x"(v))`},
		{migration: "CREATE OR REPLACE VIEW one AS SELECT 5 AS k; CREATE INDEX ON t (viewed(v))"},
		{migration: "CREATE INDEX ON u (a); CREATE INDEX ON t (outer_a(v))", open: true},
		{migration: swapped + "ALTER TABLE t ADD n int; CREATE INDEX ON t (twice(n)) WHERE u::bigint > 0", open: true},
	} {
		t.Run(test.migration, func(t *testing.T) {
			writer, db := open(t, setup, "SET lock_timeout = 1")
			migrator := connect(t, writer.engine)
			migrator.must("BEGIN", test.migration)
			if test.open && committed(t, db, "t").Closed() {
				t.Error("the table is closed")
			}
			writer.ask("INSERT INTO t VALUES (2, 7, 7)")
			migrator.must("COMMIT")
			checkIndexes(writer, db, "t")
		})
	}
}

// A build apart from the migration finds no duplicates in a deferrable index, whose entries all have keys of their own.
func TestADeferrableUniqueConstraintSeesTheFirstRowsOfAnEmptyTable(t *testing.T) {
	for _, setup := range []string{
		"CREATE TABLE t (v int)",
		"CREATE TABLE t (v int) PARTITION BY LIST (v); CREATE TABLE part PARTITION OF t DEFAULT",
	} {
		for step, reached := 1, true; reached; step++ {
			writer, db := open(t, setup, "SET lock_timeout = 1")
			migrator, hook := meddled(t, db)
			migrator.must("BEGIN")
			reached = false
			hook.meddle = func() {
				if hook.calls == step {
					reached = true
					writer.ask("INSERT INTO t VALUES (7), (7)")
				}
			}
			migrator.ask("ALTER TABLE t ADD UNIQUE (v) DEFERRABLE")
			hook.meddle = nil
			if migrator.ask("COMMIT") == "COMMIT" && writer.ask("SELECT count(*) FROM t") != "0; SELECT 1" {
				t.Errorf("%s: the constraint stands over duplicates that came at step %d", setup, step)
			}
		}
	}
}
