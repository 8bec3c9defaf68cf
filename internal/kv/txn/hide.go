package txn

import (
	"iter"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// WrittenSince reports whether a key has been written since a savepoint.
func (t *Txn) WrittenSince(since kv.Savepoint, key base.Key) bool {
	e, ok := t.entries.Get(key)
	return ok && e.after > since
}

// Writes yields the keys of the writes so far, in order.
func (t *Txn) Writes() iter.Seq2[kv.Savepoint, base.Key] {
	return func(yield func(kv.Savepoint, base.Key) bool) {
		for i, u := range t.undo {
			if !yield(kv.Savepoint(i), u.entry.key) {
				return
			}
		}
	}
}

// Hide takes the writes since a savepoint out of sight. It is RollbackTo, except that each write takes the place in the
// undo log of the one that it had replaced, from where show brings it back.
func (t *Txn) Hide(since kv.Savepoint) (show func() error) {
	from, to := min(int(since), len(t.undo)), len(t.undo)
	for i := range slices.Backward(t.undo[from:to]) {
		t.undo[from+i].swap()
	}
	for _, u := range t.undo[from:to] {
		u.entry.materializeDelta()
	}
	return func() (err error) {
		for i := from; i < to; i++ {
			t.undo[i].swap()
		}
		for _, u := range t.undo[from:to] {
			if e := u.entry; e.delta != nil && e.known() && !e.agrees(e.stored) {
				err = t.disagreement() // the row was read at a snapshot at which the change could not have been made
			} else {
				e.materializeDelta()
			}
		}
		return err
	}
}

func (u *undo) swap() { u.write, u.entry.write = u.entry.write, u.write }
