package mvcc

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base"
)

// Checksum hashes the keys, versions and contents of the rows in a span that exist at a timestamp.
// Replicas that agree give the same sum, however far each has collected below that timestamp.
func (s *Store) Checksum(span base.Span, at base.Timestamp) (uint64, error) {
	it, err := s.iterate(span)
	if err != nil {
		return 0, err
	}
	sum := xxhash.New()
	var lengths [8]byte
	pace := s.paceChecksum()
	scanForward(it, at, func(_ []byte, visible bool) bool {
		pace.tick()
		if !visible || deleted(it.Key()) {
			return true
		}
		row, err := it.ValueAndErr()
		binary.LittleEndian.PutUint64(lengths[:], uint64(len(it.Key()))<<32|uint64(len(row)))
		for _, part := range [...][]byte{lengths[:], it.Key(), row} {
			_, _ = sum.Write(part) // never fails
		}
		return err == nil
	})
	return sum.Sum64(), it.Close()
}

// Size estimates a span's bytes on disk, compressed and with old versions, from the files' indexes.
// It counts whole blocks, a few KiB in each run, and nothing that has not been flushed.
func (s *Store) Size(span base.Span) (int64, error) {
	if span.Empty() {
		return 0, nil
	}
	return s.sizeOf(rangeOf(bounds(span))), nil
}

func (s *Store) sizeOf(keys keyRange) (size int64) {
	set := s.view.Load().files
	for _, space := range set.spaces {
		size += set.sizeIn(space, keys)
	}
	return size
}

// tablesInEstimate is how many tables Pebble is asked about at once. From 17 on they may fill a node of its tree of
// tables. It would cache their sum there, in a data race with its own compactions (annotator.go of v2.1.7).
const tablesInEstimate = 4

// sizeIn estimates the bytes of some keys, as far as their tables can be read. The set need not be held.
func (f *fileSet) sizeIn(space keyspace, keys keyRange) (size int64) {
	for lower, upper := space.bounds(keys); compare(lower, upper) < 0; {
		last := upper
		first, _ := slices.BinarySearchFunc(f.tableEnds, lower, compare)
		if i := first + tablesInEstimate - 1; i < len(f.tableEnds) && compare(f.tableEnds[i], upper) < 0 {
			last = f.tableEnds[i]
		}
		part, _ := f.store.db.EstimateDiskUsage(lower, last) // which fails only for bounds that are out of order
		size += int64(part)
		lower = comparer.ImmediateSuccessor(lower[:0], prefixOf(last))
	}
	return size
}

func listTableEnds(levels [][]pebble.SSTableInfo) (ends [][]byte) {
	for _, tables := range levels {
		for i := range tables {
			ends = append(ends, tables[i].Largest.UserKey)
		}
	}
	slices.SortFunc(ends, compare)
	return ends
}

const (
	// sampleRows is how many rows Middle reads before it turns to estimates.
	sampleRows = 2048
	// maxBisections is enough for any spread of keys but a contrived one, which then splits unevenly.
	maxBisections = 96
)

// Middle returns the key of a row that about halves a span's bytes, and is not its first. It returns
// false if the span has fewer than two rows.
func (s *Store) Middle(span base.Span) (middle base.Key, ok bool, err error) {
	it, err := s.iterate(span)
	if err != nil {
		return "", false, err
	}
	defer func() { err = cmp.Or(err, it.Close()) }()

	var keys []base.Key
	var before []int // the bytes before each key, counting newest versions only
	total := 0
	for more := it.First(); more && len(keys) < sampleRows; more = it.NextPrefix() {
		keys = append(keys, keyOf(it.Key()))
		before = append(before, total)
		total += len(it.Key()) + it.ValueLen()
	}
	if len(keys) < 2 {
		return "", false, nil
	}
	if it.Valid() {
		size, err := s.Size(span)
		if err != nil {
			return "", false, err
		}
		if size >= int64(total)/8 && it.Last() { // else too little is flushed to go by
			middle, err = s.bisect(it, span.Start, keys[1], keyOf(it.Key()), size/2)
			return middle, err == nil, err
		}
	}
	i := 1
	for i < len(keys)-1 && before[i]+before[i+1] < total {
		i++
	}
	return keys[i], true, nil
}

// bisect finds the row in [low, high] with about half bytes between start and it. Each step moves a
// bound to a real row, so the empty stretches of the key space cost nothing.
func (s *Store) bisect(it *iterator, start, low, high base.Key, half int64) (base.Key, error) {
	for i := 0; i < maxBisections && low < high; i++ {
		guess := midpoint(low, high)
		size, err := s.Size(base.Span{Start: start, End: guess})
		switch target := appendPrefix(nil, guess); {
		case err != nil:
			return "", err
		case size < half && it.SeekGE(target):
			low = keyOf(it.Key())
		case size >= half && it.SeekLT(target):
			high = keyOf(it.Key())
		default:
			return low, it.Error()
		}
	}
	return low, nil
}

// midpoint returns a key in (low, high], reading both as fractions.
func midpoint(low, high base.Key) base.Key {
	buf := make([]byte, max(len(low), len(high))+1)
	sum := new(big.Int)
	for _, key := range []base.Key{low, high} {
		clear(buf[copy(buf, key):])
		sum.Add(sum, new(big.Int).SetBytes(buf))
	}
	return min(base.Key(sum.Rsh(sum, 1).FillBytes(buf)), high)
}
