// Package liveness keeps one heartbeat for each pair of nodes, in place of one for each range.
//
// Its product is support. A node that gives another support until T promises: "in every range where I
// have acknowledged you as leader under this epoch, I neither vote nor campaign until T is past,
// unless you release me". Leases are computed from it, so renewing 12,000 of them takes four messages.
//
//	n1 --ping-->  n2     n2 moves T to its Earliest + Period, in the same epoch
//	n1 <--pong--  n2     (epoch, T)
//	n1    ...     n2     T is past: n2 ends the epoch for good, and may vote again
//
// A ping earns support only if it echoes a recent pong. So a node that can speak but not hear loses
// its leases, and pings that a partition held back renew nothing.
//
// A node pings only a few others often, so its cost does not grow with the cluster: see pings.go and
// bulletins.go.
package liveness

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

const (
	// Period is how far ahead a server gives support, and so most of the time that a failover takes.
	Period = 1200 * time.Millisecond

	// lapsingFor is the end of a promise in which elections are prepared. It has room for two rounds across regions.
	// A pause of 400 ms does not reach it.
	lapsingFor = 400 * time.Millisecond

	silence   = 1300 * time.Millisecond // after a ping, before a peer no longer counts as live
	tickEvery = 25 * time.Millisecond
)

// Support is a promise that lasts until a timestamp. The zero epoch is no promise.
type Support struct {
	Epoch uint64
	Until base.Timestamp
}

// Peer is what this node knows of another.
type Peer struct {
	Incarnation uint32
	Live        bool          // it answers
	Active      bool          // it shares ranges with this node
	Overdue     bool          // its answer to a ping is late, so it may be about to count as dead
	Failing     bool          // it is live, but so late that a detour to it should stand by
	Shaky       bool          // it keeps losing this node's support, so no lease should go to it yet: see flaps.go
	Watched     bool          // it is pinged often, so that Queueing is fresh
	LastLive    time.Duration // on the host's clock
	RoundTrip   time.Duration // the lowest of late
	Queueing    time.Duration // how much longer the last round trip took
	Breaks      uint32        // how often its answers have stopped for a moment: see breaks.go
	Given       uint64        // the epoch of this node's promise to it, or zero once that has lapsed
	Lapsing     bool          // it is overdue, and that promise is about to lapse
	GivenTo     uint32        // the run that holds that promise
	Received    Support
	Gossip      Gossip
	Caveats     Caveats
}

// View is every peer at one moment. It is never modified.
type View struct {
	Peers map[base.NodeID]Peer
	// Changes rises when a peer comes or goes, restarts, or changes an epoch, its fitness, Shaky or Lapsing.
	Changes uint64
}

// Config is what a Tracker needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Clock   base.SharedClock
	Period  func() time.Duration       // how far ahead support may be given now
	Nodes   func() []base.NodeID       // every node that is not removed
	Region  func(base.NodeID) string   // of each of those
	Gossip  func() Gossip              // this node's; Links is filled in here
	Caveats func() Caveats             // this node's, or nil for none; it must take no lock
	Heard   func(base.Process, Gossip) // called on each ping
	Relayed func(base.Process, Gossip) // called on each bulletin that is newer than its node's last ping
	Changed func()                     // called after View.Changes has risen

	AlwaysRelays bool // bulletins are used as soon as there are passive peers, for the simulator
}

// Tracker gives and asks for support. It is safe for concurrent use.
type Tracker struct {
	cfg       Config
	view      atomic.Pointer[View]
	congested atomic.Bool

	mu        sync.Mutex
	peers     map[base.NodeID]*peer
	known     []*peer // in order of id
	lastEpoch uint64
	unreached []base.NodeID // see Caveats
	stale     []*peer       // the view lacks something of these
	changed   bool          // ... that is worth a rise of Changes
	pressing  bool          // ... or that gateways should see at once
	viewAt    time.Duration // see viewIsDue
	// In a large cluster, such changes of passive peers gather until a time.
	passiveChanged      bool
	passiveChangeAt     time.Duration
	tickedAt, stalledAt time.Duration // see noteStall
	congestedUntil      time.Duration
	schedule
	posting
}

