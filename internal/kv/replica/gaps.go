package replica

import (
	"cmp"
	"maps"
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
// so the first survivors of two orders cannot both fill one gap.
//
// A missing node may have the only copy of such keys, and would drop that on hearing of the new range. So the missing
// nodes are first removed from the cluster, and every survivor must know it. None of them can then start again, and
// their folders stay as they are.
const (
	// inventoryAfter leaves the bids time for several tries.
	inventoryAfter = 5 * recoveryBidInterval
	inventoryEvery = 3 * time.Second
)

// inquiry is the first survivor's question.
type inquiry struct {
	order *unsafeRecovery
	gaps  storage.Holdings // that the last round found. Only those can be filled in this one
}

func (q *inquiry) Code(c *codec.Coder) {
	q.order.Code(c)
	q.gaps.Code(c)
}

// stock is a survivor's answer, with the leftovers that it has in those gaps.
type stock struct {
	held storage.Holdings
	left storage.Leftovers
}

func (k *stock) Code(c *codec.Coder) {
	k.held.Code(c)
	codec.Slice(c, (*[]storage.Leftover)(&k.left), (*storage.Leftover).Code)
}

// inventory is the first survivor's search for gaps. Only its first shard has one.
type inventory struct {
	order   *unsafeRecovery
	nonce   uint64
	waiting []base.NodeID
	stock                    // of all that have answered
	gaps    storage.Holdings // that the last round found
	unaware bool             // in this round, some survivor still takes a missing node for a member
	// assigned are the ranges that survivors have been told to salvage. The word may be late, so nobody else gets those keys.
	assigned []*directory.Descriptor
}

// lookForGaps takes inventories for as long as an order holds.
func (s *shard) lookForGaps(o *unsafeRecovery) {
	h := s.cfg.Host
	life := s.store.life
	h.Go(func() {
		for wait := inventoryAfter; host.Sleep(life, h, wait) == nil && h.Now() < o.until; wait = inventoryEvery {
			s.loop.Post(func() { s.takeInventory(o) })
		}
	})
}

// takeInventory begins a round.
func (s *shard) takeInventory(o *unsafeRecovery) {
	if s.store.unsafeRecovery.Load() != o {
		return
	}
	in := &s.inventory
	if in.order != o {
		*in = inventory{order: o}
	}
	in.nonce = s.cfg.Host.Random()
	in.waiting = slices.Clone(o.survivors)
	in.stock = stock{}
	in.unaware = false
	for _, node := range o.survivors {
		s.loop.Send(node, &wire.Message{Kind: wire.InventoryRequest, Nonce: in.nonce, Body: codec.Append(nil, &inquiry{o, in.gaps})})
	}
}

func (s *shard) onInventoryRequest(from base.NodeID, m *wire.Message) {
	asked := inquiry{order: new(unsafeRecovery)}
	if o := s.store.unsafeRecovery.Load(); o != nil && codec.Decode(m.Body, &asked) == nil && asked.order.id == o.id {
		held := storage.Holdings(s.store.storage.Spans.Within(base.Everything)).Joined()
		own := stock{held: held}
		for _, gap := range asked.gaps {
			own.left = append(own.left, s.store.storage.Spans.LeftWithin(gap.Span)...)
		}
		answer := &wire.Message{Kind: wire.Inventoried, Nonce: m.Nonce, Body: codec.Append(nil, &own)}
		answer.Index = uint64(len(s.missingMembers(o)))
		s.loop.Send(from, answer)
		s.store.everyShard((*shard).dropHollow)
	}
}

// dropHollow frees the keys that are held only for a snapshot which will not come, so that the next round shows their
// gap. A restart would do the same, so a range that is alive after all can still send one.
func (s *shard) dropHollow() {
	s.receiver.DropFrom(s.writtenOff)
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		r := s.replicas[id]
		if r.wiped() && s.receiver.Of(id) == nil && !r.bound() && s.lost(r.state.Descriptor) {
			r.forget()
		}
	}
}

