package mvcc

import (
	"cmp"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
)

// Batch is writes that take effect together, in order. It copies what it is given.
type Batch struct {
	store *Store
	batch *pebble.Batch // nil until the first write
	key   []byte
	err   error // the first, kept for Commit

	slots []uint16 // of the rows that it writes: see changeLog
	wide  bool     // it has a range tombstone

	puts      bool           // Put has been called
	oldestPut base.Timestamp // the lowest timestamp that it was given
}

// NewBatch returns an empty batch. It needs no closing.
func (s *Store) NewBatch() *Batch { return &Batch{store: s} }

func (b *Batch) writes() *pebble.Batch {
	if b.batch == nil {
		b.batch = b.store.db.NewBatch()
	}
	return b.batch
}

func (b *Batch) note(err error) { b.err = cmp.Or(b.err, err) }

func (b *Batch) set(stored, value []byte) {
	b.slots = append(b.slots, slotOf(stored))
	b.note(b.writes().Set(stored, value, nil))
}

func (b *Batch) delete(stored []byte) {
	b.slots = append(b.slots, slotOf(stored))
	b.note(b.writes().Delete(stored, nil))
}

func (b *Batch) deleteRange(lower, upper []byte) {
	b.wide = true
	b.note(b.writes().DeleteRange(lower, upper, nil))
}

// Put writes a version of a row. A nil row is a deletion; an empty one is a row.
func (b *Batch) Put(key base.Key, v base.Version, row []byte) {
	if key >= base.MaxKey {
		assert.That(false, "the key %q is not below MaxKey", key)
	}
	last := byte(isRow)
	if row == nil {
		last = isDeletion
	}
	b.key = appendVersion(b.key[:0], key, v, last)
	b.set(b.key, row)
	if !b.puts || v.Time < b.oldestPut {
		b.oldestPut = v.Time
	}
	b.puts = true
}

// PutTrail follows Put. It keeps some bytes with that version, which only History shows.
func (b *Batch) PutTrail(key base.Key, v base.Version, trail string) {
	b.key = appendVersion(b.key[:0], key, v, isTrail)
	b.set(b.key, []byte(trail))
}

// SetMeta writes a piece of metadata.
func (b *Batch) SetMeta(name string, value []byte) {
	b.key = appendMeta(b.key[:0], name)
	b.set(b.key, value)
}

// DeleteMeta removes a piece of metadata.
func (b *Batch) DeleteMeta(name string) {
	b.key = appendMeta(b.key[:0], name)
	b.delete(b.key)
}

// Clear removes every version in a span, those put earlier in this batch too. Nobody else may write
// to the span until Commit. If the span holds nothing, it writes nothing.
func (b *Batch) Clear(span base.Span) {
	if span.Empty() {
		return
	}
	lower, upper := bounds(span)
	if b.putsIn(lower, upper) {
		b.deleteRange(lower, upper)
		return
	}
	it, err := b.store.iterate(span)
	if err != nil {
		b.note(err)
		return
	}
	it.First()
	b.deleteUpTo(it, upper)
	b.note(it.Close())
}

func (b *Batch) putsIn(lower, upper []byte) bool {
	if b.batch == nil {
		return false
	}
	for writes := b.batch.Reader(); ; {
		kind, stored, _, ok, err := writes.Next()
		b.note(err)
		if !ok {
			return false
		}
		if kind == pebble.InternalKeyKindSet && compare(lower, stored) <= 0 && compare(stored, upper) < 0 {
			return true
		}
	}
}

// maxPointDeletes is where one range tombstone becomes cheaper. It is high because each new range
// tombstone makes the next reader sort all those in the memtable again.
const maxPointDeletes = 256

// deleteUpTo deletes from the iterator's position up to a stored key, and returns the steps it took.
func (b *Batch) deleteUpTo(it *pebble.Iterator, end []byte) (steps int) {
	for ; it.Valid() && compare(it.Key(), end) < 0; it.Next() {
		steps++
		if steps > maxPointDeletes {
			b.deleteRange(it.Key(), end)
			break
		}
		b.delete(it.Key())
	}
	return steps
}

// Len returns the size of the writes in bytes. Pebble takes no batch of 4 GiB.
func (b *Batch) Len() int {
	if b.batch == nil {
		return 0
	}
	return b.batch.Len()
}

// Empty reports whether Commit has nothing to do.
func (b *Batch) Empty() bool { return b.batch == nil && b.err == nil }

// Commit makes the writes visible, all or none, and leaves the batch empty.
func (b *Batch) Commit() error {
	if b.puts {
		b.store.putting.RLock()
		defer b.store.putting.RUnlock()
		defer lowerTo(&b.store.oldestPut, b.oldestPut) // after the commit, which Collect may have begun too early to see
		b.puts = false
	}
	err := cmp.Or(b.err, b.store.corrupt())
	if b.batch != nil {
		if err == nil {
			err = b.store.commit(b)
		}
		err = cmp.Or(err, b.batch.Close())
	}
	b.batch = nil
	b.err = nil
	b.slots = b.slots[:0]
	if cap(b.slots) > rowSlots {
		b.slots = nil
	}
	b.wide = false
	return err
}

// discard drops the writes, but not an error.
func (b *Batch) discard() {
	if b.batch != nil {
		b.note(b.batch.Close())
		b.batch = nil
	}
}

func lowerTo(lowest *atomic.Int64, t base.Timestamp) {
	for old := lowest.Load(); int64(t) < old && !lowest.CompareAndSwap(old, int64(t)); {
		old = lowest.Load()
	}
}
