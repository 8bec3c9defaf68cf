package node

import (
	"errors"
	"strings"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/server/admin"
)

// A node that learns of its removal while it serves dismisses its clients with nobody to answer it, and never drains.
func TestALiveNodeIsDrainedBeforeItIsRemoved(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().awaitSettled(len(nodes))
	asked := nodes[4] // so the second removal is its own
	for _, leaver := range nodes[3:] {
		request := admin.DecommissionRequest{Nodes: []base.NodeID{leaver.awaitReady().id()}, AcceptReducedSafety: true}
		eventually(t, func() error {
			progress, err := asked.admin().Decommission(t.Context(), request)
			if err == nil && !progress.Done {
				err = errors.New("the node is still leaving")
			}
			return err
		})
		fails(t, leaver.exit(), "has been removed")
		if !strings.Contains(leaver.logged.text(), "msg=drained") {
			t.Errorf("node %v was removed without having drained", request.Nodes)
		}
	}
}
