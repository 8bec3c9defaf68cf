package buffer

import (
	"sync"

	"regionfast/internal/base/prefetch"
)

// roomEntries is as many keys as most transactions have.
const roomEntries = 12

// room is the memory of a small set. It is all zero while it is in the pool.
type room struct {
	used    int // entries
	index   [roomEntries]*Entry
	reads   [4]read
	undo    [8]undo
	entries [roomEntries]Entry
}

var rooms = sync.Pool{New: func() any { return new(room) }}

// Borrow gives an empty set memory that others have returned, so that it allocates nothing while it is small.
func (s *Set) Borrow() {
	s.room = rooms.Get().(*room)
	s.entries.few = s.room.index[:0]
	s.reads = s.room.reads[:0]
	s.undo = s.room.undo[:0]
}

// Return empties a set that has borrowed its memory, and reports whether it has done so. Then nobody may use any of its
// entries again, and only Savepoint still answers as it did. Calling it is optional.
func (s *Set) Return() bool {
	r := s.room
	if r == nil || s.hiding > 0 {
		return false
	}
	*s = Set{Peeks: s.Peeks, returnedAt: s.Savepoint()}
	if r.undo[0].entry != nil {
		clear(r.undo[:])
	}
	clear(r.index[:])
	clear(r.reads[:])
	clear(r.entries[:r.used])
	r.used = 0
	rooms.Put(r)
	return true
}

func (s *Set) newEntry() *Entry {
	r := s.room
	if r == nil || r.used == len(r.entries) {
		return new(Entry)
	}
	r.used++
	return &r.entries[r.used-1]
}

// Warm asks the processor for the memory that the set has borrowed, and for its keys.
func (s *Set) Warm() {
	r := s.room
	if r == nil {
		return
	}
	prefetch.Before(r, &r.entries)
	used := min(s.Len(), roomEntries)
	prefetch.Room(r.entries[:used:used])
	for i := range used {
		prefetch.String(r.entries[i].Key)
	}
}
