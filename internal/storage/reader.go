package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
)

// Reader reads rows. It sees at least the batches that were committed before it was made or last
// refreshed, and each call sees a batch whole or not at all.
//
// It keeps one iterator for many calls, which holds on to memtables and files. So refresh a reader
// now and then, even when it is idle.
type Reader struct {
	store   *Store
	it      *pebble.Iterator // nil until needed, and while a call has it
	changes uint64           // the store's count before it was made
	bounded bool
	key     []byte
}

// NewReader returns a reader, which must be closed.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// Refresh makes later calls see every batch committed so far. It is cheap.
func (r *Reader) Refresh() {
	if r.changes != r.store.changes.Load() {
		r.Close()
	}
}

// Close lets go of the iterator.
func (r *Reader) Close() {
	if r.it != nil {
		_ = r.it.Close() // the call that met an error has returned it
		r.it = nil
	}
}

func (r *Reader) open() (err error) {
	if r.it == nil {
		r.changes, r.bounded = r.store.changes.Load(), false
		r.it, err = r.store.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	}
	return err
}

// seek finds a row's newest version with Time <= at.
func (r *Reader) seek(key base.Key, at base.Timestamp) (bool, error) {
	if err := r.open(); err != nil {
		return false, err
	}
	if r.bounded {
		r.it.SetBounds(nil, nil)
		r.bounded = false
	}
	r.key = appendSeek(appendPrefix(r.key[:0], key), at)
	return r.it.SeekPrefixGE(r.key), r.it.Error()
}

// Get returns a copy of a row's newest version with Time <= at. For a deletion the row is nil; if
// there is no such version, the version is zero too.
func (r *Reader) Get(key base.Key, at base.Timestamp) (row []byte, v base.Version, err error) {
	if found, err := r.seek(key, at); !found {
		return nil, base.Version{}, err
	}
	if !deleted(r.it.Key()) {
		if row, err = copyValue(r.it); err != nil {
			return nil, base.Version{}, err
		}
	}
	return row, versionOf(r.it.Key()), nil
}

// Before returns a copy of a row as its versions below v leave it.
func (r *Reader) Before(key base.Key, v base.Version) ([]byte, error) {
	found, err := r.seek(key, v.Time)
	for found && versionOf(r.it.Key()).Compare(v) >= 0 {
		found, err = r.it.Next(), r.it.Error()
	}
	if !found || deleted(r.it.Key()) {
		return nil, err
	}
	return copyValue(r.it)
}

// within lends the iterator to walk, bounded to a span. Meanwhile the reader has none, so that walk
// may call the reader again.
func (r *Reader) within(span base.Span, walk func(*pebble.Iterator)) error {
	if span.Empty() {
		return nil
	}
	if err := r.open(); err != nil {
		return err
	}
	it, changes := r.it, r.changes
	r.it = nil
	it.SetBounds(bounds(span))
	walk(it)
	// If the store has changed, walk may have called Refresh, which could not reach this iterator.
	if it.Error() != nil || r.it != nil || changes != r.store.changes.Load() {
		return it.Close()
	}
	r.it, r.changes, r.bounded = it, changes, true
	return nil
}

// Scan calls fn with a copy of each row in a span that exists at a timestamp, until fn returns false.
func (r *Reader) Scan(span base.Span, at base.Timestamp, reverse bool, fn func(key base.Key, row []byte, v base.Version) bool) error {
	visit := func(it *pebble.Iterator) bool {
		if deleted(it.Key()) {
			return true
		}
		row, err := copyValue(it)
		return err == nil && fn(keyOf(it.Key()), row, versionOf(it.Key()))
	}
	return r.within(span, func(it *pebble.Iterator) {
		if reverse {
			scanBackward(it, at, visit)
		} else {
			scanForward(it, at, visit)
		}
	})
}

// scanForward visits each row's newest version with Time <= at.
func scanForward(it *pebble.Iterator, at base.Timestamp, visit func(*pebble.Iterator) bool) {
	var target []byte
	for ok := it.First(); ok; {
		if timeOf(it.Key()) > at {
			target = appendSeek(append(target[:0], prefixOf(it.Key())...), at)
			ok = it.SeekGE(target)
		} else {
			ok = visit(it) && it.NextPrefix()
		}
	}
}

// scanBackward does the same from the last row. Going back it meets a row's oldest version first,
// so it has to seek to the right one, and then seek again to get past the newer ones.
func scanBackward(it *pebble.Iterator, at base.Timestamp, visit func(*pebble.Iterator) bool) {
	var target []byte
	for ok := it.Last(); ok; {
		target = append(target[:0], prefixOf(it.Key())...)
		n := len(target)
		if timeOf(it.Key()) <= at {
			target = appendSeek(target, at)
			if !it.SeekGE(target) || !visit(it) || !it.Prev() {
				return
			}
			if !bytes.Equal(prefixOf(it.Key()), target[:n]) {
				continue
			}
		}
		ok = it.SeekLT(target[:n])
	}
}

// ChangedAfter reports whether a span has any version, a deletion too, with Time > t.
func (r *Reader) ChangedAfter(span base.Span, t base.Timestamp) (changed bool, err error) {
	if n := len(span.Start); len(span.End) == n+1 && span.End[n] == 0 && span.End[:n] == span.Start {
		found, err := r.seek(span.Start, base.MaxTimestamp) // one row: the Bloom filters can answer
		return found && timeOf(r.it.Key()) > t, err
	}
	err = r.within(span, func(it *pebble.Iterator) {
		for ok := it.First(); ok && !changed; ok = !changed && it.NextPrefix() {
			changed = timeOf(it.Key()) > t
		}
	})
	return changed, err
}
