package replica

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/consensus"
	"regionfast/internal/kv/replica/lease"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// A snapshot starts a replica, or brings one forward whose log is no longer kept.
//
// Row versions are immutable facts, so the receiver merges each chunk into its rows as it comes. Nothing is
// staged, an old replica goes on voting meanwhile, and a transfer that breaks off does no harm. The range's
// state is written last, and that alone is the moment of installation. A replica that applies some of its log
// between two chunks refuses the rest, and is sent another snapshot if it still needs one.
//
// Under keys that the receiver's replica does not have, a chunk replaces what it finds. That may be a leftover, or part
// of an earlier snapshot, with rows that the range has since discarded.
const (
	// maxSnapshots bounds a shard's snapshots under way. Nearly all of those only wait for the receiver's flush.
	maxSnapshots    = 256
	snapshotSilence = 10 * time.Second
)

type snapshots struct {
	outgoing []*outgoing
	incoming map[base.RangeID]*incoming
	arriving map[base.RangeID]*arrivingState
}

// arrivingState is the state of a snapshot, while its pieces come in. It becomes an incoming once it is whole.
type arrivingState struct {
	nonce   uint64
	next    uint64 // the number of the chunk that must follow
	data    []byte
	heardAt time.Duration
}

type outgoing struct {
	from        *replica
	to          directory.ReplicaID
	follower    *follower // nil if it is not sent as a leader
	nonce       uint64
	state       []byte // what is left to send of it
	gcThreshold base.Timestamp
	rangeBytes  int64        // see snapshotChunk
	export      *mvcc.Export // nil once all is sent
	index       uint64       // applied
	sent        uint64       // chunks
	bytes       int64
	sentAt      time.Duration
}

type incoming struct {
	sender  base.NodeID
	nonce   uint64
	state   *state.State
	next    uint64
	applied uint64 // by this node's replica, if any, when the transfer began
	holds   bool   // the span, by this transfer or one that broke off before it
	heardAt time.Duration
	done    *wire.Message // sent once the disk has it all
}

// offerSnapshot sends one without leading.
func (r *replica) offerSnapshot(to directory.ReplicaID) {
	if o := r.startSnapshot(to, nil); o != nil {
		r.shard.enqueue(to.Node(), catchup.Needed, waiter{snapshot: o})
	}
}

// startSnapshot returns nil if this is not the time. Any replica may send one, since what it has applied is committed.
func (r *replica) startSnapshot(to directory.ReplicaID, f *follower) *outgoing {
	s := r.shard
	if r.wiped() || len(s.snapshots.outgoing) >= maxSnapshots ||
		slices.ContainsFunc(s.snapshots.outgoing, func(o *outgoing) bool { return o.from == r && o.to == to }) {
		return nil
	}
	s.rows.Commit()
	o := &outgoing{from: r, to: to, follower: f, nonce: s.cfg.Host.Random(), export: s.cfg.Rows.Export(r.state.Descriptor.Span), index: r.state.Applied, sentAt: s.loop.Now}
	o.state = codec.Append(nil, (*sentState)(r.state))
	o.gcThreshold = s.store.storage.GC.Threshold()
	s.snapshots.outgoing = append(s.snapshots.outgoing, o)
	return o
}

// sendChunk sends about so many bytes. It returns how many, and whether more are left.
func (s *shard) sendChunk(o *outgoing, bytes int) (spent int, more bool) {
	if o.export == nil {
		return 0, false
	}
	piece := min(len(o.state), s.cfg.Limits.ChunkBytes)
	c := wire.SnapshotChunk{State: o.state[:piece], GCThreshold: o.gcThreshold, RangeBytes: o.rangeBytes}
	c.Needed = s.diskFull(o.to.Node()) && o.from.waitsFor(o.to)
	o.state = o.state[piece:]
	if len(o.state) == 0 {
		o.state = nil
		var err error
		c.Rows, c.Last, err = o.export.Next(min(bytes, s.cfg.Limits.ChunkBytes))
		assert.NoError(err, "reading rows for a snapshot")
	}
	m := o.from.message(wire.Chunk, o.to)
	m.Nonce = o.nonce
	m.Index = o.sent
	m.Chunk = &c
	o.sent++
	o.bytes += int64(len(c.Rows))
	o.sentAt = s.loop.Now
	if c.Last {
		o.export.Close()
		o.export = nil
	}
	if o.follower != nil {
		o.from.lead.owe(o.follower, true)
	}
	return s.loop.SendBulk(m), !c.Last
}

