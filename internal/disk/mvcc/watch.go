package mvcc

import (
	"bytes"

	"regionfast/internal/base"
)

// Watcher is how the simulator sees every state that a crash could leave. Whatever writes to a store must tell it.
type Watcher interface {
	// Committed is called when a batch has become visible. It may read the store.
	Committed(Written)
	// Flushed is called when all the batches so far are durable.
	Flushed()
}

// Written is a copy of a batch.
type Written struct {
	entries []byte
	count   int
}

// Size returns what the batch takes in an arena.
func (w Written) Size() int { return footprint(len(w.entries), w.count) }

// Meta calls fn for each piece of metadata that the batch sets.
func (w Written) Meta(fn func(name string, value []byte)) {
	for e := entry(w.entries); len(e) > 0; e = e.next() {
		if e.kind() == setEntry && bytes.HasPrefix(e.key(), []byte(base.MaxKey)) {
			fn(string(keyOf(e.key())[len(base.MaxKey):]), e.value())
		}
	}
}

// Redo commits a batch that was written to another store.
func (s *Store) Redo(w Written) error { return s.commit(w.entries, w.count) }
