package replica

import (
	"sync"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
)

// spans says which range each key on this node belongs to. All shards share one store of rows, and a
// replica that has yet to hear of a split still has the keys of both halves, so nothing may write to a
// span, or clear it, without holding it here.
type spans struct {
	mu    sync.Mutex
	byEnd btree.Map[base.Key, heldSpan]
	// left has the leftovers, by their ends. They overlap neither each other nor a saved state's span, but may lie under
	// a hold that awaits its rows. One may reach into the holds of two shards, so its note is committed under mu.
	left btree.Map[base.Key, leftover]
}

type heldSpan struct {
	base.Span
	by         base.RangeID
	generation uint64 // one that the range has had; it may since have moved on
	reserved   bool   // for a split's new half, whose shard has yet to open it
}

func (s *spans) overlapping(span base.Span) (found []heldSpan) {
	s.byEnd.Ascend(span.Start, func(_ base.Key, h heldSpan) bool {
		if h.Overlaps(span) {
			found = append(found, h)
		}
		return h.End < span.End
	})
	return found
}

// within returns the holds that overlap a span, in order.
func (s *spans) within(span base.Span) []heldSpan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overlapping(span)
}

// owner returns the range that holds a key, or zero.
func (s *spans) owner(key base.Key) base.RangeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(base.Point(key)) {
		return h.by
	}
	return 0
}

// take makes sure that a range holds at least its span, unless another holds some of it, or it is reserved.
func (s *spans) take(d *directory.Descriptor) bool {
	id := d.ID
	span := d.Span
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.overlapping(span)
	if len(found) > 1 || len(found) == 1 && (found[0].by != id || found[0].reserved) {
		return false
	}
	if len(found) == 1 { // a merge has made it grow, or a split shrink
		s.byEnd.Delete(found[0].End)
		span.End = max(span.End, found[0].End)
	}
	s.byEnd.Set(span.End, heldSpan{Span: span, by: id, generation: d.Generation})
	return true
}

// set gives a range its span. Whoever held any of it keeps only what lies beyond.
func (s *spans) set(d *directory.Descriptor) { s.assign(d, false) }

// reserve is set for a new half, whose state is saved but which has no replica yet. No snapshot can take its keys until
// they are set: it would treat them as nobody's, and replace or clear the rows that go with that state.
func (s *spans) reserve(d *directory.Descriptor) { s.assign(d, true) }

func (s *spans) assign(d *directory.Descriptor, reserved bool) {
	span := d.Span
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(span) {
		s.byEnd.Delete(h.End)
		if h.End > span.End {
			h.Start = span.End
			s.byEnd.Set(h.End, h)
		}
	}
	s.byEnd.Set(span.End, heldSpan{Span: span, by: d.ID, generation: d.Generation, reserved: reserved})
}

// release gives up a range's hold on everything from a key on, and calls clear first for what of that is no leftover.
func (s *spans) release(id base.RangeID, from base.Key, clear func(base.Span)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(base.Point(from)) {
		if h.by == id {
			span := base.Span{Start: from, End: h.End}
			for _, part := range s.leftOverlapping(span).around(span) {
				clear(part)
			}
			s.byEnd.Delete(h.End)
			if h.Start < from {
				h.End = from
				s.byEnd.Set(from, h)
			}
		}
	}
}

// leave makes a leftover of some keys that a range holds. It commits the note with whatever is in the batch.
func (s *spans) leave(id base.RangeID, l leftover, rows *rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(base.Point(l.Start)) {
		if h.by == id {
			l.End = min(l.End, h.End)
			s.cut(l.Span, rows.batch)
			s.note(l, rows.batch)
			rows.commit()
		}
	}
}

func (s *spans) note(l leftover, batch *mvcc.Batch) {
	s.left.Set(l.End, l)
	batch.SetMeta(leftoverName(l.End), codec.Append(nil, &l))
}

// leftWithin returns the leftovers that overlap a span, in order.
func (s *spans) leftWithin(span base.Span) leftovers {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leftOverlapping(span)
}

func (s *spans) leftOverlapping(span base.Span) (found leftovers) {
	s.left.Ascend(span.Start, func(_ base.Key, l leftover) bool {
		if l.Overlaps(span) {
			found = append(found, l)
		}
		return l.End < span.End
	})
	return found
}

// cutLeftovers forgets what they have of a span that the caller holds, and commits that with whatever is in the batch.
func (s *spans) cutLeftovers(span base.Span, rows *rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cut(span, rows.batch) {
		rows.commit()
	}
}

func (s *spans) cut(span base.Span, batch *mvcc.Batch) (changed bool) {
	found := s.leftOverlapping(span)
	for _, l := range found {
		s.left.Delete(l.End)
		batch.DeleteMeta(leftoverName(l.End))
	}
	for _, rest := range found.without(span) {
		s.note(rest, batch)
	}
	return len(found) > 0
}

// sweep clears a leftover and reports that, unless a range holds some of it, or has meanwhile taken some.
func (s *spans) sweep(l leftover, rows *rows) bool {
	rows.commit()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now, _ := s.left.Get(l.End); now != l || len(s.overlapping(l.Span)) > 0 {
		return false
	}
	rows.batch.Clear(l.Span)
	s.cut(l.Span, rows.batch)
	rows.commit()
	return true
}
