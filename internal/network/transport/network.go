// Package transport carries messages between nodes over TCP, and calls from operators and joining nodes.
//
// Two nodes have one connection for each class of traffic, so that a ping never waits behind a snapshot.
// Whichever first has something to send dials, and messages then flow both ways:
//
//	Send --> queue --> [ frame: many messages ] [ frame ] ... --> Receiver
//	Receiver <-- [ frame ] [ receipt: "I have read n bytes" ] <-- queue <-- Send
//
// A write to a socket costs far more than the bytes in it, so whatever gathers in a queue while its
// writer is busy goes out in one frame, and a loaded node waits to let more gather.
// There, messages inside the region wait for a tick (ticker.go), those to other regions for the node's beat, and those
// that nobody waits for start no frame of their own (hold.go).
//
// A message may be lost or late, but is never damaged and arrives at most once: nothing is ever sent
// again. Once a newer run of a peer has connected, nothing more from an older run is delivered.
// Retries are the business of the protocols above, and so is deciding who is alive.
package transport

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/membership"
)

// Membership is where a Network finds addresses, and where it reports the members that dial it.
type Membership interface {
	View() *membership.View
	Merge(...membership.Member)
}

// Config is what a Network needs.
type Config struct {
	Cluster string // the cluster's id
	Self    base.Process
	Dialer  Dialer
	// Removed is called when a peer turns this node away as Removed. replaced says that another
	// member now has its address. It must not wait.
	Removed func(replaced bool)
	// Outdated, if not nil, is called when a peer turns this run away for that reason. It must not wait.
	Outdated func(error)
	// Introduce returns what to tell a peer, and Meet judges what a peer has told, before any message passes on a
	// connection. An error keeps the two apart. Both may be nil, and neither may wait.
	Introduce func(to base.NodeID) Introduction
	Meet      func(membership.Member, Introduction) error
	// Gate, if not nil, is told the cluster's version by each peer. It keeps out the binaries that do not read that.
	Gate *version.Gate
	// Reentrant, if not nil, reports whether the Receiver may be called for a port by whoever sends to it. The node's
	// messages to itself are then delivered within Send, which saves waking a goroutine.
	Reentrant func(host.Port) bool
	Log       *slog.Logger
}

// Network is a host.Network over TCP.
type Network struct {
	cfg     Config
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup
	started chan struct{} // closed once membership table and receive are set
	running atomic.Bool   // from Start until Close
	members Membership
	receive host.Receiver

	mu       sync.Mutex                            // guards changes to peers, and starting tasks against Close
	peers    atomic.Pointer[map[base.NodeID]*peer] // copied on change, so that Send takes no shared lock
	pacer    pacer
	holding  holding
	ticker   ticker
	counters [host.Classes]counters

	watchEvery time.Duration
}

// NewNetwork returns a network that queues what it is given until Start.
func NewNetwork(cfg Config) *Network {
	n := &Network{cfg: cfg, started: make(chan struct{}), watchEvery: watchEvery}
	n.ticker.init()
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.peers.Store(&map[base.NodeID]*peer{})
	return n
}

// Start begins to dial and to deliver. The membership table must hold this node. To be dialled, attach the network
// to a Server afterwards.
func (n *Network) Start(r Membership, receive host.Receiver) {
	n.members = r
	n.receive = receive
	close(n.started)
	n.running.Store(true)
	n.spawn(n.watch)
	n.spawn(func() { n.ticker.run(n.ctx) })
}

// Close drops all connections and queued messages. Once it returns, only a Send that had already
// begun can call the Receiver.
func (n *Network) Close() {
	n.running.Store(false)
	n.mu.Lock()
	n.stop()
	n.mu.Unlock()
	n.tasks.Wait()
}

// enter counts a task for Close to wait for, unless the network is closed.
func (n *Network) enter() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Add(1)
	return true
}

// spawn runs a task once the network has started.
func (n *Network) spawn(task func()) {
	if !n.enter() {
		return
	}
	go func() {
		defer n.tasks.Done()
		select {
		case <-n.started:
			task()
		case <-n.ctx.Done():
		}
	}()
}

