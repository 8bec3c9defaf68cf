package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/assert"
)

// iterator shows the arenas laid over the files, as one list of stored keys. Its methods are those of Pebble's.
//
// A write in a layer hides the same key in the older layers and in the files, and a clear hides a span there. So it
// does no harm if the files have some of the layers already.
type iterator struct {
	files    fileIterator
	filesKey []byte   // nil if the files have no more
	cursors  []cursor // the newest first

	lower, upper []byte
	rowEnd       []byte // after SeekPrefixGE, the key above that row; otherwise empty
	backward     bool

	key     []byte // nil unless it is valid
	source  int    // which cursor has the key; their number stands for the files
	scratch []byte
}

// newIterator returns an iterator of all that has been committed, and the view that it is of.
func (s *Store) newIterator(opts *pebble.IterOptions) (*iterator, *view, error) {
	v, layers := s.holdView()
	defer release(v.files, layers)
	return overlay(v.files, layers, opts), v, nil
}

func release(files *fileSet, layers []layer) {
	files.release()
	for _, l := range layers {
		l.release()
	}
}

// overlay holds some files and layers until the iterator is closed.
func overlay(files *fileSet, layers []layer, opts *pebble.IterOptions) *iterator {
	return overlaySpaces(files, files.spaces, layers, opts)
}

// overlaySpaces is overlay for only some of the files' keyspaces.
func overlaySpaces(files *fileSet, spaces []keyspace, layers []layer, opts *pebble.IterOptions) *iterator {
	it := &iterator{
		files: files.newIterator(spaces, opts), cursors: make([]cursor, len(layers)),
		lower: opts.LowerBound, upper: opts.UpperBound,
	}
	for i, l := range layers {
		l.hold()
		it.cursors[i].layer = l
	}
	return it
}

// Clone returns an iterator of the same state, with other options.
func (it *iterator) Clone(opts *pebble.IterOptions) *iterator {
	layers := make([]layer, len(it.cursors))
	for i := range layers {
		layers[i] = it.cursors[i].layer
	}
	return overlay(it.files.set, layers, opts)
}

// catchUp shows what its arenas have taken since. A seek must follow.
func (it *iterator) catchUp() {
	if len(it.cursors) > 0 { // only the newest takes writes
		it.cursors[0].layer = it.cursors[0].now()
	}
}

// Close returns the iterator's error.
func (it *iterator) Close() error {
	for i := range it.cursors {
		it.cursors[i].release()
	}
	it.cursors, it.key = nil, nil
	return it.files.Close()
}

// SetBounds keeps the slices that it is given. A seek must follow.
func (it *iterator) SetBounds(lower, upper []byte) {
	it.files.SetBounds(lower, upper)
	it.lower, it.upper, it.key = lower, upper, nil
}

func (it *iterator) Valid() bool  { return it.key != nil }
func (it *iterator) Error() error { return it.files.Error() }

// Key is valid until the iterator moves, and so is a value.
func (it *iterator) Key() []byte { return it.key }

func (it *iterator) inFiles() bool { return it.source == len(it.cursors) }

func (it *iterator) ValueAndErr() ([]byte, error) {
	if it.inFiles() {
		return it.files.ValueAndErr()
	}
	return it.cursors[it.source].entry().value(), nil
}

// ValueLen reads no value.
func (it *iterator) ValueLen() int {
	if it.inFiles() {
		return it.files.ValueLen()
	}
	return len(it.cursors[it.source].entry().value())
}

func (it *iterator) First() bool {
	it.seekCursorsGE(it.lower, it.upper)
	return it.settle(it.files.First())
}

// Last needs an upper bound.
func (it *iterator) Last() bool {
	assert.That(it.upper != nil, "the last key of an iterator without bounds is sought")
	it.seekCursorsLT(it.upper)
	return it.settle(it.files.Last())
}

func (it *iterator) SeekGE(key []byte) bool {
	it.seekCursorsGE(key, it.upper)
	return it.settle(it.files.SeekGE(key))
}

// SeekPrefixGE shows only the key's own row, until the next seek. The iterator must have no bounds.
func (it *iterator) SeekPrefixGE(key []byte) bool {
	end := append(append(it.rowEnd[:0], prefixOf(key)...), isBare)
	it.seekCursorsGE(key, end)
	it.rowEnd = end
	return it.settle(it.files.SeekPrefixGE(key))
}

// seekNewest is SeekPrefixGE for a caller that will not step on. It skips the runs that have only older versions than one
// that it has found, unless that turns out to have been removed.
func (it *iterator) seekNewest(key []byte) bool {
	it.files.skipsOlder, it.files.skippedBelow = true, 0
	found := it.SeekPrefixGE(key)
	it.files.skipsOlder = false
	if skipped := it.files.skippedBelow; skipped == 0 || found && reaches(it.key, skipped) {
		return found
	}
	return it.SeekPrefixGE(key)
}

