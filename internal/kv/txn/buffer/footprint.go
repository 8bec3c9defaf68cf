package buffer

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/base/assert"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// NeedsNoPrepare reports whether the transaction writes nothing, and has no assumption left to check.
func (s *Set) NeedsNoPrepare(optimistic bool) bool {
	needed := len(s.barriers)+len(s.blocks) > 0
	s.entries.Scan(func(_ base.Key, e *Entry) bool {
		needed = needed || e.Put || e.Delta != nil || optimistic && e.Reported() || e.Peeked && e.ForUpdate
		return !needed
	})
	return !needed
}

// Footprint returns everything that the transaction relies on and does, after some other spans that it relies on.
// The items are appended to room, which is empty.
func (s *Set) Footprint(snapshot base.Timestamp, others []rpc.SpanItem, room []rpc.Item) rpc.Footprint {
	part := rpc.Footprint{Items: room}
	part.SpanItems = append(others, scanned(s.reads, snapshot)...)
	part.SpanItems = append(part.SpanItems, s.PeekedSpanItems()...)
	part.SpanItems = append(part.SpanItems, s.blocks...)
	for _, span := range s.barriers {
		part.SpanItems = append(part.SpanItems, rpc.SpanItem{Span: span, Barrier: true})
	}
	s.entries.Scan(func(key base.Key, e *Entry) bool {
		if !e.Matters() {
			return true
		}
		assert.That(e.Delta == nil || !e.Known(), "a change to a row that is known would be lost")
		it := rpc.Item{Key: key, ReadAt: e.LockedAt, Absent: e.Absent || e.Known() && e.Stored == nil}
		if e.Read || e.MustRetain && !e.Known() { // which a scan has shown
			it.ReadAt = snapshot
		}
		if e.Peeked {
			it.Digest = rpc.DigestRow(e.Stored)
		}
		if (e.OrdersDraws() || e.Delta != nil || s.Joint && e.Peeked) && e.DrewBehind != 0 {
			it.ReadAt = e.DrewBehind
		} else if e.LockedAt != 0 {
			it.ReadAt = Earliest(it.ReadAt, e.DrewBehind)
		}
		it.ForUpdate = e.ForUpdate && s.Peeks != nil
		it.ForShare = e.SkipsSharedLock()
		it.Joint = s.Joint
		it.Retains = e.KeepsLock() || e.LockOrders
		switch {
		case e.Put:
			it.Mode = rpc.Write
			it.Row = e.Row
			if e.Exists && !e.Known() {
				it.Delta = &row.Delta{Tests: e.Tests} // what an earlier change reported must still hold
			}
		case e.Known() || e.Absent || e.MustRetain || e.Retained && !e.Exists:
			it.Mode = rpc.Read
		case e.Delta == nil && len(e.Tests) == 0:
			it.Mode = rpc.Exists
		default:
			it.Mode, it.Delta = rpc.Delta, e.Pending()
		}
		part.Items = append(part.Items, it)
		return true
	})
	return part
}

// Items sorts the entries, and returns an item for each distinct one.
func Items(entries []*Entry, item func(*Entry) rpc.Item) rpc.Footprint {
	return itemsIn(make([]rpc.Item, 0, len(entries)), entries, item)
}

// Keys is Items for a request that names only the keys. They are appended to room, which is empty.
func Keys(entries []*Entry, room []rpc.Item) rpc.Footprint {
	return itemsIn(room, entries, func(e *Entry) rpc.Item { return rpc.Item{Key: e.Key} })
}

func itemsIn(room []rpc.Item, entries []*Entry, item func(*Entry) rpc.Item) rpc.Footprint {
	slices.SortFunc(entries, func(a, b *Entry) int { return cmp.Compare(a.Key, b.Key) })
	for i, e := range entries {
		if i == 0 || e != entries[i-1] {
			room = append(room, item(e))
		}
	}
	return rpc.Footprint{Items: room}
}
