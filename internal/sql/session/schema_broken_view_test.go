package session

import "testing"

func TestAViewThatNoLongerBindsStopsNoRename(t *testing.T) {
	c, _ := open(t, "CREATE TABLE accounts (); CREATE TABLE posts (id int); CREATE INDEX by_id ON posts (id)",
		"CREATE VIEW sound AS TABLE accounts; CREATE VIEW broken AS SELECT pg_relation_size('by_id')", "DROP INDEX by_id")
	c.expect("ALTER TABLE accounts RENAME TO books", "ALTER TABLE")
	c.expect("TABLE sound", "SELECT 0")
}
