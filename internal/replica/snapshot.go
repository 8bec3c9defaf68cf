package replica

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionfast/internal/assert"
	"regionfast/internal/base"
	"regionfast/internal/codec"
	"regionfast/internal/directory"
	"regionfast/internal/replica/state"
	"regionfast/internal/storage"
)

// A snapshot starts a replica, or brings one forward whose log is no longer kept.
//
// Row versions are immutable facts, so the receiver merges each chunk into its rows as it comes. Nothing is
// staged, an old replica goes on voting meanwhile, and a transfer that breaks off does no harm. The range's
// state is written last, and that alone is the moment of installation.
const (
	// A shard has at most this many snapshots under way, and this much unacknowledged: 13 MiB/s over our
	// longest round trip.
	maxSnapshots, maxSnapshotBytes = 256, 2 << 20
	snapshotSilence                = 10 * time.Second
)

type snapshotChunk struct {
	State   []byte // in the first
	Horizon base.Timestamp
	Rows    []byte
	Last    bool
}

func (s *snapshotChunk) Code(c *codec.Coder) {
	c.Bytes(&s.State)
	codec.Uint(c, &s.Horizon)
	c.Bytes(&s.Rows)
	c.Bool(&s.Last)
}

type snapshots struct {
	outgoing []*outgoing
	inFlight int // bytes
	incoming map[base.RangeID]*incoming
}

type outgoing struct {
	from     *replica
	to       directory.ReplicaID
	follower *follower // nil if it is not sent as a leader
	nonce    uint64
	first    snapshotChunk
	export   *storage.Export // nil once all is sent
	sent     uint64
	unacked  []int // sizes
	heardAt  time.Duration
}

type incoming struct {
	nonce   uint64
	state   *state.State
	next    uint64
	holds   bool // the span, by this transfer or one that broke off before it
	heardAt time.Duration
	done    *message // sent once the disk has it all
}

func (l *leader) sendSnapshot(f *follower) {
	if f.snapshot == nil && l.shard.now >= f.snapshotAt {
		f.snapshot = l.startSnapshot(f.id, f)
	}
}

// startSnapshot returns nil if this is not the time. Any replica may send one, since what it has applied is committed.
func (r *replica) startSnapshot(to directory.ReplicaID, f *follower) *outgoing {
	s := r.shard
	if len(s.snapshots.outgoing) >= maxSnapshots || s.snapshots.inFlight >= maxSnapshotBytes ||
		slices.ContainsFunc(s.snapshots.outgoing, func(o *outgoing) bool { return o.from == r && o.to == to }) {
		return nil
	}
	s.rows.commit()
	o := &outgoing{from: r, to: to, follower: f, nonce: s.cfg.Host.Random(), export: s.cfg.Rows.Export(r.Descriptor.Span), heardAt: s.now}
	o.first = snapshotChunk{State: codec.Append(nil, r.State), Horizon: base.Timestamp(s.store.horizon.Load())}
	s.snapshots.outgoing = append(s.snapshots.outgoing, o)
	s.sendChunks()
	return o
}

// sendChunks fills the window, for the oldest snapshots first. Each waits for its first chunk to be taken.
func (s *shard) sendChunks() {
	for _, o := range s.snapshots.outgoing {
		for o.export != nil && (o.sent == 0 || s.snapshots.inFlight < maxSnapshotBytes && (o.sent > 1 || len(o.unacked) == 0)) {
			m, c := o.from.message(chunk, o.to), o.first
			var err error
			c.Rows, c.Last, err = o.export.Next(s.cfg.Limits.ChunkBytes)
			assert.NoError(err, "reading rows for a snapshot")
			m.Nonce, m.Index, m.Chunk = o.nonce, o.sent, &c
			m.Code(&s.outbox(m.to().Node()).bulk)
			o.first.State, o.sent, o.unacked, o.heardAt = nil, o.sent+1, append(o.unacked, len(c.Rows)), s.now
			if s.snapshots.inFlight += len(c.Rows); c.Last {
				o.export.Close()
				o.export = nil
			}
		}
	}
}

