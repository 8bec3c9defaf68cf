package session

import (
	"fmt"
	"testing"

	"regionfast/internal/base/exprversion"
	"regionfast/internal/check/knownbug"
	"regionfast/internal/kv"
	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/catalog"
)

// expectKnownAnswer fails unless a statement gives the answer that an open bug is known for.
func (c conn) expectKnownAnswer(bug, statement, right, wrong string) {
	c.t.Helper()
	switch got := c.ask(statement); got {
	case right:
		knownbug.Expect(c.t, bug, nil)
	case wrong:
		knownbug.Expect(c.t, bug, fmt.Errorf("%s gave %s", statement, got))
	default:
		c.t.Errorf("%s gave %s, want %s", statement, got, right)
	}
}

func TestARebuildHasTheZoneOfItsOnlyWriter(t *testing.T) {
	_, db := open(t, "CREATE ROLE app LOGIN; ALTER ROLE app SET TimeZone = 'America/New_York'",
		"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
		"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
		"GRANT INSERT ON fees TO app", "SET TimeZone = 'America/New_York'", "INSERT INTO fees VALUES (1, '2026-01-02 03:00Z')")
	c := withoutRecords(t, db, unnumbered)
	c.settle()
	c.must("SET TimeZone = 'America/New_York'")
	c.expect("INSERT INTO fees VALUES (2, '2026-01-02 03:00Z')", "ERROR 23505 daily")
}

func TestARebuildHasAZoneThatOnlyASessionHasSet(t *testing.T) {
	_, db := open(t,
		"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
		"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
		"SET TimeZone = 'America/New_York'", "INSERT INTO fees VALUES (1, '2026-01-02 03:00Z')")
	c := withoutRecords(t, db, unnumbered)
	c.settle()
	c.must("SET TimeZone = 'America/New_York'")
	c.expect("INSERT INTO fees VALUES (2, '2026-01-02 03:00Z')", "ERROR 23505 daily")
}

func TestARebuildKeepsTheBuiltInZoneOfItsWriters(t *testing.T) {
	for _, later := range []string{
		"ALTER ROLE admin SET TimeZone = 'Asia/Tokyo'",
		"ALTER ROLE admin SET TimeZone = 'Asia/Tokyo'; ALTER ROLE app SET DateStyle = 'ISO, DMY'",
		"ALTER DATABASE regionfast SET TimeZone = 'Asia/Tokyo'",
	} {
		_, db := open(t, "CREATE ROLE app LOGIN",
			"CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END'",
			"CREATE TABLE fees (id int PRIMARY KEY, at timestamptz); CREATE UNIQUE INDEX daily ON fees (day_of(at))",
			"INSERT INTO fees VALUES (1, '2026-01-01 20:00Z')", later)
		c := withoutRecords(t, db, unnumbered)
		c.settle()
		c.must("SET TimeZone = 'UTC'")
		c.expect("INSERT INTO fees VALUES (2, '2026-01-01 21:00Z')", "ERROR 23505 daily")
	}
}

