package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"regionfast/internal/server/admin"
	"regionfast/internal/server/backup"
)

func threeRegions(t *testing.T) []*testNode {
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	for _, n := range nodes {
		n.awaitReady()
	}
	return nodes
}

func (n *testNode) awaitLog(text string) {
	n.t.Helper()
	eventually(n.t, func() error {
		if !strings.Contains(n.logged.text(), text) {
			return fmt.Errorf("%s has not logged %q", n.ip, text)
		}
		return nil
	})
}

func TestSettingsAndHoldsReachEveryNode(t *testing.T) {
	t.Parallel()
	nodes := threeRegions(t)
	nodes[1].run("ALTER SYSTEM SET regionfast.version_retention = '2h'", "ALTER SYSTEM SET regionfast.catch_up_rate TO '1MB'",
		"ALTER SYSTEM SET regionfast.dead_node_delay = '30s'", "ALTER SYSTEM SET regionfast.key_retention = '1d'")
	for _, n := range nodes {
		n.awaitLog("version_retention=2h0m0s key_retention=24h0m0s dead_node_delay=30s merge_delay=2m0s catch_up_rate=1048576")
	}
	_, err := backup.Take(t.Context(), nodes[0].backups(), openArchive(t, t.TempDir()), nil, meanwhile("backing up", func() {
		for _, n := range nodes {
			n.awaitLog("old_versions_held=true")
		}
	}))
	ok(t, err)
	for _, n := range nodes {
		n.awaitLog("old_versions_held=false")
	}
}

func TestTheDelayDecidesWhenADeadNodeIsRebuiltAndTheRateHowFast(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().run("CREATE TABLE t (id int PRIMARY KEY, memo text)", "SELECT regionfast.set_home('t', 0, 1000, 'a')")
	nodes[0].awaitSettled(4)
	const megabytes, largest = 12, " FROM regionfast.ranges WHERE table_name = 't' AND home_region = 'a'"
	const memo = "(SELECT string_agg(md5(i || '-' || j), '') FROM generate_series(1, 2048) j)" // 64 KiB that hardly compress
	nodes[0].run(fmt.Sprintf("INSERT INTO t SELECT i, %s FROM generate_series(1, %d * 16) i", memo, megabytes+2),
		"ALTER SYSTEM SET regionfast.catch_up_rate = '1MB'", "ALTER SYSTEM SET regionfast.dead_node_delay = '15s'")
	dead, spare := nodes[2], nodes[3]
	if has, _ := nodes[0].query(fmt.Sprintf("SELECT %d = ANY(replica_nodes)", spare.id()) + largest); has == "t" {
		dead, spare = spare, dead
	}
	spare.awaitLog("catch_up_rate=1048576")
	received := func() uint64 {
		report, err := spare.admin().Status(t.Context(), admin.StatusRequest{Vitals: true})
		ok(t, err)
		return report.Nodes[slices.IndexFunc(report.Nodes, func(n admin.Node) bool { return n.ID == report.From })].Vitals.BulkBytes
	}
	before, stopped := received(), time.Now()
	await := func(bytes uint64) time.Duration {
		eventually(t, func() error {
			if got := received() - before; got < bytes {
				return fmt.Errorf("the spare node has been sent %d bytes", got)
			}
			return nil
		})
		return time.Since(stopped)
	}

	// A slow machine only lengthens these times. Without the settings the first would be five minutes, beyond our patience.
	dead.stop()
	began, ended := await(1<<20), await(megabytes<<20)
	if began < 12*time.Second || ended < (14+megabytes)*time.Second {
		t.Errorf("the first megabyte was rebuilt after %v, and %d after %v", began, megabytes, ended)
	}
}

func TestASplitThatIsTakenBackMergesAfterTheDelay(t *testing.T) {
	t.Parallel()
	n := threeRegions(t)[0]
	n.run("CREATE TABLE t (id int PRIMARY KEY)", "SELECT regionfast.split_at('t', k) FROM generate_series(1, 3) k",
		"SELECT regionfast.unsplit_at('t', k) FROM generate_series(1, 2) k", "ALTER SYSTEM SET regionfast.merge_delay = '1s'")
	eventually(t, func() error {
		if starts, err := n.query("SELECT string_agg(start_key, ' ') FROM regionfast.ranges WHERE table_name = 't'"); err != nil || starts != "3" {
			return fmt.Errorf("ranges start at %q (%v)", starts, err)
		}
		return nil
	})
}
