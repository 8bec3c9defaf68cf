package history

import (
	"slices"

	"regionfast/internal/base"
)

// lastWriteSeenBy returns the place of the last commit that was acknowledged before a transaction began, and that wrote
// something which the transaction has read or overwritten. Even a gateway whose clock has lost time must come after it.
func (o *Order) lastWriteSeenBy(t *Txn) milestone {
	var last milestone
	o.keys.Scan(func(key base.Key) bool {
		if !slices.ContainsFunc(t.Steps, func(s Step) bool { return s.conflictsOn(key) }) {
			return true
		}
		for _, w := range o.writes[key] {
			writer := o.txns[w.place-1]
			if writer.Outcome == Committed && writer.End < t.Start-t.Staleness && w.place > last.place {
				last = milestone{writer.End, w.place, writer}
			}
		}
		return true
	})
	return last
}

// conflictsOn reports whether the step's result depends on the row of a key, or replaces it. A change that was made
// commutes with others.
func (s *Step) conflictsOn(key base.Key) bool {
	switch s.Kind {
	case Get, Lock, Put:
		return s.Key == key
	case Change:
		return s.Key == key && !s.Done
	case Scan:
		return s.Span.Contains(key)
	case Total:
		return slices.ContainsFunc(s.Spans, func(span base.Span) bool { return span.Contains(key) })
	}
	return false
}
