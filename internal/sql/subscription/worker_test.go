package subscription

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

func TestTheClaimOfADeadNodeIsTakenOverSooner(t *testing.T) {
	nodes := func() []kv.NodeStatus { return []kv.NodeStatus{{ID: 1, Live: true}, {ID: 2}} }
	for _, c := range []struct {
		node base.NodeID
		age  time.Duration
		want bool
	}{{1, 3 * time.Second, false}, {1, 6 * time.Second, true}, {2, time.Second, false}, {2, 3 * time.Second, true}, {0, 3 * time.Second, false}} {
		if got := (claim{Node: c.node}).isAbandoned(base.Timestamp(c.age), nodes); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