// Send copies the message and returns without waiting. It drops the message if the queue is full, or
// if it is longer than MaxMessage. The second is a bug in the sender, and is logged.
func (n *Network) Send(to base.NodeID, class host.Class, port host.Port, message []byte) {
	if len(message) > MaxMessage {
		n.cfg.Log.Error("dropped a message that is too long to send; please report this",
			"node", to, "port", port, "bytes", len(message), "limit", MaxMessage)
	}
	if to == n.cfg.Self.Node && n.deliversAtOnce(port) {
		n.receive(n.cfg.Self, port, bytes.Clone(message))
		return
	}
	l := &n.peer(to).links[class.Carrier()]
	l.send(port, message, l.urgencyOf(class))
}

func (n *Network) deliversAtOnce(port host.Port) bool {
	return n.running.Load() && n.cfg.Reentrant != nil && n.cfg.Reentrant(port)
}

// Queued returns how many bytes for a node have not yet been given to the operating system.
func (n *Network) Queued(to base.NodeID, class host.Class) int {
	return n.peer(to).links[class].queue.size()
}

// Breaks implements host.Breakable.
func (n *Network) Breaks(to base.NodeID, class host.Class) uint64 {
	return n.peer(to).links[class].breaks.Load()
}

func (n *Network) peer(id base.NodeID) *peer {
	if p := (*n.peers.Load())[id]; p != nil {
		return p
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	peers := maps.Clone(*n.peers.Load())
	if peers[id] == nil {
		peers[id] = newPeer(n, id)
		n.peers.Store(&peers)
	}
	return peers[id]
}

// A cut link shows only as silence, and TCP would take minutes to give up, backing off all the while.
// So a connection is dropped when bytes are unconfirmed, and nothing has come for maxSilence rounds of
// watch. Counting rounds, not time, means that a node that was paused does not blame its peers.
const (
	watchEvery = time.Second
	maxSilence = 4
)

// watch confirms what has been read, and drops silent connections and those of Removed members.
// An idle connection causes no traffic.
func (n *Network) watch() {
	ticker := time.NewTicker(n.watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-n.ctx.Done():
			return
		}
		view := n.members.View()
		for id, p := range *n.peers.Load() {
			m, _ := view.Member(id)
			p.watch(m.Status == membership.Removed)
			p.dropBelow(n.activeVersion())
		}
	}
}

type counters struct {
	sentBytes, sentMessages, sentFrames, sentPackets, receivedBytes, dropped atomic.Uint64
}

// Traffic counts one class's traffic with other nodes since the start.
type Traffic struct {
	SentBytes, SentMessages, SentFrames, ReceivedBytes uint64
	SentPackets                                        uint64 // TCP segments, bare acknowledgements included; up to a second late, and only on Linux
	Dropped                                            uint64 // messages that were never written
}

// Traffic returns the counts of a class.
func (n *Network) Traffic(class host.Class) Traffic {
	c := &n.counters[class]
	return Traffic{
		SentBytes: c.sentBytes.Load(), SentMessages: c.sentMessages.Load(), SentFrames: c.sentFrames.Load(),
		SentPackets: c.sentPackets.Load(), ReceivedBytes: c.receivedBytes.Load(), Dropped: c.dropped.Load(),
	}
}

// RoundTrips returns the latest round trip to each peer that has a Control connection. It is for people to read.
func (n *Network) RoundTrips() map[base.NodeID]time.Duration {
	trips := map[base.NodeID]time.Duration{}
	for id, p := range *n.peers.Load() {
		if trip := p.roundTrip(); trip > 0 {
			trips[id] = trip
		}
	}
	return trips
}

// underlying returns the socket under TLS and other wrappers.
func underlying(c net.Conn) net.Conn {
	for {
		wrapper, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			return c
		}
		c = wrapper.NetConn()
	}
}

// abort closes a connection and discards what it has not sent. It never waits, as closing TLS might.
func abort(c net.Conn) {
	c = underlying(c)
	if tcp, ok := c.(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
	c.Close()
}
