// Package core wires the protocol into one node: time, liveness, the directory, replicas and transactions.
// It does no I/O of its own, so a server and the simulator run the same thing, and differ only in the Config.
package core

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/base/latency"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/version"
	"regionfast/internal/cluster/clock"
	"regionfast/internal/cluster/detour"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/health"
	"regionfast/internal/cluster/liveness"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/cluster/placement"
	"regionfast/internal/disk/mvcc"
	"regionfast/internal/disk/raftlog"
	diskroom "regionfast/internal/disk/room"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/cataloglease"
	"regionfast/internal/kv/changes"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/replica"
	"regionfast/internal/kv/replica/observe"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/ship"
	"regionfast/internal/kv/txn"
)

// Config is what a node's protocol needs from around it.
type Config struct {
	Self       base.Process
	Founder    bool                // start a new cluster, unless the disk shows that this has been done
	Members    []membership.Member // known at the start, this node included
	Recovering bool                // the disk may be an older copy
	Behind     bool                // it is known to be one
	Seeds      []string            // addresses at which other members may be; see SeedAnswered
	Timelines  fork.Timelines      // see fork.Config.Inherited
	Past       fork.Past           // the same
	Gate       *version.Gate       // the cluster's version; if it is nil, that is the newest

	Host      host.Host
	Network   host.Network
	Monotonic func() time.Duration
	Machine   uint64     // see clock.Config
	CPU       health.CPU // or nil
	Log       *raftlog.Log
	Store     *mvcc.Store
	Synced    func()           // called after each sync of the log, before anything relies on it
	Beats     *syncstamp.Beats // or nil
	Logger    *slog.Logger
	// TellTimelines gives a peer the fork guard's account, and gives the guard that peer's. It is nil only where nodes
	// have no handshake, as in most simulated runs.
	TellTimelines func(context.Context, membership.Member) error
	// CPUTime returns the CPU time that the node has used, divided by the number of its cores. If it is nil, the node
	// never says that it has room for more leases.
	CPUTime func() time.Duration
	// CPUSupply returns the CPU time that the node has used, and that which it could have had. If it is nil, the node
	// never counts its cores as full.
	CPUSupply func() (used, offered time.Duration)
	// Delays, if not nil, is told how long work waits, many times a second.
	Delays func(latency.Delays)
	// Tempo, if not nil, has a busy node replicate in batches.
	Tempo host.Tempo
	// Scheduler, if not nil, is told of the node's load, and needs CPU for that.
	Scheduler *priority.Scheduler

	TxnMemory         int64              // for all the open transactions of this gateway; zero: txn.UsualMemory
	Room              *diskroom.Ledger   // see replica.Config
	CatchUpRate       int64              // see replica.Config
	Limits            replica.Limits     // zero: replica.DefaultLimits
	ExactCheckpoints  bool               // otherwise each node adds up to a quarter to Limits.Checkpoints
	DeadAfter         time.Duration      // before a dead node's replicas are rebuilt; zero: five minutes
	SupportPeriod     time.Duration      // zero: liveness.Period
	OrphanedAfter     time.Duration      // see txn.Config; zero: a minute
	AlwaysUsesProxies bool               // see route.Config
	AlwaysRelays      bool               // the directory and gossip go through a relay even in a small region
	ScriptedRanges    bool               // a test counts on its ranges, so the node adds none for attestations
	ClocksNeverStop   bool               // see clock.Config.NeverStops
	WitnessAbroad     clock.AbroadPolicy // see clock.Config

	Spend  func(replica.Work)                        // see replica.Config
	Sealed func(group base.TxnID, runs []kv.FullTxn) // see txn.Config

	Observer observe.Observer // see replica.Config
}

// The notes that the node keeps in its log, so that one stamp page vouches for them all.
const (
	membershipNote    = "roster"
	clockNote         = "clock"
	clockRecoveryNote = "clock doubt"
	bootsNote         = "boots"
	timelinesNote     = "timelines"
	runsNote          = "runs"
)

