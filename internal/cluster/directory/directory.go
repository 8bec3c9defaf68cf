// Package directory tells every node where every range is.
//
// The directory is stored nowhere. A range's descriptor lives in the range itself, and its leaseholder
// publishes it to all nodes, in numbered batches that name only what changed. Each node holds the whole
// picture in memory, and asks a publisher again for whatever it missed.
//
//	n1: "changes 41..42: r7 is mine in term 6, r9 is healthy"  -->  every node, or its region's relay (relay.go)
//
// So no range and no node is on the path of a look-up or of a failover. The picture may be stale, or
// have gaps where no leaseholder has spoken yet; a request that goes to the wrong place is turned away.
package directory

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/base/slab"
)

// Entry is the last word from a range's leaseholder. It is never modified.
type Entry struct {
	*Descriptor
	Term            uint64
	Publisher       base.Process
	Change          uint64 // the publisher's count of changes
	Leased          bool   // false once the publisher has given the lease up
	FullyReplicated bool   // every replica is where it belongs, votes, and has caught up
	Bytes           int64
	// Behind is the nodes whose replicas do not keep up, and so add nothing to a majority for now.
	Behind []base.NodeID
	// GrownFrom is the voters from before the range grew, until a majority has stored that they are no longer needed.
	GrownFrom []base.NodeID
}

// Copies returns the nodes whose replicas count: the range outlives the loss of any minority of them.
func (e *Entry) Copies() []base.NodeID {
	if len(e.GrownFrom) > 0 {
		return e.GrownFrom
	}
	return slices.MinFunc(e.Voters(), func(a, b []base.NodeID) int { return len(a) - len(b) })
}

// Code is the entry's binary form.
func (e *Entry) Code(c *codec.Coder) {
	codeShared(c, &e.Descriptor)
	codec.Uint(c, &e.Term)
	c.Process(&e.Publisher)
	codec.Uint(c, &e.Change)
	c.Bool(&e.Leased)
	c.Bool(&e.FullyReplicated)
	codec.Uint(c, &e.Bytes)
	codec.Uints(c, &e.Behind)
	codec.Uints(c, &e.GrownFrom)
}

func (e *Entry) newerThan(old *Entry) bool {
	if e.ID != old.ID {
		return e.Generation > old.Generation
	}
	return cmp.Or(cmp.Compare(e.Generation, old.Generation), cmp.Compare(e.Term, old.Term), cmp.Compare(e.Change, old.Change)) > 0
}

// Map holds entries that do not overlap. It is safe for concurrent use.
//
// Only a change of bounds takes the write lock. A failover replaces thousands of entries while thousands of clients
// look ranges up, and a writer would have to wait for those clients' turns on a core: see journal/lock-convoys.md.
type Map struct {
	mu    sync.RWMutex
	byEnd btree.Map[base.Key, *slot]
	slots slab.Of[slot]
	news  atomic.Uint64

	flat    atomic.Pointer[flat] // or nil
	copying sync.Mutex           // guards next
	next    *nextFlat            // or nil
	misses  atomic.Int64         // see noteMiss

	highest atomic.Uint64 // generation
}

// slot holds the latest entry of one range, for as long as that range keeps its bounds.
type slot struct {
	atomic.Pointer[Entry]
	retired atomic.Bool // it has left the tree
	end     [20]byte    // room for its key there, which outlives the entry
}

// News rises whenever some keys get a new leaseholder or a new range.
func (m *Map) News() uint64 { return m.news.Load() }

// HighestGeneration returns the highest generation of any range that the map has been told of.
func (m *Map) HighestGeneration() uint64 { return m.highest.Load() }

// Len returns the number of entries.
func (m *Map) Len() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.byEnd.Len()
}

// Find returns the entry for a key, or nil, and the end of the stretch for which that is the answer.
func (m *Map) Find(key base.Key) (found *Entry, end base.Key) {
	if f := m.flat.Load(); f != nil {
		found, end = f.find(key)
		if found != nil {
			return found, end
		}
	}
	found, end = m.findInTree(key)
	if found != nil {
		m.noteMiss(m.Len())
	}
	return found, end
}

