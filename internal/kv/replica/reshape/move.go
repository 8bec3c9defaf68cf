package reshape

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv/replica/state"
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
	sickLeaveWithin = 1500 * time.Millisecond
	// rankEvery is how long a leader keeps its order of successors while only the round trips may have changed.
	rankEvery = 10 * time.Second
	// maxTimeWait bounds a range's wait for the time servers to move apart, which takes them 4 to 10 s.
	maxTimeWait = time.Minute
	// ReliefRest is how long a replica that has been relieved of a lease keeps it if it comes back. Two nodes may each
	// have measured that they are the nearest to the lost home, and would pass the lease to and fro without serving.
	ReliefRest = time.Minute
	// restTick is how often an idle range is ticked during that rest. Were it to ask for the rest's end at once, a busy
	// range would leave a timer in the heap for each of a minute's ticks.
	restTick = time.Second
)

func (l *Range) currentTargets() []base.NodeID {
	if l.forRange != l.state.Descriptor || l.forCluster != l.shard.Peers.Cluster {
		l.forRange = l.state.Descriptor
		l.forCluster = l.shard.Peers.Cluster
		l.targets = l.forCluster.Targets(l.forRange)
	}
	return l.targets
}

// StartMoving counts the range among those that are moving.
func (l *Range) StartMoving() {
	if !l.moving {
		l.moving = true
		l.shard.moving++
	}
}

func (l *Range) stopMoving() {
	if l.moving {
		l.leaveLane()
		l.moving = false
		l.shard.moving--
	}
}

// TickPlacement takes the range one step towards where placement wants it, and reports whether it must be
// ticked again without anything else happening.
func (l *Range) TickPlacement() (unfinished bool) {
	if l.state.Applied >= l.VotersKnownAt {
		l.GrownFrom = nil
	}
	if l.changing != 0 || !l.lease.Leased() {
		return true
	}
	s := l.shard
	d := l.state.Descriptor
	self, _ := d.On(l.id.Node())
	var next *directory.Descriptor
	if !placement.Settled(d, l.currentTargets()) {
		next = s.Peers.Cluster.Step(d, l.targets, l.leader.CaughtUp)
	}
	dropped := func(r directory.Replica) bool { return !next.Has(r.ID) }
	if next != nil && len(l.state.Young) > 0 && slices.ContainsFunc(d.Replicas, dropped) {
		next = nil // the replica asks for the next tick
	}
	drawn := s.Peers.Cluster.Draws(d, l.id.Node(), &l.traffic, s.Peers)
	transferee, handOver := s.Peers.Cluster.Transferee(d, l.id.Node(), drawn, l.readyToLead)
	node := s.Peers.Cluster.Node(l.id.Node())
	if handOver && node.Sick {
		// Its leases spread as if it were lost. The nearest node would have twice its share of them.
		if first, found := l.firstWithRoom(); found {
			transferee = first
		} else if first, found := l.firstReady(l.successorsByRoom()); found {
			transferee = first
		}
	}
	relieved := false
	if !handOver && d.Home != "" && d.Home != node.Region && s.Loop.Now >= l.RestsTo {
		transferee, handOver = l.firstReady(l.currentRanking().relievers)
		if !handOver && l.holdsForTheSickBeyondItsMeans() {
			transferee, handOver = l.firstWithRoom()
		}
		relieved = handOver
	}
	if s.Loop.Now < l.RestsTo && d.Home != node.Region {
		l.leader.TickIn(min(l.RestsTo-s.Loop.Now, restTick))
	}
	switch {
	case self.Role == directory.Outgoing: // it must hand over before the move can end
	case node.KeepsLeases:
		handOver = false
	case node.Fit:
		// It finishes its moves first. The end of a node's probation brings a tick. Relief has ReliefRest instead.
		handOver = handOver && next == nil && (relieved || !s.Peers.Shaky(transferee.Node()))
	}
	l.transferGranted = l.transferGranted && handOver
	if handOver && self.Role != directory.Outgoing && !l.mayTransferLease() {
		l.stopMoving()
		return false
	}
	filling := slices.ContainsFunc(d.Replicas, func(r directory.Replica) bool {
		return r.Role == directory.Learner && s.Peers.Live(r.ID.Node())
	})
	if !handOver && next != nil && !l.mayMove() {
		next = l.withoutStrayLearners()
	}
	postponed := next != nil && l.awaitsTime(next)
	if postponed {
		next = nil
	}
	switch {
	case handOver && !l.moving && s.moving >= maxLeaseTransfers && !d.Joint():
		return true
	case handOver && !l.takeTurnToSendLocks():
		return true
	case handOver:
		l.StartMoving()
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
			l.RestsTo = s.Loop.Now + ReliefRest
		}
		l.confirmVoters() // the transferee cannot campaign until it has stored that
		l.leader.TransferLease(transferee)
	case next != nil && d.Joint():
		// The new voters alone must vouch for all that has been served.
		if self.Role != directory.Outgoing && l.leader.Covers(l.lease.MaxServed()) {
			l.ProposeDescriptor(state.Describe, next)
		}
	case next != nil:
		l.ProposeDescriptor(state.Describe, next)
	case l.raft.LastProposed() < l.VotersKnownAt:
		l.confirmVoters()
	default:
		l.SplitForLoad()
	}
	// The directory does not say when a node that should have the lease is ready for it.
	readyAtHome := func(r directory.Replica) bool {
		return s.Peers.Cluster.Node(r.ID.Node()).Region == d.Home && l.leader.CaughtUp(r.ID) &&
			!s.Peers.Shaky(r.ID.Node())
	}
	awaited := d.Home != "" && s.Peers.Cluster.Node(l.id.Node()).Region != d.Home &&
		slices.ContainsFunc(d.Replicas, readyAtHome)
	seeksTransferee := !node.Fit && len(d.Replicas) > 1 && !(node.KeepsLeases && l.awaitsMove)
	return l.moving || awaited || seeksTransferee || l.GrownFrom != nil
}

