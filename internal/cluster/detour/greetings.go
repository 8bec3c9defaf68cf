package detour

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/liveness"
)

// greeting keeps a way open.
type greeting struct {
	Gossip   liveness.Gossip
	Rounds   int  // how many will pass without one, before the next
	IsAnswer bool // and so is not answered in turn: see version.AnsweredGreetings
}

func (g *greeting) Code(c *codec.Coder) {
	g.Gossip.Code(c)
	codec.Uint(c, &g.Rounds)
	if g.IsAnswer || c.Reading() && c.More() {
		c.Bool(&g.IsAnswer)
	}
}

func (n *Network) sendGreeting(via, to base.NodeID, g greeting) {
	n.sendVia(via, &Envelope{n.cfg.Self, to, host.Control, host.DetourPort, codec.Append(nil, &g)})
}

// takeGreeting opens the way by which a greeting has come. If this node has no use for that way, it will send no
// greetings of its own, and so it answers.
func (n *Network) takeGreeting(from base.Process, via base.NodeID, g greeting) {
	lasts := silence + 2*time.Duration(g.Rounds)*greetEvery
	n.update(func(ways map[base.NodeID]way) {
		asked := slices.Contains(g.Gossip.Health.BrokenLinks, n.cfg.Self.Node)
		ways[from.Node] = way{via: via, run: from.Incarnation, gossip: &g.Gossip, asked: asked, until: n.cfg.Host.Now() + lasts}
	})
	_, isKept := (*n.ways.Load())[from.Node]
	if !isKept && !g.IsAnswer && !n.isCongested() && n.cfg.Allows(version.AnsweredGreetings) {
		n.sendGreeting(via, from.Node, greeting{Gossip: n.cfg.Gossip(), Rounds: g.Rounds, IsAnswer: true})
	}
	n.cfg.Heard(from, g.Gossip)
}

func (n *Network) isCongested() bool { return n.cfg.Congested != nil && n.cfg.Congested() }

// greet sends one round of greetings.
func (n *Network) greet() {
	n.update(func(map[base.NodeID]way) {})
	peers := n.cfg.View().Peers
	vias := n.chooseVias(peers)
	maps.DeleteFunc(n.sought, func(node base.NodeID, _ bool) bool { return !peers[node].Failing })
	if len(vias) == 0 {
		return
	}
	n.rounds++
	turns := 1 + (len(peers)-1)/greetingsPerRound
	congested := n.isCongested()
	gossip := n.cfg.Gossip()
	outOfTurn := 0
	for _, to := range slices.Sorted(maps.Keys(vias)) {
		g := greeting{Gossip: gossip, Rounds: turns - 1}
		switch {
		case peers[to].Active:
			g.Rounds = 0
		case congested:
			continue
		case (int(to+n.cfg.Self.Node)+n.rounds)%turns == 0:
		case peers[to].Failing && !n.sought[to] && outOfTurn < greetingsPerRound: // its turn may come too late
			outOfTurn += len(vias[to])
		default:
			continue
		}
		n.sought[to] = true
		for _, via := range vias[to] {
			n.sendGreeting(via, to, g)
		}
	}
}

// chooseVias returns the peers that are to be greeted, and through which nodes.
func (n *Network) chooseVias(peers map[base.NodeID]liveness.Peer) map[base.NodeID][]base.NodeID {
	broken := n.cfg.Broken()
	vias := map[base.NodeID][]base.NodeID{}
	for to, w := range *n.ways.Load() { // gossip names only nodes that have replicas, and a gateway need have none
		vias[to] = []base.NodeID{w.via}
	}
	for to, via := range shortestWays(n.cfg.Self.Node, peers, broken) {
		vias[to] = []base.NodeID{via}
	}
	var scouts []base.NodeID
	isLateEverywhere := n.isCongested() || areMostOverdue(peers)
	for to, peer := range peers {
		if peer.Failing && vias[to] == nil && (peer.Watched || !isLateEverywhere) {
			if scouts == nil {
				scouts = chooseScouts(peers, broken)
			}
			vias[to] = scouts
			if len(scouts) > 0 && (n.sought[to] || isLateEverywhere) { // they then take turns
				vias[to] = []base.NodeID{scouts[n.rounds%len(scouts)]}
			}
		}
	}
	return vias
}

// areMostOverdue reports whether most of the watched peers are late. No one link is then at fault, and the network may
// be full before it is known to be congested.
func areMostOverdue(peers map[base.NodeID]liveness.Peer) bool {
	watched, overdue := 0, 0
	for _, peer := range peers {
		if peer.Watched && peer.Live {
			watched++
			if peer.Overdue {
				overdue++
			}
		}
	}
	return 2*overdue > watched
}

// chooseScouts returns a few sound peers, from the nearest to the farthest. Nobody's gossip yet shows a link that has
// just failed, and the nearest peers' links may have failed with it.
func chooseScouts(peers map[base.NodeID]liveness.Peer, broken []base.NodeID) []base.NodeID {
	sound := slices.DeleteFunc(slices.Collect(maps.Keys(peers)), func(node base.NodeID) bool {
		return !peers[node].Live || peers[node].Overdue || slices.Contains(broken, node)
	})
	slices.SortFunc(sound, func(a, b base.NodeID) int {
		return cmp.Or(cmp.Compare(peers[a].RoundTrip, peers[b].RoundTrip), cmp.Compare(a, b))
	})
	scouts := make([]base.NodeID, min(len(sound), mostScouts))
	for i := range scouts {
		scouts[i] = sound[(2*i+1)*len(sound)/(2*len(scouts))]
	}
	return scouts
}

// shortestWays returns, for each peer that does not answer but that another reaches, the best of those others.
func shortestWays(self base.NodeID, peers map[base.NodeID]liveness.Peer, broken []base.NodeID) map[base.NodeID]base.NodeID {
	vias := map[base.NodeID]base.NodeID{}
	trips := map[base.NodeID]time.Duration{}
	for node, peer := range peers {
		if (!peer.Live || slices.Contains(broken, node)) && node != self {
			trips[node] = time.Hour
		}
	}
	if len(trips) == 0 {
		return vias
	}
	for via, peer := range peers {
		if slices.Contains(broken, via) {
			continue
		}
		for _, link := range peer.Gossip.Links {
			if slices.Contains(peer.Gossip.Health.BrokenLinks, link.Node) {
				continue
			}
			best, cut := trips[link.Node]
			trip := peer.RoundTrip + link.RoundTrip
			if peer.Overdue { // the link to it may have failed too
				trip += time.Minute
			}
			if peer.Live && cut && (trip < best || trip == best && via < vias[link.Node]) {
				vias[link.Node] = via
				trips[link.Node] = trip
			}
		}
	}
	return vias
}
