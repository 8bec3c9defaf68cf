package history

import (
	"slices"
	"time"

	"regionfast/internal/base"
)

// leeway returns how long before a transaction began a commit may have been acknowledged, and still be ordered after
// it. Lost time counts only if the transaction has used a lease of its own gateway.
func (t *Txn) leeway() time.Duration {
	for i := range t.Steps {
		if slices.ContainsFunc(t.OwnLeases, t.Steps[i].touches) {
			return t.LostTime + t.Skew
		}
	}
	return t.Skew
}

// touches reports whether the step reads or writes within a span.
func (s *Step) touches(span base.Span) bool {
	overlaps := func(other base.Span) bool { return other.Start < span.End && span.Start < other.End }
	switch s.Kind {
	case Get, Lock, Put, Change:
		return span.Contains(s.Key)
	case Scan:
		return overlaps(s.Span)
	case Total:
		return slices.ContainsFunc(s.Spans, overlaps)
	}
	return false
}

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
