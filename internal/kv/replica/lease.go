package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/peers"
	"regionfast/internal/kv/replica/reshape"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

const (
	// busyTick is how often a leader with unfinished work is ticked.
	busyTick = 400 * time.Millisecond
	// idleTick is the same, for one that only has entries on their way.
	idleTick = 800 * time.Millisecond
	// deferFor is how long an outcome waits for company, give or take a tick.
	deferFor = 500 * time.Millisecond
)

// leader is a replica's state for one term as Raft's leader.
type leader struct {
	r     *replica     // the replica that leads
	shard *shard       // the same as r.shard
	state *state.State // the same as r.state

	electedAt time.Duration  // on the host's clock
	followers []*follower    // the other members of the range
	room      [4]*follower   // for the usual list of them, which saves a cache miss
	roomNodes [4]base.NodeID // the nodes of the first ones
	lease     lease.Holder   // the end of the lease, and the highest timestamp served

	// An acknowledgement touches nothing below.

	deferred   []raftpb.Entry // the entries that wait to be sent with the next proposal
	deferredAt time.Duration  // the time at which the first of them was queued

	updateQueued bool // the range will be in the shard's next update to its followers
	unclosed     bool // the range has new entries, and will be in an update before those are closed
	closes       bool // its last update told followers that the shard's closed timestamp applies to it

	published    *directory.Entry // the entry that the directory was last given, or nil
	routineUntil time.Duration    // see isRoutine

	unreported  []base.NodeID // the nodes that are behind, though that entry does not say so: see unreported.go
	reportAt    time.Duration // when one of those that is back must be reported, or zero
	publishedAt time.Duration // see awaitsTheRest

	txns  participant.Participant // the transactions that use the range
	shape reshape.Range           // the progress of moves, splits and merges

	fewDeferred  [2]raftpb.Entry // room for deferred
	hadFollowers int             // how many it has had
	ownFollowers [4]follower     // the first of those, each of which should begin a cache line
}

func newLeader(r *replica) *leader {
	r.shard.rows.Commit() // what it has applied as a follower
	r.voter.Lead()
	r.closed = closedReplica{term: r.term()} // it will not hear an earlier leader end its promise
	l := r.shard.memory.leaders.New()
	*l = leader{
		r: r, shard: r.shard, state: r.state, electedAt: r.shard.loop.Now, lease: lease.NewHolder(r.shard.loop.Now),
	}
	l.followers = l.room[:0]
	l.deferred = l.fewDeferred[:0]
	l.shape = r.shard.reshape.Begin((*reshapeLeader)(l), r.id, r.state, &r.raft, &l.lease)
	l.shape.RestsTo = r.restsTo
	l.txns = participant.New(r.shard.server, (*participantRange)(l), &l.lease, r.state, r.term())
	l.matchFollowers(false)
	if r.state.Applied == l.r.raft.LastProposed() && r.state.Into == nil {
		l.publish(true) // requests then travel while its first entry does, and wait here
	}
	l.proposeEntry(raftpb.Entry{})
	r.shard.count.elections.Add(1)
	r.shard.count.leases.Add(1)
	r.tickIn(busyTick)
	return l
}

// covers reports whether a timestamp is below the end of the lease.
func (l *leader) covers(t base.Timestamp) bool { return l.lease.Covers(t, l.supported) }

// maxReadAhead is how far beyond its own clock a range's only voter serves, as other leases reach a few seconds at
// most.
const maxReadAhead = time.Second

// mayServe is covers for a timestamp that a request has brought. No write can commit below a read, so one that is far
// in the future would stop the range's writes until then. A lease that needs no other voter's support has no end to say
// so.
func (l *leader) mayServe(t base.Timestamp) bool {
	if !l.covers(t) {
		return false
	} else if l.lease.End() != base.MaxTimestamp || t <= l.lease.MaxServed() {
		return true
	}
	now, ok := l.shard.cfg.Clock.Now()
	return !ok || t <= now.Latest.Add(maxReadAhead)
}

// supported returns the highest timestamp that a majority's support reaches now.
func (l *leader) supported() base.Timestamp {
	return base.Timestamp(l.state.Descriptor.Majority(func(id directory.ReplicaID) int64 {
		return int64(l.support(id))
	}))
}

// support returns until when a voter will elect nobody else. It counts only under the epoch in which
// that voter acknowledged this term.
func (l *leader) support(id directory.ReplicaID) base.Timestamp {
	if id == l.r.id {
		return base.MaxTimestamp // it votes only once its read high-water mark is past
	}
	if s := l.shard.peers.View.Peers[id.Node()].Received; s.Epoch != 0 && s.Epoch == l.follower(id).epoch {
		return s.Until
	}
	return 0
}

