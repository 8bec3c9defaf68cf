package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

const (
	// maxMoving bounds a shard's ranges that are changing replicas at once. A move takes a second or two, nearly
	// all of it waiting. With many more, a busy cluster's queues outgrow its time-outs: see journal/placement.md.
	maxMoving = 32
	// maxLeaseTransfers is the same, if only the lease moves.
	maxLeaseTransfers = 256
	// leaveEvery spaces the leases that a shard of a draining node gives up, unless all would then take longer than
	// leaveWithin. Thousands at once each take twice as long, and it is that which a client waits for.
	leaveEvery, leaveWithin = 8 * time.Millisecond, 8 * time.Second
	// sickLeaveWithin is the same for a sick node, whose clients suffer more from its leases than from their transfer.
	sickLeaveWithin = 3 * time.Second
	// maxTimeWait bounds a range's wait for the time servers to move apart, which takes them 4 to 10 s.
	maxTimeWait = time.Minute
	// reliefRest is how long a replica that has been relieved of a lease keeps it if it comes back. Two nodes may each
	// have measured that they are the nearest to the lost home, and would pass the lease to and fro without serving.
	reliefRest = time.Minute
	// restTick is how often an idle range is ticked during that rest. Were it to ask for the rest's end at once, a busy
	// range would leave a timer in the heap for each of a minute's ticks.
	restTick = time.Second
	// maxSplits bounds the ranges that one entry starts.
	maxSplits = 1000
	// measureEvery is how many bytes are written between looks at a range's size, which take 100 µs each.
	measureEvery = 256 << 10
)

// shape is what a leader needs to keep its range in the right place, at the right size.
type shape struct {
	changing  uint64        // index of a proposed change of the descriptor; there is one at a time
	splitting bool          // it is a split or part of a merge, and nothing is served or proposed until it is applied
	moving    bool          // it counts among the shard's moves
	leaveAt   time.Duration // its turn in a drain, or zero

	awaitsMove, awaitsTransfer bool // it has a place in the shard's line for that
	transferGranted            bool // its turn to transfer the lease has come

	awaitsTimeSince time.Duration // when its new voters began to wait for the time servers, or zero

	// votersKnownAt is the first index that is proposed after the last joint configuration has ended. A follower needs
	// a majority of the old voters until it hears of that commit, which it has done once it has stored this entry.
	votersKnownAt uint64

	// targets are placement's, for this descriptor and cluster.
	targets    []base.NodeID
	forRange   *directory.Descriptor
	forCluster *placement.Cluster

	traffic placement.Traffic
	usedAt  time.Duration // when traffic last counted a request, or zero
	heat    placement.Heat
	shedTo  directory.ReplicaID // the replica that is to take the lease off this busy node, or zero

	bytes, measured int64 // the size, and State.Written at the time
}

func (l *leader) currentTargets() []base.NodeID {
	if l.shape.forRange != l.state.Descriptor || l.shape.forCluster != l.shard.peers.Cluster {
		l.shape.forRange = l.state.Descriptor
		l.shape.forCluster = l.shard.peers.Cluster
		l.shape.targets = l.shape.forCluster.Targets(l.shape.forRange)
	}
	return l.shape.targets
}

// fullyReplicated is what the directory is told. A range that only waits for its turn to move makes no news of it: every node
// sees for itself that it is out of place, and half of all ranges may be so at once.
func (l *leader) fullyReplicated() bool {
	inPlace := l.shape.awaitsMove || placement.Settled(l.state.Descriptor, l.currentTargets())
	behind := func(f *follower) bool { return !f.current || f.Match() < l.shape.votersKnownAt }
	return inPlace && !slices.ContainsFunc(l.followers, behind)
}

// startMoving counts the range among those that are moving.
func (l *leader) startMoving() {
	if !l.shape.moving {
		l.shape.moving = true
		l.shard.moving++
		l.shard.count.moving.Add(1)
	}
}

func (l *leader) stopMoving() {
	if l.shape.moving {
		l.shape.moving = false
		l.shard.moving--
		l.shard.count.moving.Add(-1)
	}
}

