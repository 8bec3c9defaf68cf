package node

import (
	"fmt"
	"testing"
)

// The report reads the members under their old keys, which no later DELETE touches.
func TestAMemberThatIsDeletedAfterARewriteSeesNoMoreRows(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE ROLE reporter", "CREATE TABLE members AS SELECT 1 AS id", "CREATE TABLE secrets AS SELECT 1",
		"GRANT SELECT ON members, secrets, rows TO reporter", "ALTER TABLE secrets ENABLE ROW LEVEL SECURITY",
		"CREATE POLICY of_members ON secrets USING (EXISTS (TABLE members))")
	report := n.openSession("SET ROLE reporter", "BEGIN READ ONLY ISOLATION LEVEL READ COMMITTED", "TABLE rows")
	n.run("DELETE FROM rows WHERE id = 1", "ALTER TABLE members ADD PRIMARY KEY (id)", "DELETE FROM members")
	report.ends("TABLE secrets", "40001")
}

func TestAMemberThatIsRemovedInAnyWaySeesNoMoreRows(t *testing.T) {
	n := nodeWithRows(t)
	n.run("CREATE ROLE reporter", "GRANT SELECT ON rows TO reporter")
	for i, c := range []struct{ policy, removal string }{
		{"EXISTS (TABLE members)", "DELETE FROM members"},
		{"EXISTS (TABLE members)", "TRUNCATE members"},
		{"EXISTS (TABLE members)", "ALTER TABLE members DETACH PARTITION part"},
		{"EXISTS (TABLE shown)", "DELETE FROM members"},
		{"EXISTS (TABLE shown)", "CREATE OR REPLACE VIEW shown AS SELECT id FROM members WHERE false"},
		{"is_member()", "ALTER TABLE members DETACH PARTITION part"},
		{"is_member()", "CREATE OR REPLACE FUNCTION is_member() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN false; END'"},
		{"asks()", "CREATE OR REPLACE FUNCTION is_member() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN false; END'"},
		{"is_member()", "ALTER TABLE members RENAME TO former; CREATE TABLE members (id int)"},
		{"is_member()", "ALTER TABLE members RENAME id TO former"},
		{"sees()", "CREATE OR REPLACE FUNCTION is_member() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN false; END'"},
	} {
		schema := fmt.Sprint("s", i)
		inSchema := "SET search_path = " + schema
		admin := n.openSession("CREATE SCHEMA "+schema, inSchema, "CREATE TABLE members (id int) PARTITION BY LIST (id)",
			"CREATE TABLE part PARTITION OF members DEFAULT", "INSERT INTO members VALUES (1)", "CREATE VIEW shown AS TABLE members",
			"CREATE FUNCTION is_member() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (TABLE members); END'",
			"CREATE FUNCTION asks() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN is_member(); END'",
			"CREATE VIEW verdict AS SELECT is_member()",
			"CREATE FUNCTION sees() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE verdict); END'",
			"CREATE TABLE secrets AS SELECT 1", "ALTER TABLE secrets ENABLE ROW LEVEL SECURITY",
			"CREATE POLICY of_members ON secrets USING ("+c.policy+")",
			"GRANT USAGE ON SCHEMA "+schema+" TO reporter", "GRANT SELECT ON members, shown, verdict, secrets TO reporter")
		report := n.openSession(inSchema, "SET ROLE reporter", "BEGIN READ ONLY ISOLATION LEVEL READ COMMITTED", "TABLE secrets")
		admin.ends(c.removal, "")
		if _, code := report.try("TABLE secrets"); code != "40001" {
			t.Errorf("under %s, and after %s, the report ended with %q", c.policy, c.removal, code)
		}
		report.ends("ROLLBACK", "")
	}
}
