package state

import (
	"iter"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/prefetch"
)

// ByTxn is a map from attempts, kept as a list in their order. Attempts come nearly in that order and leave nearly
// in it, so it is mostly touched at its ends: one cache line, where a hash table takes four. The zero value is empty.
type ByTxn[V any] struct{ list []withTxn[V] }

// shortList is the room that Take leaves to an empty list, so that a quiet range's next record allocates nothing.
const shortList = 4

type withTxn[V any] struct {
	id    base.TxnID
	value V
}

// Few is room for a short list, in the memory of its owner.
type Few[V any] [3]withTxn[V]

// Use has an empty list begin in some room. The list must not be copied afterwards.
func (m *ByTxn[V]) Use(room *Few[V]) {
	if len(m.list) == 0 {
		m.list = room[:0]
	}
}

// Len returns how many attempts there are.
func (m *ByTxn[V]) Len() int { return len(m.list) }

// find returns where an attempt is, or would be. It looks back from the end in growing steps.
func (m *ByTxn[V]) find(id base.TxnID) (int, bool) {
	low := len(m.list)
	high := len(m.list)
	for step := 1; low > 0 && m.list[low-1].id.Time >= id.Time; step *= 4 {
		low = max(low-step, 0)
	}
	for low < high {
		if middle := (low + high) / 2; m.list[middle].id.Compare(id) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(m.list) && m.list[low].id == id
}

// Lookup returns an attempt's value, and whether it has one.
func (m *ByTxn[V]) Lookup(id base.TxnID) (value V, ok bool) {
	i, ok := m.find(id)
	if ok {
		value = m.list[i].value
	}
	return value, ok
}

// Get returns an attempt's value, or zero.
func (m *ByTxn[V]) Get(id base.TxnID) V {
	value, _ := m.Lookup(id)
	return value
}

// Set gives an attempt a value.
func (m *ByTxn[V]) Set(id base.TxnID, value V) {
	i, ok := m.find(id)
	if ok {
		m.list[i].value = value
		return
	}
	if old := m.list; len(old) == cap(old) && len(old) <= shortList {
		m.list = append(make([]withTxn[V], 0, max(4*len(old), shortList)), old...)
		clear(old) // it may be a Few, which would keep their values
	}
	if i == len(m.list) {
		m.list = append(m.list, withTxn[V]{id, value})
	} else {
		m.list = slices.Insert(m.list, i, withTxn[V]{id, value})
	}
}

// Take removes an attempt, and returns its value, or zero.
func (m *ByTxn[V]) Take(id base.TxnID) (value V) {
	i, ok := m.find(id)
	if !ok {
		return value
	}
	value = m.list[i].value
	switch {
	case len(m.list) == 1 && cap(m.list) > shortList:
		m.list = nil
	case i < len(m.list)/2 && len(m.list) > shortList:
		copy(m.list[1:], m.list[:i])
		m.list[0], m.list = withTxn[V]{}, m.list[1:]
	default:
		m.list = slices.Delete(m.list, i, i+1)
	}
	return value
}

// Drop removes the attempts that are picked.
func (m *ByTxn[V]) Drop(pick func(base.TxnID, V) bool) {
	m.list = slices.DeleteFunc(m.list, func(e withTxn[V]) bool { return pick(e.id, e.value) })
	if len(m.list) == 0 {
		m.list = nil
	}
}

// All yields the attempts in order. Meanwhile none may be added or removed.
func (m *ByTxn[V]) All() iter.Seq2[base.TxnID, V] {
	return func(yield func(base.TxnID, V) bool) {
		for i := 0; i < len(m.list) && yield(m.list[i].id, m.list[i].value); i++ {
		}
	}
}

// IDs returns the attempts in order.
func (m *ByTxn[V]) IDs() (ids []base.TxnID) {
	for id := range m.All() {
		ids = append(ids, id)
	}
	return ids
}

// First returns the oldest attempt's value, or zero.
func (m *ByTxn[V]) First() (value V) {
	if len(m.list) > 0 {
		value = m.list[0].value
	}
	return value
}

// Last returns the newest attempt's value, or zero.
func (m *ByTxn[V]) Last() (value V) {
	if len(m.list) > 0 {
		value = m.list[len(m.list)-1].value
	}
	return value
}

// Warm has the end of the list fetched.
func (m *ByTxn[V]) Warm() { prefetch.End(m.list, 2) }

// WarmStart does that for a walk through the list.
func (m *ByTxn[V]) WarmStart() { prefetch.Slice(m.list) }

// Clone returns a copy.
func (m *ByTxn[V]) Clone() ByTxn[V] { return ByTxn[V]{slices.Clone(m.list)} }
