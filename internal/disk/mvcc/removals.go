package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A scan steps over each removal, and over the key that it hides, until a merge has brought the two together. In a large
// store the bottom's turn may be hours away. So a removal goes as soon as nothing older has its key, and a span in which
// Collect has removed most keys goes to the bottom by itself.

// olderKeys is what lies below the runs of a merge, and is not part of it.
type olderKeys struct {
	fileIterator
	sought bool
}

func newOlderKeys(set *fileSet, m *merge) *olderKeys {
	var older []keyspace
	if m.output != nil {
		older = set.spaces[slices.Index(set.spaces, m.runs[len(m.runs)-1].space)+1:]
	}
	return &olderKeys{fileIterator: set.newIterator(older, new(pebble.IterOptions))}
}

// mayHave takes stored keys in order.
func (o *olderKeys) mayHave(key []byte) bool {
	if !o.sought || o.Valid() && compare(o.Key(), key) < 0 {
		o.sought = true
		o.SeekGE(key)
	}
	return o.Error() != nil || o.Valid() && bytes.Equal(o.Key(), key)
}

// emptiedRange is some whole rows, of whose keys Collect has removed many.
type emptiedRange struct {
	keyRange
	keys  int
	bytes int64
}

// A range is worth a merge of its own if its removals are for at least a part in emptiedShare of it, and either a scan
// would spend milliseconds on them, or they free so much that the range could then join its neighbour.
const leastEmptiedKeys, leastEmptiedBytes, emptiedShare = 8192, 8 << 20, 4

// noteRemovals is called with a batch of Collect, before that is committed. goesOn says that the last call ended where
// this one began.
func (s *Store) noteRemovals(b *Batch, goesOn bool) {
	if b.count == 0 {
		return
	}
	r := emptiedRange{keys: b.count}
	r.lower = bytes.Clone(prefixOf(entry(b.entries).key()))
	for e := entry(b.entries); len(e) > 0; e = e.next() {
		r.upper = e.key()
		if e.kind() == deleteEntry {
			frees, _ := binary.Uvarint(e.value())
			r.bytes += int64(frees)
		}
	}
	if r.keys < leastEmptiedKeys/16 && r.bytes < leastEmptiedBytes/16 {
		return
	}
	r.upper = append(bytes.Clone(prefixOf(r.upper)), isBare)

	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	if last := len(s.emptied) - 1; goesOn && last >= 0 && compare(s.emptied[last].upper, r.upper) < 0 {
		before := s.emptied[last]
		r.lower, r.keys, r.bytes = before.lower, before.keys+r.keys, before.bytes+r.bytes
		s.emptied = s.emptied[:last]
	}
	s.emptied = append(s.emptied, r)
}

// mergeEmptied moves to the bottom the ranges that are worth it, once their removals are in runs.
func (s *Store) mergeEmptied(ranges []emptiedRange) {
	for _, r := range ranges {
		if (r.keys >= leastEmptiedKeys || r.bytes >= leastEmptiedBytes) && s.sizeOf(r.keyRange) <= emptiedShare*r.bytes {
			s.takeSteps(&merge{keys: r.keyRange, everyRun: true, frees: true})
		}
	}
}
