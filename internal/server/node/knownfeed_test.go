package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"regionfast/internal/check/knownbug"
	"regionfast/internal/disk/syncstamp"
)

// expectKnownAnswer fails unless an answer is the one that an open bug is known for.
func expectKnownAnswer(t *testing.T, bug, got, right, wrong string) {
	t.Helper()
	switch got {
	case right:
		knownbug.Expect(t, bug, nil)
	case wrong:
		knownbug.Expect(t, bug, errors.New("got "+got+", and not "+right))
	default:
		t.Errorf("got %q, which is neither right nor the symptom of %s", got, bug)
	}
}

// copiedWithASlot returns a node that publishes t through the slot s, and a function that restarts it from a copy.
func copiedWithASlot(t *testing.T) (n *testNode, goBack func()) {
	return copiedOnAMachineWith(t, syncstamp.Off)
}

// copiedOnAMachineWith is copiedWithASlot, given the folder for the machine's memos. That is not put back.
func copiedOnAMachineWith(t *testing.T, memos string) (n *testNode, goBack func()) {
	n = newTestNode(t, "east")
	n.PeersDir = memos
	n.start().awaitReady()
	n.run("CREATE TABLE t (name text); CREATE PUBLICATION p FOR TABLE t",
		"SELECT lsn FROM pg_create_logical_replication_slot('s', 'pgoutput')")
	n.stop()
	ok(t, os.RemoveAll(filepath.Join(n.Data, "ballast")))
	putBack := snapshotOf(t, n.Data)
	ok(t, os.RemoveAll(n.SyncStampDir)) // a reboot, so that both histories begin with a cold start
	return n.start().awaitReady(), func() {
		n.stop()
		putBack()
		ok(t, os.RemoveAll(n.SyncStampDir))
		n.start().awaitReady()
	}
}

// feedOrRefusal returns the feed of the slot s, or "refused" if the slot will not start there.
func (n *testNode) feedOrRefusal(from pglogrepl.LSN) string {
	lines, _, err := n.readFeed("admin", "s", from)
	if err != nil && (strings.Contains(err.Error(), "22023") || strings.Contains(err.Error(), "55000")) {
		return "refused"
	}
	ok(n.t, err)
	return strings.Join(lines, "; ")
}

// The machine keeps no memo, as if it had been put back whole. docs/guarantees.md states this limit.
func TestAConsumerThatNamesNoPositionGoesOnAfterWholeMachinesArePutBack(t *testing.T) {
	t.Parallel()
	n, goBack := copiedWithASlot(t)
	n.run("INSERT INTO t VALUES ('lost')")
	n.expectFeedFrom("s", 0, "I t[lost]")
	goBack()
	n.expect("SELECT count(*) FROM t", "0")
	n.run("INSERT INTO t VALUES ('new')")
	expectLines(t, n.feedOrRefusal(0), "I t[new]")
}

// The consumer's position stands for a lost commit that has both the tick of a new one and its history's tag.
// Its request is then the one that the second reader would make. docs/guarantees.md states this limit.
func TestALostPositionPassesIfASecondReaderWasSentTheVerySame(t *testing.T) {
	t.Parallel()
	n, goBack := copiedWithASlot(t)
	goBack()
	n.run("INSERT INTO t VALUES ('skipped')", "INSERT INTO t VALUES ('sent')")
	shared := n.expectFeedFrom("s", 0, "I t[skipped]; I t[sent]")[0] // by the second reader
	expectLines(t, n.feedOrRefusal(shared), "I t[sent]")
}
