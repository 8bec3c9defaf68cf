package liveness_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/check/slowtest"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/sim/world"
)

// crowd is trackers and nothing else. Each five nodes in a row are active peers, one in each region.
type crowd struct {
	*world.World
	ids         []base.NodeID
	processes   map[base.NodeID]*world.Process
	trackers    map[base.NodeID]*liveness.Tracker
	gossip      map[base.NodeID]liveness.Gossip
	activePeers bool
}

func (*crowd) Past() base.Timestamp { return 0 }

func (*crowd) NotePast(base.Timestamp) {}

func (c *crowd) Now() (base.Interval, bool) {
	now := base.Timestamp(1).Add(c.World.Now())
	return base.Interval{Earliest: now, Latest: now}, true
}

func newCrowd(t testing.TB, nodes int, partners bool) *crowd {
	c := &crowd{
		World: world.New(1), activePeers: partners, gossip: map[base.NodeID]liveness.Gossip{},
		processes: map[base.NodeID]*world.Process{}, trackers: map[base.NodeID]*liveness.Tracker{},
	}
	t.Cleanup(c.Close)
	for id := range base.NodeID(nodes) {
		c.ids = append(c.ids, id+1)
	}
	for _, id := range c.ids {
		c.start(id)
	}
	c.Run(5 * time.Second)
	return c
}

func regionOf(id base.NodeID) world.Region { return world.Region((id - 1) % world.Regions) }

func (c *crowd) start(id base.NodeID) {
	p := c.Start(id, regionOf(id))
	c.gossip[id] = liveness.Gossip{Fit: true}
	tracker := liveness.New(liveness.Config{
		Self: p.ID(), Host: p, Network: p, Clock: c, Period: func() time.Duration { return liveness.Period },
		Nodes:   func() []base.NodeID { return c.ids },
		Region:  func(id base.NodeID) string { return fmt.Sprint(regionOf(id)) },
		Relayed: func(base.Process, liveness.Gossip) {},
		Gossip:  func() liveness.Gossip { return c.gossip[id] }, Heard: func(base.Process, liveness.Gossip) {}, Changed: func() {},
	})
	for _, other := range c.ids {
		if c.activePeers && other != id && (other-1)/world.Regions == (id-1)/world.Regions {
			tracker.AddActivePeer(other)
		}
	}
	p.Listen(func(from base.Process, _ host.Port, message []byte) { tracker.Receive(from, message) })
	tracker.Start(context.Background())
	c.processes[id], c.trackers[id] = p, tracker
}

func (c *crowd) kill(id base.NodeID) {
	c.processes[id].Crash()
	delete(c.trackers, id)
}

// mustAgree fails unless every running node's view of every other is as wanted.
func (c *crowd) mustAgree(t *testing.T, wanted func(base.NodeID, liveness.Peer) bool) {
	t.Helper()
	for id, tracker := range c.trackers {
		for _, other := range c.ids {
			if peer := tracker.View().Peers[other]; other != id && !wanted(other, peer) {
				t.Fatalf("at %v node %d has node %d as %+v", c.World.Now(), id, other, peer)
			}
		}
	}
}

func (c *crowd) isLiveIfRunning(id base.NodeID, peer liveness.Peer) bool {
	return peer.Live == (c.trackers[id] != nil)
}

func TestAnIdleNodeSendsNoMoreInALargerCluster(t *testing.T) {
	slowtest.Skip(t)
	sent := func(nodes int) int {
		c, messages := newCrowd(t, nodes, true), 0
		c.Intercept = func(world.Message) world.Fate { messages++; return world.Fate{} }
		c.Run(10 * time.Second)
		c.mustAgree(t, c.isLiveIfRunning)
		return messages / nodes / 10
	}
	if few, many := sent(25), sent(100); many > few*5/4 {
		t.Errorf("a node sends %d messages a second among 25, and %d among 100", few, many)
	}
}

func TestStrangersLearnOfADeathWithinTwoSecondsOrSo(t *testing.T) {
	slowtest.Skip(t)
	for _, partners := range []bool{true, false} {
		c := newCrowd(t, 100, partners)
		c.kill(70)
		c.Run(2200 * time.Millisecond)
		c.mustAgree(t, c.isLiveIfRunning)

		for _, id := range c.ids {
			if regionOf(id) == world.USWest {
				c.kill(id)
			}
		}
		c.Run(2300 * time.Millisecond)
		c.mustAgree(t, c.isLiveIfRunning)

		c.start(70)
		c.Run(time.Second)
		c.mustAgree(t, c.isLiveIfRunning)
	}
}

