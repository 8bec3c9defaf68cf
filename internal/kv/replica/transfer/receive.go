package transfer

import (
	"maps"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/env"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/wire"
)

// Replica is one that a snapshot is to replace.
type Replica interface {
	State() *state.State
	Leads() bool
	// Wiped reports whether it has given up its rows.
	Wiped() bool
	// GiveUpRows wipes it. The rows are only old, and may stay as a leftover.
	GiveUpRows()
	// Contradicted reports whether a state shows that an unsafe recovery has given up entries which it has applied.
	Contradicted(by *state.State) bool
	// MissedRecovery reports whether there has been an unsafe recovery between its own state and a later one.
	MissedRecovery(later *state.State) bool
	// StartYoung applies the splits that a snapshot would skip, and reports whether that may be taken now.
	StartYoung(state.YoungRanges) bool
}

// Owner is the shard that snapshots arrive at.
type Owner interface {
	// Replica returns nil if the shard has none of a range.
	Replica(base.RangeID) Replica
	// Copy returns what the node has of a range that starts at a key.
	Copy(id base.RangeID, start base.Key) state.Copy
	// Hold gives a range its keys on this node, and reports false if another still has some.
	Hold(*directory.Descriptor) bool
	// SweepHeld clears the leftovers under a range's hold that nobody needs.
	SweepHeld(*directory.Descriptor)
	// Install starts a replica from a state whose rows are here, in place of any that there is. Once that is durable,
	// it calls Receiver.Forget and answers the last chunk.
	Install(st *state.State, last *wire.Message)
}

// Receiver is a shard's snapshots on their way in.
type Receiver struct {
	env.Shard
	owner    Owner
	filler   *filler
	incoming map[base.RangeID]*Incoming
	arriving map[base.RangeID]*arrivingState
}

// NewReceiver returns the receiver of the shard that has some flows.
func NewReceiver(flows *Flows, owner Owner) *Receiver {
	return &Receiver{
		Shard: flows.Shard, owner: owner, filler: &flows.filler,
		incoming: map[base.RangeID]*Incoming{}, arriving: map[base.RangeID]*arrivingState{},
	}
}

// Of returns a range's snapshot, or nil. The caller must not change it.
func (s *Receiver) Of(id base.RangeID) *Incoming { return s.incoming[id] }

// Forget refuses the rest of a range's snapshot, if it has one. The caller sees to its rows and its keys.
func (s *Receiver) Forget(id base.RangeID) {
	if in := s.incoming[id]; in != nil && in.filling != nil {
		s.filler.add(in.filling.Abandon)
		in.filling = nil
	}
	delete(s.incoming, id)
}

// InstallOwn installs a state that a replica has made of itself, as if it had come in a snapshot.
func (s *Receiver) InstallOwn(st *state.State, last *wire.Message) {
	s.Forget(st.Descriptor.ID)
	s.incoming[st.Descriptor.ID] = &Incoming{State: st, Installing: true}
	s.owner.Install(st, last)
}

// arrivingState is the state of a snapshot, while its pieces come in. It becomes an Incoming once it is whole.
type arrivingState struct {
	nonce   uint64
	next    uint64 // the number of the chunk that must follow
	data    []byte
	heardAt time.Duration
}

// Incoming is a snapshot whose state has arrived.
type Incoming struct {
	sender     base.NodeID
	nonce      uint64
	State      *state.State
	next       uint64
	applied    uint64 // by this node's replica, if any, when the transfer began
	Holds      bool   // the span, by this transfer or one that broke off before it
	HeardAt    time.Duration
	begun      bool          // some rows have come
	filling    *mvcc.Filling // or nil, if they are merged with the store's
	Installing bool          // it is whole, and waits for the disk
}

