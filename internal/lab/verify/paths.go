package verify

import (
	"context"
	"fmt"
	"strings"
	"time"

	"regionfast/internal/lab/localcluster"
)

// pathCounters are the nodes' counts of speculation and group commit. No verdict rests on them. They show whether the
// run has put those paths to the test.
var pathCounters = []string{
	"speculations", "lost_speculations", "shipped", "lost_shipments",
	"groups", "group_members", "refused_groups", "group_recalls", "exact_commits", "missed_commits", "leased_commits",
}

// countPaths reads the counters every second until ctx ends, and returns a line with their sums. What a node counted in
// its last second before a kill is missing.
func countPaths(ctx context.Context, c *localcluster.Cluster) string {
	latest := map[*localcluster.Node]map[string]float64{}
	sums := make([]float64, len(pathCounters))
	for ctx.Err() == nil {
		for _, n := range c.Nodes {
			asking, cancel := context.WithTimeout(ctx, time.Second)
			current, err := n.Metrics(asking)
			cancel()
			if err != nil {
				continue
			}
			if current["process_start_time_seconds"] != latest[n]["process_start_time_seconds"] {
				latest[n] = nil
			}
			for i, counter := range pathCounters {
				name := "regionfast_" + counter + "_total"
				sums[i] += max(0, current[name]-latest[n][name])
			}
			latest[n] = current
		}
		time.Sleep(time.Second)
	}
	counts := make([]string, len(sums))
	for i, sum := range sums {
		counts[i] = fmt.Sprintf("%.0f %s", sum, strings.ReplaceAll(pathCounters[i], "_", " "))
	}
	return "the nodes counted " + strings.Join(counts, ", ")
}
