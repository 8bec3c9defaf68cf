package session

import (
	"strings"
	"testing"
)

const teams = `CREATE USER app; CREATE TABLE members (name text PRIMARY KEY, team int); INSERT INTO members VALUES ('app', 1);
	CREATE TABLE docs (id int PRIMARY KEY, team int); INSERT INTO docs VALUES (1, 1);
	CREATE TABLE mixed (name text, id int); INSERT INTO mixed VALUES ('app', NULL), (NULL, 1);
	CREATE FUNCTION docs_of(t int) RETURNS SETOF int STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT id FROM docs WHERE team = t';
	CREATE FUNCTION by_way_of(t int) RETURNS SETOF int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT docs_of(t); END'`

func TestADeletedMemberReadsThroughNoView(t *testing.T) {
	for _, view := range []string{
		"SELECT d FROM members m, docs_of(m.team) d WHERE name = current_user",
		"SELECT docs_of(team) FROM members WHERE name = current_user",
		"SELECT by_way_of(team) FROM members WHERE name = current_user",
		"SELECT id FROM docs JOIN members USING (team) WHERE name = 'app'",
		"WITH a AS (TABLE mixed) SELECT d.id FROM a m, a d WHERE m.name = current_user AND d.id > 0",
		"SELECT id FROM (SELECT id, bool_or(name = current_user) OVER () AS may FROM mixed) s WHERE may AND id > 0",
		"SELECT max(id) FROM mixed HAVING bool_or(name = current_user)",
		"SELECT CASE WHEN bool_or(name = current_user) THEN max(id) END FROM mixed",
	} {
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED"} {
			for _, granted := range []string{"v", "v, members"} {
				admin, _ := open(t, teams, "CREATE VIEW v AS "+view, "GRANT SELECT ON "+granted+" TO app")
				app := connectAs(t, admin.engine, "app")
				app.must(begin)
				app.expect("TABLE v", "1; SELECT 1")
				admin.must("DELETE FROM members; DELETE FROM mixed WHERE name = 'app'")
				if got := app.ask("TABLE v"); got != "ERROR 40001" {
					t.Errorf("%s, %s, with SELECT on %s: got %s", view, begin, granted, got)
				}
			}
		}
	}
}

func TestAfterAPlainBeginAReportKeepsItsSnapshot(t *testing.T) {
	for _, report := range []string{"SELECT docs_of(1)", "SELECT by_way_of(1)", "SELECT joined()", "TABLE own", "TABLE total", "TABLE above"} {
		admin, _ := open(t, teams, `CREATE VIEW own WITH (security_barrier) AS SELECT id FROM docs WHERE current_user = 'app';
			CREATE VIEW total AS SELECT sum(id) FROM docs; CREATE VIEW above AS TABLE own; GRANT SELECT ON own, total, above TO app;
			CREATE VIEW calling AS SELECT docs_of(team) FROM members;
			CREATE FUNCTION joined() RETURNS int STABLE SECURITY DEFINER LANGUAGE sql AS 'TABLE calling'`)
		app := connectAs(t, admin.engine, "app")
		app.must("BEGIN", report)
		admin.must("UPDATE docs SET id = 2")
		app.expect(report, "1; SELECT 1")
	}
}

func TestACursorGivesNoRowWhoseShareHadGone(t *testing.T) {
	const declare = "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM docs"
	for _, first := range []string{"TABLE news", "TABLE changing"} { // after the second, the snapshot cannot move
		for _, then := range []string{"FETCH 1 FROM c", "INSERT INTO news DEFAULT VALUES", "COMMIT"} {
			admin, _ := open(t, `CREATE USER app; CREATE TABLE news (); CREATE TABLE changing ();
				CREATE TABLE docs (id int PRIMARY KEY); INSERT INTO docs SELECT generate_series(1, 20000);
				CREATE TABLE shares (doc int, name text, PRIMARY KEY (doc, name)); INSERT INTO shares SELECT id, 'app' FROM docs;
				GRANT ALL ON news, changing, docs, shares TO app;
				ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
				CREATE POLICY shared ON docs USING (EXISTS (SELECT FROM shares WHERE doc = id AND name = current_user))`)
			app := connectAs(t, admin.engine, "app")
			app.must("BEGIN ISOLATION LEVEL READ COMMITTED", first)
			admin.must("DELETE FROM shares WHERE doc = 20000; INSERT INTO changing DEFAULT VALUES")
			app.must(declare) // its first row does not need that share
			got := app.ask("%s", then) + app.ask("FETCH ALL FROM c")
			isWhole := strings.Contains(got, "19999; FETCH")
			if strings.Contains(got, "; 20000;") || !isWhole && (first == "TABLE news" || !strings.Contains(got, "ERROR 40001")) {
				t.Errorf("%s, %s: got ...%s", first, then, got[max(0, len(got)-60):])
			}
		}
	}
}
