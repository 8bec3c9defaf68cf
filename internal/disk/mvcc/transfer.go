package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// ErrBadChunk means that Import was given a chunk that is damaged, or is not for the span.
var ErrBadChunk = errors.New("bad snapshot chunk")

// chunk is all the versions in the stretch [from, to) of stored keys, which may begin or end among
// the versions of one row. Its binary form ends with a checksum.
type chunk struct {
	from, to []byte
	versions []storedVersion
}

type storedVersion struct{ key, row []byte }

func (k *chunk) Code(c *codec.Coder) {
	c.Bytes(&k.from)
	c.Bytes(&k.to)
	codec.Slice(c, &k.versions, func(v *storedVersion, c *codec.Coder) {
		c.Bytes(&v.key)
		c.Bytes(&v.row)
	})
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (k *chunk) encode(sizeHint int) []byte {
	data := codec.Append(make([]byte, 0, sizeHint), k)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

func decodeChunk(data []byte, within base.Span) (*chunk, error) {
	var k chunk
	n := len(data) - crc32.Size
	if n < 0 || crc32.Checksum(data[:n], castagnoli) != binary.LittleEndian.Uint32(data[n:]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrBadChunk)
	}
	isBound := func(b []byte) bool { return isVersion(b) || len(b) > 0 && b[len(b)-1] == isBare }
	if codec.Decode(data[:n], &k) != nil || !isBound(k.from) || !isBound(k.to) || compare(k.from, k.to) > 0 {
		return nil, fmt.Errorf("%w: malformed", ErrBadChunk)
	}
	if lower, upper := bounds(within); compare(k.from, lower) < 0 || compare(k.to, upper) > 0 {
		return nil, fmt.Errorf("%w: outside %v", ErrBadChunk, within)
	}
	for i, v := range k.versions {
		if !isVersion(v.key) || compare(v.key, k.from) < 0 || compare(v.key, k.to) >= 0 || i > 0 && compare(k.versions[i-1].key, v.key) >= 0 {
			return nil, fmt.Errorf("%w: versions out of order", ErrBadChunk)
		}
	}
	return &k, nil
}

// CutChunk returns the part of a span's only chunk that comes before a key.
func CutChunk(data []byte, within base.Span, end base.Key) ([]byte, error) {
	k, err := decodeChunk(data, within)
	if err != nil {
		return nil, err
	}
	_, k.to = bounds(base.Span{Start: within.Start, End: end})
	k.versions = slices.DeleteFunc(k.versions, func(v storedVersion) bool { return compare(v.key, k.to) >= 0 })
	return k.encode(len(data)), nil
}

// Export is a span's versions as they were at one moment. It holds no arena between
// calls, so it may be read slowly.
type Export struct {
	snapshot *snapshot
	from, to []byte
}

// Export begins an export of what has been committed so far. It must be closed.
func (s *Store) Export(span base.Span) *Export {
	from, to := bounds(span)
	return &Export{s.newSnapshot(from, to), from, to}
}

// versionOverhead is about what a version adds to a chunk besides its key and row.
const versionOverhead = 4

// chunkRoom is the memory in which a chunk is gathered. To grow it anew was over a third of an export's cost.
type chunkRoom struct {
	versions []storedVersion
	copies   []byte
}

var chunkRooms = sync.Pool{New: func() any { return new(chunkRoom) }}

// Next returns the next chunk, of about maxBytes but with at least one version if any is left.
// Together the chunks cover the span, by key and then newest first; there is always at least one.
func (e *Export) Next(maxBytes int) (data []byte, last bool, err error) {
	it, err := e.snapshot.newIterator(&pebble.IterOptions{LowerBound: e.from, UpperBound: e.to})
	if err != nil {
		return nil, false, err
	}
	room := chunkRooms.Get().(*chunkRoom)
	k := chunk{from: e.from, to: e.to, versions: room.versions[:0]}
	size := 0
	copies := room.copies[:0] // if it moves as it grows, earlier versions keep the old one
	defer func() {
		*room = chunkRoom{k.versions, copies}
		chunkRooms.Put(room)
	}()
	for ok := it.First(); ok; ok = it.Next() {
		row, err := it.ValueAndErr()
		if err != nil {
			break
		}
		size += len(it.Key()) + len(row) + versionOverhead
		if size > maxBytes && len(k.versions) > 0 {
			k.to = bytes.Clone(it.Key())
			break
		}
		start := len(copies)
		copies = append(append(copies, it.Key()...), row...)
		k.versions = append(k.versions, storedVersion{copies[start:][:len(it.Key())], copies[start+len(it.Key()):]})
	}
	if err := it.Close(); err != nil {
		return nil, false, err
	}
	e.from = k.to
	return k.encode(len(copies) + versionOverhead*len(k.versions) + 2*len(k.to) + 64), bytes.Equal(k.to, e.to), nil
}

// Close ends the export. It may be called again.
func (e *Export) Close() {
	if e.snapshot != nil {
		e.snapshot.close()
		e.snapshot = nil
	}
}

// maxImportBatch bounds memory when a small chunk stands for a great many deleted rows.
const maxImportBatch = 4 << 20

// maxImportRemovals bounds the time that such a chunk takes, at about 0.6 µs for each. Beyond it, what is left of a
// longRun of versions that the chunk lacks goes with one range tombstone. If one of those is not below the threshold, it
// came with a snapshot that was further ahead and broke off. The replica has yet to apply it, and will write it again.
const maxImportRemovals, longRun = 20_000, 64

// Import merges a chunk into the store, as ordinary writes. It adds the chunk's versions, and
// removes the others in its stretch with Time < threshold, since the sender has collected those.
//
// The span has all of the export once every chunk has been imported in order. Meanwhile, and after a
// crash or a transfer that breaks off, a read at or above the GC threshold that was right before stays right:
//
//   - what is added is committed, and a key's newer versions come before those that they hide;
//   - what is removed is either hidden at the GC threshold by a version that has been added already, or a deletion
//     together with all that it hides.
func (s *Store) Import(data []byte, within base.Span, threshold base.Timestamp) error {
	return s.ImportReplacing(data, within, threshold, base.MaxKey)
}

// ImportReplacing is Import, but from a key on it removes all that the chunk lacks in its stretch, however recent. Once
// every chunk is in, those keys are as if they had been cleared first. Until then each has its old row or the export's.
func (s *Store) ImportReplacing(data []byte, within base.Span, threshold base.Timestamp, from base.Key) error {
	return s.importWith((*Batch).Commit, data, within, threshold, from)
}

// importWith is ImportReplacing. It lets a test look at the store after each batch, as a crash may leave it.
func (s *Store) importWith(
	commit func(*Batch) error, data []byte, within base.Span, threshold base.Timestamp, replaceFrom base.Key,
) error {
	k, err := decodeChunk(data, within)
	if err != nil {
		return err
	}
	s.merging.Lock()
	defer s.merging.Unlock()
	done := base.Span{Start: keyOf(k.from), End: keyOf(k.to)}
	maps.DeleteFunc(s.partial, func(key base.Key, _ struct{}) bool { return done.Contains(key) })
	if isVersion(k.to) {
		s.partial[done.End] = struct{}{}
	}

	it, _, err := s.newIterator(&pebble.IterOptions{LowerBound: k.from, UpperBound: k.to})
	if err != nil {
		return err
	}
	b := s.NewBatch()
	incoming := k.versions
	replaced := appendPrefix(nil, replaceFrom)
	var lastRemoved []byte // its prefix
	removals, run := 0, 0
	for ok := it.First(); ok && b.err == nil; ok = it.Next() {
		if removals > maxImportRemovals && run >= longRun {
			run = 0
			if !b.deleteRowsBefore(it, incoming, k.to) {
				break
			}
		}
		for ; len(incoming) > 0 && compare(incoming[0].key, it.Key()) < 0; incoming = incoming[1:] {
			b.set(incoming[0].key, incoming[0].row)
			run = 0
		}
		switch {
		case len(incoming) > 0 && bytes.Equal(incoming[0].key, it.Key()):
			run = 0
			// A merge may be dropping the version, if a newer one has only just been removed, by this chunk or the last.
			prefix := prefixOf(it.Key())
			stays := !bytes.Equal(prefix, lastRemoved) && !(isVersion(k.from) && bytes.Equal(prefix, prefixOf(k.from)))
			if row, _ := it.ValueAndErr(); stays && bytes.Equal(row, incoming[0].row) {
				incoming = incoming[1:] // already here
			}
		case timeOf(it.Key()) < threshold || compare(it.Key(), replaced) >= 0:
			// A batch ends only between keys, or a crash could leave a row without the deletion that hides it.
			if b.Len() > maxImportBatch && !bytes.Equal(prefixOf(it.Key()), lastRemoved) {
				b.note(commit(b))
			}
			b.deleteAt(it)
			lastRemoved = append(lastRemoved[:0], prefixOf(it.Key())...)
			removals++
			run++
		}
	}
	for _, v := range incoming {
		b.set(v.key, v.row)
	}
	b.note(it.Close())
	defer s.noteImport(keyRange{k.from, k.to}, b.Len())
	return commit(b)
}

// deleteRowsBefore deletes from an iterator's position up to the row of the next incoming version, or else to that of a
// chunk's end. It moves the iterator there, and reports whether that is still valid.
func (b *Batch) deleteRowsBefore(it *iterator, incoming []storedVersion, end []byte) bool {
	if len(incoming) > 0 {
		end = incoming[0].key
	}
	end = prefixOf(end)
	if compare(it.Key(), end) >= 0 {
		return true
	}
	b.deleteRange(it.Key(), end)
	return it.SeekGE(end)
}
