package liveness_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/sim/world"
)

func TestARegionsLossCostsANodeFewMessages(t *testing.T) {
	slowtest.Skip(t)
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
	slowtest.Skip(t)
	c := newCrowd(t, 150, true) // whose slow round takes 7.5 s
	c.sentDuring(c.commit)
	c.mustAgree(t, func(_ base.NodeID, peer liveness.Peer) bool { return peer.Gossip.Finished.Below >= 5 })
}

func TestARegionThatWasCutOffForLongIsSoonLiveAgain(t *testing.T) {
	slowtest.Skip(t)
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

// Messages are lost, late and out of order, while nodes, relays among them, die and come back.
func TestBulletinsTellOnlyWhatTheSameRunHasSaid(t *testing.T) {
	slowtest.Skip(t)
	rng := rand.New(rand.NewPCG(1, 0))
	c := newCrowd(t, 70, true)
	c.Intercept = func(world.Message) world.Fate {
		isLate := rng.IntN(8) == 0
		if isLate {
			return world.Fate{Delay: time.Duration(rng.Int64N(int64(3 * time.Second)))}
		}
		return world.Fate{Drop: rng.IntN(8) == 0}
	}
	saidBy := map[base.Timestamp]base.Process{}
	for news := base.Timestamp(1); news <= 200; news++ {
		switch id := c.ids[rng.IntN(20)]; {
		case c.trackers[id] == nil:
			c.start(id)
		case rng.IntN(4) == 0:
			c.kill(id)
		default:
			c.gossip[id] = liveness.Gossip{Fit: rng.IntN(2) == 0, Swept: news}
			saidBy[news] = c.processes[id].ID()
		}
		c.Run(50 * time.Millisecond)
		c.mustAgree(t, func(id base.NodeID, peer liveness.Peer) bool {
			return peer.Gossip.Swept == 0 || saidBy[peer.Gossip.Swept] == base.Process{Node: id, Incarnation: peer.Incarnation}
		})
	}
	c.Intercept = nil
	c.Run(11 * time.Second) // the last late message, and two slow rounds
	c.mustAgree(t, c.isLiveIfRunning)
	c.mustAgree(t, func(id base.NodeID, peer liveness.Peer) bool {
		return !peer.Live || peer.Gossip.Swept == c.gossip[id].Swept
	})
}

func TestANodeThatIsHeardOfButDoesNotAnswerIsCalledEverLessOften(t *testing.T) {
	slowtest.Skip(t)
	const slow, nodes, seconds = base.NodeID(100), 100, 20
	c := newCrowd(t, nodes, false)
	calls := 0
	isRelay := func(id base.NodeID) bool { return id <= 20 }
	c.Intercept = func(m world.Message) world.Fate {
		if m.To == slow && !isRelay(m.From.Node) {
			calls++
			return world.Fate{Drop: true}
		}
		return world.Fate{Drop: m.From.Node == slow && !isRelay(m.To)}
	}
	withNews := func(seconds int) {
		for range 5 * seconds {
			c.gossip[slow] = liveness.Gossip{Fit: true, Published: c.gossip[slow].Published + 1}
			c.Run(200 * time.Millisecond)
		}
	}
	withNews(seconds)
	calls = 0
	withNews(seconds)
	if each := float64(calls) / (nodes - 20) / seconds; each > 0.6 {
		t.Errorf("a node called it %.1f times a second", each)
	}
}