func (s *shard) onChunkAnswer(m *wire.Message) {
	i := slices.IndexFunc(s.snapshots.outgoing, func(o *outgoing) bool { return o.nonce == m.Nonce })
	if i < 0 {
		return
	}
	o := s.snapshots.outgoing[i]
	l := o.from.lead
	f := o.follower
	s.endSnapshot(o)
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
		l.queueUpdate()
		l.nudge(f)
		// The follower has the log up to there, which is committed, as if by an append.
		f.queued = 0
		l.onAnswer(&wire.Message{Message: raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(f.id), To: uint64(l.r.id), Term: l.r.term(), Index: min(m.Index, l.state.Applied)}})
	}
	if m.Kind == wire.ChunkRefused && m.LogTerm != 0 {
		o.from.commitSplit(base.RangeID(m.LogTerm))
	}
}

// commitSplit takes word that a range exists. Each proposal of a split draws new ids, so an entry here that starts
// that range is committed. Nobody else may be left to say so, and the node that has the range takes no earlier snapshot.
// A leader steps down first, since it commits only by counting. It would not do so by itself while it is feeding a
// follower that its quorum needs.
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
			if e := &entries[i]; storage.IsKind(e, state.Split) && slices.ContainsFunc(storage.CommandOf(e).Descriptors[1:], starts) {
				split = raftlog.Position{Term: e.Term, Index: e.Index}
				found = true
			}
		}
		from += uint64(len(entries))
	}
	return split, found
}

func (s *shard) endSnapshot(o *outgoing) {
	if o == nil {
		return
	}
	if o.export != nil {
		o.export.Close()
		o.export = nil
	}
	if o.follower != nil {
		o.follower.snapshot = nil
	}
	s.snapshots.outgoing = slices.DeleteFunc(s.snapshots.outgoing, func(other *outgoing) bool { return other == o })
}

func (s *snapshots) close() {
	for _, o := range s.outgoing {
		if o.export != nil {
			o.export.Close()
		}
	}
}

// onChunk takes a chunk for a replica, which is nil if there is none yet.
func (s *shard) onChunk(r *replica, m *wire.Message) {
	in := s.snapshots.incoming[m.Range]
	if m.Chunk != nil && len(m.Chunk.State) > 0 && (in == nil || in.done == nil && in.nonce != m.Nonce) {
		encoded, inOrder := s.joinState(m)
		if encoded != nil {
			in = s.admitSnapshot(r, m, encoded)
		} else if inOrder {
			return
		}
	}
	if in != nil && in.nonce == m.Nonce && m.Index < in.next {
		return // a repeat
	}
	answer := m.Answer(wire.ChunkRefused)
	defer func() {
		if answer != nil { // a chunk that is taken needs none, as the flow's probes follow it
			s.loop.Send(m.Sender().Node(), answer)
		}
	}()
	if m.Chunk == nil || in == nil || in.nonce != m.Nonce || in.next != m.Index || !s.store.hasRoomFor(m.Chunk) {
		return
	}
	span := in.state.Descriptor.Span
	if r != nil && (r.state.Applied > in.state.Applied || r.state.Applied == in.state.Applied && !r.wiped() || r.lead != nil) {
		delete(s.snapshots.incoming, m.Range)
		answer.Kind = wire.Installed
		answer.Index = r.state.Applied
		return
	}
	if r != nil && r.state.Applied != in.applied {
		// It may have written a row under an earlier chunk, and would skip a deletion that the sender has collected.
		return
	}
	horizon := m.Chunk.GCThreshold
	if !s.hold(in.state.Descriptor) {
		for _, h := range s.store.storage.Spans.Within(span) {
			if h.By != m.Range {
				answer.LogTerm = uint64(h.By)
			}
		}
		return
	}
	in.holds = true
	replaceFrom := span.Start
	if r != nil && !r.wiped() {
		replaceFrom = r.state.Descriptor.Span.End
	}
	s.rows.Commit()
	s.store.storage.GC.RaiseThreshold(horizon)
	if err := s.cfg.Rows.ImportReplacing(m.Chunk.Rows, span, horizon, replaceFrom); err != nil {
		s.cfg.Logger.Warn("cannot take a snapshot", "range", m.Range, "error", err)
		return
	}
	s.rows.Reader.Refresh()
	in.next = in.next + 1
	in.heardAt = s.loop.Now
	answer = nil
	if m.Chunk.Last {
		s.install(r, in, m)
	}
}

func (s *shard) onChunkDelayed(m *wire.Message) {
	if in := s.snapshots.incoming[m.Range]; in != nil && in.nonce == m.Nonce {
		in.heardAt = s.loop.Now
	}
}

// joinState takes a piece of a snapshot's state, and returns the whole if this piece is the last. inOrder is false
// if an earlier piece is missing.
func (s *shard) joinState(m *wire.Message) (whole []byte, inOrder bool) {
	a := s.snapshots.arriving[m.Range]
	if a == nil || a.nonce != m.Nonce {
		a = &arrivingState{nonce: m.Nonce}
	}
	if m.Index != a.next {
		return nil, m.Index < a.next // a repeat does no harm
	}
	a.data = append(a.data, m.Chunk.State...)
	if m.Chunk.Rows != nil {
		delete(s.snapshots.arriving, m.Range)
		return a.data, true
	}
	a.next++
	a.heardAt = s.loop.Now
	if s.snapshots.arriving == nil {
		s.snapshots.arriving = map[base.RangeID]*arrivingState{}
	}
	s.snapshots.arriving[m.Range] = a
	return nil, true
}

