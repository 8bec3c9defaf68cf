package node

import "testing"

func TestEveryWriteIsSentOfATableThatIsSentAnew(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE box (id int PRIMARY KEY, p int REFERENCES parent, v int UNIQUE DEFERRABLE);
		INSERT INTO parent VALUES (1); INSERT INTO box VALUES (1, NULL, 1), (2, NULL, 2);
		CREATE PUBLICATION p FOR ALL TABLES`)
	const (
		widen  = "ALTER TABLE parent ALTER id TYPE bigint USING id + 1;"
		narrow = "ALTER TABLE parent ALTER id TYPE int USING id + 1;"
		post   = "INSERT INTO box VALUES (9, NULL, 9); DELETE FROM box WHERE id = 9;"
		posted = "I box[9  9], D box[9  ], "
		empty  = "T parent[], T box[], "
	)
	n.expectFeed(
		[2]string{post + widen, posted + empty + "I parent[2], I box[1  1], I box[2  2]"},
		[2]string{narrow + post, empty + posted + "I parent[3], I box[1  1], I box[2  2]"},
		[2]string{widen + "UPDATE box SET v = 3 WHERE id = 2; UPDATE box SET v = 4 WHERE id = 2",
			empty + "I box[2  2], U box[2  3], U box[2  4], I parent[4], I box[1  1]"},
		[2]string{narrow + post + "UPDATE box SET v = 5 - v",
			empty + posted + "I box[1  1], U box[1  4], I box[2  4], U box[2  1], I parent[5]"},
		[2]string{widen + "DELETE FROM box WHERE id = 2", empty + "I box[2  1], D box[2  ], I parent[6], I box[1  4]"},
		[2]string{narrow + "INSERT INTO parent VALUES (8);" + widen,
			empty + "I parent[8], " + empty + "I parent[8], I parent[9], I box[1  4]"},
		// This rewrite gives the rows other keys, and changes no text.
		[2]string{narrow + "INSERT INTO box VALUES (2, NULL, 2); ALTER TABLE box ALTER id TYPE text",
			empty + "I box[2  2], " + empty + "I parent[9], I parent[10], I box[1  4], I box[2  2]"},
		[2]string{widen + "INSERT INTO box VALUES (3, NULL, 3); TRUNCATE parent, box",
			empty + "I box[3  3], T parent[], T box[]"},
	)
}
