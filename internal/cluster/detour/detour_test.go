package detour_test

import (
	"context"
	"testing"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/detour"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/sim/world"
)

// Node 1 reaches only node 3 of a thousand, and node 2 reaches all but node 1.
func TestANodeThatMissesMostPeersGreetsThemSlowly(t *testing.T) {
	const nodes = 1000
	w := world.New(1)
	defer w.Close()
	var everyone liveness.Gossip
	for node := range base.NodeID(nodes) {
		everyone.Links = append(everyone.Links, liveness.Link{Node: node + 1})
	}
	start := func(self base.NodeID, reaches func(base.NodeID) bool) *detour.Network {
		view := &liveness.View{Peers: map[base.NodeID]liveness.Peer{}}
		for _, link := range everyone.Links {
			view.Peers[link.Node] = liveness.Peer{Live: reaches(link.Node)}
		}
		view.Peers[3] = liveness.Peer{Live: true, Gossip: everyone}
		p := w.Start(self, world.USEast)
		n := detour.New(detour.Config{
			Self: p.ID(), Host: p, Direct: p, View: func() *liveness.View { return view },
			Allows: func(version.Version) bool { return true },
			Broken: func() []base.NodeID { return nil },
			Gossip: func() liveness.Gossip { return liveness.Gossip{} }, Heard: func(base.Process, liveness.Gossip) {},
		})
		p.Listen(func(from base.Process, _ host.Port, message []byte) { n.Receive(from, message) })
		n.Start(context.Background())
		return n
	}
	start(1, func(base.NodeID) bool { return false })
	second := start(2, func(node base.NodeID) bool { return node != 1 })
	start(3, func(base.NodeID) bool { return true })

	var first base.Process
	greetings, greetingsOfSecond := 0, 0
	w.Intercept = func(m world.Message) world.Fate {
		if m.From.Node == 1 {
			first = m.From
			greetings++
		} else if m.From.Node == 2 {
			greetingsOfSecond++
		}
		return world.Fate{}
	}
	w.Run(5 * time.Second)
	for range 50 {
		if w.Run(100 * time.Millisecond); !second.Reaches(first) {
			t.Fatalf("at %v node 2 has no detour", w.Now())
		}
	}
	if greetings > 3000 {
		t.Errorf("node 1 sent %d greetings in ten seconds", greetings)
	}
	if greetingsOfSecond > 3 { // each of the others would send it as many
		t.Errorf("node 2 greeted it %d times", greetingsOfSecond)
	}
}
