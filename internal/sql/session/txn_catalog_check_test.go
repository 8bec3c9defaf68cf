package session

import (
	"strings"
	"testing"
)

// catalogChanges each have a statement whose answer another node changes, with nothing but a change of the catalog.
var catalogChanges = []struct{ name, setup, sql, before, change, after string }{
	{"a view", "CREATE VIEW v AS VALUES (1)", "SELECT * FROM v", "1",
		"CREATE OR REPLACE VIEW v AS VALUES (2)", "2"},
	{"a dropped view", "CREATE VIEW v AS VALUES (1)", "SELECT * FROM v", "1", "DROP VIEW v", "ERROR 42P01"},
	{"a function", "CREATE FUNCTION f() RETURNS int RETURN 1", "SELECT f()", "1",
		"CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2", "2"},
	{"a function's function", `CREATE FUNCTION g() RETURNS int RETURN 1;
		CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN g(); END'`, "SELECT f()", "1",
		"CREATE OR REPLACE FUNCTION g() RETURNS int RETURN 2", "2"},
	{"a computed statement", `CREATE VIEW v AS VALUES (1); CREATE FUNCTION f(OUT n int) LANGUAGE plpgsql
		AS $$BEGIN EXECUTE 'TABLE ' || 'v' INTO n; END$$`, "SELECT f()", "1",
		"CREATE OR REPLACE VIEW v AS VALUES (2)", "2"},
	{"a closer overload", "CREATE FUNCTION f(numeric) RETURNS int RETURN 1", "SELECT f(0)", "1",
		"CREATE FUNCTION f(int) RETURNS int RETURN 2", "2"},
	{"a table earlier in the path", "CREATE TABLE t AS SELECT 1; CREATE SCHEMA tenant", "SELECT * FROM t", "1",
		"CREATE TABLE tenant.t AS SELECT 2", "2"},
	{"a schema earlier in the path", "CREATE TABLE t AS SELECT 1", "SELECT * FROM t", "1",
		"CREATE SCHEMA tenant; CREATE TABLE tenant.t AS SELECT 2", "2"},
	{"the user's schema", "CREATE TABLE t AS SELECT 1", "SELECT * FROM t", "1",
		"CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 2", "2"},
	{"a renamed schema", "CREATE SCHEMA a; CREATE VIEW a.v AS VALUES (1)", "SELECT * FROM a.v", "1",
		"ALTER SCHEMA a RENAME TO b", "ERROR 42P01"},
	{"a name that was not found", "", "SELECT to_regclass('t') IS NULL", "t", "CREATE TABLE t ()", "f"},
	{"an index's name", "CREATE TABLE t AS SELECT 1 AS n", "SELECT to_regclass('i') IS NULL", "t",
		"CREATE INDEX i ON t (n)", "f"},
	{"a caught error", `CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql
		AS 'BEGIN RETURN (TABLE v); EXCEPTION WHEN undefined_table THEN RETURN 1; END'`, "SELECT f()", "1",
		"CREATE VIEW v AS VALUES (2)", "2"},
	{"an enum", "CREATE TYPE e AS ENUM ('a')", "SELECT 'a'::e", "a",
		"ALTER TYPE e RENAME VALUE 'a' TO 'b'", "ERROR 22P02"},
	{"an enum's labels", "CREATE TYPE e AS ENUM ('a')", "SELECT enum_range(NULL::e)", "{a}",
		"ALTER TYPE e ADD VALUE 'b'", "{a,b}"},
	{"a domain", "CREATE DOMAIN d int", "SELECT 1::d", "1", "ALTER DOMAIN d ADD CHECK (VALUE > 1)", "ERROR 23514"},
	{"a domain's default", "CREATE DOMAIN d int DEFAULT 1; CREATE TABLE t (n d)",
		"INSERT INTO t DEFAULT VALUES RETURNING n", "1", "ALTER DOMAIN d SET DEFAULT 2", "2"},
	{"a default's function", "CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TABLE t (n int DEFAULT f())",
		"INSERT INTO t DEFAULT VALUES RETURNING n", "1", "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2", "2"},
	{"a trigger's function", `CREATE TABLE t (n int);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = 1; RETURN NEW; END';
		CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()`,
		"INSERT INTO t VALUES (0) RETURNING n", "1",
		"CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = 2; RETURN NEW; END'", "2"},
	{"a cascade's default", `CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TABLE p (id int PRIMARY KEY);
		INSERT INTO p VALUES (1), (2); CREATE TABLE c (id int DEFAULT f() REFERENCES p ON DELETE SET DEFAULT);
		CREATE FUNCTION run() RETURNS int LANGUAGE sql
		AS 'DELETE FROM c; INSERT INTO p VALUES (9); INSERT INTO c VALUES (9); DELETE FROM p WHERE id = 9; TABLE c'`,
		"SELECT run()", "1", "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2", "2"},
	{"a table of which no row is read", "CREATE TABLE t (a int)", "SELECT count(a) FROM (TABLE t LIMIT 0) s", "0",
		"ALTER TABLE t RENAME a TO b", "ERROR 42703"},
	{"a comment", "CREATE VIEW v AS VALUES (1)", "SELECT obj_description('v'::regclass)", "NULL",
		"COMMENT ON VIEW v IS 'x'", "x"},
	{"pg_catalog", "", "SELECT count(*) FROM pg_class WHERE relname = 't'", "0", "CREATE TABLE t ()", "1"},
	{"a privilege", "CREATE VIEW v AS VALUES (1)", "SELECT * FROM v", "1",
		"REVOKE SELECT ON v FROM readers", "ERROR 42501"},
	{"a membership", "CREATE VIEW v AS VALUES (1)", "SELECT * FROM v", "1", "REVOKE readers FROM app", "ERROR 42501"},
	{"a dropped role", "CREATE VIEW v AS VALUES (1)", "SELECT * FROM v", "1", "DROP ROLE app", "ERROR 42501"},
}

