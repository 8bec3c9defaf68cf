package directory

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

const (
	batchEvery = 20 * time.Millisecond
	// A batch is a packet to every node, and is followed by several rounds of pings. So in a cluster of more than
	// fewNodes, changes that no request depends on wait for other news, or for this long for each node.
	fewNodes, minorNewsPerNode = 10, 200 * time.Millisecond
	// recheckEvery spaces the questions of Withdrawn to one publisher, whose answer may be megabytes.
	recheckEvery = 5 * time.Second
	// When a relay is late, each of its nodes misses every publisher. So after its first questionsAtOnce about gaps, a node
	// sends only one in each questionEvery. A gap that it passes over shows again with the publisher's next ping.
	questionsAtOnce, questionEvery = 100, 40 * time.Millisecond
	// A congested node spaces its batches and bundles, and its questions, by these.
	congestedBatchEvery, congestedQuestionEvery = 500 * time.Millisecond, time.Second
	// Among more than manyNodes, a gap is most often a late relay's. Probing a link takes two dozen large messages, so
	// there a publisher counts as unanswered only once it has not answered a sounding.
	manyNodes = 64
)

// Config is what a Directory needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Nodes   func() []base.NodeID
	Learned func(*Entry) // called for each new entry of another node

	Routes     func() Routes
	Neighbours func() []base.NodeID // the other nodes of this one's region

	Unanswered func(base.NodeID) // if not nil, called while a node has sent changes that do not arrive
	Congested  func() bool       // if not nil, see liveness.Tracker.Congested
}

// Directory is a Map that keeps itself up to date.
type Directory struct {
	Map
	cfg  Config
	wake host.Signal

	unapplied inbox
	unrelayed inbox

	ownCurrent int // the length of own after trimOwn, which only the sending task calls

	mu          sync.Mutex
	unsent      []Entry
	urgent      bool                          // some of those are more than minor
	unsentSince time.Duration                 // when the first of them was published
	own         []*Entry                      // what this node has published, in order, with some that has been replaced
	askedAt     map[base.NodeID]time.Duration // see directFor

	// Pings use these, and so must never wait for the map, which in a storm of changes has a long queue.
	changes        atomic.Uint64 // published here; raised under mu
	sent           atomic.Uint64 // of those
	sourcesMu      sync.Mutex
	sources        map[base.NodeID]*source
	unreported     unreported    // by this node
	questionsUntil time.Duration // by when the questions so far would have been sent, at their pace
}

// source is how much of a publisher's changes this node has.
type source struct {
	run    uint32
	have   uint64
	known  uint64 // what its last ping said that there is
	had    uint64 // have, at that time
	asks   uint64 // so far
	asking bool   // the answer to the last may be on its way

	sounded bool // nothing has come since the last sounding

	unreported        unreported
	unreportedEarlier []base.NodeID // by its last run

	// The rest is for Withdrawn.
	recheckAt time.Duration   // when it may ask again, or zero if it has never asked
	checked   uint64          // how many changes the last whole answer covered
	repeated  map[uint64]bool // those of them that were still current
}

// batch holds what is current of the changes in (After, Through], or asks for all after After.
//
// A batch that is missed is most often only late, and sending it twice would make the queue longer still. So a
// node first sounds the publisher, whose empty answer waits in the same queue, and shows a gap if there is one.
// Likewise it asks again only if a sounding that followed its last question still shows one: an answer may be megabytes.
type batch struct {
	Ask, Sound     bool
	After, Through uint64
	Asks           uint64 // in a sounding and its answer: how often the node had asked, plus one
	Entries        []Entry

	Relay  bool       // the receiver is to pass it on to its region
	Bundle []delivery // the batches that a relay passes on; nothing else is set
}

func (b *batch) Code(c *codec.Coder) {
	c.Bool(&b.Ask)
	c.Bool(&b.Sound)
	codec.Uint(c, &b.Asks)
	codec.Uint(c, &b.After)
	codec.Uint(c, &b.Through)
	codec.Slice(c, &b.Entries, (*Entry).Code)
	c.Bool(&b.Relay)
	codec.Slice(c, &b.Bundle, (*delivery).Code)
}

// New returns an empty directory.
func New(cfg Config) *Directory {
	return &Directory{
		cfg: cfg, wake: cfg.Host.NewSignal(), sources: map[base.NodeID]*source{},
		unapplied: inbox{filled: cfg.Host.NewSignal()}, unrelayed: inbox{filled: cfg.Host.NewSignal()},
		askedAt: map[base.NodeID]time.Duration{},
	}
}

