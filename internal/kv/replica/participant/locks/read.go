package locks

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// blocksRead reports whether an undecided write may yet commit at or below a timestamp.
func (s *keyState) blocksRead(at base.Timestamp) bool {
	for _, c := range s.undecided {
		if c.preparedAt > at {
			break
		}
		if c.Writes() {
			return true
		}
	}
	return false
}

// Readable reports whether every write to the part at or below a timestamp is decided.
func (t *Table) Readable(part rpc.Footprint, at base.Timestamp) bool {
	readable, _ := t.ReadableFrom(new(Progress), part, at)
	return readable
}

// Progress is how much of a part has been found Readable. The zero value is none of it.
type Progress struct {
	passed int      // the items, and then the spans
	end    base.Key // of what is left of the next span, or empty for all of it
}

// ReadableFrom is Readable for a read that asks again and again, and below which nothing more can be prepared. It looks
// at each key only until that has been found decided. A busy account has thousands of pending entries, and to walk them
// at each outcome would take a time that grows with the square of their delay.
//
// It also returns a record that is in the way, unless that is a block's. It picks the last record of the last key,
// which is likely to be decided last.
func (t *Table) ReadableFrom(progress *Progress, part rpc.Footprint, at base.Timestamp) (bool, *Prepared) {
	if t.Ingesting(part, at) {
		return false, nil
	}
	if t.pending == 0 {
		return true, nil
	}
	for ; progress.passed < len(part.Items); progress.passed++ {
		if s, ok := t.keyStates.Get(part.Items[progress.passed].Key); ok && s.blocksRead(at) {
			return false, s.lastBlocker(at)
		}
	}
	for _, stretch := range part.SpanItems[progress.passed-len(part.Items):] {
		left := base.Span{Start: stretch.Span.Start, End: cmp.Or(progress.end, stretch.Span.End)}
		var blocked *keyState
		t.keyStates.each(left, true, func(s *keyState) bool {
			if s.blocksRead(at) && stretch.Only.Holds(s.key) {
				blocked = s
			}
			return blocked == nil
		})
		if blocked != nil {
			progress.end = blocked.key.Next()
			return false, blocked.lastBlocker(at)
		}
		*progress = Progress{passed: progress.passed + 1}
	}
	return true, nil
}

// lastBlocker returns the latest of the records for which blocksRead holds, or nil.
func (s *keyState) lastBlocker(at base.Timestamp) *Prepared {
	for _, c := range slices.Backward(s.undecided[:s.undecidedBelow(at+1)]) {
		if c.Writes() {
			return c.prepared
		}
	}
	return nil
}

// ReadableButForDeletions is Readable for spans whose reader leaves out each key that IsUndecided. It reports whether
// those are all being deleted.
func (t *Table) ReadableButForDeletions(part rpc.Footprint, at base.Timestamp) bool {
	leavesRow := func(c *claim) bool { return c.Writes() && (c.Mode != rpc.Write || c.Row != nil) }
	onlyDeleted := func(s *keyState) bool { return !slices.ContainsFunc(s.undecided[:s.undecidedBelow(at+1)], leavesRow) }
	mustWait := func(stretch rpc.SpanItem) bool { return !t.eachKeyOf(stretch, onlyDeleted) }
	return !t.Ingesting(part, at) && !slices.ContainsFunc(part.SpanItems, mustWait)
}

// IsUndecided reports whether a write of a key may yet commit at or below a timestamp.
func (t *Table) IsUndecided(key base.Key, at base.Timestamp) bool {
	s, ok := t.keyStates.Get(key)
	return ok && s.blocksRead(at)
}

// Get returns a row that is Readable, and when it was written.
func (t *Table) Get(key base.Key, at base.Timestamp) ([]byte, base.Timestamp) {
	if s, ok := t.keyStates.Get(key); ok {
		return t.rowAt(s, at)
	}
	row, v := t.stored.Get(key, at)
	return row, v.Time
}

// Before returns a row as the writer of a version found it. It must be Readable at that time, at which others may have
// committed too.
func (t *Table) Before(key base.Key, v base.Version) []byte {
	row := t.stored.Before(key, v)
	if s, ok := t.keyStates.Get(key); ok {
		for i := 0; i < len(s.decided) && s.decided[i].prepared.version.Compare(v) < 0; i++ {
			switch c := s.decided[i]; {
			case i < s.folded:
				row = c.result
			case c.Mode == rpc.Delta:
				row = c.Delta.Apply(row)
			default:
				row = c.Row
			}
		}
	}
	return row
}

func (t *Table) rowAt(s *keyState, at base.Timestamp) (row []byte, written base.Timestamp) {
	seen := len(s.decided)
	for seen > 0 && s.decided[seen-1].prepared.version.Time > at {
		seen--
	}
	folded := min(seen, s.folded)
	switch {
	case folded > 0:
		row = s.decided[folded-1].result
		written = s.decided[folded-1].prepared.version.Time
	case s.loaded && s.written <= at:
		row = s.row
		written = s.written
	default:
		var v base.Version
		row, v = t.stored.Get(s.key, at)
		written = v.Time
	}
	for _, c := range s.decided[folded:seen] {
		written = c.prepared.version.Time
		if c.Mode == rpc.Delta {
			row = c.Delta.Apply(row)
		} else {
			row = c.Row
		}
	}
	return row, written
}

