package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"regionfast/internal/lab/client"
	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/proc"
	"regionfast/internal/lab/wan"
)

// A trace shows, second by second, where an overload is: in the load generator, or in which node.

// traceLegend explains the lines of a trace.
const traceLegend = "Each second: the generator's cores; its new connections, timeouts, refusals and attempts that " +
	"found no connection; and for the first node of each region: cores, queueing delay in ms, window, commits."

// metrics returns a node's own metrics by name. Series that differ only in their labels are summed, and are also
// there one by one, with their labels.
func (n Node) metrics(ctx context.Context) (map[string]float64, error) {
	page, err := call(ctx, "http://"+n.HTTP+"/metrics?scope=node", nil)
	values := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		name, _, _ := strings.Cut(series, "{")
		value, _ := strconv.ParseFloat(text, 64)
		values[name] += value
		if name != series {
			values[series] = value
		}
	}
	return values, err
}

// startTrace writes a line each second until stop is called, if a trace was asked for.
func (o Observer) startTrace(ctx context.Context, t *Target, bank *ledger.Bank) (stop func()) {
	if !o.Trace {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var traces []*nodeTrace
	for i, n := range t.Nodes {
		if n.HTTP != "" && (i == 0 || t.Nodes[i-1].Region != n.Region) {
			traces = append(traces, &nodeTrace{node: n})
		}
	}
	o.Note("%s", traceLegend)
	var running sync.WaitGroup
	running.Go(func() {
		began := time.Now()
		generator := generatorTrace{at: began, cpu: proc.OwnCPU(), clients: bank.Clients.Stats()}
		for second := 0; sleep(ctx, time.Until(began.Add(time.Duration(second)*time.Second))) == nil; second++ {
			columns := make([]string, 1+len(traces))
			columns[0] = generator.next(bank.Clients.Stats())
			var asking sync.WaitGroup
			for i, trace := range traces {
				asking.Go(func() { columns[1+i] = trace.next(ctx) })
			}
			asking.Wait()
			if second > 0 {
				o.Note("trace %3d: %s", second-1, strings.Join(columns, " | "))
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// generatorTrace is the load generator's counts when they were last read.
type generatorTrace struct {
	at      time.Time
	cpu     time.Duration
	clients client.Stats
}

func (g *generatorTrace) next(clients client.Stats) string {
	before := *g
	*g = generatorTrace{at: time.Now(), cpu: proc.OwnCPU(), clients: clients}
	met := func(kind string) int64 { return clients.Errors[kind].Count - before.clients.Errors[kind].Count }
	cores := (g.cpu - before.cpu).Seconds() / g.at.Sub(before.at).Seconds()
	return fmt.Sprintf("%.1f %5d %5d %5d %5d", cores, clients.ColdDials-before.clients.ColdDials,
		met(client.TimedOut), met("53000"), met(client.NoConnection))
}

// nodeTrace is a node's metrics when they were last read.
type nodeTrace struct {
	node    Node
	at      time.Time
	metrics map[string]float64
}

func (n *nodeTrace) next(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
	defer cancel()
	metrics, err := n.node.metrics(ctx)
	if err != nil {
		return fmt.Sprintf("%18s", "-")
	}
	before := *n
	n.at = time.Now()
	n.metrics = metrics
	rate := func(name string) float64 {
		return max(metrics[name]-before.metrics[name], 0) / n.at.Sub(before.at).Seconds()
	}
	return fmt.Sprintf("%.1f %3.0f %4.0f %5.0f", rate("process_cpu_seconds_total"),
		metrics["regionfast_queue_delay_seconds"]*1000, metrics["regionfast_admission_window"],
		rate("regionfast_commits_total"))
}

// traceWaits writes the 99th percentile of each second, if a trace was asked for.
func (o Observer) traceWaits(timeline []ledger.Second) {
	if !o.Trace {
		return
	}
	var line strings.Builder
	for _, second := range timeline {
		fmt.Fprintf(&line, " %.0f", millis(second.Transfers, 99))
	}
	o.Note("trace of p99, ms:%s", &line)
}

// catchUpLegend explains the further lines that a return adds to a trace.
const catchUpLegend = "Each second too, for each region: its leases, its replicas in recovery, the followers " +
	"that its leaders have behind, the kB that those lack, and the kB that it sent for catching up. " +
	"Last, the kB on the fullest link."

// traceCatchingUp writes a line each second until stop is called, if a trace was asked for.
func (r *returnRun) traceCatchingUp(ctx context.Context) (stop func()) {
	if !r.Trace {
		return func() {}
	}
	r.Note("%s", catchUpLegend)
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		var sentBefore byRegion
		relayBefore := r.cluster.WAN.Stats()
		for next := time.Now(); sleep(ctx, time.Until(next)) == nil; next = next.Add(time.Second) {
			asking, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
			sums, _ := sumMetrics(asking, r.cluster.Nodes, leasesMetric, recoveryMetric, behindMetric, owedMetric, bulkMetric)
			cancel()
			var columns []string
			for region, sent := range sums[bulkMetric] {
				columns = append(columns, fmt.Sprintf("%5.0f %5.0f %5.0f %6.0f %5.0f",
					sums[leasesMetric][region], sums[recoveryMetric][region], sums[behindMetric][region],
					sums[owedMetric][region]/1e3, max(sent-sentBefore[region], 0)/1e3))
			}
			sentBefore = sums[bulkMetric]
			relay := r.cluster.WAN.Stats()
			columns = append(columns, fmt.Sprint(fullestLink(relay.Since(relayBefore))/1000))
			relayBefore = relay
			r.Note("ranges %3.0f: %s", r.second(r.bank.Now()), strings.Join(columns, " | "))
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// fullestLink returns the most bytes that one region sent to another.
func fullestLink(relay wan.Stats) (most int64) {
	for from, row := range relay.Bytes {
		for to, bytes := range row {
			if from != to {
				most = max(most, bytes)
			}
		}
	}
	return most
}
