// Package transfer carries what a replica that is behind lacks, without getting in the way of live traffic.
//
// A node that is back lacks something of every range at once. So nothing is sent when it is wanted. It waits in line,
// by priority, for the flow to that node, whose pace package catchup sets from the answers to its probes:
//
//	a follower's log ----\
//	                      +--> Flows --> Bulk connection --> the log, or else Receiver --> rows --> installed
//	a snapshot (Sender) -/       ^------------------ probe answered once all before it is durable
//
// Whether a follower is behind, and whether it gets log or a snapshot, is its leader's to say: see lagging.go in
// package replica.
package transfer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/wire"
)

// HushFor is how long a probe's word holds that more greetings are on their way.
const HushFor = 1500 * time.Millisecond

// failoverTurnEvery spaces a shard's catch-up turns to one node during a failover. They do not stop altogether, so
// that snapshots under way are not given up, and a series of failures cannot starve a replica.
const failoverTurnEvery = 500 * time.Millisecond

// The log is read on the shard, and may have to come from the disk. So a turn ends after longestTurn, and the shard's
// clients then have it to themselves for several times as long as that took.
const longestTurn, restPerTurn, longestRest = 2 * time.Millisecond, 3, 200 * time.Millisecond

// Links is the node's way to each other node for catching up, which its shards share.
type Links struct {
	Receiver     catchup.Receiver
	read         readBudget
	mu           sync.Mutex
	byNode       map[base.NodeID]*nodeFlow
	greetingRate float64 // for each of them, as in loop.Throttle
}

// Init readies the links of a node that takes at most so many bytes a second. Zero is no cap.
func (all *Links) Init(rate int64) {
	all.Receiver.Cap = rate
	all.byNode = map[base.NodeID]*nodeFlow{}
}

// Backlog returns how many replicas this node's leaders have yet to catch up, with about how many bytes, and how long
// that will take. The flows work side by side.
func (all *Links) Backlog(now time.Duration) (replicas, bytes, seconds int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, flow := range all.byNode {
		left := flow.bytes.Load()
		replicas += flow.replicas.Load()
		bytes += left
		if speed := flow.Speed(now); speed > 0 {
			seconds = max(seconds, int64(float64(left)/speed+0.999))
		}
	}
	return replicas, bytes, seconds
}

// SetGreetingRate limits the greetings a second to each node.
func (all *Links) SetGreetingRate(rate float64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.greetingRate = rate
	for _, flow := range all.byNode {
		flow.greetings.SetRate(rate)
	}
}

type nodeFlow struct {
	catchup.Flow
	greetings       loop.Throttle
	replicas, bytes atomic.Int64 // behind, and left to send

	claimedUntil [catchup.Safe + 1]atomic.Int64 // by priority, until when some shard waits for a turn

	carrying sync.Mutex
	carriers []carrier // in the order in which they began
}

// LargeSnapshot is the size from which a slow flow carries only one at a time. Each flush of the receiver then has long
// stretches of a few ranges, which become tables that are never merged again.
const LargeSnapshot = 8 << 20

// One task of the receiver writes a snapshot, at 100 MB/s or more. So a flow carries another for each speedPerCarrier.
const speedPerCarrier, mostCarriers = 32 << 20, 4

// carrier is a shard that is sending a large snapshot.
type carrier struct {
	line     *shardQueue
	priority catchup.Priority
	until    time.Duration
}

// carrierLasts outlasts the pauses between a snapshot's turns.
const carrierLasts = 2 * failoverTurnEvery

// mayFeed reports whether a waiter need not wait for other shards' large snapshots. If it is one itself, it counts among
// those from now on.
func (ln *shardQueue) mayFeed(now time.Duration, w Waiter, p catchup.Priority) bool {
	if p < catchup.Register || !w.IsLarge() {
		return true
	}
	flow := ln.nodeFlow
	most := min(1+int(flow.Speed(now)/speedPerCarrier), mostCarriers)
	flow.carrying.Lock()
	defer flow.carrying.Unlock()
	flow.carriers = slices.DeleteFunc(flow.carriers, func(c carrier) bool { return now >= c.until })
	own := slices.IndexFunc(flow.carriers, func(c carrier) bool { return c.line == ln })
	ahead := 0
	for i, c := range flow.carriers {
		if i != own && (c.priority < p || c.priority == p && (own < 0 || i < own)) {
			ahead++
		}
	}
	if ahead >= most {
		return false
	} else if own < 0 {
		own = len(flow.carriers)
		flow.carriers = append(flow.carriers, carrier{})
	}
	flow.carriers[own] = carrier{ln, p, now + carrierLasts}
	return true
}

