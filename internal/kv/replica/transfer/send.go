package transfer

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/catchup"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// A snapshot starts a replica, or brings one forward whose log is no longer kept.
//
// Row versions are immutable facts, so the receiver merges each chunk into its rows as it comes. Nothing is
// staged, an old replica goes on voting meanwhile, and a transfer that breaks off does no harm. The range's
// state is written last, and that alone is the moment of installation. A replica that applies some of its log
// between two chunks refuses the rest, and is sent another snapshot if it still needs one.
//
// A receiver that has an old copy is sent only the versions since then. Deletions are versions too, but if some may have
// been collected, the snapshot also names the old rows that are left.
//
// Under other keys that the receiver's replica does not have, a chunk replaces what it finds. That may be a leftover, or
// part of an earlier snapshot, with rows that the range has since discarded.

const (
	// maxSnapshots bounds a shard's snapshots under way. Nearly all of those only wait for the receiver's flush.
	maxSnapshots = 256
	// SnapshotSilence is how long a snapshot may go without a chunk or an answer before it is suspect.
	SnapshotSilence = 10 * time.Second
)

// Source is the replica that sends one snapshot.
type Source interface {
	// Message returns a message to the receiver.
	Message(wire.Kind) *wire.Message
	// OverridesFullDisk reports whether the receiver's disk is full, and the range may be unable to go on without it.
	OverridesFullDisk() bool
	// Ended is called when the snapshot is over, for whatever reason.
	Ended()
	// Answered follows Ended, if the receiver has installed or refused the snapshot. A partial one has left out the
	// receiver's old copy.
	Answered(m *wire.Message, partial bool)
}

// Sender is a shard's snapshots on their way out.
type Sender struct {
	env.Shard
	flows    *Flows
	outgoing []*Outgoing
	reader   reader
}

// NewSender returns the sender of the shard that has some flows.
func NewSender(flows *Flows) *Sender {
	return &Sender{Shard: flows.Shard, flows: flows, reader: reader{Shard: flows.Shard, budget: &flows.links.read}}
}

// Full reports whether no snapshot can start until another has ended.
func (s *Sender) Full() bool { return len(s.outgoing) >= maxSnapshots }

// Outgoing is one snapshot. It is a Waiter.
type Outgoing struct {
	sender      *Sender
	from        Source
	of          *state.State // the replica's, which tells replicas apart
	to          directory.ReplicaID
	Nonce       uint64
	state       []byte // what is left to send of it
	gcThreshold base.Timestamp
	RangeBytes  int64 // see wire.SnapshotChunk
	Since       mvcc.Since
	rows        *readAhead // nil once all is sent
	large       bool
	Index       uint64 // applied
	sent        uint64 // chunks
	Bytes       int64
	sentAt      time.Duration
}

// Start pins a replica's rows as they are now, or returns nil if this is not the time. Nothing is sent until Feed.
// The receiver has an old copy, unless that is zero.
func (s *Sender) Start(from Source, of *state.State, to directory.ReplicaID, old state.Copy) *Outgoing {
	repeats := func(o *Outgoing) bool { return o.of == of && o.to == to }
	if s.Full() || slices.ContainsFunc(s.outgoing, repeats) {
		return nil
	}
	s.Rows.Commit()
	o := &Outgoing{
		sender: s, from: from, of: of, to: to, Nonce: s.Config.Host.Random(), Index: of.Applied, sentAt: s.Loop.Now,
	}
	o.rows = &readAhead{export: s.Config.Rows.Export(of.Descriptor.Span)}
	o.state = codec.Append(nil, (*wire.SentState)(of))
	o.gcThreshold = s.Storage.GC.Threshold() // after the export has begun, so that it covers all that that lacks
	if old.LeadsTo(of) {
		collected := min(of.LastDeletion, o.gcThreshold) > old.Through
		probe.HitIf(collected, "a snapshot lists the old rows")
		o.Since = mvcc.Since{Time: old.Through, End: min(old.End, of.Descriptor.Span.End), ListsOld: collected}
		o.rows.export.LeaveOut(o.Since)
	}
	if o.Since.Time == 0 || o.Since.ListsOld {
		o.large = s.Rows.Size(of.Descriptor.Span) >= leastChunksToFill*int64(s.Config.Limits.ChunkBytes)
	}
	if o.large {
		o.rows.export.Stream()
	}
	s.outgoing = append(s.outgoing, o)
	return o
}

