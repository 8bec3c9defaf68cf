package replica

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/repair"
	"regionfast/internal/kv/replica/wire"
	"regionfast/internal/kv/rpc"
)

// Updates are how followers learn what has committed, and below which timestamp nothing more will.
// A shard sends each active peer one numbered stream of them, and each names only the ranges that changed:
//
//	#7  closed 100:  r3 ends at index 12
//	#8  closed 105:                          so r3, if applied up to 12, can be read at 105
//	#9  closed 110:  r3 ends at index 14     ... and at 110 once it is applied up to 14
//
// Silence about a range is a promise, so a follower that misses one trusts the stream no further, and asks
// for a new one.
//
// The closed timestamp trails the present by closeAfter. By then a transaction's two entries have committed
// everywhere, so one mention of its range says all that there is to say, and followers apply both at once.
//
// The same lists stand in for the timers of a range that is written to. Its leader is visited twice, in a batch:
//
//	prepare ... outcome arrives ... midway: it is proposed ... beforeClosing: the range is named
const (
	midwayAfter = 750 * time.Millisecond
	// routineFor is how long writes that go well can do without a whole tick, which looks at placement too.
	routineFor = 10 * time.Second
	// A range with more attempts than routineAttempts may be hot, and its whole ticks cost each of them little.
	routineAttempts = 4
	// An attempt that goes well has its outcome after two round trips, which take less than decidedWithin.
	decidedWithin = 500 * time.Millisecond

	closeAfter         = 1200 * time.Millisecond
	busyUpdateInterval = 50 * time.Millisecond
	idleUpdateInterval = 250 * time.Millisecond
)

// closing is a shard's side of its updates.
type closing struct {
	nextClosed base.Timestamp // no leader here prepares at or below it
	closed     base.Timestamp // an earlier next closed timestamp, which has been announced
	sentAt     time.Duration
	queued     []*leader
	written    []*leader // since the next closed timestamp was last raised
	waiting    []unclosed
	visited    int           // how many of those are past midway
	midwayAt   time.Duration // when the next that has any range will be, or zero
	received   []receivedAnnouncement
	peers      loop.PerPeer[closingPeer]
}

// unclosed is a next closed timestamp, and the ranges that must be named before it is announced.
type unclosed struct {
	nextClosed base.Timestamp
	at         time.Duration
	written    []*leader
}

type receivedAnnouncement struct {
	from base.Process
	*wire.Announcement
}

// closingPeer is the two streams between a shard and a peer.
type closingPeer struct {
	next    wire.Announcement // to this peer
	covered uint64            // the epoch of its support, if that reached past the last closed timestamp
	stream  *stream           // from this peer

	followers   int // of this shard's leaders; with none, there is nothing to promise it
	announcedAt time.Duration
}

type stream struct {
	run     uint32
	number  uint64
	closed  base.Timestamp
	all     bool
	askedAt time.Duration
}

// closedReplica is what a follower has been promised.
type closedReplica struct {
	stream      *stream
	term, index uint64         // the stream's promise holds once index is applied
	known       base.Timestamp // holds now
	soon        []closedAt     // earlier promises, whose index is yet to be applied
}

type closedAt struct {
	index uint64
	at    base.Timestamp
}

func (s *shard) closingWith(node base.NodeID) *closingPeer {
	return s.closing.peers.Of(s.loop.Peer(node))
}

func (c *closing) due() time.Duration {
	if len(c.queued) > 0 || len(c.waiting) > 0 && len(c.waiting[0].written)+len(c.written) > 0 {
		return c.sentAt + busyUpdateInterval
	}
	if c.midwayAt != 0 {
		return min(nextBeat(c.sentAt), max(c.midwayAt, c.sentAt+busyUpdateInterval))
	}
	return nextBeat(c.sentAt)
}

// nextBeat is the same moment in every shard, so that an idle node wakes once for all, and sends one frame.
func nextBeat(after time.Duration) time.Duration {
	return after.Truncate(idleUpdateInterval) + idleUpdateInterval
}

