package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"regionfast/internal/base"
	"regionfast/internal/disk/room"
)

// Most of a ledger is rows that are written once, and a pass that read them all in search of old
// versions would cost more than the writes did. So each block of each file notes the times from
// which it holds garbage: that of a deletion, and that of a version which the file holds together
// with an older one. Collect visits only the rows of blocks whose time has come, and of arenas.
//
// Two versions in different files go unnoticed until a compaction brings them together. That leaves
// a row at most one old version in each level, like any overwritten key in an LSM tree. So do a few
// small old versions among many rows, until they are a quarter of their block.

const garbageProperty = "regionfast.garbage.1"

// garbageCollector notes the times of the blocks that are worth a visit, in a file that Pebble writes.
type garbageCollector struct {
	pebble.BlockPropertyCollector // keeps and encodes the times, and asks MapPointKey for each block's
	previous                      []byte
	block                         blockGarbage
}

type blockGarbage struct {
	due                    sstable.BlockInterval
	versions, old          int
	hasDeletion, endsInOld bool
}

// A visit costs a step for each version of the block, and a seek in every sorted run for each row with garbage.
// That is paid only where one version in oldShare is old, so that a pass costs in proportion to what it removes.
//
// Sizes are hidden here, so versions are counted. A block of fewVersionsInBlock has large ones, and a very large one
// ends its block. What a deletion hides may be of any size, and scans step over it.
const oldShare, fewVersionsInBlock = 4, 48

func (b *blockGarbage) dueIfWorthAVisit() sstable.BlockInterval {
	if b.old*oldShare >= b.versions || b.versions < fewVersionsInBlock || b.endsInOld || b.hasDeletion {
		return b.due
	}
	return sstable.BlockInterval{}
}

// note takes a version's stored key, and the one before it in the file.
func (b *blockGarbage) note(stored, previous []byte, sameRow bool) {
	b.versions++
	if deleted(stored) {
		b.hasDeletion = true
		b.due.UnionWith(instant(timeOf(stored)))
	}
	b.endsInOld = sameRow && isVersion(previous)
	if b.endsInOld {
		b.old++
		b.due.UnionWith(instant(timeOf(previous)))
	}
}

func newGarbageCollector() pebble.BlockPropertyCollector {
	c := new(garbageCollector)
	c.BlockPropertyCollector = sstable.NewBlockIntervalCollector(garbageProperty, c, nil)
	return c
}

func (c *garbageCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	stored, kind := key.UserKey, key.Kind()
	if !isVersion(stored) || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
		return nil
	}
	c.block.note(stored, c.previous, bytes.Equal(prefixOf(c.previous), prefixOf(stored)))
	c.previous = append(c.previous[:0], stored...)
	return nil
}

func (c *garbageCollector) FinishDataBlock(buf []byte) ([]byte, error) {
	_ = c.BlockPropertyCollector.AddPointKey(pebble.InternalKey{}, nil) // MapPointKey cannot fail
	c.block = blockGarbage{}
	return c.BlockPropertyCollector.FinishDataBlock(buf)
}

func (c *garbageCollector) MapPointKey(pebble.InternalKey, []byte) (sstable.BlockInterval, error) {
	return c.block.dueIfWorthAVisit(), nil
}

func (*garbageCollector) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func instant(t base.Timestamp) sstable.BlockInterval {
	return sstable.BlockInterval{Lower: uint64(max(t, 0)), Upper: uint64(max(t, 0)) + 1}
}

// smallStore is the size below which Collect visits every row. That costs little, and makes its
// outcome independent of background compactions, which the simulator needs in order to replay.
const smallStore = 1 << 20

// largeVersion is the size from which Collect looks into a row although the blocks with garbage show only one version
// of it. A newer one may end the block before. A smaller version is then left behind, at most one for each block.
const largeVersion = 256

// Collect removes versions that no read at or above the GC threshold can see, and deletions below the GC threshold.
// It stops after about maxKeys versions and returns the rest of the span, which is empty at the end.
// With ErrNoRoom it has removed nothing.
//
// It is safe beside writes, provided that each row's come in order. Some may be below the GC threshold, from a replica
// that is far behind. If any of those come meanwhile, the deletions are left for another time.
func (s *Store) Collect(span base.Span, threshold base.Timestamp, maxKeys int) (rest base.Span, err error) {
	return s.collect(span, threshold, maxKeys, s.flushedBytes.Load() >= smallStore)
}

