// Package txn coordinates transactions at the gateway, the node that the client is connected to.
//
// A Txn makes the trips that its statements need, and keeps what it learns and writes in a buffer. At the end that
// becomes a footprint, which takes effect in one round:
//
//	statements --> Txn --reads, locks, peeks--> ranges
//	                | buffer.Set
//	                +--footprint--> commit.Committer      alone
//	                +--group.Run--> group.Executor        with others that contend for its rows
//
// Its mode (mode.go) says where its rows come from: a snapshot and locks (read.go, ops.go, lock.go), assumptions and replicas
// near by (speculate.go), or earlier members of a group (member.go). Package heat says when those bets would be lost,
// and package waits finds the deadlocks. drew.go, places.go, share.go and exact.go keep serial ids in order.
package txn

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/group"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/kv/run"
	"regionfast/internal/kv/txn/commit"
	"regionfast/internal/kv/txn/heat"
	"regionfast/internal/kv/txn/readlease"
	"regionfast/internal/kv/txn/waits"
)

// Config is what a Coordinator needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Clock   base.WitnessedClock
	Router  *route.Router
	Limiter *admission.Limiter
	// Attesters is as in commit.Config.
	Attesters commit.Attesters
	// Working reports whether a gateway answers, and is able to finish its transactions.
	Working func(base.Process) bool
	Memory  int64 // for all open transactions together, in bytes
	Sizes   rpc.SizeLimits
	// OrphanedAfter is the age from which an outcome may be dropped without its gateway's word. All nodes must agree on
	// it.
	OrphanedAfter time.Duration
	// StoresBehind, which may be nil, reports whether some node's store needs loads to pause.
	StoresBehind func() bool
	// Announce tells all nodes which keys this node's executor finds hot.
	Announce func([]base.Key)
	// Sealed, which may be nil, tells the simulator the owner of a group's prepares, and the order of its members.
	Sealed func(owner base.TxnID, runs []kv.FullTxn)
}

// Coordinator is a node's kv.DB. It is safe for concurrent use.
type Coordinator struct {
	cfg  Config
	life context.Context // of work that outlasts its client

	committer *commit.Committer
	executor  *group.Executor
	waits     *waits.Graph
	leases    *readlease.Table
	heat      heat.Table
	replicas  Replicas
	lead      lead

	heldLoads  atomic.Int64
	memory     atomic.Int64 // that transactions have reserved
	laterLimit atomic.Int64 // see SetMemory
	overheads  overheads

	commits, retries, wrongAssumptions, deadlocks, overloaded, keyLookUps atomic.Int64
	speculations, lostSpeculations, contendedSpeculations                 atomic.Int64
	exactCommits, missedCommits, leasedCommits                            atomic.Int64
}

// Stats are counts since the node started.
type Stats struct {
	Commits          int64 `counter:"" help:"Transactions that wrote and committed through this node."`
	CommitRetries    int64 `counter:"" help:"Commits tried again after meeting a lock."`
	WrongGuesses     int64 `counter:"" help:"Whole transactions that had to be run statement by statement."`
	AmbiguousCommits int64 `counter:"" help:"Commits whose outcome was not known in time."`
	Deadlocks        int64 `counter:"" help:"Transactions aborted to end a deadlock."`
	HeldLoads        int64 `counter:"" help:"Commits of loads that waited for some node's store to catch up."`
	Recoveries       int64 `counter:"" help:"Transactions of other gateways that this node has settled."`
	Overloaded       int64 `counter:"" help:"Transactions turned away with 53000 before they began."`
	KeyLookUps       int64 `counter:"" help:"Idempotency keys that were read ahead of the commit, as repeats were common."`
	ExactCommits     int64 `counter:"" help:"Additions with serial ids that committed at the time of those ids, with no lock."`
	MissedCommits    int64 `counter:"" help:"Runs that tried to, and were late or found a row in use."`
	LeasedCommits    int64 `counter:"" help:"Commits that checked their reads of seldom-written tables in this region."`

	Speculations          int64 `counter:"" help:"Runs of one-shot transactions that read from replicas near by."`
	LostSpeculations      int64 `counter:"" help:"Those of them that a leaseholder refused."`
	ContendedSpeculations int64 `counter:"" help:"Those of them that stopped at a key on which others had lately lost."`
}

