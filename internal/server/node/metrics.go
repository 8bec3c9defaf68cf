package node

import (
	"cmp"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/health"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/usage"
)

// metricsHandler reads every figure at the scrape, so no hot path knows of Prometheus. No metric has a label
// for each range, and only one has a bounded number of labels for peers.
//
// The figures of the whole cluster take a walk through every range, which is slow at 60,000 ranges.
// /metrics?scope=node leaves them out, for those who scrape many nodes, or scrape often.
func (n *node) metricsHandler() http.Handler {
	all := handlerFor(collector{n: n, cluster: true})
	own := handlerFor(collector{n: n})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("scope") == "node" {
			own.ServeHTTP(w, r)
		} else {
			all.ServeHTTP(w, r)
		}
	})
}

func handlerFor(c collector) http.Handler {
	registry := prometheus.NewRegistry()
	liveHeap := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/gc/heap/live:bytes$`)}
	registry.MustRegister(collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(liveHeap)), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), c)
	return &sharedScrapes{registry: registry}
}

type collector struct {
	n       *node
	cluster bool // whether to report on the whole cluster too
}

// Describe says nothing, as which metrics there are depends on the node's state.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	n := c.n
	s := scrape(out)
	s.add("build_info", "Always 1.", 1, "version", Version(), "region", n.self.Region)
	s.add("ready", "Whether the node serves SQL.", one(n.state() == Ready && n.certificateProblem() == ""))
	if dropped := n.cfg.DroppedLines; dropped != nil {
		s.add("log_dropped_lines_total", "Lines of the log that its reader was too slow for, or that could not be written.",
			float64(dropped()))
	}
	if n.keyring != nil {
		s.add("certificate_expiry_timestamp_seconds", "When the node's certificate, or its authority's, runs out.", float64(n.keyring.Expiry().Unix()))
	}
	m := n.member.Load()
	if m == nil {
		return
	}
	if c.cluster && m.serving.Load() {
		s.lags(m.core.DB())
	}
	m.filesMu.Lock()
	defer m.filesMu.Unlock()
	if m.closed {
		return
	}
	if c.cluster {
		s.cluster(m)
	}
	s.commits(m.db)
	s.statements(m.engine)
	s.slowness(m)
	s.network(m)
	s.disk(m)
	s.health(m.core.Health().Report())
	s.fields("", reflect.ValueOf(m.core.Stats()))
}

type scrape chan<- prometheus.Metric

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// add reports a gauge, or a counter if its name ends in _total. Labels come as name, value, ...
func (s scrape) add(name, help string, value float64, labels ...string) {
	kind := prometheus.GaugeValue
	named := prometheus.Labels{}
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("regionfast_"+name, help, nil, named), kind, value)
}

func (s scrape) cluster(m *member) {
	report := m.report()
	s.add("node_info", "Always 1.", 1, "node_id", strconv.Itoa(int(m.self.Node)))
	for state, count := range map[string]int{"healthy": report.Ranges.Healthy, "degraded": report.Ranges.Degraded, "unavailable": report.Ranges.Unavailable} {
		s.add("cluster_ranges", "The whole cluster's ranges, as this node sees them.", float64(count), "state", state)
	}
	for _, region := range report.Regions {
		for state, count := range map[string]int{"live": region.Live, "down": region.Nodes - region.Live} {
			s.add("cluster_nodes", "The whole cluster's nodes, as this node sees them.", float64(count), "region", region.Name, "state", state)
		}
	}
	s.add("cluster_survives_region_loss", "Whether every range, and time, would keep a majority without any one region.", one(report.Survives))

	speaking := 0
	for _, slot := range m.core.Clock().Status().Seats {
		speaking += int(one(slot.Speaking))
	}
	s.add("time_keepers", "How many of the "+strconv.Itoa(clock.Seats)+" time servers this node hears.",
		float64(speaking))
	s.add("clock_pauses_total", "How often this machine's clock was found to have lost time.",
		float64(m.core.Clock().Pauses()))
	if now, ok := m.core.Clock().Now(); ok {
		s.add("time_uncertainty_seconds", "The width of this node's reading of the cluster's time.", now.Latest.Sub(now.Earliest).Seconds())
	}
}

// histogram takes a count for each bound, and one more for all that is above them.
func (s scrape) histogram(name, help string, bounds []float64, counts []uint64, sum float64) {
	buckets := map[float64]uint64{}
	count := uint64(0)
	for i, n := range counts {
		count += n
		if i < len(bounds) {
			buckets[bounds[i]] = count
		}
	}
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc("regionfast_"+name, help, nil, nil), count, sum, buckets)
}

func (s scrape) statements(engine *session.Engine) {
	for state, count := range engine.SessionStates() {
		s.add("sessions", "This node's SQL sessions.", float64(count), "state", state)
	}
	metered := engine.Metered()
	s.histogram("statement_duration_seconds", "How long statements took. Those that were sent together count as one.",
		usage.DurationBounds[:], metered.Durations[:], metered.Seconds)
	for code, count := range metered.Errors {
		s.add("sql_errors_total", "Statements of this node's clients that failed.", float64(count), "sqlstate", string(code))
	}
}

func (s scrape) slowness(m *member) {
	slow := m.engine.SlowWaits()
	s.add("slow_statements_total", "Statements that took "+latency.Slow.String()+" or more.", float64(slow.Count))
	for stage, spent := range slow.Spent {
		s.add("slow_statement_seconds_total", "What the slow statements waited for.", spent.Seconds(),
			"stage", latency.Stage(stage).String())
	}
	byNode := map[base.NodeID]uint64{}
	for node, count := range slow.ByNode {
		byNode[cmp.Or(node, m.self.Node)] += count
	}
	for node, count := range byNode {
		s.add("slow_statements_by_node_total", "The slow statements, by the node that each waited for longest.",
			float64(count), "node_id", strconv.Itoa(int(node)))
	}

	queues := m.queues.read()
	for queue, long := range queues.long {
		s.add("long_queue_seconds_total", "For how long work has waited "+longDelay.String()+" or more in a queue.",
			long.Seconds(), "queue", latency.Queue(queue).String())
	}
	const help = "For how long each kind of upkeep has run, by whether the node's own queues were long then."
	for long, label := range []string{"short", "long"} {
		s.add("upkeep_seconds_total", help, queues.all[long].Seconds(), "kind", "any_or_none", "queues", label)
		for kind, ran := range queues.upkeep {
			s.add("upkeep_seconds_total", help, ran[long].Seconds(), "kind", latency.Upkeep(kind).String(), "queues", label)
		}
	}
	s.add("stopped_seconds_total", "For how long Go's runtime has stopped all of the node's work.", queues.stopped.Seconds())
}

func (s scrape) commits(db *meteredDB) {
	waits := db.waits()
	s.histogram("commit_duration_seconds", "How long transactions that wrote through this node waited to commit.",
		waits.Bounds, waits.Counts, time.Duration(db.totalWait.Load()).Seconds())
	for i, kind := range failureKinds {
		s.add("commit_failures_total", "Commits that failed, including those that the node then retried.", float64(db.failed[i].Load()), "reason", kind.label)
	}
}

func (s scrape) network(m *member) {
	for class, name := range [host.Classes]string{host.Control: "control", host.Live: "live", host.Bulk: "bulk"} {
		t := m.network.Traffic(host.Class(class))
		s.add("network_sent_bytes_total", "Bytes sent to other nodes.", float64(t.SentBytes), "class", name)
		s.add("network_sent_messages_total", "Messages sent to other nodes.", float64(t.SentMessages), "class", name)
		s.add("network_sent_frames_total", "Frames sent to other nodes.", float64(t.SentFrames), "class", name)
		s.add("network_sent_packets_total", "TCP segments sent to other nodes.", float64(t.SentPackets), "class", name)
		s.add("network_received_bytes_total", "Bytes received from other nodes.", float64(t.ReceivedBytes), "class", name)
		s.add("network_dropped_messages_total", "Messages dropped because the peer was down or its queue full.", float64(t.Dropped), "class", name)
	}
	for region, trip := range m.roundTrips() {
		s.add("network_round_trip_seconds", "The shortest round trip to a region.", trip.Seconds(), "to_region", region)
	}
}

func (s scrape) health(report health.Report) {
	s.add("sick", "Whether the node gives up its leases because it cannot commit as fast as its peers.", one(report.Sick))
	s.add("clients_sent_away", "SQL clients that the node has sent to the others of its region, for lack of CPU.",
		float64(report.ClientsAway))
	const cores = "The CPU that the node uses, and that which it could have."
	s.add("health_cores", cores, report.Measures.CPU.Seconds(), "of", "used")
	s.add("health_cores", cores, report.Measures.Supply.Seconds(), "of", "supply")
	for _, kind := range health.Kinds() {
		s.add("condition", "Whether the node has a condition.", one(report.Has(kind)), "kind", kind.String())
	}
	const help = "The delays by which nodes are compared with their peers."
	s.add("health_delay_seconds", help, report.Measures.Sync.Seconds(), "of", "sync")
	s.add("health_delay_seconds", help, report.Measures.Queueing.Seconds(), "of", "cpu")
	s.add("health_delay_seconds", help, report.Measures.Network.Seconds(), "of", "network")
}

func (s scrape) disk(m *member) {
	space := m.space.Load()
	store := m.store.Metrics()
	_, syncs := m.raftLog.Stamp()
	s.add("disk_free_bytes", "Free space on the data folder's disk.", float64(space.Free))
	s.add("disk_size_bytes", "The size of the data folder's disk.", float64(space.Total))
	s.add("disk_full", "Whether the node refuses writes for lack of space.", one(m.diskFull.Load()))
	s.add("raftlog_unsynced_bytes", "Bytes of the Raft log that wait for the disk.", float64(m.raftLog.Buffered()))
	s.add("raftlog_syncs_total", "Syncs of the Raft log.", float64(syncs))
	s.add("store_bytes", "The size of the rows on disk.", float64(store.DiskBytes))
	s.add("store_memtable_bytes", "Memory in arenas, which hold the rows that are not yet in files.", float64(store.MemTableBytes))
	s.add("store_cache_bytes", "Memory in the block cache.", float64(store.CacheBytes))
	s.add("store_compaction_debt_bytes", "Bytes that compactions have yet to rewrite.", float64(store.CompactionDebtBytes))
	s.add("store_read_amplification", "Sorted runs that a read may have to search.", float64(store.ReadAmplification))
	s.add("store_cache_hits_total", "Hits in the block cache.", float64(store.CacheHits))
	s.add("store_cache_misses_total", "Misses in the block cache.", float64(store.CacheMisses))
	s.add("store_flushes_total", "Flushes of arenas.", float64(store.Flushes))
	s.add("store_compactions_total", "Compactions.", float64(store.Compactions))
	s.add("store_written_bytes_total", "Bytes written by flushes and compactions.", float64(store.WrittenBytes))
	s.add("store_background_errors_total", "Flushes and compactions that failed.", float64(store.BackgroundErrors))
}

var wordBreak = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// fields reports every number in a struct, so that a new field of core.Stats needs no code here. LeaseMoves
// becomes regionfast_lease_moves. The tag `counter:""` makes it a counter, and `help:"..."` describes it.
func (s scrape) fields(prefix string, v reflect.Value) {
	for i := range v.NumField() {
		field := v.Type().Field(i)
		value := v.Field(i)
		name := prefix + strings.ToLower(wordBreak.ReplaceAllString(field.Name, "${1}_$2"))
		var number float64
		switch {
		case value.Kind() == reflect.Struct && field.Anonymous:
			s.fields(prefix, value)
			continue
		case value.Kind() == reflect.Struct:
			s.fields(name+"_", value)
			continue
		case field.Type == reflect.TypeFor[time.Duration]():
			name = name + "_seconds"
			number = time.Duration(value.Int()).Seconds()
		case value.CanInt():
			number = float64(value.Int())
		case value.CanUint():
			number = float64(value.Uint())
		case value.CanFloat():
			number = value.Float()
		case value.Kind() == reflect.Bool:
			number = one(value.Bool())
		default:
			continue
		}
		if _, counter := field.Tag.Lookup("counter"); counter {
			name += "_total"
		}
		s.add(name, field.Tag.Get("help"), number)
	}
}
