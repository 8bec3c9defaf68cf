package core

import (
	"testing"
	"time"
)

func TestClientsLeaveAStarvedNodeOnlyForNodesWithRoom(t *testing.T) {
	const ms = time.Millisecond
	left := false
	for _, step := range []struct {
		what        string
		own, others time.Duration
		leave       bool
	}{
		{"all work off a backlog", 30 * ms, 20 * ms, false},
		{"it copes without its leases", ms, ms, false},
		{"it alone has a queue", 30 * ms, ms, true},
		{"it has no queue because it has no clients", 0, 5 * ms, true},
		{"another cannot keep up with them", 0, 20 * ms, false},
		{"it copes with them after all", ms, ms, false},
		{"it refuses them, and the others have some room", 24 * ms, 10 * ms, true},
	} {
		left = betterOffElsewhere(left, step.own, step.others)
		if left != step.leave {
			t.Errorf("%s, and whether its clients leave is %v", step.what, left)
		}
	}
}
