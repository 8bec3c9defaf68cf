package bench

import (
	"context"
	"sync"
	"time"

	"regionfast/internal/lab/client"
)

// Work is what all nodes did in a second. Unlike CPU time, it hardly depends on what else the machine is doing.
type Work struct {
	Prepares float64 `json:"prepares"`
	Messages float64 `json:"messages"`
	Frames   float64 `json:"frames"`  // each is one write to a socket, and nearly always one packet
	Packets  float64 `json:"packets"` // between nodes, with TCP's acknowledgements
	Syncs    float64 `json:"log_syncs"`

	Allocations float64 `json:"allocations"`
	Allocated   float64 `json:"allocated_bytes"`

	// These are known only of nodes that the benchmark has started. See proc.Activity.
	Reads       float64 `json:"read_calls"`
	Writes      float64 `json:"write_calls"`
	Wakeups     float64 `json:"thread_wakeups"`
	Preemptions float64 `json:"thread_preemptions"`
}

// workSoFar sums the nodes' counters, and also returns each node's. It returns false unless every node has answered.
func (t *Target) workSoFar(ctx context.Context) (sum Work, byNode []map[string]float64, ok bool) {
	byNode = make([]map[string]float64, len(t.Nodes))
	counters := map[string]*float64{
		"regionfast_prepares_total":              &sum.Prepares,
		"regionfast_network_sent_messages_total": &sum.Messages,
		"regionfast_network_sent_frames_total":   &sum.Frames,
		"regionfast_network_sent_packets_total":  &sum.Packets,
		"regionfast_raftlog_syncs_total":         &sum.Syncs,
		"go_memstats_mallocs_total":              &sum.Allocations,
		"go_memstats_alloc_bytes_total":          &sum.Allocated,
	}
	if c, local := t.supervisor.(localSupervisor); local {
		for _, n := range c.Nodes {
			activity, _ := n.Activity() // a node that has ended gives no metrics either
			sum.Reads += float64(activity.Reads)
			sum.Writes += float64(activity.Writes)
			sum.Wakeups += float64(activity.Sleeps)
			sum.Preemptions += float64(activity.Preemptions)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var mu sync.Mutex
	err := client.InParallel(ctx, len(t.Nodes), len(t.Nodes), func(ctx context.Context, i int) error {
		metrics, err := t.Nodes[i].metrics(ctx)
		mu.Lock()
		defer mu.Unlock()
		byNode[i] = metrics
		for name, counter := range counters {
			*counter += metrics[name]
		}
		return err
	})
	return sum, byNode, err == nil
}

// countWork starts to count, and returns the function that ends it. A step in which nodes are lost is not counted,
// since their counters start again.
func (r *ledgerRun) countWork(ctx context.Context) (stop func() (Work, Tail)) {
	if r.Team.Part > 0 || r.Lose != "" || len(r.Await) > 0 || r.target.Postgres || r.target.Nodes[0].HTTP == "" {
		return func() (Work, Tail) { return Work{}, Tail{} }
	}
	before, nodesBefore, hadBefore := r.target.workSoFar(ctx)
	start := time.Now()
	return func() (Work, Tail) {
		after, nodesAfter, hasAfter := r.target.workSoFar(ctx)
		if !hadBefore || !hasAfter {
			return Work{}, Tail{}
		}
		seconds := time.Since(start).Seconds()
		return Work{
			Prepares: (after.Prepares - before.Prepares) / seconds,
			Messages: (after.Messages - before.Messages) / seconds,
			Frames:   (after.Frames - before.Frames) / seconds,
			Packets:  (after.Packets - before.Packets) / seconds,
			Syncs:    (after.Syncs - before.Syncs) / seconds,

			Allocations: (after.Allocations - before.Allocations) / seconds,
			Allocated:   (after.Allocated - before.Allocated) / seconds,
			Reads:       (after.Reads - before.Reads) / seconds,
			Writes:      (after.Writes - before.Writes) / seconds,
			Wakeups:     (after.Wakeups - before.Wakeups) / seconds,
			Preemptions: (after.Preemptions - before.Preemptions) / seconds,
		}, tailBetween(r.target.Nodes, nodesBefore, nodesAfter)
	}
}
