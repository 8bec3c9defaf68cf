package replica

import (
	"time"

	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

// stall is a replica that cannot apply its log for now. It goes on voting and appending, so it still counts for a
// majority, and keeps its promises. If it is elected it passes its log on, and steps down.
//
// Either the next entry is a merge whose keys another replica on this node still holds or whose rows the node has lost, or
// the replica has been wiped. A snapshot ends each of those.
type stall struct {
	at           uint64 // the index of the entry that it cannot apply
	wiped        bool
	since, askAt time.Duration
}

const (
	// An eviction takes a turn of another shard. One that has not happened after stalledFor hardly will.
	evictionTakes, stalledFor = 5 * time.Millisecond, 300 * time.Millisecond
	askForSnapshotEvery       = 300 * time.Millisecond
	// stalledLeadsFor is several round trips. Nobody with a shorter log may be able to win an election.
	stalledLeadsFor = time.Second
)

func (r *replica) wiped() bool { return r.stall != nil && r.stall.wiped }

// stallAt notes that the entry at an index cannot be applied yet.
func (r *replica) stallAt(index uint64) {
	if r.stall == nil {
		r.stall = &stall{at: index, since: r.shard.loop.Now}
		r.tickIn(evictionTakes)
	}
}

func (r *replica) applyPending() {
	was := r.stall
	r.stall = nil
	r.raft.RetryApply()
	if r.stall != nil && r.state.Applied+1 == was.at {
		r.stall.since = was.since
		r.stall.askAt = was.askAt
	}
}

func (r *replica) tickStall() {
	if !r.wiped() && r.raft.Running() {
		r.applyPending()
	} else if !r.wiped() && r.recovering() {
		r.shard.repair.ReplayCommitted(r.outside())
	}
	r.destroyIfRemoved()
	if r.stall == nil || r.gone {
		return
	}
	s := r.shard
	was := r.stall
	if !was.wiped && s.loop.Now-was.since < stalledFor {
		r.tickIn(evictionTakes)
		return
	}
	if l := r.lead; l != nil && !l.txns.Started() && s.loop.Now < l.electedAt+stalledLeadsFor {
		r.tickIn(l.electedAt + stalledLeadsFor - s.loop.Now)
		return
	}
	if r.lead != nil {
		r.raft.StepDown()
	}
	if in := s.receiver.Of(r.state.Descriptor.ID); s.loop.Now >= r.stall.askAt &&
		(in == nil || s.loop.Now-in.HeardAt > transfer.SnapshotSilence/4) {
		// Without a leader any replica will do, as the range may need this one before it can have a lease.
		members := r.state.Descriptor.Replicas
		m := r.message(wire.Stalled, members[s.cfg.Host.Random()%uint64(len(members))].ID)
		m.Index = r.state.Applied
		if !was.wiped {
			m.Index++
		}
		if r.bound() {
			m.To = uint64(r.voter.Promise().Leader)
		}
		r.stall.askAt = s.loop.Now + askForSnapshotEvery
		r.mending = true
		r.send(m)
	}
	r.tickIn(askForSnapshotEvery)
}

// tickRepaired gets the leader's attention after the snapshot. The leader saw the log keep up all along, and does
// not know that the new Raft node has yet to hear what has committed.
func (r *replica) tickRepaired() {
	if !r.mending || r.stall != nil {
		return
	}
	r.mending = r.bound() && r.raft.Leader() == 0
	if r.mending {
		r.send(r.message(wire.Stalled, r.voter.Promise().Leader))
		r.tickIn(askForSnapshotEvery)
	}
}

func (r *replica) onStalled(m *wire.Message) {
	switch l := r.lead; {
	case !r.state.Descriptor.Has(m.Sender()) || m.Sender() == r.id:
	case m.Index == 0 && l != nil:
		l.nudge(l.follower(m.Sender()))
		l.queueUpdate()
	case m.Index != 0 && r.state.Applied >= m.Index:
		r.offerSnapshot(m.Sender())
	}
}

// keeping says what becomes of a wiped replica's rows.
type keeping bool

const (
	keepNothing  keeping = false // they are wrong
	keepIfNeeded keeping = true  // they are only old, and may stay as a leftover
)

// wipe gives up a follower's rows, and with them its saved state, so that not even a restart can serve them.
func (r *replica) wipe(keep keeping) {
	s := r.shard
	d := r.state.Descriptor
	r.shedSnapshot()
	s.receiver.Forget(d.ID)
	s.rows.Commit()
	s.rows.DeleteState(d.ID)
	if keep == keepNothing || !r.shard.repair.LeaveRows(r.outside(), d.Span.Start) {
		s.rows.Batch.Clear(d.Span)
	}
	s.afterFlush(func() {})
	r.stall, r.stored.saved = &stall{wiped: true}, r.state.Applied // no checkpoint saves it again
	r.tickIn(0)
}

// shedSnapshot gives up a snapshot from beyond a merge, and the keys that it holds past the replica's end.
func (r *replica) shedSnapshot() {
	if s, d := r.shard, r.state.Descriptor; s.store.storage.Spans.Owner(d.Span.End) == d.ID {
		probe.Hit("a snapshot from beyond a merge is given up")
		s.receiver.Forget(d.ID)
		s.rows.ClearFrom(d.ID, d.Span.End)
	}
}
