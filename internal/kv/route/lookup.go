package route

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
)

// RangeOf returns the range that the directory has for a key, or nil.
func (r *Router) RangeOf(key base.Key) *directory.Entry {
	entry, _ := r.cfg.Directory.Find(key)
	return entry
}

// SpanAround returns the keys of the range that has one, or all keys if that is not known.
func (r *Router) SpanAround(key base.Key) base.Span {
	if entry := r.RangeOf(key); entry != nil {
		return entry.Span
	}
	return base.Everything
}

// IsFar reports whether a range's lease is in another region.
func (r *Router) IsFar(entry *directory.Entry) bool { return r.cfg.IsFar(entry.Publisher.Node) }

// HasNearerReplica reports whether it is, and this region has a replica.
func (r *Router) HasNearerReplica(entry *directory.Entry) bool {
	return r.IsFar(entry) && r.cfg.Nearby(entry.Descriptor) != 0
}

// RoundTripTo returns that to a key's leaseholder, or zero if that is not known.
func (r *Router) RoundTripTo(key base.Key) time.Duration {
	if entry := r.RangeOf(key); entry != nil {
		return r.cfg.RoundTrip(entry.Publisher.Node)
	}
	return 0
}

// LimitSpan returns as much of one end of a span as about n ranges hold.
func (r *Router) LimitSpan(span base.Span, n int, fromEnd bool) base.Span {
	return r.cfg.Directory.LimitSpan(span, n, fromEnd)
}
