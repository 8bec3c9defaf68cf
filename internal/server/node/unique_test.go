package node

import "testing"

func TestTheFeedFreesAUniqueValueBeforeItIsTaken(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE seats (id int PRIMARY KEY, n int UNIQUE); INSERT INTO seats VALUES (1, 1), (2, 2), (3, 3);
		CREATE TABLE cards (id int PRIMARY KEY, owner text, main bool);
		CREATE UNIQUE INDEX ON cards (lower(owner)) WHERE main; INSERT INTO cards VALUES (1, 'a', 'f'), (2, 'A', 't');
		CREATE PUBLICATION p FOR ALL TABLES`)
	set := func(id, n string) string { return "UPDATE seats SET n = " + n + " WHERE id = " + id + ";" }
	n.expectFeed(
		[2]string{set("3", "4") + set("2", "3") + set("1", "2"), "U seats[3 4], U seats[2 3], U seats[1 2]"},
		[2]string{"UPDATE cards SET main = false; UPDATE cards SET main = true WHERE id = 1",
			"U cards[1 a f], U cards[2 A f], U cards[1 a t]"},
		[2]string{set("1", "0") + set("2", "2") + set("3", "3") + set("1", "4"),
			"U seats[1 0], U seats[2 2], U seats[3 3], U seats[1 4]"},
		[2]string{set("1", "9") + set("3", "4") + "ALTER TABLE seats ALTER n TYPE text",
			"U seats[1 9], U seats[3 4]"},
		[2]string{"ALTER TABLE seats ALTER n TYPE int USING n::int", ""},
		// In one statement, row 2 frees the value that row 1 takes.
		[2]string{`WITH freed AS (UPDATE seats SET n = 7 WHERE id = 2 RETURNING 2 AS n)
			UPDATE seats SET n = freed.n FROM freed WHERE id = 1`, "U seats[2 7], U seats[1 2]"},
	)
}
