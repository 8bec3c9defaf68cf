package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
)

// round is how often a node measures and judges itself. It samples its queues samplesPerRound times in between.
const round, samplesPerRound = 500 * time.Millisecond, 6

// urgentRound is long enough to tell a pause that has ended from a shortage that goes on. A node with next to no CPU
// takes about twice as long to work off each moment of backlog, even after its leases have gone.
const urgentRound = 150 * time.Millisecond

// Peer is a node that shares ranges with this one.
type Peer struct {
	ID        base.NodeID
	Live      bool          // it answers pings
	Shaky     bool          // it keeps losing this node's support
	RoundTrip time.Duration // the bare one, with no queue
	Breaks    uint32        // how often its answers to pings have stopped for a moment
	Report    Report        // as it last published
}

// CPU is the process's share of the machine.
type CPU interface {
	// Used returns the CPU time that the process has had so far.
	Used() time.Duration
	// Offered returns that, and the time that its cores have had to spare for it.
	Offered() time.Duration
	// CanGet keeps the process busy for a moment, and reports whether it got so much CPU time a second.
	CanGet(cpu time.Duration) bool
}

// Config is what a Monitor needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Log     *slog.Logger
	CPU     CPU // if nil, the node is never found short of CPU

	Peers    func() []Peer                // in order of id
	Region   func() []base.NodeID         // the live nodes of its region, in order of id
	Live     func(base.NodeID) bool       // whether any node answers pings
	Cores    func() float64               // how many the node runs on, or zero if that is not known
	Leases   func() int64                 // how many the node holds
	Queueing func() time.Duration         // how long work is now waiting in the node's own queues
	SyncTime func() (time.Duration, bool) // how long syncs have taken since the last call, if there were any
	TrySync  func()                       // starts a sync, though there may be nothing to store
	Changed  func()                       // called after the verdict has changed
}

// Monitor measures and judges one node. It is safe for concurrent use.
type Monitor struct {
	cfg          Config
	report       atomic.Pointer[Report]
	shedsClients atomic.Bool
	unsteady     atomic.Pointer[[]base.NodeID] // see unsteady.go

	mu        sync.Mutex
	links     map[base.NodeID]*link
	bulkLinks map[base.NodeID]*link
	history   map[base.NodeID]*stutters     // see unsteady.go
	suspects  map[base.NodeID]time.Duration // until when
	rounds    int
	broken    []base.NodeID // see Report.BrokenLinks
	details   [kinds]string // of the conditions that the node has, and otherwise empty
	measures  Measures
	surrender surrender

	clients     Clients // or nil
	clientsAway int
	offers      map[base.NodeID]offer

	// The rest belongs to the monitor's task.
	judge         *judge
	shedder       shedder
	used, offered time.Duration // of the CPU, when that was last read
	readAt        time.Duration
}

// New returns the monitor of a healthy node.
func New(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, judge: newJudge(), suspects: map[base.NodeID]time.Duration{}}
	m.offers = map[base.NodeID]offer{}
	m.shedder.salt = uint32(cfg.Self.Node) << 16
	m.report.Store(&Report{})
	return m
}

// Report returns the node's health. It takes no lock.
func (m *Monitor) Report() Report { return *m.report.Load() }

// Set gives the node a condition that the monitor does not measure itself, or ends it if detail is empty.
func (m *Monitor) Set(kind Kind, detail string) {
	m.mu.Lock()
	changed := m.details[kind] != detail
	m.details[kind] = detail
	m.mu.Unlock()
	if changed {
		m.publish(m.cfg.Peers())
	}
}

// measured is the kinds of condition that the monitor finds by itself.
var measured = []Kind{CannotReplicate, SlowDisk, SlowNetwork, ShortOfCPU}

// Start measures until ctx is done.
func (m *Monitor) Start(ctx context.Context) {
	m.cfg.Host.Go(func() {
		m.readCPU()
		pause := m.cfg.Host.NewSignal()
		for ctx.Err() == nil {
			length := round
			if m.judge.seemsStarved() {
				length = urgentRound
			}
			queueing := m.sampleQueueing(ctx, pause, length)
			m.finishRound(queueing)
		}
	})
}

// sampleQueueing takes a round, and returns the mean wait for a core: of the work in the node's queues, or of this
// task when its timer fires. The gaps are random, or they could fall in step with a container's CPU quota.
func (m *Monitor) sampleQueueing(ctx context.Context, pause host.Signal, length time.Duration) time.Duration {
	const gap = round / samplesPerRound
	h := m.cfg.Host
	var sum, samples time.Duration
	for end := h.Now() + length; ctx.Err() == nil && h.Now() < end; samples++ {
		wait := min(gap/2+time.Duration(h.Random()%uint64(gap)), end-h.Now())
		due := h.Now() + wait
		pause.Wait(ctx, wait)
		sum += max(h.Now()-due, m.cfg.Queueing())
	}
	return sum / max(samples, 1)
}

