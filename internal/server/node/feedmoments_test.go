package node

import (
	"strings"
	"testing"
)

// feedOf returns the feed of a new slot for some transactions, a line for each.
func (n *testNode) feedOf(transactions ...string) string {
	n.t.Helper()
	n.run("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.run(transactions...)
	lines, _, err := n.readFeed("admin", "s", 0)
	ok(n.t, err)
	return strings.Join(lines, "\n")
}

func expectLines(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("got %q, and not %q", got, want)
	}
}

func TestAWriteIsSentByTheColumnsOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, balance int, cents bigint); INSERT INTO t VALUES (1, 5);
		CREATE PUBLICATION p FOR TABLE t`)
	got := n.feedOf("UPDATE t SET cents = balance * 100; ALTER TABLE t DROP balance; ALTER TABLE t RENAME cents TO balance")
	expectLines(t, got, "U t[1 5 500]")
}

func TestAnUpdateOfAKeyIsPublishedAsAnUpdate(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, iban text); INSERT INTO t VALUES (1, 'x');
		CREATE PUBLICATION p FOR TABLE t WITH (publish = 'update, delete')`)
	expectLines(t, n.feedOf("UPDATE t SET id = 2"), "U t[2 x]")
}

func TestTheFeedNamesATableAsOfTheCommit(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (rel regclass); CREATE TABLE entries (); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES ('entries')", "ALTER TABLE entries RENAME TO old_entries", "TABLE old_entries")
	expectLines(t, got, "I t[entries]")
}

func TestAWriteIsSentByTheNameOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (2)")
	expectLines(t, got, "I t[1], I u[2]")
}

func TestUpdatesOfKeysComeInAnOrderThatFreesEachFirst(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, u text UNIQUE); INSERT INTO t VALUES (2, 'a'), (3, 'b');
		CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert, update')`)
	n.expectFeed(
		[2]string{"UPDATE t SET id = id - 1; INSERT INTO t VALUES (3, 'c')", "U t[1 a], U t[2 b], I t[3 c]"},
		[2]string{"UPDATE t SET id = 9 - id, u = chr(95 + id) WHERE id < 3", "U t[8 `], U t[7 a]"},
		[2]string{"ALTER PUBLICATION p SET (publish = 'insert'); UPDATE t SET id = 4 WHERE id = 3", ""},
		[2]string{"CREATE PUBLICATION other FOR TABLE t WITH (publish = 'insert')", ""},
		[2]string{"ALTER PUBLICATION p SET (publish = 'insert, update, delete')", ""},
		[2]string{"UPDATE t SET id = 5 WHERE id = 4", "D t[4 ], I t[5 c]"},
	)
}
