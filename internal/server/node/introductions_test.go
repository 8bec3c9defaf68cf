package node

import (
	"errors"
	"os"
	"strings"
	"testing"

	"regionfast/internal/server/admin"
)

// snapshotOf copies folders, and returns the function that puts them back.
func snapshotOf(t *testing.T, folders ...string) (putBack func()) {
	copies := map[string]string{}
	for _, folder := range folders {
		copies[folder] = t.TempDir()
		ok(t, os.CopyFS(copies[folder], os.DirFS(folder)))
	}
	return func() {
		for folder, saved := range copies {
			ok(t, os.RemoveAll(folder))
			ok(t, os.CopyFS(folder, os.DirFS(saved)))
		}
	}
}

func stopTogether(t *testing.T, nodes ...*testNode) {
	for _, n := range nodes {
		n.cancel()
	}
	for _, n := range nodes {
		ok(t, n.exit())
	}
}

const allIDs = "SELECT array_agg(id ORDER BY id) FROM t"

// grownAndPutBack returns a stopped cluster that has rows 1 and 2. The first node has no --join, and its folder is from
// when it was alone and had only row 1.
func grownAndPutBack(t *testing.T) (nodes []*testNode) {
	founder := newTestNode(t, "a").start().awaitReady()
	founder.expect("CREATE TABLE t AS SELECT 1 AS id", "")
	founder.stop()
	putBack := snapshotOf(t, founder.Data)
	nodes = []*testNode{founder.start()}
	for _, region := range []string{"b", "c"} {
		n := newTestNode(t, region)
		n.Join = []string{founder.Listen}
		nodes = append(nodes, n.start())
	}
	founder.awaitReady().awaitSettled(len(nodes))
	founder.expect("INSERT INTO t VALUES (2)", "")
	stopTogether(t, nodes...)
	putBack()
	return nodes
}

func TestAFoundersCopyThatHasServedAloneStopsAndHarmsNobody(t *testing.T) {
	t.Parallel()
	nodes := grownAndPutBack(t)
	founder, sound := nodes[0], nodes[1:]
	founder.start().awaitReady().expect("INSERT INTO t VALUES (3)", "")
	founder.expect(allIDs, "{1,3}") // docs/guarantees.md states this limit
	for _, n := range sound {
		n.start()
	}
	fails(t, founder.exit(), "has since served by itself")

	founder.Join = []string{sound[0].Listen, sound[1].Listen}
	fails(t, founder.start().exit(), "has since served by itself")
	for _, n := range sound {
		n.awaitReady().expect(allIDs, "{1,2}")
	}

	ok(t, os.RemoveAll(founder.Data))
	founder.start().awaitReady().expect(allIDs, "{1,2}")
	stopTogether(t, nodes...)
}

func TestAFoundersCopyThatHasNotServedJoinsTheOthers(t *testing.T) {
	t.Parallel()
	nodes := grownAndPutBack(t)
	nodes[0].Join = []string{nodes[1].Listen, nodes[2].Listen}
	for _, n := range nodes {
		n.start()
	}
	nodes[0].awaitReady().expect(allIDs, "{1,2}")
	stopTogether(t, nodes...)
}

func TestAMachineThatIsPutBackWithItsMemoryDoesNotVote(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c", "d", "e")
	current, back, behind := nodes[:2], nodes[2], nodes[3:]
	_, err := current[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	current[0].awaitReady().expect("CREATE TABLE t AS SELECT 1 AS id", "")
	back.awaitReady().awaitSettled(len(nodes))
	back.stop()
	putBack := snapshotOf(t, back.Data, back.SyncStampDir)
	back.start().awaitReady().awaitSettled(len(nodes))
	stopTogether(t, behind...)
	eventually(t, func() error {
		_, err := current[0].query("INSERT INTO t SELECT 2 WHERE NOT EXISTS (SELECT FROM t WHERE id = 2)")
		return err
	})
	stopTogether(t, nodes[:3]...)

	putBack()
	for _, n := range nodes[2:] {
		n.start()
	}
	eventually(t, func() error {
		if rows, err := behind[0].query(allIDs, "statement_timeout=1s"); err == nil {
			t.Fatalf("the three nodes that lack row 2 answer %s", rows)
		} else if !strings.Contains(back.logged.text(), errPutBack.Error()) {
			return errors.New("the node has not noticed")
		}
		return nil
	})
	for _, n := range current {
		n.start()
	}
	back.awaitReady().expect(allIDs, "{1,2}")
	stopTogether(t, nodes...)
}

// docs/guarantees.md states this limit.
func TestASnapshotThatNoSurvivorCanKnowOfServesItsOldRows(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c", "d", "e")
	back := nodes[2]
	_, err := back.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	back.awaitReady().expect("CREATE TABLE t AS SELECT 1 AS id", "")
	back.awaitSettled(len(nodes))
	stopTogether(t, nodes[2:]...)
	putBack := snapshotOf(t, back.Data, back.SyncStampDir)
	back.start().awaitReady()
	eventually(t, func() error {
		_, err := back.query("INSERT INTO t SELECT 2 WHERE NOT EXISTS (SELECT FROM t WHERE id = 2)")
		return err
	})
	stopTogether(t, nodes[:3]...)

	putBack()
	for _, n := range nodes[2:] {
		n.start()
	}
	var symptom error
	eventually(t, func() error {
		rows, err := back.query(allIDs, "statement_timeout=1s")
		if rows == "{1}" {
			symptom = errors.New("the three nodes serve without row 2")
		} else if !strings.Contains(back.logged.text(), errPutBack.Error()) {
			return errors.Join(errors.New("the node has neither served the old rows nor noticed"), err)
		}
		return nil
	})
	if symptom == nil {
		t.Error("the node has noticed, so the manual can promise more")
	}
}