type peer struct {
	Peer
	node    base.NodeID
	stale   bool
	sharing int // calls of Partner, less those of Part
	pinging
	flaps      flaps
	prompt     bool          // it has answered promptly since its last break
	answered   time.Duration // when the newest ping that it has answered was sent
	echo       time.Duration // its clock, in that answer
	lowest     time.Duration // round trip since RoundTrip was last renewed
	gossipedAt time.Duration // its clock, when it said what Gossip has
	checkedAt  time.Duration // when it was last pinged because of an alarm
	missedAt   time.Duration // when this node, as a relay, last hurried an alarm about it
	calledAt   time.Duration // see callBack
	callPause  time.Duration
	samples    int
	givenUntil base.Timestamp
}

// New returns a tracker that knows no peers yet.
func New(cfg Config) *Tracker {
	// Epochs start at random, so that those of two runs never meet.
	t := &Tracker{cfg: cfg, peers: map[base.NodeID]*peer{}, lastEpoch: cfg.Host.Random() >> 24}
	t.view.Store(&View{Peers: map[base.NodeID]Peer{}})
	return t
}

// Start pings until ctx is done.
func (t *Tracker) Start(ctx context.Context) { host.Every(ctx, t.cfg.Host, tickEvery, t.tick) }

// View returns the peers as they were at most longestView ago. An old view errs on the safe side: it shows
// a promise that has lapsed, or less support than there is.
func (t *Tracker) View() *View { return t.view.Load() }

// Canvass pings every live peer, and returns once each has answered or no longer counts as live. The view then shows
// how they were after the call began. That takes a round trip, or a little over a second if one has just died.
func (t *Tracker) Canvass(ctx context.Context) error {
	t.mu.Lock()
	began := t.cfg.Host.Now()
	for _, p := range t.members {
		p.atOnce = p.atOnce || p.Live
	}
	t.mu.Unlock()
	unheard := func(p *peer) bool { return p.Live && p.answered < began }
	for done := false; !done; {
		if err := host.Sleep(ctx, t.cfg.Host, tickEvery); err != nil {
			return err
		}
		t.mu.Lock()
		done = !slices.ContainsFunc(t.members, unheard)
		changed := t.publish()
		t.mu.Unlock()
		if changed {
			t.cfg.Changed()
		}
	}
	return ctx.Err()
}

// Caveats returns what this node's pongs say of it.
func (t *Tracker) Caveats() Caveats {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.caveats()
}

func (t *Tracker) caveats() (caveats Caveats) {
	if t.cfg.Caveats != nil {
		caveats = t.cfg.Caveats()
	}
	caveats.Unfit = !t.said.Fit
	caveats.Unreached = t.unreached
	return caveats
}

// AddActivePeer notes that this node shares ranges with another, and so must keep its support fresh.
func (t *Tracker) AddActivePeer(node base.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(node)
	p.sharing++
	if p.sharing == 1 {
		p.atOnce = true
	}
}

// RemoveActivePeer undoes one call of Partner.
func (t *Tracker) RemoveActivePeer(node base.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).sharing--
}

func (t *Tracker) peer(node base.NodeID) *peer {
	p := t.peers[node]
	if p == nil {
		p = &peer{Peer: Peer{LastLive: t.cfg.Host.Now()}, node: node, pinging: pinging{atOnce: true}}
		at, _ := slices.BinarySearchFunc(t.known, node, func(p *peer, node base.NodeID) int { return cmp.Compare(p.node, node) })
		t.peers[node], t.known = p, slices.Insert(t.known, at, p)
		t.note(p)
	}
	return p
}

// note has the next view show a change of a peer.
func (t *Tracker) note(p *peer) {
	if !p.stale {
		p.stale, t.stale = true, append(t.stale, p)
	}
}

// changePerNode spaces the rises of View.Changes for passive peers, since what follows each takes time for every node.
const changePerNode = 250 * time.Microsecond

