package node

import "testing"

func TestARewriteDeletesNoRowInAFeedWithoutInsertions(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id numeric PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE PUBLICATION p FOR TABLE t WITH (publish = 'update, delete')`)
	got := n.feedOf("ALTER TABLE t ALTER id TYPE numeric(12, 2)")
	expectLines(t, got, "")
}

func TestTheFeedNamesAnObjectThatItsTransactionGoesOnToDrop(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (rel regclass); CREATE TABLE old (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
	n.expectFeed(
		[2]string{"INSERT INTO t VALUES ('old_pkey'); ALTER INDEX old_pkey RENAME TO key", "I t[old_pkey]"},
		[2]string{"INSERT INTO t VALUES ('old'); DROP TABLE old", "I t[old]"},
	)
}

func TestTheFeedNamesATableAsOfTheStatement(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (rel regclass); CREATE TABLE live (); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES ('live'); ALTER TABLE live RENAME TO spare")
	expectLines(t, got, "I t[live]")
}
