package node

import (
	"errors"
	"os"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/kv"
)

func TestAMachineTellsAConsumerWithoutAPositionOfLostCommits(t *testing.T) {
	t.Parallel()
	n, goBack := copiedOnAMachineWith(t, t.TempDir())
	n.run("INSERT INTO t VALUES ('lost')")
	eventually(t, func() error {
		lines, _, err := n.readFeed("admin", "s", 0)
		if len(lines) > 0 {
			return errors.New("the row has yet to be confirmed")
		}
		return err
	})
	n.stop()
	ok(t, os.RemoveAll(n.SyncStampDir))
	n.start().awaitReady().expectFeedFrom("s", 0, "") // a reboot alone refuses nothing
	goBack()
	n.run("INSERT INTO t VALUES ('new')")
	_, _, err := n.readFeed("admin", "s", 0)
	fails(t, err, "55000")
	n.run("SELECT pg_replication_slot_advance('s', confirmed_flush_lsn) FROM pg_replication_slots")
	n.expectFeedFrom("s", 0, "I t[new]")
}

func TestASecondReaderFromBeforeTheCopyDoesNotHideALostHistory(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (name text); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')", "INSERT INTO t VALUES ('shared')")
	shared := n.expectFeedFrom("s", 0, "I t[shared]")[0]
	n.stop()
	n.start().awaitReady().run("INSERT INTO t VALUES ('skipped')")
	own := n.expectFeedFrom("s", shared, "I t[skipped]")[0]
	tag := own % pglogrepl.LSN(kv.ChangeTick)
	if n.feedOrRefusal(own-tag+tag%510+2) != "refused" {
		t.Error("a position with another history's tag was accepted")
	}
}
