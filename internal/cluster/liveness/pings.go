package liveness

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// A node watches its active peers, and the next few nodes by id, so that one without ranges has watchers too. All
// others are passive peers, which it pings in a slow round. What happens between two rounds is told by whoever knows:
//
//	n1 watches n2, which is late   -->  n1 pings everyone: "n2 is missing"  -->  each pings n2, and judges for itself
//	n2 has news of its own         -->  n2 pings everyone, for a while
//
// So no node counts as dead on another's word, and an idle one sends as much among 1,000 as among 25. In a large
// cluster, "everyone" is reached through relays: see bulletins.go.
const (
	pingEvery    = 200 * time.Millisecond // to those that it watches
	smallCluster = 10                     // in which all are watched
	neighbours   = 2

	// A round of the passive peers takes this long for each node. It also brings them Gossip.Finished, and they keep
	// outcomes until it does, so while that rises a round takes no more than finishedEvery.
	roundPerNode, finishedEvery = 50 * time.Millisecond, 5 * time.Second
	// A passive peer under suspicion need only be missed by the time that its leases have moved. Beyond 150 nodes a
	// round in a hurry takes longer than that, to keep a node's pings near 250 a second.
	pingWhenSuspected, hurriedPerNode = 600 * time.Millisecond, 4 * time.Millisecond
	// lateAfter is how long a watched node's answer may take before everyone is told.
	lateAfter = 400 * time.Millisecond
	// overdueAfter is how long it may take before gateways hold their calls to that node back. A mistake costs little,
	// as those calls would have waited for the node anyway.
	overdueAfter = 200 * time.Millisecond
	// failingAfter is how long a passive peer's answer may take before a detour to it is looked for. That leaves time to
	// find one, and most stalls of a slow node are shorter.
	failingAfter = 450 * time.Millisecond
	// passivePeersPerTick spreads a round of 1,000 over half a second.
	passivePeersPerTick = 50
	// A ping to a peer that is not live mostly needs a new connection, which costs ten times as much. Beyond
	// fewStrangers of those, only strangersPerTick are pinged, or nodes that start together would swamp each other.
	fewStrangers, strangersPerTick = 150, 3
)

// schedule is what decides, for all peers, when they are pinged.
type schedule struct {
	nodes      []base.NodeID
	members    []*peer // the others, from the next id on and round to the one before
	said       Gossip
	hurryUntil time.Duration
	routineAt  time.Duration // of the slow round's last ping
	alarmAt    time.Duration // the earliest for the next
	alarm      []base.NodeID // who was missing at the last
	strangers  int           // the recent pings that count against fewStrangers
	nextInLine int           // the first of the members that a congested node may ping in the next tick
}

// pinging is the same for one peer.
type pinging struct {
	pingedAt time.Duration
	askedAt  time.Duration  // of the first ping since its last answer, or zero
	finished base.Timestamp // as last told to it

	// Reasons for the next ping.
	atOnce    bool
	suspected bool // something here waits for it
	rumoured  bool // an alarm has named it
	calling   bool // it has been heard of, though it is not live or is another run
	relays    bool // it is to pass a bulletin on

	unwarned bool // it has not been told of the last alarm
	reported bool // it has been named as missing, and has not answered since
}

// Suspect has a passive peer pinged soon. It is for whoever waits on one, since the link between two passive peers can
// fail without any watcher noticing.
func (t *Tracker) Suspect(node base.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peer(node).suspected = true
}

func (t *Tracker) meet(nodes []base.NodeID) {
	if slices.Equal(nodes, t.nodes) {
		return
	}
	for _, p := range t.members {
		if _, stays := slices.BinarySearch(nodes, p.node); stays {
			continue
		}
		p.Active = false
		t.note(p)
		// It is pinged no more, and so ends as one that does not answer, even if an earlier answer is on its way.
		p.pingedAt = t.cfg.Host.Now()
		if p.askedAt == 0 {
			p.askedAt = p.pingedAt
		}
	}
	t.nodes = nodes
	t.members = t.members[:0]
	self, _ := slices.BinarySearch(nodes, t.cfg.Self.Node)
	for _, node := range slices.Concat(nodes[self:], nodes[:self]) {
		if p := t.peer(node); node != t.cfg.Self.Node {
			t.members = append(t.members, p)
		}
	}
	t.groupByRegion()
}

// pingAll sends the pings that are due.
func (t *Tracker) pingAll(gossip Gossip, now time.Duration) {
	t.watch()
	t.judgeCongestion(now)
	t.tellNews(gossip, now)
	t.raiseAlarm(now)
	if t.usesRelays() {
		t.postIfDue(now)
	}
	t.strangers = max(t.strangers-strangersPerTick, 0)
	passive, mostPassive, first := 0, passivePeersPerTick, 0
	if t.Congested() { // they take turns, since the first few may always be due
		mostPassive, first = 1, t.nextInLine
	}
	t.nextInLine = 0
	for i, p := range t.members {
		switch {
		case p.relays:
		case !p.isDue(now, t.interval(p, now), t.hurriedRound()):
			continue
		case p.Watched:
		case i < first || passive == mostPassive || !p.Live && t.strangers == fewStrangers:
			continue
		default:
			passive++
			t.nextInLine = i + 1
			if !p.Live && t.usesRelays() {
				t.strangers++
			}
		}
		t.ping(p, gossip, now)
	}
}