// AllSent reports whether no more chunks will be sent.
func (o *Outgoing) AllSent() bool { return o.rows == nil }

// Waits implements Waiter.
func (o *Outgoing) Waits(catchup.Priority) bool { return !o.AllSent() }

// IsLarge implements Waiter. A snapshot that is sent without leading is too urgent to wait for another.
func (o *Outgoing) IsLarge() bool { return false }

// Ready implements Waiter.
func (o *Outgoing) Ready(bytes int, p catchup.Priority) bool { return o.askForRows(bytes, p, true) }

// Prepare implements Waiter.
func (o *Outgoing) Prepare(bytes int, p catchup.Priority) { o.askForRows(bytes, p, false) }

func (o *Outgoing) askForRows(bytes int, p catchup.Priority, first bool) (ready bool) {
	s, to := o.sender, o.to.Node()
	return o.AllSent() || s.reader.ready(o.rows, demand{
		lane: lane{to, p}, chunkBytes: min(rowBytesPerSent*bytes, s.Config.Limits.ChunkBytes), first: first,
		flowIsSpent: p != catchup.Needed && s.flows.flowTo(to).nodeFlow.Overdrawn(s.Loop.Now),
	})
}

// rowBytesPerSent is about how much a chunk shrinks as it is packed.
const rowBytesPerSent = 2

// Feed sends a chunk, if one is Ready. It returns its size, and whether more are left.
func (o *Outgoing) Feed(int) (spent int, more bool) {
	s := o.sender
	if o.AllSent() {
		return 0, false
	}
	piece := min(len(o.state), s.Config.Limits.ChunkBytes)
	c := wire.SnapshotChunk{State: o.state[:piece], GCThreshold: o.gcThreshold, RangeBytes: o.RangeBytes, Since: o.Since}
	c.Large = o.large
	c.Needed = o.from.OverridesFullDisk()
	if piece == len(o.state) {
		next, ok := s.reader.take(o.rows)
		if !ok {
			return 0, true
		}
		c.Rows = next.rows
		c.Last = next.last
		o.state = nil
	} else {
		o.state = o.state[piece:]
	}
	m := o.from.Message(wire.Chunk)
	m.Nonce = o.Nonce
	m.Index = o.sent
	m.Chunk = &c
	o.sent++
	o.Bytes += int64(len(c.Rows))
	o.sentAt = s.Loop.Now
	if c.Last {
		o.rows = nil
	}
	return s.Loop.SendBulk(m), !c.Last
}

// OnAnswer takes word that a snapshot has been installed or refused.
func (s *Sender) OnAnswer(m *wire.Message) {
	i := slices.IndexFunc(s.outgoing, func(o *Outgoing) bool { return o.Nonce == m.Nonce })
	if i < 0 {
		return
	}
	o := s.outgoing[i]
	s.End(o)
	o.from.Answered(m, o.Since.Time != 0)
}

// Expire ends the snapshots that have been silent for too long.
func (s *Sender) Expire() {
	now := s.Loop.Now
	for _, o := range slices.Clone(s.outgoing) {
		if now-o.sentAt > SnapshotSilence && !o.AllSent() && s.flows.flowTo(o.to.Node()).nodeFlow.Overdrawn(now) {
			// Under a low cap, one large value is followed by minutes of silence. To begin again would never end.
			o.sentAt = now
			m := o.from.Message(wire.ChunkDelayed)
			m.Nonce = o.Nonce
			s.Loop.Send(o.to.Node(), m)
		}
		if now-o.sentAt > SnapshotSilence && o.AllSent() || now-o.sentAt > 6*SnapshotSilence {
			s.End(o)
		}
	}
}

// End gives a snapshot up, unless it is nil.
func (s *Sender) End(o *Outgoing) {
	if o == nil {
		return
	}
	if !o.AllSent() {
		s.reader.end(o.rows)
		o.rows = nil
	}
	o.from.Ended()
	s.outgoing = slices.DeleteFunc(s.outgoing, func(other *Outgoing) bool { return other == o })
}

// Close is called when the node stops.
func (s *Sender) Close() {
	for _, o := range s.outgoing {
		if !o.AllSent() {
			o.rows.export.Close()
		}
	}
	s.reader.close()
}