// New returns a coordinator. Its background work ends with life.
func New(life context.Context, cfg Config) *Coordinator {
	c := &Coordinator{cfg: cfg, life: life}
	c.waits = waits.New(waits.Config{Host: cfg.Host, Network: cfg.Network, Router: cfg.Router})
	c.leases = readlease.New(life, readlease.Config{Host: cfg.Host, Clock: cfg.Clock, Router: cfg.Router})
	c.committer = commit.New(life, commit.Config{
		Self: cfg.Self, Host: cfg.Host, Clock: cfg.Clock, Router: cfg.Router, Working: cfg.Working,
		OrphanedAfter: cfg.OrphanedAfter, Attesters: cfg.Attesters,
	})
	c.executor = group.New(life, group.Config{
		Host: cfg.Host, Clock: cfg.Clock, Committer: c.committer, Sizes: cfg.Sizes,
		NewLocker: c.beginRecall, Announce: cfg.Announce, Sealed: cfg.Sealed,
	})
	return c
}

// Committer returns the part that makes the attempts to commit, and settles those of other gateways.
func (c *Coordinator) Committer() *commit.Committer { return c.committer }

// Executor returns the part that commits shipped transactions in groups.
func (c *Coordinator) Executor() *group.Executor { return c.executor }

// ReadLeases returns those that the node has.
func (c *Coordinator) ReadLeases() readlease.Held { return c.leases.Held() }

// Stats returns the counts.
func (c *Coordinator) Stats() Stats {
	return Stats{
		Commits:          c.commits.Load() + c.executor.Stats().Groups,
		CommitRetries:    c.retries.Load(),
		WrongGuesses:     c.wrongAssumptions.Load(),
		AmbiguousCommits: c.committer.Ambiguous(),
		Deadlocks:        c.deadlocks.Load(),
		Recoveries:       c.committer.Recoveries(),
		Overloaded:       c.overloaded.Load(),
		KeyLookUps:       c.keyLookUps.Load(),
		HeldLoads:        c.heldLoads.Load(),
		ExactCommits:     c.exactCommits.Load(),
		MissedCommits:    c.missedCommits.Load(),
		LeasedCommits:    c.leasedCommits.Load(),

		Speculations:          c.speculations.Load(),
		LostSpeculations:      c.lostSpeculations.Load(),
		ContendedSpeculations: c.contendedSpeculations.Load(),
	}
}

// Begin starts a transaction.
func (c *Coordinator) Begin(options kv.Options) kv.FullTxn {
	if firstMode(&options) == run.Member {
		return c.beginRun(options.Speculation.Member.(*group.Member), options)
	}
	t := recycled.Get().(*Txn)
	t.begin(c, options)
	t.buf.Borrow() // which a member must not, as its group shares its entries
	return t
}

var recycled = sync.Pool{New: func() any { return new(Txn) }}

// Recycle implements kv.Recyclable. Other tasks may still know one that has had a group, a side request
// or locks.
func (t *Txn) Recycle() {
	if t.ended && !t.inStatement && t.member == nil && !t.sentSideRequest && !t.locks.vertex.Added() {
		*t = Txn{}
		recycled.Put(t)
	}
}

func (t *Txn) begin(c *Coordinator, options kv.Options) {
	*t = Txn{c: c, options: options, owner: options.Retry, mode: firstMode(&options)}
	t.view = view{snapshot: options.At, stale: options.At != 0 && options.MaxStaleness > 0}
	t.predicted.offer = options.Speculation
	if t.isMember() {
		t.options.Began = base.LongAgo // see group.Executor.NewMember
	} else if options.Began == 0 {
		t.options.Began = c.cfg.Clock.Moment()
	}
}

// now waits a while for the node to have time.
func (c *Coordinator) now(ctx context.Context) (base.Interval, error) { return c.committer.Now(ctx) }

// AwaitPast implements kv.Cluster.
func (c *Coordinator) AwaitPast(ctx context.Context, t base.Timestamp) error {
	return c.committer.WaitPast(ctx, c.cfg.Host.NewSignal(), t)
}

// Receive takes a message for host.CoordinatorPort.
func (c *Coordinator) Receive(from base.Process, message []byte) { c.waits.Receive(from, message) }

// HearOfHotKeys takes an executor's announcement.
func (c *Coordinator) HearOfHotKeys(keys []base.Key) { c.heat.HearOf(keys, c.cfg.Host.Now()) }

// Hot is as in kv.Groups.
func (c *Coordinator) Hot(key base.Key) bool { return c.heat.Contention.Has(key, c.cfg.Host.Now()) }
