package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/check/slowtest"
	"regionfast/internal/lab/client"
)

func (n *testNode) value(statement string) string {
	n.t.Helper()
	value, err := n.query(statement)
	ok(n.t, err)
	return value
}

// readFeed returns the feed of the publication p up to the present, a line for each transaction.
func (n *testNode) readFeed(user, slot string, from pglogrepl.LSN) (lines []string, ends []pglogrepl.LSN, _ error) {
	now, err := pglogrepl.ParseLSN(n.value("SELECT pg_current_wal_lsn()"))
	ok(n.t, err)
	done := errors.New("done")
	feed := client.Feed{DSN: "postgres://" + user + "@" + n.SQL + "/regionfast", Slot: slot, Publication: "p",
		From: from, Patience: patience}
	err = feed.Follow(n.t.Context(), func(t client.FeedTxn) error {
		var changes []string
		for _, c := range t.Changes {
			changes = append(changes, fmt.Sprintf("%c %s%v", c.Operation, c.Table, c.Values))
		}
		if changes != nil {
			lines = append(lines, strings.Join(changes, ", "))
			ends = append(ends, t.End)
		} else if t.End >= now {
			return done
		}
		return nil
	})
	if errors.Is(err, done) {
		err = nil
	}
	return lines, ends, err
}

// The consumer starts only after all the changes, so it must read each by the schema of its own time.
func TestTheFeedFollowsTheSchema(t *testing.T) {
	slowtest.Keep(t)
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE a (id int PRIMARY KEY, v int UNIQUE); CREATE TABLE hidden (id int PRIMARY KEY REFERENCES a, x int)",
		"INSERT INTO a VALUES (1, 1); CREATE PUBLICATION p FOR TABLE a",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')",
		"SELECT lsn FROM pg_create_logical_replication_slot('s2', 'pgoutput')")
	var want []string
	for _, step := range [][2]string{
		{"INSERT INTO a VALUES (2, 2), (3, 3); INSERT INTO hidden VALUES (2)", "I a[2 2], I a[3 3]"},
		{"BEGIN; INSERT INTO a VALUES (4, 4); ROLLBACK", ""},
		{"INSERT INTO a VALUES (4, 4); DELETE FROM a WHERE id = 4", "I a[4 4], D a[4 ]"},
		{"UPDATE a SET v = v + 10 WHERE id = 2; UPDATE a SET id = 0 WHERE id = 1", "U a[2 12], D a[1 ], I a[0 1]"},
		{"ALTER TABLE a ADD w text DEFAULT 'x'; UPDATE a SET v = 13 WHERE id = 3", "U a[3 13 x]"},
		{"ALTER TABLE a ALTER v TYPE text; DELETE FROM a WHERE id = 3; INSERT INTO a VALUES (5)",
			"D a[3  ], I a[5  x]"},
		{"CREATE TABLE b (n int); ALTER PUBLICATION p ADD TABLE b; INSERT INTO b VALUES (7)", "I b[7]"},
		{"UPDATE b SET n = 8", "U b[8]"},
		{"TRUNCATE b; INSERT INTO b VALUES (9)", "T b[], I b[9]"},
		{"DROP TABLE b", ""},
		{"ALTER PUBLICATION p SET (publish = 'delete'); DELETE FROM a WHERE id = 5; INSERT INTO a VALUES (6)",
			"D a[5  ]"},
	} {
		n.run(step[0])
		if step[1] != "" {
			want = append(want, step[1])
		}
	}
	got, ends, err := n.readFeed("admin", "s", 0)
	ok(t, err)
	if strings.Join(got, "\n") != strings.Join(want, "\n") {
		t.Fatalf("the feed is\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	got, _, err = n.readFeed("admin", "s2", ends[2])
	ok(t, err)
	if strings.Join(got, "\n") != strings.Join(want[3:], "\n") {
		t.Fatalf("from its third transaction on the feed is\n%s", strings.Join(got, "\n"))
	}
}

func TestASlotNeedsThePrivilegeAndIsLostWhenAbandoned(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE USER app; CREATE USER copier REPLICATION; CREATE PUBLICATION p FOR ALL TABLES",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	_, _, err := n.readFeed("app", "s", 0)
	fails(t, err, "42501")
	_, err = n.connect("app").Exec(t.Context(), "SELECT pg_drop_replication_slot('s')")
	fails(t, err, "42501")
	_, _, err = n.readFeed("copier", "s", 0)
	ok(t, err)

	n.run("ALTER SYSTEM SET regionfast.change_retention = '10s'")
	eventually(t, func() error {
		if status := n.value("SELECT wal_status FROM pg_replication_slots"); status != "lost" {
			return errors.New(status)
		}
		return nil
	})
	_, _, err = n.readFeed("copier", "s", 0)
	fails(t, err, "can no longer get changes")
	n.run("SELECT pg_drop_replication_slot('s')")
	n.expect("SELECT count(*) FROM pg_replication_slots", "0")
}

func TestThePastIsReadWithThePresentPrivileges(t *testing.T) {
	t.Parallel()
	n := ledgerNode(t)
	n.run("CREATE USER app; GRANT SELECT ON accounts, bare TO app")
	before := n.value("SELECT pg_current_wal_lsn()")
	n.run("UPDATE accounts SET balance = 0", "ALTER TABLE bare ADD x int")
	asOf := "options=-cregionfast.as_of%3D" + before
	if sum, err := n.query("SELECT sum(balance) FROM accounts", asOf); sum != "300000" {
		t.Errorf("the sum was %s (%v)", sum, err)
	}
	for statement, saying := range map[string]string{
		"DELETE FROM accounts":                    "25006",
		"TABLE bare":                              "has been created or altered since",
		"TABLE accounts; RESET ALL; TABLE bare":   "has been created or altered since",
		"TABLE accounts; SET regionfast.as_of=''": "before the transaction's first query",
		"SET regionfast.as_of = '2999-01-01'":     "cannot be in the future",
	} {
		_, err := n.query(statement, asOf)
		fails(t, err, saying)
	}

	app := n.connect("app")
	_, err := app.Exec(t.Context(), "SET regionfast.as_of = '"+before+"'; TABLE accounts")
	ok(t, err)
	n.run("REVOKE SELECT ON accounts FROM app")
	_, err = app.Exec(t.Context(), "TABLE accounts")
	fails(t, err, "42501")
}
