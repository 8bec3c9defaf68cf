package mvcc

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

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
type Written struct{ repr []byte }

// Size returns a bound on what the batch takes in a memtable.
func (w Written) Size() int {
	const maxNodeBytes = 200
	header, _ := batchrepr.ReadHeader(w.repr)
	return len(w.repr) + maxNodeBytes*int(header.Count)
}

// Meta calls fn for each piece of metadata that the batch sets.
func (w Written) Meta(fn func(name string, value []byte)) {
	for writes := batchrepr.Read(w.repr); ; {
		kind, stored, value, ok, _ := writes.Next() // the batch has been committed, so it is well formed
		if !ok {
			return
		}
		if kind == pebble.InternalKeyKindSet && bytes.HasPrefix(stored, []byte(base.MaxKey)) {
			fn(string(keyOf(stored)[len(base.MaxKey):]), value)
		}
	}
}

// Redo commits a batch that was written to another store.
func (s *Store) Redo(w Written) error {
	batch := s.db.NewBatch()
	if err := batch.SetRepr(bytes.Clone(w.repr)); err != nil {
		return err
	}
	defer s.changes.noteRewrite()
	return cmp.Or(batch.Commit(pebble.NoSync), batch.Close())
}

// commit makes a batch visible.
func (s *Store) commit(b *Batch) error {
	var written Written
	if s.watcher != nil {
		written.repr = bytes.Clone(b.batch.Repr()) // Pebble takes a large batch's memory over
	}
	err := b.batch.Commit(pebble.NoSync)
	s.changes.noteCommit(b.slots, b.wide)
	if s.watcher != nil && err == nil {
		s.watcher.Committed(written)
	}
	return err
}