func (it *iterator) SeekLT(key []byte) bool {
	it.seekCursorsLT(key)
	return it.settle(it.files.SeekLT(key))
}

func (it *iterator) seekCursorsGE(key, upper []byte) {
	it.backward, it.rowEnd = false, it.rowEnd[:0]
	if it.lower != nil && compare(key, it.lower) < 0 {
		key = it.lower
	}
	for i := range it.cursors {
		it.cursors[i].bound(key, upper)
		it.cursors[i].seekGE(key)
	}
}

func (it *iterator) seekCursorsLT(key []byte) {
	it.backward, it.rowEnd = true, it.rowEnd[:0]
	if it.upper != nil && compare(key, it.upper) > 0 {
		key = it.upper
	}
	for i := range it.cursors {
		it.cursors[i].bound(it.lower, key)
		it.cursors[i].seekLT(key)
	}
}

func (it *iterator) Next() bool { return it.faceForward() && it.settle(it.step()) }

func (it *iterator) Prev() bool {
	if it.key == nil {
		return false
	}
	if !it.backward {
		return it.SeekLT(it.copyKey())
	}
	return it.settle(it.step())
}

// NextPrefix moves to the next row.
func (it *iterator) NextPrefix() bool {
	if !it.faceForward() {
		return false
	}
	prefix := prefixOf(it.key)
	inRow := func(key []byte) bool { return key != nil && bytes.Equal(prefixOf(key), prefix) }
	for i := range it.cursors {
		c := &it.cursors[i]
		if !inRow(c.key) {
			continue
		}
		c.next()
		if inRow(c.key) {
			it.scratch = append(append(it.scratch[:0], prefix...), isBare)
			c.seekGE(it.scratch)
		}
	}
	if it.inFiles() || inRow(it.filesKey) {
		return it.settle(it.files.NextPrefix())
	}
	return it.settle(it.filesKey != nil)
}

// faceForward reports whether the iterator is valid, and if so has all its sources at or above its key.
func (it *iterator) faceForward() bool {
	return it.key != nil && (!it.backward || it.SeekGE(it.copyKey()))
}

func (it *iterator) copyKey() []byte {
	it.scratch = append(it.scratch[:0], it.key...)
	return it.scratch
}

// step moves on each source that is at the key, and reports whether the files have more.
func (it *iterator) step() bool {
	for i := it.source; i < len(it.cursors); i++ {
		c := &it.cursors[i]
		switch {
		case !bytes.Equal(c.key, it.key):
		case it.backward:
			c.prev()
		default:
			c.next()
		}
	}
	if !it.inFiles() && !bytes.Equal(it.filesKey, it.key) {
		return it.filesKey != nil
	}
	return it.files.Next()
}

// settle moves to the nearest key of any source that is neither deleted nor cleared.
func (it *iterator) settle(filesHaveMore bool) bool {
	for {
		it.key, it.filesKey = nil, nil
		if filesHaveMore {
			it.filesKey = it.files.Key()
		} else if it.files.Error() != nil {
			return false
		}
		it.pickNearest()
		if it.key == nil {
			return false
		}
		if span := it.clearedByNewer(); span != nil {
			filesHaveMore = it.skip(span)
		} else if !it.inFiles() && it.cursors[it.source].removed() {
			filesHaveMore = it.step()
		} else {
			return true
		}
	}
}

// pickNearest takes the newest of the sources that have the nearest key.
func (it *iterator) pickNearest() {
	it.key, it.source = it.filesKey, len(it.cursors)
	for i := len(it.cursors) - 1; i >= 0; i-- {
		key := it.cursors[i].key
		if key == nil {
			continue
		}
		if it.key != nil {
			if order := compare(key, it.key); order != 0 && order > 0 != it.backward {
				continue
			}
		}
		it.key, it.source = key, i
	}
}

func (it *iterator) clearedByNewer() *clearedSpan {
	for i := range it.source {
		if span := it.cursors[i].clearedInBounds.covering(it.key); span != nil {
			return span
		}
	}
	return nil
}

// skip moves the key's source past a span, and reports whether the files have more.
func (it *iterator) skip(span *clearedSpan) bool {
	switch {
	case !it.inFiles() && it.backward:
		it.cursors[it.source].seekLT(span.start)
	case !it.inFiles():
		it.cursors[it.source].seekGE(span.end)
	case it.backward:
		return it.files.SeekLT(span.start)
	case len(it.rowEnd) > 0:
		return compare(span.end, it.rowEnd) < 0 && it.files.SeekPrefixGE(span.end)
	default:
		return it.files.SeekGE(span.end)
	}
	return it.filesKey != nil
}
