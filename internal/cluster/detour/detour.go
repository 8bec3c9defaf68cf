// Package detour carries a gateway's traffic round a broken link.
//
// When two nodes cannot reach each other but both reach a third, a leaseholder can keep its majority while a
// gateway has no way to it. No election would help, and the gateway's half-prepared transactions would hold
// their rows meanwhile. So each of the two greets the other through a node whose gossip says that it reaches it:
//
//	n1 --x-- n2      once n1 has a greeting from n2 by way of n3, what it has for n2 goes that way
//	 \      /
//	    n3
//
// A link that passes pings but no data (see package health) is broken too.
//
// The greetings begin when a ping's answer is late, and the way then stands by until the peer stops counting as
// live. So there is no moment at which a node behind one broken link counts as dead, and loses its sessions' locks.
// The other end may have noticed nothing yet, so it answers such a greeting.
//
// Once nobody reaches a node it is not greeted, so a dead one costs nothing. Support, time and Raft never take a
// detour: they need only a majority, and a lease should go where there is one.
package detour

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/liveness"
)

const (
	greetEvery = 200 * time.Millisecond
	// silence is how long a way is used after the last greeting came by it: about what a ping is given.
	silence = 1500 * time.Millisecond
	// mostScouts bounds the nodes through which a failing peer is greeted at once.
	mostScouts = 4
	// greetingsPerRound bounds those that a node sends to passive peers, and those that it gets from them. In a larger
	// cluster they take turns. A slow node is missed by all others, and their greetings would keep it slow.
	greetingsPerRound = 50
)

// Config is what a Network needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Direct  host.Network
	View    func() *liveness.View
	Broken  func() []base.NodeID                // the peers to which this node's link passes only pings, or keeps failing
	Gossip  func() liveness.Gossip              // this node's
	Heard   func(base.Process, liveness.Gossip) // called on each greeting
	Deliver host.Receiver

	Congested func() bool // if not nil, no passive peer is greeted while it holds

	Allows func(version.Version) bool // as in version.Gate
}

// Network is a host.Network that takes a detour where it has to. It is safe for concurrent use.
type Network struct {
	cfg  Config
	mu   sync.Mutex // orders the changes of ways
	ways atomic.Pointer[map[base.NodeID]way]

	// Only the task that greets uses these.
	rounds int                  // so far
	sought map[base.NodeID]bool // the failing peers that have been greeted
}

type way struct {
	via     base.NodeID
	run     uint32
	gossip  *liveness.Gossip
	asked   bool // the other end has found the link broken, which this one may not have
	standby bool // it is not to be used while the other end is live
	until   time.Duration
}

// Envelope is a message on host.DetourPort. One whose own port is that too holds a greeting.
type Envelope struct {
	From  base.Process
	To    base.NodeID
	Class host.Class
	Port  host.Port
	Body  []byte
}

// Code is the envelope's binary form.
func (e *Envelope) Code(c *codec.Coder) {
	c.Process(&e.From)
	codec.Uint(c, &e.To)
	codec.Uint(c, &e.Class)
	codec.Uint(c, &e.Port)
	c.Bytes(&e.Body)
}

// New returns a network that knows of no detour yet.
func New(cfg Config) *Network {
	n := &Network{cfg: cfg, sought: map[base.NodeID]bool{}}
	n.ways.Store(&map[base.NodeID]way{})
	return n
}

// Start looks for ways until ctx is done.
func (n *Network) Start(ctx context.Context) { host.Every(ctx, n.cfg.Host, greetEvery, n.greet) }

// Reaches reports whether there is a detour to a process.
func (n *Network) Reaches(p base.Process) bool {
	w, ok := n.wayTo(p.Node)
	return ok && w.run == p.Incarnation
}

// wayTo returns the detour that is in use for a node. One that stands by comes into use with the view that needs it.
func (n *Network) wayTo(node base.NodeID) (way, bool) {
	w, ok := (*n.ways.Load())[node]
	return w, ok && !(w.standby && n.cfg.View().Peers[node].Live)
}

// Greeter returns the process at the end of a detour, and what it last said. The gossip is nil if there is no detour.
func (n *Network) Greeter(node base.NodeID) (base.Process, *liveness.Gossip) {
	w, ok := n.wayTo(node)
	if !ok {
		return base.Process{}, nil
	}
	return base.Process{Node: node, Incarnation: w.run}, w.gossip
}

// Send implements host.Network.
func (n *Network) Send(to base.NodeID, class host.Class, port host.Port, message []byte) {
	if w, ok := n.wayTo(to); ok {
		n.sendVia(w.via, &Envelope{n.cfg.Self, to, class, port, message})
	} else {
		n.cfg.Direct.Send(to, class, port, message)
	}
}

// SendVia sends a message by way of a node of the caller's choice.
func (n *Network) SendVia(via, to base.NodeID, class host.Class, port host.Port, message []byte) {
	n.sendVia(via, &Envelope{n.cfg.Self, to, class, port, message})
}

func (n *Network) sendVia(via base.NodeID, e *Envelope) {
	n.cfg.Direct.Send(via, e.Class, host.DetourPort, codec.Append(make([]byte, 0, len(e.Body)+32), e))
}

// ToGateways returns the network for replicas, in which what those of one range say goes straight or not at all.
func (n *Network) ToGateways() host.Network { return toGateways{n} }

type toGateways struct{ *Network }

func (g toGateways) Send(to base.NodeID, class host.Class, port host.Port, message []byte) {
	if port >= host.ShardPort {
		g.cfg.Direct.Send(to, class, port, message)
	} else {
		g.Network.Send(to, class, port, message)
	}
}

// Receive takes a message for host.DetourPort.
func (n *Network) Receive(from base.Process, message []byte) {
	var e Envelope
	var g greeting
	switch {
	case codec.Decode(message, &e) != nil || e.Class.Carrier() >= host.Classes:
	case e.To != n.cfg.Self.Node:
		n.cfg.Direct.Send(e.To, e.Class, host.DetourPort, message)
	case e.Port != host.DetourPort:
		n.cfg.Deliver(e.From, e.Port, e.Body)
	case codec.Decode(e.Body, &g) == nil:
		n.takeGreeting(e.From, from.Node, g)
	}
}

// update changes the ways, and drops those that are no longer needed or of no more use.
func (n *Network) update(change func(map[base.NodeID]way)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	ways := maps.Clone(*n.ways.Load())
	peers := n.cfg.View().Peers
	now := n.cfg.Host.Now()
	change(ways)
	broken := n.cfg.Broken()
	direct := func(node base.NodeID) bool { return peers[node].Live && !slices.Contains(broken, node) }
	for to, w := range ways {
		w.standby = direct(to) && !w.asked
		if w.standby && !peers[to].Failing || !direct(w.via) || now > w.until {
			delete(ways, to)
		} else {
			ways[to] = w
		}
	}
	n.ways.Store(&ways)
}
