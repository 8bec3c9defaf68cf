package buffer

import (
	"iter"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// WrittenSince reports whether a key has been written since a savepoint.
func (s *Set) WrittenSince(since kv.Savepoint, key base.Key) bool {
	e, ok := s.entries.Get(key)
	return ok && e.after > since
}

// Writes yields the keys of the writes so far, in order.
func (s *Set) Writes() iter.Seq2[kv.Savepoint, base.Key] {
	return func(yield func(kv.Savepoint, base.Key) bool) {
		for i, u := range s.undo {
			if !yield(kv.Savepoint(i), u.entry.Key) {
				return
			}
		}
	}
}

// Hide takes the writes since a savepoint out of sight. It is RollbackTo, except that each write takes the place in the
// undo log of the one that it had replaced, from where show brings it back. That returns disagreement if a
// row that was read meanwhile does not fit its change.
func (s *Set) Hide(since kv.Savepoint, disagreement error) (show func() error) {
	from, to := min(int(since), len(s.undo)), len(s.undo)
	for i := range slices.Backward(s.undo[from:to]) {
		s.undo[from+i].swap()
	}
	for _, u := range s.undo[from:to] {
		u.entry.MaterializeDelta()
	}
	s.hiding++
	return func() (err error) {
		s.hiding--
		for i := from; i < to; i++ {
			s.undo[i].swap()
		}
		for _, u := range s.undo[from:to] {
			if e := u.entry; e.Delta != nil && e.Known() && !e.Agrees(e.Stored) {
				err = disagreement // the row was read at a snapshot at which the change could not have been made
			} else {
				e.MaterializeDelta()
			}
		}
		return err
	}
}

func (u *undo) swap() { u.Write, u.entry.Write = u.entry.Write, u.Write }
