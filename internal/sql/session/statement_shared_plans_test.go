package session

import "testing"

// A cached plan serves all the sessions of a node, and a foreign key's action is planned only when it is first needed.
func TestAReferentialActionDoesNotDependOnTheSessionThatPlannedItsStatement(t *testing.T) {
	for _, action := range []string{"NO ACTION", "CASCADE", "SET NULL"} {
		c, _ := open(t,
			"CREATE TABLE parent (id int PRIMARY KEY)",
			"CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE "+action+")")
		gone := connect(t, c.engine)
		gone.expect("DELETE FROM parent WHERE id = 1", "DELETE 0")
		gone.presence.cancel() // as when its connection ends

		c.must("INSERT INTO parent VALUES (1)")
		c.expect("DELETE FROM parent WHERE id = 1", "DELETE 1")
	}
}
