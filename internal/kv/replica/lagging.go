package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

// Package consensus sends a follower all that it lacks at once, which for a node that is back is every range's log.
// So a follower that is behind is held: it gets no live appends, and its answers are not counted. The leader feeds
// it in turns that package transfer gives out, and hands it back near the end.
//
//	away --> greeted: where does your log end? --> log, or a snapshot and then log --> live --> lease goes home
//
// What it is sent are ordinary appends, and its match merely says less than it has, which is safe.
const (
	// direct is the most log that is sent live, to a follower that was current or that nobody could stand in for.
	// That the others are slow is not enough: they are slow in a storm, which every range's backlog would then feed.
	direct = 32 << 10
	// tail is the most that is sent live at the end of catching up.
	tail = 1 << 10
	// greetingBytes is what a turn is charged for a greeting, and for the messages that it sets off.
	greetingBytes = 256
	// maxLogRead is some fifty entries, each of which may take a read of the disk.
	maxLogRead = 8 << 10
	// flowSilence is how long a flow may go unanswered and still count as feeding its followers.
	flowSilence = 1500 * time.Millisecond

	// A range's log is not kept once it has outgrown its files. Even an empty snapshot costs a flush, and is followed by
	// one for each range that has split off.
	logBytesPerStored, minKeptLog = 2, 1 << 20
)

// lag is what a leader knows of a follower that is behind. It is zero unless that is held.
type lag struct {
	lagging  bool
	from     uint64        // the next entry to send, or zero until it has been greeted
	end      uint64        // the last entry, if all have been sent
	answerBy time.Duration // nothing more is sent until it answers, or until then
	silences int

	// Each append after a lost one is rejected. Only the first rejection is news.
	rewoundTo uint64
	rewoundAt time.Duration
}

// hold stops a follower's live appends.
func (l *leader) hold(f *follower) {
	f.current = false
	if !f.lagging {
		f.lag = lag{lagging: true}
		f.Rewind()
	}
}

func (l *leader) resumeReplication(f *follower) {
	l.shard.sender.End(f.snapshot)
	if f.lagging {
		l.queueUpdate()
	}
	f.lag = lag{}
	f.restartsAt = 0
	f.copy = nil
	f.queued = 0
	l.owe(f, false)
}

// answeredBehind takes an answer, unless it is for Raft, and reports whether it did.
func (l *leader) answeredBehind(f *follower, m *wire.Message) (taken bool) {
	if !f.lagging && !m.Reject {
		return false
	}
	has := m.Index
	switch {
	case m.Reject:
		has = l.r.raft.AgreesUpTo(raftlog.Position{Term: m.LogTerm, Index: m.RejectHint})
	case m.Type == raftpb.MsgHeartbeatResp:
		has = max(l.r.raft.AgreesUpTo(raftlog.Position{Term: m.LogTerm, Index: m.Index}), f.Match())
	}
	acknowledged := m.Type == raftpb.MsgAppResp && !m.Reject
	lacks := l.r.raft.BytesAfter(has)
	// the log from where live appends would go on
	kept := has+1 >= l.r.log.FirstIndex() && (acknowledged || f.Next() >= l.r.log.FirstIndex())
	done := f.Match() == l.r.raft.LastProposed() || acknowledged && (lacks <= tail || f.end != 0 && has >= f.end)
	if kept && (done || lacks <= direct && (f.current || l.lacksMajorityWithout(f, l.takesPart))) {
		l.resumeReplication(f)
		return false
	}
	l.hold(f)
	switch now := l.shard.loop.Now; {
	case m.Reject && (has != f.rewoundTo || now-f.rewoundAt > nudgeAfter):
		// Never forwards: where the logs differ, each append that followed is rejected with a hint of its own.
		f.lag = lag{lagging: true, from: min(has+1, cmp.Or(f.from, has+1)), rewoundTo: has, rewoundAt: now}
	case f.from == 0 || acknowledged && has >= f.from:
		f.lag = lag{lagging: true, from: has + 1}
	case acknowledged && f.end != 0:
		f.answerBy = now + behindAfter
	}
	return true
}

func (l *leader) takesPart(id directory.ReplicaID) bool {
	f := l.follower(id)
	return f == nil || !f.lagging && l.shard.peers.Live(id.Node())
}

func (l *leader) keepsUp(id directory.ReplicaID) bool {
	f := l.follower(id)
	return f == nil || l.takesPart(id) && (f.current || l.shard.loop.Now-f.goalAt <= behindAfter)
}

// needs reports whether the range may be unable to commit until a follower has caught up.
func (l *leader) needs(f *follower) bool { return l.lacksMajorityWithout(f, l.keepsUp) }

