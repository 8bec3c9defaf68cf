package session

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/sql/catalog"
)

func TestANodeWithAStaleCatalogObeysTheNewOne(t *testing.T) {
	for _, test := range []struct{ change, sql, want string }{
		{"CREATE TABLE u (id int)", "SELECT * FROM u", "SELECT 0"},
		{"DROP TABLE t CASCADE", "SELECT * FROM t", "ERROR 42P01"},
		{"DROP TABLE t CASCADE", "INSERT INTO t VALUES (2, 2)", "ERROR 42P01"},
		{"DROP TABLE t CASCADE; CREATE TABLE t (a text); INSERT INTO t VALUES ('new')", "SELECT * FROM t", "new; SELECT 1"},
		{"ALTER TABLE t ADD w int DEFAULT 9", "SELECT * FROM t", "1|1|9; SELECT 1"},
		{"ALTER TABLE t ADD CHECK (n < 5)", "UPDATE t SET n = n + 9 WHERE id = 1", "ERROR 23514 t_n_check1"},
		{"ALTER TABLE t DROP CONSTRAINT t_n_check", "INSERT INTO t VALUES (2, -1)", "INSERT 0 1"},
		{"CREATE UNIQUE INDEX once ON t (n)", "INSERT INTO t VALUES (2, 1)", "ERROR 23505 once"},
		{"CREATE TABLE child (id int CONSTRAINT up REFERENCES t); INSERT INTO child VALUES (1)", "DELETE FROM t", "ERROR 23503 up"},
		{"CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM t", "SELECT * FROM v", "2; SELECT 1"},
		{"ALTER TABLE t RENAME TO u", "SELECT count(*) FROM pg_class WHERE relname = 'u'", "1; SELECT 1"},
	} {
		for _, inBlock := range []bool{false, true} {
			changer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO t VALUES (1, 1); CREATE VIEW v AS SELECT n FROM t")
			stale := connect(t, newEngine(t, db, db))
			if changer.must(test.change); inBlock {
				stale.must("BEGIN", "SAVEPOINT not_whole")
			}
			stale.expect(test.sql, test.want)
		}
	}
}

func TestATransactionThatUsedAnOldDefinitionCannotCommit(t *testing.T) {
	changer, db := open(t, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other ()")
	c := connect(t, newEngine(t, db, db))
	c.must("BEGIN", "INSERT INTO t VALUES (1, 1)")
	changer.must("ALTER TABLE other ADD a int")
	c.must("SELECT a FROM other", "COMMIT")
	c.must("BEGIN", "INSERT INTO t VALUES (2, 2)")
	changer.must("CREATE INDEX ON t (n)")
	c.expect("COMMIT", "ERROR 40001")
}

func TestWhatIsDroppedIsDiscarded(t *testing.T) {
	c, _ := open(t, "CREATE TABLE gone (id int); CREATE TABLE kept (id int PRIMARY KEY, v int UNIQUE)")
	before := c.engine.catalog.Current().Snapshot
	gone, _ := before.Relation(catalog.PublicSchema, "gone")
	kept, _ := before.Relation(catalog.PublicSchema, "kept")
	c.must("DROP TABLE gone; ALTER TABLE kept DROP v; CREATE TABLE brief (); DROP TABLE brief; CREATE TABLE made ()")
	bounds, garbage := catalog.Difference(before, c.engine.catalog.Current().Snapshot)
	text := fmt.Sprint(garbage)
	if len(bounds) != 2 || len(garbage) != 3 || !strings.Contains(text, gone.Span().String()) || !strings.Contains(text, kept.Indexes[0].Span().String()) {
		t.Errorf("bounds %q, garbage %s", bounds, text)
	}
}

func TestASequenceThatWasRolledBackLeavesNoPosition(t *testing.T) {
	c, _ := open(t)
	for range 2 {
		c.expect("BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); ROLLBACK", "BEGIN; CREATE SEQUENCE; 1; SELECT 1; ROLLBACK")
	}
}

func TestSequencesAreUniqueAcrossNodesAndSeldomMakeATrip(t *testing.T) {
	a, db := open(t, "CREATE TABLE t (id bigserial PRIMARY KEY); ALTER SEQUENCE t_id_seq CACHE 100")
	b := connect(t, newEngine(t, db, db))
	got := cost(db, func() {
		for range 10 {
			a.must("INSERT INTO t SELECT FROM generate_series(1, 1000)")
			b.must("INSERT INTO t SELECT FROM generate_series(1, 1000)")
		}
	})
	if got.Trips > 100 {
		t.Errorf("20,000 values cost %+v", got)
	}
}

func TestADefinitionNeverComesToMeanSomethingElse(t *testing.T) {
	c, _ := open(t, "CREATE SCHEMA app; CREATE SEQUENCE s; CREATE DOMAIN d int",
		"CREATE FUNCTION f(bigint) RETURNS int IMMUTABLE RETURN 1; CREATE FUNCTION other(int) RETURNS int IMMUTABLE RETURN 2",
		"CREATE FUNCTION g(int) RETURNS int IMMUTABLE RETURN 3; CREATE FUNCTION g(bigint) RETURNS int IMMUTABLE RETURN 4",
		"CREATE FUNCTION h(bigint) RETURNS int IMMUTABLE RETURN 5; CREATE VIEW v AS SELECT h(1)",
		"CREATE TABLE app.t (n int DEFAULT nextval('s') * 2 CHECK (g(n::d) > 0), email varchar)",
		"CREATE INDEX ON app.t (f(n), lower(email))",
		"CREATE UNIQUE INDEX ON app.t (lower(email)); ALTER TABLE app.t ADD CHECK (f(n) = 1)")
	for statement, want := range map[string]string{
		"CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN 0":           "CREATE FUNCTION",
		"CREATE FUNCTION app.f(bigint) RETURNS int IMMUTABLE RETURN 0":    "CREATE FUNCTION",
		"CREATE FUNCTION h(int) RETURNS int RETURN 0":                     "CREATE FUNCTION",
		"CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN ''": "CREATE FUNCTION",
		"CREATE SEQUENCE app.s":                                           "CREATE SEQUENCE", // a literal is kept with its schema
		"CREATE DOMAIN app.d int CHECK (false)":                           "CREATE DOMAIN",
		"ALTER FUNCTION other RENAME TO f":                                "ALTER FUNCTION",
		"DROP FUNCTION g(int)":                                            "ERROR 2BP01",
		"CREATE FUNCTION f(text) RETURNS int RETURN 0":                    "CREATE FUNCTION",
		"DROP FUNCTION g(bigint)":                                         "DROP FUNCTION",
	} {
		c.must("BEGIN")
		c.expect(statement, want)
		if want != "ERROR 2BP01" {
			c.expect("INSERT INTO app.t (email) VALUES ('a'), ('b'); TABLE v", "INSERT 0 2; 5; SELECT 1")
		}
		c.must("ROLLBACK")
	}
}
