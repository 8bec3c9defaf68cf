package session

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/priority"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/retention"
	"regionfast/internal/kv/retry"
	"regionfast/internal/kv/run"
	"regionfast/internal/sql/audit"
	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/feed"
	"regionfast/internal/sql/monitor"
	"regionfast/internal/sql/notify"
	"regionfast/internal/sql/ordering"
	_ "regionfast/internal/sql/pgcatalog" // registers its tables and functions
	"regionfast/internal/sql/routine"
	"regionfast/internal/sql/sequence"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/statistics"
	"regionfast/internal/sql/usage"
)

// Config is what an Engine stands on.
type Config struct {
	DB        kv.DB
	Cluster   kv.Cluster
	Groups    kv.Groups            // nil if contended transactions are to take locks
	Peers     Peers                // nil if there are none
	Queueing  func() time.Duration // how long work now waits on this node; may be nil
	WallClock func() time.Time
	Node      base.NodeID
	ClusterID string
	Memory    int64 // the node's budget in bytes, of which statements may hold half
	// Processes returns those that are running, this one included. If it is nil, every nextval makes its trips.
	Processes func() []base.Process
	// SequencePeers is nil if there are none.
	SequencePeers sequence.Peers
	// RangeRates returns the requests a second of the busy ranges that this node leads. It may be nil.
	RangeRates func(context.Context) map[base.RangeID]float64
	// StatementMemory, unless it is zero, replaces that half.
	StatementMemory int64
	// TransactionMemory is what DB has for the writes of all transactions, or zero for the usual gigabyte.
	TransactionMemory int64
	Log               *slog.Logger // for changes of privileges, and work taken over; may be nil
	// AutoAnalyze has tables sampled in the background. Without it, plans change only with ANALYZE, as tests need.
	AutoAnalyze bool
	// Scheduler, if not nil, makes long statements give way to short ones.
	Scheduler *priority.Scheduler
	// Spilling says where large sorts, joins and groupings put their rows.
	Spilling exec.Spilling
	// LeastLoads is for tests. It has a few rows take the routes of millions, which is slow but must change no answer.
	LeastLoads bool
	// Way, if not nil, is for tests too. A one-shot transaction first runs in that mode, if it can.
	Way *run.Mode
	// Memos, which may be nil, are kept outside the data folder.
	Memos feed.Memos
	// Finalized, if not nil, reports whether the cluster can no longer go back to the previous release.
	Finalized func() bool
	// NamesKeyUsers, if not nil, reports whether the cluster has reached version.KeyUsers.
	NamesKeyUsers func() bool
}

// Engine is one node's SQL layer. It is safe for concurrent use.
type Engine struct {
	busyPartitions sync.Map // the IDs of those that have failed a load, until the next: see mayMove
	ownProgress    sync.Map // the monitor.Progress of each internal *Session that has any
	rowsAtFault    sync.Map // a bool by catalog.ID: whether this node's last check of that table has found any

	config      Config
	catalog     *catalog.Store
	lease       kv.CatalogLease
	statements  statementCache
	routines    routine.Cache
	keyUsers    catalog.Verdicts // the roles that may use an idempotency key
	sequences   *sequence.Allocators
	ordering    *ordering.Node
	wideSlots   wideSlots
	members     memberList
	sessionList sessionList
	snapshots   snapshotHold
	budget      budget.Pool
	largePage   feed.LargePage
	issuedLSNs  feed.IssuedLSNs
	background  context.Context // ends when the engine stops
	started     time.Time

	maxBorrowedTurn time.Duration // the constant, but in tests
	borrowers       borrowers
	newTables       tableRun
	together        together
	drainedCatalog  atomic.Int64 // the last version for which Hear has waited in full
	loadPace        priority.Pacer
	copyDemand      copyDemand // of all that are running
	loadSizes       loadSizes
	maxCatalogBytes int64 // as it is stored: see checkCatalogSize

	notifications *notify.Hub
	auditQueue    *audit.Queue
	early         earlyEntries
	usage         usage.Table // for pg_stat_statements
	meter         usage.Meter
	longWaits     monitor.WaitHistory
	peerCounts    peerCounts
	statistics    *statistics.Collector
	outage        outageNote

	groupCommitOff   atomic.Bool
	sessions         atomic.Uint32
	lastRowID        atomic.Int64
	lastNumberedTick atomic.Int64 // see transactionNumber
	instance         uint64       // random, to keep row ids apart
}

