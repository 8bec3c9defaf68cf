package group

import (
	"maps"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/txn/buffer"
)

// This file works out which members of a batch depend on each other. See buffer.Conflicts.

// divide separates the runs that conflict with an obstacle, or with an earlier run that does, from the others. Both
// results keep their order. No independent run has read or overwritten the write of a dependent one, so the
// independent runs can commit first.
func divide(runs []*Run, obstacles []*buffer.Set) (independent, dependent []*Run) {
	if len(obstacles) == 0 {
		return runs, nil
	}
	blocked := &buffer.Set{Peeks: &buffer.Peeks{}} // has the claims of all obstacles, and of the dependent runs so far
	for _, obstacle := range obstacles {
		blocked.AddClaimsOf(obstacle)
	}
	for _, run := range runs {
		if buffer.Conflicts(run.buf, blocked) {
			blocked.AddClaimsOf(run.buf)
			dependent = append(dependent, run)
		} else {
			independent = append(independent, run)
		}
	}
	return independent, dependent
}

// connectedSets divides runs into as many sets as it can without parting two that conflict. Each set keeps their order.
func connectedSets(runs []*Run) [][]*Run {
	txns := make([]*buffer.Set, len(runs))
	for i, run := range runs {
		txns[i] = run.buf
	}
	keys := 0
	for _, t := range txns {
		keys += t.Len()
	}
	writers := make(map[base.Key]int, keys) // for each key, the index of one transaction that claims a write of it
	for i, t := range txns {
		t.Scan(func(key base.Key, e *buffer.Entry) bool {
			if e.ClaimsWrite() {
				writers[key] = i
			}
			return true
		})
	}
	var writtenKeys []base.Key // in order, once a span needs them
	connected := newDisjointSets(len(txns))
	for i, t := range txns {
		t.Scan(func(key base.Key, e *buffer.Entry) bool {
			if writer, written := writers[key]; written && e.IsUsed() {
				connected.unite(i, writer)
			}
			return true
		})
		if t.Peeks == nil {
			continue
		}
		for _, span := range t.Peeks.Spans {
			if writtenKeys == nil {
				writtenKeys = slices.Sorted(maps.Keys(writers))
			}
			first, _ := slices.BinarySearch(writtenKeys, span.Span.Start)
			end, _ := slices.BinarySearch(writtenKeys, span.Span.End)
			for _, key := range writtenKeys[first:end] {
				if span.Only.Holds(key) {
					connected.unite(i, writers[key])
				}
			}
		}
	}
	sets := make([][]*Run, len(runs))
	for i, run := range runs {
		root := connected.find(i)
		sets[root] = append(sets[root], run)
	}
	return slices.DeleteFunc(sets, func(set []*Run) bool { return set == nil })
}

// disjointSets is a union-find structure over indexes. Each element is the index of its parent.
type disjointSets []int

func newDisjointSets(size int) disjointSets {
	parents := make(disjointSets, size)
	for i := range parents {
		parents[i] = i
	}
	return parents
}

func (d disjointSets) find(i int) int {
	for d[i] != i {
		d[i] = d[d[i]]
		i = d[i]
	}
	return i
}

func (d disjointSets) unite(i, j int) { d[d.find(i)] = d.find(j) }
