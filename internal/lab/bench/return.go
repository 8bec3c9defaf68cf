package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"regionfast/internal/lab/ledger"
	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/plot"
	"regionfast/internal/lab/wan"
)

// ReturnOptions describes a run of Return.
type ReturnOptions struct {
	Cluster  localcluster.Config
	Workload ledger.Workload
	Rate     float64

	Calm     time.Duration // with all regions up, at the start and at the end
	Outage   time.Duration
	Patience time.Duration // for the catching up
	Headroom float64       // links are capped at this many times the busiest one's live traffic; zero: no cap
	// CapEarly chooses the cap before the loss, and not during the outage, when the region that took
	// over sends half as much again. It is tighter, and the takeover must fit under it too.
	CapEarly bool
	Wipe     bool // the region returns with empty disks

	// Slow names a node or region that loses SlowShare of its CPU for as long as the load runs, or is empty.
	Slow      string
	SlowShare float64

	// SecondLosses each get an outage and a return of their own, and come SecondLossAfter into the catching up.
	SecondLosses    []SecondLoss
	SecondLossAfter time.Duration
}

const returning = wan.USEast

// Return loses us-east under load, writes to every range, brings the region back as after a reboot,
// and measures its catching up. All nodes' files leave the page cache first.
//
// The relay counts bytes, but cannot tell what they are for. So "missed" is what the region was being
// sent each second before the outage times its length, and the bytes for catching up are what it was
// sent beyond that same rate.
func Return(ctx context.Context, o ReturnOptions, observer Observer) (*Findings, error) {
	return runExperiment(ctx, o.Cluster, o.Workload, observer, func(ctx context.Context, e *experiment) error {
		e.Title = fmt.Sprintf("%v returns after %v, with %d nodes at %.0f transfers/s", returning, o.Outage, len(e.cluster.Nodes), o.Rate)
		r := &returnRun{experiment: e, options: o, behind: plot.Series{Name: "not healthy"}}
		err := e.underLoad(ctx, o.Rate, func() error {
			defer r.traceCatchingUp(ctx)()
			stopStealing, err := r.slowDown(ctx)
			if err != nil {
				return err
			}
			defer stopStealing()
			acts := []func(context.Context) error{r.calm, r.outage, r.catchUp}
			if len(o.SecondLosses) > 0 {
				acts = []func(context.Context) error{r.calm, r.loseSecondRegions}
			}
			for _, act := range acts {
				if err := act(ctx); err != nil {
					return err
				}
			}
			return e.wait(ctx, "afterwards", o.Calm)
		})
		if err != nil {
			return err
		}
		if len(o.SecondLosses) == 0 {
			r.conclude()
		}
		r.drawPanels()
		return nil
	})
}

type returnRun struct {
	*experiment
	options ReturnOptions

	live           [wan.Regions]float64 // bytes a second to the returning region, by sender, before the outage
	busiest        float64              // bytes a second on any link
	cappedAt       time.Duration
	limit          float64 // bytes a second on each link, or zero
	missed         float64
	before, during int // in Periods
	behind         plot.Series

	lastByte  time.Duration // when the other nodes were first seen to owe the returning region nothing more
	healthy   time.Duration // when every range was, or zero
	spareUsed float64       // the share of the spare bandwidth that catching up took, on the fullest link
}

// slowDown takes CPU from the slow nodes, if there are any, until stop is called.
func (r *returnRun) slowDown(ctx context.Context) (stop func(), err error) {
	if r.options.Slow == "" {
		return func() {}, nil
	}
	nodes, err := r.cluster.Select(r.options.Slow)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var stealing sync.WaitGroup
	stealing.Go(func() { stealCPU(ctx, nodes, r.options.SlowShare) })
	return func() {
		cancel()
		stealing.Wait()
	}, nil
}

// measureLinks lets time pass, and returns the bytes a second between regions meanwhile.
func (r *returnRun) measureLinks(ctx context.Context, length time.Duration) (rates [wan.Regions][wan.Regions]float64, err error) {
	start := r.sample()
	err = r.wait(ctx, "measuring live traffic", length)
	end := r.sample()
	for from, row := range end.relay.Since(start.relay).Bytes {
		for to, bytes := range row {
			if from != to {
				rates[from][to] = float64(bytes) / (end.at - start.at).Seconds()
				r.busiest = max(r.busiest, rates[from][to])
			}
		}
	}
	return rates, err
}