// twoNodes returns a session that changes the catalog, and one of the role app on another node.
func twoNodes(t *testing.T, setup string) (changer, other conn) {
	changer, db := open(t, setup, "CREATE ROLE readers; CREATE ROLE app LOGIN IN ROLE readers", grantAll("public"))
	other = conn{t: t, out: new(recorder)}
	var err error
	startup := map[string]string{"user": "app", "database": "regionfast", "search_path": `"$user", tenant, public`}
	if other.Session, err = newEngine(t, db, db).NewSession(t.Context(), startup, other.out); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(other.Close)
	return changer, other
}

func grantAll(schema string) string {
	return "GRANT ALL ON ALL TABLES IN SCHEMA " + schema + " TO readers; GRANT ALL ON ALL SEQUENCES IN SCHEMA " +
		schema + " TO readers"
}

func (c conn) expectFirst(got, want string) {
	c.t.Helper()
	if !strings.HasPrefix(got+";", want+";") && !strings.HasPrefix(got, want+" ") {
		c.t.Errorf("got %s, want %s", got, want)
	}
}

// prepareCase returns the sessions for one of catalogChanges. The role app is a superuser unless the case is about
// its privileges, so that no GRANT for a new object hides the change that is tested.
func prepareCase(t *testing.T, setup, after string) (changer, other conn) {
	changer, other = twoNodes(t, setup+"; CREATE TABLE log (n int)")
	if after != "ERROR 42501" {
		changer.must("ALTER ROLE app SUPERUSER")
	}
	return changer, other
}

func TestEveryChangeOfTheCatalogHoldsAtOnceOnAnotherNode(t *testing.T) {
	for _, test := range catalogChanges {
		t.Run(test.name, func(t *testing.T) {
			changer, other := prepareCase(t, test.setup, test.after)
			other.send(Request{Kind: Parse, Statement: "s", SQL: test.sql}, Request{Kind: Sync})
			prepared := func() string {
				return other.send(Request{Kind: Bind, Statement: "s"}, Request{Kind: Execute}, Request{Kind: Sync})
			}
			other.expectFirst(prepared(), test.before)
			changer.must(test.change)
			other.expectFirst(prepared(), test.after)
			other.expectFirst(other.ask(test.sql), test.after)
		})
	}
}

func TestATransactionDoesNotCommitAfterAChangeOfWhatItRead(t *testing.T) {
	for _, test := range catalogChanges {
		t.Run(test.name, func(t *testing.T) {
			changer, other := prepareCase(t, test.setup, test.after)
			other.must(test.sql, "BEGIN") // so that its plans are cached
			other.expectFirst(other.ask(test.sql), test.before)
			changer.must(test.change)
			if got := other.ask("INSERT INTO log VALUES (1); COMMIT"); !strings.HasSuffix(got, "ERROR 40001") {
				t.Errorf("got %s", got)
			}
		})
	}
}

func TestATransactionCommitsAfterAChangeOfWhatItDidNotRead(t *testing.T) {
	changer, other := prepareCase(t, "CREATE VIEW v AS VALUES (1); CREATE VIEW w AS VALUES (1)", "")
	other.must("BEGIN", "INSERT INTO log TABLE v")
	changer.must("CREATE OR REPLACE VIEW w AS VALUES (2)", "CREATE TABLE t (id serial)", "CREATE ROLE r",
		"CREATE FUNCTION f() RETURNS int RETURN 1", "CREATE SCHEMA s", "CREATE TEMP TABLE v ()")
	other.must("INSERT INTO log TABLE v", "COMMIT")
}

func TestATransferDependsOnLittleOfTheCatalog(t *testing.T) {
	changer, other := twoNodes(t, strings.Join(ledger, "; "))
	changer.must("GRANT INSERT ON regionfast.idempotency_keys TO app")
	statements := strings.Split(transfer("key", 1, 2, 3), ";")
	other.must(statements[:len(statements)-1]...)
	changer.must("CREATE TABLE t (id serial)", "CREATE FUNCTION f() RETURNS int RETURN 1", "CREATE ROLE r",
		"GRANT ALL ON accounts TO r", "DROP TABLE t")
	other.must("COMMIT")
}

