package node

import (
	"errors"
	"slices"
	"testing"

	"regionfast/internal/lab/client"
)

func TestOverwrittenRowsAreKeptWhileASlotsPublicationIsMissing(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	n, other := nodes[0], nodes[1]
	n.run(`CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
		CREATE TABLE hidden (id int PRIMARY KEY, filler text)`)
	endsWith := func(want string) bool {
		lines, _, err := n.readFeed("admin", "s", 0)
		ok(t, err)
		return slices.Equal(lines[max(len(lines)-1, 0):], []string{want})
	}
	expect := func(want string) {
		t.Helper()
		if !endsWith(want) {
			t.Errorf("the feed lacks %s", want)
		}
		n.awaitNoTrails("hidden")
	}
	other.run("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.run("INSERT INTO t VALUES (5); DELETE FROM t WHERE id = 5", "CREATE PUBLICATION p FOR TABLE t")
	expect("I t[5], D t[5]")
	other.run("DROP PUBLICATION p")
	n.run("INSERT INTO t VALUES (6); DELETE FROM t WHERE id = 6", "CREATE PUBLICATION p FOR TABLE t")
	expect("I t[6], D t[6]")
	n.run("DROP PUBLICATION p; INSERT INTO u VALUES (7); DELETE FROM u", "CREATE PUBLICATION p FOR TABLE t, u")
	expect("I u[7], D u[7]")
}

func TestAPublicationThatAConsumerTurnsToDoesNotReachBack(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int); CREATE TABLE u (id int); CREATE PUBLICATION q FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast", Slot: "s", Publication: "q", Patience: patience}
	fails(t, feed.Follow(t.Context(), func(client.FeedTxn) error { return errors.New("done") }), "done")
	n.run("INSERT INTO t VALUES (1); INSERT INTO u VALUES (1); UPDATE u SET id = 2",
		"CREATE PUBLICATION p FOR TABLE t, u", "INSERT INTO u VALUES (3)")
	n.expectFeedFrom("s", 0, "I t[1]; I u[3]")
}
