// Package timelist is a list in order of timestamps, for what a range keeps of its transactions.
//
// Nearly all such lists have a few items, and are a plain slice. A hot row's have thousands, which come and go in the
// middle. To move half of them each time costs a microsecond, and ten times that while Go's collector marks, since it is
// then shown every pointer that moves. So a long list is cut into pages, and a change moves items only within one:
//
//	short  [10 11 15]
//	long   [10 11 15 ..] [31 31 40 ..] [52 60 ..]
//
// A B-tree would do as much for the long ones, but would add a cache miss to each use of the short ones.
package timelist

import (
	"iter"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
)

// Item is a value with its timestamp.
type Item[V any] struct {
	Time  base.Timestamp
	Value V
}

// List is items in order of time. The caller chooses the order of those with the same time. The zero value is empty.
type List[V any] struct {
	short []Item[V]
	long  *pages[V] // or nil, while all are in short
}

const (
	// A list gets pages above maxShort items, and gives them up again at a quarter of that.
	maxShort = 256
	// keptRoom is the most that an empty list keeps, so that a quiet range's next item allocates nothing.
	keptRoom = 4
)

// Use has an empty list begin in some room of its owner's. The list must not be copied afterwards.
func (l *List[V]) Use(room []Item[V]) {
	if l.Len() == 0 {
		l.short = room[:0]
	}
}

// Len returns how many items there are.
func (l *List[V]) Len() int {
	if l.long != nil {
		return l.long.count()
	}
	return len(l.short)
}

// At returns the item at a place. The pointer is good until the list changes, and the time must be left as it is.
func (l *List[V]) At(i int) *Item[V] {
	if l.long != nil {
		return &l.long.stretchFrom(i)[0]
	}
	return &l.short[i]
}

// Below returns how many items have lower times.
func (l *List[V]) Below(t base.Timestamp) int {
	i, _ := l.Seek(t)
	return i
}

// Seek returns Below, and the item at that place, which is nil at the end.
func (l *List[V]) Seek(t base.Timestamp) (int, *Item[V]) {
	if l.long != nil {
		return l.long.seek(t)
	}
	// Most searches end near the end, whose memory is then all that they touch.
	low, high := len(l.short), len(l.short)
	for step := 1; low > 0 && l.short[low-1].Time >= t; step *= 4 {
		high = low - 1
		low = max(low-step, 0)
	}
	i := low + countBelow(l.short[low:high], t)
	if i == len(l.short) {
		return i, nil
	}
	return i, &l.short[i]
}

// Through returns how many items have that time or a lower one.
func (l *List[V]) Through(t base.Timestamp) int {
	if t == base.MaxTimestamp {
		return l.Len()
	}
	return l.Below(t + 1)
}

func countBelow[V any](items []Item[V], t base.Timestamp) int {
	low, high := 0, len(items)
	for low < high {
		if middle := (low + high) / 2; items[middle].Time < t {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Insert adds an item at a place, which must keep the times in order.
func (l *List[V]) Insert(i int, t base.Timestamp, value V) {
	item := Item[V]{t, value}
	if len(l.short) == maxShort {
		l.long = pagesOf(l.short)
		l.short = nil
	}
	if l.long != nil {
		l.long.insert(i, item)
		return
	}
	if old := l.short; len(old) == cap(old) && len(old) <= keptRoom {
		l.short = append(make([]Item[V], 0, max(4*len(old), keptRoom)), old...)
		clear(old) // it may be the owner's room, which would keep the values
	}
	if i == len(l.short) {
		l.short = append(l.short, item)
	} else {
		l.short = slices.Insert(l.short, i, item)
	}
}

// Append adds an item whose time is no lower than any other's.
func (l *List[V]) Append(t base.Timestamp, value V) { l.Insert(l.Len(), t, value) }

// Delete removes the item at a place.
func (l *List[V]) Delete(i int) {
	switch {
	case l.long != nil:
		l.long.delete(i)
		l.shortenIfFew()
	case len(l.short) == 1 && cap(l.short) > keptRoom:
		l.short = nil
	default:
		l.short = without(l.short, i)
	}
}

// without removes an element by moving the shorter side of a slice. That is mostly the front.
func without[T any](list []T, i int) []T {
	if i >= len(list)/2 || len(list) <= keptRoom {
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	clear(list[:1])
	return list[1:]
}

func (l *List[V]) shortenIfFew() {
	if l.long.count() <= maxShort/4 {
		*l = l.Clone()
	}
}

// Drop removes the items that are picked, which it asks about in order.
func (l *List[V]) Drop(pick func(Item[V]) bool) {
	if l.long != nil {
		l.long.drop(pick)
		l.shortenIfFew()
		return
	}
	l.short = slices.DeleteFunc(l.short, pick)
	if len(l.short) == 0 {
		l.short = nil
	}
}

// All yields the items in order. Meanwhile none may be added or removed.
func (l *List[V]) All() iter.Seq2[base.Timestamp, V] { return l.From(0) }

// From is All, but leaves out so many.
func (l *List[V]) From(first int) iter.Seq2[base.Timestamp, V] {
	return func(yield func(base.Timestamp, V) bool) {
		for i := first; i < l.Len(); {
			for _, item := range l.stretchFrom(i) {
				if !yield(item.Time, item.Value) {
					return
				}
				i++
			}
		}
	}
}

// stretchFrom returns the item at a place, and those after it in the same memory.
func (l *List[V]) stretchFrom(i int) []Item[V] {
	if l.long != nil {
		return l.long.stretchFrom(i)
	}
	return l.short[i:]
}

// AnyFrom reports whether a value is picked, among those from a place on.
func (l *List[V]) AnyFrom(first int, pick func(V) bool) bool {
	for _, value := range l.From(first) {
		if pick(value) {
			return true
		}
	}
	return false
}

// Any reports whether a value is picked.
func (l *List[V]) Any(pick func(V) bool) bool { return l.AnyFrom(0, pick) }

// Clone returns a copy.
func (l *List[V]) Clone() (clone List[V]) {
	if l.long == nil {
		return List[V]{short: slices.Clone(l.short)}
	}
	for t, value := range l.All() {
		clone.Append(t, value)
	}
	return clone
}

// WarmEnd has the end of the list fetched into the processor's cache. A long list is in use, and so is there already.
func (l *List[V]) WarmEnd() { prefetch.End(l.short, 2) }

// WarmStart does that for a walk through the list.
func (l *List[V]) WarmStart() { prefetch.Slice(l.short) }
