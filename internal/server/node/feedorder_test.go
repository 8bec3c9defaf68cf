package node

import (
	"strings"
	"testing"

	"regionfast/internal/check/slowtest"
)

func TestTheFeedKeepsTheOrderOfStatements(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t); CREATE TABLE a (id int PRIMARY KEY, n int);
		INSERT INTO a VALUES (1, 0), (2, 0), (3, 0); CREATE PUBLICATION p FOR TABLE t, a`,
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	var want []string
	for _, step := range [][2]string{
		{"BEGIN; INSERT INTO t VALUES (2, 2); INSERT INTO t VALUES (1, 2); COMMIT", "I t[2 2], I t[1 2]"},
		{"INSERT INTO t VALUES (3, 3); UPDATE t SET parent = 3 WHERE id = 1; DELETE FROM t WHERE id = 2",
			"I t[3 3], U t[1 3], D t[2 ]"},
		{"UPDATE a SET n = n + 1 WHERE id = 3; UPDATE a SET n = n + 1 WHERE id = 2; DELETE FROM a WHERE id = 1",
			"U a[3 1], U a[2 1], D a[1 ]"},
		{"DO $$BEGIN INSERT INTO t VALUES (5, 5); INSERT INTO t VALUES (4, 5); END$$", "I t[5 5], I t[4 5]"},
		{`CREATE FUNCTION two() RETURNS int LANGUAGE sql
			AS 'INSERT INTO t VALUES (7, 7); INSERT INTO t VALUES (6, 7) RETURNING 0'`, ""},
		{"INSERT INTO a VALUES (0, two())", "I t[7 7], I t[6 7], I a[0 0]"},
		{"INSERT INTO t VALUES (9, 9); CREATE TABLE other (); INSERT INTO t VALUES (8, 9)", "I t[9 9], I t[8 9]"},
		{`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN INSERT INTO t VALUES (NEW.id, 9); RETURN NULL; END';
			CREATE TRIGGER note AFTER INSERT ON a FOR EACH ROW EXECUTE FUNCTION note()`, ""},
		{"INSERT INTO a VALUES (10, 0)", "I a[10 0], I t[10 9]"},
	} {
		n.run(step[0])
		if step[1] != "" {
			want = append(want, step[1])
		}
	}
	n.expectFeedFrom("s", 0, strings.Join(want, "; "))
}
