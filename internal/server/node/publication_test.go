package node

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/lab/client"
)

// expectFeed runs each step's statements, and then expects each step's transaction in the feed of a new slot.
func (n *testNode) expectFeed(steps ...[2]string) {
	n.t.Helper()
	n.run("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	var want []string
	for _, step := range steps {
		n.run(step[0])
		if step[1] != "" {
			want = append(want, step[1])
		}
	}
	got, _, err := n.readFeed("admin", "s", 0)
	ok(n.t, err)
	if strings.Join(got, "\n") != strings.Join(want, "\n") {
		n.t.Fatalf("the feed is\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestRowsAreSentIfTheyWereWrittenBeforeTheirTableLeftThePublication(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id);
		CREATE TABLE p1 PARTITION OF parent FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF parent FOR VALUES IN (2);
		CREATE TABLE p3 PARTITION OF parent FOR VALUES IN (3); CREATE TABLE p4 PARTITION OF parent FOR VALUES IN (4);
		CREATE SCHEMA s; CREATE TABLE s.a (id int PRIMARY KEY); CREATE TABLE s.b (id int PRIMARY KEY);
		CREATE TABLE c (id int PRIMARY KEY); CREATE TABLE d (id int PRIMARY KEY); CREATE TABLE e (id int PRIMARY KEY);
		CREATE TABLE f (id int PRIMARY KEY); INSERT INTO parent VALUES (2), (4); INSERT INTO f VALUES (1);
		CREATE PUBLICATION p FOR TABLE parent, c, d, e, f, TABLES IN SCHEMA s`)
	n.expectFeed(
		[2]string{"INSERT INTO parent VALUES (1); ALTER TABLE parent DETACH PARTITION p1", "I p1[1]"},
		[2]string{"ALTER TABLE parent DETACH PARTITION p2; DELETE FROM p2", ""},
		[2]string{"DELETE FROM p1", ""},
		[2]string{"TRUNCATE p4; ALTER TABLE parent DETACH PARTITION p4", "T p4[]"},
		[2]string{"INSERT INTO parent VALUES (3); DROP TABLE parent", "I p3[3]"},
		[2]string{"INSERT INTO s.a VALUES (1); ALTER TABLE s.a SET SCHEMA public", "I a[1]"},
		[2]string{"INSERT INTO s.b VALUES (1); DROP SCHEMA s CASCADE", "I b[1]"},
		[2]string{"ALTER TABLE c ADD v int; INSERT INTO c VALUES (1, 2); ALTER PUBLICATION p DROP TABLE c", "I c[1 2]"},
		[2]string{"INSERT INTO d VALUES (1); DROP TABLE d", "I d[1]"},
		[2]string{"ALTER PUBLICATION p DROP TABLE f; DELETE FROM f; DROP TABLE f", ""},
		[2]string{"INSERT INTO e VALUES (1); ALTER PUBLICATION p SET (publish = 'delete')", "I e[1]"},
		[2]string{"INSERT INTO e VALUES (2)", ""},
	)
}

func TestOnlyWhatWasWrittenWhileATableWasPublishedIsSent(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1), (2, 2);
		CREATE PUBLICATION p FOR TABLE t`)
	const leave, join = "ALTER PUBLICATION p DROP TABLE t;", "ALTER PUBLICATION p ADD TABLE t;"
	const refill = "DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 2);" + join
	n.expectFeed(
		[2]string{"SELECT * FROM t FOR UPDATE;" + leave + "DELETE FROM t", ""},
		[2]string{refill, ""},
		[2]string{"BEGIN; SAVEPOINT a; DELETE FROM t; ROLLBACK TO a;" + leave + "DELETE FROM t; COMMIT", ""},
		[2]string{refill, ""},
		[2]string{"UPDATE t SET v = v + 5 WHERE id = 1; INSERT INTO t VALUES (3);" + leave + "DELETE FROM t",
			"U t[1 6], I t[3 ]"},
		[2]string{refill, ""},
		[2]string{leave + "DELETE FROM t WHERE id = 1;" + join, ""},
		[2]string{"INSERT INTO t VALUES (7);" + leave + "DELETE FROM t WHERE id = 7;" + join, "I t[7 ]"},
		[2]string{leave, ""},
		[2]string{join + "INSERT INTO t VALUES (4);" + leave, "I t[4 ]"},
		[2]string{join, ""},
		[2]string{"INSERT INTO t VALUES (5); ALTER TABLE t RENAME TO u", "I t[5 ]"},
		[2]string{"ALTER TABLE u ADD w int; INSERT INTO u VALUES (6, 6, 6); DROP TABLE u", "I u[6 6 6]"},
	)
	n.run("CREATE TABLE t (id int PRIMARY KEY);" + join)
	_, err := n.query("INSERT INTO t VALUES (1);" + leave + "DELETE FROM t;" + join + "INSERT INTO t VALUES (2)")
	fails(t, err, "0A000")
}

func TestNoChangeIsSkippedWhileAPublicationIsMissing(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
	n.expectFeed(
		[2]string{"ALTER PUBLICATION p RENAME TO q", ""},
		[2]string{"INSERT INTO t VALUES (1)", "I t[1]"},
		[2]string{"DROP PUBLICATION q", ""},
		[2]string{"INSERT INTO t VALUES (2)", "I t[2]"},
		[2]string{"CREATE PUBLICATION p FOR TABLE t", ""},
		[2]string{"INSERT INTO t VALUES (3)", "I t[3]"},
	)
}

func TestARunningFeedFailsWhenItsPublicationGoes(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	var end pglogrepl.LSN
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast", Slot: "s", Publication: "p",
		Patience: patience}
	err := feed.Follow(t.Context(), func(txn client.FeedTxn) (err error) {
		if end == 0 {
			n.run("ALTER PUBLICATION p RENAME TO q", "INSERT INTO t VALUES (1)")
			end, err = pglogrepl.ParseLSN(n.value("SELECT pg_current_wal_lsn()"))
		} else if txn.End >= end {
			err = errors.New("the feed has gone past the row")
		}
		return err
	})
	fails(t, err, `publication "p" does not exist`)
	n.run("ALTER PUBLICATION q RENAME TO p")
	got, _, err := n.readFeed("admin", "s", 0)
	if len(got) != 1 || err != nil {
		t.Errorf("once the publication is back, the feed is %q: %v", got, err)
	}
}
