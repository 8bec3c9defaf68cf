package storage

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/kv/replica/state"
)

// Spans says which range each key on this node belongs to. All shards share one store of rows, and a
// replica that has yet to hear of a split still has the keys of both halves, so nothing may write to a
// span, or clear it, without holding it here.
type Spans struct {
	mu    sync.Mutex
	byEnd btree.Map[base.Key, HeldSpan]
	// left has the leftovers, by their ends. They overlap neither each other nor a saved state's span, but may lie
	// under a hold that awaits its rows. One may reach into the holds of two shards, so its note is committed under mu.
	left btree.Map[base.Key, Leftover]
}

// HeldSpan is one range's hold on some keys.
type HeldSpan struct {
	base.Span
	By         base.RangeID
	Generation uint64 // one that the range has had; it may since have moved on
	reserved   bool   // for a split's new half, whose shard has yet to open it
}

func (s *Spans) overlapping(span base.Span) (found []HeldSpan) {
	s.byEnd.Ascend(span.Start, func(_ base.Key, h HeldSpan) bool {
		if h.Overlaps(span) {
			found = append(found, h)
		}
		return h.End < span.End
	})
	return found
}

// Within returns the holds that overlap a span, in order.
func (s *Spans) Within(span base.Span) []HeldSpan {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overlapping(span)
}

// Owner returns the range that holds a key, or zero.
func (s *Spans) Owner(key base.Key) base.RangeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(base.Point(key)) {
		return h.By
	}
	return 0
}

// Take makes sure that a range holds at least its span, unless another holds some of it, or it is reserved.
func (s *Spans) Take(d *directory.Descriptor) bool {
	id := d.ID
	span := d.Span
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.overlapping(span)
	if len(found) > 1 || len(found) == 1 && (found[0].By != id || found[0].reserved) {
		return false
	}
	if len(found) == 1 { // a merge has made it grow, or a split shrink
		s.byEnd.Delete(found[0].End)
		span.End = max(span.End, found[0].End)
	}
	s.byEnd.Set(span.End, HeldSpan{Span: span, By: id, Generation: d.Generation})
	return true
}

// Set gives a range its span. Whoever held any of it keeps only what lies beyond.
func (s *Spans) Set(d *directory.Descriptor) { s.assign(d, false) }

// Reserve is Set for a new half, whose state is saved but which has no replica yet. No snapshot can take its keys until
// they are set: it would treat them as nobody's, and replace or clear the rows that go with that state.
func (s *Spans) Reserve(d *directory.Descriptor) { s.assign(d, true) }

func (s *Spans) assign(d *directory.Descriptor, reserved bool) {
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
	s.byEnd.Set(span.End, HeldSpan{Span: span, By: d.ID, Generation: d.Generation, reserved: reserved})
}

