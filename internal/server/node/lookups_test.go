package node

import "testing"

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
