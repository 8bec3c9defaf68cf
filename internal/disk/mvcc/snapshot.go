package mvcc

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// snapshot is the stored keys within some bounds, as they were at one moment. It may be kept for long: when one of its
// arenas has been flushed, it takes a copy of its own part of that.
type snapshot struct {
	store        *Store
	files        *pebble.Snapshot
	lower, upper []byte

	mu     sync.Mutex
	layers []layer // the newest first; nil once it is closed
}

func (s *Store) newSnapshot(lower, upper []byte) *snapshot {
	for {
		v := s.view.Load()
		snap := &snapshot{store: s, files: s.db.NewSnapshot(), lower: lower, upper: upper}
		hold := func() {
			snap.layers = v.layers()
			for _, l := range snap.layers {
				l.hold()
			}
			s.queue.snapshots[snap] = struct{}{}
		}
		if s.ifCurrent(v, hold) {
			return snap
		}
		_ = snap.files.Close() // it has no error to give
	}
}

func (s *snapshot) newIterator(opts *pebble.IterOptions) (*iterator, error) {
	files, err := s.files.NewIter(opts)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return overlay(files, s.layers, opts), nil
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
	for _, l := range s.layers {
		l.release()
	}
	s.layers = nil
	_ = s.files.Close() // it has no error to give
}
