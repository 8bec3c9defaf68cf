package reshape

import (
	"slices"
	"strings"

	"regionfast/internal/base"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/kv"
	"regionfast/internal/kv/replica/participant"
	"regionfast/internal/kv/rpc"
)

// This file tells package placement what load the ranges have, and acts on its answers.

// NoteRequest counts a request towards the range's load, and towards the region that its lease should follow. It
// reports whether the range should be ticked before long, and whether at once. It calls no interface, as every request
// comes here.
func (l *Range) NoteRequest(q *participant.Request) (soon, now bool) {
	if q.Kind != rpc.Get && q.Kind != rpc.Scan && q.Kind != rpc.Lock && q.Kind != rpc.Prepare || q.Empty() {
		return false, false
	}
	s := l.shard
	// A scan of a table asks hundreds of ranges. If that counted as traffic, it would give way to itself, as would a load.
	span := l.state.Descriptor.Span
	sweeps := q.Kind == rpc.Scan && (q.Bounds().Start <= span.Start || q.Bounds().End >= span.End)
	if q.First() >= kv.FirstTableKey && !sweeps && !q.Ingests() {
		s.Count.TableRequests.Add(1)
	}
	hasHome := l.state.Descriptor.Home != ""
	isNarrow := len(q.SpanItems) == 0 || q.Kind == rpc.Scan && !sweeps
	if !hasHome && isNarrow { // a scan of everything says nothing of where a range is used
		l.traffic.Note(s.Peers.Cluster.Node(q.From.Node).Region, s.Loop.Now)
		if q.Kind == rpc.Lock {
			l.traffic.NoteTrip()
		}
		l.usedAt = s.Loop.Now
		soon = true
	}
	limit := s.Config.Limits.RangeRate
	wanted := l.heat.Count(s.Loop.Now, limit, hasHome)
	// A load would split the range again.
	if l.heat.Warm(limit) || q.Ingests() || len(q.Items) > s.Config.Limits.Sizes.PartItems()/8 {
		l.merging.warmAt = s.Loop.Now
	}
	return soon, wanted && l.heat.Sample(s.sampleOf(q))
}

// maxSampledKey is how much of a key a sample keeps. A client may look for a key of any length. Nothing counts a
// sample's memory, and one of its keys may become a range's bound, which is in heartbeats and in every directory.
const maxSampledKey = 1 << 10

// sampleOf describes a request that is not empty. It copies the keys, which would keep their whole message alive.
func (s *Shard) sampleOf(q *participant.Request) placement.Request {
	clone := func(key base.Key) base.Key {
		return base.Key(strings.Clone(string(key[:min(len(key), maxSampledKey)])))
	}
	bounds := q.Bounds()
	r := placement.Request{Parts: placement.AnyParts, Region: s.Peers.Cluster.Node(q.From.Node).Region}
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
		r.Key = clone(heads[s.Config.Host.Random()%uint64(len(heads))])
	}
	if len(q.SpanItems) == 0 {
		r.Parts = len(heads)
	}
	return r
}

// SplitForLoad splits the range where a sample of its requests says, if one is ready.
func (l *Range) SplitForLoad() {
	s := l.shard
	d := l.state.Descriptor
	keys := l.heat.SplitKeys(s.Loop.Now, s.Config.Limits.RangeRate, d.Home != "")
	for i, key := range keys {
		keys[i] = besideDefinitions(key, d.Span)
		if kv.CatalogLeases.Contains(key) {
			keys[i] = kv.CatalogLeases.Start
		}
	}
	keys = slices.Compact(keys)
	// A gateway that has not heard of an earlier split sends keys that are no longer the range's.
	keys = slices.DeleteFunc(keys, func(key base.Key) bool { return key <= d.Span.Start || key >= d.Span.End })
	if len(keys) > 0 && !d.Joint() {
		l.Split(keys[:min(len(keys), l.SplitsAtOnce())], false)
	}
}

// Rate returns the range's requests a second.
func (l *Range) Rate() float64 { return l.heat.Rate(l.shard.Loop.Now) }
