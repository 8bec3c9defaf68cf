package transfer

import (
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/codec"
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
// Under keys that the receiver's replica does not have, a chunk replaces what it finds. That may be a leftover, or part
// of an earlier snapshot, with rows that the range has since discarded.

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
	// Answered follows Ended, if the receiver has installed or refused the snapshot.
	Answered(*wire.Message)
}

// Sender is a shard's snapshots on their way out.
type Sender struct {
	env.Shard
	flows    *Flows
	outgoing []*Outgoing
}

// NewSender returns the sender of the shard that has some flows.
func NewSender(flows *Flows) *Sender { return &Sender{Shard: flows.Shard, flows: flows} }

// Outgoing is one snapshot. It is a Waiter.
type Outgoing struct {
	sender      *Sender
	from        Source
	of          *state.State // the replica's, which tells replicas apart
	to          directory.ReplicaID
	Nonce       uint64
	state       []byte // what is left to send of it
	gcThreshold base.Timestamp
	RangeBytes  int64        // see wire.SnapshotChunk
	export      *mvcc.Export // nil once all is sent
	Index       uint64       // applied
	sent        uint64       // chunks
	Bytes       int64
	sentAt      time.Duration
}

// Start pins a replica's rows as they are now, or returns nil if this is not the time. Nothing is sent until Feed.
func (s *Sender) Start(from Source, of *state.State, to directory.ReplicaID) *Outgoing {
	repeats := func(o *Outgoing) bool { return o.of == of && o.to == to }
	if len(s.outgoing) >= maxSnapshots || slices.ContainsFunc(s.outgoing, repeats) {
		return nil
	}
	s.Rows.Commit()
	o := &Outgoing{
		sender: s, from: from, of: of, to: to, Nonce: s.Config.Host.Random(), Index: of.Applied, sentAt: s.Loop.Now,
	}
	o.export = s.Config.Rows.Export(of.Descriptor.Span)
	o.state = codec.Append(nil, (*wire.SentState)(of))
	o.gcThreshold = s.Storage.GC.Threshold()
	s.outgoing = append(s.outgoing, o)
	return o
}

// AllSent reports whether no more chunks will be sent.
func (o *Outgoing) AllSent() bool { return o.export == nil }

// Waits implements Waiter.
func (o *Outgoing) Waits(catchup.Priority) bool { return !o.AllSent() }

// IsLarge implements Waiter. A snapshot that is sent without leading is too urgent to wait for another.
func (o *Outgoing) IsLarge() bool { return false }

// Feed sends a chunk of about so many bytes. It returns how many, and whether more are left.
func (o *Outgoing) Feed(bytes int) (spent int, more bool) {
	s := o.sender
	if o.export == nil {
		return 0, false
	}
	piece := min(len(o.state), s.Config.Limits.ChunkBytes)
	c := wire.SnapshotChunk{State: o.state[:piece], GCThreshold: o.gcThreshold, RangeBytes: o.RangeBytes}
	c.Needed = o.from.OverridesFullDisk()
	o.state = o.state[piece:]
	if len(o.state) == 0 {
		o.state = nil
		var err error
		c.Rows, c.Last, err = o.export.Next(min(bytes, s.Config.Limits.ChunkBytes))
		assert.NoError(err, "reading rows for a snapshot")
	}
	m := o.from.Message(wire.Chunk)
	m.Nonce = o.Nonce
	m.Index = o.sent
	m.Chunk = &c
	o.sent++
	o.Bytes += int64(len(c.Rows))
	o.sentAt = s.Loop.Now
	if c.Last {
		o.export.Close()
		o.export = nil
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
	o.from.Answered(m)
}

// Expire ends the snapshots that have been silent for too long.
func (s *Sender) Expire() {
	now := s.Loop.Now
	for _, o := range slices.Clone(s.outgoing) {
		if now-o.sentAt > SnapshotSilence && o.export != nil && s.flows.flowTo(o.to.Node()).nodeFlow.Overdrawn(now) {
			// Under a low cap, one large value is followed by minutes of silence. To begin again would never end.
			o.sentAt = now
			m := o.from.Message(wire.ChunkDelayed)
			m.Nonce = o.Nonce
			s.Loop.Send(o.to.Node(), m)
		}
		if now-o.sentAt > SnapshotSilence && o.export == nil || now-o.sentAt > 6*SnapshotSilence {
			s.End(o)
		}
	}
}

// End gives a snapshot up, unless it is nil.
func (s *Sender) End(o *Outgoing) {
	if o == nil {
		return
	}
	if o.export != nil {
		o.export.Close()
		o.export = nil
	}
	o.from.Ended()
	s.outgoing = slices.DeleteFunc(s.outgoing, func(other *Outgoing) bool { return other == o })
}

// Close is called when the node stops.
func (s *Sender) Close() {
	for _, o := range s.outgoing {
		if o.export != nil {
			o.export.Close()
		}
	}
}
