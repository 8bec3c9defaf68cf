package route

import (
	"testing"

	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/rpc"
)

func TestAPrepareCountsAsStoredOnlyOnAQuorumOfOneEntry(t *testing.T) {
	leader := rpc.Reply{Replica: 1, Term: 2, Index: 7, Voters: []directory.ReplicaID{1, 2, 3, 4, 5}}
	same := func(replica directory.ReplicaID) rpc.Reply { return rpc.Reply{Replica: replica, Term: 2, Index: 7} }
	for name, c := range map[string]struct {
		replies   []rpc.Reply
		committed bool
	}{
		"three voters":       {[]rpc.Reply{same(2), leader, same(3)}, true},
		"another term":       {[]rpc.Reply{leader, same(2), {Replica: 3, Term: 3, Index: 7}}, false},
		"another index":      {[]rpc.Reply{leader, same(2), {Replica: 3, Term: 2, Index: 8}}, false},
		"a learner":          {[]rpc.Reply{leader, same(2), same(6)}, false},
		"one voter twice":    {[]rpc.Reply{leader, same(2), same(2)}, false},
		"all but the leader": {[]rpc.Reply{same(2), same(3), same(4), same(5)}, false},
	} {
		var request subRequest
		committed := false
		for _, reply := range c.replies {
			committed = request.count(&reply)
		}
		if committed != c.committed {
			t.Errorf("with %s, committed is %t", name, committed)
		}
	}
}

func TestRequestsOfTwoRunsHaveDifferentIDs(t *testing.T) {
	before, after := New(Config{Host: host.Machine{}}), New(Config{Host: host.Machine{}})
	if before.serial.Load() == after.serial.Load() {
		t.Error("a late answer to the run before would be taken for this one's")
	}
}
