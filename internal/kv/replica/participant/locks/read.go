package locks

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// blocksRead reports whether an undecided write may yet commit at or below a timestamp.
func (s *keyState) blocksRead(at base.Timestamp) bool {
	for preparedAt, c := range s.undecided.All() {
		if preparedAt > at {
			break
		}
		if c.Writes() {
			return true
		}
	}
	return false
}

// hasDecided reports whether a write that storage may lack has committed at or below a timestamp.
func (s *keyState) hasDecided(at base.Timestamp) bool {
	return s.decided.Len() > 0 && s.decided.At(0).Time <= at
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

	// From quietFrom on, the table has no write that a read of one span can see, and will get none. It is known once
	// isSurveyed is set. A busy account gets thousands of such keys while a read of its last entries waits.
	quietFrom  base.Key
	isSurveyed bool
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
		surveys := !progress.isSurveyed && len(part.SpanItems) == 1 && len(t.reserving) == 0 && progress.end == ""
		if surveys {
			progress.quietFrom, progress.isSurveyed = left.Start, true
		}
		t.keyStates.each(left, true, func(s *keyState) bool {
			if surveys && (s.blocksRead(at) || s.hasDecided(at)) {
				progress.quietFrom = s.key.Next()
				surveys = false
			}
			if s.blocksRead(at) && stretch.Only.Holds(s.key) {
				blocked = s
			}
			return blocked == nil
		})
		if blocked != nil {
			progress.end = blocked.key.Next()
			return false, blocked.lastBlocker(at)
		}
		progress.passed++
		progress.end = ""
	}
	return true, nil
}

// lastBlocker returns the latest of the records for which blocksRead holds, or nil.
func (s *keyState) lastBlocker(at base.Timestamp) *Prepared {
	for i := s.undecided.Through(at) - 1; i >= 0; i-- {
		if c := s.undecided.At(i).Value; c.Writes() {
			return c.prepared
		}
	}
	return nil
}

// ReadableButForDeletions is Readable for spans whose reader leaves out each key that IsUndecided. It reports whether
// those are all being deleted.
func (t *Table) ReadableButForDeletions(part rpc.Footprint, at base.Timestamp) bool {
	leavesRow := func(c *claim) bool {
		return c.prepared.Time <= at && c.Writes() && (c.Mode != rpc.Write || c.Row != nil)
	}
	onlyDeleted := func(s *keyState) bool { return !s.undecided.Any(leavesRow) }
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
		for i := 0; i < s.decided.Len() && s.decidedAt(i).prepared.version.Compare(v) < 0; i++ {
			switch c := s.decidedAt(i); {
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
	seen := s.decided.Through(at)
	switch {
	case seen > 0:
		t.workOut(s, seen)
		newest := s.decided.At(seen - 1)
		return newest.Value.result, newest.Time
	case s.loaded && s.written.Time <= at:
		return s.row, s.written.Time
	}
	row, v := t.stored.Get(s.key, at)
	return row, v.Time
}

// workOut gives the first so many decided claims their results. Those that are not folded keep them until another
// write lands below, since one slow commit can leave thousands of a hot row's changes unfolded.
func (t *Table) workOut(s *keyState, count int) {
	for ; s.workedOut < count; s.workedOut++ {
		switch c := s.decidedAt(s.workedOut); {
		case c.Mode != rpc.Delta:
			c.result = c.Row
		case s.workedOut > s.folded:
			c.result = c.Delta.Apply(s.decidedAt(s.workedOut - 1).result)
		default:
			t.load(s)
			assert.That(s.written.Compare(c.prepared.version) < 0, "an addition is made to a row that is not older than it")
			c.result = c.Delta.Apply(s.row)
		}
	}
}

// A scan goes through the table in looks, and seeks in storage once for each. A look ends after so many key states,
// as the table may have a million, or once it has found so many rows that storage lacks, as the caller may want few.
// The caller is shown one key in each keysPerReport in any case, so that it can count the work.
const keysPerLook, rowsPerLook, keysPerReport = 512, 24, 64

// tableRow is a row as the table has it.
type tableRow struct {
	key     base.Key
	row     []byte
	written base.Timestamp
}

// Scan calls fn for the rows of a span that is Readable, until it returns false. So that the caller can stop after
// a bounded amount of work, fn is also called with a nil row for the keys that it passes which have no row.
// Keys that are not the member's may be left out, and the caller must pass over those that are not.
func (t *Table) Scan(
	span base.Span, only row.TableFilter, at base.Timestamp, reverse bool,
	fn func(key base.Key, row []byte, written base.Timestamp) bool,
) {
	t.ScanAfter(new(Progress), span, only, at, reverse, fn)
}

// ScanAfter is Scan for what is left of a read that ReadableFrom has let pass, in this table and at this timestamp.
func (t *Table) ScanAfter(
	progress *Progress, span base.Span, only row.TableFilter, at base.Timestamp, reverse bool,
	fn func(key base.Key, row []byte, written base.Timestamp) bool,
) {
	more := true
	var newer []tableRow
	takeNewer := func() {
		more = fn(newer[0].key, newer[0].row, newer[0].written)
		newer = newer[1:]
	}
	merge := func(key base.Key, row []byte, v base.Version) bool {
		for more && len(newer) > 0 && newer[0].key != key && (newer[0].key < key) != reverse {
			takeNewer()
		}
		if more && len(newer) > 0 && newer[0].key == key {
			takeNewer()
		} else if more {
			more = fn(key, row, v.Time)
		}
		return more
	}
	for more && !span.Empty() {
		var looked base.Span
		newer, looked, span = t.look(progress, span, at, reverse)
		t.stored.Scan(looked, only, at, reverse, merge)
		for more && len(newer) > 0 {
			takeNewer()
		}
	}
}

// look returns, for the beginning of a span, the rows that storage may lack. If it leaves a rest, the last key that it
// has looked at is among them. They are looked up now, as that may read storage, which a scan of it cannot do midway.
func (t *Table) look(
	progress *Progress, span base.Span, at base.Timestamp, reverse bool,
) (rows []tableRow, looked, rest base.Span) {
	busy := span
	if progress.isSurveyed {
		busy.End = min(busy.End, progress.quietFrom)
	}
	if busy.Empty() {
		return nil, span, base.Span{}
	}
	keys := 0
	stopped := false
	t.keyStates.each(busy, reverse, func(s *keyState) bool {
		keys++
		if keys%keysPerReport == 0 || s.hasDecided(at) {
			row, written := t.rowAt(s, at)
			rows = append(rows, tableRow{s.key, row, written})
			stopped = keys >= keysPerLook || len(rows) == rowsPerLook
		}
		return !stopped
	})
	if !stopped {
		return rows, span, base.Span{}
	}
	last := rows[len(rows)-1].key
	if reverse {
		return rows, base.Span{Start: last, End: span.End}, base.Span{Start: span.Start, End: last}
	}
	next := last.Next()
	return rows, base.Span{Start: span.Start, End: next}, base.Span{Start: next, End: span.End}
}

// newest returns when the last decided write to the key state committed.
func (t *Table) newest(s *keyState) base.Timestamp {
	if n := s.decided.Len(); n > 0 {
		return s.decided.At(n - 1).Time
	}
	t.load(s)
	return s.written.Time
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
		unchanged := func(s *keyState) bool { return s.decided.Len() == 0 || t.newest(s) <= stretch.ReadAt }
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
