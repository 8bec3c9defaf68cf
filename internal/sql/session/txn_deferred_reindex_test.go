package session

import "testing"

func TestADeferredCheckFollowsARowWithNoKeyThroughAReindex(t *testing.T) {
	_, db := open(t, "CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1)",
		"CREATE TABLE c (a int CONSTRAINT known REFERENCES p INITIALLY DEFERRED, n int); CREATE INDEX cn ON c (n)",
		"INSERT INTO c SELECT 1, g FROM generate_series(1, 500) g")
	c, _ := loader(t, db)
	c.must("BEGIN", "INSERT INTO c VALUES (9, 0)", "REINDEX INDEX cn", "UPDATE c SET a = 1 WHERE n = 0")
	c.expect("COMMIT", "COMMIT")
}
