package buffer

import (
	"cmp"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv/row"
	"regionfast/internal/kv/rpc"
)

// read is a row, or else a span.
type read struct {
	entry *Entry
	span  base.Span
	only  row.TableFilter // of the span
}

// NoteRow takes in a row as it is at the snapshot.
func (s *Set) NoteRow(e *Entry, got rpc.Row) {
	s.SetStored(e, got.Row, got.Written)
	e.Read = true
	s.reads = append(s.reads, read{entry: e})
	s.freshReadBytes += len(e.Key) + len(got.Row) + entryBytes
}

// NoteSpans takes in some spans that have been read at the snapshot.
func (s *Set) NoteSpans(spans []base.Span, only row.TableFilter) {
	for _, span := range spans {
		s.reads = append(s.reads, read{span: span, only: only})
		s.freshReadBytes += bytesOfSpan(span)
		s.spanBytes += bytesOfSpan(span)
	}
}

// Reads returns how many rows and spans have been read at the snapshot.
func (s *Set) Reads() int { return len(s.reads) }

// KeepReads keeps UndoReads from undoing the reads so far.
func (s *Set) KeepReads() { s.statement = len(s.reads) }

// KeptReads returns how many of the reads UndoReads would leave.
func (s *Set) KeptReads() int { return s.statement }

// UndoReads forgets the reads of a statement that starts again.
func (s *Set) UndoReads() {
	for _, r := range s.reads[s.statement:] {
		if r.entry != nil {
			r.entry.Read = false
		}
	}
	s.reads = s.reads[:s.statement]
}

// ForgetReads forgets them all.
func (s *Set) ForgetReads() {
	s.statement = 0
	s.UndoReads()
}

// ReadsAt returns the first so many reads, as conditions that nothing has changed since the snapshot.
func (s *Set) ReadsAt(snapshot base.Timestamp, count int) rpc.Footprint {
	part := rpc.Footprint{SpanItems: scanned(s.reads[:count], snapshot)}
	for _, r := range s.reads[:count] {
		if r.entry != nil {
			part.Items = append(part.Items, rpc.Item{Key: r.entry.Key, ReadAt: snapshot})
		}
	}
	return part
}

// scanned returns the spans among some reads, joined where they touch.
func scanned(reads []read, snapshot base.Timestamp) (stretches []rpc.SpanItem) {
	var scans []read
	for _, r := range reads {
		if r.entry == nil {
			scans = append(scans, r)
		}
	}
	slices.SortFunc(scans, compareScans)
	for _, r := range scans {
		last := len(stretches) - 1
		if last >= 0 && r.only == stretches[last].Only && r.span.Start <= stretches[last].Span.End {
			stretches[last].Span.End = max(stretches[last].Span.End, r.span.End)
		} else {
			stretches = append(stretches, rpc.SpanItem{Span: r.span, Only: r.only, ReadAt: snapshot})
		}
	}
	return stretches
}

// Joined returns some spans, joined where they touch, as conditions that nothing has changed since the snapshot.
func Joined(spans []rpc.SpanItem, snapshot base.Timestamp) []rpc.SpanItem {
	reads := make([]read, len(spans))
	for i, it := range spans {
		reads[i] = read{span: it.Span, only: it.Only}
	}
	return scanned(reads, snapshot)
}

// compareScans puts the scans of each member together, in order of key.
func compareScans(a, b read) int {
	return cmp.Or(a.only.Compare(b.only), cmp.Compare(a.span.Start, b.span.Start))
}
