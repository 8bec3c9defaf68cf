package node

import (
	"testing"

	"regionfast/internal/server/backup"
)

// A restore writes the rows before the catalog that explains them.
func TestASlotAndAnArchiveThatFollowARestoreAreExactOrFail(t *testing.T) {
	t.Parallel()
	source := newTestNode(t, "east").start().awaitReady()
	source.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
	chain := source.backedUp()

	target, a := newTestNode(t, "east").start().awaitReady(), openArchive(t, t.TempDir())
	target.run("SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	target.archiveTo(a)
	awaitChain(t, a, backup.Moment{})
	var midway backup.Moment
	_, err := chain.Restore(t.Context(), target.backups(), backup.Options{Progress: func(stage string, done, total int64) {
		if stage == "restoring" && done == total {
			midway = target.moment()
		}
	}})
	ok(t, err)
	if lines, _, err := target.readFeed("admin", "s", 0); err == nil {
		t.Errorf("the slot has sent %q of the restored rows, and no error", lines)
	}

	third := newTestNode(t, "east").start().awaitReady()
	_, err = awaitChain(t, a, midway).Restore(t.Context(), third.backups(), backup.Options{})
	ok(t, err)
	third.run("CREATE TABLE other (id int PRIMARY KEY)")
	third.expect("SELECT count(*) FROM other", "0")
}
