package mvcc

import (
	"bytes"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
)

// Reader reads rows. It sees at least the batches that were committed before it was made or last
// refreshed, and each call sees a batch whole or not at all.
//
// It keeps one iterator for many calls, which holds on to arenas and files. So refresh a reader
// now and then, even when it is idle.
type Reader struct {
	store   *Store
	it      *iterator // nil until needed, and while a call has it
	view    *view     // the iterator's
	bounded bool
	key     []byte
}

// NewReader returns a reader, which must be closed.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// Refresh makes later calls see every batch committed so far. It is cheap.
func (r *Reader) Refresh() {
	if r.view != r.store.view.Load() {
		r.Close()
	}
}

// Close lets go of the iterator.
func (r *Reader) Close() {
	if r.it != nil {
		_ = r.it.Close() // the call that met an error has returned it
		r.it = nil
	}
	r.view = nil
}

// open readies the iterator for a seek. A new one must open a file in each sorted run, but commits change no file.
func (r *Reader) open() (err error) {
	if r.it != nil {
		r.it.catchUp()
		return nil
	}
	r.bounded = false
	r.it, r.view, err = r.store.newIterator(new(pebble.IterOptions))
	return err
}

// seek finds a row's newest version with Time <= at.
func (r *Reader) seek(key base.Key, at base.Timestamp, seek func(*iterator, []byte) bool) (bool, error) {
	r.key = appendSeek(appendPrefix(r.key[:0], key), at)
	if err := r.open(); err != nil {
		return false, err
	}
	if r.bounded {
		r.it.SetBounds(nil, nil)
		r.bounded = false
	}
	return seek(r.it, r.key), r.it.Error()
}

