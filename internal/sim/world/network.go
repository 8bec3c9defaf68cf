package world

import (
	"bytes"
	"hash/crc32"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// Region is one of the five places where a process can run.
type Region int

// The regions.
const (
	USEast Region = iota
	USCentral
	USWest
	EUWest
	EUCentral
	Regions = 5
)

func (r Region) String() string {
	return [Regions]string{"us-east", "us-central", "us-west", "eu-west", "eu-central"}[r]
}

// RoundTrip is the time between two regions and back, without jitter. Each way takes half.
func RoundTrip(a, b Region) time.Duration {
	const local = 100 * time.Microsecond
	return local + time.Duration(roundTripMillis[a][b])*time.Millisecond
}

var roundTripMillis = [Regions][Regions]int{
	{0, 30, 65, 70, 90},
	{30, 0, 40, 95, 115},
	{65, 40, 0, 130, 150},
	{70, 95, 130, 0, 30},
	{90, 115, 150, 30, 0},
}

// selfDelay is how long a node's message to itself takes. Conditions and cuts spare those.
const selfDelay = 5 * time.Microsecond

// Message is a message on its way.
type Message struct {
	From  base.Process
	To    base.NodeID
	Class host.Class
	Port  host.Port
	Data  []byte // Intercept must neither change nor keep it
}

// Fate is what Intercept decides for a message. The zero Fate leaves it alone.
type Fate struct {
	Drop   bool
	Delay  time.Duration // it takes this much longer, and may be overtaken
	Repeat time.Duration // if positive, a copy arrives this much later, as when a sender retries
}

// Cut is what a link does to its messages.
type Cut uint8

// The kinds of cut.
const (
	Open Cut = iota
	Drop     // messages are lost, as when connections break
	Hold     // messages arrive, in order, when the cut heals, as when connections outlast it
)

// Links are the limits of each direction between two nodes. A zero is no limit.
type Links struct {
	BytesPerSecond int64             // shared equally by the classes that have something to send
	MaxMessage     int               // a longer message is dropped
	MaxQueued      [host.Classes]int // with so many bytes yet to be sent, further messages are dropped
}

// A node is an address. It outlasts its processes.
type node struct {
	index   int
	region  Region
	process *Process
	links   []*link // to other nodes, by index; nil until used
}

// A link is one direction between two nodes.
type link struct {
	to          *node
	cut         Cut
	held        []*event
	unhurried   []Message // not yet sent: see World.HoldsUnhurried
	releases    int       // how often those have been sent
	lastArrival [host.Classes]time.Duration
	sentBy      [host.Classes]time.Duration // when the last byte that is queued will have left
	breaks      [host.Classes]uint64        // messages that have been dropped
}

// transmit queues a message, and returns when its last byte leaves. It returns false if the message is dropped.
func (l *link) transmit(limits Links, now time.Duration, class host.Class, size int) (time.Duration, bool) {
	if limits.MaxMessage > 0 && size > limits.MaxMessage {
		return now, false
	} else if limits.BytesPerSecond == 0 {
		return now, true
	}
	sharers := 1
	for other, sentBy := range l.sentBy {
		if host.Class(other) != class && sentBy > now {
			sharers++
		}
	}
	rate := float64(limits.BytesPerSecond) / float64(sharers)
	start := max(now, l.sentBy[class])
	if limit := limits.MaxQueued[class]; limit > 0 && (start-now).Seconds()*rate >= float64(limit) {
		return now, false
	}
	l.sentBy[class] = start + time.Duration(float64(size)/rate*float64(time.Second))
	return l.sentBy[class], true
}

func (w *World) node(id base.NodeID) *node {
	n := w.nodes[id]
	if n == nil {
		n = &node{index: len(w.nodes)}
		w.nodes[id] = n
	}
	return n
}

func (n *node) linkTo(to *node) *link {
	for len(n.links) <= to.index {
		n.links = append(n.links, nil)
	}
	if n.links[to.index] == nil {
		n.links[to.index] = &link{to: to}
	}
	return n.links[to.index]
}

// CutOneWay sets what happens to messages from some nodes to others, those in flight too. It holds
// for the nodes' later runs, and for nodes not yet started. Open heals.
func (w *World) CutOneWay(from, to []base.NodeID, cut Cut) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				w.setCut(w.node(a).linkTo(w.node(b)), cut)
			}
		}
	}
}

// Partition is CutOneWay in both directions.
func (w *World) Partition(a, b []base.NodeID, cut Cut) {
	w.CutOneWay(a, b, cut)
	w.CutOneWay(b, a, cut)
}

// IsOpen reports whether messages from one node reach another.
func (w *World) IsOpen(from, to base.NodeID) bool { return w.node(from).linkTo(w.node(to)).cut == Open }

