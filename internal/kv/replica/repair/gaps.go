package repair

import (
	"cmp"
	"slices"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/host"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/replica/storage"
	"regionfast/internal/kv/replica/wire"
)

// An unsafe recovery may leave keys of which no survivor has a replica. Their rows are lost, but the keys must serve
// again, or their table could be neither read nor refilled. So once the bids are over, the first survivor asks all
// which keys they hold, and starts an empty range wherever nobody holds any, or has leftovers: see leftovers.go.
//
// The answers are not of one moment, and keys may pass between nodes meanwhile. So a gap counts only if two rounds in
// a row show it, and no running node says that it has a lease there. A node answers only under the order that it obeys,
// so the first survivors of two orders cannot both fill one gap. One that has joined since obeys none, but is asked too.
//
// A missing node may have the only copy of such keys, and would drop that on hearing of the new range. So the missing
// nodes are first removed from the cluster, and every survivor must know it. None of them can then start again, and
// their folders stay as they are.
const (
	// InventoryAfter leaves the bids time for several tries.
	InventoryAfter = 5 * BidInterval
	inventoryEvery = 3 * time.Second
)

// Inquiry is the first survivor's question.
type Inquiry struct {
	Order *Order
	Gaps  storage.Holdings // that the last round found. Only those can be filled in this one
}

// Code is the binary form.
func (q *Inquiry) Code(c *codec.Coder) {
	q.Order.Code(c)
	q.Gaps.Code(c)
}

// Stock is a survivor's answer, with the leftovers that it has in those gaps.
type Stock struct {
	Held storage.Holdings
	Left storage.Leftovers
}

// Code is the binary form.
func (k *Stock) Code(c *codec.Coder) {
	k.Held.Code(c)
	codec.Slice(c, (*[]storage.Leftover)(&k.Left), (*storage.Leftover).Code)
}

// inventory is the first survivor's search for gaps. Only its first shard has one.
type inventory struct {
	order   *Order
	nonce   uint64
	asked   []base.NodeID
	waiting []base.NodeID
	Stock                    // of all that have answered
	gaps    storage.Holdings // that the last round found
	unaware bool             // in this round, some survivor still takes a missing node for a member
	// assigned are the ranges that survivors have been told to salvage. The word may be late, so nobody else gets those
	// keys.
	assigned []*directory.Descriptor
}

// lookForGaps takes inventories for as long as an order holds.
func (s *Shard) lookForGaps(o *Order) {
	h := s.Config.Host
	life := s.node.life
	h.Go(func() {
		for wait := InventoryAfter; host.Sleep(life, h, wait) == nil && h.Now() < o.Until; wait = inventoryEvery {
			s.Loop.Post(func() { s.TakeInventory(o) })
		}
	})
}

// TakeInventory begins a round.
func (s *Shard) TakeInventory(o *Order) {
	if s.node.order.Load() != o {
		return
	}
	in := &s.inventory
	if in.order != o {
		*in = inventory{order: o}
	}
	in.nonce = s.Config.Host.Random()
	if present := s.presentMembers(o); !slices.Equal(present, in.asked) {
		in.asked, in.gaps = present, nil
	}
	in.waiting = slices.Clone(in.asked)
	in.Stock = Stock{}
	in.unaware = false
	for _, node := range in.asked {
		s.Loop.Send(node, &wire.Message{
			Kind: wire.InventoryRequest, Nonce: in.nonce, Body: codec.Append(nil, &Inquiry{Order: o, Gaps: in.gaps}),
		})
	}
}

// OnInventoryRequest says which keys this node holds.
func (s *Shard) OnInventoryRequest(from base.NodeID, m *wire.Message) {
	asked := Inquiry{Order: new(Order)}
	if codec.Decode(m.Body, &asked) != nil {
		return
	}
	if o := s.node.order.Load(); o != nil && asked.Order.ID == o.ID || o == nil && asked.Order.predates(s.Config.Self.Node) {
		held := storage.Holdings(s.Storage.Spans.Within(base.Everything)).Joined()
		own := Stock{Held: held}
		for _, gap := range asked.Gaps {
			own.Left = append(own.Left, s.Storage.Spans.LeftWithin(gap.Span)...)
		}
		answer := &wire.Message{Kind: wire.Inventoried, Nonce: m.Nonce, Body: codec.Append(nil, &own)}
		answer.Index = uint64(len(s.missingMembers(asked.Order)))
		s.Loop.Send(from, answer)
		s.node.everyShard((*Shard).DropHollow)
	}
}

// DropHollow frees the keys that are held only for a snapshot which will not come, so that the next round shows their
// gap. A restart would do the same, so a range that is alive after all can still send one.
func (s *Shard) DropHollow() {
	s.receiver.DropFrom(s.writtenOff)
	hollow := func(r Replica) bool {
		return r.Wiped() && s.receiver.Of(rangeOf(r)) == nil && !r.Bound() && s.lost(r.State().Descriptor)
	}
	for _, r := range s.inOrder(hollow) {
		r.Forget()
	}
}