func (r *returnRun) calm(ctx context.Context) error {
	rates, err := r.measureLinks(ctx, r.options.Calm)
	r.note("all regions up", r.began)
	for from := range rates {
		r.live[from] = rates[from][returning]
	}
	var disk int64
	for _, n := range r.cluster.In(returning) {
		disk += n.DiskBytes()
	}
	r.add(float64(disk)/1e6, "MB", "on the disks of %v", returning)
	r.add(r.busiest/1e6, "MB/s", "live traffic on the busiest link, with all regions up")
	if r.options.CapEarly {
		r.capLinks()
	}
	return errors.Join(err, sleep(ctx, underWay))
}

func (r *returnRun) capLinks() {
	r.limit, r.cappedAt = r.options.Headroom*r.busiest, r.bank.Now()
	r.cluster.WAN.Cap(int64(r.limit))
	r.add(r.limit/1e6, "MB/s", "cap on each link")
}

func (r *returnRun) outage(ctx context.Context) error {
	nodes := r.cluster.In(returning)
	length := r.options.Outage
	lost := r.bank.Now()
	localcluster.Kill(nodes...)
	if err := r.wait(ctx, "taking over", min(takeover, length/6)); err != nil {
		return err
	}
	if err := r.addMemory(ctx, "just after takeover"); err != nil {
		return err
	}

	// The sweep ends before the period that catching up is compared with begins.
	compared := min(time.Minute, length/3)
	if _, _, err := r.sweep(ctx, returning, compared, compared); err != nil {
		return err
	}
	if _, err := r.measureLinks(ctx, min(r.options.Calm, length/6)); err != nil {
		return err
	}
	r.add(r.busiest/1e6, "MB/s", "live traffic on the busiest link, at most")
	if !r.options.CapEarly {
		r.capLinks()
	}
	for _, until := range []time.Duration{length / 4, length / 2, length - compared} {
		left := lost + until - r.bank.Now()
		if left <= 0 {
			continue
		}
		if err := r.wait(ctx, fmt.Sprintf("%v is gone", returning), left); err != nil {
			return err
		}
		if err := r.addMemory(ctx, fmt.Sprintf("after %v", (r.bank.Now()-lost).Round(time.Second))); err != nil {
			return err
		}
	}
	start := r.bank.Now()
	if err := r.wait(ctx, "just before the return", compared); err != nil {
		return err
	}
	r.before = r.note("just before the return", start)
	r.mark(fmt.Sprintf("%v lost", returning), lost, r.bank.Now())
	for _, rate := range r.live {
		r.missed += rate * (r.bank.Now() - lost).Seconds()
	}
	return r.addMemory(ctx, "at the end of the outage")
}

// addMemory tells what the other nodes hold on to from their caches and garbage, which grow into --memory with or without an outage.
func (r *returnRun) addMemory(ctx context.Context, when string) error {
	r.add(float64(r.cluster.Usage().RSS>>20), "MiB", "the other nodes, %s: resident memory", when)
	sums, err := r.metrics(ctx, heapMetric, logMetric)
	r.add(total(sums[heapMetric])/(1<<20), "MiB", "   their live heaps")
	r.add(total(sums[logMetric])/(1<<20), "MiB", "   their logs, on disk")
	return err
}

// bringBack starts the returning region's nodes, as after a reboot.
func (r *returnRun) bringBack() error {
	for _, n := range r.cluster.In(returning) {
		if r.options.Wipe {
			if err := n.Wipe(); err != nil {
				return err
			}
		}
		if err := n.StartAfterReboot(); err != nil {
			return err
		}
	}
	return nil
}