// keysPerLook is how many key states a scan takes from the table at a time. The table may have a million.
const keysPerLook = 64

// Scan calls fn for the rows of a span that is Readable, until it returns false. So that the caller can stop after
// a bounded amount of work, fn is also called with a nil row for the keys that it passes which have no row.
// Keys that are not the member's may be left out, and the caller must pass over those that are not.
func (t *Table) Scan(
	span base.Span, only row.Member, at base.Timestamp, reverse bool,
	fn func(key base.Key, row []byte, written base.Timestamp) bool,
) {
	more := true
	// advance scans storage from where the span begins up to a key, and leaves the span with what follows that.
	advance := func(to base.Key) {
		before := span
		if reverse {
			before.Start = to
			span.End = to
		} else {
			before.End = to
			span.Start = to
		}
		if !before.Empty() {
			t.stored.Scan(before, only, at, reverse, func(key base.Key, row []byte, v base.Version) bool {
				more = fn(key, row, v.Time)
				return more
			})
		}
	}
	for more && !span.Empty() {
		s, found := t.nextStop(span, at, reverse)
		switch {
		case !found && reverse:
			advance(span.Start)
		case !found:
			advance(span.End)
		case reverse:
			advance(s.key.Next())
			span.End = s.key
		default:
			advance(s.key)
			span.Start = s.key.Next()
		}
		// Looking the row up may read storage, which cannot be done in the middle of a scan of it.
		if more && found {
			row, written := t.rowAt(s, at)
			more = fn(s.key, row, written)
		}
	}
}

// nextStop returns the first key state of a span that has a version which storage lacks, or else the last that it had
// time to look at. found is false if storage has everything.
func (t *Table) nextStop(span base.Span, at base.Timestamp, reverse bool) (stop *keyState, found bool) {
	looked := 0
	t.keyStates.each(span, reverse, func(s *keyState) bool {
		looked++
		stop = s
		found = looked == keysPerLook || len(s.decided) > 0 && s.decided[0].prepared.version.Time <= at
		return !found
	})
	return stop, found
}

// newest returns when the last decided write to the key state committed.
func (t *Table) newest(s *keyState) base.Timestamp {
	if n := len(s.decided); n > 0 {
		return s.decided[n-1].prepared.version.Time
	}
	t.load(s)
	return s.written
}

// Unchanged reports whether nothing in the part has been written since its ReadAt.
func (t *Table) Unchanged(part rpc.Footprint) bool {
	for i := range part.Items {
		if it := &part.Items[i]; it.ReadAt != 0 {
			if _, written := t.Get(it.Key, base.MaxTimestamp); written > it.ReadAt {
				return false
			}
		}
	}
	return !t.changed(part.SpanItems)
}

// Meets reports whether the rows of a part that is Readable meet its items' conditions at a timestamp. Items with
// a ReadAt are left to Unchanged, and those with a Digest to Mismatches.
func (t *Table) Meets(part rpc.Footprint, at base.Timestamp) bool {
	for i := range part.Items {
		it := &part.Items[i]
		if it.ReadAt != 0 || it.Digest != "" {
			continue
		}
		stored, _ := t.Get(it.Key, at)
		if it.Absent != (stored == nil) || it.Mode == rpc.Delta && !it.Delta.Fits(stored) {
			return false
		}
	}
	return true
}

// changed reports whether any span has been written since its ReadAt.
func (t *Table) changed(stretches []rpc.SpanItem) bool {
	var run []base.Span // neighbours in order, with one ReadAt, which storage searches together
	for i, stretch := range stretches {
		if stretch.ReadAt == 0 {
			continue
		}
		unchanged := func(s *keyState) bool { return len(s.decided) == 0 || t.newest(s) <= stretch.ReadAt }
		if !t.eachKeyOf(stretch, unchanged) {
			return true
		}
		run = append(run, stretch.Span)
		if i+1 < len(stretches) && continues(stretch, stretches[i+1]) {
			continue
		}
		if t.stored.ChangedAfter(run, stretch.Only, stretch.ReadAt) {
			return true
		}
		run = run[:0]
	}
	return false
}

// continues reports whether storage can search two spans together.
func continues(first, next rpc.SpanItem) bool {
	return next.ReadAt == first.ReadAt && next.Only == first.Only && next.Span.Start >= first.Span.End
}

// eachKeyOf is eachKey for the keys of a span.
func (t *Table) eachKeyOf(stretch rpc.SpanItem, fn func(*keyState) bool) bool {
	return t.eachKey(stretch.Span, func(s *keyState) bool { return !stretch.Only.Holds(s.key) || fn(s) })
}
