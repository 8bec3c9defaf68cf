package node

import (
	"errors"
	"fmt"
	"testing"

	"regionfast/internal/lab/client"
)

// Debezium takes a slot for lost unless restart_lsn is below the commit before its last, whatever it has confirmed since.
func TestRestartLSNStaysBelowTheLastTwoCommits(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')",
		"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)")
	done := errors.New("done")
	var ends []any
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast", Slot: "s", Publication: "p", Patience: patience}
	err := feed.Follow(t.Context(), func(txn client.FeedTxn) error {
		if txn.Changes != nil {
			ends = append(ends, txn.End)
		} else if len(ends) == 3 && n.value(fmt.Sprintf(
			"SELECT restart_lsn >= '%v' AND confirmed_flush_lsn > '%v' FROM pg_replication_slots", ends[0], ends[2])) == "t" {
			return done
		}
		return nil
	})
	fails(t, err, "done")
	n.expect(fmt.Sprintf("SELECT restart_lsn < '%v' FROM pg_replication_slots", ends[1]), "t")
}
