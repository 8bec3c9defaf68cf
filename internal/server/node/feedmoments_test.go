package node

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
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

// expectWrongAnswer takes an answer, the right one, and the one that an open bug gives.
func expectWrongAnswer(t *testing.T, bug, got, want, wrong string) {
	t.Helper()
	var symptom error
	if got == wrong {
		symptom = fmt.Errorf("got %q, and not %q", got, want)
	} else if got != want {
		t.Fatalf("got %q, which is neither %q nor the known %q", got, want, wrong)
	}
	knownbug.Expect(t, bug, symptom)
}

func TestAWriteIsSentByTheColumnsOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, balance int, cents bigint); INSERT INTO t VALUES (1, 5);
		CREATE PUBLICATION p FOR TABLE t`)
	got := n.feedOf("UPDATE t SET cents = balance * 100; ALTER TABLE t DROP balance; ALTER TABLE t RENAME cents TO balance")
	expectWrongAnswer(t, "TB7", got, "U t[1 5 500]", "U t[1 500]")
}

func TestAnUpdateOfAKeyIsPublishedAsAnUpdate(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id int PRIMARY KEY, iban text); INSERT INTO t VALUES (1, 'x');
		CREATE PUBLICATION p FOR TABLE t WITH (publish = 'update, delete')`)
	expectWrongAnswer(t, "TB1", n.feedOf("UPDATE t SET id = 2"), "U t[2 x]", "D t[1 ]")
}

func TestTheFeedNamesATableAsOfTheCommit(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (rel regclass); CREATE TABLE entries (); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES ('entries')", "ALTER TABLE entries RENAME TO old_entries", "TABLE old_entries")
	expectWrongAnswer(t, "TB4", got, "I t[entries]", "I t[old_entries]")
}

func TestAWriteIsSentByTheNameOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES (1); ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (2)")
	expectWrongAnswer(t, "TB8", got, "I t[1], I u[2]", "I u[1], I u[2]")
}
