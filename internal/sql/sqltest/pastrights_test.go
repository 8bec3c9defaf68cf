package sqltest

import (
	"slices"
	"strings"
	"testing"

	"regionfast/internal/kv/memkv"
)

// Each case has a role that could not read the secret row while it existed, and gains a right once it is deleted.
func TestARoleCannotReadAPastThatItHadNoRightTo(t *testing.T) {
	const policies = "ALTER TABLE t ENABLE ROW LEVEL SECURITY; GRANT SELECT ON t TO app; "
	const definer = "CREATE FUNCTION f() RETURNS SETOF t SECURITY DEFINER LANGUAGE sql AS 'TABLE t'"
	const view = "CREATE VIEW v AS TABLE t; GRANT SELECT ON v TO app; "
	for _, c := range []struct{ before, after, read string }{
		{"", "GRANT SELECT ON t TO app", "TABLE t"},
		{"", "GRANT SELECT ON t TO PUBLIC", "TABLE t"},
		{"GRANT SELECT ON t TO PUBLIC; DROP ROLE app", "CREATE USER app", "TABLE t"},
		{"GRANT SELECT ON t TO staff", "GRANT staff TO app", "TABLE t"},
		{"GRANT SELECT ON t TO staff", "GRANT staff TO app", "SET ROLE staff; TABLE t"},
		{"ALTER ROLE staff SUPERUSER", "GRANT staff TO app", "SET ROLE staff; TABLE t"},
		{"", view, "TABLE v"},
		{"CREATE VIEW v AS TABLE t", "GRANT SELECT ON v TO app", "TABLE v"},
		{view + "CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE false",
			"CREATE OR REPLACE VIEW v AS TABLE t", "TABLE v"},
		{view + "ALTER VIEW v OWNER TO staff; GRANT SELECT ON v TO app", "GRANT SELECT ON t TO staff", "TABLE v"},
		{definer, "GRANT SELECT ON t TO app", "SELECT f()"},
		{policies, "ALTER ROLE app BYPASSRLS", "TABLE t"},
		{policies, "CREATE POLICY p ON t USING (true)", "TABLE t"},
		{policies + "CREATE POLICY p ON t USING (false)", "ALTER POLICY p ON t USING (true)", "TABLE t"},
		{policies + "CREATE POLICY p ON t USING (true); CREATE POLICY r ON t AS RESTRICTIVE USING (false)",
			"DROP POLICY r ON t", "TABLE t"},
		{policies + "CREATE POLICY p ON t TO staff USING (true)", "GRANT staff TO app", "TABLE t"},
		{policies + "CREATE POLICY p ON t USING (yes())",
			"CREATE OR REPLACE FUNCTION yes() RETURNS bool LANGUAGE sql AS 'SELECT true'", "TABLE t"},
		{policies + "CREATE FUNCTION g() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN yes(); END'; " +
			"CREATE POLICY p ON t USING (g())",
			"CREATE OR REPLACE FUNCTION yes() RETURNS bool LANGUAGE sql AS 'SELECT true'", "TABLE t"},
	} {
		server := serve(t, memkv.New())
		admin := connect(t, server, "admin")
		expect(t, admin, `CREATE USER app; CREATE ROLE staff; CREATE TABLE t (a text); INSERT INTO t VALUES ('secret')
			CREATE FUNCTION yes() RETURNS bool LANGUAGE sql AS 'SELECT false'; `+c.before)
		tooEarly := present(t, admin)
		expect(t, admin, "DELETE FROM t\n"+c.after+"\nINSERT INTO t VALUES ('open')")
		allowed := present(t, admin)
		// Changes that give the role nothing on this table take nothing of its past away.
		expect(t, admin, `DELETE FROM t; CREATE TABLE other (); GRANT ALL ON other TO app, staff, PUBLIC
			ALTER ROLE app PASSWORD 'new'`)
		app := connect(t, server, "app")
		expect(t, app, tooEarly)
		if got, _ := app.Play(c.read); !slices.ContainsFunc(got, isRefusal) {
			t.Errorf("after %q, %q of the past got %q", c.after, c.read, got)
		}
		expect(t, app, allowed)
		if got, _ := app.Play(c.read); !slices.Contains(got, "SELECT 1") {
			t.Errorf("%q of a time after %q got %q", c.read, c.after, got)
		}
	}
}

func isRefusal(line string) bool {
	return strings.HasPrefix(line, "ERROR 42501") || strings.HasPrefix(line, "ERROR 72000")
}
