package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"regionfast/internal/base"
)

// A transaction that has read a whole table must show at its commit that nothing there has been written since. To
// look at every row would hold the range up for seconds. So each block of each file notes the times of its versions,
// and the search skips the blocks that are too old. It still visits the arenas.

const timeProperty = "regionfast.time.1"

type timeMapper struct{}

func newTimeCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timeProperty, timeMapper{}, nil)
}

// MapPointKey counts Pebble's tombstones too, so that a version is never seen without the tombstone that removes it.
func (timeMapper) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if !isVersion(key.UserKey) {
		return sstable.BlockInterval{}, nil
	}
	return instant(timeOf(key.UserKey)), nil
}

func (timeMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// An iterator that skips blocks must be made for each search, which costs as much as plainSteps rows do with the
// reader's own. To begin on a span costs spanSteps.
const plainSteps, spanSteps = 128, 16

// ChangedAfter reports whether some spans, which must be in order, have any version with Time > t. Deletions count.
// Only the keys that matter are considered, and a nil function stands for all.
func (r *Reader) ChangedAfter(
	spans []base.Span, matters func(base.Key) bool, t base.Timestamp,
) (changed bool, err error) {
	isChange := func(stored []byte) bool { return timeOf(stored) > t && (matters == nil || matters(keyOf(stored))) }
	steps := plainSteps
	for i, span := range spans {
		changed, err = r.changedWithin(span, isChange, &steps)
		if changed || err != nil {
			return changed, err
		}
		if steps <= 0 {
			return r.store.changedInNewBlocks(spans[i:], isChange, t)
		}
	}
	return false, nil
}

// changedWithin looks at the rows of a span one by one, and gives up when it runs out of steps.
func (r *Reader) changedWithin(span base.Span, isChange func([]byte) bool, steps *int) (changed bool, err error) {
	*steps -= spanSteps
	if n := len(span.Start); len(span.End) == n+1 && span.End[n] == 0 && span.End[:n] == span.Start {
		found, err := r.seek(span.Start, base.MaxTimestamp, (*iterator).seekNewest) // one row: the Bloom filters can answer
		return found && isChange(r.it.Key()), err
	}
	err = r.within(span, func(it *iterator) {
		for ok := it.First(); ok && *steps > 0 && !changed; ok = it.NextPrefix() {
			changed = isChange(it.Key())
			*steps--
		}
	})
	return changed, err
}

func (s *Store) changedInNewBlocks(
	spans []base.Span, isChange func([]byte) bool, t base.Timestamp,
) (changed bool, err error) {
	var opts pebble.IterOptions
	opts.LowerBound, opts.UpperBound = bounds(base.Span{Start: spans[0].Start, End: spans[len(spans)-1].End})
	newer := sstable.NewBlockIntervalFilter(timeProperty, instant(t).Lower, math.MaxUint64, nil)
	opts.PointKeyFilters = append(make([]pebble.BlockPropertyFilter, 0, 2), newer) // Pebble adds one
	it, _, err := s.newIterator(&opts)
	if err != nil {
		return false, err
	}
	valid := it.First()
	for ; valid && !changed && len(spans) > 0; spans = spans[1:] {
		lower, upper := bounds(spans[0])
		if compare(it.Key(), lower) < 0 {
			valid = it.SeekGE(lower)
		}
		for ; valid && !changed && compare(it.Key(), upper) < 0; valid = it.NextPrefix() {
			changed = isChange(it.Key())
		}
	}
	return changed, it.Close()
}