// Core is a node's protocol. It is safe for concurrent use.
type Core struct {
	unreadable atomic.Uint64 // see noteUnreadable

	cfg  Config
	life context.Context
	end  context.CancelFunc

	membership    *membership.Table
	forks         *fork.Guard
	notary        notary
	sequencePeers SequencePeers
	clock         *clock.Service
	liveness      *liveness.Tracker
	health        *health.Monitor
	detours       *detour.Network
	directory     *directory.Directory
	replicas      *replica.Store
	router        *route.Router
	txns          *txn.Coordinator
	shipping      *ship.Service
	changes       *changes.Service
	limiter       *admission.Limiter
	grantor       admission.Grantor
	cutOff        atomic.Bool // see seemsCutOff
	clientsLeave  atomic.Bool // see isTooSickForClients

	catalogLease *cataloglease.Lease
	room         room
	attesters    attesters
	pacing       pacing
	reach        reach
	seeds        seeds
	offerAt      atomic.Int64 // see offerMembership
	heardBeat    atomic.Bool  // since the last of its own
	isOutdated   atomic.Bool  // see outdated
	beating      sync.Mutex   // orders the node's beats

	draining atomic.Bool
	stopping atomic.Int32 // how many commands are finding out whether the node may stop, or have said that it may
	ready    atomic.Bool
	cluster  atomic.Pointer[placement.Cluster]

	mu              sync.Mutex // guards nodes, absences and cfg.DeadAfter, and orders the updates of cluster
	nodes           []placement.Node
	absences        placement.Absences
	livenessChanges uint64 // of liveness, when the replicas were last woken

	finishedMu sync.RWMutex
	finished   map[base.Process]liveness.Finished
}

func (cfg *Config) setDefaults() {
	if cfg.Limits == (replica.Limits{}) {
		cfg.Limits = replica.DefaultLimits
	}
	if !cfg.ExactCheckpoints {
		// Nodes that were started together must not all be busy with their checkpoints at once.
		cfg.Limits.Checkpoints += time.Duration(cfg.Host.Random() % uint64(cfg.Limits.Checkpoints/4))
	}
	if cfg.DeadAfter == 0 {
		cfg.DeadAfter = 5 * time.Minute
	}
}