// queueUpdate puts the range in the next update.
func (l *leader) queueUpdate() {
	if c := &l.shard.closing; !l.updateQueued {
		l.updateQueued = true
		c.queued = append(c.queued, l)
	}
}

// deferUpdate is for ordinary traffic. It has the range named before anything that it has prepared is closed.
func (l *leader) deferUpdate() {
	if c := &l.shard.closing; !l.unclosed {
		l.unclosed = true
		c.written = append(c.written, l)
	}
}

func (l *leader) rangeUpdate() wire.RangeUpdate {
	closing := l.open() && l.covers(l.shard.closing.closed)
	return wire.RangeUpdate{
		Range: l.r.of, Term: l.r.term(), Commit: l.state.Applied, Last: l.r.raft.LastProposed(), Keep: l.r.stored.keep,
		Closing: closing,
	}
}

// nameLastSuccessors is for a leader that is about to step down because its node is sick. It named its successors as if
// its region were to be lost. The new names leave in this turn, and so arrive no later than its followers' release.
func (l *leader) nameLastSuccessors() {
	update := wire.RangeUpdate{Range: l.r.of, Term: l.r.term(), Successors: l.successors()}
	for _, f := range l.followers {
		next := &l.shard.closingWith(f.id.Node()).next
		next.Names = append(next.Names, update)
	}
	l.shard.closing.sentAt = 0
}

// revokeClosing tells a follower that this leader's silence means nothing from now on.
func (l *leader) revokeClosing(f *follower) {
	next := &l.shard.closingWith(f.id.Node()).next
	next.Names = append(next.Names, wire.RangeUpdate{Range: l.state.Descriptor.ID, Term: l.r.term()})
}

// nameAll begins a new stream for a peer. A replica that is behind has no use for a promise, and is named as it is
// handed back. So a node that is back hears of its ranges at the pace of its flows.
func (s *shard) nameAll(node base.NodeID) {
	s.closingWith(node).next.All = true
	follows := func(f *follower) bool { return f.id.Node() == node && !f.lagging }
	for _, r := range s.sorted() {
		if l := r.lead; l != nil && slices.ContainsFunc(l.followers, follows) {
			l.queueUpdate()
		}
	}
}

// recheckLeases names the ranges whose lease has stopped covering the closed timestamp, or covers it again. The
// loss of one region does that to none, and naming them all would fill every link for a while.
func (s *shard) recheckLeases() {
	s.everyLeader(tickParts, func(l *leader) {
		l.lease.ForgetEnd()
		if l.rangeUpdate().Closing != l.closes {
			l.queueUpdate()
		}
	})
}

func (s *shard) sendUpdates() {
	c := &s.closing
	if now, ok := s.cfg.Clock.Now(); ok {
		c.nextClosed = max(c.nextClosed, now.Earliest-1)
	}
	c.waiting = append(c.waiting, unclosed{c.nextClosed, s.loop.Now, c.written})
	c.written = nil
	s.visitMidway()
	for ; s.loop.Now-c.waiting[0].at >= closeAfter; c.waiting = c.waiting[1:] {
		eachLeader(c.waiting[0].written, tickParts, (*leader).beforeClosing)
		c.visited--
		c.closed = c.waiting[0].nextClosed
		c.waiting[0].written = nil
	}
	// A lease can only stop covering the closed timestamp if some node's support has.
	changed := false
	for _, peer := range s.loop.Peers() {
		p := c.peers.Of(peer)
		support := s.peers.View.Peers[peer.Node].Received
		if support.Until <= c.closed {
			support.Epoch = 0
		}
		p.covered, changed = support.Epoch, changed || support.Epoch != p.covered
	}
	if changed {
		s.recheckLeases()
	}
	for _, l := range c.queued {
		l.updateQueued = false
		if l.r.lead != l {
			continue
		}
		l.lease.ForgetEnd() // what an ended epoch gave is not watched by the loop above
		n := l.rangeUpdate()
		l.closes = n.Closing
		n.Successors = l.successors()
		for _, f := range l.followers {
			next := &s.closingWith(f.id.Node()).next
			next.Names = append(next.Names, n)
		}
	}
	c.queued = loop.Emptied(c.queued)
	c.sentAt = s.loop.Now
	for _, peer := range s.loop.Peers() {
		p := c.peers.Of(peer)
		if len(p.next.Names) == 0 && !p.next.All && (p.followers == 0 || s.loop.Now < nextBeat(p.announcedAt)) {
			continue
		}
		p.next.Number = p.next.Number + 1
		p.next.Closed = c.closed
		p.announcedAt = s.loop.Now
		if s.peers.Live(peer.Node) {
			s.loop.Send(peer.Node, &wire.Message{Kind: wire.Announce, Announcement: &p.next})
		}
		p.next.Names = p.next.Names[:0]
		p.next.All = false
		if cap(p.next.Names) > 1024 {
			p.next.Names = nil
		}
	}
}

