package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/loop"
	"regionfast/internal/kv/replica/wire"
)

// hushFor is how long a probe's word holds that more greetings are on their way.
const hushFor = 1500 * time.Millisecond

// failoverTurnEvery spaces a shard's catch-up turns to one node during a failover. They do not stop altogether, so
// that snapshots under way are not given up, and a series of failures cannot starve a replica.
const failoverTurnEvery = 500 * time.Millisecond

// nodeFlows is the node's way to each other node for catching up, which its shards share.
type nodeFlows struct {
	receiver     catchup.Receiver
	mu           sync.Mutex
	byNode       map[base.NodeID]*nodeFlow
	greetingRate float64 // for each of them, as in throttle
}

func (all *nodeFlows) setGreetingRate(rate float64) {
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
}

// shardQueue is a shard's work for one flow.
type shardQueue struct {
	node       base.NodeID
	nodeFlow   *nodeFlow
	flow       *catchup.Stream
	queue      catchup.Queue[waiter]
	busy       bool
	sentAt     time.Duration // of its last turn
	answeredAt time.Duration
}

// waiter is a leader's follower, or else a snapshot that is sent without leading.
type waiter struct {
	leader   *leader
	follower *follower
	snapshot *outgoing
}

// catchingUp is a shard's side of the flows from it and to it.
type catchingUp struct {
	lines  loop.PerPeer[shardQueue]
	busy   []*shardQueue
	turnAt time.Duration // when the next of them may send

	probes      []heldProbe
	hushedUntil time.Duration
}

// heldProbe is answered once the log is durable up to a point.
type heldProbe struct {
	catchup.Probe
	from    base.NodeID
	written uint64
	since   time.Duration
}