func (s *Store) collect(span base.Span, threshold base.Timestamp, maxKeys int, skipBlocks bool) (base.Span, error) {
	s.merging.Lock()
	defer s.merging.Unlock()
	return s.collectWith(func() {}, span, threshold, maxKeys, skipBlocks)
}

// collectWith is collect. It lets a test write after the garbage has been found, and before it is removed.
func (s *Store) collectWith(
	meanwhile func(), span base.Span, threshold base.Timestamp, maxKeys int, skipBlocks bool,
) (base.Span, error) {
	s.oldestPut.Store(int64(base.MaxTimestamp))
	b, rest := s.findGarbage(span, threshold, maxKeys, skipBlocks, true)
	if b.Len() > 0 && !s.room.Claim(room.Collecting, int64(b.Len())) {
		return span, ErrNoRoom
	}
	meanwhile()

	// A replica may have written a version that was not seen, and then again the deletion that hides it.
	s.putting.Lock()
	overtaken := base.Timestamp(s.oldestPut.Load()) < threshold
	if overtaken {
		b.discard()
	}
	s.noteRemovals(b, span.Start == s.collectedTo)
	s.collectedTo = rest.Start
	err := b.Commit()
	s.putting.Unlock()
	if overtaken && err == nil {
		b, rest = s.findGarbage(span, threshold, maxKeys, skipBlocks, false)
		err = b.Commit()
	}
	if err != nil {
		return span, err
	}
	return rest, nil
}

// findGarbage returns a batch that removes some garbage, or that has an error. Unless deletions is set, each row keeps its
// newest version as of the threshold, even if that is a deletion.
func (s *Store) findGarbage(span base.Span, threshold base.Timestamp, maxKeys int, skipBlocks, deletions bool) (*Batch, base.Span) {
	b := s.NewBatch()
	it, err := s.iterate(span)
	if err != nil {
		b.note(err)
		return b, span
	}
	// An iterator that skips blocks may miss tombstones and versions, so it only suggests rows.
	var opts pebble.IterOptions
	opts.LowerBound, opts.UpperBound = bounds(span)
	if skipBlocks {
		due := sstable.NewBlockIntervalFilter(garbageProperty, 0, instant(threshold).Upper, nil)
		opts.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), due) // Pebble adds one
	}
	suspects := it.Clone(&opts)

	rest := base.Span{Start: span.End, End: span.End}
	steps := 0
	var prefix []byte
	for ok := suspects.First(); ok && it.Error() == nil; {
		if steps >= max(maxKeys, 1) {
			rest.Start = keyOf(suspects.Key())
			break
		}
		steps++
		// Most rows only share a block with garbage, and a seek of the plain iterator would cost many steps.
		prefix = append(prefix[:0], prefixOf(suspects.Key())...)
		suspect := deleted(suspects.Key()) || len(suspects.Key())+suspects.ValueLen() >= largeVersion
		ok = suspects.Next()
		if ok && bytes.Equal(prefixOf(suspects.Key()), prefix) {
			suspect = true
			ok = suspects.NextPrefix()
		}
		if _, partial := s.partial[base.Key(prefix[:len(prefix)-1])]; suspect && !partial {
			steps += b.collectRow(it, prefix, threshold, deletions)
		}
	}
	b.note(suspects.Close())
	b.note(it.Close())
	return b, rest
}

// collectRow deletes all of a row's garbage, so that a deletion never goes before what it hides. Rows must come in order.
func (b *Batch) collectRow(it *iterator, prefix []byte, threshold base.Timestamp, deletions bool) (steps int) {
	b.key = appendSeek(append(b.key[:0], prefix...), threshold)
	// The step past the row before may have led here. A seek costs several steps.
	there := it.Valid() && compare(it.Key(), b.key) >= 0
	if !there && !it.SeekGE(b.key) || !bytes.Equal(prefixOf(it.Key()), prefix) {
		return 0
	}
	// A deletion exactly at the GC threshold stays, so that Import's rule (Time < threshold) removes from
	// another replica whatever a dropped deletion hid.
	if !deletions || !deleted(it.Key()) || timeOf(it.Key()) == threshold {
		it.Next()
	}
	b.key = append(b.key[:len(prefix)], isBare)
	return b.deleteUpTo(it, b.key)
}