// New loads a node's state. Nothing runs until Start.
func New(cfg Config) (*Core, error) {
	cfg.setDefaults()
	c := &Core{cfg: cfg, finished: map[base.Process]liveness.Finished{}}
	c.life, c.end = context.WithCancel(context.Background())
	c.attesters.c = c
	c.sequencePeers.c = c

	c.membership = membership.New(membership.Config{
		Self: cfg.Self.Node, Network: cfg.Network, Saved: cfg.Log.Note(membershipNote),
		Changed: c.survey,
		Save: func(saved []byte) {
			cfg.Log.SetNote(membershipNote, saved)
			c.replicas.SyncSoon()
		},
	})
	if cfg.Recovering {
		cfg.Log.SetNote(clockRecoveryNote, []byte{1})
	}
	c.clock = clock.New(clock.Config{
		Self: cfg.Self, Host: cfg.Host, Network: cfg.Network, Monotonic: cfg.Monotonic, Members: c.timeServers, Log: cfg.Logger,
		Unreached: c.unreachedSeeds, Outdated: c.outdated, Confirmed: c.beginToServe,
		Machine: cfg.Machine, NeverStops: cfg.ClocksNeverStop, WitnessAbroad: cfg.WitnessAbroad, AnyWay: anyWay{c},
		Gate:       cfg.Gate,
		Saved:      clock.Record{Servers: cfg.Log.Note(clockNote), Boots: cfg.Log.Note(bootsNote)},
		Recovering: len(cfg.Log.Note(clockRecoveryNote)) > 0, Founder: cfg.Founder && cfg.Log.Note(clockNote) == nil,
		Save: func(saved clock.Record) error {
			c.saveClock(saved)
			return c.replicas.Sync(c.life)
		},
	})
	c.liveness = liveness.New(liveness.Config{
		Self: cfg.Self, Host: cfg.Host, Network: cfg.Network, Clock: c.clock, Nodes: c.members,
		Gossip: c.gossip, Caveats: c.caveats, Heard: c.heard, Relayed: c.learnFrom, Changed: c.survey, Region: c.regionOf,
		Period: func() time.Duration { return c.replicas.SupportPeriod() }, AlwaysRelays: cfg.AlwaysRelays,
	})
	c.detours = detour.New(detour.Config{
		Self: cfg.Self, Host: cfg.Host, Direct: monitoredNetwork{c},
		View: c.liveness.View, Gossip: c.gossip, Deliver: c.Receive, Congested: c.liveness.Congested,
		Broken: c.linksToAvoid,
		Allows: func(v version.Version) bool { return cfg.Gate == nil || cfg.Gate.Allows(v) },
		Heard: func(from base.Process, g liveness.Gossip) {
			c.liveness.Suspect(from.Node) // it has found their link cut, which this end may not have
			c.heard(from, g)
		},
	})
	c.directory = directory.New(directory.Config{
		Self: cfg.Self, Host: cfg.Host, Network: c.detours, Nodes: c.members,
		Routes: c.directoryRoutes, Neighbours: c.neighbours, Congested: c.liveness.Congested,
		Learned:    func(e *directory.Entry) { c.replicas.Learned(e) },
		Unanswered: c.probe,
	})
	c.limiter = admission.NewLimiter(cfg.Self.Node, cfg.Host)
	c.router = route.New(route.Config{
		Host: cfg.Host, Network: c.detours, Directory: &c.directory.Map, Limiter: c.limiter, Sizes: cfg.Limits.Sizes,
		Running: c.running, Answering: c.answering, Nearby: c.nearby, IsFar: c.isFar, Unanswered: c.suspect,
		CanAttest: c.clock.CanAttest,
		RoundTrip: func(node base.NodeID) time.Duration { return c.cluster.Load().Node(node).RoundTrip },
		Proxy:     c.proxy, ProxyAnswers: c.proxyAnswers, SendVia: c.detours.SendVia, AlwaysUsesProxies: cfg.AlwaysUsesProxies,
		Shorthanded: func() bool { return c.cluster.Load().IsShorthanded(c.cfg.Self.Node) },
		CutOff:      c.cutOff.Load, Wanted: func(d *directory.Descriptor) { c.replicas.Want(d) }, Unreadable: c.noteUnreadable,
	})
	c.txns = txn.New(c.life, txn.Config{
		Self: cfg.Self, Host: cfg.Host, Network: c.detours, Clock: c.clock, Router: c.router, Limiter: c.limiter, Working: c.working,
		Memory: cfg.TxnMemory, Sizes: cfg.Limits.Sizes, OrphanedAfter: cmp.Or(cfg.OrphanedAfter, time.Minute),
		Announce: c.announceHotKeys, Sealed: cfg.Sealed, Attesters: &c.attesters, StoresBehind: c.storesBehind,
	})
	c.shipping = ship.New(c.life, ship.Config{
		Self: cfg.Self, Host: cfg.Host, Network: c.detours,
		Executor: c.executor, Running: c.running, Working: c.working, Hear: c.txns.HearOfHotKeys,
		Guarded: c.clock.GuardsShipments, Guard: c.clock.GuardNextRound, Parked: c.txns.Executor().Parked,
		CoreWait: c.coreWait, Deposed: c.isDeposed,
	})
	c.catalogLease = cataloglease.New(c.life, cataloglease.Config{
		Self: cfg.Self, Host: cfg.Host, Network: c.detours, Clock: c.clock, DB: c.txns,
		Running: c.running, Tidies: c.LeadsFirstRange, Guarantors: c.seatHolders,
	})

	var err error
	c.replicas, err = replica.Open(replica.Config{
		SupportPeriod: cmp.Or(cfg.SupportPeriod, liveness.Period),
		Self:          cfg.Self, Founder: cfg.Founder, Recovering: cfg.Recovering, Limits: cfg.Limits, CatchUpRate: cfg.CatchUpRate,
		Behind: cfg.Behind, Room: cfg.Room, Notary: c.newNotary(),
		Host: cfg.Host, Network: c.detours.ToGateways(), Detours: c.detours,
		Clock: c.clock, Log: cfg.Log, Rows: cfg.Store, Logger: cfg.Logger,
		Liveness: c.liveness, Directory: c.directory, Cluster: c.cluster.Load, Synced: cfg.Synced, Finished: c.isFinished, Running: c.working,
		Scheduler:     cfg.Scheduler,
		Tempo:         cfg.Tempo,
		Attest:        c.clock.Attest,
		Grantor:       &c.grantor,
		Remove:        c.removeMissing,
		Removed:       c.isRemoved,
		TimeTolerance: c.timeTolerance,
		CoreWait:      func() time.Duration { return c.health.Report().Measures.Queueing },
		Abandoned: func(r *state.PreparedTxn, salvaged bool) {
			c.txns.Committer().Recover(r.Txn, r.Anchor, r.Footprint, salvaged)
		},
		Spend:      cfg.Spend,
		Observer:   cfg.Observer,
		Unreadable: c.noteUnreadable,
	})
	if err != nil {
		c.end()
		return nil, err
	}
	c.txns.ReadFrom(c.replicas)
	c.changes = changes.New(c.life, changes.Config{
		Host: cfg.Host, Network: c.detours, Directory: &c.directory.Map, Sizes: cfg.Limits.Sizes,
		Nearby: c.liveNeighbours, Running: c.running, Survey: c.replicas.Survey,
	})
	c.health = c.newMonitor()
	c.membership.Merge(cfg.Members...)
	c.forks = c.newForkGuard()
	c.forks.CountBeat(cfg.Self, c.ownBeat())
	c.survey()
	return c, nil
}

