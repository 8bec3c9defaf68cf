package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionfast/internal/server/admin"
)

// formed returns a cluster whose table t has row 1.
func formed(t *testing.T, regions ...string) []*testNode {
	nodes := waitingNodes(t, regions...)
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().expect("CREATE TABLE t AS SELECT 1 AS id", "")
	nodes[0].awaitSettled(len(nodes))
	return nodes
}

// machinesOf copies the folders and the stamp pages of stopped nodes, and returns the function that puts them back.
func machinesOf(t *testing.T, nodes ...*testNode) (putBack func()) {
	var folders []string
	for _, n := range nodes {
		folders = append(folders, n.Data, n.SyncStampDir)
	}
	return snapshotOf(t, folders...)
}

// commit runs a statement until it succeeds, so it must be one that can be repeated.
func (n *testNode) commit(statement string) {
	n.t.Helper()
	eventually(n.t, func() error {
		_, err := n.query(statement)
		return err
	})
}

func insertOnce(id int) string {
	return fmt.Sprintf("INSERT INTO t SELECT %d WHERE NOT EXISTS (SELECT FROM t WHERE id = %[1]d)", id)
}

// awaitOneHistory waits until some nodes have set their data aside, and then has every node answer from its own replicas.
func awaitOneHistory(t *testing.T, nodes, setAside []*testNode, query, want string) {
	t.Helper()
	for _, n := range setAside {
		n.awaitLog("has set its data aside")
	}
	for _, n := range nodes {
		n.awaitReady().awaitSettled(len(nodes))
		n.expect(query, want)
		if got, err := n.query(query, "regionfast.max_staleness=1s"); err != nil || got != want {
			t.Errorf("a stale read at %s gives %q, %v", n.ip, got, err)
		}
		if aside, _ := filepath.Glob(filepath.Join(n.Data, "outgrown-*")); len(aside) > 1 {
			t.Errorf("%s has set %v aside", n.ip, aside)
		}
	}
}

// startAndRecover starts a node whose peers refuse it, and has it go on alone. The node calls its peers a moment
// before it takes commands, so the log alone does not show that it does.
func (n *testNode) startAndRecover() {
	n.t.Helper()
	n.start().awaitLog("cannot reach a node")
	eventually(n.t, func() error {
		_, err := n.admin().Status(n.t.Context(), admin.StatusRequest{})
		return err
	})
	ok(n.t, n.admin().Recover(n.t.Context()))
}

// readAside returns the answer of a folder that a node has set aside.
func (n *testNode) readAside(query string) (answer string) {
	reader := newTestNode(n.t, n.Region)
	reader.Data = n.outgrownFolder()
	reader.startAndRecover()
	eventually(n.t, func() (err error) {
		answer, err = reader.query(query)
		return err
	})
	reader.stop()
	return answer
}

func TestNothingThatTwoPutBackMachinesDidEntersTheCluster(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		joiners []string
		reboots bool
	}{"that has grown": {[]string{"d", "e"}, false}, "of three, after a reboot": {nil, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := formed(t, "a", "b", "c")
			pair := nodes[:2]
			stopTogether(t, nodes...)
			putBack := machinesOf(t, pair...)
			for _, region := range c.joiners {
				n := newTestNode(t, region)
				n.Join = nodes[0].Join
				nodes = append(nodes, n)
			}
			startAll(nodes)
			nodes[2].awaitReady().awaitSettled(len(nodes))
			nodes[2].commit(insertOnce(2))
			nodes[2].commit("SELECT pg_sleep(1)") // until its own replica has the row
			stopTogether(t, nodes...)

			putBack()
			startAll(pair)
			for _, statement := range []string{
				insertOnce(3), "DELETE FROM t WHERE id = 1", "CREATE TABLE IF NOT EXISTS u ()", "GRANT SELECT ON t TO PUBLIC",
			} {
				pair[0].commit(statement)
			}
			if c.reboots {
				stopTogether(t, pair...)
				for _, n := range pair {
					ok(t, os.RemoveAll(n.SyncStampDir))
				}
				startAll(pair)
			}
			startAll(nodes[2:])
			const all = "SELECT concat_ws(' ', array_agg(id ORDER BY id), to_regclass('u'), " +
				"has_table_privilege('public', 't', 'SELECT')) FROM t"
			awaitOneHistory(t, nodes, pair, all, "{1,2} f")
			if kept := pair[0].readAside(all); kept != "{3} u t" {
				t.Errorf("the folder that was set aside has %s", kept)
			}
			stopTogether(t, nodes...)
		})
	}
}

// servingFromASnapshot returns five nodes. The first two are stopped, and have committed row 2 with the third. That one
// has since been put back, and runs beside the last two, which were away.
func servingFromASnapshot(t *testing.T) (nodes []*testNode) {
	nodes = formed(t, "a", "b", "c", "d", "e")
	back := nodes[2]
	stopTogether(t, nodes[2:]...)
	putBack := machinesOf(t, back)
	back.start().awaitReady().commit(insertOnce(2))
	time.Sleep(time.Second) // for a ping to carry its beat
	stopTogether(t, nodes[:3]...)
	putBack()
	startAll(nodes[2:])
	return nodes
}

// Nothing can keep the three from serving: see TestASnapshotThatNoSurvivorCanKnowOfServesItsOldRows.
func TestTheHistoryThatASnapshotHasLostIsSetAsideAndReported(t *testing.T) {
	t.Parallel()
	nodes := servingFromASnapshot(t)
	nodes[2].commit(insertOnce(3))
	time.Sleep(time.Second) // as above
	startAll(nodes[:2])
	awaitOneHistory(t, nodes, nodes[:2], allIDs, "{1,3}")
	if kept := nodes[0].readAside(allIDs); kept != "{1,2}" || !strings.Contains(nodes[0].logged.text(), "two histories") {
		t.Errorf("the folder that was set aside has %s, or the log does not say why", kept)
	}
	stopTogether(t, nodes...)
}