// release gives up a range's hold on everything from a key on, and calls clear first for what of that is no leftover.
func (s *Spans) release(id base.RangeID, from base.Key, clear func(base.Span)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.overlapping(base.Point(from)) {
		if h.By == id {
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

// Leave makes leftovers of some keys that a range holds. It commits the notes with whatever is in the batch.
func (s *Spans) Leave(id base.RangeID, rows *Rows, left ...Leftover) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range left {
		for _, h := range s.overlapping(base.Point(l.Start)) {
			if h.By == id {
				l.End = min(l.End, h.End)
				s.cut(l.Span, rows.Batch)
				s.note(l, rows.Batch)
			}
		}
	}
	rows.Commit()
}

func (s *Spans) note(l Leftover, batch *mvcc.Batch) {
	s.left.Set(l.End, l)
	batch.SetMeta(leftoverName(l.End), append(codec.Append(nil, &l), l.unresolved...))
}

// LeftWithin returns the leftovers that overlap a span, in order.
func (s *Spans) LeftWithin(span base.Span) Leftovers {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leftOverlapping(span)
}

func (s *Spans) leftOverlapping(span base.Span) (found Leftovers) {
	s.left.Ascend(span.Start, func(_ base.Key, l Leftover) bool {
		if l.Overlaps(span) {
			found = append(found, l)
		}
		return l.End < span.End
	})
	return found
}

// HasRowsFor reports whether a merge brings its rows, or else its right range has left them all here.
func (s *Spans) HasRowsFor(right *state.MergePayload) bool {
	if !right.InPlace() {
		return true
	}
	left := s.LeftWithin(right.Descriptor.Span)
	return len(left) == 1 && left[0].Span == right.Descriptor.Span && left[0].frozenFor == nameOfMerge(right.Into)
}

// Thaw is called before other rows are written among those of the leftovers in a span that the caller holds.
func (s *Spans) Thaw(span base.Span, rows *Rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.leftOverlapping(span) {
		if l.Frozen() {
			s.note(l.thawed(), rows.Batch)
			rows.Commit()
		}
	}
}

// CutLeftovers forgets what they have of a span that the caller holds, and commits that with whatever is in the batch.
func (s *Spans) CutLeftovers(span base.Span, rows *Rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cut(span, rows.Batch) {
		rows.Commit()
	}
}

// Disturb is called before the leftovers' rows in a span are replaced, after which no snapshot can build on them.
func (s *Spans) Disturb(span base.Span, rows *Rows) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.leftOverlapping(span) {
		if l.CompleteThrough != 0 {
			l.Span = l.Intersect(span)
			l.CompleteThrough = 0
			s.cut(l.Span, rows.Batch)
			s.note(l, rows.Batch)
			rows.Commit()
		}
	}
}

func (s *Spans) cut(span base.Span, batch *mvcc.Batch) (changed bool) {
	found := s.leftOverlapping(span)
	for _, l := range found {
		s.left.Delete(l.End)
		batch.DeleteMeta(leftoverName(l.End))
	}
	for _, rest := range found.Without(span) {
		s.note(rest, batch)
	}
	return len(found) > 0
}

// Sweep clears a leftover and reports that, unless a range holds some of it, or has meanwhile taken some.
func (s *Spans) Sweep(l Leftover, rows *Rows) bool {
	rows.Commit()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now, _ := s.left.Get(l.End); now != l || len(s.overlapping(l.Span)) > 0 {
		return false
	}
	rows.Batch.Clear(l.Span)
	s.cut(l.Span, rows.Batch)
	rows.Commit()
	return true
}

// Holdings are runs of keys, in order. Each is named for the range that it starts with.
type Holdings []HeldSpan

// Code is the binary form.
func (h *Holdings) Code(c *codec.Coder) {
	codec.Slice(c, (*[]HeldSpan)(h), func(run *HeldSpan, c *codec.Coder) {
		c.Span(&run.Span)
		codec.Uint(c, &run.By)
	})
}

// Joined returns the same keys in as few runs as can be.
func (h Holdings) Joined() (runs Holdings) {
	slices.SortStableFunc(h, func(a, b HeldSpan) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range h {
		if n := len(runs); n > 0 && next.Start <= runs[n-1].End {
			runs[n-1].End = max(runs[n-1].End, next.End)
		} else {
			runs = append(runs, next)
		}
	}
	return runs
}

// Gaps returns the keys that are in no run. Each gap is named for the range that follows it.
func (h Holdings) Gaps() (gaps Holdings) {
	var end base.Key
	for _, run := range append(h.Joined(), HeldSpan{Span: base.Span{Start: base.MaxKey}}) {
		if end < run.Start {
			gaps = append(gaps, HeldSpan{Span: base.Span{Start: end, End: run.Start}, By: run.By})
		}
		end = run.End
	}
	return gaps
}

// Cover reports whether joined runs have all of a span.
func (h Holdings) Cover(span base.Span) bool {
	i := sort.Search(len(h), func(i int) bool { return h[i].End >= span.End })
	return i < len(h) && h[i].Start <= span.Start
}