// anyWay is the network with detours, for the clock, which is made before that.
type anyWay struct{ c *Core }

func (w anyWay) Send(to base.NodeID, class host.Class, port host.Port, message []byte) {
	w.c.detours.Send(to, class, port, message)
}

// saveClock gives the log the clock's record. A kill may leave only the first of these notes, and then the next start
// is in recovery, as a seat's record must never stand beside the boots of another.
func (c *Core) saveClock(saved clock.Record) {
	log := c.cfg.Log
	if !bytes.Equal(saved.Boots, log.Note(bootsNote)) {
		log.SetNote(clockRecoveryNote, []byte{1})
		log.SetNote(bootsNote, saved.Boots)
	}
	log.SetNote(clockNote, saved.Servers)
	log.SetNote(clockRecoveryNote, nil) // the clock keeps its recovery itself from here on
}

// outdated puts the disk in recovery after all, on the peers' word.
func (c *Core) outdated() {
	c.cfg.Logger.Warn("this node has run from another copy of its data folder since this one was written; " +
		"its replicas will not vote until their peers have shown them current")
	c.isOutdated.Store(true)
	c.replicas.Doubt()
}

// Start runs the node until ctx is done.
func (c *Core) Start(ctx context.Context) {
	c.cfg.Host.Go(func() {
		defer c.end()
		for signal := c.cfg.Host.NewSignal(); ctx.Err() == nil; signal.Wait(ctx, 100*time.Millisecond) {
			c.survey()
			c.beat()
			if !c.cfg.ScriptedRanges {
				c.attesters.keepRanges()
			}
			c.noteFinished(c.cfg.Self, c.txns.Committer().Finished())
		}
	})
	c.cfg.Host.Go(func() { c.watchQueues(ctx) })
	c.replicas.Start(ctx)
	c.clock.Start(ctx)
	c.liveness.Start(ctx)
	c.health.Start(ctx)
	host.Every(ctx, c.cfg.Host, placement.PaceEvery, c.pace)
	c.detours.Start(ctx)
	if c.cfg.CPUTime != nil {
		host.Every(ctx, c.cfg.Host, time.Second, func() { c.room.sample(c.cfg.Host.Now(), c.cfg.CPUTime()) })
	}
	if c.cfg.Scheduler != nil && c.cfg.CPUSupply != nil {
		host.Every(ctx, c.cfg.Host, attestersCPUEvery, c.attesters.sampleCPU)
	}
	if c.cfg.TellTimelines != nil {
		c.cfg.Host.Go(func() { c.keepTimeline(ctx) })
	}
	c.txns.Committer().StartSweeps(ctx, c.LeadsFirstRange)
	c.directory.Start(ctx)
	c.catalogLease.Start(ctx)
}