func (m *Monitor) finishRound(queueing time.Duration) {
	peers := m.cfg.Peers()
	live := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.Live })
	readings := Measures{Sync: m.readSync(), Queueing: queueing, Network: m.probeLinks(live)}
	readings.CPU, readings.Supply = m.readCPU()
	m.judge.read(readings)
	measures := m.judge.measures()
	m.countUnsteady(peers, measures.Queueing)
	reference := measures // a node with no peers is as good as any
	if len(live) > 0 {
		reference = typical(live)
	}
	m.judge.lookAtPeers(m.cfg.Host.Now(), peers)
	sessions := m.sessions()
	m.shedder.overloaded = m.Report().Has(Overloaded)
	m.shedder.cores = m.cfg.Cores()
	mayShed := len(sessions) > 0 && (isQueueing(readings) || m.shedder.overloaded || m.judge.supply.hasFallen())
	region := m.canvassRegion(len(m.shedder.steps) > 0 || mayShed)
	m.judge.mayShedClients = m.shedder.mayRelieve(readings, sessions, region)
	m.judge.compare(m.cfg.Host.Now(), reference, m.tryCPU)
	m.steerClients(readings, sessions, region)

	bulkDetail := m.probeBulkLinks(live)

	m.mu.Lock()
	m.measures = measures
	m.surrender.choked = m.judge.choked
	m.details[CannotCatchUp] = bulkDetail
	for _, kind := range measured {
		m.details[kind] = m.judge.findings[kind].detail
	}
	if m.details[CannotReplicate] != "" {
		m.details[SlowNetwork] = "" // it would only say the same more mildly
	}
	m.mu.Unlock()
	m.publish(peers)
}

// readSync returns how long syncs took in this round. If there were none, the last reading stands, and a disk that
// was slow then is tried again.
func (m *Monitor) readSync() time.Duration {
	took, synced := m.cfg.SyncTime()
	if !synced {
		took = m.judge.sync.latest()
	}
	if took > toleratedSync/2 && (!synced || m.judge.findings[SlowDisk].present()) {
		m.cfg.TrySync()
	}
	return took
}

// readCPU returns the CPU time used in a second since the last call, and that which could have been.
func (m *Monitor) readCPU() (used, supply time.Duration) {
	if m.cfg.CPU == nil {
		return 0, 0
	}
	now := m.cfg.Host.Now()
	elapsed := max(now-m.readAt, time.Millisecond)
	m.readAt = now
	rate := func(last *time.Duration, total time.Duration) time.Duration {
		rise := total - *last
		*last = total
		return time.Duration(float64(rise) / elapsed.Seconds())
	}
	return rate(&m.used, m.cfg.CPU.Used()), rate(&m.offered, m.cfg.CPU.Offered())
}

func (m *Monitor) tryCPU(cpu time.Duration) bool {
	defer m.readCPU() // so that the trial does not count as work
	return m.cfg.CPU.CanGet(cpu)
}

// publish makes a new report, and tells of a new verdict.
func (m *Monitor) publish(peers []Peer) {
	m.mu.Lock()
	report := &Report{Measures: m.measures, BrokenLinks: m.broken, ClientsAway: m.clientsAway}
	for kind, detail := range m.details {
		if detail != "" {
			report.Conditions = append(report.Conditions, Condition{Kind(kind), detail})
		}
	}
	report.Sick = amongTheSick(m.cfg.Self.Node, *report, peers)
	report.Surrenders = m.surrender.due(m.cfg.Host.Now(), *report, m.cfg.Leases(), peers)
	old := m.report.Swap(report)
	m.mu.Unlock()
	if len(report.BrokenLinks) > 0 && !slices.Equal(report.BrokenLinks, old.BrokenLinks) {
		m.cfg.Log.Warn("replication traffic is lost on links that pass pings", "peers", report.BrokenLinks)
	}
	if report.SameVerdict(*old) && report.IsStruggling() == old.IsStruggling() {
		return
	}
	switch {
	case report.SameVerdict(*old):
	case report.Surrenders:
		m.cfg.Log.Warn("this node is too sick to transfer its leases, and lets them lapse", "why", report.Reasons())
	case report.Sick:
		m.cfg.Log.Warn("this node is sick, and gives up its leases", "why", report.Reasons())
	case len(report.Conditions) > 0:
		m.cfg.Log.Warn("this node is in trouble, but keeps its leases", "why", report.Reasons())
	default:
		m.cfg.Log.Info("this node is well again")
	}
	m.cfg.Changed()
}