// OnInventoried takes a survivor's answer, and fills the gaps once all have answered.
func (s *Shard) OnInventoried(from base.NodeID, m *wire.Message) {
	in := &s.inventory
	var theirs Stock
	if m.Nonce != in.nonce || !slices.Contains(in.waiting, from) || codec.Decode(m.Body, &theirs) != nil {
		return
	}
	in.Held = append(in.Held, theirs.Held...)
	in.Left = append(in.Left, theirs.Left...)
	in.unaware = in.unaware || m.Index > 0
	in.waiting = slices.DeleteFunc(in.waiting, func(node base.NodeID) bool { return node == from })
	if len(in.waiting) > 0 || s.node.order.Load() != in.order || !slices.Equal(in.asked, s.presentMembers(in.order)) {
		return
	}
	earlier := in.gaps
	in.gaps = in.Held.Gaps()
	for _, gap := range in.gaps {
		switch {
		case !slices.Contains(earlier, gap) || !s.abandoned(gap.Span, in.order):
		case in.unaware:
			s.Config.Remove(s.missingMembers(in.order))
			return
		default:
			s.fill(gap, in.order)
		}
	}
}

// missingMembers returns the nodes that an order has written off, and that are still members.
func (s *Shard) missingMembers(o *Order) []base.NodeID {
	return slices.DeleteFunc(s.Peers.Cluster.IDs(), func(node base.NodeID) bool { return !slices.Contains(o.Missing, node) })
}

// presentMembers returns an order's survivors, and the members that have joined since.
func (s *Shard) presentMembers(o *Order) []base.NodeID {
	joined := slices.DeleteFunc(s.Peers.Cluster.IDs(), func(node base.NodeID) bool { return !o.predates(node) })
	return slices.Concat(o.Survivors, joined)
}

// abandoned reports whether nothing suggests that some keys are still to be had: no node that an order has written
// off is back, and none that runs has a lease on them.
func (s *Shard) abandoned(span base.Span, o *Order) bool {
	leased := func(e *directory.Entry) bool {
		return e.Leased && s.Config.Running(e.Publisher) && !s.Config.Directory.Withdrawn(e)
	}
	return !slices.ContainsFunc(s.missingMembers(o), s.Peers.Live) &&
		!slices.ContainsFunc(s.Config.Directory.Within(span), leased)
}

// fill has each piece of a gap started by the survivor that has its newest leftover, or else starts it empty.
func (s *Shard) fill(gap storage.HeldSpan, o *Order) {
	in := &s.inventory
	pieces := in.Left.Divide(gap.Span)
	for _, d := range in.assigned {
		pieces = pieces.Without(d.Span)
	}
	next := storage.HeldSpan{Span: base.Span{Start: gap.End}, By: gap.By}
	for _, piece := range slices.Backward(pieces) {
		keys := storage.HeldSpan{Span: piece.Span}
		if piece.End == next.Start {
			keys.By = next.By
		}
		d := s.newAlone(keys, cmp.Or(piece.Node, s.Config.Self.Node), o)
		if piece.Node != 0 {
			in.assigned = append(in.assigned, d)
		} else {
			s.startEmpty(d)
		}
		next = storage.HeldSpan{Span: d.Span, By: d.ID}
	}
	for _, d := range in.assigned {
		if gap.Covers(d.Span) {
			s.Loop.Send(d.Replicas[0].ID.Node(), &wire.Message{Kind: wire.Salvage, Nonce: o.ID, Descriptor: d})
		}
	}
}

// newAlone returns the descriptor of a range that fills some of a gap.
func (s *Shard) newAlone(keys storage.HeldSpan, on base.NodeID, o *Order) *directory.Descriptor {
	d := &directory.Descriptor{
		ID: state.NewRangeID(s.Config.Host), PlacementKey: uint32(s.Config.Host.Random()),
		Generation: o.Number * Leap, Span: keys.Span, Pinned: true, Neighbour: keys.By,
	}
	d.Add(on, directory.Voter)
	return d
}

func (s *Shard) startEmpty(d *directory.Descriptor) {
	now, hasTime := s.Config.Clock.Now()
	if !hasTime || !s.Storage.Spans.Take(d) {
		return
	}
	s.Rows.ClearUnowned(d.Span)
	s.Config.Logger.Warn("no survivor has a replica of some keys; their rows are lost, and they start again empty",
		"range", d.ID, "keys", d.Span, lostAfter(0))
	s.startAlone(state.New(d), now.Earliest)
}

// startAlone starts a range whose only replica is here, with whatever rows its keys have. It holds them already.
func (s *Shard) startAlone(fresh *state.State, now base.Timestamp) {
	d := fresh.Descriptor
	fresh.Born = now
	// No change feed or incremental backup may take this for no change.
	fresh.LastWrite = max(fresh.LastWrite, now)
	fresh.NoteDiscard(now)
	home := s.node.shard(d.ID)
	home.Loop.Post(func() {
		home.Count.Overrides.Add(1)
		self := uint64(d.Replicas[0].ID)
		m := &wire.Message{Range: d.ID}
		m.From = self
		m.To = self
		home.owner.Install(fresh, m)
	})
}
