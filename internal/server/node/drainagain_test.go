package node

import (
	"testing"

	"regionfast/internal/server/admin"
)

func TestADrainThatHasFailedCanBeRepeated(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	first, others := nodes[0], nodes[1:]
	_, err := first.admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	first.awaitReady().awaitSettled(3)
	for _, n := range others { // they still vote, so the first keeps all leases, with nobody to give them to
		eventually(t, func() error { return n.admin().Drain(t.Context(), admin.DrainRequest{Force: true}) })
	}
	drain := func() error { return first.admin().Drain(t.Context(), admin.DrainRequest{Force: true}) }
	fails(t, drain(), "has not handed over")

	for _, n := range others {
		n.stop()
		n.start().awaitReady()
	}
	eventually(t, drain)
	first.stop()
	others[0].expect("CREATE TABLE t AS SELECT 1", "")
}

// The drained node still votes, and the cluster has come to need that.
func TestARepeatedDrainChecksAgainThatTheNodeCanBeSpared(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b", "c")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[0].awaitReady().awaitSettled(3)
	drain := func() error { return nodes[1].admin().Drain(t.Context(), admin.DrainRequest{}) }
	eventually(t, drain)
	eventually(t, drain)
	nodes[2].stop()
	fails(t, drain(), "use --force")
}
