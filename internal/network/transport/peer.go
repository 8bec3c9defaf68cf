package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/membership"
)

// peer is all that this node has to do with another.
type peer struct {
	id     base.NodeID
	links  [host.Classes]link
	hellos atomic.Uint64 // numbers its connections to us
	tick   atomic.Int64  // as its last frame said

	mu   sync.RWMutex // read-locked while a frame is delivered; guards the run, and changes of the links' connections
	run  uint32
	runs int // how many have been seen
	// former has the runs before this one, oldest first. So many of them are outdated: a later run has taken part.
	former   []uint32
	outdated atomic.Int32
}

// maxFormerRuns is how many restarts of its successor an outdated run is remembered for.
const maxFormerRuns = 64

// isOutdated reports whether a run has come back after a later one took part in replication. Both are then from copies
// of one folder, as when a machine was given up for dead. This one lacks what the other has promised, and cannot know.
func (p *peer) isOutdated(run uint32) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return slices.Contains(p.former[:p.outdated.Load()], run)
}

func newPeer(n *Network, id base.NodeID) *peer {
	p := &peer{id: id}
	for class := range p.links {
		l := &p.links[class]
		l.net, l.peer, l.class, l.queue.limit = n, p, host.Class(class), QueueLimit[class]
		l.ready = make(chan struct{}, 1)
		l.back = make(chan struct{}, 1)
	}
	return p
}

// roundTrip returns the latest round trip of the Control class, or zero.
func (p *peer) roundTrip() time.Duration {
	if c := p.links[host.Control].connection(); c != nil {
		return time.Duration(c.roundTrip.Load())
	}
	return 0
}

// isDistant reports whether the peer seems to be in another region.
func (p *peer) isDistant() bool {
	c := p.links[host.Control].connection()
	return c != nil && time.Duration(c.bareTrip.Load()) > distant
}

func (p *peer) runsSeen() int {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.runs
}

// meet is told that a run has answered something that we sent when runsSeen was asked. It returns whether
// that run is the current one.
//
// Run ids are random, and a dead process's hello can be held up and arrive after its successor's, so
// neither tells which is newer. But runs of one node never overlap: one that answers a question that was
// put after we met the current run is newer than that. If we met the current run after putting the question,
// nothing is proved, and the connection must be made again.
func (p *peer) meet(run uint32, asked int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs > 0 && p.run == run {
		return true
	}
	if p.runs != asked || slices.Contains(p.former[:p.outdated.Load()], run) {
		return false
	}
	p.former = slices.DeleteFunc(p.former, func(former uint32) bool { return former == run })
	if p.runs > 0 {
		p.former = append(p.former, p.run)
	}
	if len(p.former) > maxFormerRuns {
		p.former = slices.Delete(p.former, 0, 1)
		p.outdated.Store(max(p.outdated.Load()-1, 0))
	}
	p.run = run
	p.runs = p.runs + 1
	for class := range p.links {
		for side := range p.links[class].connections {
			if c := p.links[class].connections[side].Swap(nil); c != nil {
				c.fail(errRestarted)
			}
		}
	}
	return true
}

// adopt makes c its link's connection on its side, unless a later one already is, or the peer has restarted.
func (p *peer) adopt(c *connection) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := &p.links[c.class].connections[c.side]
	old := place.Load()
	if p.run != c.peer.Incarnation || old != nil && old.number > c.number {
		return false
	}
	if old != nil {
		old.fail(errReplaced)
	}
	c.adopted = time.Now()
	place.Store(c)
	if c.side == accepted {
		// A peer dials only when it has no connection. Unless ours was dialled at the same time, the peer has dropped
		// it, and the news was lost. The next frame on it would be lost too.
		ours := p.links[c.class].connections[dialled].Load()
		if ours != nil && c.adopted.Sub(ours.adopted) > handshakeTimeout {
			ours.fail(errReplaced)
		}
		for class := range p.links {
			notify(p.links[class].back)
		}
	}
	return true
}