func eachLeader(leaders []*leader, needs parts, do func(*leader)) {
	for _, l := range leaders {
		prefetch.Before(l, &l.shard)
	}
	eachWarm(leaders, func(l **leader) want { return wantOf((*l).r, needs) }, func(l **leader, _ *replica) { do(*l) })
}

func (s *shard) visitMidway() {
	c := &s.closing
	for ; s.loop.Now-c.waiting[c.visited].at >= midwayAfter; c.visited++ {
		eachLeader(c.waiting[c.visited].written, tickParts|logPart, (*leader).midway)
	}
	c.midwayAt = 0
	if i := slices.IndexFunc(c.waiting[c.visited:], func(u unclosed) bool { return len(u.written) > 0 }); i >= 0 {
		c.midwayAt = c.waiting[c.visited+i].at + midwayAfter
	}
}

// isRoutine reports whether the range is as it should be, and has nothing under way but a few commits that go well.
func (l *leader) isRoutine() bool {
	last := l.published
	whole := last != nil && last.FullyReplicated && last.Descriptor == l.state.Descriptor
	if !whole || len(l.unreported) > 0 || !l.open() {
		return false
	}
	attempts := l.txns.Attempts()
	return attempts <= len(l.deferred) || attempts <= routineAttempts && l.txns.OnTime(decidedWithin, closeAfter)
}

// tickRoutine is the part of a tick that any write calls for.
func (l *leader) tickRoutine() {
	l.proposeDeferred()
	unfinished := l.tickFollowers()
	if unfinished || slices.ContainsFunc(l.followers, func(f *follower) bool { return !f.current }) {
		l.r.tickIn(0)
	}
}

// midway proposes a range's outcomes in time for them to commit before it is named.
func (l *leader) midway() {
	switch {
	case l.r.lead != l:
	case l.isRoutine():
		l.tickRoutine()
	default:
		l.tickLeader()
	}
}

// beforeClosing has a range named whose writes are about to be closed, and ticks it while it is at hand.
func (l *leader) beforeClosing() {
	if l.r.lead != l {
		l.unclosed = false
		return
	}
	routine := l.isRoutine()
	l.tickBeforeClosing(routine)
	l.queueUpdate()
	l.unclosed = false
	last := l.r.raft.LastProposed()
	awaited := func(f *follower) bool { return f.current && f.Match() < last }
	if routine && l.txns.Attempts() > 0 {
		probe.Hit("a range stays on the lists for an attempt that is under way")
		l.deferUpdate() // their entries will need an update anyway, and its visits stand in for a timer
	} else if l.state.Applied < last || len(l.deferred) > 0 || slices.ContainsFunc(l.followers, awaited) {
		l.r.tickIn(idleTick)
	}
}

func (l *leader) tickBeforeClosing(routine bool) {
	now := l.shard.loop.Now
	if routine && now < l.routineUntil {
		l.tickRoutine()
		return
	}
	if len(l.state.Young) == 0 && l.r.stall == nil { // the leader's part does not ask again for the ticks of those
		l.r.due = 0
	}
	l.routineUntil = now + routineFor
	l.tickLeader()
}