func TestStrangersHearANodesNewsWithinASecond(t *testing.T) {
	c := newCrowd(t, 100, true)
	c.gossip[7] = liveness.Gossip{Fit: true, Published: 3}
	c.Run(time.Second)
	c.mustAgree(t, func(id base.NodeID, peer liveness.Peer) bool { return id != 7 || peer.Gossip.Published == 3 })
}

func TestARumourKillsNobody(t *testing.T) {
	c := newCrowd(t, 100, true)
	c.CutOneWay([]base.NodeID{7}, []base.NodeID{6, 8, 9, 10}, world.Drop)
	for range 50 {
		c.Run(100 * time.Millisecond)
		for id, tracker := range c.trackers {
			if !slices.Contains([]base.NodeID{6, 7, 8, 9, 10}, id) && !tracker.View().Peers[7].Live {
				t.Fatalf("node %d, which reaches node 7, counts it as dead", id)
			}
		}
	}
}

func TestDoubtFindsACutBetweenStrangers(t *testing.T) {
	c := newCrowd(t, 100, true)
	c.CutOneWay([]base.NodeID{7}, []base.NodeID{90}, world.Drop)
	c.trackers[90].Suspect(7)
	if c.Run(2 * time.Second); c.trackers[90].View().Peers[7].Live {
		t.Error("node 7 still counts as live")
	}
}

func TestANewPartnerIsSupportedWithinHalfASecond(t *testing.T) {
	c := newCrowd(t, 100, true)
	c.trackers[7].AddActivePeer(90)
	if c.Run(500 * time.Millisecond); c.trackers[7].View().Peers[90].Received.Epoch == 0 {
		t.Error("node 7 has no support")
	}
}

// BenchmarkIdleSecond reports what one idle node sends and computes in a second, for its liveness alone.
func BenchmarkIdleSecond(b *testing.B) {
	for _, nodes := range []int{25, 150, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c := newCrowd(b, nodes, true)
			c.Run(20 * time.Second) // until the hurried rounds of the start are over
			messages := 0
			c.Intercept = func(world.Message) world.Fate { messages++; return world.Fate{} }
			for b.Loop() {
				c.Run(time.Second)
			}
			nodeSeconds := float64(b.N * nodes)
			b.ReportMetric(float64(messages)/nodeSeconds, "messages/node")
			b.ReportMetric(float64(b.Elapsed().Microseconds())/nodeSeconds, "µs/node")
		})
	}
}

func TestPassivePeersThatComeTogetherShareAView(t *testing.T) {
	slowtest.Skip(t)
	const nodes = 300
	c := newCrowd(t, nodes, true)
	if views := c.trackers[1].View().Changes; views > nodes/5 {
		t.Errorf("a node made %d views for %d peers", views, nodes)
	}
}

// sentDuring returns how many messages a node sends in ten seconds, if change is called for each node in each second.
func (c *crowd) sentDuring(change func(second int, id base.NodeID)) int {
	messages := 0
	c.Intercept = func(world.Message) world.Fate { messages++; return world.Fate{} }
	for second := range 10 {
		for _, id := range c.ids {
			change(second, id)
		}
		c.Run(time.Second)
	}
	return messages / len(c.trackers)
}

func (c *crowd) commit(second int, id base.NodeID) {
	c.gossip[id] = liveness.Gossip{Fit: true, Finished: liveness.Finished{Below: base.Timestamp(1 + second)}}
}

func (c *crowd) loseARegion(second int, id base.NodeID) {
	c.gossip[id] = liveness.Gossip{Fit: true, Published: uint64(min(second, 3))}
	if second == 0 && regionOf(id) == world.USEast {
		c.kill(id)
	}
}

// BenchmarkBusySeconds reports what one node sends in a second while all commit, and after a region's loss.
func BenchmarkBusySeconds(b *testing.B) {
	for _, nodes := range []int{150, 600} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			for b.Loop() {
				c := newCrowd(b, nodes, true)
				c.Run(20 * time.Second)
				b.ReportMetric(float64(c.sentDuring(c.commit))/10, "committing")
				b.ReportMetric(float64(c.sentDuring(c.loseARegion))/10, "after-loss")
			}
		})
	}
}
