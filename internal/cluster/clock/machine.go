package clock

import (
	"fmt"
	"time"

	"regionfast/internal/base"
)

const (
	// Bounds widen by 2*Drift, so polling this often adds at most half a millisecond to the width.
	pollPeriod = 250 * time.Millisecond
	// In a cluster above largeCluster nodes the period doubles: 2,000 polls a second for each time server at 1,000
	// nodes.
	largeCluster = 250
	// busyPeriod is for the few nodes that are starting a time server or moving a seat.
	busyPeriod = 100 * time.Millisecond
	// scouts is how many members a node without time asks, each period, in case its holders are out of date.
	scouts = 3
)

// A machine is one process's part in keeping time. It has no I/O, clock or task: each method takes
// the monotonic time, which never falls, and leaves its effects in out. Whenever durable differs
// from stored, the caller is to store it and then call saved.
type machine struct {
	self base.Process
	host uint64 // see Config.Machine
	durable
	stored   durable
	views    views
	contacts map[base.NodeID]contact // of nodes that poll this one or answer it
	reading  reading
	scouted  int
	checks   checks // see pauses.go
	setbacks setbacks
	naming   naming // see hub.go
	members  []Node // as of the last tick

	loans       loans
	loansAbroad loansAbroad
	// knowsRegions says that the cluster's version has version.LoansAbroad.
	knowsRegions bool
	// borrowsFrom is just after the last poll that did not say that this node borrows.
	borrowsFrom time.Duration

	confirmed bool     // see boots.go
	bid       boot     // see outbid
	unreached []string // see noteUnreached

	seats       [Seats]seat
	counter     counter
	seatedIn    clockEpoch    // the last in which this process inherited a seat
	steadyUntil time.Duration // an exact reading may be in use, so the counter must not slew
	cold        coldStart

	health     [Seats]health
	wish       moves
	wishAfter  time.Duration
	candidates []candidate // reused
	leaving    bool

	out effects
}

type effects struct {
	sends      []envelope
	notes      []string      // for the log
	lostTime   time.Duration // the least that a pause has taken which has just been noticed, or zero
	newReading bool
	outdated   bool // the disk has been found to be an older copy
	pollNow    bool // call tick without waiting for the period to end
}

type envelope struct {
	to      base.NodeID
	message message
}

func newMachine(self base.Process, stored durable) *machine {
	m := &machine{self: self, durable: stored, stored: stored, contacts: map[base.NodeID]contact{}}
	m.loansAbroad.byProcess = map[base.Process]loanAbroad{}
	return m
}

func (m *machine) note(format string, args ...any) {
	m.out.notes = append(m.out.notes, fmt.Sprintf(format, args...))
}

// running reports whether this node hears three time servers.
func (m *machine) running(now time.Duration) bool { return m.views.speaking(now).size() >= majority }

// tick does the regular work, and returns how long to wait before the next.
func (m *machine) tick(now time.Duration, members []Node) time.Duration {
	m.members = members
	m.advance(now)
	running := m.running(now)
	if running {
		m.cold.proposeAt = 0
		m.cold.forced = false
		m.outbid(now)
		if !m.sure() {
			for i, t := range m.holders {
				m.sureFrom[i] = t.generation + 1
			}
		}
	} else {
		m.wish = moves{}
		for i := range m.health {
			m.health[i] = freshHealth(now)
		}
		m.startCold(now, members)
	}
	if m.speaking() != 0 {
		if running {
			m.reconsider(now, members)
		}
		m.chooseWitnesses(now, members)
		m.keep(now)
	}
	m.advance(now)
	m.poll(now, members, running)
	m.out.pollNow = false

	switch own := m.heldBy(m.self.Node); {
	case own != m.speaking() || own != 0 && !running || m.wish != moves{} || m.cold.forced:
		return busyPeriod
	case len(members) > largeCluster && own == 0:
		return 2 * pollPeriod
	}
	return pollPeriod
}

// newPoll returns a poll, which the caller must send.
func (m *machine) newPoll(now time.Duration) message {
	poll := message{run: m.self.Incarnation, asked: now, servers: m.stored.serverTable, fit: m.fit(now),
		boot: m.stored.boot, bootsDigest: m.stored.boots.digest(), machine: m.host}
	m.checks.polledAt = now
	poll.borrows = m.knowsRegions && m.running(now)
	if m.knowsRegions && !poll.borrows {
		m.borrowsFrom = now + 1
	}
	if m.bid.after(poll.boot) {
		poll.boot = m.bid
	}
	return poll
}