// Receive is the node's host.Receiver.
func (c *Core) Receive(from base.Process, port host.Port, message []byte) {
	switch port {
	case host.ClockPort:
		c.clock.Receive(from, message)
	case host.LivenessPort:
		c.liveness.Receive(from, message)
	case host.HealthPort:
		c.health.Receive(from, message)
	case host.NeighbourPort:
		c.health.ReceiveOffer(from, message)
	case host.MembershipPort:
		c.membership.Receive(from, message)
	case host.DirectoryPort:
		c.directory.Deliver(from, message)
	case host.DetourPort:
		c.detours.Receive(from, message)
	case host.ReplyPort:
		c.router.Receive(from.Node, message)
	case host.CoordinatorPort:
		c.txns.Receive(from, message)
	case host.ShipPort:
		c.shipping.Receive(from, message)
	case host.SequencePort:
		c.sequencePeers.receive(from, message)
	case host.StraysPort:
		c.hearOfStrays(from.Node, message)
	case host.ChangesPort:
		c.changes.Receive(from, message)
	case host.CatalogPort:
		c.catalogLease.Receive(from, message)
	case host.GuarantorPort:
		c.catalogLease.ReceiveAsGuarantor(from, message)
	default:
		c.replicas.Receive(from, port, message)
	}
}

// Reentrant reports whether Receive may be called for a port from within Send. That holds for requests and replies:
// their receivers only queue them, under locks that no sender holds.
func Reentrant(port host.Port) bool { return port == host.ReplyPort || port >= host.ShardPort }

// DB returns the node's transactions.
func (c *Core) DB() kv.DB { return c.txns }

// SetTxnMemory replaces Config.TxnMemory.
func (c *Core) SetTxnMemory(bytes int64) { c.txns.SetMemory(bytes) }

// Membership returns who is in the cluster.
func (c *Core) Membership() *membership.Table { return c.membership }

// Clock returns the cluster's time.
func (c *Core) Clock() *clock.Service { return c.clock }

// Ready reports whether the node can serve transactions: it has time and witnesses, and has heard from a leaseholder.
func (c *Core) Ready() bool {
	if !c.ready.Load() {
		e, _ := c.directory.Find("")
		if e != nil && e.Leased && c.clock.Status().Ready && !c.ready.Swap(true) {
			c.replicas.ExpectClients()
		}
	}
	_, ok := c.clock.Now()
	return ok && !c.clock.LacksWitnesses() && c.ready.Load()
}

// Drain takes the node out of service. Other nodes' transactions go first, as they need its lease on the catalog.
func (c *Core) Drain(ctx context.Context) error {
	c.draining.Store(true)
	c.survey()
	unanswered := c.shipping.Drain(ctx)
	return errors.Join(unanswered, c.handOver(ctx))
}

