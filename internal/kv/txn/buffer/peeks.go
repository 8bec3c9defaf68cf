package buffer

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
)

// A transaction that reads more than this does not speculate. Its leaseholders would have to read it all again,
// and the more it reads, the likelier it is that something has changed.
const MaxPeekedRows, MaxPeekedBytes = rpc.MaxDigestedRows / 2, 1 << 20

// Peeks is what a speculative transaction has been shown, beside its entries.
type Peeks struct {
	NotBefore   base.Timestamp // a replica must have every commit up to here
	Spans       []PeekedSpan
	Rows, Bytes int // that it has been shown

	// Of the latest call of RelyOnVersions that has changed anything: its timestamp, and rows at that time.
	drewBehind base.Timestamp
	drewAtRows int
	Joins      uint64 // as in Entry, for the scan that is under way
}

// PeekedSpan is the part of a span that a scan has read in one range.
type PeekedSpan struct {
	rpc.SpanItem
	Name base.Key  // the start of the span that was asked for, by which the next transaction will know it
	Rows []kv.Pair // that the digest is of

	// These are as in Entry, for the rows of the span that are peeked at later.
	drewBehind base.Timestamp
	Joins      uint64
}

// RelyOnVersions makes all that has been peeked at so far rely on having no version after a timestamp.
func (s *Set) RelyOnVersions(behind base.Timestamp) {
	p := s.Peeks
	if p.Rows == p.drewAtRows && behind >= p.drewBehind {
		return
	}
	p.drewBehind = behind
	p.drewAtRows = p.Rows
	for i := range p.Spans {
		p.Spans[i].drewBehind = Earliest(p.Spans[i].drewBehind, behind)
	}
	s.entries.Scan(func(_ base.Key, e *Entry) bool {
		if e.OrdersDraws() {
			e.DrewBehind = Earliest(e.DrewBehind, behind)
		}
		return true
	})
}

// NoteEarlierScan is for a key that is peeked at. A scan may have shown its row before the run drew.
func (p *Peeks) NoteEarlierScan(e *Entry) {
	for i := 0; i < len(p.Spans) && p.Spans[i].drewBehind != 0; i++ {
		if _, shown := slices.BinarySearchFunc(p.Spans[i].Rows, e.Key, ComparePairWithKey); shown {
			e.DrewBehind = p.Spans[i].drewBehind
			e.Joins = p.Spans[i].Joins
			return
		}
	}
}

// Earliest returns the lower of two timestamps, of which zero stands for none.
func Earliest(a, b base.Timestamp) base.Timestamp { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// PeekedSpanItems returns the spans that the transaction has peeked at, each with its digest.
func (s *Set) PeekedSpanItems() (stretches []rpc.SpanItem) {
	if s.Peeks == nil {
		return nil
	}
	for _, span := range s.Peeks.Spans {
		stretches = append(stretches, span.SpanItem)
	}
	return stretches
}

// NameOf returns the key by which a conflict is remembered.
func (s *Set) NameOf(key base.Key) base.Key {
	if e, ok := s.entries.Get(key); ok && e.Peeked {
		return key
	}
	for _, span := range s.Peeks.Spans {
		if span.Span.Contains(key) {
			return span.Name
		}
	}
	return key
}

// HasScanned reports whether a conflict is in a span that the transaction has peeked at.
func (s *Set) HasScanned(conflict rpc.Conflict) bool {
	covers := func(p PeekedSpan) bool { return p.Span.Contains(conflict.Key) }
	return !conflict.Outdated && slices.ContainsFunc(s.Peeks.Spans, covers)
}

// BlameRows puts the row of each place key among some conflicts in place of that key, unless they name the row too.
func (s *Set) BlameRows(conflicts []rpc.Conflict) (blamed []rpc.Conflict) {
	var rows []base.Key
	for _, conflict := range conflicts {
		if e, ok := s.entries.Get(conflict.Key); ok && e.PlaceOf != nil {
			rows = append(rows, e.PlaceOf.Key)
		} else {
			blamed = append(blamed, conflict)
		}
	}
	for _, key := range rows {
		if !slices.ContainsFunc(blamed, func(c rpc.Conflict) bool { return c.Key == key }) {
			blamed = append(blamed, rpc.Conflict{Key: key})
		}
	}
	return blamed
}

// ComparePairWithKey is for searches among rows that are in order.
func ComparePairWithKey(p kv.Pair, key base.Key) int { return cmp.Compare(p.Key, key) }
