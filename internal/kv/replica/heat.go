package replica

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

// This file tells package placement what load the ranges have, and acts on its answers.

// noteRequest counts a request towards the range's load, and towards the region that its lease should follow.
func (l *leader) noteRequest(q *participant.Request) {
	if q.Kind != rpc.Get && q.Kind != rpc.Scan && q.Kind != rpc.Lock && q.Kind != rpc.Prepare || q.Empty() {
		return
	}
	s := l.shard
	if q.First() >= kv.FirstTableKey {
		s.count.tableRequests.Add(1)
	}
	hasHome := l.state.Descriptor.Home != ""
	if !hasHome && len(q.SpanItems) == 0 { // a scan of everything says nothing of where a range is used
		l.shape.traffic.Note(s.peers.Cluster.Node(q.From.Node).Region)
		l.shape.usedAt = s.loop.Now
		l.r.tickIn(busyTick)
	}
	limit := s.cfg.Limits.RangeRate
	wanted := l.shape.heat.Count(s.loop.Now, limit, hasHome)
	if l.shape.heat.Warm(limit) {
		l.merging.warmAt = s.loop.Now
	}
	if wanted && l.shape.heat.Sample(s.sampleOf(q)) {
		l.r.tickIn(0)
	}
}

// maxSampledKey is how much of a key a sample keeps. A client may look for a key of any length. Nothing counts a
// sample's memory, and one of its keys may become a range's bound, which is in heartbeats and in every directory.
const maxSampledKey = 1 << 10

// sampleOf describes a request that is not empty. It copies the keys, which would keep their whole message alive.
func (s *shard) sampleOf(q *participant.Request) placement.Request {
	clone := func(key base.Key) base.Key {
		return base.Key(strings.Clone(string(key[:min(len(key), maxSampledKey)])))
	}
	bounds := q.Bounds()
	r := placement.Request{Parts: placement.AnyParts, Region: s.peers.Cluster.Node(q.From.Node).Region}
	r.Bounds = base.Span{Start: clone(bounds.Start), End: clone(bounds.End)}
	r.Key = r.Bounds.Start

	// In a table group, a row's key is a prefix of the keys that belong with it, and stands for them.
	var heads []base.Key
	for i := range q.Items {
		key := q.Items[i].Key
		if len(heads) == 0 || !strings.HasPrefix(string(key), string(heads[len(heads)-1])) {
			heads = append(heads, key)
		}
	}
	if len(heads) > 1 {
		r.Key = clone(heads[s.cfg.Host.Random()%uint64(len(heads))])
	}
	if len(q.SpanItems) == 0 {
		r.Parts = len(heads)
	}
	return r
}

// splitForLoad splits the range where a sample of its requests says, if one is ready.
func (l *leader) splitForLoad() {
	s := l.shard
	d := l.state.Descriptor
	keys := l.shape.heat.SplitKeys(s.loop.Now, s.cfg.Limits.RangeRate, d.Home != "")
	for i, key := range keys {
		keys[i] = besideDefinitions(key, d.Span)
	}
	keys = slices.Compact(keys)
	// A gateway that has not heard of an earlier split sends keys that are no longer the range's.
	keys = slices.DeleteFunc(keys, func(key base.Key) bool { return key <= d.Span.Start || key >= d.Span.End })
	if len(keys) > 0 && !d.Joint() {
		l.split(keys[:min(len(keys), l.splitsAtOnce())], false)
	}
}

// SheddableRanges returns the load of the ranges that this node leads, and that are in use, in place and at rest.
func (st *Store) SheddableRanges(ctx context.Context) []placement.RangeLoad {
	var ranges []placement.RangeLoad
	for _, s := range st.shards {
		var found []placement.RangeLoad
		done := st.cfg.Host.NewSignal()
		var finished atomic.Bool
		s.loop.Post(func() {
			found = s.sheddableRanges()
			finished.Store(true)
			done.Notify()
		})
		done.Wait(ctx, time.Second)
		if finished.Load() {
			ranges = append(ranges, found...)
		}
	}
	return ranges
}

func (s *shard) sheddableRanges() (ranges []placement.RangeLoad) {
	for _, r := range s.replicas {
		if l := r.lead; l != nil && l.shape.heat.Rate(s.loop.Now) > 0 && l.sheddable() {
			ranges = append(ranges, placement.RangeLoad{Descriptor: l.state.Descriptor, Requests: l.shape.heat.Rate(s.loop.Now), Bytes: l.shape.bytes})
		}
	}
	return ranges
}

func (l *leader) sheddable() bool {
	busy := l.shape.changing != 0 || l.shape.moving || l.shape.awaitsMove || l.shape.awaitsTransfer
	return l.open() && !busy && l.fullyReplicated()
}

// Relocate starts the moves and lease transfers that placement has chosen, except for ranges that have changed since.
// They take their turns like any others.
func (st *Store) Relocate(relocations []placement.Relocation) {
	for _, relocation := range relocations {
		s := st.shard(relocation.Range.ID)
		s.loop.Post(func() {
			r := s.replicas[relocation.Range.ID]
			if r != nil && r.lead != nil && r.state.Descriptor == relocation.Range && r.lead.sheddable() {
				r.lead.relocate(relocation)
			}
		})
	}
}

func (l *leader) relocate(relocation placement.Relocation) {
	l.shard.count.rangesShed.Add(1)
	l.r.tickIn(0)
	if replica, ok := l.state.Descriptor.On(relocation.Leaseholder); ok {
		l.shape.shedTo = replica.ID
		return
	}
	next := l.state.Descriptor.Next()
	next.PlacementKey = relocation.PlacementKey
	l.proposeDescriptor(state.Describe, next)
}

// shedTransferee returns the replica that placement has chosen to relieve this node of the lease, if it still can.
func (l *leader) shedTransferee() (directory.ReplicaID, bool) {
	if l.shape.shedTo == 0 {
		return 0, false
	}
	replica, _ := l.state.Descriptor.On(l.shape.shedTo.Node())
	isVoter := replica.ID == l.shape.shedTo && replica.Role == directory.Voter
	if node := l.shard.peers.Cluster.Node(l.shape.shedTo.Node()); !isVoter || !node.Live || !node.Fit || !l.readyToLead(l.shape.shedTo) {
		l.shape.shedTo = 0
	}
	return l.shape.shedTo, l.shape.shedTo != 0
}

// Moving reports whether any range that this node leads is moving or transferring its lease, or waits for its turn.
func (st *Store) Moving() bool {
	for _, s := range st.shards {
		if s.count.moving.Load() > 0 {
			return true
		}
	}
	moves, transfers := st.AwaitingTurns()
	return moves || transfers
}
