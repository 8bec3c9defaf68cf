package mvcc

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// Most look-ups of a row find nothing in most runs. Pebble's way to a table's Bloom filter takes 2 µs, as it opens the
// table and asks the block cache three times. So the store keeps the filters that it has written, as far as they fit,
// and asks Pebble only about the runs that may have the row. After Open it has none.

// rangeFilter has the prefix of every key that a keyspace has in some range of prefixes.
type rangeFilter struct {
	keyRange
	bits  []byte // nil if there is no key
	above uint64 // the times of those keys are below this
}

// rangeFilters are in order, and do not overlap. They say nothing of the keys between them, and are never modified.
type rangeFilters []rangeFilter

func (all rangeFilters) from(prefix []byte) int {
	return sort.Search(len(all), func(i int) bool { return string(all[i].upper) > string(prefix) })
}

// timeAbove returns a time above that of every version which a keyspace has with a prefix, or zero if there surely is
// none. The prefix is as Pebble has it.
func (all rangeFilters) timeAbove(space keyspace, prefix []byte) uint64 {
	stored := prefix[len(space):]
	switch i := all.from(stored); {
	case i == len(all) || string(all[i].lower) > string(stored):
		return math.MaxUint64
	case all[i].bits != nil && filterPolicy.MayContain(pebble.TableFilter, all[i].bits, prefix):
		return max(all[i].above, 1)
	}
	return 0
}

// with lays a filter over the others.
func (all rangeFilters) with(filter rangeFilter) rangeFilters {
	if filter.empty() {
		return all
	}
	first, next := all.from(filter.lower), all.from(filter.upper)
	before, after := slices.Clone(all[:first]), slices.Clone(all[next:])
	if first < len(all) && string(all[first].lower) < string(filter.lower) {
		before = append(before, all[first])
		before[first].upper = filter.lower
	}
	if len(after) > 0 {
		after[0].lower = higher(after[0].lower, filter.upper)
	}
	return slices.Concat(before, rangeFilters{filter}, after)
}

// noteFilters must follow each ingestion. The caller holds s.changing.
func (s *Store) noteFilters(ingested *stagedFiles) {
	for _, f := range ingested.filters {
		s.filters[f.space] = s.filters[f.space].with(f.rangeFilter)
	}
}

// keepFilters returns the filters of some keyspaces, and forgets all others. If those are too large it forgets the last,
// which are the largest for each look-up that they spare. The caller holds s.changing.
func (s *Store) keepFilters(spaces []keyspace) map[keyspace]rangeFilters {
	kept := make(map[keyspace]rangeFilters, len(spaces))
	room := s.filterBytes
	for _, space := range spaces {
		for _, filter := range s.filters[space] {
			room -= len(filter.bits)
			if room >= 0 {
				kept[space] = append(kept[space], filter)
			}
		}
	}
	s.filters = maps.Clone(kept)
	return kept
}