func (m *Map) findInTree(key base.Key) (found *Entry, end base.Key) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	end = base.MaxKey
	m.byEnd.Ascend(key, func(_ base.Key, s *slot) bool {
		e := s.Load()
		if e.Span.Contains(key) {
			found = e
			end = e.Span.End
		} else if e.Span.Start > key {
			end = e.Span.Start
		}
		return e.Span.End == key
	})
	return found, end
}

// Before returns the entry that ends at a key, or nil.
func (m *Map) Before(key base.Key) *Entry {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s, found := m.byEnd.Get(key)
	if !found {
		return nil
	}
	return s.Load()
}

// Within returns the entries that overlap a span, in order.
func (m *Map) Within(span base.Span) []*Entry {
	if span == base.Everything {
		all := m.copyTree()
		entries := make([]*Entry, 0, all.Len())
		all.Scan(func(_ base.Key, s *slot) bool {
			entries = append(entries, s.Load())
			return true
		})
		return entries
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.within(span)
}

// copyTree is for a walk through all the ranges. That takes milliseconds, and once news waits for the lock, every
// look-up does. A copy shares the tree's nodes.
func (m *Map) copyTree() *btree.Map[base.Key, *slot] {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byEnd.Copy()
}

func (m *Map) within(span base.Span) (entries []*Entry) {
	m.byEnd.Ascend(span.Start, func(_ base.Key, s *slot) bool {
		e := s.Load()
		if e.Span.Overlaps(span) {
			entries = append(entries, e)
		}
		return e.Span.End < span.End
	})
	return entries
}

// Learn takes the entry in if it is newer than all that it overlaps.
func (m *Map) Learn(e *Entry) bool {
	for was := m.highest.Load(); was < e.Generation; was = m.highest.Load() {
		m.highest.CompareAndSwap(was, e.Generation)
	}
	if learned, sameBounds := m.replace(e); sameBounds {
		return learned
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	overlapped := m.within(e.Span)
	for _, old := range overlapped {
		if !e.newerThan(old) {
			return false
		}
	}
	for _, old := range overlapped {
		s, _ := m.byEnd.Delete(old.Span.End)
		s.retired.Store(true)
		m.slots.Retire()
	}
	s := m.slots.New()
	s.Store(e)
	end := e.Span.End
	packString(s.end[:], &end)
	m.byEnd.Set(end, s)
	if len(overlapped) != 1 || overlapped[0].ID != e.ID || overlapped[0].Term != e.Term {
		m.news.Add(1)
	}
	return true
}

// replace is Learn for a range that the map has with the same bounds, as it nearly always does.
func (m *Map) replace(e *Entry) (learned, sameBounds bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s, found := m.slotEnding(e.Span)
	for found {
		old := s.Load()
		switch {
		case old.ID != e.ID || old.Span.Start != e.Span.Start:
			return false, false
		case !e.newerThan(old):
			return false, true
		case s.CompareAndSwap(old, e):
			if old.Term != e.Term {
				m.news.Add(1)
			}
			return true, true
		}
	}
	return false, false
}

// slotEnding returns the slot of the range that ends where a span does. The caller holds m.mu.
func (m *Map) slotEnding(span base.Span) (_ *slot, found bool) {
	if f := m.flat.Load(); f != nil {
		if s, end := f.slotOf(span.Start); s != nil && end == span.End {
			return s, true
		}
	}
	return m.byEnd.Get(span.End)
}

// LimitSpan returns as much of one end of a span as n entries hold, and any gaps between them.
func (m *Map) LimitSpan(span base.Span, n int, fromEnd bool) base.Span {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if fromEnd {
		m.byEnd.Descend(span.End, func(end base.Key, _ *slot) bool {
			if end < span.End && end > span.Start {
				n--
				if n == 0 {
					span.Start = end
				}
			}
			return end > span.Start
		})
		return span
	}
	m.byEnd.Ascend(span.Start, func(end base.Key, _ *slot) bool {
		if end > span.Start && end < span.End {
			n--
			if n == 0 {
				span.End = end
			}
		}
		return end < span.End
	})
	return span
}
