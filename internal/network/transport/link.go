package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/membership"
)

// Failed dials back off, counted from the start of the attempt, so one that timed out is repeated at once.
// The longest delay seldom matters: a peer that restarts dials us, and that ends the wait.
const (
	minRedial = 50 * time.Millisecond
	// MaxRedial is the longest pause between two attempts to reach a peer.
	MaxRedial = time.Second
)

var (
	errUnknownPeer = errors.New("it is not a member, as far as this node knows")
	errOvertaken   = errors.New("it restarted during the handshake")
	errOutdated    = errors.New("it has run from another copy of its folder since that process started")
	errSilent      = errors.New("it has stopped acknowledging")
	errRestarted   = errors.New("it has restarted")
	errReplaced    = errors.New("it has opened a new connection")
	errRemoved     = errors.New("it has been removed from the cluster")
)

// link sends one class of messages to one peer. Its goroutine starts with the first message.
type link struct {
	net   *Network
	peer  *peer
	class host.Class
	queue queue
	start sync.Once
	ready chan struct{} // the queue has become due
	back  chan struct{} // the peer has just dialled us

	// connections is indexed by side. There are two only if both nodes have dialled at once.
	connections [2]atomic.Pointer[connection]
	lastWrite   atomic.Int64               // since epoch
	breaks      atomic.Uint64              // see Network.Breaks
	current     atomic.Pointer[connection] // the last that the goroutine has written to
}

// idleSide returns which of two connections is not written to. Both nodes write to the one that the lower id dialled.
func (l *link) idleSide() side {
	if l.peer.id < l.net.cfg.Self.Node {
		return dialled
	}
	return accepted
}

// connection returns the connection to write to, or nil.
func (l *link) connection() *connection {
	for _, side := range [2]side{1 - l.idleSide(), l.idleSide()} {
		if c := l.connections[side].Load(); c != nil && c.err() == nil {
			return c
		}
	}
	return nil
}

// watch is called once a round. Silence ends the idle connection too, which would take as long again to find out.
func (l *link) watch(removed bool) {
	var why error
	if removed {
		why = errRemoved
	}
	for side := range l.connections {
		if c := l.connections[side].Load(); c != nil && why == nil {
			c.watch()
			if c.err() == errSilent && c.side != l.idleSide() {
				why = errSilent
			}
		}
	}
	for side := range l.connections {
		if c := l.connections[side].Load(); c != nil && why != nil {
			c.fail(why)
		}
	}
}

