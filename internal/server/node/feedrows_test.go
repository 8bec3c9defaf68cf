package node

import "testing"

func TestTheFeedSendsAStatementsRowsInTheirOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES (2, 2), (1, 2)",
		"INSERT INTO t VALUES (5, 1), (3, 5), (4, 3); UPDATE t SET parent = 2 WHERE id = 3")
	if want := "I t[2 2], I t[1 2]\nI t[5 1], I t[3 5], I t[4 3], U t[3 2]"; got != want {
		t.Errorf("the feed is %q, and not %q", got, want)
	}
}

// Its consumer keeps the rows that were deleted, which no truncation of the feed's own may take.
func TestARewriteTruncatesNothingInAFeedWithoutDeletions(t *testing.T) {
	t.Parallel()
	expectFeedOfLoads(t, [][2]string{
		{"ALTER TABLE t ADD PRIMARY KEY (id); COPY t", "20000 I t"},
		{"ALTER PUBLICATION p SET (publish = 'insert, truncate'); ALTER TABLE t ALTER id TYPE bigint USING -id", ""},
	})
}

func TestTheFeedSendsACascadeInItsOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON DELETE CASCADE)",
		"INSERT INTO tree VALUES (2, NULL), (1, 2)", "CREATE PUBLICATION p FOR TABLE tree")
	expectLines(t, n.feedOf("DELETE FROM tree WHERE id = 2"), "D tree[2 ], D tree[1 ]")
}

// A consumer that checks the foreign key after each row needs the insertion first. One that checks the unique value
// needs the update first in the second statement, where PostgreSQL sends it first too.
func TestTheFeedSendsAnUpsertsInsertionsAndUpdatesInTheirOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, code int UNIQUE)",
		"INSERT INTO t VALUES (1, 1, 1)", "CREATE PUBLICATION p FOR TABLE t")
	const upsert = " ON CONFLICT (id) DO UPDATE SET parent = excluded.parent, code = excluded.code"
	got := n.feedOf("INSERT INTO t VALUES (2, 2, 2), (1, 2, 1)"+upsert, "INSERT INTO t VALUES (1, 2, 3), (0, 1, 1)"+upsert)
	expectLines(t, got, "I t[2 2 2], U t[1 2 1]\nU t[1 2 3], I t[0 1 1]")
}
