package session

import (
	"strings"
	"testing"
)

func TestNoViewShowsWhatARoutineIsGiven(t *testing.T) {
	c, _ := open(t, `CREATE PROCEDURE reset_login(word text) LANGUAGE plpgsql AS 'BEGIN NULL; END';
		CREATE FUNCTION reset(word text) RETURNS int LANGUAGE sql AS 'SELECT 1'`, "PREPARE p (text) AS SELECT reset($1 || 'hunter2')")
	for sql, want := range map[string]string{
		"CALL reset_login('hunter2')":                             "CALL reset_login('***')",
		"CALL reset_login(E'hunt\\'er2' || 4711)":                 "CALL reset_login('***' || '***')",
		"SHOW role; CALL reset_login($w$hunter2$w$)":              "SHOW role; CALL reset_login('***')",
		"EXECUTE p('hunter2')":                                    "PREPARE p (text) AS SELECT reset($1 || '***')",
		"DO $$ BEGIN CALL reset_login('hunter2'); END $$":         "DO $$ BEGIN CALL reset_login('***'); END $$",
		"DO 'BEGIN CALL reset_login(''hunter2''); END'":           "DO '***'",
		"EXPLAIN SELECT reset(w) FROM (SELECT 'hunter2') s (w)":   "EXPLAIN SELECT reset(w) FROM (SELECT '***') s (w)",
		"CALL reset_login('" + strings.Repeat("x", 20_000) + "')": "CALL reset_login(...",
		"SET application_name = 'plain'":                          "SET application_name = 'plain'",
	} {
		c.must(sql)
		if got := c.engine.activityOf(c.Session).Query; got != want {
			t.Errorf("got %.100s, want %s", got, want)
		}
	}
}

func TestAProcedureThatCommitsMidwayNeverCommitsAPassword(t *testing.T) {
	c, _ := open(t, "ALTER SYSTEM SET regionfast.audit_log = on", `CREATE ROLE teller; CREATE TABLE notes (id int) WITH (audit = on);
		CREATE TABLE seen (text text);
		CREATE PROCEDURE rotate(word text, goal text) LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO notes VALUES (1); COMMIT; INSERT INTO notes VALUES (2); COMMIT;
			INSERT INTO seen SELECT statement FROM regionfast.audit_log WHERE kind = 'write'; COMMIT;
			IF goal = 'fail' THEN RAISE 'not now'; END IF;
			IF goal = 'set' THEN EXECUTE format('ALTER ROLE teller PASSWORD %L', word); END IF;
		END $$`)
	c.expect("CALL rotate('hunter2', 'fail')", "ERROR P0001")
	c.must("CALL rotate('hunter2', 'set')", "CALL rotate('harmless', 'nothing')")
	c.expect("SELECT count(*), count(*) FILTER (WHERE text ~ 'hunter2') FROM seen", "12|0; SELECT 1")
	c.expect("SELECT statement, count(*) FROM regionfast.audit_log WHERE kind = 'write' GROUP BY 1 ORDER BY 1",
		"CALL rotate('***', '***')|2; CALL rotate('harmless', 'nothing')|2; NULL|2; SELECT 3")
}

func TestOnlyASuperuserChoosesWhichWaitsAreLogged(t *testing.T) {
	admin, _ := open(t, "CREATE USER app", "SET deadlock_timeout = '1h'")
	app := connectAs(t, admin.engine, "app")
	app.expect("SET deadlock_timeout = '1h'", "ERROR 42501")
	app.expect("ALTER ROLE app SET deadlock_timeout = '1h'", "ERROR 42501")
}
