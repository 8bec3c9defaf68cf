// Package buffer is what a transaction has read and is going to write. It does no I/O, and has no clock.
//
// Nothing that a transaction does reaches a range before its commit, apart from its locks. Until then a Set holds it:
//
//	entries    for each key, what is known or assumed of its row, and the write that will replace it
//	undo log   the writes that later ones have replaced, for savepoints, cursors (hide.go) and change feeds (trail.go)
//	reads      the rows and spans that were read at the snapshot, in order
//	peeks      the spans that nearby replicas have shown, each with a digest
//
// Footprint turns all that into the conditions and writes of a prepare. The members of a group each have a Set, and so
// does the group, so conflicts.go says when two of them depend on each other.
//
// Whoever makes the trips (packages txn and group) notes the answers in the fields of an Entry.
package buffer

import (
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// Set is one transaction's buffer. The zero value is empty. It is not safe for concurrent use.
type Set struct {
	entries    index
	undo       []undo
	step       kv.Step // of the next write: see trail.go
	overwrites bool    // it has written a table's key twice
	between    bool    // a statement has begun or ended since the last write
	hiding     int32   // how many calls of Hide have yet to show their writes
	blocks     []rpc.SpanItem
	barriers   []base.Span
	room       *room        // see Borrow
	returnedAt kv.Savepoint // see Return

	reads     []read // at the snapshot
	statement int    // where the running one began in reads

	// Peeks is nil unless the transaction has begun to speculate.
	Peeks *Peeks
	// Joint says that this is the set of a group, whose entries join those of its members.
	Joint bool

	// Bytes is the size of the keys, and of the rows and changes to be written.
	Bytes                       int
	storedBytes, freshReadBytes int // of the rows in entries; of reads since they were condensed
	spanBytes                   int // of the spans in reads
}

type undo struct {
	entry *Entry
	Write
}

// Entry returns the entry of a key, which it makes if there is none.
func (s *Set) Entry(key base.Key) *Entry {
	e, ok := s.entries.Get(key)
	if !ok {
		e = s.newEntry()
		e.Key = key
		s.entries.Set(e)
		s.Bytes += len(key)
	}
	return e
}

// Get returns the entry of a key, if there is one.
func (s *Set) Get(key base.Key) (*Entry, bool) { return s.entries.Get(key) }

// Len returns the number of entries.
func (s *Set) Len() int { return s.entries.Len() }

// KeyAt returns the key of the entry at a position, in order of key.
func (s *Set) KeyAt(i int) base.Key { return s.entries.At(i).Key }

// Scan visits the entries in order of key, until visit returns false.
func (s *Set) Scan(visit func(base.Key, *Entry) bool) { s.entries.Scan(visit) }

// EachEntry visits the entries in a span, in order of key.
func (s *Set) EachEntry(span base.Span, fn func(*Entry)) {
	s.entries.Ascend(span.Start, func(key base.Key, e *Entry) bool {
		if key < span.End {
			fn(e)
		}
		return key < span.End
	})
}

// SetStored notes the row that a key was found to have.
func (s *Set) SetStored(e *Entry, row []byte, written base.Timestamp) {
	s.storedBytes += len(row) - len(e.Stored)
	e.Stored = row
	e.Written = written
}

// Dematerialize undoes MaterializeDelta for a row that has been locked, and then changed by a delta and in no other way.
func (s *Set) Dematerialize(e *Entry, delta *row.Delta) {
	e.Write = Write{Step: e.Step, Delta: delta, after: e.after}
	e.Exists = true
	e.Tests = delta.Tests
	e.ReportedAt = e.LockedAt
	e.LockedAt = 0
	s.SetStored(e, nil, 0)
}

// SetWrite replaces an entry's write, which goes to the undo log.
func (s *Set) SetWrite(e *Entry, w Write) {
	if s.undo == nil {
		s.undo = make([]undo, 0, 8)
	}
	s.undo = append(s.undo, undo{e, e.Write})
	s.between = false
	s.Bytes += len(w.Row) + w.Delta.Size()
	w.after = s.Savepoint()
	w.Step = s.step
	s.overwrites = s.overwrites || e.isWrite() && e.Key >= kv.FirstTableKey
	e.Write = w
	e.everWritten = true
}

// Put buffers a write.
func (s *Set) Put(key base.Key, value []byte) { s.SetWrite(s.Entry(key), Write{Put: true, Row: value}) }

// SetBarrier makes the transaction a schema change of a span.
func (s *Set) SetBarrier(span base.Span) {
	if !slices.Contains(s.barriers, span) {
		s.barriers = append(s.barriers, span)
	}
}

// HasBarriers reports whether SetBarrier has been called.
func (s *Set) HasBarriers() bool { return len(s.barriers) > 0 }

// HasWrites reports whether there is any write that has not been undone.
func (s *Set) HasWrites() bool { return len(s.undo) > 0 }

// Holds reports whether the transaction has written, or asked to lock, any key of a span.
func (s *Set) Holds(span base.Span) (holds bool) {
	s.EachEntry(span, func(e *Entry) { holds = holds || e.Put || e.Delta != nil || e.Asked })
	return holds
}

// MayLockRows is as in kv.RowLocks.
func (s *Set) MayLockRows(keys kv.KeySet) (may bool) {
	left := 1000 // a routine's loop may ask after each of its keys
	s.entries.Ascend(keys.Span.Start, func(key base.Key, e *Entry) bool {
		if key >= keys.Span.End {
			return false
		}
		left--
		may = left == 0 || keys.Only.Holds(key) && (e.Shared || e.Asked && (e.Stored != nil || e.Exists))
		return !may
	})
	return may
}

// HasLocked reports whether exclusive locks have shown the rows of all of some keys.
func (s *Set) HasLocked(keys []base.Key) bool {
	return !slices.ContainsFunc(keys, func(key base.Key) bool {
		e, known := s.entries.Get(key)
		return !known || e.LockedAt == 0
	})
}

// Savepoint marks the present state of the writes.
func (s *Set) Savepoint() kv.Savepoint { return s.returnedAt + kv.Savepoint(len(s.undo)) }

// RollbackTo undoes the writes since a savepoint.
func (s *Set) RollbackTo(to kv.Savepoint) {
	for ; len(s.undo) > int(to); s.undo = s.undo[:len(s.undo)-1] {
		u := s.undo[len(s.undo)-1]
		s.Bytes -= len(u.entry.Row) + u.entry.Delta.Size()
		u.entry.Write = u.Write
		u.entry.MaterializeDelta()
	}
}

// WithWrites lays the transaction's own writes over the stored rows of some spans.
func (s *Set) WithWrites(stored []kv.Pair, spans []base.Span, only row.TableFilter) []kv.Pair {
	var merged []kv.Pair
	for _, span := range spans {
		s.EachEntry(span, func(e *Entry) {
			if !e.Put || !only.Holds(e.Key) {
				return
			}
			for ; len(stored) > 0 && stored[0].Key <= e.Key; stored = stored[1:] {
				if stored[0].Key < e.Key {
					merged = append(merged, stored[0])
				}
			}
			if e.Row != nil {
				merged = append(merged, kv.Pair{Key: e.Key, Row: e.Row})
			}
		})
	}
	if merged == nil {
		return stored
	}
	return append(merged, stored...)
}

// Ingest adds an item that has a block.
func (s *Set) Ingest(block rpc.SpanItem) {
	s.blocks = append(s.blocks, block)
	s.Bytes += block.Rows.Size()
}

// Blocks returns those items.
func (s *Set) Blocks() []rpc.SpanItem { return s.blocks }
