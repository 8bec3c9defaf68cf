package mvcc

import (
	"bytes"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
)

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
//
// After Export.LeaveOut, a chunk removes nothing, unless it lists the old rows. Then it spares the old versions of those.
func (s *Store) Import(data []byte, within base.Span, threshold base.Timestamp) error {
	return s.ImportReplacing(data, within, threshold, base.MaxKey)
}

// ImportReplacing is Import, but from a key on it removes all that the chunk lacks in its stretch, however recent. Once
// every chunk is in, those keys are as if they had been cleared first. Until then each has its old row or the export's.
// That does not apply to the keys of which the export takes the store to have a copy.
func (s *Store) ImportReplacing(data []byte, within base.Span, threshold base.Timestamp, from base.Key) error {
	return s.importWith((*Batch).Commit, data, within, threshold, from)
}

var chunkReaders = sync.Pool{New: func() any { return new(chunkReader) }}

// importWith is ImportReplacing. It lets a test look at the store after each batch, as a crash may leave it.
func (s *Store) importWith(
	commit func(*Batch) error, data []byte, within base.Span, threshold base.Timestamp, replaceFrom base.Key,
) error {
	reader := chunkReaders.Get().(*chunkReader)
	defer chunkReaders.Put(reader)
	k, err := reader.read(data, within)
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

	b := s.NewBatch()
	if k.since.Time != 0 {
		if !k.since.ListsOld {
			b.addVersions(k, k.versions)
			return commit(b)
		}
		replaceFrom = base.MaxKey
	}
	it, _, err := s.newIterator(&pebble.IterOptions{LowerBound: k.from, UpperBound: k.to})
	if err != nil {
		return err
	}
	var listed []byte // the prefix of the last old row that the chunk has named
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
		for ; len(incoming) > 0 && k.precedes(incoming[0].key, it.Key()); incoming = incoming[1:] {
			if k.isOld(incoming[0].key) {
				listed = prefixOf(incoming[0].key)
			} else {
				b.set(incoming[0].key, incoming[0].row)
			}
			run = 0
		}
		switch {
		case bytes.Equal(prefixOf(it.Key()), listed):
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
	b.addVersions(k, incoming)
	b.note(it.Close())
	defer s.noteImport(keyRange{k.from, k.to}, b.Len())
	return commit(b)
}

// precedes reports whether one of the chunk's versions comes before a stored key. An old row's name comes before all
// that it stands for.
func (k *chunk) precedes(version, stored []byte) bool {
	order := compare(version, stored)
	return order < 0 || order == 0 && k.isOld(version)
}

// addVersions writes some of a chunk's versions.
func (b *Batch) addVersions(of *chunk, versions []storedVersion) {
	for _, v := range versions {
		if !of.isOld(v.key) {
			b.set(v.key, v.row)
		}
	}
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
