package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// fileStream reads a set's files once, in order, as a merge does. That takes half the time of Pebble's iterators, reads
// the disk in large pieces, and leaves the block cache to the rows that clients use.
type fileStream struct {
	inputs []*input
	order  []*input // those that have more: the nearest first, and then the newest

	showsRemovals bool
}

func newFileStream(set *fileSet, keys keyRange) *fileStream {
	f := newRunStream(set, keys)
	f.showsRemovals = false
	f.include(set, bottom, keys)
	f.skipRemoved()
	return f
}

// newRunStream leaves the bottom out, and so shows the removals too.
func newRunStream(set *fileSet, keys keyRange) *fileStream {
	f := &fileStream{showsRemovals: true}
	for _, space := range set.spaces[:len(set.spaces)-1] {
		f.include(set, space, keys)
	}
	return f
}

func (f *fileStream) include(set *fileSet, space keyspace, keys keyRange) {
	in := set.store.newInput(set, set.levels, space, keys)
	f.inputs = append(f.inputs, in)
	f.order = advance(slices.Insert(f.order, 0, in))
}

// key returns nil at the end, and after an error.
func (f *fileStream) key() []byte {
	if len(f.order) == 0 {
		return nil
	}
	return f.order[0].key
}

func (f *fileStream) next() {
	f.pass()
	f.skipRemoved()
}

// pass moves on each input that is at the key.
func (f *fileStream) pass() {
	for len(f.order) > 1 && bytes.Equal(f.order[1].key, f.order[0].key) {
		f.order[0], f.order[1] = f.order[1], f.order[0]
		f.order = advance(f.order)
	}
	f.order = advance(f.order)
}

func (f *fileStream) skipRemoved() {
	for !f.showsRemovals && len(f.order) > 0 && f.order[0].kind == isRemoval {
		f.pass()
	}
}

// err tells whether an input has ended early.
func (f *fileStream) err() (err error) {
	for _, in := range f.inputs {
		err = cmp.Or(err, in.err)
		if in.rest != nil {
			err = cmp.Or(err, in.rest.Error())
		}
	}
	return err
}

// streamedKeys lays arenas that remove nothing over a fileStream. Its methods are those of an iterator.
type streamedKeys struct {
	files  *fileStream
	arenas *iterator
	order  int // of the files' key and the arenas'
	row    []byte
}

func (s *streamedKeys) First() bool {
	s.arenas.First()
	return s.settle()
}

func (s *streamedKeys) Next() bool {
	if s.order <= 0 {
		s.files.next()
	}
	if s.order >= 0 {
		s.arenas.Next()
	}
	return s.settle()
}

func (s *streamedKeys) NextPrefix() bool {
	s.row = append(s.row[:0], prefixOf(s.Key())...)
	for s.Next() {
		if !bytes.Equal(prefixOf(s.Key()), s.row) {
			return true
		}
	}
	return false
}

func (s *streamedKeys) settle() bool {
	switch inFiles := s.files.key(); {
	case !s.arenas.Valid():
		s.order = -1
		return inFiles != nil
	case inFiles == nil:
		s.order = 1
	default:
		s.order = compare(inFiles, s.arenas.Key())
	}
	return true
}

func (s *streamedKeys) Key() []byte {
	if s.order < 0 {
		return s.files.key()
	}
	return s.arenas.Key()
}

func (s *streamedKeys) ValueAndErr() ([]byte, error) {
	if s.order < 0 {
		return s.files.order[0].value, nil
	}
	return s.arenas.ValueAndErr()
}

func (s *streamedKeys) isRemoval() bool { return s.order < 0 && s.files.order[0].kind == isRemoval }

// onlyAdds reports whether a snapshot's arenas hide nothing that its files have.
func (s *snapshot) onlyAdds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	removes := errors.New("it removes a key")
	return !slices.ContainsFunc(s.layers, func(l layer) bool {
		return len(l.cleared.overlapping(s.lower, s.upper)) > 0 || l.each(s.lower, s.upper, func(e entry) error {
			if e.kind() == deleteEntry {
				return removes
			}
			return nil
		}) != nil
	})
}