func (r *returnRun) catchUp(ctx context.Context) error {
	counts, err := r.metrics(ctx, owedMetric, bulkMetric)
	if err != nil {
		return err
	}
	for _, n := range r.cluster.Nodes {
		n.EvictFiles()
	}
	start := r.sample()
	if err := r.bringBack(); err != nil {
		return err
	}
	until := "every range was healthy"
	var most, strayed, memory int64
	var end sample // the first of an unbroken run with every range healthy
	for end.at == 0 || r.bank.Now()-end.at <= ledger.ViewLag {
		now := r.sample()
		unhealthy, away, err := r.survey(ctx)
		if err != nil {
			return err
		}
		if err := r.noteOwed(ctx, now.at); err != nil {
			return err
		}
		if unhealthy > 0 {
			end = sample{}
		} else if end.at == 0 {
			end = now
		}
		if unhealthy > 0 && now.at-start.at > r.options.Patience { // the figures so far show why
			r.Failure = fmt.Sprintf("%d ranges were still not healthy %v after %v returned", unhealthy, r.options.Patience, returning)
			end = now
			until = "the benchmark gave up"
			r.cluster.WAN.Cap(0)
			break
		}
		most = max(most, unhealthy)
		strayed = max(strayed, away)
		for _, n := range r.cluster.Nodes {
			memory = max(memory, n.Usage().RSS)
		}
		r.behind.Add(r.second(now.at), float64(unhealthy))
		r.Progress("catching up", most-unhealthy, most)
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	if r.Failure == "" {
		r.healthy = end.at
	}
	r.during = r.note("catching up", start.at)
	r.periods[r.during].to = max(end.at, start.at+time.Second)
	r.mark("catching up", start.at, end.at)
	r.add((end.at - start.at).Seconds(), "s", "from the restart until %s", until)
	r.add(float64(strayed), "", "most leases of other regions seen away from home meanwhile")
	r.add(float64(memory>>20), "MiB", "most memory of one node meanwhile")
	var largest int64
	if err := r.bank.AskRanges(ctx, wan.USCentral, "max(size_bytes)", &largest); err != nil {
		return err
	}
	r.add(float64(largest)/(1<<20), "MiB", "the largest range")
	if r.options.Wipe {
		if err := r.addRebuildRate(ctx, end.at-start.at); err != nil {
			return err
		}
	}
	r.addTraffic(start, end)
	r.add(secondsSince(start.at, r.lastByte), "s", "from the restart until the last byte")
	return r.addCounts(ctx, start, end, counts[owedMetric], counts[bulkMetric])
}

// addRebuildRate counts the time in which the emptied nodes joined, too.
func (r *returnRun) addRebuildRate(ctx context.Context, took time.Duration) error {
	nodes := r.cluster.In(returning)
	sums, err := sumMetrics(ctx, nodes, storeMetric)
	stored := total(sums[storeMetric]) / 1e6
	r.add(stored, "MB", "of rows on the disks of %v afterwards", returning)
	r.add(stored/float64(len(nodes))/took.Seconds(), "MB/s", "rebuilt, for each node")
	return err
}

// The nodes' own counts, which are exact where the relay's are guesses. Those of traffic know only of the Bulk class.
const (
	owedMetric   = "regionfast_catch_up_bytes_left"
	behindMetric = "regionfast_catch_up_replicas"
	bulkMetric   = `regionfast_network_sent_bytes_total{class="bulk"}`
	heapMetric   = "go_gc_heap_live_bytes"
	storeMetric  = "regionfast_store_bytes"
	logMetric    = "regionfast_log_bytes"

	leasesMetric   = "regionfast_leases"
	recoveryMetric = "regionfast_replicas_in_doubt"
)

type byRegion = [wan.Regions]float64

func total(values byRegion) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum
}

// metrics sums lines of /metrics over each region but the returning one.
func (r *returnRun) metrics(ctx context.Context, names ...string) (map[string]byRegion, error) {
	return sumMetrics(ctx, r.cluster.Except(r.cluster.In(returning)...), names...)
}

// sumMetrics sums lines of /metrics by region. A node that does not answer adds nothing, and is an error.
func sumMetrics(ctx context.Context, nodes []*localcluster.Node, names ...string) (map[string]byRegion, error) {
	all := map[string]byRegion{}
	var errs []error
	for _, n := range nodes {
		page, err := call(ctx, "http://"+n.HTTP.String()+"/metrics?scope=node", nil)
		errs = append(errs, err)
		for line := range strings.Lines(string(page)) {
			if name, text, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(names, name) {
				value, _ := strconv.ParseFloat(text, 64)
				sums := all[name]
				sums[n.Region] += value
				all[name] = sums
			}
		}
	}
	return all, errors.Join(errs...)
}

func (r *returnRun) addCounts(ctx context.Context, start, end sample, owed, bulkBefore byRegion) error {
	counts, err := r.metrics(ctx, bulkMetric)
	if err != nil {
		return err
	}
	sent := end.relay.Since(start.relay).Bytes
	var lacked, used, fullest float64
	for _, from := range wan.AllRegions {
		own := counts[bulkMetric][from] - bulkBefore[from]
		spare := r.limit*(end.at-start.at).Seconds() - (float64(sent[from][returning]) - own)
		lacked = lacked + owed[from]
		used = used + own
		fullest = max(fullest, own/max(1, spare))
	}
	r.spareUsed = fullest
	r.add(lacked/1e6, "MB", "by the nodes' counts: what it lacked as it returned")
	r.add(used/1e6, "MB", "by the nodes' counts: sent as catching up")
	if r.limit > 0 {
		r.add(100*fullest, "%", "by the nodes' counts: its share of the spare bandwidth, on the fullest link")
	}
	return nil
}

