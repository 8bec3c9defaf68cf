package session

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestNestedTypesCannotDoubleWithoutEnd(t *testing.T) {
	const nest = `DO $$BEGIN FOR i IN %d..%d LOOP
		EXECUTE format('CREATE TYPE c%%s AS (a c%%2$s, b %s); CREATE DOMAIN d%%1$s AS c%%1$s', i, i - 1); END LOOP; END$$`
	for _, second := range []string{"c%2$s", "c%2$s[]", "d%2$s"} {
		c, _ := open(t, "CREATE TYPE c0 AS (a int); CREATE DOMAIN d0 AS c0", fmt.Sprintf(nest, 1, 12, second))
		c.expect(fmt.Sprintf(nest, 13, 13, second), "ERROR 54000")
	}
}

func TestAnOIDOfAnotherDatabaseNamesNothing(t *testing.T) {
	here, _ := open(t, "CREATE DATABASE other")
	there := conn{t: t, out: new(recorder)}
	var err error
	there.Session, err = here.engine.NewSession(t.Context(), map[string]string{"user": "admin", "database": "other"}, there.out)
	if err != nil {
		t.Fatal(err)
	}
	defer there.Close()
	there.must(`CREATE FUNCTION hidden_f(hidden int) RETURNS int RETURN 1; CREATE VIEW hidden_v AS SELECT 1 AS hidden;
		CREATE TABLE hidden_t (a int PRIMARY KEY); COMMENT ON TABLE hidden_t IS 'hidden';
		COMMENT ON COLUMN hidden_t.a IS 'hidden'; CREATE TYPE hidden_e AS ENUM (); CREATE SCHEMA hidden; CREATE SEQUENCE ids`)
	oidOf := func(object string) string {
		return strings.TrimSuffix(there.ask("SELECT %s::oid", object), "; SELECT 1")
	}
	for object, calls := range map[string][]string{
		"'hidden_f'::regproc":       {"pg_get_functiondef(%s)", "pg_get_function_arguments(%s)", "%s::regprocedure"},
		"'hidden_v'::regclass":      {"pg_get_viewdef(%s)", "%s::regclass"},
		"'hidden_t'::regclass":      {"obj_description(%s)", "col_description(%s, 1)"},
		"'hidden_t_pkey'::regclass": {"pg_get_indexdef(%s)", "%s::regclass"},
		"'hidden_e[]'::regtype":     {"format_type(%s, NULL)", "%s::regtype"},
		"'hidden'::regnamespace":    {"%s::regnamespace"},
	} {
		for _, call := range calls {
			query := "SELECT (" + fmt.Sprintf(call, oidOf(object)+"::oid") + "::text ~ 'hidden') IS TRUE"
			there.expect(query, "t; SELECT 1")
			here.expect(query, "f; SELECT 1")
		}
	}
	here.expect(strings.ReplaceAll("SELECT num_nulls(has_column_privilege(@, 'b', 'select'), has_sequence_privilege(@, 'usage'))",
		"@", oidOf("'hidden_t'::regclass")+"::oid"), "2; SELECT 1")
	here.expect("SELECT setval("+oidOf("'ids'::regclass")+"::oid::regclass, 5)", "ERROR 42809")
}

func TestTheSlowLogHasNoPasswordThatARoutineSets(t *testing.T) {
	c, _ := open(t, "CREATE ROLE teller", `CREATE PROCEDURE renew(word text) LANGUAGE plpgsql
		AS $$BEGIN EXECUTE 'ALTER ROLE teller PASSWORD ' || quote_literal(word); END$$`)
	var log bytes.Buffer
	c.engine.config.Log = slog.New(slog.NewTextHandler(&log, nil))
	c.must("SET log_min_duration_statement = 0", "CALL renew('sesame')", "SELECT 1; CALL renew('sesame'); SELECT 2")
	c.ask("CALL renew('sesame'); SELECT 1 / 0")
	c.must("SELECT 1 AS harmless")
	if strings.Contains(log.String(), "sesame") || !strings.Contains(log.String(), "harmless") {
		t.Error(log.String())
	}
}

func TestAFormerOwnerPlacesNothing(t *testing.T) {
	admin, _ := open(t, "CREATE USER leaver; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO leaver")
	leaver := connectAs(t, admin.engine, "leaver")
	leaver.must("BEGIN", "TABLE t", "SELECT regionfast.split_at('t', 1)")
	admin.must("REASSIGN OWNED BY leaver TO admin")
	leaver.expect("SELECT regionfast.split_at('t', 2)", "ERROR 40001")
}

func TestAnOnlineChangeKeepsToTheCatalogsLimit(t *testing.T) {
	admin, _ := open(t, "CREATE USER guest")
	admin.engine.maxCatalogBytes = 1 << 20
	guest := connectAs(t, admin.engine, "guest")
	guest.must("CREATE TEMP TABLE t (v text)", "CREATE INDEX CONCURRENTLY ON t (v) WHERE v <> 'x'")
	if got := guest.ask("CREATE INDEX CONCURRENTLY ON t (v) WHERE v <> '%s'", strings.Repeat("x", 1<<20)); got != "ERROR 53200" {
		t.Errorf("a large index gave %s", got)
	}
}
