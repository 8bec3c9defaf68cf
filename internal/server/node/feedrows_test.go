package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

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

// Each load is large enough to commit in blocks, by key, if it were alone.
func TestALoadInATransactionBlockIsSentInItsOrder(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	conn, err := pgconn.Connect(t.Context(), "postgres://admin@"+n.SQL+"/regionfast")
	ok(t, err)
	defer conn.Close(t.Context())
	filler := strings.Repeat("x", 40)
	var file strings.Builder
	var want []string
	for id := 6000; id > 0; id-- {
		want = append(want, fmt.Sprintf("I t[%d %s]", id, filler))
		if id > 3000 {
			fmt.Fprintf(&file, "%d\t%s\n", id, filler)
		}
	}
	run := func(sql string) { ok(t, conn.Exec(t.Context(), sql).Close()) }
	run("BEGIN")
	_, err = conn.CopyFrom(t.Context(), strings.NewReader(file.String()), "COPY t FROM STDIN")
	ok(t, err)
	run("COMMIT")
	run("BEGIN")
	run("INSERT INTO t SELECT id, '" + filler + "' FROM generate_series(3000, 1, -1) id")
	run("COMMIT")
	got, _, err := n.readFeed("admin", "s", 0)
	ok(t, err)
	if strings.Join(got, ", ") != strings.Join(want, ", ") {
		t.Errorf("the feed begins with %.200q", got)
	}
}
