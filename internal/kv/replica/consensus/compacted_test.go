package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAFollowerThatNeedsACompactedEntryIsLeftToASnapshot(t *testing.T) {
	s := newScript()
	leader, laggard := s.owners[0], s.owners[2]
	leader.Campaign(1)
	s.settle()
	had := laggard.log.LastIndex()

	all := s.owners
	s.owners = all[:2]
	for range 3 {
		leader.Propose(raftpb.Entry{})
		s.settle()
	}
	s.owners, s.inbox[laggard.id] = all, nil
	leader.log.Compact(leader.Commit())

	leader.Propose(raftpb.Entry{})
	s.settle()
	if laggard.log.LastIndex() != had || laggard.Commit() > had || leader.Commit() != had+4 {
		t.Errorf("the laggard had %d entries, and now:\n%s%s", had, status(leader), status(laggard))
	}
}
