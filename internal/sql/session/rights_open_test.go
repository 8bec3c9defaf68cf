package session

// This bug is open. Its page is in journal/bugs/94960018.

import "testing"

// PostgreSQL's plain BEGIN is READ COMMITTED, so its second statement finds no row.
func TestAfterAPlainBeginARowThatWasGivenAwayIsHidden(t *testing.T) {
	admin, _ := open(t, "CREATE USER app; CREATE TABLE notes (id int PRIMARY KEY, owner text); INSERT INTO notes VALUES (1, 'app')",
		"ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (owner = current_user::text)",
		"CREATE TABLE other (); GRANT SELECT ON notes, other TO app")
	app := connectAs(t, admin.engine, "app")
	app.must("BEGIN", "TABLE other")
	admin.must("UPDATE notes SET owner = 'zoe'")
	app.expectKnownAnswer("SA6", "SELECT id FROM notes", "SELECT 0", "1; SELECT 1")
}
