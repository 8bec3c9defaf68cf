package locks

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// Admit must judge a prepare in one step, and a bulk load's has a million keys that each take a seek. So the rows of
// a large prepare are first read into their key states, a slice at a time, while the shard serves others. A key state
// that is in the table sees every later write of its key, so Admit then needs no storage.

// preload is the key states that are kept for one attempt's prepare.
type preload struct {
	keyStates    []*keyState // of the prepare's first items
	bytes        int         // of their rows
	changedBytes int         // of those rows that deltas will change
	blocks       []*blockCheck
	idle         bool // there has been no slice since the last ExpirePreloads
}

// smallRow is the size up to which a row may stay in memory without a second thought. A larger one is counted, or is
// not kept if an item only needs it to exist, as a foreign key does.
const smallRow = 1 << 10

// rowCost is how many bytes take as long to read as a seek does.
const rowCost = 8 << 10

// Preload reads about so many more of the rows that Admit will need. It reports whether it has them all, and their
// size so far. They stay until EndPreload.
func (t *Table) Preload(id base.TxnID, items []rpc.Item, rows int) (done bool, bytes int) {
	p := t.preloadOf(id)
	for ; rows > 0 && len(p.keyStates) < len(items); rows-- {
		it := &items[len(p.keyStates)]
		s := t.keyState(it.Key)
		s.pins++
		p.keyStates = append(p.keyStates, s)
		if it.ReadAt != 0 || it.Absent || it.Delta != nil || it.Mode == rpc.Exists {
			wasLoaded := s.loaded
			t.load(s)
			rows -= len(s.row) / rowCost
			if !wasLoaded && it.Mode == rpc.Exists && it.ReadAt == 0 && len(s.row) > smallRow {
				s.loaded = false
				s.present = true
				s.row = nil
			}
			p.bytes += len(s.row)
			if changesRow(it) {
				p.changedBytes += len(s.row)
			}
		}
	}
	return len(p.keyStates) >= len(items), p.bytes
}

func (t *Table) preloadOf(id base.TxnID) *preload {
	p := t.preloads[id]
	if p == nil {
		if t.preloads == nil {
			t.preloads = map[base.TxnID]*preload{}
		}
		p = new(preload)
		t.preloads[id] = p
	}
	p.idle = false
	return p
}

// Preloading reports whether rows are being kept for an attempt's prepare.
func (t *Table) Preloading(id base.TxnID) bool { return t.preloads[id] != nil }

// EndPreload lets go of an attempt's preloaded rows, if it has any.
func (t *Table) EndPreload(id base.TxnID) {
	if p := t.preloads[id]; p != nil {
		for _, s := range p.keyStates {
			s.pins--
			t.tidy(s)
		}
		delete(t.preloads, id)
	}
}

// ExpirePreloads ends those that have not been used since its last call, as their requests were dropped.
func (t *Table) ExpirePreloads() {
	for id, p := range t.preloads {
		if p.idle {
			t.EndPreload(id)
		}
		p.idle = true
	}
}

// OldestPreload returns the lowest timestamp among the ids of the attempts that have one, or base.MaxTimestamp.
func (t *Table) OldestPreload() base.Timestamp {
	oldest := base.MaxTimestamp
	for id := range t.preloads {
		oldest = min(oldest, id.Time)
	}
	return oldest
}