// OnChunk takes a chunk of a snapshot.
func (s *Receiver) OnChunk(m *wire.Message) {
	r := s.owner.Replica(m.Range)
	in := s.incoming[m.Range]
	if m.Chunk != nil && len(m.Chunk.State) > 0 && (in == nil || !in.Installing && in.nonce != m.Nonce) {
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
			s.Loop.Send(m.Sender().Node(), answer)
		}
	}()
	if m.Chunk == nil || in == nil || in.nonce != m.Nonce || in.next != m.Index || !s.hasRoomFor(m.Chunk) {
		return
	}
	span := in.State.Descriptor.Span
	if r != nil &&
		(r.State().Applied > in.State.Applied || r.State().Applied == in.State.Applied && !r.Wiped() || r.Leads()) {
		s.Forget(m.Range)
		answer.Kind = wire.Installed
		answer.Index = r.State().Applied
		return
	}
	if r != nil && r.State().Applied != in.applied {
		// It may have written a row under an earlier chunk, and would skip a deletion that the sender has collected.
		return
	}
	horizon := m.Chunk.GCThreshold
	if !s.owner.Hold(in.State.Descriptor) {
		for _, h := range s.Storage.Spans.Within(span) {
			if h.By != m.Range {
				answer.LogTerm = uint64(h.By)
			}
		}
		return
	}
	in.Holds = true
	since := m.Chunk.Since
	if since.Time != 0 && !s.hasCopy(in.State, since) {
		return
	}
	probe.HitIf(since.Time != 0 && r == nil, "a snapshot builds on a leftover")
	s.Storage.Spans.Thaw(span, s.Rows)
	replaceFrom := span.Start
	if r != nil && !r.Wiped() {
		replaceFrom = r.State().Descriptor.Span.End
	}
	if replaced := (base.Span{Start: max(replaceFrom, since.End), End: span.End}); !replaced.Empty() {
		s.Storage.Spans.Disturb(replaced, s.Rows)
	}
	s.Rows.Commit()
	s.Storage.GC.RaiseThreshold(horizon)
	if !in.begun && r == nil && since.Time == 0 && m.Chunk.Large {
		in.filling = s.Config.Rows.NewFilling(span)
	}
	in.begun = true
	fills := in.filling != nil
	if fills {
		if !s.fill(in, m) {
			return
		}
	} else if err := s.Config.Rows.ImportReplacing(m.Chunk.Rows, span, horizon, replaceFrom); err != nil {
		s.Config.Logger.Warn("cannot take a snapshot", "range", m.Range, "error", err)
		return
	}
	s.Rows.Reader.Refresh()
	in.next = in.next + 1
	in.HeardAt = s.Loop.Now
	answer = nil
	in.Installing = m.Chunk.Last
	if m.Chunk.Last && !fills {
		s.owner.Install(in.State, m)
	}
}

// hasCopy reports whether the node has what a snapshot leaves out.
func (s *Receiver) hasCopy(of *state.State, since mvcc.Since) bool {
	old := s.owner.Copy(of.Descriptor.ID, of.Descriptor.Span.Start)
	return old.LeadsTo(of) && old.Through >= since.Time && old.End >= since.End
}

// OnDelayed takes word that the rest of a snapshot waits for its turn.
func (s *Receiver) OnDelayed(m *wire.Message) {
	if in := s.incoming[m.Range]; in != nil && in.nonce == m.Nonce {
		in.HeardAt = s.Loop.Now
	}
}

// joinState takes a piece of a snapshot's state, and returns the whole if this piece is the last. inOrder is false
// if an earlier piece is missing.
func (s *Receiver) joinState(m *wire.Message) (whole []byte, inOrder bool) {
	a := s.arriving[m.Range]
	if a == nil || a.nonce != m.Nonce {
		a = &arrivingState{nonce: m.Nonce}
	}
	if m.Index != a.next {
		return nil, m.Index < a.next // a repeat does no harm
	}
	a.data = append(a.data, m.Chunk.State...)
	if m.Chunk.Rows != nil {
		delete(s.arriving, m.Range)
		return a.data, true
	}
	a.next++
	a.heardAt = s.Loop.Now
	s.arriving[m.Range] = a
	return nil, true
}

