package liveness_test

import (
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/sim/world"
)

func (c *crowd) countCongested() (count int) {
	for _, tracker := range c.trackers {
		if tracker.Congested() {
			count++
		}
	}
	return count
}

func (c *crowd) delayAll(by time.Duration) (sent *int) {
	sent = new(int)
	c.Intercept = func(world.Message) world.Fate {
		*sent++
		return world.Fate{Delay: by}
	}
	return sent
}

func TestNodesWhoseAnswersComeTooLatePingLittle(t *testing.T) {
	slowtest.Skip(t)
	const nodes, seconds = 70, 5
	c := newCrowd(t, nodes, true)
	sent := c.delayAll(700 * time.Millisecond)
	c.Run(8 * time.Second)
	*sent = 0
	c.Run(seconds * time.Second)
	if each := *sent / nodes / seconds; each > 140 { // pings and answers for 4 active peers, and 40 of each for the rest
		t.Errorf("a node sent %d messages a second", each)
	}
	c.Intercept = nil
	c.Run(5 * time.Second)
	c.mustAgree(t, c.isLiveIfRunning)
	if count := c.countCongested(); count > 0 {
		t.Errorf("%d nodes are still congested", count)
	}
}

func TestACongestedNodeStillFindsEveryDeadPeer(t *testing.T) {
	slowtest.Skip(t)
	c := newCrowd(t, 70, true)
	c.delayAll(200 * time.Millisecond)
	c.Run(time.Second)
	for _, id := range c.ids {
		if regionOf(id) == world.USEast {
			c.kill(id)
		}
	}
	for range 50 { // the first peers in its order are always due
		for id := range base.NodeID(40) {
			c.trackers[2].Suspect(3 + id)
		}
		c.Run(100 * time.Millisecond)
	}
	if count := c.countCongested(); count != len(c.trackers) {
		t.Errorf("only %d nodes are congested", count)
	}
	c.mustAgree(t, c.isLiveIfRunning)
}

func TestNeitherARegionsLossNorASmallClusterIsCongested(t *testing.T) {
	slowtest.Skip(t)
	large, small := newCrowd(t, 70, true), newCrowd(t, 50, true)
	for _, id := range large.ids {
		if regionOf(id) == world.USEast {
			large.kill(id)
		}
	}
	small.delayAll(700 * time.Millisecond)
	for range 30 {
		large.Run(100 * time.Millisecond)
		small.Run(100 * time.Millisecond)
		if inLarge, inSmall := large.countCongested(), small.countCongested(); inLarge+inSmall > 0 {
			t.Fatalf("%d nodes are congested in the loss, and %d in the small cluster", inLarge, inSmall)
		}
	}
}
