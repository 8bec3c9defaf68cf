package node

import (
	"testing"

	"regionfast/internal/server/admin"
)

func TestNoCallReachesAnotherClusterAtAMembersAddress(t *testing.T) {
	t.Parallel()
	ours, theirs := waitingNodes(t, "a", "b", "c"), waitingNodes(t, "a", "b", "c")
	for _, nodes := range [][]*testNode{ours, theirs} {
		_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
		ok(t, err)
		nodes[0].awaitReady().awaitSettled(3)
	}
	dead, stranger := ours[2], theirs[2]
	id := dead.awaitReady().id()
	dead.stop()
	stranger.stop()
	stranger.Listen = dead.Listen
	stranger.start().awaitReady()

	fails(t, ours[0].admin().Drain(t.Context(), admin.DrainRequest{Node: id, Force: true}), "is of cluster")
	for _, n := range theirs {
		n.expect("SELECT 1", "1")
	}
}