func (s *Receiver) admitSnapshot(r Replica, m *wire.Message, encoded []byte) *Incoming {
	in := &Incoming{
		sender: m.Sender().Node(), nonce: m.Nonce, State: new(state.State), next: m.Index, HeardAt: s.Loop.Now,
	}
	log := s.Config.Log.Group(m.Range)
	hard := log.State()
	if codec.Decode(encoded, (*wire.SentState)(in.State)) != nil || !in.State.Descriptor.Has(m.Receiver()) ||
		hard.Replica > m.To ||
		hard.Replica == m.To && (hard.Destroyed || r == nil && log.FirstIndex() > in.State.Applied+1) {
		return nil
	}
	if r != nil && r.Contradicted(in.State) {
		return nil
	}
	if r != nil && !r.StartYoung(in.State.Young) {
		return nil
	}
	if r != nil && !r.Leads() && !r.Wiped() &&
		(in.State.Discarded > r.State().Descriptor.Generation ||
			r.MissedRecovery(in.State) || s.outweighs(r, in, m.Chunk.RangeBytes)) {
		r.GiveUpRows()
	}
	if r != nil {
		in.applied = r.State().Applied
	}
	s.owner.SweepHeld(in.State.Descriptor)
	if old := s.incoming[m.Range]; old != nil {
		in.Holds = old.Holds
	}
	s.Forget(m.Range)
	s.incoming[m.Range] = in
	return in
}

// outweighs reports whether the node is out of room, and a replica is far larger than a later state of its range.
func (s *Receiver) outweighs(r Replica, in *Incoming, rangeBytes int64) bool {
	if rangeBytes == 0 || !s.Storage.Full.Load() || in.State.Applied <= r.State().Applied {
		return false
	}
	return s.Rows.Size(r.State().Descriptor.Span) > 2*rangeBytes+int64(s.Config.Limits.ChunkBytes)
}

// hasRoomFor reports whether a chunk may be stored. Half of the reserve is kept for the log, and for deleting.
func (s *Receiver) hasRoomFor(c *wire.SnapshotChunk) bool {
	return !s.Storage.Full.Load() || c.Needed && !s.Storage.ReserveSpent.Load()
}

// Expire gives up the snapshots that nobody will finish.
func (s *Receiver) Expire() {
	maps.DeleteFunc(s.arriving, func(_ base.RangeID, a *arrivingState) bool {
		return s.Loop.Now-a.heardAt > 6*SnapshotSilence
	})
	s.dropEach(func(in *Incoming) bool { return s.Loop.Now-in.HeardAt > 6*SnapshotSilence || s.unwanted(in) })
}

// DropFrom gives up, sooner than Expire would, the snapshots whose senders are gone for good.
func (s *Receiver) DropFrom(gone func(base.NodeID) bool) {
	s.dropEach(func(in *Incoming) bool { return s.Loop.Now-in.HeardAt > SnapshotSilence && gone(in.sender) })
}

func (s *Receiver) dropEach(hopeless func(*Incoming) bool) {
	if len(s.incoming) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.incoming)) {
		if in := s.incoming[id]; !in.Installing && hopeless(in) {
			s.Drop(id)
		}
	}
}

// Drop gives up a snapshot that has arrived in part.
func (s *Receiver) Drop(id base.RangeID) {
	in := s.incoming[id]
	s.Forget(id)
	if s.owner.Replica(id) == nil && in.Holds {
		s.Rows.ClearFrom(id, in.State.Descriptor.Span.Start)
	}
}

// unwanted reports whether a snapshot is for a replica that has since been removed. Nobody will finish it, and
// another range may be waiting for its keys.
func (s *Receiver) unwanted(in *Incoming) bool {
	d := in.State.Descriptor
	member, _ := d.On(s.Config.Self.Node)
	e, _ := s.Config.Directory.Find(d.Span.Start)
	return e != nil && state.Supersedes(e.Descriptor, d, member.ID)
}