// isDue reports whether a peer should be pinged. Alarms about it are checked only so often, since in an overload they
// never end, and each makes every node ping.
func (p *peer) isDue(now, interval, betweenChecks time.Duration) bool {
	needsCheck := p.rumoured && p.Live && now >= max(p.pingedAt+pingWhenSuspected, p.checkedAt+betweenChecks)
	return p.atOnce || needsCheck || now >= p.pingedAt+interval
}

// isFailing gives Peer.Failing. A slow node is overdue for everyone, so only the few that watch it act on that.
func (p *peer) isFailing(now time.Duration) bool {
	return p.Live && p.Overdue && (p.Watched || now-p.askedAt > failingAfter)
}

func (t *Tracker) ping(p *peer, gossip Gossip, now time.Duration) {
	m := &message{Sent: now, Echo: p.echo, EchoRun: p.Incarnation, Gossip: gossip, Watching: p.Watched, PassOn: p.relays}
	if p.unwarned {
		m.Missing = t.alarm
	}
	t.send(p.node, m)
	if p.Live && now-p.pingedAt >= t.round() {
		t.routineAt = now
	}
	if p.rumoured {
		p.checkedAt = now
	}
	p.pinging = pinging{pingedAt: now, askedAt: p.askedAt, finished: gossip.Finished.Below, reported: p.reported}
	if p.askedAt == 0 {
		p.askedAt = now
	}
}

func (t *Tracker) watch() {
	wanted := neighbours
	for _, p := range t.members {
		neighbour := wanted > 0 && p.Live
		if neighbour {
			wanted--
		}
		partner := p.sharing > 0
		watched := neighbour || partner || len(t.nodes) <= smallCluster
		if partner != p.Active || watched != p.Watched {
			p.Active = partner
			p.Watched = watched
			t.note(p)
		}
	}
}

// tellNews hurries the round while this node's gossip changes. The directory needs two pings to notice a lost
// batch and one more to ask for it, and any of them may be lost too.
func (t *Tracker) tellNews(gossip Gossip, now time.Duration) {
	sameLinks := slices.EqualFunc(gossip.Links, t.said.Links, func(a, b Link) bool { return a.Node == b.Node })
	sameRanges := gossip.Published == t.said.Published && slices.Equal(gossip.Unreported, t.said.Unreported)
	if !sameLinks || !sameRanges || !gossip.sameFitness(&t.said) || gossip.Membership != t.said.Membership {
		t.hurry(now)
	}
	t.said = gossip
}

func (t *Tracker) hurry(now time.Duration) {
	t.hurryUntil = now + 5*t.hurriedRound()
	t.unposted = true
}

// raiseAlarm tells everyone of the watched nodes that are late.
func (t *Tracker) raiseAlarm(now time.Duration) {
	if now < t.alarmAt {
		return
	}
	var missing []base.NodeID
	for _, p := range t.members {
		if p.Watched && !p.reported && p.answered != 0 && p.askedAt != 0 && now-p.askedAt > lateAfter+p.RoundTrip {
			p.reported = true
			missing = append(missing, p.node)
		}
	}
	if len(missing) == 0 {
		return
	}
	t.alarm, t.alarmAt = missing, now+t.hurriedRound()
	if t.usesRelays() {
		t.alarmAt = now + pingWhenSuspected
		t.post(now)
		t.post(now) // in case one relay is lost too
	}
	for _, p := range t.members {
		if p.Watched || p.relays || !t.usesRelays() {
			p.unwarned = true
			p.atOnce = p.atOnce || !p.Watched
		}
	}
}

func (t *Tracker) heedAlarm(missing []base.NodeID) {
	for _, node := range missing {
		if p := t.peers[node]; p != nil {
			p.rumoured = true
		}
	}
}

func (t *Tracker) round() time.Duration {
	return max(pingWhenSuspected, time.Duration(len(t.nodes))*roundPerNode)
}

func (t *Tracker) hurriedRound() time.Duration {
	return max(pingWhenSuspected, time.Duration(len(t.nodes))*hurriedPerNode)
}

// interval returns how long after its last ping a peer is due the next.
func (t *Tracker) interval(p *peer, now time.Duration) time.Duration {
	round := t.round()
	switch {
	case p.Watched || p.calling:
		return pingEvery
	case p.Live && (p.suspected || p.askedAt != 0):
		return pingWhenSuspected
	case t.usesRelays() && p.Live && t.routineAt == now: // one for each tick, or the round would come in a burst
		return 2 * round
	case t.usesRelays() && p.Live:
		return round
	case t.usesRelays(): // the longer it is away, the less often. If it comes back, it says so
		return min(max(p.pingedAt-p.askedAt, t.hurriedRound()), round)
	case !p.Live || now < t.hurryUntil:
		return t.hurriedRound()
	case p.finished != t.said.Finished.Below:
		return min(round, max(finishedEvery, t.hurriedRound()))
	}
	return round
}

// onAnswer starts the wait for a peer's next answer, if a later ping is already on its way.
func (p *peer) onAnswer() {
	p.askedAt = 0
	p.reported = false
	if p.pingedAt > p.answered {
		p.askedAt = p.pingedAt
	}
}
