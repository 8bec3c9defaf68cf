package node

import (
	"fmt"
	"testing"

	"regionfast/internal/check/knownbug"
)

// wrongFeed returns an error if a feed is the known wrong one. Otherwise it must be the right one.
func wrongFeed(t *testing.T, got, wrong, right string) error {
	t.Helper()
	if got == wrong {
		return fmt.Errorf("the feed is %q", got)
	}
	expectLines(t, got, right)
	return nil
}

func TestARewriteDeletesNoRowInAFeedWithoutInsertions(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run(`CREATE TABLE t (id numeric PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE PUBLICATION p FOR TABLE t WITH (publish = 'update, delete')`)
	got := n.feedOf("ALTER TABLE t ALTER id TYPE numeric(12, 2)")
	knownbug.Expect(t, "TF1", wrongFeed(t, got, "D t[1.00]", ""))
}

func TestTheFeedNamesATableAsOfTheStatement(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (rel regclass); CREATE TABLE live (); CREATE PUBLICATION p FOR TABLE t")
	got := n.feedOf("INSERT INTO t VALUES ('live'); ALTER TABLE live RENAME TO spare")
	knownbug.Expect(t, "TF2", wrongFeed(t, got, "I t[spare]", "I t[live]"))
}
