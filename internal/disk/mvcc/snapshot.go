package mvcc

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is the stored keys within some bounds, as they were at one moment. It may be kept for long: when one of its
// arenas has been flushed, it takes a copy of its own part of that. It keeps the files, so merges wait if it is very old.
type snapshot struct {
	store        *Store
	files        *fileSet
	steps        int64 // the store's count when it was made
	lower, upper []byte

	mu     sync.Mutex
	layers []layer // the newest first; nil once it is closed
}

func (s *Store) newSnapshot(lower, upper []byte) *snapshot {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	v := s.view.Load()
	snap := &snapshot{store: s, files: v.files, steps: s.steps.Load(), lower: lower, upper: upper, layers: v.hold()}
	s.queue.snapshots[snap] = struct{}{}
	return snap
}

func (s *snapshot) newIterator(opts *pebble.IterOptions) (*iterator, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return overlay(s.files, s.layers, opts), nil
}

// iterateArenas leaves the files out.
func (s *snapshot) iterateArenas(opts *pebble.IterOptions) *iterator {
	s.mu.Lock()
	defer s.mu.Unlock()
	return overlaySpaces(s.files, nil, s.layers, opts)
}

// detach lets go of an arena, which the caller holds too. It copies without the lock, as its thread has a low priority.
func (s *snapshot) detach(a *arena) {
	s.mu.Lock()
	i := slices.IndexFunc(s.layers, func(l layer) bool { return l.arena == a })
	if i < 0 {
		s.mu.Unlock()
		return
	}
	whole := s.layers[i]
	s.mu.Unlock()

	part := whole.extract(s.lower, s.upper)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.layers != nil {
		s.layers[i] = part
		whole.release()
	}
}

func (s *snapshot) close() {
	s.store.queue.mu.Lock()
	delete(s.store.queue.snapshots, s)
	s.store.queue.mu.Unlock()

	s.mu.Lock()
	defer s.mu.Unlock()
	release(s.files, s.layers)
	s.layers = nil
}