// Start sends batches, and applies those that are delivered, until ctx is done.
func (d *Directory) Start(ctx context.Context) {
	d.cfg.Host.Go(func() { d.applyInbox(ctx) })
	d.cfg.Host.Go(func() { d.relay(ctx) })
	d.cfg.Host.Go(func() {
		for ctx.Err() == nil {
			if wait := d.untilDue(); wait > 0 {
				d.wake.Wait(ctx, wait)
				continue
			}
			d.flush()
			host.Sleep(ctx, d.cfg.Host, d.batchPause())
		}
	})
}

func (d *Directory) isCongested() bool { return d.cfg.Congested != nil && d.cfg.Congested() }

// batchPause returns the least time from one batch, or one bundle, to the next.
func (d *Directory) batchPause() time.Duration {
	if d.isCongested() {
		return congestedBatchEvery
	}
	return batchEvery
}

// Publish tells every node about a range that this one leads, or has just stopped leading.
func (d *Directory) Publish(e Entry) *Entry { return d.publish(e, true) }

// PublishMinor is Publish for an entry that differs from the last only in the range's size.
func (d *Directory) PublishMinor(e Entry) *Entry { return d.publish(e, false) }

func (d *Directory) publish(e Entry, urgent bool) *Entry {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.unsent) == 0 {
		d.unsentSince = d.cfg.Host.Now()
	}
	if len(d.unsent) == 0 || urgent && !d.urgent {
		d.wake.Notify()
	}
	d.urgent = d.urgent || urgent
	e.Publisher = d.cfg.Self
	e.Change = d.changes.Add(1)
	d.Learn(&e)
	d.unsent = append(d.unsent, e)
	d.own = append(d.own, &e)
	return &e
}

// isCurrent reports whether nothing has replaced an entry.
func (d *Directory) isCurrent(e *Entry) bool {
	latest, _ := d.Find(e.Span.Start)
	return latest == e
}

// trimOwn drops the replaced entries from d.own, once they may be half of it. Shards go on publishing meanwhile.
func (d *Directory) trimOwn() {
	own := d.ownAfter(0)
	if len(own) <= 2*d.ownCurrent {
		return
	}
	current := slices.DeleteFunc(slices.Clone(own), func(e *Entry) bool { return !d.isCurrent(e) })
	d.ownCurrent = len(current)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.own = append(current, d.own[len(own):]...)
}

// ownAfter returns what this node has published after some change. The caller must not modify it.
func (d *Directory) ownAfter(change uint64) []*Entry {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.own[sort.Search(len(d.own), func(i int) bool { return d.own[i].Change > change }):]
}

// untilDue returns how long the next batch may wait.
func (d *Directory) untilDue() time.Duration {
	nodes := len(d.cfg.Nodes())
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case len(d.unsent) == 0:
		return time.Hour
	case d.urgent || nodes <= fewNodes:
		return 0
	}
	return d.unsentSince + time.Duration(nodes)*minorNewsPerNode - d.cfg.Host.Now()
}

// Published returns how many changes have been sent, for gossip.
func (d *Directory) Published() uint64 { return d.sent.Load() }

func (d *Directory) flush() {
	d.mu.Lock()
	changes := d.changes.Load()
	b := batch{After: changes - uint64(len(d.unsent)), Through: changes, Entries: d.unsent}
	d.unsent = nil
	d.urgent = false
	d.mu.Unlock()
	if len(b.Entries) == 0 {
		return
	}
	d.broadcast(b)
	d.sent.Store(b.Through)
	d.trimOwn()
}

func (d *Directory) source(of base.Process) *source {
	s := d.sources[of.Node]
	if s == nil || s.run != of.Incarnation {
		next := &source{run: of.Incarnation}
		if s != nil {
			next.unreportedEarlier = s.unreported.after(s.have)
		}
		s = next
		d.sources[of.Node] = s
	}
	return s
}

// Heard takes what a node's Gossip has returned. A ping can overtake a batch, so it minds
// only what the ping before had already promised, and only if no batch has come in order since.
func (d *Directory) Heard(from base.Process, published uint64, unreported ...base.NodeID) {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	s := d.source(from)
	s.unreported.after(s.have)
	s.unreported.update(unreported, published)
	switch stuck := s.have < s.known && s.have == s.had; {
	case s.known == 0 && s.have < published && !s.asking:
		d.ask(from.Node, s)
	case stuck && d.mayQuestion():
		d.send(&batch{Sound: true, Asks: s.asks + 1}, from.Node)
		if d.cfg.Unanswered != nil && (s.sounded || len(d.cfg.Nodes()) <= manyNodes) {
			d.cfg.Unanswered(from.Node)
		}
		s.sounded = true
	}
	s.known = published
	s.had = s.have
}

