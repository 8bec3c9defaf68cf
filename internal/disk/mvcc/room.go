package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"regionfast/internal/disk/room"
)

// ErrNoRoom means that some work was not begun, since Options.Room has too little for it.
var ErrNoRoom = errors.New("the disk has too little room")

// Unflushed returns about the most that the batches in memory will take on the disk.
func (s *Store) Unflushed() int64 { return s.view.Load().bytes() }

// stepIfItFits is step, or else returns ErrNoRoom.
//
// A file stays until a merge has passed its last key, so until then the merge keeps a second copy of part of it. One that
// frees nothing in the end begins only if it has room to get there.
func (s *Store) stepIfItFits(m *merge) error {
	if s.room == nil {
		return s.step(m)
	}
	set := s.view.Load().files
	table := int64(s.tableBytes())
	left := set.sizeIn(m.target(), m.keys)
	most := min(left, table)
	for _, run := range m.runs {
		size := set.sizeIn(run.space, m.keys)
		left += size
		most += min(size, max(table, int64(s.arenaBytes)))
	}
	next := min(left, table)
	if !m.begun && !m.frees && !s.room.Fits(room.Copying, min(most+next, left)) || !s.room.Hold(room.Freeing, next) {
		return ErrNoRoom
	}
	defer s.room.Release(next)
	m.begun = true
	return s.step(m)
}

// dropKnownVersions leaves out the versions that the store has already. A restart applies the log again from each saved
// state, and a disk that is short of room could not take those rows a second time.
//
// The caller holds store.putting, so Collect removes no deletion meanwhile.
func (b *Batch) dropKnownVersions() {
	it, _, err := b.store.newIterator(new(pebble.IterOptions))
	if err != nil {
		b.note(err)
		return
	}
	kept := b.entries[:0]
	removes := false // what the store shows may be about to go
	for rest := entry(b.entries); len(rest) > 0; {
		e := rest[:rest.size()]
		rest = rest.next()
		removes = removes || e.kind() != setEntry
		if !removes && isVersion(e.key()) && it.SeekPrefixGE(e.key()) && bytes.Equal(it.Key(), e.key()) {
			if row, err := it.ValueAndErr(); err == nil && bytes.Equal(row, e.value()) {
				b.count--
				continue
			}
		}
		kept = append(kept, e...)
	}
	b.entries = kept
	b.note(it.Close())
}
