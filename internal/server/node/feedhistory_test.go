package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/kv"
	"regionfast/internal/lab/client"
)

func (n *testNode) expectFeedFrom(slot string, from pglogrepl.LSN, want string) []pglogrepl.LSN {
	n.t.Helper()
	lines, ends, err := n.readFeed("admin", slot, from)
	ok(n.t, err)
	if got := strings.Join(lines, "; "); got != want {
		n.t.Fatalf("the feed is %q, and not %q", got, want)
	}
	return ends
}

func TestAPositionOfALostHistoryIsRefusedHoweverLateItComes(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (name text); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')",
		"SELECT lsn FROM pg_create_logical_replication_slot('shared', 'pgoutput')",
		"SELECT lsn FROM pg_create_logical_replication_slot('unused', 'pgoutput')")
	n.stop()
	earlier := filepath.Join(t.TempDir(), "copy")
	ok(t, os.RemoveAll(filepath.Join(n.Data, "ballast")))
	ok(t, os.CopyFS(earlier, os.DirFS(n.Data)))
	n.start().awaitReady().run("INSERT INTO t VALUES ('undone')")
	lost := n.expectFeedFrom("s", 0, "I t[undone]")[0]
	n.stop()
	n.start().awaitReady().run("INSERT INTO t VALUES ('too')")
	n.expectFeedFrom("s", lost, "I t[too]") // a restart alone refuses nothing

	n.stop()
	ok(t, os.RemoveAll(n.Data))
	ok(t, os.Rename(earlier, n.Data))
	n.start().awaitReady().run("INSERT INTO t VALUES ('new')")
	eventually(t, func() error {
		if n.value(fmt.Sprintf("SELECT pg_current_wal_lsn() > '%v'", lost)) != "t" {
			return errors.New("the time has not caught up")
		}
		return nil
	})
	for range 2 {
		_, _, err := n.readFeed("admin", "s", lost)
		fails(t, err, "22023")
	}

	// Debezium takes a snapshot of its own if it finds its slot already there.
	own, err := pglogrepl.ParseLSN(n.value("SELECT pg_current_wal_lsn()"))
	ok(t, err)
	n.run("INSERT INTO t VALUES ('last')")
	n.expectFeedFrom("unused", own, "I t[last]")

	n.expectFeedFrom("s", 0, "I t[new]; I t[last]")
	_, _, err = n.readFeed("admin", "s", lost)
	fails(t, err, "22023") // although somebody has looked at the slot since

	// Here a second reader comes before the consumer's first try, and goes on from its own positions.
	ends := n.expectFeedFrom("shared", 0, "I t[new]; I t[last]")
	n.run("INSERT INTO t VALUES ('more')")
	n.expectFeedFrom("shared", ends[1], "I t[more]")
	_, _, err = n.readFeed("admin", "shared", lost)
	fails(t, err, "22023")
}

func TestAConsumerMayChangeItsPublicationsAfterARestart(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (name text); CREATE PUBLICATION p FOR TABLE t",
		"CREATE TABLE former (name text); CREATE PUBLICATION former FOR TABLE former",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.stop()
	n.start().awaitReady().run("INSERT INTO former VALUES ('applied')", "INSERT INTO former VALUES ('only sent')",
		"INSERT INTO t VALUES ('next')")
	var applied pglogrepl.LSN
	feed := client.Feed{DSN: "postgres://admin@" + n.SQL + "/regionfast", Slot: "s", Publication: "former", Patience: patience}
	err := feed.Follow(t.Context(), func(txn client.FeedTxn) error {
		if applied = txn.End; txn.Changes != nil {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	n.run("DROP PUBLICATION former")
	n.expectFeedFrom("s", applied, "I t[next]")
}

func TestALargeTransactionVouchesOnlyForItsOwnPositions(t *testing.T) {
	t.Parallel()
	n := newTestNode(t, "east").start().awaitReady()
	n.run("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.stop()
	n.start().awaitReady().run("INSERT INTO t SELECT generate_series(1, 2000)")
	_, ends, err := n.readFeed("admin", "s", 0)
	ok(t, err)
	const tick = pglogrepl.LSN(kv.ChangeTick)
	untagged := ends[0] - ends[0]%tick
	_, _, err = n.readFeed("admin", "s", untagged-3*tick+200) // one of its first changes
	ok(t, err)
	for _, foreign := range []pglogrepl.LSN{ends[0] - 10*tick, untagged - 20*tick + 200} {
		_, _, err := n.readFeed("admin", "s", foreign)
		if err == nil { // one tick of the two may be a keepalive's
			_, _, err = n.readFeed("admin", "s", foreign-5*tick)
		}
		fails(t, err, "22023")
	}
}

// The consumer's position stands for a lost commit in the very tick of a new one, under any other history's tag.
func TestASecondReaderDoesNotHideALostHistory(t *testing.T) {
	t.Parallel()
	n, goBack := copiedWithASlot(t)
	goBack()
	n.run("INSERT INTO t VALUES ('skipped')", "INSERT INTO t VALUES ('sent')")
	ends := n.expectFeedFrom("s", 0, "I t[skipped]; I t[sent]") // by the second reader
	own := ends[0]
	const tick = pglogrepl.LSN(kv.ChangeTick)
	for _, tag := range []pglogrepl.LSN{2, 0, 256, 510} {
		if lost := own - own%tick + tag; lost != own && n.feedOrRefusal(lost) != "refused" {
			t.Errorf("%v was accepted, since a commit ends at %v", lost, own)
		}
	}
	n.expectFeedFrom("s", ends[1], "")
}

// The slot notes the last commit that it has sent. Each position has a cluster of its own, as a refusal bars its tick.
func TestTheLastCommitThatWasSentVouchesForNoOtherPositionInItsTick(t *testing.T) {
	t.Parallel()
	const tick = pglogrepl.LSN(kv.ChangeTick)
	for name, lost := range map[string]func(own pglogrepl.LSN) pglogrepl.LSN{
		"with no tag":      func(own pglogrepl.LSN) pglogrepl.LSN { return own - own%tick },
		"with another tag": func(own pglogrepl.LSN) pglogrepl.LSN { return own - own%tick + own%tick%510 + 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, goBack := copiedWithASlot(t)
			goBack()
			n.run("INSERT INTO t VALUES ('skipped')")
			own := n.expectFeedFrom("s", 0, "I t[skipped]")[0]
			if n.feedOrRefusal(lost(own)) != "refused" {
				t.Errorf("%v was accepted, since a commit ends at %v", lost(own), own)
			}
		})
	}
}