func (l *leader) lacksMajorityWithout(f *follower, counts func(directory.ReplicaID) bool) bool {
	member, _ := l.state.Descriptor.On(f.id.Node())
	return member.Role != directory.Learner && !l.state.Descriptor.HasMajority(func(id directory.ReplicaID) bool {
		return id != f.id && counts(id)
	})
}

// feedsMajority reports whether the range only waits for a follower that is catching up. Another leader
// would have to begin that again.
func (l *leader) feedsMajority() bool {
	return slices.ContainsFunc(l.followers, func(f *follower) bool {
		return f.lagging && (f.from != 0 || f.missing) && l.shard.flows.SilentFor(f.id.Node()) < flowSilence &&
			l.needs(f)
	})
}

// priority returns the place in line of a follower that the range can commit without.
func (l *leader) priority(f *follower) catchup.Priority {
	voters := 0
	current := 0
	for _, member := range l.state.Descriptor.Replicas {
		if member.Role == directory.Learner {
			continue
		}
		voters++
		if l.keepsUp(member.ID) {
			current++
		}
	}
	spare := current - (voters/2 + 1)
	home := l.state.Descriptor.Home
	switch {
	case l.state.Descriptor.Span.Start == base.Everything.Start:
		return catchup.Register
	case spare <= 0:
		return catchup.NoSpare
	case home != "" && l.shard.peers.Cluster.Node(f.id.Node()).Region == home:
		return catchup.AtHome
	case spare == 1:
		return catchup.OneSpare
	}
	return catchup.Safe
}

func (l *leader) lacksLog(f *follower) bool {
	return f.missing || f.from != 0 && f.from < l.r.log.FirstIndex()
}

// tickLagging puts a live follower in line for what it needs next. It reports whether it must be ticked
// again, which it need not be while it is in line.
func (l *leader) tickLagging(f *follower, bound bool) (unfinished bool) {
	s := l.shard
	if f.recoveries {
		if l.lease.Transferee() == 0 {
			l.proveRecovery(f)
		}
		f.queued = 0
		f.lag = (lag{lagging: true, answerBy: s.loop.Now + nudgeAfter})
		if s.loop.Now >= f.nudgeAt {
			l.nudge(f)
		}
		return true
	}
	if f.snapshot != nil && f.snapshot.AllSent() {
		return true
	}
	needed := l.needs(f)
	if needed && f.from == 0 {
		f.answerBy = min(f.answerBy, f.nudgeAt)
	}
	if f.answerBy != 0 && s.loop.Now >= f.answerBy {
		f.lag = lag{lagging: true, silences: f.silences + 1}
	}
	// An answer binds it, so that it does not campaign. That takes its support, which comes a trip after it is live.
	supports := s.peers.View.Peers[f.id.Node()].Received.Epoch != 0
	unbound := supports && !bound && f.from != 0
	if unbound && s.loop.Now >= f.nudgeAt {
		l.nudge(f)
	}
	switch {
	case f.answerBy != 0 || l.lacksLog(f) && s.loop.Now < f.snapshotAt:
	case needed && f.from == 0 && !f.missing:
		l.probeLog(f)
	case needed:
		l.enqueue(f, catchup.Needed)
	case (f.from != 0 || f.missing) && f.snapshot == nil && s.loop.Now < f.offerAt && l.spared(f):
		f.queued = 0
		l.r.tickIn(f.offerAt - s.loop.Now)
		return unbound
	case !supports && f.from == 0:
		return false // a tick comes with its support
	case f.from == 0 && !f.missing && f.silences == 0:
		l.enqueue(f, catchup.Greeting)
	default:
		l.enqueue(f, l.priority(f))
	}
	return f.queued == 0 || unbound
}

// enqueue puts a follower in line. A place that it had at another priority is skipped when its turn comes.
func (l *leader) enqueue(f *follower, p catchup.Priority) {
	if f.queued != p {
		f.queued = p
		l.shard.flows.Enqueue(f.id.Node(), p, laggard{l, f})
	}
}

// laggard is a follower as a transfer.Waiter.
type laggard struct {
	leader   *leader
	follower *follower
}

// Waits gives up the front of the line once the other followers keep up again. One slow moment may have put every range there.
func (w laggard) Waits(p catchup.Priority) bool {
	l, f := w.leader, w.follower
	if f.queued == p && p == catchup.Needed && !l.needs(f) {
		f.queued = 0
		l.r.tickIn(0)
	}
	return f.queued == p
}

func (w laggard) IsLarge() bool {
	l, f := w.leader, w.follower
	return (f.snapshot != nil || l.lacksLog(f)) && l.snapshotBytesFor(f) >= transfer.LargeSnapshot
}

