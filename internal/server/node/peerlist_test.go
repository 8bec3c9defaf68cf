package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionfast/internal/check/knownbug"
)

// awaitWaitingFor fails the test if the node serves before it has said that it waits for another.
func (n *testNode) awaitWaitingFor(other *testNode) {
	eventually(n.t, func() error {
		rows, refusal := n.query(allIDs)
		if refusal == nil {
			n.t.Fatalf("the copy serves %s", rows)
		} else if !strings.Contains(refusal.Error(), other.Listen) {
			return errors.Join(errors.New("it does not name the other node"), refusal)
		}
		return nil
	})
}

func TestAFoundersCopyWaitsForThePeersThatItsMachineHasListed(t *testing.T) {
	t.Parallel()
	founder := newTestNode(t, "a")
	founder.PeersDir = t.TempDir()
	founder.start().awaitReady().expect("CREATE TABLE t AS SELECT 1 AS id", "")
	founder.stop()
	putBack := snapshotOf(t, founder.Data)
	nodes := []*testNode{founder.start()}
	for _, region := range []string{"b", "c"} {
		n := newTestNode(t, region)
		n.Join = []string{founder.Listen}
		nodes = append(nodes, n.start())
	}
	founder.awaitReady().awaitSettled(len(nodes))
	founder.expect("INSERT INTO t VALUES (2)", "")
	stopTogether(t, nodes...)

	putBack()
	ok(t, os.RemoveAll(founder.SyncStampDir))
	founder.start().awaitWaitingFor(nodes[1])
	founder.stop()
	founder.start().awaitWaitingFor(nodes[2]) // the first start has not shortened the list
	for _, n := range nodes[1:] {
		n.start()
	}
	founder.awaitReady().expect(allIDs, "{1,2}")
	stopTogether(t, nodes...)

	// An operator who means to go back to one node removes the list.
	putBack()
	ok(t, os.RemoveAll(founder.PeersDir))
	founder.start().awaitReady().expect(allIDs, "{1}")
}

// grownBesideACopy returns two stopped nodes of one machine, with copies of one folder at different paths. The first has
// since been joined by another node, and has committed row 2.
func grownBesideACopy(t *testing.T) (grown, lone *testNode) {
	grown, lone = newTestNode(t, "a"), newTestNode(t, "a")
	lone.PeersDir = t.TempDir()
	grown.PeersDir = lone.PeersDir
	lone.start().awaitReady().expect("CREATE TABLE t AS SELECT 1 AS id", "")
	lone.stop()
	ok(t, os.CopyFS(grown.Data, os.DirFS(lone.Data)))
	joiner := newTestNode(t, "b")
	joiner.Join = []string{grown.Listen}
	grown.start().awaitReady()
	joiner.start().awaitReady()
	grown.commit(insertOnce(2))
	eventually(t, func() error {
		if lists, _ := filepath.Glob(filepath.Join(grown.PeersDir, "*.peers")); len(lists) == 0 {
			return errors.New("the machine has no list of peers")
		}
		return nil
	})
	stopTogether(t, grown, joiner)
	return grown, lone
}

func TestADatabaseIsNotHeldUpByACopyThatHasGrownOnItsMachine(t *testing.T) {
	t.Parallel()
	_, original := grownBesideACopy(t)
	original.start().awaitReady().expect(allIDs, "{1}")
}

func TestAFoundersOldCopyAtANewPathServesNoOldRows(t *testing.T) {
	t.Parallel()
	founder, old := grownBesideACopy(t)
	elsewhere := newTestNode(t, "a")
	elsewhere.PeersDir = founder.PeersDir
	ok(t, os.CopyFS(elsewhere.Data, os.DirFS(old.Data)))
	elsewhere.start().awaitReady()
	var symptom error
	if rows, err := elsewhere.query(allIDs); err == nil && rows == "{1}" {
		symptom = errors.New("the copy serves its old rows")
	}
	knownbug.Expect(t, "K4", symptom)
}

func TestAnEmptiedAndRebootedFounderKnowsItsListOfPeers(t *testing.T) {
	t.Parallel()
	founder, other := newTestNode(t, "a"), newTestNode(t, "b")
	founder.PeersDir, other.Join = t.TempDir(), []string{founder.Listen}
	founder.start()
	other.start().awaitReady()
	stopTogether(t, founder, other)
	ok(t, errors.Join(os.RemoveAll(founder.Data), os.RemoveAll(founder.SyncStampDir)))
	fails(t, founder.start().exit(), founder.PeersDir)

	ok(t, os.RemoveAll(founder.PeersDir))
	founder.start().awaitReady().stop()
	ok(t, os.RemoveAll(founder.Data))
	founder.start().awaitReady() // a lone node leaves no such list
}
