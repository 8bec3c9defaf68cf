// Package commit makes a footprint take effect on all its ranges, or on none.
//
// A footprint is what a transaction relies on and what it does. Its commit is one round: every range that it touches is
// sent a prepare at once, checks the conditions, and replicates a record.
//
//	gateway  --prepare-->  r1: record at 103   \
//	         --prepare-->  r2: record at 107   /  committed at 107, the moment both have a majority
//	         waits until 107 is past, answers the client, and only then tells r1 and r2
//
// There is no commit record, so nobody decides: an attempt is committed exactly when all its records exist, and anyone
// can find that out (recover.go). It takes effect at a timestamp within its own lifetime, which makes the order of
// timestamps a strict serial order.
//
// A range remembers an outcome until no other can need its word. The gateway says when that is (finished.go), and
// sweeps deal with the outcomes of gateways that have died (outcomes.go).
//
// This package knows nothing of how a footprint was made. Whether to try again after a refusal is for its caller.
package commit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/host"
	"regionfast/internal/kv"
	"regionfast/internal/kv/route"
	"regionfast/internal/kv/rpc"
)

// Config is what a Committer needs.
type Config struct {
	Self   base.Process
	Host   host.Host
	Clock  base.WitnessedClock
	Router *route.Router
	// Attesters is nil if no commit is to have attestations.
	Attesters Attesters
	// Working reports whether a gateway answers, and is able to finish its transactions.
	Working func(base.Process) bool
	// OrphanedAfter is the age from which an outcome may be dropped without its gateway's word. All nodes must agree.
	OrphanedAfter time.Duration
}

// Committer owns a node's attempts to commit, their outcomes, and its recoveries of others' attempts. It also gives out
// all the node's ids, since the watermark of finished attempts is one of those. It is safe for concurrent use.
type Committer struct {
	cfg  Config
	life context.Context // of work that outlasts its client

	mu         sync.Mutex
	lastID     base.Timestamp
	attempts   attempts
	recovering map[base.TxnID]*recovery
	overtaking int                 // how many of those have a gateway that still answers
	sending    map[base.TxnID]bool // attempts that this node must not recover yet: see sendPrepares

	orphaned, swept       atomic.Int64 // see Sweeps
	ambiguous, recoveries atomic.Int64
	attestationKeys       atomic.Pointer[attestationKeys]
}

// New returns a committer. Its background work ends with life.
func New(life context.Context, cfg Config) *Committer {
	return &Committer{cfg: cfg, life: life, recovering: map[base.TxnID]*recovery{}, sending: map[base.TxnID]bool{}}
}

// Ambiguous returns how many attempts have ended with kv.ErrAmbiguous.
func (c *Committer) Ambiguous() int64 { return c.ambiguous.Load() }

// Recoveries returns how many attempts Recover has settled.
func (c *Committer) Recoveries() int64 { return c.recoveries.Load() }

// NewID returns an id that is unique, and no lower than latest. So many spare ones after it are the caller's too.
func (c *Committer) NewID(latest base.Timestamp, spare int) base.TxnID {
	c.mu.Lock()
	defer c.mu.Unlock()
	id := c.newID(latest)
	c.lastID += base.Timestamp(spare)
	return id
}

// newID is NewID for a caller that holds c.mu.
func (c *Committer) newID(latest base.Timestamp) base.TxnID {
	c.lastID = max(c.lastID+1, latest)
	return base.TxnID{Time: c.lastID, Gateway: c.cfg.Self}
}

// Now waits a while for the node to have time.
func (c *Committer) Now(ctx context.Context) (base.Interval, error) {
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

// WitnessedNow is Now, with a Latest that is above all that was acknowledged before a moment.
func (c *Committer) WitnessedNow(ctx context.Context, moment base.Moment) (base.Interval, error) {
	if err := kv.Witness(ctx, c.cfg.Clock, moment); err != nil {
		return base.Interval{}, err
	}
	return c.Now(ctx)
}

// WaitPast returns once every node's Latest is above a timestamp. For a commit that is nearly always so
// already: the clock's uncertainty is a trip to a majority, which the prepares have just made.
func (c *Committer) WaitPast(ctx context.Context, signal host.Signal, t base.Timestamp) error {
	for {
		now, err := c.Now(ctx)
		if err != nil || now.Earliest > t {
			return err
		} else if err := ctx.Err(); err != nil {
			return err
		}
		signal.Wait(ctx, t.Sub(now.Earliest)*1002/1000+time.Microsecond)
	}
}

// send makes a call from a background task.
func (c *Committer) send(request rpc.Request, each func(rpc.Footprint, *rpc.Reply) error) error {
	call := &route.Call{Request: request, Signal: c.cfg.Host.NewSignal()}
	return c.cfg.Router.Do(c.life, call, route.Handlers{Each: each})
}