func (w laggard) Ready(bytes int, p catchup.Priority) bool {
	return w.startSnapshotIfNeeded() && (w.follower.snapshot == nil || w.follower.snapshot.Ready(bytes, p))
}

func (w laggard) Prepare(bytes int, p catchup.Priority) {
	if w.startSnapshotIfNeeded() && w.follower.snapshot != nil {
		w.follower.snapshot.Prepare(bytes, p)
	}
}

// startSnapshotIfNeeded reports false if the follower must wait for another snapshot to end.
func (w laggard) startSnapshotIfNeeded() bool {
	l, f := w.leader, w.follower
	if f.snapshot == nil && l.lacksLog(f) && !l.spared(f) && !l.awaitsCopy(f) {
		if l.shard.sender.Full() {
			return false
		}
		f.snapshot = l.r.startSnapshot(f.id, f)
	}
	return true
}

func (w laggard) Feed(bytes int) (spent int, more bool) {
	spent, more = w.leader.feed(w.follower, bytes)
	if !more {
		w.follower.queued = 0
		w.leader.r.tickIn(busyTick)
	}
	return spent, more
}

func (l *leader) probeLog(f *follower) {
	l.nudge(f)
	// It is silent if it has yet to apply the split that started this range, which may take long.
	f.queued = 0
	f.answerBy = l.shard.loop.Now + nudgeAfter<<min(f.silences, 2)
}

// feed uses a follower's turn. It returns the bytes that it cost, and whether the follower stays in line.
func (l *leader) feed(f *follower, bytes int) (spent int, more bool) {
	s := l.shard
	if (f.from != 0 || f.missing) && f.snapshot == nil && l.spared(f) {
		f.snapshot = l.offer(f)
		if f.snapshot == nil {
			return 0, false
		}
	}
	switch {
	case f.snapshot == nil && l.lacksLog(f) && l.awaitsCopy(f):
		l.askForCopy(f)
		return greetingBytes, false
	case f.snapshot != nil || l.lacksLog(f):
		if f.snapshot == nil {
			f.snapshotAt = s.loop.Now + storage.FlushEvery
			return 0, false
		}
		f.restartsAt = f.snapshot.Index
		if f.snapshot.AllSent() {
			return 0, false
		}
		spent, more = f.snapshot.Feed(bytes)
		l.owe(f, true)
		return spent, more
	case f.from == 0:
		l.probeLog(f)
		return greetingBytes, false
	}
	m := &wire.Message{Kind: wire.Raft, Range: l.r.of, Message: l.r.raft.CatchUp(f.id, f.from, min(bytes, maxLogRead))}
	l.noteEntries(f, m.Entries)
	f.from += uint64(len(m.Entries))
	if f.from > l.r.log.LastIndex() {
		f.end = l.r.log.LastIndex()
		f.answerBy = s.loop.Now + behindAfter
	}
	l.owe(f, true)
	return s.loop.SendBulk(m), f.end == 0
}

// keepFor returns the index above which the log is worth keeping for a follower.
func (l *leader) keepFor(f *follower, live bool) uint64 {
	switch {
	case f.snapshot != nil:
		return f.snapshot.Index
	case f.missing, !live && f.ProbablyHas()+1 < l.r.log.FirstIndex():
		return l.state.Applied
	case !live && l.shape.Measured() && l.r.stored.splitAt <= f.Match() &&
		l.r.raft.BytesAfter(f.ProbablyHas()) > max(minKeptLog, logBytesPerStored*l.shape.Bytes()):
		return l.state.Applied
	}
	return f.Match()
}

// owe brings the count of what a follower lacks up to date.
func (l *leader) owe(f *follower, behind bool) {
	if !behind && f.owed == 0 {
		return
	}
	var owed int64
	switch {
	case !behind:
	case f.snapshot != nil:
		owed = max(1, l.snapshotBytesFor(f)-f.snapshot.Bytes)
	case l.lacksLog(f) || f.from == 0 && f.Match() != 0 && f.Match()+1 < l.r.log.FirstIndex():
		owed = max(1, l.snapshotBytesFor(f))
	default:
		owed = l.r.raft.BytesAfter(max(f.Match()+1, f.from) - 1)
	}
	l.shard.flows.Owe(f.id.Node(), f.owed, owed)
	f.owed = owed
}

// hushed reports whether a replica without a leader should wait to be greeted by one. Leaders greet a node
// that is back a few ranges at a time, and all the others would meanwhile poll or campaign, over and over.
// A request for its vote shows that there is nobody to wait for.
func (r *replica) hushed() bool {
	return r.shard.flows.Hushed() && (r.askedAt == 0 || r.shard.loop.Now-r.askedAt > 4*transfer.HushFor)
}
