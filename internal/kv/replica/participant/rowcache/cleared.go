package rowcache

// A poll of an outbox asks for the first rows of a table whose older rows have all been deleted, and the store steps over
// each deletion until it has been collected. So a range remembers the long runs of deleted keys that its scans have
// passed, and later scans leap over them. A write divides the run that it falls in.

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/base/probe"
	"regionfast/internal/kv/replica/participant/locks"
	"regionfast/internal/kv/row"
)

const (
	// leastCleared is how many deleted keys in a row are worth remembering. The simulator's tables have few keys.
	leastCleared, leastClearedChecked = 64, 2
	// mostCleared is how many runs a range remembers: the longest.
	mostCleared = 16
)

// cleared is a span in which a table has no row at any timestamp from one on.
type cleared struct {
	base.Span
	only  row.TableFilter
	since base.Timestamp
	keys  int // about how many it has
}

// walk is the state of the scan under way. A cache has one, so that a scan allocates nothing.
type walk struct {
	visit   locks.Visitor // take, bound to the walk
	fn      locks.Visitor
	reverse bool
	least   int
	more    bool
	edge    base.Key // the last key that had a row, or that fn has stopped at; else empty
	run     cleared  // since the edge; its span is the piece's
	found   []cleared
}

// Scan leaves out keys that it knows to be deleted, unless it is asked for the newest versions.
func (r *Range) Scan(span base.Span, only row.TableFilter, at base.Timestamp, reverse bool, fn locks.Visitor) {
	if at == base.MaxTimestamp || r.cache.Bytes == 0 {
		r.cache.store.Scan(span, only, at, reverse, fn)
		return
	}
	if r.descriptor != r.state.Descriptor {
		r.forget()
	}
	for more := true; more && !span.Empty(); {
		piece, leap, rest := r.divideAtCleared(span, only, at, reverse)
		more = piece.Empty() || r.scanAndLearn(piece, only, at, reverse, fn)
		if more && !leap.Empty() {
			probe.Hit("a scan leaps over deleted keys")
			r.cache.checkCleared(leap, only, at)
		}
		span = rest
	}
}

// divideAtCleared returns the parts of a span before, in and after the first run that a scan of it may leap over.
func (r *Range) divideAtCleared(
	span base.Span, only row.TableFilter, at base.Timestamp, reverse bool,
) (before, in, after base.Span) {
	for _, c := range r.cleared {
		if c.only != only || c.since > at || !c.Overlaps(span) {
			continue
		}
		if part := c.Intersect(span); in.Empty() || !reverse && part.Start < in.Start || reverse && part.End > in.End {
			in = part
		}
	}
	if in.Empty() {
		return span, in, in
	}
	before, after = base.Span{Start: span.Start, End: in.Start}, base.Span{Start: in.End, End: span.End}
	if reverse {
		return after, in, before
	}
	return before, in, after
}

// scanAndLearn reports whether fn wants more.
func (r *Range) scanAndLearn(
	piece base.Span, only row.TableFilter, at base.Timestamp, reverse bool, fn locks.Visitor,
) bool {
	c := r.cache
	w := &c.walk
	assert.That(w.fn == nil, "a scan has begun amid another")
	if w.visit == nil {
		w.visit = w.take
	}
	*w = walk{visit: w.visit, fn: fn, reverse: reverse, least: leastCleared, more: true, run: cleared{Span: piece, only: only}}
	if c.Checked {
		w.least = leastClearedChecked
	}
	c.store.Scan(piece, only, at, reverse, w.visit)
	w.fn = nil
	if w.more {
		w.endRun("")
	}
	for _, run := range w.found {
		if !c.store.ChangedAfter([]base.Span{run.Span}, only, at) { // the scan has seen nothing of later versions
			r.remember(run)
		}
	}
	return w.more
}

func (w *walk) take(key base.Key, stored []byte, v base.Version) bool {
	w.more = w.fn(key, stored, v)
	switch {
	case stored == nil && w.more:
		w.run.since = max(w.run.since, v.Time)
		if v.Time != 0 {
			w.run.keys++
		}
	case stored == nil: // the next slice of the scan begins after it
		w.run.since = max(w.run.since, v.Time)
		if w.reverse {
			w.run.Start = key
		} else {
			w.run.End = key.Next()
		}
		w.endRun("")
	default:
		w.endRun(key)
	}
	return w.more
}

// endRun ends the run at a key that has a row, or with no key at the end of its span.
func (w *walk) endRun(key base.Key) {
	if run := w.run; run.keys >= w.least && len(w.found) < mostCleared {
		low, high := w.edge, key
		if w.reverse {
			low, high = key, w.edge
		}
		if low != "" {
			run.Start = low.Next()
		}
		run.End = cmp.Or(high, run.End)
		w.found = append(w.found, run)
	}
	w.edge = key
	w.run.since, w.run.keys = 0, 0
}

// remember joins a run to those that it touches.
func (r *Range) remember(run cleared) {
	r.cleared = slices.DeleteFunc(r.cleared, func(c cleared) bool {
		touches := c.only == run.only && c.Start <= run.End && run.Start <= c.End
		if touches {
			run.Span = base.Span{Start: min(c.Start, run.Start), End: max(c.End, run.End)}
			run.since = max(c.since, run.since)
			run.keys += c.keys
		}
		return touches
	})
	r.addCleared(run)
}

func (r *Range) addCleared(run cleared) {
	run.Start, run.End = base.Key([]byte(run.Start)), base.Key([]byte(run.End)) // so that it keeps no message alive
	r.cleared = append(r.cleared, run)
	if len(r.cleared) > mostCleared {
		slices.SortStableFunc(r.cleared, func(a, b cleared) int { return cmp.Compare(b.keys, a.keys) })
		r.cleared = r.cleared[:mostCleared]
	}
}

// divideCleared takes a key that has been written out of the runs.
func (r *Range) divideCleared(key base.Key) {
	for {
		i := slices.IndexFunc(r.cleared, func(c cleared) bool { return c.Contains(key) && c.only.Holds(key) })
		if i < 0 {
			return
		}
		whole := r.cleared[i]
		r.cleared = slices.Delete(r.cleared, i, i+1)
		// New rows mostly come in rising order, and so beyond the deleted ones.
		r.addCleared(cleared{base.Span{Start: whole.Start, End: key}, whole.only, whole.since, whole.keys})
		r.addCleared(cleared{base.Span{Start: key.Next(), End: whole.End}, whole.only, whole.since, whole.keys / 2})
		r.cleared = slices.DeleteFunc(r.cleared, func(c cleared) bool { return c.Empty() || c.keys == 0 })
	}
}

func (c *Cache) checkCleared(span base.Span, only row.TableFilter, at base.Timestamp) {
	if c.Checked {
		c.store.Scan(span, only, at, false, func(key base.Key, stored []byte, _ base.Version) bool {
			assert.That(stored == nil || !only.Holds(key), "the cache takes %q for deleted at %v", key, at)
			return true
		})
	}
}
