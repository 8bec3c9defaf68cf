package liveness_test

import (
	"slices"
	"testing"
	"time"
)

// A removed node is pinged no more, but its last answer may be on its way. If it then stayed live, so would its locks.
func TestARemovedNodeEndsAsDeadThoughAnAnswerWasOnItsWay(t *testing.T) {
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 25 * time.Millisecond {
		c := newCrowd(t, 5, true)
		c.Run(phase)
		c.ids = slices.Clone(c.ids[:4])
		c.Run(time.Second)
		c.kill(5)
		c.Run(time.Minute)
		for _, id := range c.ids {
			if c.trackers[id].View().Peers[5].Live {
				t.Errorf("removed at %v into a round of pings, node 5 is still live for node %d", phase, id)
			}
		}
	}
}