// open reports whether requests can be looked at now.
func (l *leader) open() bool { return l.txns.Started() && !l.paused() }

// paused reports whether a lease transfer, a split or a merge keeps the range from serving.
func (l *leader) paused() bool {
	return l.state.Into != nil || l.lease.Transferee() != 0 || l.shape.Splitting()
}

// establish starts serving, once the log is applied and there is time.
func (l *leader) establish() {
	if l.txns.Started() { // this follows every entry that is applied, and must not read the clock for each
		return
	}
	now, ok := l.shard.cfg.Clock.Now()
	if ok && l.state.AppliedTerm == l.r.term() {
		// Whatever an earlier leader served was past before this one was elected.
		l.lease.Serve(max(now.Latest, l.state.InheritedMaxServed))
		l.takeUpRecords(occasion{term: l.r.term()})
		l.shard.elections.Serve(l.r, l.shard.loop.Now)
		l.queueUpdate()
		l.r.tickIn(0)
	}
}

// takeUpRecords builds the lock table from the replicated state. Locks that were only held are lost, unless
// they have been passed on: see locktransfer.go.
func (l *leader) takeUpRecords(why occasion) {
	l.txns.Start(l.heldLocks(why))
}

// tickLeader is the leader's tick.
func (l *leader) tickLeader() {
	l.establish()
	if l.shard.loop.Now-l.deferredAt >= deferFor {
		l.proposeDeferred()
	}
	unfinished := l.tickFollowers()
	if !l.tickLease() {
		return
	}
	if l.open() {
		unfinished = l.shape.TickPlacement() || unfinished
		l.publish(true)
	}
	l.shape.TickMerge()
	l.txns.Tick()
	if unfinished || !l.lease.Leased() || l.lease.Transferee() != 0 || l.txns.HasWaiters() {
		l.r.tickIn(busyTick)
	} else if l.txns.Attempts() > 0 {
		l.r.tickIn(idleTick)
	}
}

// tickLease steps down if the lease is lost or transferred, and otherwise returns true.
func (l *leader) tickLease() bool {
	s := l.shard
	now, hasTime := s.cfg.Clock.Now()
	facts := lease.Leadership{Now: s.loop.Now, Slowness: s.loop.Slowest, Self: l.r.id, FeedsQuorum: l.feedsMajority()}
	facts.Surrenders = s.store.surrendering.Load()
	if hasTime {
		facts.Earliest = now.Earliest
		facts.Supported = l.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
			return s.peers.Live(id.Node()) && l.support(id) != 0
		})
		facts.Serving = facts.Supported && l.txns.Started() && l.covers(now.Latest)
		facts.Excused = !facts.Serving && l.merelySlow(facts.Supported)
	}
	switch l.lease.Tick(facts) {
	case lease.AwaitPast:
		l.r.tickIn(max(min(l.lease.MaxServed().Sub(now.Earliest), busyTick), time.Millisecond))
	case lease.HandOver:
		// towards its traffic, or for a merge
		if l.state.Descriptor.Home == "" && s.peers.Cluster.Node(l.r.id.Node()).Fit {
			s.count.leasesPlaced.Add(1)
		}
		l.sendTimeoutNow(l.follower(l.lease.Transferee()))
	case lease.StepDown:
		if facts.Surrenders {
			l.nameLastSuccessors()
		}
		l.r.raft.StepDown()
		return false
	case lease.StandAgain:
		probe.Hit("a leader stands for the next term")
		l.r.raft.StepDown()
		l.r.voter.StandAtOnce()
		return false
	}
	return true
}

// transferLease begins to transfer the lease. The transferee may be this replica itself, in a new term.
func (l *leader) transferLease(to directory.ReplicaID) {
	_, lockBytes := l.txns.HeldSize() // which travel ahead of it, so its time runs from their arrival
	if l.lease.Transfer(l.shard.loop.Now+reshape.TimeToSendLocks(lockBytes), to) {
		l.proposeDeferred()
		l.sendLocks(to)
		l.queueUpdate()
		l.r.tickIn(0)
	}
}

// sendTimeoutNow has the transferee campaign, once the lease is over and it has the whole log.
func (l *leader) sendTimeoutNow(f *follower) {
	if !l.lease.Transferred() || f == nil || f.id != l.lease.Transferee() || f.Match() < l.r.raft.LastProposed() {
		return
	}
	if earliest := l.shard.cfg.Earliest(); earliest != 0 {
		assert.That(earliest > l.lease.MaxServed(), "range %d is handed over before what it has served is past", l.r.of)
	}
	m := l.r.message(wire.Raft, f.id)
	m.Type = raftpb.MsgTimeoutNow
	m.Index = l.state.Applied
	l.r.send(m)
}