func (p *peer) forget(c *connection) { p.links[c.class].connections[c.side].CompareAndSwap(c, nil) }

// noteDelivery is called within deliver. A run that has no time yet sends nothing to the shards.
func (p *peer) noteDelivery(port host.Port) {
	if count := int32(len(p.former)); port >= host.ShardPort && p.outdated.Load() != count {
		p.outdated.Store(count)
	}
}

// deliver delivers a frame's messages, unless its connection has been replaced.
func (p *peer) deliver(c *connection, f frame, deliver func(host.Port, []byte)) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.links[c.class].connections[c.side].Load() != c {
		return net.ErrClosed
	}
	return unpack(f.body, f.owned, deliver)
}

func (p *peer) watch(removed bool) {
	for class := range p.links {
		p.links[class].watch(removed)
	}
}

// vet returns why a peer may not connect, or nil.
func (n *Network) vet(h *peerHello) *Refusal {
	view := n.members.View()
	known, _ := view.Member(h.From.ID)
	switch {
	case h.Cluster != n.cfg.Cluster:
		return Refuse(WrongCluster, "the node at that address belongs to another cluster")
	case known.Status == membership.Removed:
		if view.Replaced(h.From) {
			return Refuse(Replaced, "node %d has been replaced by another at %s", known.ID, h.From.Address)
		}
		return Refuse(Removed, "node %d has been removed from the cluster", known.ID)
	case h.To != n.cfg.Self.Node:
		return Refuse(WrongNode, "that address now belongs to node %d", n.cfg.Self.Node)
	case h.From.ID == 0 || h.From.ID == n.cfg.Self.Node || h.Class >= host.Classes:
		return Refuse(Failed, "the hello makes no sense")
	case n.peer(h.From.ID).isOutdated(h.Incarnation):
		return Refuse(Outdated, "node %d has run from another copy of its folder since this process started", h.From.ID)
	}
	return nil
}

func (n *Network) introduce(to base.NodeID) (told Introduction) {
	if n.cfg.Introduce != nil {
		told = n.cfg.Introduce(to)
	}
	told.Version = n.activeVersion()
	return told
}

func (n *Network) judge(peer membership.Member, told Introduction) (err error) {
	if refusal := checkCarries(told.StillUses); refusal != nil {
		return refusal
	}
	if n.cfg.Meet != nil {
		err = n.cfg.Meet(peer, told)
	}
	if err == nil && n.cfg.Gate != nil {
		err = n.cfg.Gate.Learn(told.Version)
	}
	return err
}

// serve finishes the handshake with a peer, calls established, and delivers its messages until the connection ends.
func (n *Network) serve(conn net.Conn, h *peerHello, agreed version.Version, established func()) {
	if !n.enter() {
		return
	}
	defer n.tasks.Done()
	defer context.AfterFunc(n.ctx, func() { abort(conn) })()
	if refusal := n.vet(h); refusal != nil {
		_ = writeJSON(conn, welcome{Refusal: refusal})
		return
	}
	refusal := asRefusal(n.judge(h.From, h.Told))
	told := n.introduce(h.From.ID)
	if refusal != nil {
		_ = writeJSON(conn, welcome{Refusal: refusal, Told: &told})
		return
	}
	p := n.peer(h.From.ID)
	c := &connection{
		conn: conn, socket: socketOf(conn), peer: base.Process{Node: p.id, Incarnation: h.Incarnation}, class: h.Class,
		side: accepted, version: agreed, number: p.hellos.Add(1), counters: &n.counters[h.Class],
	}
	asked := p.runsSeen()
	if writeJSON(conn, welcome{Version: agreed, Incarnation: n.cfg.Self.Incarnation, Told: &told}) != nil {
		return
	}
	// The dialler's first frame follows at once. It is the answer that meet needs.
	r := c.newReader()
	if _, err := r.Peek(1); err != nil || !p.meet(h.Incarnation, asked) {
		return
	}
	n.members.Merge(h.From) // so that replies can flow before gossip has
	established()
	if p.adopt(c) {
		n.deliverFrames(p, c, r)
	}
}
