package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

const (
	nudgeAfter = 700 * time.Millisecond
	// behindAfter is how far a follower's log may trail before it counts as behind.
	behindAfter = 2 * time.Second
)

// follower is what a leader knows of another replica.
type follower struct {
	id    directory.ReplicaID
	epoch uint64 // of the promise under which it has acknowledged this term
	consensus.Progress
	largeEntry uint64 // the index of one that is on its way, or zero: see largeentries.go
	// current says that it keeps up: it reaches each goal, the end of the log at the time, soon enough.
	current    bool
	missing    bool // it has no state
	recoveries bool // it is in recovery
	run        uint32

	goal     uint64
	goalAt   time.Duration
	nudgeAt  time.Duration
	owed     int64 // bytes, as counted in its flow
	snapshot *transfer.Outgoing

	hasAtMost uint64 // while it is silent: where the log ended at a roll call, or zero

	// While it keeps up, nothing beyond this one's first field is touched. That ends its second cache line.
	lag
	queued catchup.Priority // at which it is in line, or zero
	nudged uint64           // the epoch of its support, when it was last nudged

	restartsAt uint64        // the index of the last snapshot that it was sent, until it has caught up or gone away
	snapshotAt time.Duration // no new one before this
	offerAt    time.Duration // the same, while its disk is full: see room.go
	copy       *state.Copy   // what it has said that it has, for the next snapshot, or nil: see copy.go

	// A run that is in recovery, and the entry whose commit will vouch for it.
	doubter uint32
	barrier uint64

	_ [16]byte // so that the next begins a cache line too
}

func (l *leader) follower(id directory.ReplicaID) *follower {
	if f := l.likelyFollower(id); f != nil && f.id == id {
		return f
	}
	for _, f := range l.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

// likelyFollower is follower without a look at any follower's memory, so it may be wrong.
func (l *leader) likelyFollower(id directory.ReplicaID) *follower {
	if i := slices.Index(l.roomNodes[:], id.Node()); i >= 0 && i < len(l.followers) {
		return l.followers[i]
	}
	return nil
}

// matchFollowers makes the followers those of the descriptor. A replica that has just been added has nothing.
func (l *leader) matchFollowers(added bool) {
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool {
		if !l.state.Descriptor.Has(f.id) {
			l.dropFollower(f)
			l.r.raft.RemoveFollower(&f.Progress)
		}
		return !l.state.Descriptor.Has(f.id)
	})
	for _, member := range l.state.Descriptor.Replicas {
		if member.ID != l.r.id && l.follower(member.ID) == nil {
			peer := l.shard.peers.View.Peers[member.ID.Node()]
			l.shard.closingWith(member.ID.Node()).followers++
			f := l.newFollower()
			*f = follower{
				id: member.ID, run: peer.Incarnation, missing: added,
				goal: l.r.log.LastIndex(), goalAt: l.shard.loop.Now,
				nudgeAt: l.shard.loop.Now + nudgeAfter, nudged: peer.Received.Epoch,
			}
			l.r.raft.AddFollower(&f.Progress, f.id)
			l.followers = append(l.followers, f)
		}
	}
	for i, f := range l.followers[:min(len(l.followers), len(l.roomNodes))] {
		l.roomNodes[i] = f.id.Node()
	}
}

// newFollower never gives the same memory twice, as a flow may still know of a follower that has been dropped.
func (l *leader) newFollower() *follower {
	l.hadFollowers++
	if l.hadFollowers > len(l.ownFollowers) {
		return new(follower)
	}
	return &l.ownFollowers[l.hadFollowers-1]
}

func (l *leader) dropFollower(f *follower) {
	l.resumeReplication(f)
	l.revokeClosing(f)
	l.shard.closingWith(f.id.Node()).followers--
}

// onAnswer takes a follower's answer to an append or a heartbeat of this term.
func (l *leader) onAnswer(m *wire.Message) {
	f := l.follower(m.Sender())
	if f == nil {
		return
	}
	if m.Epoch != 0 && m.Epoch != f.epoch {
		f.epoch = m.Epoch
		if !f.lagging || !l.closes { // otherwise there is no news until it has caught up
			l.queueUpdate()
		}
		l.txns.Wake()
	}
	if m.Reject && m.RejectHint < f.Match() {
		// It has lost entries that it acknowledged. What is counted in a term stays counted, so start a new one.
		l.transferLease(l.r.id)
		return
	}
	f.missing = false
	f.recoveries = false
	if !l.answeredBehind(f, m) {
		had := f.Match()
		l.r.raft.OnAnswer(&f.Progress, &m.Message)
		l.noteProgress(f, had)
	}
	if !f.current {
		l.r.tickIn(10 * time.Millisecond)
	}
}