// takeAnnouncements runs after the turn's appends have reached the log, since it looks at that.
func (s *shard) takeAnnouncements() {
	for _, a := range s.closing.received {
		p := s.closingWith(a.from.Node)
		// Skipping a repeat only saves a new stream: its number is not the next, which would end the promise below.
		if a.Announcement == nil ||
			p.stream != nil && p.stream.run == a.from.Incarnation && a.Number <= p.stream.number {
			continue
		}
		if p.stream == nil || p.stream.run != a.from.Incarnation || a.Number != p.stream.number+1 {
			p.stream = &stream{run: a.from.Incarnation, all: a.Number == 1}
		}
		s.takeNames(p, a.Names)
		p.stream.number = a.Number
		p.stream.closed = a.Closed
		p.stream.all = p.stream.all || a.All
		if !p.stream.all && (p.stream.askedAt == 0 || s.loop.Now-p.stream.askedAt > time.Second) {
			p.stream.askedAt = s.loop.Now
			s.loop.Send(a.from.Node, &wire.Message{Kind: wire.ResendUpdates})
		}
	}
	s.closing.received = loop.Emptied(s.closing.received)
}

func (s *shard) takeNames(from *closingPeer, names []wire.RangeUpdate) {
	for i := range names[:min(len(names), warmBatch)] {
		s.finder.expect(names[i].Range)
	}
	named := func(n *wire.RangeUpdate) want { return s.finder.want(n.Range, statePart|unappliedPart) }
	eachWarm(names, named, func(n *wire.RangeUpdate, r *replica) {
		if r != nil && !r.gone && r.lead == nil {
			r.onNamed(from, *n)
			r.raft.ApplyLate()
		}
	})
}

func (r *replica) onNamed(from *closingPeer, n wire.RangeUpdate) {
	if c := &r.closed; n.Term >= c.term {
		r.closedAt()
		if c.stream != nil && c.index > r.state.Applied && len(c.soon) < 16 {
			c.soon = append(c.soon, closedAt{c.index, c.stream.closed})
		}
		c.stream = nil
		c.term = n.Term
		c.index = n.Last
		if n.Closing {
			c.stream = from.stream
		}
	}
	r.voter.NameSuccessors(n.Term, n.Successors)
	if !r.raft.Running() || n.Term != r.term() || n.Commit == 0 {
		return
	}
	r.keepLogFrom(n.Keep)
	r.raft.LearnCommit(n.Term, n.Commit)
}

// closedAt returns the timestamp up to which this replica has applied every prepare that there will ever be.
func (r *replica) closedAt() base.Timestamp {
	c := &r.closed
	if repair.HasLeapt(r.state, c.term) { // what it has applied up to the leader's index may be what an unsafe recovery gave up
		return c.known
	}
	for len(c.soon) > 0 && c.soon[0].index <= r.state.Applied {
		c.known = max(c.known, c.soon[0].at)
		c.soon = c.soon[1:]
		if len(c.soon) == 0 {
			c.soon = nil // an empty list would keep its memory
		}
	}
	if c.stream != nil && c.index <= r.state.Applied {
		c.known = max(c.known, c.stream.closed)
	}
	return c.known
}

// canAnswer reports whether a follower has everything that a read must see.
func (r *replica) canAnswer(q *participant.Request) bool {
	r.raft.ApplyLate()
	reads := q.Kind == rpc.Get || q.Kind == rpc.Scan || q.Kind == rpc.Vouch
	if !reads || r.gone || q.Empty() || !q.Within(r.state.Descriptor.Span) ||
		q.Time > r.closedAt() || r.outdated(q) || r.wiped() {
		return false
	}
	span := q.Bounds()
	for _, record := range r.state.Records.All() {
		if record.Time() <= q.Time && record.Decode().Bounds().Overlaps(span) {
			return false
		}
	}
	return true
}