// noteChangeIf has View.Changes rise, soon or at once.
func (t *Tracker) noteChangeIf(changed bool, p *peer) {
	if p.Watched || p.sharing > 0 || !t.usesRelays() {
		t.changed = t.changed || changed
	} else {
		t.passiveChanged = t.passiveChanged || changed
	}
}

func (t *Tracker) tick() {
	nodes := t.cfg.Nodes()
	gossip := t.cfg.Gossip()
	t.mu.Lock()
	now := t.cfg.Host.Now()
	t.noteStall(now)
	t.tickedAt = now
	t.meet(nodes)
	t.endLapsedPromises()
	t.unreached = nil
	for _, p := range t.known {
		if p.Live && p.askedAt != 0 && now > p.askedAt+silence {
			p.Live = false
			t.noteChangeIf(true, p)
			t.note(p)
		}
		if overdue := p.askedAt != 0 && now-p.askedAt > overdueAfter+p.RoundTrip; overdue != p.Overdue {
			p.Overdue = overdue
			t.pressing = t.pressing || p.Watched
			t.note(p)
		}
		if failing := p.isFailing(now); failing != p.Failing {
			p.Failing = failing
			t.note(p)
		}
		if shaky := p.flaps.onProbation(now, p.sharing > 0 && p.Given == 0); shaky != p.Shaky {
			p.Shaky = shaky
			t.changed = true
			t.note(p)
		}
		if p.Live && p.sharing > 0 {
			gossip.Links = append(gossip.Links, Link{p.node, p.RoundTrip, p.Received.Epoch != 0})
		} else if p.sharing > 0 {
			t.unreached = append(t.unreached, p.node)
		}
	}
	t.pingAll(gossip, now)
	t.passOn(now)
	if t.passiveChanged && now >= t.passiveChangeAt {
		t.changed = true
		t.passiveChanged = false
		t.passiveChangeAt = now + time.Duration(len(nodes))*changePerNode
	}
	changed := t.viewIsDue(now) && t.publish()
	t.mu.Unlock()
	if changed {
		t.cfg.Changed()
	}
}

// A view is a copy of all peers, and some pong calls for a new one at nearly every tick. So in a large cluster views
// that show no change are this far apart for each node. Support is then at most longestView older, of its Period.
const viewPerNode, longestView = 500 * time.Microsecond, 100 * time.Millisecond

func (t *Tracker) viewIsDue(now time.Duration) bool {
	if t.usesRelays() && !t.changed && !t.pressing && now < t.viewAt {
		return false
	}
	t.pressing = false
	t.viewAt = now + min(time.Duration(len(t.nodes))*viewPerNode, longestView)
	return true
}

// endLapsedPromises is the only place where a promise ends. Ranges compare epochs and read no clock, so
// none can vote while another goroutine renews the promise.
func (t *Tracker) endLapsedPromises() {
	now, ok := t.cfg.Clock.Now()
	for _, p := range t.known {
		if ok && p.Given != 0 && p.givenUntil < now.Earliest {
			p.Given = 0
			if p.sharing > 0 {
				p.flaps.lapse(t.cfg.Host.Now())
			}
			t.changed = true
			t.note(p)
		}
		lapsing := ok && p.Given != 0 && p.Overdue && p.sharing > 0 && now.Earliest.Add(lapsingFor) > p.givenUntil
		if lapsing != p.Lapsing {
			p.Lapsing = lapsing
			t.changed = true
			t.note(p)
		}
	}
}

func (t *Tracker) publish() (changed bool) {
	if len(t.stale) == 0 {
		return false
	}
	view := &View{Peers: maps.Clone(t.View().Peers), Changes: t.View().Changes}
	for _, p := range t.stale {
		view.Peers[p.node] = p.Peer
		p.stale = false
	}
	changed = t.changed
	if changed {
		view.Changes++
	}
	t.stale = t.stale[:0]
	t.changed = false
	t.view.Store(view)
	return changed
}

func (t *Tracker) send(to base.NodeID, m *message) {
	m.Past = t.cfg.Clock.Past()
	t.cfg.Network.Send(to, host.Control, host.LivenessPort, codec.Append(nil, m))
}

