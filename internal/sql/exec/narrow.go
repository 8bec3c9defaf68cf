package exec

import (
	"slices"
	"sort"

	"regionfast/internal/sql/types"
)

// A hash table finds the rows whose keys are equal to an outer row's. If there are many, or no keys, other conditions may
// still rule most of them out without a look at each:
//
//	rate.starts <= paid AND rate.ends > paid      one Way, whose rows are sorted by starts, under a tree of the latest ends
//	t.ref = line.ref OR t.code = line.code        two Ways, each with its rows sorted by its key
//
// This only narrows. The conditions are tested on the rows that are left, which come in their usual order.

// Way is some conditions that all hold for a match. Each compares one of at most two keys of the inner row.
type Way struct {
	Keys   []*Expr
	Bounds []Bound
}

// Bound compares a key with an expression of the outer row.
type Bound struct {
	Key              int // its place in Way.Keys; the second has only one Bound
	Value            *Expr
	Lower, Inclusive bool
}

// admits reports whether a key, which is not NULL, is within the bound at some value.
func (b *Bound) admits(key, value types.Value) bool {
	order := types.Compare(key, value)
	return order == 0 && b.Inclusive || order != 0 && order > 0 == b.Lower
}

const (
	// The first plainRows of a bucket are always tried one by one, which is often enough for EXISTS.
	plainRows = 8
	// plainProbes is how often a bucket is walked whole before it is sorted.
	plainProbes = 3
	// A bucket is walked whole if more than one in denseShare of its rows are left.
	denseShare = 4
)

// narrowed is the sorted forms of one bucket.
type narrowed struct {
	probes int
	ways   []sortedWay // nil if they have not been made, or a key has failed for some row
}

type sortedWay struct {
	entries []wayEntry // in order of the first key, and without the rows in which a key is NULL
	// furthest is a binary tree over the entries, in which the root of [i, j) is in the middle. It has the second key that
	// is most likely to be within its bound.
	furthest []types.Value
}

type wayEntry struct {
	keys [2]types.Value
	row  int32
}

// eachCandidate loads the rows of a bucket that may match the outer row, until visit has had enough.
func (t *hashTable) eachCandidate(
	c *Context, bucket int, ways []Way, carry []Slot, visit func(row int32) (enough bool, _ error),
) (err error) {
	rows := t.buckets[bucket]
	for i := 0; i < len(rows); i++ {
		if i == plainRows && ways != nil {
			if rows, err = t.narrow(c, bucket, ways, carry); err != nil || i == len(rows) {
				return err
			}
		}
		t.load(c, carry, int(rows[i]))
		if enough, err := visit(rows[i]); enough || err != nil {
			return err
		}
	}
	return nil
}

// narrow returns a bucket's first plainRows, and those of the others that may match. An error in an expression is left for
// the conditions to report, if a pair of rows comes to it.
func (t *hashTable) narrow(c *Context, bucket int, ways []Way, carry []Slot) ([]int32, error) {
	all := t.buckets[bucket]
	sorted, err := t.sortedWays(c, bucket, ways, carry)
	rows := slices.Clone(all[:plainRows])
	most := 2*plainRows + len(all)/denseShare
	for i := 0; i < len(sorted) && rows != nil && err == nil; i++ {
		rows, err = sorted[i].appendMatches(c, &ways[i], rows, most)
	}
	if ownFault(err) {
		return all, nil
	} else if sorted == nil || rows == nil || err != nil {
		return all, err
	}
	slices.Sort(rows)
	return slices.Compact(rows), nil
}

func (t *hashTable) sortedWays(c *Context, bucket int, ways []Way, carry []Slot) (_ []sortedWay, err error) {
	if t.narrowed == nil {
		t.narrowed = map[int]*narrowed{}
	}
	if t.narrowed[bucket] == nil {
		t.narrowed[bucket] = new(narrowed)
	}
	n := t.narrowed[bucket]
	n.probes++
	if n.probes != plainProbes+1 {
		return n.ways, nil
	}
	sorted := make([]sortedWay, len(ways))
	for i := range ways {
		if sorted[i], err = t.sortWay(c, &ways[i], t.buckets[bucket][plainRows:], carry); err != nil {
			return nil, err
		}
	}
	n.ways = sorted
	return sorted, nil
}

func (t *hashTable) sortWay(c *Context, way *Way, rows []int32, carry []Slot) (s sortedWay, _ error) {
	const entryBytes = 56
	for _, row := range rows {
		t.load(c, carry, int(row))
		keys, err := c.push(way.Keys)
		if err != nil {
			return s, err
		}
		if !slices.ContainsFunc(keys, types.Value.IsNull) {
			s.entries = append(s.entries, wayEntry{row: row})
			copy(s.entries[len(s.entries)-1].keys[:], keys)
			err = t.charge(c, entryBytes+SizeOf(keys))
		}
		c.pop(keys)
		if err != nil {
			return s, err
		}
	}
	slices.SortFunc(s.entries, func(a, b wayEntry) int { return types.Compare(a.keys[0], b.keys[0]) })
	if len(way.Keys) > 1 {
		s.furthest = make([]types.Value, len(s.entries))
		s.plant(way.second(), 0, len(s.entries))
	}
	return s, c.tick()
}

// second returns the bound of the second key.
func (w *Way) second() *Bound {
	return &w.Bounds[slices.IndexFunc(w.Bounds, func(b Bound) bool { return b.Key == 1 })]
}

// plant fills in the tree over the entries [from, to), and returns its root, or NULL if it is empty.
func (s *sortedWay) plant(bound *Bound, from, to int) types.Value {
	if from == to {
		return types.Null
	}
	middle := (from + to) / 2
	best := s.entries[middle].keys[1]
	for _, below := range [...]types.Value{s.plant(bound, from, middle), s.plant(bound, middle+1, to)} {
		if !below.IsNull() && bound.admits(below, best) {
			best = below
		}
	}
	s.furthest[middle] = best
	return best
}

// appendMatches appends the rows that are within all of a way's bounds. It returns nil if that would make more than most.
func (s *sortedWay) appendMatches(c *Context, way *Way, rows []int32, most int) ([]int32, error) {
	first, end := 0, len(s.entries)
	admits := func(types.Value) bool { return true }
	for i := range way.Bounds {
		bound := &way.Bounds[i]
		value, err := bound.Value.Eval(c)
		if err != nil || value.IsNull() {
			return rows, err
		} else if bound.Key == 1 {
			admits = func(key types.Value) bool { return bound.admits(key, value) }
			continue
		}
		edge := sort.Search(len(s.entries), func(i int) bool { return bound.admits(s.entries[i].keys[0], value) == bound.Lower })
		if bound.Lower {
			first = max(first, edge)
		} else {
			end = min(end, edge)
		}
	}
	if s.furthest == nil && len(rows)+end-first > most {
		return nil, nil
	}
	var visit func(from, to int)
	visit = func(from, to int) {
		middle := (from + to) / 2
		if max(from, first) >= min(to, end) || len(rows) > most || s.furthest != nil && !admits(s.furthest[middle]) {
			return
		}
		if first <= middle && middle < end && admits(s.entries[middle].keys[1]) {
			rows = append(rows, s.entries[middle].row)
		}
		visit(from, middle)
		visit(middle+1, to)
	}
	visit(0, len(s.entries))
	if len(rows) > most {
		return nil, nil
	}
	return rows, nil
}