func (s *shard) flowTo(node base.NodeID) *shardQueue {
	line := s.catchingUp.lines.Of(s.loop.Peer(node))
	all := &s.store.flows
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

// enqueue puts a follower in line. A place that it had at another priority is skipped when its turn comes.
func (l *leader) enqueue(f *follower, p catchup.Priority) {
	if f.queued != p {
		f.queued = p
		l.shard.enqueue(f.id.Node(), p, waiter{leader: l, follower: f})
	}
}

func (s *shard) enqueue(node base.NodeID, p catchup.Priority, w waiter) {
	line := s.flowTo(node)
	line.queue.Push(p, w)
	if !line.busy {
		line.busy, s.catchingUp.busy = true, append(s.catchingUp.busy, line)
	}
}

// pacesGreetings reports whether a node's replicas can wait for their greetings. One that is in recovery cannot vote
// before its greeting. So while another node cannot vote either, one more loss would stop the range for good.
func (s *shard) pacesGreetings(node base.NodeID) bool {
	if !s.peers.View.Peers[node].Caveats.InDoubt {
		return true
	}
	return !s.peers.AnyActive(func(id base.NodeID, other liveness.Peer) bool {
		return id != node && (!other.Live || other.Caveats.InDoubt)
	})
}

// first returns whose turn is next. While greetings wait for their pace, the rest goes ahead.
func (ln *shardQueue) first(now time.Duration, paced bool) (waiter, catchup.Priority) {
	var skipped catchup.Priority
	if paced && !ln.nodeFlow.greetings.Ready(now) {
		skipped = catchup.Greeting
	}
	for {
		w, p := ln.queue.FirstExcept(skipped)
		if p == 0 || w.follower != nil && w.follower.queued == p || w.snapshot != nil && w.snapshot.export != nil {
			return w, p
		}
		ln.queue.Pop(p)
	}
}

// catchUp answers the probes that it can, and uses the turns that have come. It runs when Raft has settled,
// so that the logs have all that was received, and all that was proposed.
func (s *shard) catchUp() {
	c := &s.catchingUp
	s.answerProbes()
	busy := c.busy[:0]
	c.turnAt = s.loop.Now + time.Hour
	for _, line := range c.busy {
		if again := s.useTurn(line); again != 0 {
			busy = append(busy, line)
			c.turnAt = min(c.turnAt, again)
		} else {
			line.busy = false
		}
	}
	c.busy = busy
}

// useTurn sends what the flow allows, and returns when to come back, or zero if nothing waits.
func (s *shard) useTurn(line *shardQueue) (again time.Duration) {
	now := s.cfg.Host.Now()
	paced := s.pacesGreetings(line.node)
	w, p := line.first(now, paced)
	if p == 0 {
		if _, waiting := line.queue.First(); waiting != 0 {
			return now + loop.TurnsEvery
		}
		return 0
	}
	if next := line.sentAt + failoverTurnEvery; p != catchup.Needed && now < next && s.peers.FailoverUnderWay() {
		return min(next, now+loop.TurnsEvery) // a replica that a quorum needs may be due sooner
	}
	allowed, again := line.flow.Allow(now, p == catchup.Needed)
	if allowed == 0 {
		return again
	}
	line.sentAt = now
	sent := 0
	greeting := p == catchup.Greeting
	for ; p != 0 && sent < allowed; w, p = line.first(now, paced) {
		if p == catchup.Greeting && paced {
			line.nodeFlow.greetings.Take(now, 1)
		}
		var spent int
		var more bool
		if w.snapshot != nil {
			spent, more = s.sendChunk(w.snapshot, allowed)
		} else {
			spent, more = w.leader.feed(w.follower, allowed)
			if !more {
				w.follower.queued = 0
				w.leader.r.tickIn(busyTick)
			}
		}
		sent += spent
		if !more {
			line.queue.Pop(p)
		}
	}
	m := &wire.Message{Kind: wire.Probe, Probe: &catchup.Answer{Probe: line.flow.Sent(s.cfg.Host.Now(), sent)}}
	if greeting {
		m.Kind = wire.ProbeGreeted
	}
	s.loop.EndBulk(line.node, m) // the rest of the shard's turn would count as the link's queue
	return now
}

func (s *shard) onProbe(from base.NodeID, m *wire.Message) {
	switch c := &s.catchingUp; {
	case m.Probe == nil:
	case m.Kind == wire.Probed:
		line := s.flowTo(from)
		line.answeredAt = s.loop.Now
		line.flow.Answered(s.loop.Now, s.arrived, s.peers.View.Peers[from].RoundTrip+s.waitForCores(from), *m.Probe)
	default:
		c.probes = append(c.probes, heldProbe{Probe: m.Probe.Probe, from: from, since: s.arrived})
		if m.Kind == wire.ProbeGreeted {
			c.hushedUntil = max(c.hushedUntil, s.loop.Now+hushFor)
		}
	}
}

// waitForCores returns how long a probe and its answer may have waited for a core, here and at a peer, while they
// seemed to be on the link. On a machine that loses half of its CPU to its host, that is more than a flow may queue.
func (s *shard) waitForCores(peer base.NodeID) time.Duration {
	const waits, most = 3, 40 * time.Millisecond
	wait := s.peers.View.Peers[peer].Gossip.Health.Measures.Queueing
	if s.cfg.CoreWait != nil {
		wait += s.cfg.CoreWait()
	}
	return min(waits*wait, most)
}

func (s *shard) answerProbes() {
	c := &s.catchingUp
	if len(c.probes) == 0 {
		return
	}
	if s.cfg.Grantor != nil {
		s.store.flows.receiver.SetClientWait(s.cfg.Grantor.Delay())
	}
	written := s.cfg.Log.Written()
	synced := s.store.syncer.Durable()
	now := s.cfg.Host.Now()
	left := c.probes[:0]
	for _, p := range c.probes {
		if p.written == 0 {
			p.written = written
		}
		if p.written > synced {
			left = append(left, p)
			continue
		}
		answer := s.store.flows.receiver.Answer(now, p.from, p.Probe, now-p.since)
		s.loop.Send(p.from, &wire.Message{Kind: wire.Probed, Probe: &answer})
	}
	c.probes = left
}

// hushed reports whether a replica without a leader should wait to be greeted by one. Leaders greet a node
// that is back a few ranges at a time, and all the others would meanwhile poll or campaign, over and over.
// A request for its vote shows that there is nobody to wait for.
func (r *replica) hushed() bool {
	return r.shard.loop.Now < r.shard.catchingUp.hushedUntil && (r.askedAt == 0 || r.shard.loop.Now-r.askedAt > 4*hushFor)
}

// addCatchUp adds what this node's leaders owe to other nodes. The flows work side by side.
func (st *Store) addCatchUp(sum *Stats) {
	st.flows.mu.Lock()
	defer st.flows.mu.Unlock()
	for _, l := range st.flows.byNode {
		bytes := l.bytes.Load()
		sum.CatchUpReplicas = sum.CatchUpReplicas + l.replicas.Load()
		sum.CatchUpBytesLeft = sum.CatchUpBytesLeft + bytes
		if speed := l.Speed(st.cfg.Host.Now()); speed > 0 {
			sum.CatchUpSecondsLeft = max(sum.CatchUpSecondsLeft, int64(float64(bytes)/speed+0.999))
		}
	}
}
