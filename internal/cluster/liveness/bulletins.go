package liveness

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
)

// Under load, and above all in a failover, every node has news. If each pinged everyone, that would take the square of
// the nodes in packets. So in a large cluster a node pings only one relay in each region, which passes on what many
// nodes have said in one message:
//
//	n1 --ping--\            /--bulletins--> n8
//	n2 --ping----> relay n7 ---bulletins--> n9
//	n3 --ping--/            \--bulletins--> n10
//
// A bulletin has a node's gossip and its alarm. It makes nobody count as live or as dead, and gives no support. News is
// repeated through other relays, and the slow round of pings brings whatever is still lost.
// journal/relays.md has the measurements.
const (
	largeCluster = 64
	// A region has two relays, and one more for each so many nodes.
	nodesPerRelay = 50
	// passOnEvery spaces a relay's messages, unless it has an alarm.
	passOnEvery = 200 * time.Millisecond
	// newsPerNode spaces the bulletins of a node whose gossip keeps changing, so each node reads at most 1,000 a second.
	newsPerNode = time.Millisecond
)

// bulletin is a ping at second hand.
type bulletin struct {
	From    base.Process
	Sent    time.Duration // on its clock
	Gossip  Gossip
	Missing []base.NodeID
}

func (b *bulletin) Code(c *codec.Coder) {
	c.Process(&b.From)
	codec.Uint(c, &b.Sent)
	codec.Uints(c, &b.Missing)
	b.Gossip.Code(c)
}

// posting is a node's state as the source of bulletins, and as a relay.
type posting struct {
	unposted       bool // there has been news since the last bulletin
	postedAt       time.Duration
	postedFinished base.Timestamp
	turn           int // chooses among a region's relays
	regionsReached int

	regions  [][]*peer // the other members
	home     []*peer   // those of this node's region
	gathered []bulletin
	passOnAt time.Duration
}

func (t *Tracker) usesRelays() bool {
	return len(t.nodes) > largeCluster || t.cfg.AlwaysRelays && len(t.nodes) > smallCluster
}

// groupByRegion follows a change of the members.
func (t *Tracker) groupByRegion() {
	t.regions, t.home = nil, nil
	if !t.usesRelays() {
		return
	}
	var names []string
	for _, node := range t.nodes {
		if node == t.cfg.Self.Node {
			continue
		}
		name := t.cfg.Region(node)
		if !slices.Contains(names, name) {
			names = append(names, name)
			t.regions = append(t.regions, nil)
		}
		i := slices.Index(names, name)
		t.regions[i] = append(t.regions[i], t.peer(node))
	}
	if i := slices.Index(names, t.cfg.Region(t.cfg.Self.Node)); i >= 0 {
		t.home = t.regions[i]
	}
}

func (p *peer) canRelay() bool { return p.Live && !p.Overdue }

// postIfDue has a bulletin sent in place of each round of pings that a small cluster would hurry.
func (t *Tracker) postIfDue(now time.Duration) {
	reached := 0
	for _, region := range t.regions {
		if slices.ContainsFunc(region, (*peer).canRelay) {
			reached++
		}
	}
	if reached > t.regionsReached { // its nodes may take this one for dead, and then seldom ping it
		t.hurry(now)
	}
	t.regionsReached = reached

	since := now - t.postedAt
	isNews := t.unposted && since >= max(pingWhenSuspected, time.Duration(len(t.nodes))*newsPerNode)
	isRepeat := now < t.hurryUntil && since >= t.hurriedRound()
	hasFinished := t.postedFinished != t.said.Finished.Below && since >= finishedEvery
	if isNews || isRepeat || hasFinished {
		t.post(now)
	}
}

// post has the next relay of each region pinged.
func (t *Tracker) post(now time.Duration) {
	t.unposted = false
	t.postedAt = now
	t.postedFinished = t.said.Finished.Below
	t.turn++
	for _, region := range t.regions {
		var relays []*peer
		for _, p := range region {
			if p.canRelay() && len(relays) < 2+len(region)/nodesPerRelay {
				relays = append(relays, p)
			}
		}
		if len(relays) > 0 {
			relays[(int(t.cfg.Self.Node)+t.turn)%len(relays)].relays = true
		}
	}
}

// gather takes a ping that is to be passed on.
func (t *Tracker) gather(from base.Process, m *message, now time.Duration) {
	t.gathered = append(t.gathered, bulletin{from, m.Sent, m.Gossip, m.Missing})
	isNew := func(node base.NodeID) bool {
		p := t.peers[node]
		return p != nil && (p.missedAt == 0 || now-p.missedAt > pingWhenSuspected)
	}
	for _, node := range m.Missing {
		if isNew(node) { // each of its watchers says so
			t.peers[node].missedAt = now
			t.passOnAt = now
		}
	}
}

// passOn sends the region what has gathered.
func (t *Tracker) passOn(now time.Duration) {
	if len(t.gathered) == 0 || now < t.passOnAt {
		return
	}
	encoded := codec.Append(nil, &message{Bulletins: t.gathered})
	for _, p := range t.home {
		if p.Live {
			t.cfg.Network.Send(p.node, host.Control, host.LivenessPort, encoded)
		}
	}
	t.gathered = nil
	t.passOnAt = now + passOnEvery
}

// callBack has a peer pinged that has been heard of only at second hand. Every node does so, and each needs a new
// connection. So they call ever less often, or a node that is too slow to answer would never become quick enough.
func (t *Tracker) callBack(p *peer) {
	now := t.cfg.Host.Now()
	if now < p.calledAt+p.callPause {
		return
	} else if now > p.calledAt+p.callPause+t.round() {
		p.callPause = 0
	}
	p.calling = true
	p.calledAt = now
	p.callPause = min(max(2*p.callPause, pingEvery), t.round())
}

// readBulletins takes what a relay has passed on. The next tick's view shows it.
func (t *Tracker) readBulletins(bulletins []bulletin) {
	t.mu.Lock()
	news := bulletins[:0]
	for _, b := range bulletins {
		t.heedAlarm(b.Missing)
		switch p := t.peers[b.From.Node]; {
		case p == nil || b.From.Node == t.cfg.Self.Node:
		case !p.Live || p.Incarnation != b.From.Incarnation:
			t.callBack(p)
		case b.Sent > p.gossipedAt:
			t.takeGossip(p, &b.Gossip, b.Sent)
			news = append(news, b)
		}
	}
	t.mu.Unlock()
	for _, b := range news {
		t.cfg.Relayed(b.From, b.Gossip)
	}
}
