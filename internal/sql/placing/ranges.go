package placing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/access"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// This file is the view regionfast.ranges. Each table has ranges of its own there, with ids of their own. The tables
// of a group have theirs in the same Raft groups.

// StoredTables returns the tables that have rows, in order of ID.
func StoredTables(snapshot *catalog.Snapshot) []*catalog.Table {
	return slices.DeleteFunc(catalog.All[*catalog.Table](snapshot), func(t *catalog.Table) bool {
		return t.Kind != catalog.Stored
	})
}

// TableName returns a table's name as the views have it.
func TableName(snapshot *catalog.Snapshot, t *catalog.Table) string {
	if schema := catalog.Get[*catalog.Schema](snapshot, t.Parent).Name; schema != "public" {
		return schema + "." + t.Name
	}
	return t.Name
}

// extent is a span whose ranges are listed under a table.
type extent struct {
	span  base.Span
	table *catalog.Table
	name  string
	// showKeys says that the user may read all of every table whose rows a range here could begin with.
	showKeys bool
	// ownsKeys says that it has always owned all of those too. Anybody else is shown only the bounds that are keys of present
	// rows, since a bound outlives its row, which may have been deleted before the user had any right.
	ownsKeys bool
}

// extents returns those of all tables, in order of their first keys.
func (p *Placer) extents(snapshot *catalog.Snapshot) (all []extent) {
	tables := StoredTables(snapshot)
	secret := map[catalog.Area]bool{}
	ofOthers := map[catalog.Area]bool{}
	database := p.env.Scope().DatabaseID
	for _, t := range tables {
		if !access.SeesKeys(snapshot, p.env.Role(), database, t) {
			secret[t.Area()] = true
		}
		if !access.SeesKeysOfAllTime(snapshot, p.env.Role(), t) {
			ofOthers[t.Area()] = true
		}
	}
	for _, t := range tables {
		spans := t.Spans()
		if len(spans) > 1 && len(t.Indexes) == 0 { // nothing is in its own space
			spans = spans[1:]
		}
		for _, span := range spans {
			all = append(all, extent{span, t, TableName(snapshot, t), !secret[t.Area()], !ofOthers[t.Area()]})
		}
	}
	slices.SortStableFunc(all, func(a, b extent) int { return cmp.Compare(a.span.Start, b.span.Start) })
	return all
}

// sharedRangeID returns the range_id of a table's part of a Raft group that an earlier table is listed under too. It is
// above the ids of all Raft groups, and as unlikely to repeat as they are.
func (e extent) sharedRangeID(group base.RangeID) int64 {
	name := binary.BigEndian.AppendUint64([]byte(e.span.Start), uint64(group))
	name = binary.BigEndian.AppendUint64(name, uint64(e.table.ID))
	return int64(xxhash.Sum64(name)>>2 | 1<<62)
}

// liveBounds returns those bounds of ranges that the user may be shown only while they have rows, and that do.
func (p *Placer) liveBounds(extents []extent, ranges []kv.RangeStatus) map[base.Key]bool {
	var bounds []base.Key
	for _, e := range extents {
		if !e.showKeys || e.ownsKeys {
			continue
		}
		first := sort.Search(len(ranges), func(i int) bool { return ranges[i].Span.Start > e.span.Start })
		for i := first; i < len(ranges) && ranges[i].Span.Start < e.span.End; i++ {
			bounds = append(bounds, ranges[i].Span.Start)
		}
	}
	if bounds == nil {
		return nil
	}
	slices.Sort(bounds)
	return p.env.HaveRows(slices.Compact(bounds))
}

// rangeRows leaves the ranges' load NULL.
func rangeRows(env *types.Env, emit func([]types.Value) error) error {
	return listRanges(env, nil, emit)
}

func rangeRowsWithLoad(env *types.Env, emit func([]types.Value) error) error {
	return listRanges(env, placerOf(env).env.RangeRates(), emit)
}