// Receive takes a message for host.LivenessPort.
func (t *Tracker) Receive(from base.Process, data []byte) {
	var m message
	if codec.Decode(data, &m) != nil {
		return
	}
	if len(m.Bulletins) > 0 {
		t.readBulletins(m.Bulletins)
		return
	}
	t.cfg.Clock.NotePast(m.Past)
	t.mu.Lock()
	p := t.peer(from.Node)
	now := t.cfg.Host.Now()
	if p.Incarnation != from.Incarnation {
		// Keeping Received would be safe too, as a restarted node waits out its last run's promises before it votes.
		p.Incarnation = from.Incarnation
		p.Received = Support{}
		p.echo = 0
		p.Gossip = Gossip{}
		p.gossipedAt = 0
		p.atOnce = true
		t.noteChangeIf(true, p)
	}
	t.note(p)
	if m.Pong {
		t.onPong(p, &m, now)
	} else {
		t.onPing(from, p, &m, now)
	}
	// A new view, and what follows from it, takes time for every node. When a region comes or goes, hundreds of passive
	// peers change, so they share the next tick's.
	changed := t.changed && (p.Watched || len(t.nodes) <= smallCluster) && t.publish()
	t.mu.Unlock()
	if !m.Pong {
		t.cfg.Heard(from, m.Gossip)
	}
	if changed {
		t.cfg.Changed()
	}
}

func (t *Tracker) takeGossip(p *peer, gossip *Gossip, sent time.Duration) {
	t.noteChangeIf(!gossip.sameFitness(&p.Gossip), p)
	p.Gossip = *gossip
	p.gossipedAt = sent
	t.note(p)
}

func (t *Tracker) onPing(from base.Process, p *peer, m *message, now time.Duration) {
	t.takeGossip(p, &m.Gossip, m.Sent)
	p.calling = p.calling || !p.Live // it may be back
	t.heedAlarm(m.Missing)
	if m.PassOn {
		t.gather(from, m, now)
	}
	hears := m.EchoRun == t.cfg.Self.Incarnation && m.Echo != 0 && now-m.Echo < silence
	// A promise to an earlier run is left to lapse: what that run served may not be past yet.
	if clock, ok := t.cfg.Clock.Now(); ok && hears && m.Gossip.Fit && m.Watching && (p.Given == 0 || p.GivenTo == from.Incarnation) {
		if p.Given == 0 {
			t.lastEpoch++
			p.Given = t.lastEpoch
			p.GivenTo = from.Incarnation
			t.changed = true
		}
		p.givenUntil = max(p.givenUntil, clock.Earliest.Add(t.cfg.Period()))
	}
	pong := &message{Pong: true, Sent: now, Echo: m.Sent, EchoRun: from.Incarnation}
	if p.Given != 0 && p.GivenTo == from.Incarnation {
		pong.Support = Support{p.Given, p.givenUntil}
	}
	pong.Caveats = t.caveats()
	t.send(from.Node, pong)
}

func (t *Tracker) onPong(p *peer, m *message, now time.Duration) {
	took := now - m.Echo
	if m.EchoRun != t.cfg.Self.Incarnation || m.Echo <= p.answered || took > silence {
		return
	}
	t.countBreak(p, took-p.RoundTrip, now)
	t.noteChangeIf(!p.Live || m.Support.Epoch != p.Received.Epoch, p)
	if p.echo == 0 || p.Watched && m.Sent-p.echo > silence {
		p.atOnce = true // that ping had nothing recent to echo, so earned nothing
	}
	p.Live = true
	p.LastLive = now
	p.answered = m.Echo
	p.echo = m.Sent
	p.Received = m.Support
	p.Caveats = m.Caveats
	p.onAnswer()

	// The lowest round trip is the link's own. It is renewed every few minutes, as routes change.
	p.samples++
	if p.samples == 1 || took < p.lowest {
		p.lowest = took
	}
	if p.RoundTrip == 0 || p.lowest < p.RoundTrip || p.samples == 1000 {
		p.RoundTrip = p.lowest
	}
	p.samples = p.samples % 1000
	p.Queueing = took - p.RoundTrip
}
