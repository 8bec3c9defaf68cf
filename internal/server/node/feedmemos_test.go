package node

import (
	"errors"
	"os"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/kv"
	"regionfast/internal/lab/client"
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

// The consumer has applied the row, and is gone before it has confirmed anything.
func TestAMachineTellsAConsumerOfLostCommitsThatItHasNotConfirmed(t *testing.T) {
	t.Parallel()
	n, goBack := copiedOnAMachineWith(t, t.TempDir())
	n.run("INSERT INTO t VALUES ('lost')")
	gone := errors.New("gone")
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast", Slot: "s", Publication: "p", Patience: patience,
		Unconfirmed: true}
	err := feed.Follow(t.Context(), func(t client.FeedTxn) error {
		if len(t.Changes) > 0 {
			return gone
		}
		return nil
	})
	if !errors.Is(err, gone) {
		t.Fatal(err)
	}
	goBack()
	_, _, err = n.readFeed("admin", "s", 0)
	fails(t, err, "55000")
}

func TestAConsumerThatWasSentNoLostCommitGoesOn(t *testing.T) {
	t.Parallel()
	n, goBack := copiedOnAMachineWith(t, t.TempDir())
	n.expectFeedFrom("s", 0, "")
	goBack()
	n.run("INSERT INTO t VALUES ('new')")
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
