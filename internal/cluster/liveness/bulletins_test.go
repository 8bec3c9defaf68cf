package liveness_test

import (
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/sim/world"
)

func TestARegionsLossCostsANodeFewMessages(t *testing.T) {
	c := newCrowd(t, 150, true)
	if sent := c.sentDuring(c.loseARegion); sent > 1200 {
		t.Errorf("a node sent %d messages in ten seconds", sent)
	}
	c.mustAgree(t, c.isLiveIfRunning)
	c.mustAgree(t, func(_ base.NodeID, peer liveness.Peer) bool { return !peer.Live || peer.Gossip.Published == 3 })
}

func TestNewsGoesRoundARelayThatReachesNobody(t *testing.T) {
	c := newCrowd(t, 100, true)
	region := slices.DeleteFunc(slices.Clone(c.ids[1:]), func(id base.NodeID) bool { return regionOf(id) != regionOf(1) })
	c.CutOneWay([]base.NodeID{1}, region, world.Drop)
	c.gossip[42] = liveness.Gossip{Fit: true, Published: 3}
	c.gossip[43] = c.gossip[42]
	c.Run(2 * time.Second)
	c.mustAgree(t, func(id base.NodeID, peer liveness.Peer) bool { return peer.Gossip.Published == c.gossip[id].Published })
}

func TestEveryNodeHearsWhatIsFinished(t *testing.T) {
	c := newCrowd(t, 150, true) // whose slow round takes 7.5 s
	c.sentDuring(c.commit)
	c.mustAgree(t, func(_ base.NodeID, peer liveness.Peer) bool { return peer.Gossip.Finished.Below >= 5 })
}

func TestARegionThatWasCutOffForLongIsSoonLiveAgain(t *testing.T) {
	for _, partners := range []bool{true, false} {
		c := newCrowd(t, 100, partners)
		isCut := true
		c.Intercept = func(m world.Message) world.Fate {
			crosses := (regionOf(m.From.Node) == world.USWest) != (regionOf(m.To) == world.USWest)
			return world.Fate{Drop: isCut && crosses}
		}
		c.Run(20 * time.Second)
		isCut = false
		c.Run(2500 * time.Millisecond)
		c.mustAgree(t, c.isLiveIfRunning)
	}
}
