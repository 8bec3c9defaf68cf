package feed

import (
	"cmp"
	"slices"
	"sort"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A statement's deletions are sent first, so that a row whose key changes is never there twice. Its other changes follow
// as they were written. But its unique values are checked at its end, while a subscriber checks them after each row. So
// if rows may have handed such values on, this file frees each value before it is taken again: updates come before
// insertions, and among the updates, the entries of the unique indexes show which row has taken a value from which.
// That needs no index's expression or predicate to be evaluated.

var operationOrder = []catalog.Operations{catalog.Truncate, catalog.Delete, catalog.Update, catalog.Insert}

// uniqueIndex is the keys of a unique index, other than the primary key, of a table whose updates are sent.
type uniqueIndex struct {
	base.Span
	table *catalog.Table
}

// uniqueIndexesOf returns them in order of key.
func uniqueIndexesOf(tables []published) (indexes []uniqueIndex) {
	for _, t := range tables {
		for _, index := range t.Indexes {
			if index.Unique && !index.Building && t.operations&catalog.Update != 0 {
				indexes = append(indexes, uniqueIndex{index.EntrySpan(), t.Table})
			}
		}
	}
	slices.SortFunc(indexes, func(a, b uniqueIndex) int { return cmp.Compare(a.Start, b.Start) })
	return indexes
}

func spansOf(indexes []uniqueIndex) (spans []base.Span) {
	for _, index := range indexes {
		spans = append(spans, index.Span)
	}
	return spans
}

// handovers returns, for the key of each row that has taken unique values from others, the keys of those.
func (d *decoder) handovers(commit []kv.Change) (from map[base.Key][]base.Key) {
	for _, c := range commit {
		if c.Row == nil || c.Previous == nil {
			continue
		}
		i := sort.Search(len(d.unique), func(i int) bool { return d.unique[i].End > c.Key })
		if i == len(d.unique) || d.unique[i].Start > c.Key {
			continue
		}
		table := d.unique[i].table
		if taker, giver := table.RowKeyOf(c.Key, c.Row), table.RowKeyOf(c.Key, c.Previous); taker != giver {
			if from == nil {
				from = map[base.Key][]base.Key{}
			}
			from[taker] = append(from[taker], giver)
		}
	}
	return from
}

// inOrder sorts the events of a commit.
func (d *decoder) inOrder(events []event, commit []kv.Change) []event {
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.place, b.place) })
	events = d.splitUntraced(events)
	from := withMoves(d.handovers(commit), events)
	if from != nil {
		events = d.giversFirst(events, from)
	}
	byKind := from != nil || slices.ContainsFunc(events, func(e event) bool { return e.untraced || e.rewritten })
	rank := func(e event) int {
		place := slices.Index(operationOrder, e.operation)
		if e.isOfAllRows() || e.operation == catalog.Truncate { // a load comes before the changes of its rows
			return place - len(operationOrder)
		} else if !byKind {
			return min(place, slices.Index(operationOrder, catalog.Update))
		}
		return place
	}
	slices.SortStableFunc(events, func(a, b event) int { return rank(a) - rank(b) })
	return events
}

// splitUntraced is for the tables whose indexes do not show the handovers. If several of their updates change unique
// values, each of those becomes a deletion and an insertion.
func (d *decoder) splitUntraced(events []event) []event {
	const replace = catalog.Delete | catalog.Insert
	var places []int
	for i, e := range events {
		if !e.untraced || e.operation != catalog.Update || d.byID[e.table.ID].operations&replace != replace {
			continue
		}
		changes := func(x *catalog.Index) bool {
			return x.Unique && textOf(e.table, e.old, x.Uses) != textOf(e.table, e.new, x.Uses)
		}
		if slices.ContainsFunc(e.table.Indexes, changes) {
			places = append(places, i)
		}
	}
	if len(places) < 2 {
		return events
	}
	for _, i := range places {
		deletion, insertion := events[i].halves()
		events[i] = deletion
		events = append(events, insertion)
	}
	return events
}

// giversFirst puts each update after those that it takes values from. Rows that swap values have no such order, so one
// row of each cycle is deleted and inserted instead, if the feed sends both.
func (d *decoder) giversFirst(events []event, from map[base.Key][]base.Key) (sorted []event) {
	type update struct {
		event
		givers                 []base.Key // that have yet to be looked at
		begun, placed, inCycle bool
	}
	updates := map[base.Key]*update{}
	for _, e := range events {
		if e.operation == catalog.Update {
			updates[e.key] = &update{event: e, givers: from[e.key]}
		}
	}
	place := func(u *update) {
		const replace = catalog.Delete | catalog.Insert
		u.placed = true
		if t := d.byID[u.table.ID]; u.inCycle && t.operations&replace == replace {
			deletion, insertion := u.halves()
			sorted = append(sorted, deletion, insertion)
		} else {
			sorted = append(sorted, u.event)
		}
	}
	for _, e := range events {
		if e.operation != catalog.Update {
			sorted = append(sorted, e)
			continue
		}
		// A chain can have millions of rows, so the search keeps a stack of its own.
		for stack := []*update{updates[e.key]}; len(stack) > 0 && !stack[0].placed; {
			u := stack[len(stack)-1]
			u.begun = true
			if len(u.givers) == 0 {
				place(u)
				stack = stack[:len(stack)-1]
				continue
			}
			giver := updates[u.givers[0]]
			u.givers = u.givers[1:]
			switch {
			case giver == nil || giver.placed:
			case giver.begun:
				giver.inCycle = true
			default:
				stack = append(stack, giver)
			}
		}
	}
	return sorted
}