// This is how Flyway uses its two connections.
func TestATransactionCommitsIfItsQueriesOfTheCatalogWouldGiveTheSame(t *testing.T) {
	const exists = `SELECT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		WHERE n.nspname = 'public' AND c.relname = 'log' AND pg_table_is_visible(c.oid))`
	changer, other := prepareCase(t, "CREATE TABLE t ()", "")
	other.must("BEGIN", exists, "TABLE log")
	changer.must("ALTER TABLE t ADD n int", "CREATE TABLE u ()")
	other.expect("SELECT count(*) FROM pg_tables WHERE tablename = 'u'", "1; SELECT 1")
	other.must(exists, "INSERT INTO log VALUES (1)")
	changer.must("DROP TABLE t")
	other.must("COMMIT")
}

// This is how pg_dump reads a sequence, whose position is of the present and not of the transaction's snapshot.
func TestADumpReadsASequenceAfterAChangeOfSomethingElse(t *testing.T) {
	changer, other := prepareCase(t, "CREATE SEQUENCE s; CREATE SEQUENCE restarted", "")
	other.must("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT count(*) FROM pg_class", "TABLE log")
	changer.must("CREATE DATABASE another", "CREATE TABLE t ()", "SELECT setval('s', 7)")
	other.expect("SELECT last_value FROM s", "7; SELECT 1")
	changer.must("ALTER SEQUENCE restarted RESTART WITH 5")
	other.expectFirst(other.ask("SELECT last_value FROM restarted"), "ERROR 40001")
}

// pg_dump reads the whole catalog long before its first row.
func TestADumpReadsItsFirstRowAfterAChangeOfSomethingElse(t *testing.T) {
	changer, other := prepareCase(t, "CREATE TABLE dumped AS SELECT 1 AS n; GRANT SELECT ON dumped TO PUBLIC", "")
	other.must("BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT count(*) FROM pg_class")
	changer.must("CREATE DATABASE another", "CREATE TABLE t ()", "INSERT INTO dumped VALUES (2)")
	other.expect("SELECT count(*) FROM pg_class WHERE relname = 't'", "0; SELECT 1")
	other.expect("SELECT n FROM dumped", "1; SELECT 1")
	other.must("COMMIT")
}

func TestADescriptionIsOfThePresentSchema(t *testing.T) {
	changer, other := prepareCase(t, "CREATE VIEW v AS VALUES (1)", "")
	other.send(Request{Kind: Parse, Statement: "s", SQL: "TABLE v"}, Request{Kind: Sync})
	changer.must("DROP VIEW v")
	other.expectFirst(other.send(Request{Kind: DescribeStatement, Statement: "s"}, Request{Kind: Sync}), "ERROR 42P01")
}

func TestATransactionThatOnlyReadsKeepsItsCatalog(t *testing.T) {
	changer, other := prepareCase(t, "CREATE VIEW v AS VALUES (1)", "")
	other.must("BEGIN", "TABLE log", "SELECT count(*) FROM pg_class")
	for range 10 {
		changer.must("CREATE OR REPLACE VIEW v AS VALUES (2); INSERT INTO log VALUES (2)")
		connect(t, other.engine).must("TABLE v")
	}
	other.expect("TABLE v; TABLE log; SELECT count(*) FROM pg_class WHERE relname = 'v'; COMMIT",
		"1; SELECT 1; SELECT 0; 1; SELECT 1; COMMIT")
}

func TestNoNodeKeepsASequencesBlockAfterItHasBeenMoved(t *testing.T) {
	for change, want := range map[string]string{
		"ALTER SEQUENCE s RESTART 5000":                 "5000",
		"SELECT setval('s', 5000)":                      "5001",
		"SELECT setval('s', 2, false)":                  "2",
		"TRUNCATE t RESTART IDENTITY":                   "1",
		"DROP SEQUENCE s; CREATE SEQUENCE s START 5000": "5000",
	} {
		for _, inBlock := range []bool{false, true} {
			changer, other := prepareCase(t, "CREATE TABLE t (n int); CREATE SEQUENCE s OWNED BY t.n", "")
			other.must("SELECT nextval('s') FROM generate_series(1, 3)")
			if inBlock { // a sequence is not read at the transaction's timestamp
				other.must("BEGIN", "TABLE log")
			}
			changer.must(change)
			other.expectFirst(other.ask("SELECT nextval('s')"), want)
		}
	}
}

// Many drivers send BEGIN by Parse. It has done nothing that a change of the catalog could conflict with.
func TestParsingAUtilityStatementSurvivesAChangeOnAnotherNode(t *testing.T) {
	for _, test := range catalogChanges {
		for _, declared := range [][]uint32{nil, {23}} {
			changer, other := prepareCase(t, test.setup, test.after)
			other.must(test.sql)
			changer.must(test.change)
			if got := other.send(Request{Kind: Parse, SQL: "BEGIN", ParamOIDs: declared}, Request{Kind: Sync}); got != "" {
				t.Errorf("after a change of %s: %s", test.name, got)
			}
		}
	}
}