func (s *shard) onInventoried(from base.NodeID, m *wire.Message) {
	in := &s.inventory
	var theirs stock
	if m.Nonce != in.nonce || !slices.Contains(in.waiting, from) || codec.Decode(m.Body, &theirs) != nil {
		return
	}
	in.held = append(in.held, theirs.held...)
	in.left = append(in.left, theirs.left...)
	in.unaware = in.unaware || m.Index > 0
	in.waiting = slices.DeleteFunc(in.waiting, func(node base.NodeID) bool { return node == from })
	if len(in.waiting) > 0 || s.store.unsafeRecovery.Load() != in.order {
		return
	}
	earlier := in.gaps
	in.gaps = in.held.Gaps()
	for _, gap := range in.gaps {
		switch {
		case !slices.Contains(earlier, gap) || !s.abandoned(gap.Span, in.order):
		case in.unaware:
			s.cfg.Remove(s.missingMembers(in.order))
			return
		default:
			s.fill(gap, in.order)
		}
	}
}

// missingMembers returns the members that are not among an order's survivors.
func (s *shard) missingMembers(o *unsafeRecovery) []base.NodeID {
	return slices.DeleteFunc(s.peers.Cluster.IDs(), func(node base.NodeID) bool { return slices.Contains(o.survivors, node) })
}

// abandoned reports whether nothing suggests that some keys are still to be had: no node that an order has written
// off is back, and none that runs has a lease on them.
func (s *shard) abandoned(span base.Span, o *unsafeRecovery) bool {
	leased := func(e *directory.Entry) bool {
		return e.Leased && s.cfg.Running(e.Publisher) && !s.cfg.Directory.Withdrawn(e)
	}
	return !slices.ContainsFunc(s.missingMembers(o), s.peers.Live) && !slices.ContainsFunc(s.cfg.Directory.Within(span), leased)
}

// fill has each piece of a gap started by the survivor that has its newest leftover, or else starts it empty.
func (s *shard) fill(gap storage.HeldSpan, o *unsafeRecovery) {
	in := &s.inventory
	pieces := in.left.Divide(gap.Span)
	for _, d := range in.assigned {
		pieces = pieces.Without(d.Span)
	}
	next := storage.HeldSpan{Span: base.Span{Start: gap.End}, By: gap.By}
	for _, piece := range slices.Backward(pieces) {
		keys := storage.HeldSpan{Span: piece.Span}
		if piece.End == next.Start {
			keys.By = next.By
		}
		d := s.newAlone(keys, cmp.Or(piece.Node, s.cfg.Self.Node), o)
		if piece.Node != 0 {
			in.assigned = append(in.assigned, d)
		} else {
			s.startEmpty(d)
		}
		next = storage.HeldSpan{Span: d.Span, By: d.ID}
	}
	for _, d := range in.assigned {
		if gap.Covers(d.Span) {
			s.loop.Send(d.Replicas[0].ID.Node(), &wire.Message{Kind: wire.Salvage, Nonce: o.id, Descriptor: d})
		}
	}
}

// newAlone returns the descriptor of a range that fills some of a gap.
func (s *shard) newAlone(keys storage.HeldSpan, on base.NodeID, o *unsafeRecovery) *directory.Descriptor {
	d := &directory.Descriptor{
		ID: state.NewRangeID(s.cfg.Host), PlacementKey: uint32(s.cfg.Host.Random()),
		Generation: o.number * leap, Span: keys.Span, Pinned: true, Neighbour: keys.By,
	}
	d.Add(on, directory.Voter)
	return d
}

func (s *shard) startEmpty(d *directory.Descriptor) {
	now, hasTime := s.cfg.Clock.Now()
	if !hasTime || !s.store.storage.Spans.Take(d) {
		return
	}
	s.rows.ClearUnowned(d.Span)
	s.cfg.Logger.Warn("no survivor has a replica of some keys; their rows are lost, and they start again empty",
		"range", d.ID, "keys", d.Span)
	s.startAlone(d, now.Earliest)
}

// startAlone starts a range whose only replica is here, with whatever rows its keys have. It holds them already.
func (s *shard) startAlone(d *directory.Descriptor, now base.Timestamp) {
	fresh := state.New(d)
	fresh.Born = now
	// No change feed or incremental backup may take this for no change.
	fresh.LastWrite = now
	fresh.NoteDiscard(now)
	home := s.store.shard(d.ID)
	home.loop.Post(func() {
		home.count.overrides.Add(1)
		self := uint64(d.Replicas[0].ID)
		m := &wire.Message{Range: d.ID}
		m.From = self
		m.To = self
		home.install(fresh, m)
	})
}