func (m *machine) poll(now time.Duration, members []Node, running bool) {
	poll := m.newPoll(now)
	ask := func(node base.NodeID) {
		if node != 0 && node != m.self.Node {
			m.out.sends = append(m.out.sends, envelope{node, poll})
		}
	}
	for i, t := range m.holders {
		if m.heldBy(t.node)&(1<<i-1) == 0 { // once for each node
			ask(t.node)
		}
	}
	if running {
		return
	}
	for _, node := range m.formerServers(now) {
		ask(node)
	}
	n := min(scouts, len(members))
	if m.cold.forced || m.heldBy(m.self.Node) != 0 && (m.crowded() || m.heldByRemoved(members) != 0) {
		n = len(members) // see coldQuorum
	}
	for range n {
		m.scouted++
		if member := members[(int(m.self.Node)+m.scouted)%len(members)]; !member.Removed && m.heldBy(member.ID) == 0 {
			ask(member.ID)
		}
	}
}

func (m *machine) fit(now time.Duration) bool {
	t, ok := m.reading.at(now)
	return ok && t.Latest < m.stored.ceiling && m.stored.sure() && !m.leaving
}

// receive takes a poll or a reply, which it may keep.
func (m *machine) receive(now time.Duration, from base.Process, msg *message) {
	m.learnBoots(from.Node, msg)
	changed := m.learn(now, &msg.servers)
	c := m.contacts[from.Node]
	switch {
	case !msg.isReply && (m.keepsWaiting(now, from, msg) || m.withholdsLoan(now, from)):
	case !msg.isReply:
		c.noteFit(now, msg.fit)
		reply := m.answer(now, from, msg.run, msg.asked)
		m.lend(from, &c, msg, &reply)
		if msg.bootsDigest != m.stored.boots.digest() {
			reply.boots = m.stored.boots
		}
		m.out.sends = append(m.out.sends, envelope{from.Node, reply})
	case msg.run == m.self.Incarnation && msg.asked <= now && now < msg.asked+expiry:
		if c.reply == nil || m.setbacks.epoch != m.epoch {
			m.setbacks.lentBefore = max(m.setbacks.lentBefore, msg.lentAbroad)
		}
		if c.reply == nil || now-msg.asked < c.quickest {
			c.quickest = now - msg.asked
		}
		if c.reply == nil || msg.asked >= c.reply.asked {
			c.reply = msg
		}
		m.observe(now, from, msg)
		m.accept(now, msg)
		changed = true
	}
	m.contacts[from.Node] = c
	if changed {
		m.advance(now)
	}
}

// saved takes note that d is on the disk.
func (m *machine) saved(now time.Duration, d durable) {
	if d.heldBy(m.self.Node) != 0 && (d.epoch != m.stored.epoch || d.holders != m.stored.holders) {
		m.out.pollNow = true // polls spread the news
	}
	if d.boot != m.stored.boot {
		m.out.pollNow = true
	}
	if d.boot != m.boot {
		d.memory = memory{} // the disk was found to be old while this was being stored
	}
	m.stored = d
	m.advance(now)
}

// learn merges another node's server table, and reports whether the clock epoch or a holder has changed.
func (m *machine) learn(now time.Duration, r *serverTable) (changed bool) {
	if r.epoch.after(m.epoch) {
		m.enter(now, r.epoch)
		changed = true
	}
	for i, t := range r.holders {
		if t.after(m.holders[i]) {
			m.appoint(now, i, t)
			changed = true
		}
		m.former[i] = m.lineageWith(r, i)
	}
	m.ceiling = max(m.ceiling, r.ceiling)
	return changed
}

// enter leaves the present clock epoch for a later one.
func (m *machine) enter(now time.Duration, e clockEpoch) {
	m.epoch = e
	for i := range m.seats {
		m.leaveSeat(i)
	}
	m.cold = coldStart{notBefore: now + coldStartTimeout, forced: m.cold.forced && m.cold.giveUpAt == 0}
	m.wish = moves{}
	m.out.pollNow = true
}

