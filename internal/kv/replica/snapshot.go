package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/transfer"
	"regionfast/internal/kv/replica/wire"
)

// This file connects replicas to the snapshots of package transfer.

// offerSnapshot sends one without leading.
func (r *replica) offerSnapshot(to directory.ReplicaID) {
	if o := r.startSnapshot(to, nil); o != nil {
		r.shard.flows.Enqueue(to.Node(), catchup.Needed, o)
	}
}

// startSnapshot returns nil if this is not the time. Any replica may send one, since what it has applied is committed.
func (r *replica) startSnapshot(to directory.ReplicaID, f *follower) *transfer.Outgoing {
	if r.wiped() {
		return nil
	}
	var old state.Copy
	if f != nil && f.copy != nil {
		old = *f.copy
	}
	r.noteCompleteness()
	return r.shard.sender.Start(&snapshotSource{from: r, to: to, follower: f}, r.state, to, old)
}

// snapshotSource is a transfer.Source.
type snapshotSource struct {
	from     *replica
	to       directory.ReplicaID
	follower *follower // nil if it is not sent as a leader
}

func (o *snapshotSource) Message(kind wire.Kind) *wire.Message { return o.from.message(kind, o.to) }

func (o *snapshotSource) OverridesFullDisk() bool {
	return o.from.shard.diskFull(o.to.Node()) && o.from.waitsFor(o.to)
}

func (o *snapshotSource) Ended() {
	if o.follower != nil {
		o.follower.snapshot = nil
		o.follower.copy = nil
	}
}

func (o *snapshotSource) Answered(m *wire.Message, partial bool) {
	s, l, f := o.from.shard, o.from.lead, o.follower
	switch {
	case f == nil:
	case m.Kind == wire.ChunkRefused:
		f.missing = false
		f.restartsAt = 0
		f.snapshotAt = s.loop.Now + time.Second
		f.lag = lag{lagging: true, answerBy: s.loop.Now + nudgeAfter}
		f.queued = 0
		l.r.tickIn(busyTick)
	default:
		s.count.snapshotsSent.Add(1)
		if partial {
			s.count.partialSnapshotsSent.Add(1)
			s.repair.CheckSoon(l.r.of)
		}
		l.queueUpdate()
		l.nudge(f)
		// The follower has the log up to there, which is committed, as if by an append.
		f.queued = 0
		l.onAnswer(&wire.Message{Message: raftpb.Message{
			Type: raftpb.MsgAppResp, From: uint64(f.id), To: uint64(l.r.id), Term: l.r.term(),
			Index: min(m.Index, l.state.Applied),
		}})
	}
	if m.Kind == wire.ChunkRefused && m.LogTerm != 0 {
		o.from.commitSplit(base.RangeID(m.LogTerm))
	}
}

// commitSplit takes word that a range exists. Each proposal of a split draws new ids, so an entry here that starts
// that range is committed. Nobody else may be left to say so, and the node that has the range takes no earlier
// snapshot. A leader steps down first, since it commits only by counting. It would not do so by itself while it is
// feeding a follower that its quorum needs.
func (r *replica) commitSplit(half base.RangeID) {
	if r.gone || r.stall != nil {
		return
	}
	split, found := r.lastSplit(func(id base.RangeID) bool { return id == half })
	if !found {
		return
	}
	if r.lead != nil {
		r.raft.StepDown()
	}
	r.takeCommit(split)
}

// lastSplit returns the last entry that has yet to be applied, and starts one of some ranges.
func (r *replica) lastSplit(wanted func(base.RangeID) bool) (split raftlog.Position, found bool) {
	starts := func(d *directory.Descriptor) bool { return wanted(d.ID) }
	for from := r.state.Applied + 1; from <= r.log.LastIndex(); {
		entries, err := r.log.View(from, r.log.LastIndex()+1, consensus.MaxAppendBytes)
		assert.NoError(err, "reading the log")
		for i := range entries {
			if e := &entries[i]; storage.IsKind(e, state.Split) &&
				slices.ContainsFunc(storage.CommandOf(e).Descriptors[1:], starts) {
				split = raftlog.Position{Term: e.Term, Index: e.Index}
				found = true
			}
		}
		from += uint64(len(entries))
	}
	return split, found
}

// install writes the state. The log must not move on until that is durable, so the replica is out of
// service until the next flush.
func (s *shard) install(st *state.State, m *wire.Message) {
	r := s.replicas[st.Descriptor.ID]
	var promised lease.Voter
	mending := false
	if r != nil {
		r.stop()
		s.rows.DeleteYoung(r.of)
		promised = r.voter // its leader still counts on it
		mending = r.mending
	}
	promised.AwaitLeader(s.loop.Now)
	d := st.Descriptor
	s.rows.Save(st)
	if r != nil {
		r.shard.repair.LeaveRows(r.outside(), d.Span.End)
	}
	s.store.storage.Spans.CutLeftovers(d.Span, &s.rows)
	s.rows.ClearFrom(d.ID, d.Span.End) // what has split off meanwhile
	done := m.Answer(wire.Installed)
	done.Index = st.Applied
	var delay time.Duration
	if r == nil && s.onlyMoves(d) {
		delay = s.lazyFlushDelay()
	}
	s.afterFlushWithin(delay, func() {
		s.receiver.Forget(d.ID)
		if opened := s.open(st, promised); opened != nil {
			opened.mending = mending
			s.loop.Send(done.Receiver().Node(), done)
		}
	})
}

// onlyMoves reports whether this node is a learner of a range that has all its voters, and so is in no hurry.
func (s *shard) onlyMoves(d *directory.Descriptor) bool {
	voters := 0
	for _, r := range d.Replicas {
		if r.Role == directory.Voter && s.peers.Live(r.ID.Node()) {
			voters++
		}
	}
	self, _ := d.On(s.cfg.Self.Node)
	return self.Role == directory.Learner && voters >= placement.Copies
}

// snapshotOwner is a shard as a transfer.Owner.
type snapshotOwner shard

func (o *snapshotOwner) Replica(id base.RangeID) transfer.Replica {
	if r := o.replicas[id]; r != nil {
		return r.outside()
	}
	return nil
}

func (o *snapshotOwner) Copy(id base.RangeID, start base.Key) state.Copy {
	return (*shard)(o).copyOf(id, start)
}

func (o *snapshotOwner) Hold(d *directory.Descriptor) bool { return (*shard)(o).hold(d) }

func (o *snapshotOwner) SweepHeld(d *directory.Descriptor) { o.repair.SweepHeld(d) }

func (o *snapshotOwner) Install(st *state.State, last *wire.Message) { (*shard)(o).install(st, last) }
