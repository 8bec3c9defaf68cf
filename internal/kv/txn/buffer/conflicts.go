package buffer

import "regionfast/internal/base"

// Two transactions conflict if one claims a write of a key that the other uses, as a row or inside a span. Those that
// only read the same row do not.

// Conflicts reports whether two transactions conflict. It is quickest if a has fewer keys.
func Conflicts(a, b *Set) (found bool) {
	a.entries.Scan(func(key base.Key, ours *Entry) bool {
		theirs, shared := b.entries.Get(key)
		found = shared && (ours.ClaimsWrite() && theirs.IsUsed() || ours.IsUsed() && theirs.ClaimsWrite())
		return !found
	})
	return found || a.writesInSpansOf(b) || b.writesInSpansOf(a)
}

func (s *Set) writesInSpansOf(reader *Set) (found bool) {
	if reader.Peeks == nil {
		return false
	}
	for _, span := range reader.Peeks.Spans {
		s.EachEntry(span.Span, func(e *Entry) { found = found || e.ClaimsWrite() && span.Only.Holds(e.Key) })
	}
	return found
}

// AddClaimsOf makes s conflict with everything that another transaction conflicts with. It shares that one's entries.
func (s *Set) AddClaimsOf(other *Set) {
	other.entries.Scan(func(key base.Key, e *Entry) bool {
		if _, known := s.entries.Get(key); e.ClaimsWrite() || e.IsUsed() && !known {
			s.entries.Set(e)
		}
		return true
	})
	if other.Peeks != nil {
		s.Peeks.Spans = append(s.Peeks.Spans, other.Peeks.Spans...)
	}
}
