//go:build planted

package replica

import (
	"testing"

	"regionfast/internal/planted"
)

// plantedBugs each put a bug back, which the test of that name must notice.
var plantedBugs = []struct{ test, file, right, wrong string }{
	{"AReplicaWhoseTurn", "election.go", "0, 0; s.store.Stalled() {", "0, 0; false {"},
	{"AnEarlierLeadersPromise", "lease.go", "r.closed = closedReplica{term: r.term}", ""},
	{"ALaterLeader", "election.go", "r.released = max(r.released, max(m.LogTerm, 1)-1)", ""},
	{"ALaterLeader", "election.go", "r.released = max(r.released, e.Term-1)", ""},
	{"AnOldLeaderGoesOn", "election.go", "r.heldVote, r.campaignAt, r.campaigns = nil, 0, 0", "r.heldVote, r.campaignAt, r.campaigns, r.releasing = nil, 0, 0, nil"},
	{"AnOldLeaderGoesOn", "shard.go", " || r.releasing != nil", ""},
	{"ALearnerWhoseSnapshot", "message.go", "in.holds && in.done == nil", "false"},
	{"ANewHalfYields", "apply.go", "in != nil && in.done != nil", "in != nil && false"},
	{"ASnapshotFromANode", "snapshot.go", "horizon = now.Latest.Add(-s.cfg.Limits.Retention)", "_ = now"},
	{"AnOverrideStopsBefore", "override.go", "return entries[i].Index - 1", "continue"},
	{"ALearnerTells", "election.go", "r.tellCommitted(directory.ReplicaID(m.From), m.Index)", ""},
	{"ARangeThatSplitsWhile", "reshape.go", "max(now.Earliest, l.shard.closing.floor)", "now.Earliest"},
	{"AnOverdueScan", "scan.go", " || s.now-c.queue[0].arrived > scanFor", ""},
}

// TestPlantedBugs builds the package with each bug in turn.
//
//	go test -tags planted -run TestPlantedBugs -v ./internal/replica
func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.test, func(t *testing.T) {
			t.Parallel()
			planted.Build(t, bug.file, bug.right, bug.wrong).MustFail(t, "-test.run", "^Test"+bug.test)
		})
	}
}