// noteOwed keeps lastByte up to date.
func (r *returnRun) noteOwed(ctx context.Context, now time.Duration) error {
	counts, err := r.metrics(ctx, owedMetric)
	if total(counts[owedMetric]) > 0 {
		r.lastByte = 0
	} else if r.lastByte == 0 {
		r.lastByte = now
	}
	return err
}

// verdict judges the catching up, during which the p99 grew by so many percent.
func (r *returnRun) verdict(growth float64) Verdict {
	v := Verdict{Subject: fmt.Sprintf("%v returned at %.0f/s", returning, r.options.Rate)}
	v.require(growth <= 20, "+20%", "p99 %+.0f%%", growth)
	longest := millis(r.Periods[r.during].All, 100)
	v.require(longest <= 1000, "1000 ms", "the longest wait %.0f ms", longest)
	if r.limit > 0 {
		v.require(r.spareUsed >= 0.6, "60%", "%.0f%% of the spare bandwidth used", 100*r.spareUsed)
	}
	lastByte := cmp.Or(r.lastByte, r.healthy)
	v.requireWithin("from the last byte, every range healthy", secondsSince(lastByte, r.healthy), 10*time.Second)
	v.requireNoFailure(*r.Whole)
	return v
}

// survey counts the ranges that are not healthy, and the leases that other regions have lost.
func (r *returnRun) survey(ctx context.Context) (unhealthy, away int64, err error) {
	err = r.bank.AskRanges(ctx, wan.USCentral, fmt.Sprintf("count(*) FILTER (WHERE NOT healthy), "+
		"count(*) FILTER (WHERE home_region NOT IN ('', '%v') AND leaseholder_region IS DISTINCT FROM home_region)", returning), &unhealthy, &away)
	return unhealthy, away, err
}

func (r *returnRun) addTraffic(start, end sample) {
	sent := end.relay.Since(start.relay).Bytes
	seconds := (end.at - start.at).Seconds()
	var extra, spare, fullest float64
	for _, from := range wan.AllRegions {
		if from != returning {
			used := float64(sent[from][returning]) - r.live[from]*seconds
			free := (r.limit - r.live[from]) * seconds
			extra = extra + used
			spare = spare + free
			fullest = max(fullest, used/max(1, free))
		}
	}
	r.add(r.missed/1e6, "MB", "traffic that %v missed (estimated)", returning)
	r.add(extra/1e6, "MB", "sent to it beyond live traffic")
	r.add(extra/max(1, r.missed), "times", "sent, for each byte missed")
	if r.limit > 0 {
		r.add(100*fullest, "%", "use of the spare bandwidth: the fullest link to it")
		r.add(100*extra/max(1, spare), "%", "use of the spare bandwidth: all four links to it")
	}
}

func (r *returnRun) conclude() {
	before := r.Periods[r.before]
	during := r.Periods[r.during]
	growth := func(now, then float64) float64 { return 100 * (now/max(then, 0.001) - 1) }
	r.add(growth(millis(during.All, 99), millis(before.All, 99)), "%", "p99 of transfers while catching up, over what it was just before")
	r.add(growth(millis(during.Reads, 99), millis(before.Reads, 99)), "%", "p99 of reads, likewise")
	r.add(float64(r.Whole.Failed+r.Whole.Unfinished), "", "transfers that failed or never finished")
	r.Verdicts = append(r.Verdicts, r.verdict(growth(millis(during.All, 99), millis(before.All, 99))))
}

func (r *returnRun) drawPanels() {
	links := plot.Panel{Title: fmt.Sprintf("Sent to %v, MB/s", returning)}
	for _, from := range wan.AllRegions {
		if from != returning {
			links.Series = append(links.Series, r.rate(from.String(), func(u usage) float64 { return float64(u.relay.Bytes[from][returning]) / 1e6 }))
		}
	}
	if r.limit > 0 {
		points := []plot.Point{{X: r.second(r.cappedAt), Y: r.limit / 1e6}, {X: r.Whole.Seconds, Y: r.limit / 1e6}}
		links.Series = append(links.Series, plot.Series{Name: "cap", Points: points, Colour: "#888888"})
	}
	r.panels = append(r.panels, links, plot.Panel{Title: "Ranges", Series: []plot.Series{r.behind}}, r.memoryPanel())
}