// NewEngine returns an engine, which must be started.
func NewEngine(config Config) *Engine {
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	if config.Queueing == nil {
		config.Queueing = func() time.Duration { return 0 }
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.Memory == 0 {
		config.Memory = 512 << 20
	}
	e := &Engine{config: config, maxBorrowedTurn: maxBorrowedTurn, background: context.Background(), instance: rand.Uint64()}
	e.started = config.WallClock()
	e.lease = config.Cluster.CatalogLease()
	e.catalog = catalog.NewStore(config.DB, e.lease)
	e.catalog.WatchRecoveries(config.Cluster)
	if e.isFinalized() {
		e.catalog.BeginWithLatestRules()
	}
	life := func() context.Context { return e.background }
	e.ordering = ordering.NewNode(life, config.DB, config.Cluster, e.lease, e.catalog, lockHolders{e})
	e.lease.Attach(catalogCache{e})
	e.sequences = sequence.NewAllocators(life, sequence.Config{
		DB: config.DB, Lease: e.lease, AwaitPast: config.Cluster.AwaitPast,
		Cluster: config.ClusterID, Node: config.Node, Processes: config.Processes, Peers: config.SequencePeers,
		Catalog: func() *catalog.Snapshot { return e.catalog.Current().Snapshot },
	})
	e.notifications = notify.NewHub(life, config.DB, config.Cluster, config.Node)
	e.auditQueue = audit.NewQueue(config.DB, config.Log)
	e.usage.Limit = maxTracked
	e.statistics = statistics.NewCollector(config.DB, config.Cluster)
	e.budget.SetLimit(cmp.Or(config.StatementMemory, config.Memory/2))
	e.largePage.Bytes = int(config.Memory / 16)
	e.loadSizes = loadSizesFor(e.budget.Limit(), config.TransactionMemory)
	if config.LeastLoads || alwaysLeastLoads {
		e.loadSizes = leastLoadSizes
		e.config.Spilling.WorkMemory = cmp.Or(config.Spilling.WorkMemory, 200) // a row or two
		e.config.Spilling.TaskRows = cmp.Or(config.Spilling.TaskRows, 2)
		// So few rows must not need a tenth of the disk to be free.
		if folder := config.Spilling.Folder; folder != nil && alwaysLeastLoads {
			e.config.Spilling.Folder = &spill.Folder{Path: folder.Path, Room: func() int64 { return 256 << 20 }}
		}
	}
	e.maxCatalogBytes = max(config.Memory/32, 16<<20)
	e.routines.Limit = int(max(config.Memory/32, 32<<20))
	e.statements.pool = &e.budget
	e.statements.pinned = map[string][]*statement{}
	e.statements.held = map[*statement]struct{}{}
	e.statements.byRole = map[catalog.ID]int64{}
	e.together.leading = make(chan struct{}, 1)
	return e
}

// catalogPoll is how often background work looks at the cached catalog, which the lease keeps up to date.
const catalogPoll = time.Second

// Start returns once the catalog is loaded, trying again for as long as the cluster is unavailable.
// Background work ends with ctx.
func (e *Engine) Start(ctx context.Context) error {
	e.background = ctx
	err := e.persist(retry.Forever, func(ctx context.Context) error {
		if _, err := e.raiseSnapshotFloor(ctx); err != nil {
			return err
		}
		if err := e.lease.Renew(ctx); err != nil || !e.catalog.Current().Untouched() {
			return err
		}
		keys := catalog.IdempotencyKeys.Span()
		return e.config.Cluster.Split(ctx, []base.Key{keys.Start, keys.End})
	})
	if err == nil {
		e.ordering.SurveyGates(ctx)
		e.surveyWideSlots(ctx)
		if groups := e.config.Groups; groups != nil {
			groups.Serve(e.runShipped)
		}
		if e.config.AutoAnalyze {
			go e.sampleTables(ctx)
		}
		go e.followCatalog(ctx)
		go e.persist(retry.Forever, e.feeds().ReportGaps)
		go e.dropLeftoverTempSchemas()
		go e.watchRemovedNodes(ctx)
		go e.watchForOrphans(ctx)
		go e.watchPendingElements(ctx)
		go e.watchStranded(ctx)
		go e.watchLockWaits(ctx)
		go e.holdSnapshots(ctx)
		go e.ordering.WatchTokens(ctx)
		go e.watchRecoveries(ctx)
		go e.subscriptions().Watch(ctx)
		go e.auditQueue.Run(ctx, e.stamp)
		e.auditEarlyCommands()
	}
	return err
}

// sampleTables keeps the statistics fresh. Every node samples the same tables, so no panic here may stop one.
func (e *Engine) sampleTables(ctx context.Context) {
	for ctx.Err() == nil {
		e.contained("sampling a table", func() { e.statistics.Run(ctx) })
	}
}

func (e *Engine) followCatalog(ctx context.Context) {
	for last := e.catalog.Current().Snapshot; sleep.For(ctx, catalogPoll) == nil; {
		if now := e.catalog.Current().Snapshot; now != last {
			if last.Untouched() { // as before a restore
				go e.dropLeftoverTempSchemas()
			}
			last = now
			e.statements.forgetPlans(now)
			e.routines.Forget()
			e.sequences.ForgetDropped(now)
			e.ordering.ForgetDropped(now)
			e.statistics.ForgetDropped(now)
		}
		e.ordering.SurveyGates(ctx)
		e.surveyWideSlots(ctx)
	}
}

// reloadCatalog tries once, after a change. A failure costs nothing but freshness.
func (e *Engine) reloadCatalog() {
	e.persist(1, func(ctx context.Context) error {
		_, err := e.catalog.ReloadChanged(ctx)
		return err
	})
}

// persist tries background work up to so many times, while the cluster cannot serve it.
func (e *Engine) persist(tries int, work func(context.Context) error) error {
	return retry.UpTo(e.background, tries, work)
}

// schemaChanged does what follows the commit of a schema change. Nothing here is needed for
// correctness, and nothing may make the client think that the change failed.
func (e *Engine) schemaChanged(before *catalog.Snapshot, garbage []base.Span) {
	heard := retention.HeardOf(e.config.Cluster)
	e.reloadCatalog()
	if before.HasAnnouncements() { // writers may be waiting
		go e.notifyPeers(e.background, CatalogNews{Version: e.catalog.Current().Version()})
	}
	if len(garbage) > 0 { // its notes would have that done too, but later
		go func() {
			if after := e.catalog.Current(); len(reprieved(garbage, before, after.Snapshot)) > 0 {
				e.notifyPeers(e.background, CatalogNews{Version: after.Version(), DrainOldCatalog: true, Hold: true})
			}
			for _, span := range garbage {
				e.persist(100, func(ctx context.Context) error {
					if retention.HeardOf(e.config.Cluster) != heard { // which may have lost the change
						return nil
					}
					return retention.Discard(ctx, e.config.DB, e.config.Cluster, span)
				})
			}
		}()
	}
}

// newRowID returns 16 bytes that no other call returns, on any node, and that rise with time.
func (e *Engine) newRowID(now time.Time) string { return e.rowID(e.reserveRowIDs(now, 1)) }

// reserveRowIDs returns the first of so many numbers for rowID.
func (e *Engine) reserveRowIDs(now time.Time, count int64) int64 {
	last := e.lastRowID.Add(count)
	for floor := now.UnixNano(); last < floor; last = e.lastRowID.Add(count) {
		e.lastRowID.CompareAndSwap(last, floor)
	}
	return last - count + 1
}

func (e *Engine) rowID(id int64) string {
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(id))
	binary.BigEndian.PutUint64(bytes[8:], e.instance)
	return string(bytes[:])
}

// Spilling implements exec.Session.
func (s *Session) Spilling() exec.Spilling {
	spilling := s.engine.config.Spilling
	spilling.Holder = &s.memory.holds.files
	return spilling
}
