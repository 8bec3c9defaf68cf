package mvcc

import (
	"bytes"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/base/prefetch"
)

// Most look-ups of a row find nothing in most runs. So the store asks its pinned Bloom filters first (pinned.go), and
// Pebble only about the runs that may have the row. Pebble itself is not to use the filters of its last level: it takes
// 2 µs to reach one, and reads megabytes whenever one is not cached, to spare a block of a few KiB.

// tableFilter is what is known of the rows in a table, without reading it.
type tableFilter struct {
	first, last []byte // prefixes, as Pebble has them
	bits        []byte // nil if the table may have any row between those
	above       uint64 // the times of its versions are below this
}

// spaceFilters has every table with keys of some keyspace. Within a list they are in order.
type spaceFilters [][]tableFilter

// filtersOf takes Pebble's list of tables. The result lasts as long as the summaries are held.
func filtersOf(space keyspace, levels [][]pebble.SSTableInfo, known summaries) (all spaceFilters) {
	lower, upper := space.bounds(allKeys)
	for level, tables := range levels {
		var list []tableFilter
		for i := range tables {
			table := &tables[i]
			if compare(table.Largest.UserKey, lower) < 0 || compare(table.Smallest.UserKey, upper) >= 0 {
				continue
			}
			summary, isKnown := known[fileOf(table)]
			if summary.onlyTombstones {
				continue
			}
			filter := tableFilter{prefixOf(table.Smallest.UserKey), prefixOf(table.Largest.UserKey), nil, math.MaxUint64}
			if isKnown {
				filter.bits, filter.above = summary.filter.bytes(), summary.timeAbove
			}
			if level == 0 { // whose tables may overlap
				all = append(all, []tableFilter{filter})
			} else {
				list = append(list, filter)
			}
		}
		if list != nil {
			all = append(all, list)
		}
	}
	return all
}

// appendSpanning appends the tables between whose bounds a prefix lies, and has what their filters say of it fetched from
// memory. The prefix is as Pebble has it.
func (all spaceFilters) appendSpanning(tables []*tableFilter, prefix []byte) []*tableFilter {
	for _, list := range all {
		i := sort.Search(len(list), func(i int) bool { return bytes.Compare(list[i].last, prefix) >= 0 })
		for ; i < len(list) && bytes.Compare(list[i].first, prefix) <= 0; i++ {
			prefetch.Value(lineOf(list[i].bits, prefix))
			tables = append(tables, &list[i])
		}
	}
	return tables
}

// timeAbove returns a time above that of every version which some tables have with a prefix, or zero if there surely is
// none.
func timeAbove(tables []*tableFilter, prefix []byte) (above uint64) {
	for _, table := range tables {
		if table.bits == nil || filterPolicy.MayContain(pebble.TableFilter, table.bits, prefix) {
			above = max(above, table.above, 1)
		}
	}
	return above
}