func listRanges(env *types.Env, rates map[base.NodeID]map[base.RangeID]float64, emit func([]types.Value) error) error {
	p := placerOf(env)
	// The view may lag, and is needed most when the node has no lease on the catalog.
	ahead := p.extents(p.pin.Snapshot().Unnoted())
	var here []extent
	values := make([]types.Value, 0, 13)
	ranges := p.cluster.Ranges()
	live := p.liveBounds(ahead, ranges)
	for _, r := range ranges {
		for len(ahead) > 0 && ahead[0].span.Start < r.Span.End {
			here = append(here, ahead[0])
			ahead = ahead[1:]
		}
		here = slices.DeleteFunc(here, func(e extent) bool { return e.span.End <= r.Span.Start })

		lists := make([]types.Value, 0, len(r.Copies)+len(r.CopyRegions))
		for _, id := range r.Copies {
			lists = append(lists, types.NewInt(int64(id)))
		}
		for _, region := range r.CopyRegions {
			lists = append(lists, types.NewString(region))
		}
		load := types.Null
		if led, answered := rates[r.Leaseholder]; answered {
			load = types.NewFloat(math.Round(100*led[r.ID]) / 100)
		}
		values = append(values[:0], types.IntOrNull(int64(r.ID)), types.Null, types.Null, types.Null,
			types.IntOrNull(int64(r.Leaseholder)), types.TextOrNull(r.LeaseholderRegion), types.TextOrNull(r.Home),
			types.NewList(lists[:len(r.Copies)]), types.NewList(lists[len(r.Copies):]),
			types.NewInt(r.Bytes), types.NewBool(r.Healthy), types.IntOrNull(int64(r.ID)), load)

		listed := false
		for _, e := range here {
			// A range is listed under the space that it begins in. A group's area may begin later in that range.
			if r.Span.Start < e.span.Start && e.span == e.table.Span() {
				continue
			}
			if listed && r.ID != 0 {
				values[0] = types.NewInt(e.sharedRangeID(r.ID))
			}
			values[1] = types.NewString(e.name)
			values[2] = types.Null
			values[3] = types.Null
			if e.showKeys && (e.ownsKeys || live[r.Span.Start]) {
				values[2] = types.TextOrNull(ShowKey(env, e.table, r.Span.Start))
			}
			if e.showKeys && (e.ownsKeys || live[r.Span.End]) {
				values[3] = types.TextOrNull(ShowKey(env, e.table, r.Span.End))
			}
			if err := emit(values); err != nil {
				return err
			}
			listed = true
		}
		if !listed {
			if err := emit(values); err != nil {
				return err
			}
		}
	}
	return nil
}

// TableOfKey returns the table whose row or index entry has a key, or nil.
func TableOfKey(snapshot *catalog.Snapshot, key base.Key) *catalog.Table {
	holds := func(x *catalog.Index) bool { return x.Span().Contains(key) && x.TableFilter().Holds(key) }
	for _, t := range StoredTables(snapshot) {
		if holds(t.Primary) || slices.ContainsFunc(t.Indexes, holds) {
			return t
		}
	}
	return nil
}

// ShowKey returns the values in a key, after the index's name if it is a secondary one. It returns ""
// for a key that is at an end of the table. Bytes that are not the table's values are shown in hexadecimal.
func ShowKey(env *types.Env, table *catalog.Table, key base.Key) string {
	index := table.Primary
	text := ""
	for _, other := range table.Indexes {
		if strings.HasPrefix(string(key), string(other.Prefix())) {
			index = other
			text = other.Name + ": "
		}
	}
	rest, ok := strings.CutPrefix(string(key), string(index.Prefix()))
	for i := 0; ok && rest != ""; i++ {
		if i > 0 {
			text += ", "
		}
		if i >= len(index.Keys) || index.Keys[i].Expr != "" {
			return text + fmt.Sprintf("\\x%x", rest)
		}
		t := table.Column(index.Keys[i].Column).Type
		v, after, err := t.DecodeKey(rest, index.Keys[i].Order)
		if err != nil {
			return text + fmt.Sprintf("\\x%x", rest)
		}
		if i == 0 && after != "" && !index.TableFilter().Holds(key) {
			return showOthersKey(env, index, t, v, key, after)
		}
		text += t.Format(env, v)
		rest = after
		if i == 0 {
			rest = strings.TrimPrefix(rest, index.TableFilter().Tag)
		}
	}
	return text
}

// showOthersKey is ShowKey for a key of another table in the group, which has a first value and then some more
// bytes. A range that has split by itself may begin there. If it can, it gives the first value from which this table's
// rows are at or above the key, so that the bounds of an integer key stay integers.
func showOthersKey(
	env *types.Env, index *catalog.Index, t *types.Type, first types.Value, key base.Key, more string,
) string {
	own := base.Key(index.AppendColumn([]byte(index.Prefix()), 0, t, first))
	switch {
	case key < own:
		return t.Format(env, first)
	case t.IsInteger() && first.Int() < math.MaxInt64:
		return strconv.FormatInt(first.Int()+1, 10)
	}
	return fmt.Sprintf("%s, \\x%x", t.Format(env, first), more)
}