// mayQuestion takes a turn to ask about a gap, if there is one. It needs d.sourcesMu.
func (d *Directory) mayQuestion() bool {
	now := d.cfg.Host.Now()
	ahead, every := questionsAtOnce*questionEvery, questionEvery
	if d.isCongested() {
		ahead, every = questionEvery, congestedQuestionEvery
	}
	if d.questionsUntil >= now+ahead {
		return false
	}
	d.questionsUntil = max(d.questionsUntil, now) + every
	return true
}

func (d *Directory) ask(node base.NodeID, s *source) {
	s.asks = s.asks + 1
	s.asking = true
	d.send(&batch{Ask: true, After: s.have}, node)
}

// Withdrawn reports whether an entry's publisher is known to have a newer one for its keys, which this node lacks. If
// that is not known it asks, for a later call.
//
// A node repeats only those of its entries that are still current. So if the word that it has given a lease up is
// lost, and the range's later leaseholders are gone, nothing ever replaces the old entry.
func (d *Directory) Withdrawn(e *Entry) bool {
	d.sourcesMu.Lock()
	s := d.sources[e.Publisher.Node]
	known := s != nil && s.run == e.Publisher.Incarnation
	withdrawn := known && e.Change <= s.checked && !s.repeated[e.Change]
	if now := d.cfg.Host.Now(); known && !withdrawn && now >= s.recheckAt {
		s.recheckAt = now + recheckEvery
		d.send(&batch{Ask: true}, e.Publisher.Node)
	}
	d.sourcesMu.Unlock()
	latest, _ := d.Find(e.Span.Start) // the answer may have brought the newer one
	return withdrawn && latest == e
}

// noteCurrent takes a batch that has all of a publisher's current entries, if Withdrawn has asked for one.
func (s *source) noteCurrent(b *batch) {
	if s.recheckAt == 0 || b.After > 0 || b.Through < s.checked {
		return
	}
	s.checked = b.Through
	s.repeated = make(map[uint64]bool, len(b.Entries))
	for _, e := range b.Entries {
		s.repeated[e.Change] = true
	}
}

func (d *Directory) send(b *batch, to ...base.NodeID) {
	if len(to) == 0 {
		return
	}
	message := codec.Append(nil, b)
	for _, node := range to {
		d.cfg.Network.Send(node, host.Live, host.DirectoryPort, message)
	}
}

// Receive applies a message for host.DirectoryPort, which may take long: see Deliver.
func (d *Directory) Receive(from base.Process, message []byte) {
	var b batch
	if codec.Decode(message, &b) != nil {
		return
	}
	if b.Relay {
		d.unrelayed.put(delivery{from, message})
	}
	switch sent := d.Published(); {
	case b.Ask:
		d.noteAsker(from.Node)
		d.answer(from.Node, b.After)
	case b.Sound:
		d.send(&batch{After: sent, Through: sent, Asks: b.Asks}, from.Node)
	case len(b.Bundle) > 0:
		d.applyBundle(b.Bundle)
	default:
		d.learnAll(b.Entries)
		d.count(from, &b)
	}
}

func (d *Directory) learnAll(entries []Entry) {
	for _, e := range entries { // a copy each, so that one entry does not keep its whole batch alive
		if d.Learn(&e) {
			d.cfg.Learned(&e)
		}
	}
}

// count notes how far a batch has brought this node, and asks for what it has missed before that.
func (d *Directory) count(from base.Process, b *batch) {
	d.sourcesMu.Lock()
	defer d.sourcesMu.Unlock()
	s := d.source(from)
	s.noteCurrent(b)
	s.sounded = false
	if b.After > s.have {
		if b.Asks > s.asks || !s.asking && d.mayQuestion() { // a sounding has had its turn
			d.ask(from.Node, s)
		}
	} else if b.Through > s.have {
		s.have = b.Through
		s.asking = false
	}
}

func (d *Directory) answer(to base.NodeID, after uint64) {
	b := batch{After: after, Through: d.Published()}
	for _, e := range d.ownAfter(after) {
		if d.isCurrent(e) {
			b.Entries = append(b.Entries, *e)
		}
	}
	d.send(&b, to)
}
