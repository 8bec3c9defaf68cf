package session

import "testing"

// usersByEmail has an index that casts to a domain, and one row that is no address.
func usersByEmail(t *testing.T) conn {
	c, _ := open(t, "CREATE DOMAIN email AS text",
		"CREATE FUNCTION is_address(t text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t LIKE '%@%'; END $$",
		"CREATE TABLE users (id int PRIMARY KEY, contact text); CREATE UNIQUE INDEX by_email ON users ((lower(contact)::email))",
		"CREATE FUNCTION forget(n int) RETURNS void LANGUAGE sql AS 'DELETE FROM users WHERE id = n'",
		"INSERT INTO users VALUES (1, '1@x'), (2, '2@x'), (3, '3@x'), (4, 'nobody'), (5, '5@x')")
	return c
}

func TestAMigrationThatChecksADomainCanChangeTheRowsOfAnIndexThatCastsToIt(t *testing.T) {
	for _, check := range []string{"is_address(VALUE)", "VALUE LIKE '%@%'"} {
		c := usersByEmail(t)
		c.must("BEGIN", "ALTER DOMAIN email ADD CHECK ("+check+")",
			"DELETE FROM users WHERE id = 1",
			"UPDATE users SET contact = 'two@x' WHERE id = 2",
			"UPDATE users SET id = 30 WHERE id = 3",
			"SELECT forget(4)", // as in PostgreSQL, a row that fails the new check can go
			"INSERT INTO users VALUES (6, '6@x'), (7, '7@x')",
			"DELETE FROM users WHERE id = 6",
			"COMMIT")
		c.settle()
		for _, freed := range []string{"1@x", "2@x", "6@x"} {
			c.must("BEGIN", "INSERT INTO users VALUES (100, '"+freed+"')", "ROLLBACK")
		}
		for _, kept := range []string{"two@x", "3@x", "5@x", "7@x"} {
			c.expect("INSERT INTO users VALUES (100, '"+kept+"')", "ERROR 23505 by_email")
		}
		c.expect("INSERT INTO users VALUES (100, 'nobody')", "ERROR 23514 email_check")
		c.must("DELETE FROM users", "INSERT INTO users VALUES (1, 'two@x'), (2, '3@x'), (3, '5@x'), (4, '7@x')")
	}
}
