package node

import (
	"fmt"
	"strings"
	"testing"

	"regionfast/internal/backup"
)

func threeRegions(t *testing.T) []*testNode {
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context())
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
		n.awaitLog("version_retention=2h0m0s key_retention=24h0m0s dead_node_delay=30s catch_up_rate=1048576")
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
