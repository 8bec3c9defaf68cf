package rpc

import (
	"cmp"
	"slices"
	"sort"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/sorted"
)

// Mode is what a transaction does with a key.
type Mode uint8

// The modes.
const (
	Read   Mode = 0 // relies on the row as it was at ReadAt
	Exists Mode = 1 // relies only on there being a row
	Delta  Mode = 2 // makes a row.Delta, which commutes with others
	Write  Mode = 3 // replaces or deletes the row
)

// Item is one key of a request, with the conditions under which the transaction may commit.
type Item struct {
	Key    base.Key
	ReadAt base.Timestamp // if not zero, the row must have no later version
	Row    []byte         // for Write; nil deletes
	Delta  *row.Delta     // for Delta; for Write, if not nil, the row that is replaced must fit it
	Trail  string         // a kv.Trail, to be stored with the version that the item writes
	// A speculative transaction has these, for Read and Write. The row must be as Digest says, unless that is empty.
	// ForUpdate says that the transaction has skipped taking the row's lock, so nobody else may have it. In a
	// Recheck, only a lock outside the groups counts.
	Digest    Digest
	ForUpdate bool
	// ForShare says that it has skipped a lock that others share, so nobody outside the groups may have the exclusive one.
	// Nor may anybody have an addition's, unless the mode is Delta.
	// It is not stored, and a leaseholder of an earlier release passes over it.
	ForShare bool
	// Retains says that the transaction must still have the key's exclusive lock, or the one that it took with an empty
	// Delta. Otherwise a Prepare or a Lock is refused as Changed. A Lock in mode Exists asks for nothing else.
	Retains bool
	// Joint marks a Read or a Write of the executor of hot rows. The joint locks of one gateway keep out neither each
	// other nor its joint prepares, and do not wait for those. So the rows that they show may be about to change.
	Joint  bool
	Absent bool // there must be no row
	Mode   Mode
	Rank   uint16 // for a Lock with a Limit: the lowest are preferred
}

// Writes reports whether committing the item makes a new version.
func (it *Item) Writes() bool { return it.Mode == Write || it.Mode == Delta && it.Delta.Writes() }

// OnlyShares reports whether an item of a Lock is for kv.RowLocks.Share.
func (it *Item) OnlyShares() bool {
	return it.Mode == Delta && !it.Delta.Writes() && len(it.Delta.Tests) == 0
}

// SpanItem is one span of a request: one that was read, that a schema change puts a barrier on, or that gets a block.
type SpanItem struct {
	Span    base.Span
	Only    row.TableFilter // which of the span's keys are meant
	ReadAt  base.Timestamp  // if not zero, the span must have no later version
	Digest  Digest          // if not empty, the span's rows must be as it says
	Barrier bool
	// Reserves says that the record is a reservation: see kv.BatchJobs. All its items then say so.
	Reserves bool

	// Ingests says that the item only writes Rows, which lie in the span. It relies on none of the span's other keys.
	Ingests        bool
	Absent         bool           // none of those keys may have a row
	UnwrittenSince base.Timestamp // with Absent, if not zero: nor a later version
	Replaces       bool           // those keys mostly have rows, whose versions are to be collected
	Rows           sorted.Block
}

// Holds reports whether a key is among those that a span item means.
func (s *SpanItem) Holds(key base.Key) bool { return s.Span.Contains(key) && s.Only.Holds(key) }

// AnyHolds reports whether one of some span items Holds a key.
func AnyHolds(spans []SpanItem, key base.Key) bool {
	for i := range spans {
		if spans[i].Holds(key) {
			return true
		}
	}
	return false
}

// Touches reports whether the part may name a key of some spans.
func (p Footprint) Touches(spans []SpanItem) bool {
	for i := range spans {
		span := &spans[i]
		for j, end := p.From(span.Span.Start), p.From(span.Span.End); j < end; j++ {
			if span.Only.Holds(p.Items[j].Key) {
				return true
			}
		}
		for j := range p.SpanItems {
			if other := &p.SpanItems[j]; other.Span.Overlaps(span.Span) && !other.Only.IsApartFrom(span.Only) {
				return true
			}
		}
	}
	return false
}

// LiesIn reports whether each key and each span that the part names is within one of some spans.
func (p Footprint) LiesIn(spans []SpanItem) bool {
	for i := range p.Items {
		if !AnyHolds(spans, p.Items[i].Key) {
			return false
		}
	}
	for i := range p.SpanItems {
		if !slices.ContainsFunc(spans, p.SpanItems[i].liesIn) {
			return false
		}
	}
	return true
}

func (s *SpanItem) liesIn(outer SpanItem) bool {
	if !outer.Span.Covers(s.Span) {
		return false
	} else if outer.Only == (row.TableFilter{}) || outer.Only == s.Only && !s.Ingests {
		return true
	}
	for key := range s.Rows.All() {
		if !outer.Only.Holds(key) {
			return false
		}
	}
	return s.Ingests
}

// Footprint is the keys and spans of a request. It can be cut wherever ranges happen to meet.
type Footprint struct {
	Items     []Item // in order of key, each key once
	SpanItems []SpanItem
}

// Empty reports whether the part names no key.
func (p Footprint) Empty() bool { return len(p.Items) == 0 && len(p.SpanItems) == 0 }

// Bounds returns the smallest span that holds all of a part that is not empty.
func (p Footprint) Bounds() base.Span {
	bounds := base.Span{Start: base.MaxKey}
	if n := len(p.Items); n > 0 {
		bounds = base.Span{Start: p.Items[0].Key, End: p.Items[n-1].Key.Next()}
	}
	for _, s := range p.SpanItems {
		bounds = base.Span{Start: min(bounds.Start, s.Span.Start), End: max(bounds.End, s.Span.End)}
	}
	return bounds
}