// Heal opens every link.
func (w *World) Heal() {
	byIndex := make([]*node, len(w.nodes))
	for _, n := range w.nodes {
		byIndex[n.index] = n
	}
	for _, n := range byIndex {
		for _, l := range n.links {
			if l != nil {
				w.setCut(l, Open)
			}
		}
	}
}

func (w *World) setCut(l *link, cut Cut) {
	l.cut = cut
	if cut == Hold {
		return
	}
	for _, e := range l.held {
		if cut == Open {
			w.events.push(e, w.now)
		}
	}
	l.held = nil
}

// Send copies the message and sends it. Messages of one class between two nodes keep their order,
// but for the late ones. Whichever run of the node is listening when it arrives gets it.
func (p *Process) Send(to base.NodeID, class host.Class, port host.Port, data []byte) {
	if p.dead {
		return
	}
	m := Message{p.id, to, class.Carrier(), port, data}
	l := p.node.linkTo(p.w.node(to))
	if class == host.Unhurried && p.w.HoldsUnhurried && to != p.id.Node {
		p.hold(l, m)
		return
	}
	// The clock sends under its lock, and the checks that Intercept makes of a held message read the clock. A message on a
	// detour may be the clock's.
	if m.Class == host.Live && port != host.ClockPort && port != host.DetourPort {
		p.release(l)
	}
	p.transmit(l, m)
}

// Breaks implements host.Breakable. A real network loses a message only with its connection.
func (p *Process) Breaks(to base.NodeID, class host.Class) uint64 {
	return p.node.linkTo(p.w.node(to)).breaks[class]
}

// hold keeps a message until the next Live one on its link, or for host.MaxHold.
func (p *Process) hold(l *link, m Message) {
	if len(l.unhurried) > 0 && l.unhurried[0].From != p.id {
		p.release(l)
	}
	m.Data = bytes.Clone(m.Data)
	l.unhurried = append(l.unhurried, m)
	if len(l.unhurried) > 1 {
		return
	}
	releases := l.releases
	p.w.After(host.MaxHold, func() {
		if l.releases == releases && !p.dead {
			p.release(l)
		}
	})
}

// release sends the messages that a link holds. Those of an earlier run died with it.
func (p *Process) release(l *link) {
	held := l.unhurried
	l.unhurried = nil
	l.releases++
	for _, m := range held {
		if m.From == p.id {
			p.transmit(l, m)
		}
	}
}

func (p *Process) transmit(l *link, m Message) {
	w := p.w
	var fate Fate
	if w.Intercept != nil {
		fate = w.Intercept(m)
	}
	at := w.now + selfDelay
	if c := &w.Conditions; m.To != p.id.Node {
		sent, fits := l.transmit(w.Links, w.now, m.Class, len(m.Data))
		at = sent + RoundTrip(p.node.region, l.to.region)/2 + w.upTo(c.Jitter)
		if w.chance(c.Late) {
			fate.Delay += w.upTo(c.LateBy)
		}
		fate.Drop = fate.Drop || w.chance(c.Loss) || !fits
	}
	if fate.Drop || l.cut == Drop {
		l.breaks[m.Class]++
		return
	}
	at = max(at, l.lastArrival[m.Class])
	l.lastArrival[m.Class] = at
	w.post(m, l, at+fate.Delay)
	if fate.Repeat > 0 {
		w.post(m, l, at+fate.Delay+fate.Repeat)
	}
}

func (w *World) post(m Message, l *link, at time.Duration) {
	e := w.newEvent()
	m.Data = bytes.Clone(m.Data)
	e.message = m
	e.link = l
	w.events.push(e, at)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// arrive delivers a message, or keeps it, or loses it.
func (w *World) arrive(e *event) {
	m := e.message
	l := e.link
	var p *Process
	switch {
	case e.onCoreOf != nil:
		p = e.onCoreOf
		defer p.releaseCore()
	case l == nil:
		p = w.nodes[m.To].process
	case l.cut == Open:
		p = l.to.process
	case l.cut == Hold:
		l.held = append(l.held, e)
		return
	}
	if p != nil && p.paused {
		e.onCoreOf = nil
		p.inbox = append(p.inbox, e)
		return
	}
	if p != nil && p.cpu != nil && e.onCoreOf == nil {
		e.onCoreOf = p
		p.claimCore(e, p.cpu.PerMessage)
		return
	}
	w.freeEvent(e)
	if p != nil && !p.dead && p.receiver != nil {
		w.record("message", p, uint64(m.From.Node)<<40|uint64(m.Port)<<32|uint64(crc32.Checksum(m.Data, castagnoli)))
		p.receiver(m.From, m.Port, m.Data)
		p.noticeCancelled()
	}
}
