package route

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tables is how many locks the calls of a gateway are spread over.
	tables = 8
	// fewestSlots is the size of a table that is idle. It is a power of two.
	fewestSlots = 64
)

// table finds the sub-requests that are in flight by their ids. An id names its table and its slot, so a reply needs no
// hash and no search:
//
//	id    [ serial number, whose low bits are the slot | table ]
//
// Ids only rise, over all the tables together, and a slot holds the whole of its id. So a late reply is never taken for
// a later user of its slot, and a leaseholder can tell which of two requests was sent first.
//
// The mutex also guards what replies do to a call. Once a call has no id left here, nothing else can reach it.
type table struct {
	mu     sync.Mutex
	serial *atomic.Uint64 // of the latest id, in any table
	number uint64
	slots  []slot // a power of two, of which at most half are used
	used   int
	_      [8]byte // fills a cache line
}

// slot is free if its id is zero.
type slot struct {
	id      uint64
	request *subRequest
	lookAt  time.Duration // when the watcher is to look at it, or zero for never
}

func (t *table) slotOf(id uint64) *slot { return &t.slots[id/tables&uint64(len(t.slots)-1)] }

// add returns a fresh id for a sub-request. It skips those whose slots are taken.
func (t *table) add(l *subRequest, lookAt time.Duration) uint64 {
	if 2*t.used >= len(t.slots) {
		t.resize(2 * len(t.slots))
	}
	for {
		id := t.serial.Add(1)*tables + t.number
		if s := t.slotOf(id); s.id == 0 {
			*s = slot{id, l, lookAt}
			t.used++
			return s.id
		}
	}
}

// find returns the slot of an id, or nil.
func (t *table) find(id uint64) *slot {
	if s := t.slotOf(id); s.id == id && id != 0 {
		return s
	}
	return nil
}

func (t *table) remove(s *slot) {
	if l := s.request; l.tally != nil {
		tallies.Put(l.tally)
		l.tally = nil
	}
	*s = slot{}
	t.used--
}

// shrink halves a table that a burst has left large, unless two ids would then share a slot.
func (t *table) shrink() {
	half := len(t.slots) / 2
	if half < fewestSlots || t.used > half/8 {
		return
	}
	for i := range half {
		if t.slots[i].id != 0 && t.slots[half+i].id != 0 {
			return
		}
	}
	t.resize(half)
}

func (t *table) resize(size int) {
	old := t.slots
	t.slots = make([]slot, size)
	for _, s := range old {
		if s.id != 0 {
			*t.slotOf(s.id) = s
		}
	}
}