func (s *shard) onChunkAnswer(m *message) {
	i := slices.IndexFunc(s.snapshots.outgoing, func(o *outgoing) bool { return o.nonce == m.Nonce })
	if i < 0 {
		return
	}
	o := s.snapshots.outgoing[i]
	l, f := o.from.lead, o.follower
	switch o.heardAt = s.now; {
	case m.Kind == chunkTaken:
		if len(o.unacked) > 0 {
			s.snapshots.inFlight, o.unacked = s.snapshots.inFlight-o.unacked[0], o.unacked[1:]
		}
	case f == nil:
		s.endSnapshot(o)
	case m.Kind == chunkRefused:
		s.endSnapshot(o)
		f.missing, f.snapshotAt = false, s.now+time.Second
	case m.Kind == installed:
		s.endSnapshot(o)
		s.count.snapshotsSent.Add(1)
		f.missing, l.probing = false, true
		l.rename()
		l.nudge(f)
		l.visitIn(0)
		// Raft need only hear that the follower has the log up to there, which is committed.
		l.step(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(f.id), To: uint64(l.id), Term: l.term, Index: min(m.Index, l.Applied)})
	}
	s.sendChunks()
}

func (s *shard) endSnapshot(o *outgoing) {
	if o == nil {
		return
	}
	for _, size := range o.unacked {
		s.snapshots.inFlight -= size
	}
	if o.export != nil {
		o.export.Close()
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
func (s *shard) onChunk(r *replica, m *message) {
	in := s.snapshots.incoming[m.Range]
	if m.Chunk != nil && m.Index == 0 && (in == nil || in.done == nil && in.nonce != m.Nonce) {
		in = s.admitSnapshot(r, m)
	}
	if in != nil && in.nonce == m.Nonce && m.Index < in.next {
		return // a repeat
	}
	answer := m.answer(chunkRefused)
	defer s.send(m.from().Node(), answer)
	if m.Chunk == nil || in == nil || in.nonce != m.Nonce || in.next != m.Index || s.store.diskFull.Load() {
		return
	}
	span := in.state.Descriptor.Span
	if r != nil && (r.Applied >= in.state.Applied || r.lead != nil) {
		delete(s.snapshots.incoming, m.Range)
		answer.Kind, answer.Index = installed, r.Applied
		return
	}
	if !s.store.spans.take(in.state.Descriptor) {
		return
	}
	in.holds = true
	s.rows.commit()
	s.store.raiseHorizon(m.Chunk.Horizon)
	if err := s.cfg.Rows.Import(m.Chunk.Rows, span, m.Chunk.Horizon); err != nil {
		s.cfg.Logger.Warn("cannot take a snapshot", "range", m.Range, "error", err)
		return
	}
	s.rows.reader.Refresh()
	if in.next, in.heardAt, answer.Kind = in.next+1, s.now, chunkTaken; m.Chunk.Last {
		s.install(r, in, m)
	}
}

func (s *shard) admitSnapshot(r *replica, m *message) *incoming {
	in := &incoming{nonce: m.Nonce, state: new(state.State), heardAt: s.now}
	log := s.cfg.Log.Group(m.Range)
	hard := log.State()
	if codec.Decode(m.Chunk.State, in.state) != nil || !in.state.Descriptor.Has(m.to()) ||
		hard.Replica > m.To || hard.Replica == m.To && (hard.Destroyed || r == nil && log.FirstIndex() > in.state.Applied+1) {
		return nil
	}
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
func (s *shard) install(r *replica, in *incoming, m *message) {
	var promised election
	if r != nil {
		r.stop()
		promised = r.election // its leader still counts on it
	}
	promised.heldVote, promised.campaignAt = nil, s.now+2*nextInLine
	d := in.state.Descriptor
	save(s.rows.batch, in.state)
	s.clearFrom(d.ID, d.Span.End) // what has split off meanwhile
	in.done = m.answer(installed)
	in.done.Index = in.state.Applied
	s.afterFlush(func() {
		delete(s.snapshots.incoming, d.ID)
		if s.open(in.state, 0, promised) != nil {
			s.send(in.done.to().Node(), in.done)
		}
	})
}

func (s *shard) expireSnapshots() {
	for _, o := range slices.Clone(s.snapshots.outgoing) {
		if s.now-o.heardAt > snapshotSilence && (len(o.unacked) > 0 || o.export == nil) {
			s.endSnapshot(o)
		}
	}
	s.sendChunks()
	if len(s.snapshots.incoming) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.snapshots.incoming)) {
		if in := s.snapshots.incoming[id]; in.done == nil && s.now-in.heardAt > 6*snapshotSilence {
			if delete(s.snapshots.incoming, id); s.replicas[id] == nil && in.holds {
				s.clearFrom(id, in.state.Descriptor.Span.Start)
			}
		}
	}
}