func (s *shard) admitSnapshot(r *replica, m *wire.Message, encoded []byte) *incoming {
	in := &incoming{sender: m.Sender().Node(), nonce: m.Nonce, state: new(state.State), next: m.Index, heardAt: s.loop.Now}
	log := s.cfg.Log.Group(m.Range)
	hard := log.State()
	if codec.Decode(encoded, (*sentState)(in.state)) != nil || !in.state.Descriptor.Has(m.Receiver()) ||
		hard.Replica > m.To || hard.Replica == m.To && (hard.Destroyed || r == nil && log.FirstIndex() > in.state.Applied+1) {
		return nil
	}
	if r != nil && !r.startYoung(in.state.Young) {
		return nil
	}
	if r != nil && r.lead == nil && !r.wiped() &&
		(in.state.Discarded > r.state.Descriptor.Generation || r.outweighs(in, m.Chunk.RangeBytes)) {
		r.wipe(keepIfNeeded)
	}
	if r != nil {
		in.applied = r.state.Applied
	}
	s.sweepHeld(in.state.Descriptor)
	if old := s.snapshots.incoming[m.Range]; old != nil {
		in.holds = old.holds
	} else if s.snapshots.incoming == nil {
		s.snapshots.incoming = map[base.RangeID]*incoming{}
	}
	s.snapshots.incoming[m.Range] = in
	return in
}

// install writes the state. The log must not move on until that is durable, so the replica is out of
// service until the next flush.
func (s *shard) install(r *replica, in *incoming, m *wire.Message) {
	var promised lease.Voter
	mending := false
	if r != nil {
		r.stop()
		s.rows.DeleteYoung(r.of)
		promised = r.voter // its leader still counts on it
		mending = r.mending
	}
	promised.AwaitLeader(s.loop.Now)
	d := in.state.Descriptor
	s.rows.Save(in.state)
	if r != nil {
		r.leaveRows(d.Span.End)
	}
	s.store.storage.Spans.CutLeftovers(d.Span, &s.rows)
	s.rows.ClearFrom(d.ID, d.Span.End) // what has split off meanwhile
	in.done = m.Answer(wire.Installed)
	in.done.Index = in.state.Applied
	var delay time.Duration
	if r == nil && s.onlyMoves(d) {
		delay = s.lazyFlushDelay()
	}
	s.afterFlushWithin(delay, func() {
		delete(s.snapshots.incoming, d.ID)
		if opened := s.open(in.state, promised); opened != nil {
			opened.mending = mending
			s.loop.Send(in.done.Receiver().Node(), in.done)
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

func (s *shard) expireSnapshots() {
	for _, o := range slices.Clone(s.snapshots.outgoing) {
		if s.loop.Now-o.sentAt > snapshotSilence && o.export != nil && s.flowTo(o.to.Node()).nodeFlow.Overdrawn(s.loop.Now) {
			// Under a low cap, one large value is followed by minutes of silence. To begin again would never end.
			o.sentAt = s.loop.Now
			m := o.from.message(wire.ChunkDelayed, o.to)
			m.Nonce = o.nonce
			o.from.send(m)
		}
		if s.loop.Now-o.sentAt > snapshotSilence && o.export == nil || s.loop.Now-o.sentAt > 6*snapshotSilence {
			s.endSnapshot(o)
		}
	}
	maps.DeleteFunc(s.snapshots.arriving, func(_ base.RangeID, a *arrivingState) bool {
		return s.loop.Now-a.heardAt > 6*snapshotSilence
	})
	if len(s.snapshots.incoming) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.snapshots.incoming)) {
		if in := s.snapshots.incoming[id]; in.done == nil && (s.loop.Now-in.heardAt > 6*snapshotSilence || s.unwanted(in)) {
			s.dropIncoming(id)
		}
	}
}

// dropIncoming gives up a snapshot that has arrived in part.
func (s *shard) dropIncoming(id base.RangeID) {
	in := s.snapshots.incoming[id]
	delete(s.snapshots.incoming, id)
	if s.replicas[id] == nil && in.holds {
		s.rows.ClearFrom(id, in.state.Descriptor.Span.Start)
	}
}

// unwanted reports whether a snapshot is for a replica that has since been removed. Nobody will finish it, and
// another range may be waiting for its keys.
func (s *shard) unwanted(in *incoming) bool {
	d := in.state.Descriptor
	member, _ := d.On(s.cfg.Self.Node)
	e, _ := s.cfg.Directory.Find(d.Span.Start)
	return e != nil && supersedes(e.Descriptor, d, member.ID)
}
