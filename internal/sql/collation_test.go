package sql

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/sql/catalog"
)

// An older version ignored the COLLATE in an index's expression, and stored the entries of lower(a).
func TestAnIndexFromBeforeCollationsGoesOnMatchingItsRows(t *testing.T) {
	c, _ := open(t, "CREATE TABLE t (id int PRIMARY KEY, a text); CREATE TABLE plain (a text)",
		"BEGIN; CREATE UNIQUE INDEX lowered ON t (lower(a)); COMMIT", "INSERT INTO t VALUES (1, 'É'), (2, 'Ü')")
	c.must("SELECT FROM plain")
	table, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "t")
	table.Indexes[0].Keys[0].Expr = `lower(a COLLATE "C")`
	table.Collates = false
	plain, _ := c.engine.catalog.Current().Relation(catalog.PublicSchema, "plain")
	plain.Collates = false

	c.must("ALTER TABLE t ADD b int")
	c.expect(`SELECT id FROM t WHERE lower(a COLLATE "C") = 'É'`, "1; SELECT 1")
	c.expect(`INSERT INTO t VALUES (3, 'É')`, "ERROR 23505 lowered")
	c.expect(`INSERT INTO t VALUES (3, 'É') ON CONFLICT (lower(a COLLATE "C")) DO NOTHING`, "INSERT 0 0")
	c.must("DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (4, 'Ü')")
	if plan := c.ask("EXPLAIN SELECT id FROM t WHERE lower(a) = 'ü'"); !strings.Contains(plan, "lowered") {
		t.Errorf("the index is not used: %s", plan)
	}
	c.expect("SELECT id FROM t WHERE lower(a) = 'ü'", "4; SELECT 1")

	// A table that has no such definition, or has one no longer, heeds the clause in a new one.
	c.must("DROP INDEX lowered", `CREATE UNIQUE INDEX ON t (lower(a COLLATE "C"))`, "INSERT INTO t VALUES (5, 'é')")
	c.must(`CREATE UNIQUE INDEX ON plain (lower(a COLLATE "C"))`, "INSERT INTO plain VALUES ('É'), ('é')")
}

func TestAnIndexOnARoutineFromBeforeCollationsGoesOnMatchingItsRows(t *testing.T) {
	const define = "CREATE OR REPLACE FUNCTION %s(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT %s'"
	const body = `lower(trim(x COLLATE "C"))`
	c, _ := open(t, fmt.Sprintf(define, "folded", body), fmt.Sprintf(define, "direct", `lower(x COLLATE "C")`))
	c.must("SELECT FROM pg_proc LIMIT 0")
	for _, r := range catalog.All[*catalog.Routine](c.engine.catalog.Current().Snapshot) {
		r.Collates = false
	}
	c.expect("SELECT folded('É'), direct('É')", "é|É; SELECT 1")
	c.must("CREATE TABLE t (a text); CREATE UNIQUE INDEX once ON t (folded(a)); INSERT INTO t VALUES ('É')")
	c.must(fmt.Sprintf(define, "folded", body))
	c.expect("INSERT INTO t VALUES ('É')", "ERROR 23505 once")
	c.expect("SELECT a FROM t WHERE folded(a) = 'é'", "É; SELECT 1")

	c.must("DROP FUNCTION folded CASCADE", fmt.Sprintf(define, "folded", body))
	c.expect("SELECT folded('É')", "É; SELECT 1")
}

func TestOnlyASCIIHasCasesInADatabaseWhoseCtypeIsC(t *testing.T) {
	admin, _ := open(t)
	const ask = `SELECT lower('ÉA'), lower('ÉA' COLLATE "default"), 'é' ~ '\w' OR '"É"' @? '$ ? (@ like_regex "é" flag "i")',
		current_setting('lc_ctype'), datctype FROM pg_database WHERE datname = current_database()`
	for options, want := range map[string]string{
		"LC_CTYPE 'C'":                  "Éa|Éa|f|C|C; SELECT 1",
		"LOCALE 'C'":                    "Éa|Éa|f|C|C; SELECT 1",
		"LC_COLLATE 'C'":                "éa|éa|t|C.UTF-8|C.UTF-8; SELECT 1",
		"LOCALE 'C' LC_CTYPE 'C.UTF-8'": "éa|éa|t|C.UTF-8|C.UTF-8; SELECT 1",
	} {
		admin.must("CREATE DATABASE other TEMPLATE template0 " + options)
		c := conn{t: t, out: new(recorder)}
		var err error
		c.Session, err = admin.engine.NewSession(t.Context(), map[string]string{"user": "admin", "database": "other"}, c.out)
		if err != nil {
			t.Fatal(err)
		}
		c.expect(ask, want)
		c.Close()
		admin.must("DROP DATABASE other")
	}
}
