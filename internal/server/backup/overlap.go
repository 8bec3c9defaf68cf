package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Receipts and turns keep a second history out of a place, but older versions had neither. Both histories then went on
// from one hold, so their segments overlap. Those of one history agree wherever they overlap, since a page of changes
// is whole or fails.

// checkOverlaps fails if two of the chain's segments differ about the time between its backup and its moment.
func (c *Chain) checkOverlaps(ctx context.Context) error {
	m := c.Manifests[0]
	var furthest *segment // of the overlapping ones so far; it has all the time that the next shares with any of them
	for i, name := range c.segments {
		follows := furthest != nil && name.after < furthest.through
		leads := i+1 < len(c.segments) && c.segments[i+1].after < name.through
		if !follows && !leads {
			continue
		}
		s, err := c.archive.getSegment(ctx, name, m.Cluster)
		if unusable(err) || errors.Is(err, errCold) {
			continue // eachChange fails if it needs that one
		} else if err != nil {
			return err
		}
		if follows {
			after, through := max(s.after, m.At), min(s.through, furthest.through, c.until)
			if at := firstDifference(furthest.within(after, through), s.within(after, through)); at != 0 {
				return fmt.Errorf("%v and %v are of two histories, as when a cluster's data folders have been put back "+
					"or copied; give --at %s for the last moment that they share, or move the files that were "+
					"written for one history out of the place", furthest.name(), name, formatLSN(at-1))
			}
		}
		if furthest == nil || s.through > furthest.through {
			furthest = s
		}
	}
	return nil
}

// within returns the changes with after < timestamp <= through.
func (s *segment) within(after, through base.Timestamp) []kv.Change {
	outside := func(c kv.Change) bool { return c.Version.Time <= after || c.Version.Time > through }
	return slices.DeleteFunc(slices.Clone(s.changes), outside)
}

// firstDifference returns the timestamp at which two lists of changes part, or zero if they are the same.
func firstDifference(a, b []kv.Change) base.Timestamp {
	if len(a) > len(b) {
		a, b = b, a
	}
	for i, x := range a {
		y := b[i]
		if x.Version != y.Version || x.Key != y.Key || !bytes.Equal(x.Row, y.Row) || (x.Row == nil) != (y.Row == nil) {
			return min(x.Version.Time, y.Version.Time)
		}
	}
	if len(b) > len(a) {
		return b[len(a)].Version.Time
	}
	return 0
}
