package sim

import (
	"context"
	"time"

	"regionfast/internal/base"
)

// Reshaped counts what became of ranges in a run, to show that the faults had something to meet.
type Reshaped struct{ Splits, Merges, Thaws, Checksums int64 }

// Add adds another run's counts.
func (r *Reshaped) Add(o Reshaped) {
	r.Splits = r.Splits + o.Splits
	r.Merges = r.Merges + o.Merges
	r.Thaws = r.Thaws + o.Thaws
	r.Checksums = r.Checksums + o.Checksums
}

// churn splits ranges and lets them merge again, over and over, until a time.
func (c *cluster) churn(until time.Duration) {
	if c.Now() >= until {
		return
	}
	c.After(c.upTo(700*ms), func() { c.churn(until) })
	n := oneOf(c.rand, c.nodes...)
	ranges := n.Cluster().Ranges()
	key := oneOf(c.rand, ranges...).Span.Start
	splits := len(rangesOfRows(n)) < maxRanges && c.oneIn(2)
	if splits {
		key = c.key()
	}
	c.logEvent("a range at %q may be merged away; split first: %t", key, splits)
	n.process.Go(func() {
		if ctx, keys := context.Background(), []base.Key{key}; !splits || n.Cluster().Split(ctx, keys) == nil {
			_ = n.Cluster().Unpin(ctx, keys)
		}
	})
}

// tally takes the counts of a node's run as it ends. A consistency check must find nothing that was not planted.
func (c *cluster) tally(n *node) {
	stats := n.Stats()
	c.paths.Add(Paths{
		stats.Speculations, stats.LostSpeculations, stats.Shipped, stats.LostShipments,
		stats.Groups, stats.GroupMembers, stats.RefusedGroups, stats.GroupRecalls,
	})
	c.reshaped.Add(Reshaped{stats.Splits, stats.Merges, stats.Thaws, stats.Checksums})
	if !c.damaged && stats.ReplicasDiverged+stats.AuditsUndecided > 0 {
		c.fail("an audit found replicas that differ, says %v", n)
	}
}