// handOver waits until the node's leases have been handed over, and its commits are known to their ranges,
// whose readers would otherwise wait for a recovery. It gives up when it makes no progress.
func (c *Core) handOver(ctx context.Context) error {
	const patience = 3 * time.Second
	resigned := c.cfg.Host.NewSignal()
	c.cfg.Host.Go(func() {
		_ = c.catalogLease.Resign(ctx) // if it fails, schema changes wait until the lease has run out
		resigned.Notify()
	})
	h := c.cfg.Host
	fewest := int64(1 << 62)
	progressAt := h.Now()
	proxied := c.router.Proxied()
	for busyAt := h.Now(); len(c.members()) > 1; {
		leases := c.replicas.Stats().Leases
		commits := int64(c.txns.Committer().Unsettled())
		if leases+commits < fewest {
			fewest = leases + commits
			progressAt = h.Now()
		}
		proxiedBefore := proxied
		proxied = c.router.Proxied()
		if leases+commits > 0 || proxied > proxiedBefore && h.Now()-progressAt < patience {
			busyAt = h.Now()
		}
		// The others must have heard that it drains, and the last transferees must have been elected.
		if h.Now()-busyAt > 500*time.Millisecond {
			break
		} else if stuck := h.Now()-progressAt > patience; stuck && leases > 0 {
			return fmt.Errorf("no other node can take %d leases", leases)
		} else if stuck && commits > 0 {
			return fmt.Errorf("%d commits are left for other nodes to settle", commits)
		} else if err := host.Sleep(ctx, h, 20*time.Millisecond); err != nil {
			return err
		}
	}
	resigned.Wait(ctx, patience)
	return nil
}

// Tuning is what can be changed while a node runs. It replaces Config.Limits.Retention, if it is longer, and
// Config's other fields of these names.
type Tuning struct {
	Retention, DeadAfter, MergeAfter time.Duration
	CatchUpRate                      int64
	BalanceLoad                      bool // whether a busy node sends clients away
}

// Tune takes effect at once.
func (c *Core) Tune(t Tuning) {
	c.replicas.Tune(t.Retention, t.MergeAfter, t.CatchUpRate)
	c.health.KeepClients(!t.BalanceLoad)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cfg.DeadAfter = t.DeadAfter
}

// KeepHistoryFrom stops this node from collecting the versions that a read at or above a timestamp would need, until
// it is called with a later one.
func (c *Core) KeepHistoryFrom(t base.Timestamp) { c.replicas.KeepHistoryFrom(t) }

// ForceRecovery is the operator's override for ranges that cannot recover by themselves.
func (c *Core) ForceRecovery() { c.replicas.Force(c.life) }

// Waiting says in plain words which of this node's ranges cannot recover by themselves, and why.
func (c *Core) Waiting() []string { return c.replicas.Waiting() }

// Inspector is the simulator's window on the replicas.
func (c *Core) Inspector() replica.Inspector { return c.replicas.Inspector() }

// Stats are the node's numbers.
type Stats struct {
	replicaStats
	txnStats
	limiterStats
	shipStats
	groupStats
	priorityStats
	LogBytes    int64 `help:"Raft log on disk."`
	ActivePeers int64 `help:"Nodes that share a range with this one."`

	UnreadableMessages uint64 `counter:"" help:"Messages from other nodes that were dropped because they could not be parsed."`
}

type (
	replicaStats  = replica.Stats
	txnStats      = txn.Stats
	limiterStats  = admission.Stats
	shipStats     = ship.Stats
	groupStats    = group.Stats
	priorityStats = priority.Stats
)

// Stats returns the node's numbers.
func (c *Core) Stats() Stats {
	return Stats{
		c.replicas.Stats(), c.txns.Stats(), c.limiter.Stats(), c.shipping.Stats(), c.txns.Executor().Stats(),
		c.cfg.Scheduler.Stats(), c.cfg.Log.Bytes(), int64(len(c.activePeers())), c.unreadable.Load(),
	}
}
