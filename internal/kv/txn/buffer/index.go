package buffer

import (
	"slices"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
)

// fewEntries is the most that an index keeps in a list. An insertion then moves less than a B-tree's would.
const fewEntries = 64

// index is entries in order of key. Most transactions have few, and need no tree.
type index struct {
	few  []*Entry
	many *btree.Map[base.Key, *Entry] // if not nil, it has them all
}

// search returns the place of a key in x.few.
func (x *index) search(key base.Key) (place int, found bool) {
	for end := len(x.few); place < end; {
		if middle := (place + end) / 2; x.few[middle].Key < key {
			place = middle + 1
		} else {
			end = middle
		}
	}
	return place, place < len(x.few) && x.few[place].Key == key
}

func (x *index) Get(key base.Key) (*Entry, bool) {
	if x.many != nil {
		return x.many.Get(key)
	}
	if place, found := x.search(key); found {
		return x.few[place], true
	}
	return nil, false
}

// Set adds an entry, or replaces the one that has its key.
func (x *index) Set(e *Entry) {
	if x.many == nil && len(x.few) == fewEntries {
		x.many = new(btree.Map[base.Key, *Entry])
		for _, e := range x.few {
			x.many.Load(e.Key, e)
		}
		x.few = nil
	}
	if x.many != nil {
		x.many.Set(e.Key, e)
		return
	}
	if x.few == nil {
		x.few = make([]*Entry, 0, roomEntries)
	}
	if place, found := x.search(e.Key); found {
		x.few[place] = e
	} else {
		x.few = slices.Insert(x.few, place, e)
	}
}

func (x *index) Delete(key base.Key) {
	if x.many != nil {
		x.many.Delete(key)
	} else if place, found := x.search(key); found {
		x.few = slices.Delete(x.few, place, place+1)
	}
}

func (x *index) Len() int {
	if x.many != nil {
		return x.many.Len()
	}
	return len(x.few)
}

// At returns the entry at a position.
func (x *index) At(i int) *Entry {
	if x.many == nil {
		return x.few[i]
	}
	_, e, _ := x.many.GetAt(i)
	return e
}

// Scan is Ascend from the first key.
func (x *index) Scan(visit func(base.Key, *Entry) bool) {
	if x.many != nil {
		x.many.Scan(visit)
	} else {
		visitEach(x.few, visit)
	}
}

// Ascend visits the entries from a key on, until visit returns false. That must add no entry.
func (x *index) Ascend(from base.Key, visit func(base.Key, *Entry) bool) {
	if x.many != nil {
		x.many.Ascend(from, visit)
		return
	}
	place, _ := x.search(from)
	visitEach(x.few[place:], visit)
}

func visitEach(entries []*Entry, visit func(base.Key, *Entry) bool) {
	for _, e := range entries {
		if !visit(e.Key, e) {
			return
		}
	}
}
