package buffer

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

const (
	// entryBytes is about what a key costs a transaction, apart from its bytes and its rows'.
	entryBytes = 256
	// writtenWeight is how much more a byte of a written row counts. Its commit copies it more often than an entry.
	writtenWeight = 3
	// maxReadBytes is how much a transaction remembers of its reads one by one: about 100,000 rows.
	maxReadBytes = 32 << 20
)

// Memory returns about how many bytes the set takes, or will when it commits.
func (s *Set) Memory() int {
	return writtenWeight*s.Bytes + s.storedBytes + s.spanBytes + entryBytes*s.entries.Len()
}

// WrittenKeys returns at most how many keys are written one by one, and not in blocks.
func (s *Set) WrittenKeys() int { return min(len(s.undo), s.entries.Len()) }

// StoredBytes returns the size of the stored rows in the entries.
func (s *Set) StoredBytes() int { return s.storedBytes }

// LimitReads condenses the reads if they have grown too many. No operation may be under way.
func (s *Set) LimitReads() {
	if s.freshReadBytes > maxReadBytes {
		s.Condense()
	}
}

// Condense replaces what has only been read by one span for each index, so that a query of any length can stream. A
// write by another anywhere in such a span is then a conflict, which matters only if this transaction writes too.
func (s *Set) Condense() {
	var kept, scans []read
	for _, r := range s.reads {
		if e := r.entry; e == nil {
			scans = append(scans, r)
		} else if e.Put || e.Delta != nil || e.everWritten || e.Claim != 0 || e.Asked || e.Absent || e.Exists {
			kept = append(kept, r)
		} else {
			scans = append(scans, read{span: base.Point(e.Key), only: *cmp.Or(e.Only, new(row.TableFilter))})
			s.entries.Delete(e.Key)
			s.Bytes = s.Bytes - len(e.Key)
			s.storedBytes = s.storedBytes - len(e.Stored)
		}
	}
	slices.SortFunc(scans, compareScans)
	for i, r := range scans {
		last := len(kept) - 1
		if i > 0 && r.only == kept[last].only && indexOf(r.span.Start) == indexOf(kept[last].span.Start) {
			kept[last].span.End = max(kept[last].span.End, r.span.End)
		} else {
			kept = append(kept, r)
		}
	}
	s.reads = kept
	s.freshReadBytes = 0
	s.spanBytes = 0
	for _, r := range kept {
		if r.entry == nil {
			s.spanBytes += bytesOfSpan(r.span)
		}
	}
	s.statement = len(kept) // a statement that starts again can no longer take its reads back
}

// bytesOfSpan is what it costs to remember that a span was read.
func bytesOfSpan(span base.Span) int { return len(span.Start) + len(span.End) + 64 }

// indexOf returns what a key has in common with all of its index: the numbers of its space and of the index. The first
// byte of each tells its length, as package sql/catalog lays them out.
func indexOf(key base.Key) base.Key {
	end := 0
	for numbers := 0; numbers < 2 && end < len(key); numbers++ {
		switch key[end] {
		case 0xf0:
			end += 3
		case 0xf1:
			end += 5
		default:
			end++
		}
	}
	return key[:min(end, len(key))]
}