// withoutStrayLearners returns the next descriptor of a range that waits for a bucket, or nil if it is to do nothing.
// The halves of a split have the learners of their parent's move. They would fill those for nothing, and keep their
// nodes as active peers for as long as they wait.
func (l *Range) withoutStrayLearners() *directory.Descriptor {
	d := l.state.Descriptor
	isStray := func(r directory.Replica) bool {
		return r.Role == directory.Learner && !slices.Contains(l.targets, r.ID.Node())
	}
	if !slices.ContainsFunc(d.Replicas, isStray) || l.missingReplicas() == 0 {
		return nil
	}
	next := d.Next()
	next.Replicas = slices.DeleteFunc(next.Replicas, isStray)
	return next
}

// confirmVoters makes sure that there is an entry at VotersKnownAt.
func (l *Range) confirmVoters() {
	if l.raft.LastProposed() < l.VotersKnownAt {
		l.leader.ProposeEntry(raftpb.Entry{})
	}
}

// awaitsTime reports whether a step must wait until the time servers have moved apart. The learners are kept up to
// date meanwhile. If that does not happen, the range goes ahead: its rows matter more.
func (l *Range) awaitsTime(next *directory.Descriptor) bool {
	s := l.shard
	if !s.Peers.Cluster.OutgrowsTime(l.state.Descriptor, next, s.Config.TimeTolerance) {
		l.awaitsTimeSince = 0
		return false
	}
	if l.awaitsTimeSince == 0 {
		l.awaitsTimeSince = s.Loop.Now
	}
	return s.Loop.Now-l.awaitsTimeSince < maxTimeWait
}

// mayTransferLease reports whether a handover's turn has come. If not, a tick comes with it.
func (l *Range) mayTransferLease() bool {
	s := l.shard
	if s.Peers.Cluster.Node(l.id.Node()).Fit {
		l.leaveAt = 0
		return l.mayTransfer()
	}
	if l.leaveAt == 0 {
		within := leaveWithin
		if s.Peers.Cluster.Node(l.id.Node()).Sick {
			within = sickLeaveWithin
		}
		s.leaveAt = max(s.leaveAt+min(leaveEvery, within/time.Duration(s.leases.Load())), s.Loop.Now)
		l.leaveAt = s.leaveAt
	}
	if s.Loop.Now < l.leaveAt {
		l.leader.TickIn(l.leaveAt - s.Loop.Now)
	}
	return s.Loop.Now >= l.leaveAt
}

// firstReady returns the first of some replicas that could be given the lease now.
func (l *Range) firstReady(line []directory.ReplicaID) (directory.ReplicaID, bool) {
	for _, id := range line {
		member, _ := l.state.Descriptor.On(id.Node())
		stays := member.Role == directory.Voter || member.Role == directory.Incoming
		if node := l.shard.Peers.Cluster.Node(id.Node()); id != l.id && stays && node.Live && node.Fit &&
			l.readyToLead(id) {
			return id, true
		}
	}
	return 0, false
}

// readyToLead reports whether a follower could take the lease over, and keep it.
func (l *Range) readyToLead(id directory.ReplicaID) bool {
	gossip := l.shard.Peers.View.Peers[id.Node()].Gossip
	return l.leader.CaughtUp(id) && l.state.Descriptor.HasMajority(func(other directory.ReplicaID) bool {
		return other == id || gossip.SupportedBy(other.Node())
	})
}

// ranking is placement's order of a leader's successors, for one descriptor and cluster.
type ranking struct {
	number     uint64 // of this lease, among all that the node has had in this run
	order      []directory.ReplicaID
	relievers  []directory.ReplicaID // see placement.Cluster.Relievers
	hot        bool
	forRange   *directory.Descriptor
	forCluster *placement.Cluster
	at         time.Duration
}

func (l *Range) currentRanking() *ranking {
	s := l.shard
	rank := &l.ranking
	hot := l.heat.Hot(s.Loop.Now, s.Config.Limits.RangeRate)
	if d := l.state.Descriptor; rank.forRange != d || rank.forCluster != s.Peers.Cluster ||
		s.Loop.Now-rank.at > rankEvery || hot != rank.hot {
		if hot {
			rank.order = s.Peers.Cluster.HotSuccessors(d, l.id.Node(), s.Peers)
		} else {
			rank.order = s.Peers.Cluster.DealSuccessors(d, l.id.Node(), s.Peers, rank.number)
		}
		rank.hot = hot
		rank.relievers = s.Peers.Cluster.Relievers(d, l.id.Node(), s.Peers)
		rank.forRange = d
		rank.forCluster = s.Peers.Cluster
		rank.at = s.Loop.Now
	}
	return rank
}

// Successors returns placement's order of the replicas that should have the lease if this leader is lost.
func (l *Range) Successors() []directory.ReplicaID { return l.currentRanking().order }