// First returns the lowest key of a part that is not empty.
func (p Footprint) First() base.Key {
	first := base.MaxKey
	if len(p.Items) > 0 {
		first = p.Items[0].Key
	}
	for _, s := range p.SpanItems {
		first = min(first, s.Span.Start)
	}
	return first
}

// Within reports whether all of the part is in the span.
func (p Footprint) Within(span base.Span) bool {
	if n := len(p.Items); n > 0 && (p.Items[0].Key < span.Start || p.Items[n-1].Key >= span.End) {
		return false
	}
	return !slices.ContainsFunc(p.SpanItems, func(s SpanItem) bool { return !span.Covers(s.Span) })
}

// From returns the index of the first item at or above a key.
func (p Footprint) From(key base.Key) int {
	return sort.Search(len(p.Items), func(i int) bool { return p.Items[i].Key >= key })
}

// Cut returns the part below a key, and the rest. They share the items with p.
func (p Footprint) Cut(at base.Key) (below, rest Footprint) {
	i := p.From(at)
	below.Items, rest.Items = p.Items[:i:i], p.Items[i:]
	for _, s := range p.SpanItems {
		left := s
		right := s
		left.Span.End = min(s.Span.End, at)
		right.Span.Start = max(s.Span.Start, at)
		if s.Ingests && !left.Span.Empty() && !right.Span.Empty() {
			left.Rows, right.Rows = s.Rows.Cut(at)
		}
		if !left.Span.Empty() {
			below.SpanItems = append(below.SpanItems, left)
		}
		if !right.Span.Empty() {
			rest.SpanItems = append(rest.SpanItems, right)
		}
	}
	return below, rest
}

// Outline returns the part's keys and spans, and nothing else.
func (p Footprint) Outline() Footprint { return p.OutlineIn(make([]Item, 0, len(p.Items))) }

// OutlineIn is Outline, with the items appended to an empty list.
func (p Footprint) OutlineIn(room []Item) Footprint {
	outline := Footprint{Items: room}
	for i := range p.Items {
		outline.Items = append(outline.Items, Item{Key: p.Items[i].Key})
	}
	for _, s := range p.SpanItems {
		outline.SpanItems = append(outline.SpanItems, SpanItem{Span: s.Span})
	}
	return outline
}

// Covers reports whether p names every key of o. Both were cut from one part, so each span of o must
// lie within one span of p.
func (p Footprint) Covers(o Footprint) bool {
	if len(o.SpanItems) == 0 && len(o.Items) > 0 && len(o.Items) == len(p.Items) && &o.Items[0] == &p.Items[0] {
		return true // a record and the request that made it, whose keys have left the processor's cache since
	}
	spans := p.Spans()
	next := 0 // in p.Items; mostly the two have the same keys
	for i := range o.Items {
		key := o.Items[i].Key
		if next == len(p.Items) || p.Items[next].Key != key {
			next = p.From(key)
		}
		if next < len(p.Items) && p.Items[next].Key == key {
			next++
		} else if !SpanAt(spans, key).Contains(key) {
			return false
		}
	}
	for _, want := range o.SpanItems {
		if !SpanAt(spans, want.Span.Start).Covers(want.Span) {
			return false
		}
	}
	return true
}

// Spans returns the keys of the span items as spans that are in order, and do not overlap.
func (p Footprint) Spans() (spans []base.Span) {
	for _, s := range p.SpanItems {
		spans = append(spans, s.Span)
	}
	slices.SortFunc(spans, func(a, b base.Span) int { return cmp.Compare(a.Start, b.Start) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.Start < joined[last].End {
			joined[last].End = max(joined[last].End, span.End)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// Members returns the members that the spans name, each once.
func (p Footprint) Members() (members []row.TableFilter) {
	for _, s := range p.SpanItems {
		members = append(members, s.Only)
	}
	slices.SortFunc(members, row.TableFilter.Compare)
	return slices.Clone(slices.Compact(members))
}

// SpanAt returns the one among such spans that holds a key, or an empty span.
func SpanAt(spans []base.Span, key base.Key) base.Span {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].End > key })
	if i == len(spans) || spans[i].Start > key {
		return base.Span{}
	}
	return spans[i]
}

// OnlyReads reports whether committing the part would leave its range as it is.
func (p Footprint) OnlyReads() bool {
	for i := range p.Items {
		if p.Items[i].Writes() {
			return false
		}
	}
	isNoRead := func(s SpanItem) bool { return s.Barrier || s.Ingests || s.Reserves || s.ReadAt == 0 && s.Digest == "" }
	return !slices.ContainsFunc(p.SpanItems, isNoRead)
}

// HasBarrier reports whether the part is of a schema change that sets a barrier on some of it.
func (p Footprint) HasBarrier() bool {
	return slices.ContainsFunc(p.SpanItems, func(s SpanItem) bool { return s.Barrier })
}

// Reserves reports whether the part is of a reservation.
func (p Footprint) Reserves() bool { return len(p.SpanItems) > 0 && p.SpanItems[0].Reserves }

// Blocks yields the span items that ingest.
func (p Footprint) Blocks(yield func(*SpanItem) bool) {
	for i := range p.SpanItems {
		if p.SpanItems[i].Ingests && !yield(&p.SpanItems[i]) {
			return
		}
	}
}

// Ingests reports whether the part has any such item.
func (p Footprint) Ingests() bool {
	for range p.Blocks {
		return true
	}
	return false
}

// WithoutBlocks returns the rest of the part.
func (p Footprint) WithoutBlocks() Footprint {
	if p.Ingests() {
		p.SpanItems = slices.DeleteFunc(slices.Clone(p.SpanItems), func(s SpanItem) bool { return s.Ingests })
	}
	return p
}