func notify(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func notified(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (l *link) send(port host.Port, message []byte, u urgency) {
	p := l.queue.push(port, message, u)
	l.countDropped(p.dropped)
	if p.wake {
		l.wake()
	} else if p.held && u == onTick {
		l.net.ticker.add(l, p.number)
	} else if p.held {
		l.net.holding.add(l, p.number, u)
	}
}

func (l *link) wake() {
	l.start.Do(func() {
		if l.peer.id == l.net.cfg.Self.Node {
			l.net.spawn(l.loopBack)
		} else {
			l.net.spawn(l.run)
		}
	})
	notify(l.ready)
}

func (l *link) countDropped(messages int) {
	if messages > 0 {
		l.net.counters[l.class].dropped.Add(uint64(messages))
	}
}

// await returns true once there is something to send, and false if ctx ends first.
func (l *link) await(ctx context.Context) bool {
	for !l.queue.due() {
		select {
		case <-l.ready:
		case <-ctx.Done():
			return false
		}
	}
	return ctx.Err() == nil
}

// loopBack delivers the node's messages to itself.
func (l *link) loopBack() {
	var b batch
	deliver := func(port host.Port, message []byte) { l.net.receive(l.net.cfg.Self, port, message) }
	for l.await(l.net.ctx) {
		l.queue.take(&b)
		for _, f := range b.frames {
			_ = unpack(f[headerSize:], cap(f) != frameSize, deliver) // it never left this process
		}
		l.queue.done(&b)
	}
}

// run writes whatever is queued, and dials when there is no connection to write it to.
func (l *link) run() {
	ctx := l.net.ctx
	var (
		current    *connection
		dialAt     time.Time // no sooner
		delay      = minRedial
		complained bool
	)
	complain := func(why error) {
		if !complained && ctx.Err() == nil {
			complained = true
			l.log("cannot reach a node", why)
		}
	}
	for l.await(ctx) {
		c := l.connection()
		if current != nil && current.err() != nil {
			l.breaks.Add(1)
		}
		if c != nil {
			if c != current {
				if complained {
					l.log("reached a node again", nil)
				}
				l.queue.setDown(false)
				current = c
				l.current.Store(c)
				complained = false
				delay = minRedial
			}
			l.write(c)
			continue
		}
		if current != nil {
			complain(current.err())
			current = nil
			l.current.Store(nil)
		}
		if wait := time.Until(dialAt); wait > 0 {
			select {
			case <-time.After(wait):
				delay = min(2*delay, MaxRedial)
			case <-l.back:
			case <-ctx.Done():
			}
			dialAt = time.Time{}
			continue
		}
		notified(l.back)
		began := time.Now()
		err := l.dial(ctx)
		switch {
		case err == nil:
			dialAt = began.Add(minRedial)
		case notified(l.back) || err == errOvertaken:
			// The attempt is older than the peer's return, and the queue may hold replies to it.
		default:
			l.breaks.Add(1)
			l.countDropped(l.queue.setDown(true))
			complain(err)
			dialAt = began.Add(delay)
		}
	}
}

// log speaks for the Control class only, as the three fail together.
func (l *link) log(what string, err error) {
	switch {
	case l.class != host.Control:
	case err == nil:
		l.net.cfg.Log.Info(what, "peer", l.peer.id)
	default:
		l.net.cfg.Log.Warn(what, "peer", l.peer.id, "why", err)
	}
}

// dial gives the link a connection, and starts its reader.
func (l *link) dial(ctx context.Context) error {
	n, view := l.net, l.net.members.View()
	to, known := view.Member(l.peer.id)
	if !known {
		return errUnknownPeer
	} else if to.Status == membership.Removed {
		return errRemoved
	}
	self, _ := view.Member(n.cfg.Self.Node)
	asked := l.peer.runsSeen()
	dialer := n.cfg.Dialer
	dialer.isAwaited = l.queue.watchGrowth()
	conn, w, err := dialer.greet(ctx, to.Address, handshakeTimeout, hello{
		Peer: &peerHello{
			Cluster: n.cfg.Cluster, From: self, Incarnation: n.cfg.Self.Incarnation, To: to.ID, Class: l.class,
			Told: n.introduce(to.ID),
		},
	})
	if w.Told != nil {
		verdict := n.judge(to, *w.Told)
		if verdict != nil && err == nil {
			abort(conn)
			return verdict
		}
	}
	if refusal := (*Refusal)(nil); errors.As(err, &refusal) && (refusal.Reason == Removed || refusal.Reason == Replaced) {
		n.cfg.Removed(refusal.Reason == Replaced)
	} else if ReasonOf(err) == Outdated && n.cfg.Outdated != nil {
		n.cfg.Outdated(err)
	}
	if err != nil {
		return err
	}
	if l.peer.isOutdated(w.Incarnation) {
		abort(conn)
		return errOutdated
	}
	c := &connection{
		conn: conn, socket: socketOf(conn), peer: base.Process{Node: to.ID, Incarnation: w.Incarnation}, class: l.class,
		side: dialled, version: w.Version, counters: &n.counters[l.class],
	}
	if !l.peer.meet(w.Incarnation, asked) || !n.enter() {
		abort(conn)
		return errOvertaken
	}
	if !l.peer.adopt(c) {
		n.tasks.Done()
		abort(conn)
		return errOvertaken
	}
	go func() {
		defer n.tasks.Done()
		n.deliverFrames(l.peer, c, c.newReader())
	}()
	return nil
}