// Get returns a copy of a row's newest version with Time <= at. For a deletion the row is nil; if
// there is no such version, the version is zero too.
func (r *Reader) Get(key base.Key, at base.Timestamp) (row []byte, v base.Version, err error) {
	if found, err := r.seek(key, at, (*iterator).seekNewest); !found {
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
	found, err := r.seek(key, v.Time, (*iterator).SeekPrefixGE)
	for found && versionOf(r.it.Key()).Compare(v) >= 0 {
		found = r.it.Next()
		err = r.it.Error()
	}
	if !found || deleted(r.it.Key()) {
		return nil, err
	}
	return copyValue(r.it)
}

// HasVersion reports whether any of a key's versions from a timestamp on passes a test.
func (r *Reader) HasVersion(key base.Key, from base.Timestamp, passes func(base.Version) bool) (bool, error) {
	found, err := r.seek(key, base.MaxTimestamp, (*iterator).SeekPrefixGE)
	for found && versionOf(r.it.Key()).Time >= from {
		if passes(versionOf(r.it.Key())) {
			return true, nil
		}
		found = r.it.Next()
		err = r.it.Error()
	}
	return false, err
}

// within lends the iterator to walk, bounded to a span. Meanwhile the reader has none, so that walk
// may call the reader again.
func (r *Reader) within(span base.Span, walk func(*iterator)) error {
	if span.Empty() {
		return nil
	}
	if err := r.open(); err != nil {
		return err
	}
	it := r.it
	view := r.view
	r.it = nil
	it.SetBounds(bounds(span))
	walk(it)
	// If the view has changed, walk may have called Refresh, which could not reach this iterator.
	if it.Error() != nil || r.it != nil || view != r.store.view.Load() {
		return it.Close()
	}
	r.it = it
	r.view = view
	r.bounded = true
	return nil
}

// Scan calls fn with a copy of each row in a span that exists at a timestamp, until fn returns false.
func (r *Reader) Scan(span base.Span, at base.Timestamp, reverse bool, fn func(key base.Key, row []byte, v base.Version) bool) error {
	return r.Walk(span, at, reverse, func(key base.Key, row []byte, v base.Version) bool {
		return row == nil || fn(key, row, v)
	})
}

// visitor takes a key, its row and that row's version, and reports whether to go on.
type visitor = func(base.Key, []byte, base.Version) bool

// Walk is Scan, but also calls fn with a nil row for each key that it passes over, because that was deleted or not
// yet written at the timestamp. There may be millions in a row, and the caller can stop among them.
func (r *Reader) Walk(span base.Span, at base.Timestamp, reverse bool, fn visitor) error {
	return r.within(span, func(it *iterator) {
		if reverse {
			walkBackward(it, at, fn)
			return
		}
		var scratch []byte
		for ok := it.First(); ok; {
			ok = visitAt(it, at, &scratch, fn)
		}
	})
}

// Filter picks one table's keys out of a span in which several are interleaved. It must not keep the keys it is given.
type Filter interface {
	Holds(key base.Key) bool
	// AppendNextHeld appends a key above one that it does not hold, such that it holds none between the two.
	AppendNextHeld(buf []byte, key base.Key) []byte
}

// stepsBeforeSkip is how many keys of other tables WalkOnly steps over in a row, before it seeks past the rest.
const stepsBeforeSkip = 3

// WalkOnly is a forward Walk that passes over the keys which a filter does not hold, without copying them. So that the
// caller can bound its work, fn is called with a nil row for each such key from which the walk seeks.
func (r *Reader) WalkOnly(span base.Span, at base.Timestamp, only Filter, fn visitor) error {
	var target []byte
	return r.within(span, func(it *iterator) {
		passed := 0 // keys of other tables, since the last that the filter held
		for ok := it.First(); ok; {
			prefix := prefixOf(it.Key())
			key := base.Key(unsafe.String(&prefix[0], len(prefix)-1)) // valid until the iterator moves
			switch {
			case only.Holds(key):
				passed = 0
				ok = visitAt(it, at, &target, fn)
			case passed < stepsBeforeSkip:
				passed++
				ok = it.NextPrefix()
			default:
				target = append(only.AppendNextHeld(target[:0], key), isBare)
				ok = fn(keyOf(prefix), nil, base.Version{}) && it.SeekGE(target)
			}
		}
	})
}

// visitAt calls fn for the key whose newest version the iterator is at, and moves to the next key. It reports whether
// there is one, and fn wants it.
func visitAt(it *iterator, at base.Timestamp, scratch *[]byte, fn visitor) bool {
	if timeOf(it.Key()) > at {
		*scratch = appendSeek(append((*scratch)[:0], prefixOf(it.Key())...), at)
		if !it.SeekGE(*scratch) {
			return false
		}
		if prefix := prefixOf(*scratch); !bytes.Equal(prefixOf(it.Key()), prefix) {
			return fn(keyOf(prefix), nil, base.Version{})
		}
	}
	row, v, ok := current(it)
	return ok && fn(keyOf(it.Key()), row, v) && it.NextPrefix()
}

// current returns a copy of the iterator's row, which is nil for a deletion. If that fails, the iterator has the error.
func current(it *iterator) (row []byte, v base.Version, ok bool) {
	if deleted(it.Key()) {
		return nil, versionOf(it.Key()), true
	}
	row, err := copyValue(it)
	return row, versionOf(it.Key()), err == nil
}

// scanForward visits each key. If that has a version with Time <= at, visible is true, and the iterator is at the
// newest such version.
func scanForward(it *iterator, at base.Timestamp, visit func(prefix []byte, visible bool) bool) {
	var target []byte
	for ok := it.First(); ok; {
		if timeOf(it.Key()) <= at {
			ok = visit(prefixOf(it.Key()), true) && it.NextPrefix()
			continue
		}
		target = appendSeek(append(target[:0], prefixOf(it.Key())...), at)
		ok = it.SeekGE(target)
		if prefix := prefixOf(target); ok && !bytes.Equal(prefixOf(it.Key()), prefix) {
			ok = visit(prefix, false)
		}
	}
}

// stepsBeforeSeek is how many versions of one key a backward walk steps through. The two seeks that pass
// the rest cost more than that. A large version counts as a step for each bytesPerStep.
const stepsBeforeSeek, bytesPerStep = 16, 256

// walkBackward is Walk from the last key. Going back it meets a key's oldest version first, so it knows the right one
// only once it has passed that.
func walkBackward(it *iterator, at base.Timestamp, fn visitor) {
	var prefix []byte
	for valid := it.Last(); valid; {
		prefix = append(prefix[:0], prefixOf(it.Key())...)
		atKey := func() bool { return valid && bytes.Equal(prefixOf(it.Key()), prefix) }
		var row []byte
		var v base.Version
		for steps := 0; steps < stepsBeforeSeek && atKey() && timeOf(it.Key()) <= at; steps++ {
			row, v, valid = current(it)
			valid = valid && it.Prev()
			steps += len(row) / bytesPerStep
		}
		if atKey() {
			if timeOf(it.Key()) <= at {
				valid = it.SeekGE(appendSeek(prefix, at))
				if valid {
					row, v, valid = current(it)
				}
			}
			valid = valid && it.SeekLT(prefix)
		}
		if it.Error() != nil || !fn(keyOf(prefix), row, v) {
			return
		}
	}
}