func (ln *shardQueue) stopCarrying(p catchup.Priority) {
	flow := ln.nodeFlow
	flow.carrying.Lock()
	defer flow.carrying.Unlock()
	flow.carriers = slices.DeleteFunc(flow.carriers, func(c carrier) bool { return c.line == ln && c.priority == p })
}

// claimLasts outlasts the longest pause after which a shard that waits for a turn asks again.
const claimLasts = 300 * time.Millisecond

// claim says that a shard waits for a turn, with work of a priority.
func (f *nodeFlow) claim(now time.Duration, p catchup.Priority) {
	f.claimedUntil[p].Store(int64(now + claimLasts))
}

// yields reports whether work of a priority must leave the flow to another shard's. A queue orders only one shard's
// work, and under a low cap a round of all the shards' turns takes many seconds. Nobody yields to the priorities before
// catchup.Register, which have paces of their own.
func (f *nodeFlow) yields(now time.Duration, p catchup.Priority) bool {
	for first := catchup.Register; first < p; first++ {
		if int64(now) < f.claimedUntil[first].Load() {
			return true
		}
	}
	return false
}

// shardQueue is a shard's work for one flow.
type shardQueue struct {
	node       base.NodeID
	nodeFlow   *nodeFlow
	flow       *catchup.Stream
	queue      catchup.Queue[Waiter]
	busy       bool
	sentAt     time.Duration // of its last turn
	answeredAt time.Duration
}

// Waiter is something in line for a flow: a leader's follower, or a snapshot that is sent without leading.
type Waiter interface {
	// Waits reports whether it still wants the place that it took at a priority.
	Waits(catchup.Priority) bool
	// IsLarge reports whether it needs a snapshot of LargeSnapshot or more.
	IsLarge() bool
	// Ready reports whether it can use a turn of about so many bytes now. If not, the shard is woken when it can.
	Ready(bytes int, p catchup.Priority) bool
	// Prepare is Ready for a waiter that is behind others.
	Prepare(bytes int, p catchup.Priority)
	// Feed uses a turn of about so many bytes. It returns what that cost, and whether it stays in line.
	Feed(bytes int) (spent int, more bool)
}

// Flows is a shard's side of the flows from it and to it.
type Flows struct {
	env.Shard
	links *Links

	lines      loop.PerPeer[shardQueue]
	busy       []*shardQueue
	turnAt     time.Duration // when the next of them may send
	restsUntil time.Duration // after a long turn

	filler      filler
	probes      []heldProbe
	awaitsSync  bool // some of those do. The others wait only for the filler, which wakes the shard itself
	hushedUntil time.Duration
}

// NewFlows returns a shard's flows, over its node's links.
func NewFlows(shard env.Shard, links *Links) *Flows {
	return &Flows{Shard: shard, links: links, filler: filler{Shard: shard}}
}

// Due returns when Run next has something to send.
func (s *Flows) Due() time.Duration { return s.turnAt }

// AwaitsSync reports whether some probes can be answered only after a sync of the log.
func (s *Flows) AwaitsSync() bool { return s.awaitsSync }

// Hush says that greetings are on their way, until a time.
func (s *Flows) Hush(until time.Duration) { s.hushedUntil = until }

// Hushed reports whether leaders are still greeting this node's replicas.
func (s *Flows) Hushed() bool { return s.Loop.Now < s.hushedUntil }

// SilentFor returns how long ago a node last answered a probe.
func (s *Flows) SilentFor(node base.NodeID) time.Duration {
	return s.Loop.Now - s.flowTo(node).answeredAt
}