// tickPlacement takes the range one step towards where placement wants it, and reports whether it must be
// ticked again without anything else happening.
func (l *leader) tickPlacement() (unfinished bool) {
	if l.shape.changing != 0 || !l.lease.Leased() {
		return true
	}
	s := l.shard
	d := l.state.Descriptor
	self, _ := d.On(l.r.id.Node())
	var next *directory.Descriptor
	if !placement.Settled(d, l.currentTargets()) {
		next = s.peers.Cluster.Step(d, l.shape.targets, l.caughtUp)
	}
	dropped := func(r directory.Replica) bool { return !next.Has(r.ID) }
	if next != nil && len(l.state.Young) > 0 && slices.ContainsFunc(d.Replicas, dropped) {
		next = nil // tickYoung asks for the next tick
	}
	drawn := s.peers.Cluster.Draws(d, l.r.id.Node(), &l.shape.traffic, &s.peers)
	transferee, handOver := s.peers.Cluster.Transferee(d, l.r.id.Node(), drawn, l.readyToLead)
	node := s.peers.Cluster.Node(l.r.id.Node())
	if handOver && node.Sick {
		// Its leases spread as if it were lost. The nearest node would have twice its share of them.
		if first, found := l.firstReady(l.currentRanking().order); found {
			transferee = first
		}
	}
	if !handOver {
		transferee, handOver = l.shedTransferee()
	}
	relieved := false
	if !handOver && d.Home != "" && d.Home != node.Region && s.loop.Now >= l.r.restsTo {
		transferee, handOver = l.firstReady(l.currentRanking().relievers)
		relieved = handOver
	}
	if s.loop.Now < l.r.restsTo && d.Home != node.Region {
		l.r.tickIn(min(l.r.restsTo-s.loop.Now, restTick))
	}
	switch {
	case self.Role == directory.Outgoing: // it must hand over before the move can end
	case node.KeepsLeases:
		handOver = false
	case node.Fit:
		handOver = handOver && next == nil // it finishes its moves first
	}
	l.shape.transferGranted = l.shape.transferGranted && handOver
	if handOver && self.Role != directory.Outgoing && !l.mayTransferLease() {
		l.stopMoving()
		return false
	}
	filling := slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool { return r.Role == directory.Learner && s.peers.Live(r.ID.Node()) })
	if !handOver && next != nil && !l.mayMove() {
		next = nil
	}
	postponed := next != nil && l.awaitsTime(next)
	if postponed {
		next = nil
	}
	switch {
	case handOver && !l.shape.moving && s.moving >= maxLeaseTransfers && !d.Joint():
		return true
	case handOver:
		l.startMoving()
	case next != nil:
	case postponed: // it goes on moving, and so being ticked, since nothing says when that wait is over
	case filling:
		l.mayMove() // a move that an earlier leader began counts too
	default:
		l.stopMoving()
	}
	switch {
	case handOver:
		if relieved {
			l.r.restsTo = s.loop.Now + reliefRest
		}
		l.transferLease(transferee)
	case next != nil && d.Joint():
		// The new voters alone must vouch for all that has been served.
		if self.Role != directory.Outgoing && l.covers(l.lease.MaxServed()) {
			l.proposeDescriptor(state.Describe, next)
		}
	case next != nil:
		l.proposeDescriptor(state.Describe, next)
	case l.r.raft.LastProposed() < l.shape.votersKnownAt:
		l.proposeEntry(raftpb.Entry{})
	default:
		l.splitForLoad()
	}
	// The directory does not say when a node that should have the lease is ready for it.
	awaited := d.Home != "" && s.peers.Cluster.Node(l.r.id.Node()).Region != d.Home && slices.ContainsFunc(l.followers, func(f *follower) bool {
		return f.current && s.peers.Cluster.Node(f.id.Node()).Region == d.Home
	})
	seeksTransferee := !node.Fit && len(l.followers) > 0 && !(node.KeepsLeases && l.shape.awaitsMove)
	return l.shape.moving || awaited || seeksTransferee
}

