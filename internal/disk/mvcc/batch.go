package mvcc

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
)

// Batch is writes that take effect together, in order. It copies what it is given.
type Batch struct {
	store   *Store
	entries []byte
	own     []byte // the batch's own memory, while entries is in a spare
	count   int
	key     []byte
	err     error // the first, kept for Commit

	puts      bool           // Put has been called
	oldestPut base.Timestamp // the lowest timestamp that it was given
}

// NewBatch returns an empty batch. It needs no closing.
func (s *Store) NewBatch() *Batch { return &Batch{store: s} }

func (b *Batch) note(err error) { b.err = cmp.Or(b.err, err) }

func (b *Batch) add(kind entryKind, key, value []byte) {
	if len(b.entries) >= spareFromBytes && cap(b.entries) < len(spareEntries{}) {
		b.own = b.entries
		b.entries = append(spares.Get().(*spareEntries)[:0], b.entries...)
	}
	b.entries = appendEntry(b.entries, kind, key, value)
	b.count++
}

func (b *Batch) set(stored, value []byte)        { b.add(setEntry, stored, value) }
func (b *Batch) delete(stored []byte)            { b.add(deleteEntry, stored, nil) }
func (b *Batch) deleteRange(lower, upper []byte) { b.add(clearEntry, lower, upper) }

// deleteAt deletes an iterator's key, and says how much that will free.
func (b *Batch) deleteAt(it *iterator) {
	frees := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(len(it.Key())+it.ValueLen()))
	b.add(deleteEntry, it.Key(), frees)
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
	assert.That(string(b.key) < runsPrefix, "the name of some metadata is among those of the runs")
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
	lower, upper := bounds(span)
	if compare(lower, upper) >= 0 {
		return
	}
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
	for e := entry(b.entries); len(e) > 0; e = e.next() {
		if e.kind() == setEntry && compare(lower, e.key()) <= 0 && compare(e.key(), upper) < 0 {
			return true
		}
	}
	return false
}

// maxPointDeletes is where one range tombstone becomes cheaper. It is high because every read of a file, or of an
// arena, searches the range tombstones there.
const maxPointDeletes = 256

// deleteUpTo deletes from the iterator's position up to a stored key, and returns the steps it took.
func (b *Batch) deleteUpTo(it *iterator, end []byte) (steps int) {
	for ; it.Valid() && compare(it.Key(), end) < 0; it.Next() {
		steps++
		if steps > maxPointDeletes {
			b.deleteRange(it.Key(), end)
			break
		}
		b.deleteAt(it)
	}
	return steps
}

// Len returns the size of the writes in bytes, which must stay below 4 GiB.
func (b *Batch) Len() int { return len(b.entries) }

// Empty reports whether Commit has nothing to do.
func (b *Batch) Empty() bool { return b.count == 0 && b.err == nil }

// Commit makes the writes visible, all or none, and leaves the batch empty.
func (b *Batch) Commit() error {
	if b.puts {
		b.store.putting.RLock()
		defer b.store.putting.RUnlock()
		defer lowerTo(&b.store.oldestPut, b.oldestPut) // after the commit, which Collect may have begun too early to see
		b.puts = false
		if b.store.room.Short() {
			b.dropKnownVersions()
		}
	}
	err := cmp.Or(b.err, b.store.corrupt())
	if err == nil && b.count > 0 {
		err = b.store.commit(b.entries, b.count)
	}
	b.discard()
	b.err = nil
	return err
}

// A batch moves to a spare from spareFromBytes on. An empty one keeps up to maxKeptBytes, which must be all that doubling
// can give it below that. Otherwise a shard's would grow from nothing after most commits.
const (
	spareFromBytes = 128 << 10
	maxKeptBytes   = 3 * spareFromBytes
)

// spareEntries is the memory of a larger one, which would otherwise grow anew for each block of a load.
type spareEntries [2 << 20]byte

var spares = sync.Pool{New: func() any { return new(spareEntries) }}

// discard drops the writes, but not an error.
func (b *Batch) discard() {
	isArena := b.store.isLarge(footprint(len(b.entries), b.count))
	if !isArena && cap(b.entries) == len(spareEntries{}) {
		spares.Put((*spareEntries)(b.entries[:cap(b.entries)]))
	}
	if cap(b.entries) > maxKeptBytes || isArena {
		b.entries = b.own
	}
	if cap(b.entries) > maxKeptBytes {
		b.entries = nil
	}
	b.entries, b.own = b.entries[:0], nil
	b.count = 0
}

func lowerTo(lowest *atomic.Int64, t base.Timestamp) {
	for old := lowest.Load(); int64(t) < old && !lowest.CompareAndSwap(old, int64(t)); {
		old = lowest.Load()
	}
}