// Owe changes the count of what one replica on a node lacks, in bytes, for Links.Backlog.
func (s *Flows) Owe(node base.NodeID, was, is int64) {
	flow := s.flowTo(node).nodeFlow
	flow.replicas.Add(min(is, 1) - min(was, 1))
	flow.bytes.Add(is - was)
}

// heldProbe is answered once the log is durable up to a point, and the chunks before it are written.
type heldProbe struct {
	catchup.Probe
	from    base.NodeID
	written uint64
	steps   uint64 // that the filler must have done
	since   time.Duration
}

func (s *Flows) flowTo(node base.NodeID) *shardQueue {
	line := s.lines.Of(s.Loop.Peer(node))
	all := s.links
	if line.flow == nil {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.byNode[node] == nil {
			all.byNode[node] = new(nodeFlow)
			all.byNode[node].greetings.SetRate(all.greetingRate)
		}
		*line = shardQueue{node: node, nodeFlow: all.byNode[node], flow: all.byNode[node].NewFlow()}
	}
	return line
}

// Enqueue puts something in line for the flow to a node.
func (s *Flows) Enqueue(node base.NodeID, p catchup.Priority, w Waiter) {
	line := s.flowTo(node)
	line.queue.Push(p, w)
	if !line.busy {
		line.busy, s.busy = true, append(s.busy, line)
	}
}

// pacesGreetings reports whether a node's replicas can wait for their greetings. One that is in recovery cannot vote
// before its greeting. So while another node cannot vote either, one more loss would stop the range for good.
func (s *Flows) pacesGreetings(node base.NodeID) bool {
	if !s.Peers.View.Peers[node].Caveats.InDoubt {
		return true
	}
	return !s.Peers.AnyActive(func(id base.NodeID, other liveness.Peer) bool {
		return id != node && (!other.Live || other.Caveats.InDoubt)
	})
}

// first returns whose turn is next. While greetings wait for their pace, the rest goes ahead.
func (ln *shardQueue) first(now time.Duration, paced bool) (Waiter, catchup.Priority) {
	var skipped catchup.Priority
	if paced && !ln.nodeFlow.greetings.Ready(now) {
		skipped = catchup.Greeting
	}
	for {
		w, p := ln.queue.FirstExcept(skipped)
		if p == 0 || w.Waits(p) {
			return w, p
		}
		ln.queue.Pop(p)
	}
}

// waitersAhead is how many small snapshots are read while they wait in line.
const waitersAhead = 16

// ready reports whether the first waiter of a priority can use a turn, and has those behind it get ready too.
func (ln *shardQueue) ready(bytes int, p catchup.Priority) bool {
	waiters := ln.queue.Waiting(p)
	ready := waiters[0].Ready(bytes, p)
	for i := 1; i < min(len(waiters), waitersAhead) && !waiters[i-1].IsLarge() && !waiters[i].IsLarge(); i++ {
		if waiters[i].Waits(p) {
			waiters[i].Prepare(bytes, p)
		}
	}
	return ready
}

// Run answers the probes that it can, and uses the turns that have come. It runs when Raft has settled,
// so that the logs have all that was received, and all that was proposed.
func (s *Flows) Run() {
	s.answerProbes()
	busy := s.busy[:0]
	s.turnAt = s.Loop.Now + time.Hour
	for _, line := range s.busy {
		if again := s.useTurn(line); again != 0 {
			busy = append(busy, line)
			s.turnAt = min(s.turnAt, again)
		} else {
			line.busy = false
		}
	}
	s.busy = busy
}

