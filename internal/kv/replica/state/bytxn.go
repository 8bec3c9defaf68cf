package state

import (
	"iter"

	"regionfast/internal/base"
	"regionfast/internal/kv/replica/timelist"
)

// ByTxn is a map from attempts, kept as a list in their order. Attempts come nearly in that order and leave nearly
// in it, so it is mostly touched at its ends: one cache line, where a hash table takes four. The zero value is empty.
type ByTxn[V any] struct{ list timelist.List[withGateway[V]] }

// withGateway is a value, and what the list's time leaves out of its attempt's id.
type withGateway[V any] struct {
	gateway base.Process
	value   V
}

// Few is room for a short list, in the memory of its owner.
type Few[V any] [3]timelist.Item[withGateway[V]]

// Use has an empty list begin in some room. The list must not be copied afterwards.
func (m *ByTxn[V]) Use(room *Few[V]) { m.list.Use(room[:]) }

// Len returns how many attempts there are.
func (m *ByTxn[V]) Len() int { return m.list.Len() }

// find returns where an attempt is and its value, or else where it would be and nil.
func (m *ByTxn[V]) find(id base.TxnID) (int, *V) {
	i, item := m.list.Seek(id.Time)
	for item != nil && item.Time == id.Time {
		if item.Value.gateway == id.Gateway {
			return i, &item.Value.value
		}
		if id.Compare(base.TxnID{Time: item.Time, Gateway: item.Value.gateway}) < 0 {
			break
		}
		i++
		if i == m.list.Len() {
			break
		}
		item = m.list.At(i)
	}
	return i, nil
}

// Lookup returns an attempt's value, and whether it has one.
func (m *ByTxn[V]) Lookup(id base.TxnID) (value V, ok bool) {
	if _, found := m.find(id); found != nil {
		return *found, true
	}
	return value, false
}

// Get returns an attempt's value, or zero.
func (m *ByTxn[V]) Get(id base.TxnID) V {
	value, _ := m.Lookup(id)
	return value
}

// Add gives an attempt a value unless it has one, and reports whether it has done so.
func (m *ByTxn[V]) Add(id base.TxnID, value V) bool { return m.addOrFind(id, value) == nil }

// Set gives an attempt a value.
func (m *ByTxn[V]) Set(id base.TxnID, value V) {
	if found := m.addOrFind(id, value); found != nil {
		*found = value
	}
}

func (m *ByTxn[V]) addOrFind(id base.TxnID, value V) (found *V) {
	i, found := m.find(id)
	if found == nil {
		m.list.Insert(i, id.Time, withGateway[V]{id.Gateway, value})
	}
	return found
}

// Take removes an attempt, and returns its value, or zero.
func (m *ByTxn[V]) Take(id base.TxnID) (value V) {
	if i, found := m.find(id); found != nil {
		value = *found
		m.list.Delete(i)
	}
	return value
}

// Drop removes the attempts that are picked.
func (m *ByTxn[V]) Drop(pick func(base.TxnID, V) bool) {
	m.list.Drop(func(item timelist.Item[withGateway[V]]) bool {
		return pick(base.TxnID{Time: item.Time, Gateway: item.Value.gateway}, item.Value.value)
	})
}

// All yields the attempts in order. Meanwhile none may be added or removed.
func (m *ByTxn[V]) All() iter.Seq2[base.TxnID, V] {
	return func(yield func(base.TxnID, V) bool) {
		for at, rest := range m.list.All() {
			if !yield(base.TxnID{Time: at, Gateway: rest.gateway}, rest.value) {
				return
			}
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
	if m.Len() > 0 {
		value = m.list.At(0).Value.value
	}
	return value
}

// Last returns the newest attempt's value, or zero.
func (m *ByTxn[V]) Last() (value V) {
	if n := m.Len(); n > 0 {
		value = m.list.At(n - 1).Value.value
	}
	return value
}

// Warm has the end of the list fetched.
func (m *ByTxn[V]) Warm() { m.list.WarmEnd() }

// WarmStart does that for a walk through the list.
func (m *ByTxn[V]) WarmStart() { m.list.WarmStart() }

// Clone returns a copy.
func (m *ByTxn[V]) Clone() ByTxn[V] { return ByTxn[V]{m.list.Clone()} }
