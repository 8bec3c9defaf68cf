package locks

import (
	"regionfast/internal/base"
	"regionfast/internal/kv/row"
)

// VacantEnd returns the end of a span in which no key has a version, or may get one at or below a timestamp.
func (t *Table) VacantEnd(span base.Span, at base.Timestamp) base.Span {
	t.keyStates.each(span, true, func(s *keyState) bool {
		if len(s.decided) == 0 && !s.blocksRead(at) {
			return true
		}
		span.Start = s.key.Next()
		return false
	})
	if span.Empty() {
		return span
	}
	t.stored.Scan(span, row.Member{}, base.MaxTimestamp, true, func(key base.Key, _ []byte, _ base.Version) bool {
		span.Start = key.Next()
		return false
	})
	return span
}