// useTurn sends what the flow allows, and returns when to come back, or zero if nothing waits.
func (s *Flows) useTurn(line *shardQueue) (again time.Duration) {
	now := s.Config.Host.Now()
	paced := s.pacesGreetings(line.node)
	w, p := line.first(now, paced)
	if p == 0 {
		if _, waiting := line.queue.First(); waiting != 0 {
			return now + loop.TurnsEvery
		}
		return 0
	}
	if next := line.sentAt + failoverTurnEvery; p != catchup.Needed && now < next && s.Peers.FailoverUnderWay() {
		return min(next, now+loop.TurnsEvery) // a replica that a quorum needs may be due sooner
	}
	if now < s.restsUntil && p > catchup.Greeting {
		return min(s.restsUntil, now+loop.TurnsEvery)
	}
	if line.nodeFlow.yields(now, p) || !line.mayFeed(now, w, p) {
		return now + loop.TurnsEvery
	}
	piece := line.nodeFlow.Piece(now)
	if !line.ready(piece, p) {
		return now + loop.TurnsEvery
	}
	allowed, again := line.flow.Allow(now, p == catchup.Needed)
	if allowed == 0 {
		line.nodeFlow.claim(now, p)
		return again
	}
	line.sentAt = now
	sent := 0
	greeting := p == catchup.Greeting
	for ; p != 0 && sent < allowed && line.mayFeed(now, w, p) && w.Ready(piece, p); w, p = line.first(now, paced) {
		if p == catchup.Greeting && paced {
			line.nodeFlow.greetings.Take(now, 1)
		}
		spent, more := w.Feed(allowed)
		sent += spent
		if !more {
			line.queue.Pop(p)
			line.stopCarrying(p)
		}
		if took := s.Config.Host.Now() - now; took > longestTurn && p != catchup.Needed {
			s.restsUntil = now + took + min(restPerTurn*took, longestRest)
			break
		}
	}
	m := &wire.Message{Kind: wire.Probe, Probe: &catchup.Answer{Probe: line.flow.Sent(s.Config.Host.Now(), sent)}}
	if greeting {
		m.Kind = wire.ProbeGreeted
	}
	s.Loop.EndBulk(line.node, m) // the rest of the shard's turn would count as the link's queue
	return now
}

// OnProbe takes a probe or its answer, which was put in the inbox at a time.
func (s *Flows) OnProbe(from base.NodeID, m *wire.Message, arrived time.Duration) {
	switch {
	case m.Probe == nil:
	case m.Kind == wire.Probed:
		line := s.flowTo(from)
		line.answeredAt = s.Loop.Now
		line.flow.Answered(s.Loop.Now, arrived, s.Peers.View.Peers[from].RoundTrip+s.waitForCores(from), *m.Probe)
	default:
		s.probes = append(s.probes, heldProbe{Probe: m.Probe.Probe, from: from, steps: s.filler.given.Load(), since: arrived})
		if m.Kind == wire.ProbeGreeted {
			s.hushedUntil = max(s.hushedUntil, s.Loop.Now+HushFor)
		}
	}
}

// waitForCores returns how long a probe and its answer may have waited for a core, here and at a peer, while they
// seemed to be on the link. On a machine that loses half of its CPU to its host, that is more than a flow may queue.
func (s *Flows) waitForCores(peer base.NodeID) time.Duration {
	const waits, most = 3, 40 * time.Millisecond
	wait := s.Peers.View.Peers[peer].Gossip.Health.Measures.Queueing
	if s.Config.CoreWait != nil {
		wait += s.Config.CoreWait()
	}
	return min(waits*wait, most)
}

func (s *Flows) answerProbes() {
	s.awaitsSync = false
	if len(s.probes) == 0 {
		return
	}
	if s.Config.Grantor != nil {
		cpu := s.Config.Scheduler
		s.links.Receiver.SetLoad(catchup.Load{ClientWait: s.Config.Grantor.Delay(), Cores: cpu.Cores(), Busy: cpu.Busy()})
	}
	written := s.Config.Log.Written()
	synced := s.Syncer.Durable()
	now := s.Config.Host.Now()
	left := s.probes[:0]
	for _, p := range s.probes {
		if p.written == 0 {
			p.written = written
		}
		if p.written > synced || p.steps > s.filler.done.Load() {
			left = append(left, p)
			s.awaitsSync = s.awaitsSync || p.written > synced
			continue
		}
		answer := s.links.Receiver.Answer(now, p.from, p.Probe, now-p.since)
		s.Loop.Send(p.from, &wire.Message{Kind: wire.Probed, Probe: &answer})
	}
	s.probes = left
}
