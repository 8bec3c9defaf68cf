// Package txn coordinates transactions at the gateway, the node that the client is connected to.
//
// Reads use a snapshot, and writes wait in a buffer. Commit is one round: every range that was read or
// written is sent a prepare at once, checks the transaction's conditions, and replicates a record.
//
//	gateway  --prepare-->  r1: record at 103   \
//	         --prepare-->  r2: record at 107   /  committed at 107, the moment both have a majority
//	         waits until 107 is past, answers the client, and only then tells r1 and r2
//
// There is no commit record, so nobody decides: a transaction is committed exactly when all its records
// exist, and anyone can find that out (recover.go). It takes effect at a timestamp within its own
// lifetime, which makes the order of timestamps a strict serial order.
package txn

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/admission"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Config is what a Coordinator needs.
type Config struct {
	Self    base.Process
	Host    host.Host
	Network host.Network
	Clock   base.Clock
	Router  *route.Router
	Limiter *admission.Limiter
	// Working reports whether a gateway answers, and is able to finish its transactions.
	Working func(base.Process) bool
	Memory  int64 // for all open transactions together, in bytes
	Sizes   rpc.SizeLimits
	// OrphanedAfter is the age from which an outcome may be dropped without its gateway's word. All nodes must agree on it.
	OrphanedAfter time.Duration
	// Announce tells all nodes which keys this node's executor finds hot.
	Announce func([]base.Key)
	// Sealed, which may be nil, tells the simulator the owner of a group's prepares, and the order of its members.
	Sealed func(owner base.TxnID, runs []kv.Txn)
}

// Coordinator is a node's kv.DB. It is safe for concurrent use.
type Coordinator struct {
	cfg  Config
	life context.Context // of work that outlasts its client

	mu         sync.Mutex
	lastID     base.Timestamp
	attempts   attempts
	locking    map[base.TxnID]*Txn
	waiting    map[uint32]*Txn // by kv.Options.Session, those that have a wait
	probes     uint64          // counts the searches for a deadlock that have begun here
	recovering map[base.TxnID]*recovery
	overtaking int                 // how many of those have a gateway that still answers
	sending    map[base.TxnID]bool // attempts that this node must not recover yet: see sendPrepares

	executor *executor
	repeats  repeatShare
	// The keys on which speculation has lately lost: in prepares, and in transactions that only read.
	contention, readContention contention
	longQueues                 longQueues

	orphaned, swept atomic.Int64 // see Sweeps
	memory          atomic.Int64 // that transactions have reserved

	commits, retries, wrongAssumptions, ambiguous, deadlocks, recoveries, overloaded, keyLookUps atomic.Int64
	speculations, lostSpeculations, contendedSpeculations                                        atomic.Int64
}

// Stats are counts since the node started.
type Stats struct {
	Commits          int64 `counter:"" help:"Transactions that wrote and committed through this node."`
	CommitRetries    int64 `counter:"" help:"Commits tried again after meeting a lock."`
	WrongGuesses     int64 `counter:"" help:"Whole transactions that had to be run statement by statement."`
	AmbiguousCommits int64 `counter:"" help:"Commits whose outcome was not known in time."`
	Deadlocks        int64 `counter:"" help:"Transactions aborted to end a deadlock."`
	Recoveries       int64 `counter:"" help:"Transactions of other gateways that this node has settled."`
	Overloaded       int64 `counter:"" help:"Transactions turned away with 53000 before they began."`
	KeyLookUps       int64 `counter:"" help:"Idempotency keys that were read ahead of the commit, as repeats were common."`

	Speculations          int64 `counter:"" help:"Runs of one-shot transactions that read from replicas near by."`
	LostSpeculations      int64 `counter:"" help:"Those of them that a leaseholder refused."`
	ContendedSpeculations int64 `counter:"" help:"Those of them that stopped at a key on which others had lately lost."`
}

// New returns a coordinator. Its background work ends with life.
func New(life context.Context, cfg Config) *Coordinator {
	c := &Coordinator{cfg: cfg, life: life, locking: map[base.TxnID]*Txn{}, waiting: map[uint32]*Txn{}, recovering: map[base.TxnID]*recovery{}}
	c.sending = map[base.TxnID]bool{}
	c.executor = newExecutor(c)
	return c
}

// Stats returns the counts.
func (c *Coordinator) Stats() Stats {
	return Stats{
		Commits:          c.commits.Load(),
		CommitRetries:    c.retries.Load(),
		WrongGuesses:     c.wrongAssumptions.Load(),
		AmbiguousCommits: c.ambiguous.Load(),
		Deadlocks:        c.deadlocks.Load(),
		Recoveries:       c.recoveries.Load(),
		Overloaded:       c.overloaded.Load(),
		KeyLookUps:       c.keyLookUps.Load(),

		Speculations:          c.speculations.Load(),
		LostSpeculations:      c.lostSpeculations.Load(),
		ContendedSpeculations: c.contendedSpeculations.Load(),
	}
}

// Begin starts a transaction.
func (c *Coordinator) Begin(options kv.Options) kv.Txn {
	t := &Txn{c: c, options: options, owner: options.Retry, snapshot: options.At}
	t.stale = options.At != 0 && options.MaxStaleness > 0
	if offer := options.Speculation; offer != nil && offer.Member != nil {
		t.member = offer.Member.(*Member)
		t.member.run = t
		t.member.session = options.Session
		t.member.noteQueueing(options.Queueing)
	}
	return t
}

// now waits a while for the node to have time.
func (c *Coordinator) now(ctx context.Context) (base.Interval, error) {
	for waited := time.Duration(0); waited < route.CallTimeout; waited += 20 * time.Millisecond {
		if now, ok := c.cfg.Clock.Now(); ok {
			return now, nil
		} else if err := host.Sleep(ctx, c.cfg.Host, 20*time.Millisecond); err != nil {
			return now, err
		}
	}
	return base.Interval{}, fmt.Errorf("%w: this node reaches too few of those that order transactions",
		kv.ErrUnavailable)
}

// AwaitPast implements kv.Cluster.
func (c *Coordinator) AwaitPast(ctx context.Context, t base.Timestamp) error {
	return c.waitPast(ctx, c.cfg.Host.NewSignal(), t)
}

// waitPast returns once every node's Latest is above a timestamp. For a commit that is nearly always so
// already: the clock's uncertainty is a trip to a majority, which the prepares have just made.
func (c *Coordinator) waitPast(ctx context.Context, signal host.Signal, t base.Timestamp) error {
	for {
		now, err := c.now(ctx)
		if err != nil || now.Earliest > t {
			return err
		} else if err := ctx.Err(); err != nil {
			return err
		}
		signal.Wait(ctx, t.Sub(now.Earliest)*1002/1000+time.Microsecond)
	}
}

// newID returns an id that is unique, and no lower than latest. The caller holds c.mu.
func (c *Coordinator) newID(latest base.Timestamp) base.TxnID {
	c.lastID = max(c.lastID+1, latest)
	return base.TxnID{Time: c.lastID, Gateway: c.cfg.Self}
}