// awaitsTime reports whether a step must wait until the time servers have moved apart. The learners are kept up to
// date meanwhile. If that does not happen, the range goes ahead: its rows matter more.
func (l *leader) awaitsTime(next *directory.Descriptor) bool {
	s := l.shard
	if !s.peers.Cluster.OutgrowsTime(l.state.Descriptor, next, s.cfg.TimeTolerance) {
		l.shape.awaitsTimeSince = 0
		return false
	}
	if l.shape.awaitsTimeSince == 0 {
		l.shape.awaitsTimeSince = s.loop.Now
	}
	return s.loop.Now-l.shape.awaitsTimeSince < maxTimeWait
}

// mayTransferLease reports whether a handover's turn has come. If not, a tick comes with it.
func (l *leader) mayTransferLease() bool {
	s := l.shard
	if s.peers.Cluster.Node(l.r.id.Node()).Fit {
		l.shape.leaveAt = 0
		return l.mayTransfer()
	}
	if l.shape.leaveAt == 0 {
		within := leaveWithin
		if s.peers.Cluster.Node(l.r.id.Node()).Sick {
			within = sickLeaveWithin
		}
		s.leaveAt = max(s.leaveAt+min(leaveEvery, within/time.Duration(s.count.leases.Load())), s.loop.Now)
		l.shape.leaveAt = s.leaveAt
	}
	if s.loop.Now < l.shape.leaveAt {
		l.r.tickIn(l.shape.leaveAt - s.loop.Now)
	}
	return s.loop.Now >= l.shape.leaveAt
}

// firstReady returns the first of some replicas that could be given the lease now.
func (l *leader) firstReady(line []directory.ReplicaID) (directory.ReplicaID, bool) {
	for _, id := range line {
		member, _ := l.state.Descriptor.On(id.Node())
		stays := member.Role == directory.Voter || member.Role == directory.Incoming
		if node := l.shard.peers.Cluster.Node(id.Node()); id != l.r.id && stays && node.Live && node.Fit && l.readyToLead(id) {
			return id, true
		}
	}
	return 0, false
}

// readyToLead reports whether a follower could take the lease over, and keep it.
func (l *leader) readyToLead(id directory.ReplicaID) bool {
	gossip := l.shard.peers.View.Peers[id.Node()].Gossip
	return l.follower(id).current && l.state.Descriptor.HasMajority(func(other directory.ReplicaID) bool {
		return other == id || gossip.SupportedBy(other.Node())
	})
}

// proposeDescriptor proposes a new descriptor.
func (l *leader) proposeDescriptor(kind state.Kind, descriptors ...*directory.Descriptor) {
	l.proposeReshaping(&state.Command{Kind: kind, Time: l.lease.MaxServed(), Descriptors: descriptors})
}

func (l *leader) proposeReshaping(command *state.Command) {
	now, _ := l.shard.cfg.Clock.Now()
	command.Past = max(now.Earliest, l.shard.closing.nextClosed) // a range may split just after time has stopped
	l.proposeEntry(consensus.EntryFor(codec.Append(nil, command), l.state.Descriptor, command.Descriptors[0]))
	l.shape.changing = l.r.raft.LastProposed()
}

// split proposes to start a range at each key. The keys are in order, and inside the span.
func (l *leader) split(keys []base.Key, pinned bool) {
	s := l.shard
	halves := []*directory.Descriptor{l.state.Descriptor.Next()}
	for _, key := range keys {
		right := l.state.Descriptor.Next()
		right.ID, right.PlacementKey = newRangeID(s.cfg.Host), uint32(s.cfg.Host.Random())
		right.Span.Start = key
		right.Pinned = pinned
		halves[len(halves)-1].Span.End = key
		halves[len(halves)-1].Neighbour = right.ID
		halves = append(halves, right)
	}
	l.proposeDescriptor(state.Split, halves...)
	l.shape.splitting = true
	l.shape.heat = placement.NewHeat(s.loop.Now)
	l.shape.traffic = placement.Traffic{}
	l.shape.bytes /= int64(len(halves))
}

// newRangeID draws an id, which needs no range to hand it out. Among a million, two are alike once in ten million
// clusters.
func newRangeID(h host.Host) base.RangeID { return base.RangeID(h.Random()>>2 | 1<<8) }

