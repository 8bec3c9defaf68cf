package node

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"runtime/metrics"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base/latency"
)

const (
	// A node judges its queues by intervals of this length, which is about that of a collection or a flush.
	queueInterval = 250 * time.Millisecond
	// longDelay in one queue uses up what the slowest commits have to spare before they are latency.Slow.
	longDelay = 40 * time.Millisecond
	// A spell of long delays gets a line in the log when it ends, and after every longestSpell until then.
	longestSpell = 10 * time.Second
	// At most one line is written in spellsEvery. A later spell that is twice as bad gets one all the same.
	spellsEvery = 2 * time.Second
)

// queueRecord notes when a node's queues were long, and what else the node was doing then. It is safe for concurrent
// use.
type queueRecord struct {
	mu     sync.Mutex
	worst  latency.Delays // in this interval
	totals queueTotals
}

// queueTotals are lengths of time. Those in pairs are for when the node's own queues were short, and long.
type queueTotals struct {
	long    [latency.Queues]time.Duration
	all     [2]time.Duration
	upkeep  [latency.Upkeeps][2]time.Duration
	stopped time.Duration // by Go's runtime, with all tasks
}

// note takes a measurement.
func (r *queueRecord) note(delays latency.Delays) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for queue, delay := range delays {
		r.worst[queue] = max(r.worst[queue], delay)
	}
}

func (r *queueRecord) read() queueTotals {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.totals
}

// spell is what a node met and did in one interval, or in several in a row.
type spell struct {
	length  time.Duration
	worst   latency.Delays
	upkeep  [latency.Upkeeps]time.Duration
	stopped time.Duration
	used    time.Duration // of CPU
}

func (s *spell) add(next spell) {
	s.length += next.length
	s.stopped += next.stopped
	s.used += next.used
	for queue, delay := range next.worst {
		s.worst[queue] = max(s.worst[queue], delay)
	}
	for kind, ran := range next.upkeep {
		s.upkeep[kind] += ran
	}
}

// ownDelay returns the longest wait in the queues that no other one node can cause. A full node often shows only on its
// links, since Go runs a task whose timer has fired before it looks at the network.
func (s *spell) ownDelay() time.Duration {
	return max(s.worst[latency.CPU], s.worst[latency.Shards], s.worst[latency.Sync], s.worst[latency.Links])
}

// endInterval gives an interval its delays, and counts it.
func (r *queueRecord) endInterval(interval *spell) {
	r.mu.Lock()
	defer r.mu.Unlock()
	interval.worst, r.worst = r.worst, latency.Delays{}
	for queue, delay := range interval.worst {
		if delay >= longDelay {
			r.totals.long[queue] += interval.length
		}
	}
	long := int(one(interval.ownDelay() >= longDelay))
	r.totals.all[long] += interval.length
	r.totals.stopped += interval.stopped
	for kind, ran := range interval.upkeep {
		r.totals.upkeep[kind][long] += ran
	}
}

// keep ends the intervals, and logs the spells in which the node kept its clients waiting, until ctx ends.
func (r *queueRecord) keep(ctx context.Context, log *slog.Logger, hasClients func() bool) {
	var gauge processGauge
	var current spell
	var coresBefore coreUse
	var loggedAt time.Time
	var loggedDelay time.Duration
	gauge.next()
	for sleep(ctx, queueInterval) {
		interval := gauge.next()
		r.endInterval(&interval)
		long := interval.ownDelay() >= longDelay
		if long {
			current.add(interval)
		}
		if long && current.length < longestSpell {
			continue
		}
		delay := current.ownDelay()
		if delay > 0 && hasClients() && (time.Since(loggedAt) >= spellsEvery || delay >= 2*loggedDelay) {
			current.log(log, readCoreUse().since(coresBefore))
			loggedAt, loggedDelay = time.Now(), delay
		}
		current = spell{}
		if time.Since(coresBefore.at) >= time.Second {
			coresBefore = readCoreUse()
		}
	}
}

func (s *spell) log(log *slog.Logger, cores coreShares) {
	var delays, upkeep []string
	for queue, delay := range s.worst {
		delays = append(delays, fmt.Sprintf("%v:%d", latency.Queue(queue), delay.Milliseconds()))
	}
	for kind, ran := range s.upkeep {
		if ran > 0 {
			upkeep = append(upkeep, fmt.Sprintf("%v:%d", latency.Upkeep(kind), ran.Milliseconds()))
		}
	}
	log.Info("work has waited in this node's queues", "for_ms", s.length.Milliseconds(),
		"worst_ms", strings.Join(delays, ","), "upkeep_ms", strings.Join(upkeep, ","),
		"stopped_ms", s.stopped.Milliseconds(), "cores_used", math.Round(100*s.used.Seconds()/s.length.Seconds())/100,
		"idle_percent", math.Round(100*cores.idle), "stolen_percent", math.Round(100*cores.stolen))
}

// processGauge measures what the process does from one call to the next.
type processGauge struct {
	at            time.Time
	used, stopped time.Duration
	cycles, stops uint64 // of the collector
	marking       bool
	upkeep        latency.UpkeepWatch
	samples       []metrics.Sample
}

func (g *processGauge) next() (interval spell) {
	if g.samples == nil {
		g.samples = []metrics.Sample{
			{Name: "/gc/cycles/total:gc-cycles"},
			{Name: "/sched/pauses/total/gc:seconds"}, {Name: "/sched/pauses/total/other:seconds"},
		}
	}
	metrics.Read(g.samples)
	before := *g
	g.at = time.Now()
	g.used = cpuTime()
	g.cycles = g.samples[0].Value.Uint64()
	g.stops, g.stopped = sumOf(g.samples[1].Value.Float64Histogram())
	_, otherwise := sumOf(g.samples[2].Value.Float64Histogram())
	g.stopped += otherwise
	// Go does not say whether it is marking. But it stops the world as it begins, and counts a cycle as it ends.
	if g.stops != before.stops {
		g.marking = g.cycles == before.cycles
	}

	interval = spell{length: g.at.Sub(before.at), used: g.used - before.used, stopped: g.stopped - before.stopped}
	ran := g.upkeep.Take()
	ran[latency.Collection] = g.marking || g.stops != before.stops
	for kind := range ran {
		if ran[kind] {
			interval.upkeep[kind] = interval.length
		}
	}
	return interval
}

// sumOf returns the count of a histogram of seconds, and their sum, which may be up to a quarter too low.
func sumOf(h *metrics.Float64Histogram) (count uint64, sum time.Duration) {
	for i, n := range h.Counts {
		count += n
		sum += time.Duration(n) * time.Duration(max(h.Buckets[i], 0)*float64(time.Second))
	}
	return count, sum
}
