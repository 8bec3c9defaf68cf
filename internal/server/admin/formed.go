package admin

import (
	"slices"

	"regionfast/internal/kv"
)

// HasAllCopies reports whether every range has as many copies as the members allow, though perhaps not in their places,
// and the cluster's time would outlive the same losses.
func (p Picture) HasAllCopies() bool {
	wanted := p.presentSafety().Copies
	return !slices.ContainsFunc(p.ranges, func(r kv.RangeStatus) bool { return len(r.Copies) < wanted || r.AwaitsTime })
}