// noteProgress follows an answer from a follower whose match was some index before it.
func (l *leader) noteProgress(f *follower, had uint64) {
	if f.Match() > had {
		l.noteMatch(f)
		l.sendTimeoutNow(f)
	}
}

// onTrouble takes a follower's word that it cannot take part.
func (l *leader) onTrouble(from base.Process, m *wire.Message) {
	f := l.follower(m.Sender())
	if f == nil {
		return
	}
	greeted := f.answerBy != 0
	l.hold(f)
	switch {
	case m.Kind == wire.Missing:
		f.missing = true
		f.answerBy = 0
	case !greeted && l.shard.peers.FailoverUnderWay() && !l.needs(f):
		// A new leader's first entry drew this. The proof costs another entry, so it waits in line for a greeting.
	default:
		f.recoveries = true
		if f.barrier == 0 || f.doubter != from.Incarnation {
			f.doubter = from.Incarnation
			f.barrier = 0
		}
	}
	l.r.tickIn(0)
}

// tickFollowers does what other Rafts do on a tick, for the followers that need it, and reports whether
// any does. One that is not live is left until it is.
func (l *leader) tickFollowers() (unfinished bool) {
	s := l.shard
	keep := l.state.Applied
	cached := l.state.Applied
	for _, f := range l.followers {
		peer := s.peers.View.Peers[f.id.Node()]
		if !peer.Live || peer.Incarnation != f.run {
			l.hold(f)
			f.lag = lag{lagging: true}
			f.queued = 0
			f.largeEntry = 0
			f.restartsAt = 0
			f.copy = nil
			f.run = peer.Incarnation
			f.nudgeAt = 0
			f.goal = l.r.raft.LastProposed()
			f.goalAt = s.loop.Now
			s.sender.End(f.snapshot)
		} else if f.missing || f.Next() < l.r.log.FirstIndex() {
			l.hold(f)
		}
		l.owe(f, f.lagging)
		keep = min(keep, l.keepFor(f, peer.Live))
		if !peer.Live {
			continue
		}
		f.hasAtMost = 0
		bound := f.epoch != 0 && f.epoch == peer.Received.Epoch
		if f.lagging {
			f.goal = l.r.raft.LastProposed()
			f.goalAt = s.loop.Now
			unfinished = l.tickLagging(f, bound) || unfinished
			continue
		}
		if f.Match() >= f.goal {
			f.current = bound &&
				(f.current || f.Match() == l.r.raft.LastProposed() || s.loop.Now-f.goalAt < behindAfter)
			f.goal = l.r.raft.LastProposed()
			f.goalAt = s.loop.Now
			if bound {
				f.nudgeAt = s.loop.Now + nudgeAfter
			}
		} else if s.loop.Now-f.goalAt > behindAfter || !bound {
			f.current = false
		}
		if f.current {
			cached = min(cached, f.Match())
		}
		if f.current && (f.Match() == l.r.raft.LastProposed() || l.unclosed && f.goalAt == s.loop.Now) {
			continue // or else it has only just been sent something, and the announcement brings another tick
		}
		// Without its support, all that a heartbeat can do is bring its log up to date.
		unfinished = unfinished || peer.Received.Epoch != 0 || f.Match() < l.r.raft.LastProposed()
		if s.loop.Now >= f.nudgeAt || !bound && f.nudged != peer.Received.Epoch {
			l.nudge(f)
		}
	}
	l.r.log.Release(cached)
	if keep != l.r.stored.keep {
		l.r.keepLogFrom(keep)
		l.deferUpdate()
	}
	return unfinished
}

// nudge sends a heartbeat. The answer binds the follower, and has it sent whatever it lacks.
func (l *leader) nudge(f *follower) {
	f.nudgeAt, f.nudged = l.shard.loop.Now+nudgeAfter, l.shard.peers.View.Peers[f.id.Node()].Received.Epoch
	l.r.raft.Heartbeat(f.id)
}

// proveRecovery commits an entry without a follower that is in recovery, and then tells it so.
func (l *leader) proveRecovery(f *follower) {
	if f.barrier == 0 {
		l.proposeEntry(raftpb.Entry{})
		f.barrier = l.r.raft.LastProposed()
	} else if l.state.Applied >= f.barrier {
		m := l.r.message(wire.RecoveryProof, f.id)
		m.Nonce = uint64(f.doubter)
		m.Index = f.barrier
		l.r.send(m)
		f.recoveries = false
		f.nudgeAt = 0
	}
}

func (l *leader) caughtUp(id directory.ReplicaID) bool { return id == l.r.id || l.follower(id).current }