// splitsAtOnce returns how many ranges one entry may start. Each gets a copy of the outcomes, and all are saved in
// one batch.
func (l *leader) splitsAtOnce() int {
	copies := l.shard.cfg.Limits.Sizes.Outcomes() / max(l.state.OutcomeBytes(), 1)
	return min(max(copies, 1), maxSplits)
}

// reshape serves the requests that change the descriptor. Each is served again once its change is
// applied, and then finds nothing left to do, or that it now concerns several ranges.
func (l *leader) reshape(q *participant.Request) {
	d := l.state.Descriptor
	next := d.Next()
	kind := state.Describe
	keys := []base.Key(nil)
	switch q.Kind {
	case rpc.Split:
		for _, it := range q.Items {
			if it.Key == d.Span.Start {
				next.Pinned = d.Pinned || q.Flags&rpc.Unpinned == 0
			} else if len(keys) < l.splitsAtOnce() {
				keys = append(keys, it.Key)
			}
		}
	case rpc.Unpin:
		next.Pinned = d.Pinned && q.First() != d.Span.Start
	case rpc.SetHome:
		next.Home = q.Home
	case rpc.Discard:
		kind = state.Discard
		next.Home = ""
		next.Pinned = false
	}
	if span := q.Bounds(); len(q.SpanItems) > 0 && span != d.Span {
		keys = slices.DeleteFunc([]base.Key{span.Start, span.End}, func(k base.Key) bool { return k == d.Span.Start || k == d.Span.End })
	}
	unchanged := next.Home == d.Home && next.Pinned == d.Pinned && (kind != state.Discard || q.Flags&rpc.Resent != 0)
	switch {
	case len(keys) == 0 && unchanged && l.shape.changing == 0:
		l.shard.server.Answer(q, rpc.Reply{})
		return
	case l.shape.changing != 0 || len(keys) > 0 && d.Joint() || kind == state.Discard && l.txns.Attempts() > 0:
	case len(keys) > 0:
		l.split(keys, q.Flags&rpc.Unpinned == 0)
	case kind == state.Discard:
		lastUsed := cmp.Or(q.Time, base.MaxTimestamp)
		l.proposeReshaping(&state.Command{Kind: kind, Time: lastUsed, Descriptors: []*directory.Descriptor{next}})
		q.Flags |= rpc.Resent
	default:
		l.proposeDescriptor(kind, next)
		q.Flags |= rpc.Resent
	}
	l.txns.Park(q)
}

// measure looks at the range's size if it may have changed much, and splits it if it is too large.
func (l *leader) measure() {
	s := l.shard
	span := l.state.Descriptor.Span
	written := l.state.Written - l.shape.measured
	if !l.open() {
		return
	} else if written <= max(l.shape.bytes/16, min(measureEvery, s.cfg.Limits.RangeBytes/16)) && l.shape.bytes <= s.cfg.Limits.RangeBytes {
		if written > 2*l.shape.bytes { // a guess will do for a small range
			l.shape.bytes = written
			l.publish(true)
		}
		return
	}
	bytes, err := s.cfg.Rows.Size(span)
	assert.NoError(err, "measuring a range")
	l.shape.bytes = bytes
	l.shape.measured = l.state.Written
	l.r.tickIn(0)
	if bytes > s.cfg.Limits.RangeBytes && l.shape.changing == 0 && !l.state.Descriptor.Joint() {
		middle, ok, err := s.cfg.Rows.Middle(span)
		assert.NoError(err, "measuring a range")
		middle = besideDefinitions(middle, span)
		if ok && middle > span.Start && middle < span.End {
			l.split([]base.Key{middle}, false)
		}
	}
}

// besideDefinitions returns where to split a span in place of a key, which must not divide kv.Definitions. That may be
// outside the span.
func besideDefinitions(key base.Key, span base.Span) base.Key {
	switch {
	case !kv.Definitions.Contains(key):
		return key
	case kv.Definitions.Start > span.Start:
		return kv.Definitions.Start
	}
	return kv.Definitions.End
}