// end makes the replica a follower, when Raft has stopped leading.
func (l *leader) end() {
	r := l.r
	s := l.shard
	r.lead = nil
	s.elections.End(r)
	followers := make([]directory.ReplicaID, 0, len(l.followers))
	for _, f := range l.followers {
		followers = append(followers, f.id)
		l.dropFollower(f)
	}
	r.voter.StopLeading(s.loop.Now, lease.Promise{Leader: r.id, Term: l.r.term()}, &l.lease, followers)
	l.txns.Stop()
	l.deferred = nil
	clear(l.fewDeferred[:])
	s.memory.leaders.Retire()
	l.shape.End()
	r.restsTo = l.shape.RestsTo
	if l.published != nil {
		l.publish(false)
	}
	s.count.leases.Add(-1)
	r.tickIn(0)
}

// publish tells the gateways, if there is anything new to tell.
func (l *leader) publish(leased bool) {
	e := directory.Entry{
		Descriptor: l.state.Descriptor, Term: l.r.term(), Leased: leased,
		FullyReplicated: leased && l.fullyReplicated(), Bytes: l.shape.Bytes(), GrownFrom: l.shape.GrownFrom,
	}
	e.Behind = l.behind()
	last := l.published
	if last == nil || last.Descriptor != e.Descriptor || last.Leased != e.Leased ||
		len(last.GrownFrom) != len(e.GrownFrom) {
		l.publishWhole(e)
		return
	}
	sameHealth, unreported := l.compareHealth(last, &e)
	l.leaveUnreported(unreported)
	switch {
	case l.warnsAtOnce(last, &e):
		l.publishWhole(e)
	case sameHealth && last.Bytes == e.Bytes:
	case len(unreported) == 0 && l.awaitsTheRest(last, &e) || !l.mayReport():
	case !sameHealth:
		l.publishWhole(e)
	default:
		e.FullyReplicated, e.Behind = last.FullyReplicated, last.Behind
		l.published = l.shard.cfg.Directory.PublishMinor(e)
	}
}

// publishWhole publishes an entry that leaves nothing to the gossip.
func (l *leader) publishWhole(e directory.Entry) {
	l.published = l.shard.cfg.Directory.Publish(e)
	l.leaveUnreported(nil)
	l.reportAt = 0
	l.publishedAt = l.shard.loop.Now
}

// The replicas of a range that has split or is moving catch up one by one, and every node would read an entry for each.
// So in a cluster of more than fewNodes such news waits for the rest, for up to restWithin.
const fewNodes, restWithin = 10, time.Second

// awaitsTheRest reports whether an entry would say only that some replicas have caught up, and can wait. If so, a tick
// comes later. Until then the range seems worse than it is, which is safe.
func (l *leader) awaitsTheRest(last, next *directory.Entry) bool {
	s := l.shard
	left := l.publishedAt + restWithin - s.loop.Now
	fellBehind := func(node base.NodeID) bool { return !slices.Contains(last.Behind, node) }
	if len(s.peers.View.Peers) <= fewNodes || left <= 0 || next.FullyReplicated || len(next.Behind) >= len(last.Behind) ||
		slices.ContainsFunc(next.Behind, fellBehind) {
		return false
	}
	l.r.tickIn(left)
	return true
}

// mayReport reports whether the range's size or health may be published now. If not, a tick comes later. No request
// needs either, and thousands of ranges change them at once: at a checkpoint, or when a node returns.
func (l *leader) mayReport() bool {
	s := l.shard
	if l.makesWay() {
		return false
	}
	if s.store.reports.Take(s.loop.Now, 1) {
		return true
	}
	l.r.tickIn(s.loop.Jitter(2 * time.Second))
	return false
}

// makesWay reports whether lesser news should wait, because a follower has just died. It would travel just ahead of the
// new leases. The range shows as degraded meanwhile in any case.
func (l *leader) makesWay() bool {
	for _, f := range l.followers {
		peer := l.shard.peers.View.Peers[f.id.Node()]
		spread := time.Duration(l.state.Descriptor.PlacementKey) % time.Second * (peers.FailoverTime / time.Second)
		if left := peer.LastLive + peers.FailoverTime + spread - l.shard.loop.Now; !peer.Live && left > 0 {
			l.r.tickIn(left)
			return true
		}
	}
	return false
}