func (m *machine) answer(now time.Duration, poller base.Process, run uint32, asked time.Duration) message {
	reply := message{
		run: run, asked: asked, servers: m.stored.serverTable, memory: m.stored.memory, isReply: true,
		speaking: m.speaking(), running: m.running(now), leaving: m.leaving,
		boot: m.stored.boot, pollerBoot: m.stored.boots.of(poller.Node), holderBoots: m.stored.holderBoots(),
		confirmed: m.confirmed, waiting: m.waiting(), machine: m.host,
	}
	if reply.speaking != 0 {
		reply.counter, reply.invited = m.counter.at(now), m.invitations(poller)
		reply.named, reply.pledged = m.nameWitnesses(now)
		if m.knowsRegions {
			reply.lentAbroad = m.loansAbroad.until
		}
		if m.stored.holders == m.holders {
			reply.wish = m.wish
		}
	}
	return reply
}

// observe files an unexpired reply under each seat that its sender holds.
func (m *machine) observe(now time.Duration, from base.Process, reply *message) {
	for i, t := range m.holders {
		v := &m.views[i]
		if t.node != from.Node || reply.asked < v.reply.asked {
			continue
		}
		next := view{reply: *reply, run: from.Incarnation}
		m.health[i].answered = now
		if reply.servers.holders[i] == t && reply.speaking.has(i) && reply.servers.epoch == m.epoch && m.mayRelyOn(reply) {
			m.combine(now, v, &next, from.Node)
			if v.quickest != 0 && reply.asked < m.checks.noticedAt { // its trip may span the pause, and seem too short
				next.quickest = v.quickest
			}
			next.speaking = true
			if reply.counter < reply.servers.ceiling {
				m.health[i].worked = now
			}
		}
		*v = next
	}
}

// combine gives a seat's next view the bounds of its reply, and of the earlier ones unless a clock has lost time.
func (m *machine) combine(now time.Duration, v, next *view, from base.NodeID) {
	b := boundsOf(next.reply.counter, next.reply.asked, now)
	next.bounds = b
	next.since = now
	next.confirmed = next.reply.asked
	next.quickest = b.high.Sub(b.low)
	if v.quickest != 0 { // by a congested trip alone, each quicker reply would look like a shift
		next.quickest = min(next.quickest, v.quickest)
	}
	if !v.speaks(now) || v.reply.asked < m.checks.noticedAt {
		return
	}
	both, ahead := v.tighten(b)
	switch {
	case ahead > 0:
		m.noticePause(now, ahead)
	case ahead < 0:
		m.note("the clock of node %d, which keeps time, has lost at least %v", from, -ahead)
		m.setbacks.suspected = true
	case v.hasShifted(b):
		m.note("node %d's time is well ahead of what this node expected, so it asks for the time anew", from)
		m.suspectPause(now)
	default:
		next.bounds = both
		next.since = v.since
		next.quickest = v.quickestWith(b)
		if v.hasFallenBack(b) {
			next.bounds.low = b.low
			m.setbacks.suspected = true
		}
		if v.confirms(b, m.contacts[from].quickest) {
			break
		} else if next.reply.asked > v.confirmed+confirmWithin {
			next.bounds.high = b.high
		} else {
			next.confirmed = v.confirmed
		}
	}
}

// advance does whatever the latest input has made possible, and renews the reading.
func (m *machine) advance(now time.Duration) {
	m.confirmed = m.confirmed || m.running(now)
	if m.borrowsFrom > m.checks.polledAt && m.running(now) {
		m.out.pollNow = true
	}
	if own := m.heldBy(m.self.Node); own != 0 {
		m.observeSelf(now)
		m.grantWish(now)
		for i, t := range m.holders {
			if t.node == m.self.Node {
				m.takeSeat(now, i)
			}
		}
		if m.speaking() != m.views.speaking(now)&own {
			m.observeSelf(now)
		}
	}
	if m.speaking().size() >= majority {
		m.counter.steer(now, 0)
		m.steadyUntil = now + expiry
		t := m.counter.at(now)
		m.reading = reading{exact: true}
		m.reading.spans[0] = span{bounds: bounds{now, t, t}, ceiling: m.stored.ceiling, until: m.steadyUntil}
	} else {
		m.reading = m.views.reading(now, m.usable(now))
	}
	m.settleSuspicion(now)
	m.watchForSetback(now)
	m.out.newReading = true

	c := m.contacts[m.self.Node]
	c.noteFit(now, m.fit(now))
	m.contacts[m.self.Node] = c
}

// observeSelf polls this node's own time servers, which takes no time.
func (m *machine) observeSelf(now time.Duration) {
	reply := m.answer(now, m.self, m.self.Incarnation, now)
	m.observe(now, m.self, &reply)
}
