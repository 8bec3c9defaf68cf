package sqltest

import (
	"fmt"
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

// Each condition hides the row for as long as it exists, and would show it if it were asked afterwards.
func TestOldRowsAreNotJudgedByThePresent(t *testing.T) {
	const later = "GRANT staff TO other; GRANT SELECT ON k TO app; SELECT setval('s', 9); ALTER TYPE e ADD VALUE 'b'"
	for condition, want := range map[string]string{
		"pg_has_role('other', 'staff', 'member')": "ERROR 42501",
		"has_table_privilege('k', 'SELECT')":      "ERROR 42501",
		"EXISTS (SELECT FROM pg_auth_members)":    "ERROR 42501",
		"(SELECT last_value FROM s) > 5":          "ERROR 42501",
		"enum_last(NULL::e)::text = 'b'":          "ERROR 42501",
		"embargo < now()":                         "ERROR 42501",
		"embargo < current_date":                  "ERROR 42501",
		"embargo < 'now'::text::timestamptz":      "ERROR 42501",
		"age(embargo) > '0'":                      "ERROR 42501",
		"lifted(embargo)":                         "ERROR 42501",
		`(jsonb_populate_record(NULL::t, '{"embargo": "now"}')).embargo > embargo`:             "ERROR 42501",
		`(SELECT x.at > embargo FROM jsonb_to_record('{"at": "now"}') x (at timestamptz))`:     "ERROR 42501",
		`(SELECT x.at > embargo FROM json_to_recordset('[{"at": "now"}]') x (at timestamptz))`: "ERROR 42501",
		// These ask only for what the session could have chosen at the time.
		"owner = current_user AND owner <> current_setting('application_name')":    "SELECT 1",
		"date_trunc('day', embargo) + '1 day' > '2000-01-01' AND owner || 1 <> ''": "SELECT 1",
		"embargo::date::text <> '' AND 'a'::text::e = 'a'":                         "SELECT 1",
	} {
		for read, guard := range map[string]string{
			"TABLE t": "ALTER TABLE t ENABLE ROW LEVEL SECURITY; GRANT SELECT ON t TO app; CREATE POLICY p ON t USING (%s)",
			"TABLE v": "CREATE VIEW v WITH (security_barrier) AS SELECT * FROM t WHERE %s; GRANT SELECT ON v TO app",
		} {
			server := serve(t, memkv.New())
			admin := connect(t, server, "admin")
			expect(t, admin, `CREATE USER app; CREATE ROLE staff; CREATE ROLE other; CREATE TYPE e AS ENUM ('a')
				CREATE TABLE k (); CREATE SEQUENCE s; GRANT SELECT ON s TO app
				CREATE FUNCTION lifted(t timestamptz) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN t < now(); END'
				CREATE TABLE t (owner text, embargo timestamptz); INSERT INTO t VALUES ('app', now() + '1 day')
				`+fmt.Sprintf(guard, condition))
			then := present(t, admin)
			expect(t, admin, "DELETE FROM t\n"+later)
			app := connect(t, server, "app")
			expect(t, app, then)
			got, _ := app.Play(read)
			if !slices.ContainsFunc(got, func(line string) bool { return strings.HasPrefix(line, want) }) {
				t.Errorf("%s of the past, where %s, got %q", read, condition, got)
			}
		}
	}
}
