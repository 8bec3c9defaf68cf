package node

import "testing"

func TestAChangeIsSentUnderTheNamesOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE a (id int PRIMARY KEY, balance int, cents int); INSERT INTO a VALUES (1, 5);
		CREATE PUBLICATION p FOR ALL TABLES`)
	n.expectFeed(
		[2]string{"UPDATE a SET cents = 500; ALTER TABLE a DROP balance; ALTER TABLE a RENAME cents TO balance", "U a[1 5 500]"},
		[2]string{"INSERT INTO a VALUES (2, 0); ALTER TABLE a ADD note text DEFAULT 'x'", "I a[2 0]"},
		[2]string{"DELETE FROM a WHERE id = 1; ALTER TABLE a RENAME TO b; DELETE FROM b", "D a[1  ], D b[2  ]"},
		[2]string{"CREATE TYPE e AS ENUM ('old'); CREATE TABLE c (e e)", ""},
		[2]string{"INSERT INTO c VALUES ('old'); ALTER TYPE e RENAME VALUE 'old' TO 'new'", "I c[old]"},
	)
}