// withoutRecords is upgraded, from a release that stored no entry records.
func withoutRecords(t *testing.T, db *memkv.DB, writer exprversion.Version, changes ...string) conn {
	t.Helper()
	current, err := catalog.NewStore(db, nil).Reload(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	txn := db.Begin(kv.Options{})
	for _, table := range catalog.All[*catalog.Table](current.Snapshot) {
		for _, index := range table.Indexes {
			for _, record := range scanAll(db, index.RecordSpan()) {
				txn.Put(record.Key, nil)
			}
		}
	}
	if err := txn.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
	return upgraded(t, db, writer, append(changes, `"Recorded":true,`, "")...)
}

func TestAnEarlierReleasesIndexServesUntilItHasItsRecords(t *testing.T) {
	_, db := open(t, saltedFunctions, "CREATE TABLE t (id int PRIMARY KEY, e text, n int); CREATE UNIQUE INDEX x ON t (salted(e))",
		"SET app.salt = 'old'", "INSERT INTO t VALUES (1, 'a'), (2, 'b')")
	c := withoutRecords(t, db, exprversion.Current)
	c.must("SET app.salt = 'old'", "INSERT INTO t VALUES (3, 'c')", "UPDATE t SET n = 1")
	c.expect("INSERT INTO t VALUES (4, 'a')", "ERROR 23505 x")
	c.expect("SELECT id FROM t WHERE salted(e) = salted('b')", "2; SELECT 1")
	c.expect("DELETE FROM t WHERE id = 1", "ERROR 55P03")
	c.settle()
	c.expectNothingOutdated()
	c.must("SET app.salt = 'forbidden'", "DELETE FROM t WHERE id <> 2", "SET app.salt = 'old'")
	c.expect("INSERT INTO t VALUES (4, 'a'), (5, 'c')", "INSERT 0 2")
	c.expect("INSERT INTO t VALUES (6, 'b')", "ERROR 23505 x")
	checkIndexes(c, db, "t")
}

func TestAnUpgradeRemovesTheEntriesThatAnEarlierReleaseLeftBehind(t *testing.T) {
	for name, later := range map[string]string{"no row": "SELECT", "another row": "INSERT INTO t VALUES (1, 'c')"} {
		t.Run(name, func(t *testing.T) {
			c, db := open(t, "CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
				"CREATE TABLE t (id int PRIMARY KEY, e text); CREATE UNIQUE INDEX x ON t (f(e)); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
			txn := db.Begin(kv.Options{})
			txn.Put(scanAll(db, c.rowsOf("t"))[0].Key, nil)
			if err := txn.Commit(t.Context()); err != nil {
				t.Fatal(err)
			}
			c.must(later)
			c = withoutRecords(t, db, exprversion.Current)
			c.settle()
			c.expect("SELECT id FROM t WHERE f(e) = 'a'", "SELECT 0")
			checkIndexes(c, db, "t")
		})
	}
}

func TestABuildThatAnEarlierReleaseBeganGetsRecords(t *testing.T) {
	_, db := open(t, "CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT $1 || 'old'$$",
		"CREATE TABLE t (id int PRIMARY KEY, e text); CREATE INDEX x ON t (f(e)); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
	c := upgraded(t, db, exprversion.Current, `"Recorded":true`, `"Building":true`, "'old'", "'new'")
	c.must("DELETE FROM t WHERE id = 1", "CREATE INDEX x ON t (f(e))")
	c.expectNothingOutdated()
	checkIndexes(c, db, "t")
}

func TestAnUpgradeKeepsTheEntriesThatDependOnTheirWriters(t *testing.T) {
	for name, test := range map[string]struct{ setup, value, writer string }{
		"a role":    {"", "current_user", ""},
		"a setting": {"", "current_setting('app.x', true)", "SET app.x = 'x'"},
		"a style":   {"", "interval '1 day'", "SET IntervalStyle = iso_8601"},
		"a right":   {"CREATE TABLE own (); GRANT SELECT ON own TO app", "(SELECT count(*) FROM own)", ""},
		"a policy": {"CREATE TABLE own AS SELECT; GRANT SELECT ON own TO PUBLIC; ALTER TABLE own ENABLE ROW LEVEL SECURITY; " +
			"CREATE POLICY p ON own TO app USING (true)", "(SELECT count(*) FROM own)", ""},
		"a path": {"CREATE FUNCTION g() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'; CREATE SCHEMA app AUTHORIZATION app; " +
			"CREATE FUNCTION app.g() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'", "g()", ""},
	} {
		t.Run(name, func(t *testing.T) {
			_, db := open(t, "CREATE ROLE app; CREATE ROLE keeper", test.setup,
				"CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN concat($1, "+test.value+"); END$$",
				"CREATE TABLE t (e text); CREATE UNIQUE INDEX x ON t (f(e)); ALTER TABLE t OWNER TO keeper; GRANT ALL ON t TO app",
				"SET ROLE app", test.writer, "INSERT INTO t VALUES ('a')")
			c := withoutRecords(t, db, unnumbered)
			c.settle()
			c.expectNothingOutdated()
			c.must("SET ROLE app", test.writer)
			c.expect("INSERT INTO t VALUES ('a')", "ERROR 23505 x")
		})
	}
}

func TestARecoveryKeepsTheEntriesOfUnchangedRows(t *testing.T) {
	for _, lost := range []string{"rows", "index"} {
		t.Run(lost, func(t *testing.T) {
			c, db := open(t, saltedFunctions, "SET app.salt = 'maker'",
				"CREATE TABLE t (id int PRIMARY KEY, e text); CREATE UNIQUE INDEX x ON t (salted(e))",
				"SET app.salt = 'writer'", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')", "SET app.salt = 'maker'")
			table, _ := c.Scope().FindRelation("", "t")
			span := table.Primary.Span()
			if lost == "index" {
				span = table.Indexes[0].Span()
			}
			c.lose(db, span, "UPDATE t SET e = 'z' WHERE id = 2; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (4, 'd')")
			c.settle()
			c.must("SET app.salt = 'writer'")
			c.expect("INSERT INTO t VALUES (9, 'a')", "ERROR 23505 x")
			c.must("DELETE FROM t WHERE id = 1", "SET app.salt = 'maker'")
			checkIndexes(c, db, "t") // the others have been computed again, as the index's maker would
		})
	}
}

func TestAWithheldTableGetsNoRecordsOfEntriesThatMayBeUndone(t *testing.T) {
	_, db := open(t, saltedFunctions, "CREATE TABLE t (e text); CREATE INDEX x ON t (salted(e)); INSERT INTO t VALUES ('a')")
	c := withoutRecords(t, db, exprversion.Current, `"Name":"t",`, `"Name":"t","Withholding":{"Subscription":1,"Whole":1},`)
	c.settle()
	if records := scanAll(db, committed(t, db, "t").Indexes[0].RecordSpan()); len(records) > 0 {
		t.Errorf("it has %d records", len(records))
	}
}
